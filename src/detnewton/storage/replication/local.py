"""This replica's archive, as the event loop sees it."""

import asyncio
import logging
import uuid
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from detnewton.concurrency.tasks import start_task
from detnewton.config.history import HistoryConfig
from detnewton.storage.blobs.files import Buffer
from detnewton.storage.consensus.recovery.evictions import Evictions
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError, UploadTooLargeError
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.replication.wire import BlobInventory, ReplicaState

logger = logging.getLogger(__name__)

T = TypeVar("T")

STORE_RESERVE_BYTES = 8 * 2**20
"""The part of `min_free_bytes` that documents may not use."""


class LocalArchive:
    """Runs every write in a thread, and reports a disk that cannot be written."""

    def __init__(self, index: VersionIndex, config: HistoryConfig, evictions: Evictions | None = None) -> None:
        self.index = index
        self._evictions = evictions
        self.disk_problem: str | None = None
        self.process_id = uuid.uuid4().hex
        self.catch_up_id: str | None = None
        self.inventory_token = uuid.uuid4().hex
        self._recovering_process_ids: deque[str] = deque(maxlen=64)
        self._evicted_names = frozenset(index.state.eviction_ids)
        self._config = config
        self._writes: set[asyncio.Task[Any]] = set()
        self._is_closed = False
        self._refused_bytes = 0
        self._uploaded_digests: set[str] = set()
        """Of the uploads that began while the head had `_upload_sequence_number`."""
        self._upload_sequence_number = 0
        self.last_upload_digests: set[str] = set()
        self.reclaim_space: Callable[[], Awaitable[None]] | None = None
        """Awaited before an upload is refused for its size."""

    def get_superseded_digests(self) -> set[str]:
        """Return the blobs of the uploads for the next commit, except those of the last upload."""
        is_current = self._upload_sequence_number == self.index.state.head.sequence_number
        return self._uploaded_digests - self.last_upload_digests if is_current else set()

    def forget_superseded_digests(self, digests: set[str]) -> None:
        self._uploaded_digests -= digests - self.last_upload_digests

    def get_state(self) -> ReplicaState:
        state = self.index.state
        return ReplicaState(
            inventory_token=self.inventory_token,
            head=state.head,
            version=state.version,
            digest=state.digest,
            expired_version=state.expired_version,
            catch_up_id=self.catch_up_id,
            evicted_names=self._evicted_names,
            complete_version=state.complete_version,
            skipped_version=state.skipped_version,
            has_disk_problem=self.disk_problem is not None,
        )

    async def record_evictions(self, eviction_ids: Mapping[str, int]) -> None:
        """Acknowledgements name an evicted replica before the disk does."""
        self._evicted_names = frozenset(eviction_ids)
        if eviction_ids != self.index.state.eviction_ids:
            await self.run_write(partial(self.index.update_state, eviction_ids=dict(eviction_ids)))

    async def take_inventory(self, process_id: str) -> BlobInventory:
        """List the blobs for a recovering replica, after changing the token: see `replication`.

        The token changes once for each `process_id`, so that a replica that keeps retrying cannot block commits.
        """
        if process_id not in self._recovering_process_ids:
            self._recovering_process_ids.append(process_id)
            self.inventory_token = uuid.uuid4().hex
        catch_up_id, state = self.catch_up_id, self.index.state
        digests = await asyncio.to_thread(self.index.blobs.list_digests)
        store_id = await self.read_store_id()
        return BlobInventory(catch_up_id, state.head, digests, state.lost_digests, state.eviction_ids, store_id)

    async def read_store_id(self) -> int | None:
        return await self._evictions.read_cluster_id() if self._evictions else None

    async def run_write(self, write: Callable[[], T]) -> T:
        """Run `write` in a thread. Cancelling the caller does not stop it; `close` waits for it."""
        if self._is_closed:
            raise HistoryUnavailableError("this replica is stopping")
        task = start_task(self._run_in_thread(write))
        self._writes.add(task)
        task.add_done_callback(self._writes.discard)
        return await asyncio.shield(task)

    async def close(self) -> None:
        """Refuse further writes, and wait for those in progress, so that the directory can be released."""
        self._is_closed = True
        if self._writes:
            await asyncio.wait(self._writes, timeout=self._config.transfer_timeout_seconds)

    async def _run_in_thread(self, write: Callable[[], T]) -> T:
        try:
            return await asyncio.to_thread(write)
        except OSError as error:
            problem = f"cannot write to {self.index.path}: {error.strerror or error}"
            if self.disk_problem is None:
                logger.error("%s", problem)
            self.disk_problem = problem
            raise HistoryUnavailableError(problem) from error

    async def store_chunks(
        self,
        chunks_by_digest: Mapping[str, Iterable[Buffer]],
        byte_count: int,
        *,
        is_upload: bool = True,
        uses_reserve: bool = False,
    ) -> ReplicaState:
        """Store blobs durably, and return the acknowledgement. The chunks are consumed in another thread.

        An upload may never be committed, so one that is refused above `min_free_bytes` sets no `disk_problem`.
        `uses_reserve` is for commits without a round, so that an operator can cancel or prune on a nearly full disk.
        """
        blobs, min_free_bytes = self.index.blobs, self._config.min_free_bytes
        if uses_reserve:
            min_free_bytes = min(min_free_bytes, STORE_RESERVE_BYTES)
        if is_upload:
            if self._upload_sequence_number != (sequence_number := self.index.state.head.sequence_number):
                self._upload_sequence_number, self._uploaded_digests = sequence_number, set()
            self.last_upload_digests = set(chunks_by_digest)
            self._uploaded_digests |= self.last_upload_digests

        def write_fetched_blobs() -> None:
            blobs.check_free_space(byte_count + min_free_bytes)
            blobs.write_blobs(chunks_by_digest)

        def write_upload() -> None:
            retained_digests: set[str] = set()
            try:
                blobs.check_free_space(byte_count + min_free_bytes)
            except OSError:
                blobs.check_free_space(min(min_free_bytes, STORE_RESERVE_BYTES))
                retained_digests = blobs.retain_intact_blobs(chunks_by_digest)
                added_bytes = byte_count - sum(map(blobs.get_size, retained_digests))
                try:
                    blobs.check_free_space(added_bytes + min_free_bytes)
                except OSError as error:
                    message = f"no room for {byte_count} bytes in {blobs.path}: {error.strerror}"
                    raise UploadTooLargeError(message) from None
            blobs.write_blobs(chunks_by_digest, retained_digests)

        try:
            await self.run_write(write_upload if is_upload else write_fetched_blobs)
        except UploadTooLargeError:
            await self.recheck_disk()
            if self.reclaim_space is None or self.disk_problem is not None:
                raise
            with suppress(HistoryUnavailableError):
                await self.reclaim_space()
            await self.run_write(write_upload)
        except HistoryUnavailableError:
            if not is_upload:
                self._refused_bytes = byte_count
            raise
        return self.get_state()

    async def store_blobs(
        self, blobs: Mapping[str, bytes], *, is_upload: bool = True, uses_reserve: bool = False
    ) -> ReplicaState:
        chunks_by_digest = {digest: [data] for digest, data in blobs.items()}
        return await self.store_chunks(
            chunks_by_digest, sum(map(len, blobs.values())), is_upload=is_upload, uses_reserve=uses_reserve
        )

    async def read_blob(self, digest: str) -> bytes | None:
        """Return a verified blob, or None if it is absent or corrupt."""
        try:
            return await asyncio.to_thread(self.index.blobs.read_blob, digest)
        except CorruptFileError:
            return None

    async def recheck_disk(self) -> None:
        """Set `disk_problem` below `min_free_bytes`. Clear it once a write succeeds and the refused blobs would fit."""
        if self.disk_problem is None:
            with suppress(HistoryUnavailableError):
                await self._run_in_thread(partial(self.index.blobs.check_free_space, self._config.min_free_bytes))
        else:
            with suppress(OSError):
                await asyncio.to_thread(
                    self.index.blobs.check_writable, self._refused_bytes + self._config.min_free_bytes
                )
                self.disk_problem, self._refused_bytes = None, 0
                logger.info("%s is writable again", self.index.path)
