"""The only key that the history keeps in the store: the end of the hash chain."""

import msgspec

from detnewton.storage.archive.errors import HistoryUnavailableError
from detnewton.storage.archive.files import Digest, Document, decode_document
from detnewton.storage.consensus.store import (
    Condition,
    Put,
    RevisionEquals,
    Store,
    StoreError,
    StoreReader,
    ValueEquals,
)

HEAD_KEY = "history/head"


class Head(Document, frozen=True, kw_only=True):
    version: int = 0
    digest: Digest | None = None
    collection_count: int = 0
    """Incremented before a replica deletes unreferenced blobs, which fails every commit that is in flight."""

    def is_newer_than(self, other: "Head") -> bool:
        return (self.version, self.collection_count) > (other.version, other.collection_count)

    def build_condition(self) -> Condition:
        """Return the condition that the store still holds this head."""
        return RevisionEquals(HEAD_KEY, 0) if self == Head() else ValueEquals(HEAD_KEY, msgspec.json.encode(self))

    def build_put(self) -> Put:
        return Put(HEAD_KEY, msgspec.json.encode(self))


async def read_head(store: StoreReader) -> Head:
    try:
        stored = await store.get(HEAD_KEY)
    except StoreError as error:
        raise HistoryUnavailableError(f"cannot confirm the newest version: {error}") from error
    return Head() if stored is None else decode_document(stored.value, Head, f"the store key {HEAD_KEY}")


async def replace_head(store: Store, expected_head: Head, new_head: Head) -> bool:
    try:
        return await store.transact([expected_head.build_condition()], [new_head.build_put()]) is not None
    except StoreError as error:
        raise HistoryUnavailableError(f"cannot write the store key {HEAD_KEY}: {error}") from error
