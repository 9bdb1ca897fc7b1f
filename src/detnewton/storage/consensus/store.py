"""The key-value store interface that SQLite and etcd both implement."""

from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, Mapping, Sequence
from dataclasses import dataclass

from detnewton.errors import DetnewtonError

RESERVED_PREFIX = "consensus/"
"""Keys under this prefix belong to the consensus package."""

LEADER_KEY = f"{RESERVED_PREFIX}leader"
"""The key of the election, and of every leader's fence."""

MAX_OPERATION_COUNT = 128
"""The limit on conditions, on operations and on keys read in one request."""

MAX_TRANSACTION_BYTES = 1_400_000
"""The limit on the total size of the keys and values in one transaction."""


class StoreError(DetnewtonError):
    """A store request failed."""


class StoreUnavailableError(StoreError):
    """A read could not be confirmed as current, or a write was certainly not applied."""


class UnknownOutcomeError(StoreError):
    """A write may have been applied, or may still be applied later.

    Repeating a transaction is safe only if its own operations falsify its conditions. After a repeat that returns
    None, read the keys to learn whether the first attempt was applied.
    """


class TransactionTooLargeError(ValueError):
    """The transaction exceeds `MAX_OPERATION_COUNT` or `MAX_TRANSACTION_BYTES`, and was not sent."""


@dataclass(frozen=True, slots=True)
class StoreEntry:
    key: str
    value: bytes
    revision: int
    """The revision of the last write to this key. Revisions are positive, and are not preserved by a restore."""


@dataclass(frozen=True, slots=True)
class RevisionEquals:
    """True if `key` was last written at `revision`. Revision 0 means that the key does not exist.

    No checksum covers a revision, so a damaged etcd member can judge any other `revision` differently, unnoticed.
    """

    key: str
    revision: int


@dataclass(frozen=True, slots=True)
class ValueEquals:
    """True if `key` exists and holds `value`."""

    key: str
    value: bytes


@dataclass(frozen=True, slots=True)
class Put:
    key: str
    value: bytes


@dataclass(frozen=True, slots=True)
class Delete:
    key: str


Condition = RevisionEquals | ValueEquals
Operation = Put | Delete
Writes = Mapping[str, bytes | None]
"""Store values by key. None deletes the key."""


class StoreReader(ABC):
    """Linearizable reads: a result reflects every write that was acknowledged before the call.

    A read that cannot be confirmed within the read timeout raises `StoreUnavailableError`. With `allow_stale`, it is
    answered from the local replica without confirmation, which suits keys that are written only once.
    """

    @abstractmethod
    async def get_many(self, keys: Sequence[str], *, allow_stale: bool = False) -> list[StoreEntry | None]:
        """Read `keys` at one revision. Concurrent calls with equal `keys` share requests."""

    @abstractmethod
    async def get_range(
        self,
        prefix: str,
        *,
        after: str | None = None,
        limit: int | None = None,
        reverse: bool = False,
        allow_stale: bool = False,
    ) -> list[StoreEntry]:
        """Read up to `limit` entries under `prefix` at one revision, ordered by key (descending with `reverse`).

        `after` is a full key. The result starts with the key that follows it in the requested order.
        """

    async def get(self, key: str, *, allow_stale: bool = False) -> StoreEntry | None:
        return (await self.get_many([key], allow_stale=allow_stale))[0]


class LocalReader(StoreReader):
    """Answers every read from the local replica, without a round trip to the others.

    On the leader this is current for keys that are written only under the fence: its replica has applied the
    election and every write before it, and applies each of the leader's own writes before acknowledging it.
    """

    def __init__(self, store: StoreReader) -> None:
        self._store = store

    async def get_many(self, keys: Sequence[str], *, allow_stale: bool = True) -> list[StoreEntry | None]:
        return await self._store.get_many(keys, allow_stale=True)

    async def get_range(
        self,
        prefix: str,
        *,
        after: str | None = None,
        limit: int | None = None,
        reverse: bool = False,
        allow_stale: bool = True,
    ) -> list[StoreEntry]:
        return await self._store.get_range(prefix, after=after, limit=limit, reverse=reverse, allow_stale=True)


class Store(StoreReader):
    """Linearizable reads, durable conditional transactions and change notification."""

    async def transact(self, conditions: Sequence[Condition], operations: Sequence[Operation]) -> int | None:
        """Apply `operations` atomically if all `conditions` hold, and return the store's revision; else return None.

        Raises `UnknownOutcomeError` after a timeout or a lost connection, and `StoreUnavailableError` if the
        transaction was certainly not applied. Cancelling the call also leaves the outcome unknown.
        """
        _check_limits(conditions, operations)
        return await self._apply_transaction(conditions, operations)

    @abstractmethod
    async def _apply_transaction(
        self, conditions: Sequence[Condition], operations: Sequence[Operation]
    ) -> int | None: ...

    @abstractmethod
    def watch_prefix(self, prefix: str) -> AsyncGenerator[None, None]:
        """Yield once the watch is established, then whenever a key under `prefix` may have changed.

        Read the keys after each notification: no change is missed, although several can share one notification.
        The watch never raises `StoreError`. It is silent while this replica has no quorum.
        """


def _check_limits(conditions: Sequence[Condition], operations: Sequence[Operation]) -> None:
    if max(len(conditions), len(operations)) > MAX_OPERATION_COUNT:
        raise TransactionTooLargeError(
            f"{len(conditions)} conditions and {len(operations)} operations exceed the limit of {MAX_OPERATION_COUNT}"
        )
    if len({operation.key for operation in operations}) < len(operations):
        raise ValueError("a transaction must not write one key twice")
    items = [*conditions, *operations]
    byte_count = sum(len(item.key.encode()) for item in items)
    byte_count += sum(len(item.value) for item in items if isinstance(item, Put | ValueEquals))
    if byte_count > MAX_TRANSACTION_BYTES:
        raise TransactionTooLargeError(
            f"a transaction of {byte_count} bytes exceeds the limit of {MAX_TRANSACTION_BYTES}"
        )


def get_key_bounds(prefix: str, after: str | None = None, reverse: bool = False) -> tuple[bytes, bytes]:
    """Return the half-open interval of UTF-8 keys that a range read covers."""
    # No UTF-8 text contains the byte 0xFF, and no key is empty.
    start, end = prefix.encode() or b"\0", prefix.encode() + b"\xff"
    if after is None:
        return start, end
    return (start, min(end, after.encode())) if reverse else (max(start, after.encode() + b"\0"), end)


def build_operations(writes: Writes) -> list[Operation]:
    return [Delete(key) if value is None else Put(key, value) for key, value in writes.items()]
