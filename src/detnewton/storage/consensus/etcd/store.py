"""The store of several replicas, on the local etcd member."""

import asyncio
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Coroutine, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from detnewton.concurrency.coalescing import ReadCoalescer
from detnewton.concurrency.notification import ChangeNotifier
from detnewton.concurrency.tasks import run_in_background, run_periodically, wait_for_event
from detnewton.config.consensus import ConsensusTimeouts
from detnewton.storage.consensus.etcd.encoding import (
    CorruptValueError,
    decode_entry,
    encode_condition,
    encode_operation,
)
from detnewton.storage.consensus.etcd.gateway import (
    Gateway,
    GatewayError,
    Header,
    KeyValue,
    Member,
    NotConnectedError,
    RangeResponse,
    TransactionResponse,
    open_gateway,
)
from detnewton.storage.consensus.store import (
    LEADER_KEY,
    RESERVED_PREFIX,
    Condition,
    Delete,
    Operation,
    Put,
    Store,
    StoreEntry,
    StoreUnavailableError,
    UnknownOutcomeError,
    get_key_bounds,
)

T = TypeVar("T")

_PAGE_SIZE = 256
_OVERTAKING_LIMIT = 4
"""Without an election, a single read may overtake a proposal that is merely slow."""
_RECONNECT_INTERVAL = 0.05
_BARRIER_POLL_INTERVAL = 0.01
COPY_PROBLEM = "etcd has received the database of another replica, which no majority has confirmed yet"

# etcd appends a transaction to the Raft log if either branch contains a write. This one deletes a key that never
# exists, so it creates no revision. It avoids ReadIndex, which can return stale data after a pause before etcd 3.5.28.
_EMPTY_WRITE = [encode_operation(Delete(f"{RESERVED_PREFIX}unused"))]


class EtcdStore(Store):
    def __init__(
        self, gateway: Gateway, timeouts: ConsensusTimeouts, get_minimum_voter_count: Callable[[], int] = lambda: 0
    ) -> None:
        """With fewer voters than `get_minimum_voter_count()`, no read or write is confirmed."""
        self.gateway = gateway
        self.corruption: str | None = None
        """Set when a read finds a corrupt value. The supervisor then replaces the member."""
        self.has_copied_database: Callable[[], bool] = lambda: False
        """While this holds, no request is confirmed. A copy can arrive between two probes of the supervisor."""
        self.voter_count = 0
        """As of the last confirmed request."""
        self._timeouts = timeouts
        self._problem: str | None = None
        self._problem_changes = ChangeNotifier()
        self._last_entries: dict[str, StoreEntry] = {}
        """By key, since `record_values` was entered: a restart can reuse revisions."""
        self._raft_term = 0
        self._get_minimum_voter_count = get_minimum_voter_count
        self._has_enough_voters = True
        self._reads = ReadCoalescer(self._read_through_log, retry_interval=timeouts.raft_election / 2)

    def set_problem(self, problem: str | None) -> None:
        """While `problem` is not None, every request fails at once with that message, and watches are silent."""
        self._problem = problem
        self._problem_changes.notify_waiters()

    async def confirm_quorum(self) -> None:
        """Return once the member has applied every write that was acknowledged before the call."""
        async with self._limit_read():
            await self._reads.read_shared(())

    async def list_members(self) -> list[Member]:
        async with self._limit_read():
            return await self.gateway.list_members()

    async def write_unchecked(self, key: str, value: bytes) -> Header:
        """Write even if the member is not ready."""
        request = self._send_transaction({"success": [encode_operation(Put(key, value))]})
        return (await self.submit_proposal(request)).header

    async def verify_checksums(self) -> None:
        """Raises `CorruptValueError` if any local value is corrupt."""
        await self._read_pages(*get_key_bounds(""), limit=None, reverse=False)

    async def get_many(self, keys: Sequence[str], *, allow_stale: bool = False) -> list[StoreEntry | None]:
        self.check_ready()
        async with self._limit_read():
            if allow_stale:
                response = await self._send_transaction({"success": _encode_reads(keys)})
            else:
                response = await self._reads.read_shared(tuple(keys))
                await self._check_voter_count()
            self._check_database_origin()
        ranges = (item.response_range for item in response.responses)
        return [self._decode_entry(result.kvs[0]) if result and result.kvs else None for result in ranges]

    async def get_range(
        self,
        prefix: str,
        *,
        after: str | None = None,
        limit: int | None = None,
        reverse: bool = False,
        allow_stale: bool = False,
    ) -> list[StoreEntry]:
        self.check_ready()
        if not allow_stale:
            await self.confirm_quorum()
        entries = await self._read_pages(*get_key_bounds(prefix, after, reverse), limit, reverse)
        async with self._limit_read():
            if not allow_stale:
                await self._verify_leader_record()
                await self._check_voter_count()
            self._check_database_origin()
        return entries

    async def watch_prefix(self, prefix: str) -> AsyncGenerator[None, None]:
        changed = asyncio.Event()
        follow_changes = partial(self._follow_changes, prefix, changed)
        async with run_in_background(run_periodically(f"watching {prefix!r}", follow_changes, _RECONNECT_INTERVAL)):
            while True:
                await changed.wait()
                while self._problem is not None:
                    await self._problem_changes.get_next_change().wait()
                changed.clear()
                yield

    async def _follow_changes(self, prefix: str, changed: asyncio.Event) -> None:
        """Every watch starts at the current revision and notifies on creation, so compaction cannot affect it."""
        with suppress(GatewayError):
            async for _ in self.gateway.stream_changes(*get_key_bounds(prefix)):
                changed.set()

    @asynccontextmanager
    async def record_values(self) -> AsyncIterator[None]:
        """Pass every value to `_decode_entry`, so that a later read has one to be compared with.

        Enter before the database is compared with the other members', which verifies the values read on entry.
        """
        self._last_entries.clear()
        has_read_values, timeout_seconds = asyncio.Event(), self._timeouts.unresponsive_member
        record_changes = partial(self._record_changes, has_read_values)
        async with run_in_background(run_periodically("recording etcd's values", record_changes, _RECONNECT_INTERVAL)):
            if not await wait_for_event(has_read_values, timeout_seconds):
                raise StoreUnavailableError(f"etcd did not return its values within {timeout_seconds} s")
            yield

    async def _record_changes(self, has_read_values: asyncio.Event) -> None:
        """A watch gets each value as etcd applies it, and not from the database."""
        with suppress(GatewayError, StoreUnavailableError):
            async for items in self.gateway.stream_changes(*get_key_bounds("")):
                for item in items:
                    self._decode_entry(item)
                if not items:  # The watch has been created.
                    with suppress(CorruptValueError):  # It is recorded in `corruption`.
                        await self.verify_checksums()
                    has_read_values.set()

    async def _apply_transaction(self, conditions: Sequence[Condition], operations: Sequence[Operation]) -> int | None:
        self.check_ready()
        body = {
            "compare": list(map(encode_condition, conditions)),
            "success": list(map(encode_operation, operations)),
            "failure": _EMPTY_WRITE,
        }

        async def send_and_check() -> TransactionResponse:
            response = await self._send_transaction(body)
            self._check_database_origin()
            try:
                await self._verify_leader_record()
                await self._check_voter_count()
            except (NotConnectedError, StoreUnavailableError) as error:
                raise GatewayError(str(error)) from error  # The transaction was sent.
            return response

        response = await self.submit_proposal(send_and_check())
        return response.header.revision if response.succeeded else None

    def _check_database_origin(self) -> None:
        """Call this after a request."""
        if self.has_copied_database():
            raise GatewayError(COPY_PROBLEM)

    async def _verify_leader_record(self) -> None:
        """A member with a corrupt leader's record skips every fenced write, so its other values are intact but stale.

        Call this after a request. Each write of that record compares its value, so none can replace a corrupt one.
        """
        request = {"key": LEADER_KEY.encode(), "serializable": True}
        for item in (await self.gateway.call_method("kv/range", request, RangeResponse)).kvs:
            self._decode_entry(item)

    async def _check_voter_count(self) -> None:
        """Call this after a request. A quorum of too few voters is no majority of the configured replicas.

        `Admissions` avoids that state, but etcd has no conditional membership change, so two replicas can race into it.
        The first request after it fails too, because it may have been committed before a voter was added.
        During an eviction, the quorum may have included the removed member, until the change that ends it commits.
        """
        if minimum_count := self._get_minimum_voter_count():
            members = await self.gateway.list_members()
            while any(member.is_barrier for member in members):
                await asyncio.sleep(_BARRIER_POLL_INTERVAL)
                members = await self.gateway.list_members()
            self.voter_count = sum(not member.is_learner for member in members)
            had_enough, self._has_enough_voters = self._has_enough_voters, self.voter_count >= minimum_count
            if not (had_enough and self._has_enough_voters):
                raise GatewayError(f"etcd had fewer than {minimum_count} voters")

    async def submit_proposal(self, request: Coroutine[Any, Any, T]) -> T:
        """Await a request that goes through the Raft log, and raise the errors that `transact` documents."""
        try:
            async with (
                asyncio.timeout(self._timeouts.write) as deadline,
                run_in_background(self._expire_when_lost(deadline, self._raft_term)),
            ):
                return await request
        except NotConnectedError as error:
            raise StoreUnavailableError(str(error)) from error
        except GatewayError as error:
            raise UnknownOutcomeError(f"the outcome of a write is unknown: {error}") from error
        except TimeoutError as error:
            raise UnknownOutcomeError("the outcome of a write is unknown: etcd did not answer") from error

    async def _expire_when_lost(self, deadline: asyncio.Timeout, raft_term: int) -> None:
        """etcd does not report a lost proposal. Later reads that overtake it end the wait before the write timeout."""
        overtaking_count = 0
        while overtaking_count < (1 if self._raft_term > raft_term > 0 else _OVERTAKING_LIMIT):
            await asyncio.sleep(self._timeouts.raft_election / 2)
            with suppress(StoreUnavailableError):
                await self.confirm_quorum()
                overtaking_count += 1
        if not deadline.expired():
            deadline.reschedule(asyncio.get_running_loop().time() + self._timeouts.raft_election / 4)

    async def _read_through_log(self, keys: tuple[str, ...]) -> TransactionResponse:
        while True:
            try:
                response = await self._send_transaction({"success": _encode_reads(keys), "failure": _EMPTY_WRITE})
                if keys:
                    await self._verify_leader_record()
                return response
            except NotConnectedError:
                raise
            except GatewayError:
                await asyncio.sleep(self._timeouts.raft_election / 4)

    async def _send_transaction(self, body: dict[str, Any]) -> TransactionResponse:
        response = await self.gateway.call_method("kv/txn", body, TransactionResponse)
        self._raft_term = response.header.raft_term
        return response

    async def _read_pages(self, start: bytes, end: bytes, limit: int | None, reverse: bool) -> list[StoreEntry]:
        entries: list[StoreEntry] = []
        request: dict[str, Any] = {"serializable": True, "sort_order": "DESCEND" if reverse else "NONE"}
        while start < end and len(entries) != limit:
            page_size = _PAGE_SIZE if limit is None else min(_PAGE_SIZE, limit - len(entries))
            async with self._limit_read():
                body = {**request, "key": start, "range_end": end, "limit": page_size}
                page = await self.gateway.call_method("kv/range", body, RangeResponse)
            entries.extend(map(self._decode_entry, page.kvs))
            if not page.more:
                break
            request.setdefault("revision", page.header.revision)
            start, end = (start, page.kvs[-1].key) if reverse else (page.kvs[-1].key + b"\0", end)
        return entries

    def _decode_entry(self, item: KeyValue) -> StoreEntry:
        """A revision's value never changes. That reveals damage with a valid checksum before a comparison."""
        try:
            entry = decode_entry(item)
            last = self._last_entries.get(entry.key, entry)
            if last.revision == entry.revision and last.value != entry.value:
                raise CorruptValueError(f"etcd's value of {entry.key!r} has changed without a write: a disk is corrupt")
        except CorruptValueError as error:
            self.corruption = str(error)
            raise
        self._last_entries[entry.key] = entry
        return entry

    def check_ready(self) -> None:
        if self._problem is not None:
            raise StoreUnavailableError(self._problem)

    @asynccontextmanager
    async def _limit_read(self) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(self._timeouts.read):
                yield
        except TimeoutError as error:
            raise StoreUnavailableError(f"etcd did not confirm a read within {self._timeouts.read} s") from error
        except GatewayError as error:
            raise StoreUnavailableError(str(error)) from error


def _encode_reads(keys: Sequence[str]) -> list[dict[str, Any]]:
    return [{"request_range": {"key": key.encode(), "serializable": True}} for key in keys]


@asynccontextmanager
async def open_etcd_store(
    directory: Path, timeouts: ConsensusTimeouts, get_minimum_voter_count: Callable[[], int] = lambda: 0
) -> AsyncIterator[EtcdStore]:
    async with open_gateway(directory) as gateway:
        yield EtcdStore(gateway, timeouts, get_minimum_voter_count)
