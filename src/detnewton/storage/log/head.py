"""The only key that the history keeps in the store: the end of the hash chain, and the root of the documents."""

import msgspec

from detnewton.storage.blobs.files import Digest, Document, decode_document
from detnewton.storage.consensus.compatibility import CLUSTER_VERSION
from detnewton.storage.consensus.store import (
    Condition,
    Put,
    RevisionEquals,
    Store,
    StoreError,
    StoreReader,
    ValueEquals,
)
from detnewton.storage.errors import HistoryUnavailableError, UnsupportedFormatError

HEAD_KEY = "history/head"
HEAD_FORMAT_VERSION = 2
INITIAL_CLUSTER_ID = "initial"
"""Of a deployment that release 0.5.0 or later has not restored."""
PROVISIONAL_SUFFIX = "-"
"""Ends the `cluster_id` that a restore derives from its backup, which every restore of that backup shares."""
_FORMAT_1_FIELDS = ("format_version", "version", "digest", "collection_count")


class Head(Document, frozen=True, kw_only=True):
    format_version: int = HEAD_FORMAT_VERSION
    cluster_id: str = INITIAL_CLUSTER_ID
    """Changed by a restore, and extended by the next commit. Heads with foreign ids have no order."""
    cluster_version: int = 1
    """The `CLUSTER_VERSION` of the release that made this commit."""
    sequence_number: int = 0
    """Incremented by every commit, with or without a version."""
    version: int = 0
    digest: Digest | None = None
    root_digest: Digest | None = None
    """None before the first commit of release 0.5.0 or later."""
    collection_count: int = 0
    """Incremented before a replica deletes unreferenced blobs, which fails every commit that is in flight."""

    def __post_init__(self) -> None:
        if self.cluster_version > CLUSTER_VERSION:
            raise UnsupportedFormatError(
                f"the deployment has cluster_version {self.cluster_version}, and this release supports none above "
                f"{CLUSTER_VERSION}: upgrade detnewton on this machine"
            )

    @property
    def committed_cluster_id(self) -> str | None:
        """None for an empty disk or store, which can become part of any cluster."""
        return self.cluster_id if self.sequence_number else None

    @property
    def base_cluster_id(self) -> str:
        """`cluster_id` without its nonce. Only a restore changes it."""
        return "".join(self.cluster_id.partition(PROVISIONAL_SUFFIX)[:2])

    @property
    def is_provisional(self) -> bool:
        return self.cluster_id.endswith(PROVISIONAL_SUFFIX)

    def is_foreign_to(self, cluster_id: str | None) -> bool:
        """A disk with a provisional id holds only the backup, which precedes each history whose id extends that one."""
        if cluster_id is None or self.committed_cluster_id is None:
            return False
        shorter_id, longer_id = sorted((self.cluster_id, cluster_id), key=len)
        is_extension = shorter_id.endswith(PROVISIONAL_SUFFIX) and longer_id.startswith(shorter_id)
        return shorter_id != longer_id and not is_extension

    def finalize_cluster_id(self, nonce: str) -> "Head":
        """Append `nonce` to a provisional `cluster_id`."""
        if self.is_provisional:
            return msgspec.structs.replace(self, cluster_id=self.cluster_id + nonce)
        return self

    def is_newer_than(self, other: "Head") -> bool:
        return (self.sequence_number, self.collection_count) > (other.sequence_number, other.collection_count)

    def build_successor(self, version: int, digest: str | None) -> "Head":
        """Return the head of the next commit, without its root."""
        return msgspec.structs.replace(
            self,
            format_version=HEAD_FORMAT_VERSION,
            cluster_version=CLUSTER_VERSION,
            sequence_number=self.sequence_number + 1,
            version=version,
            digest=digest,
            root_digest=None,
        )

    def build_condition(self) -> Condition:
        """Return the condition that the store still holds this head."""
        return RevisionEquals(HEAD_KEY, 0) if self == Head() else ValueEquals(HEAD_KEY, self._encode_value())

    def build_put(self) -> Put:
        return Put(HEAD_KEY, self._encode_value())

    def _encode_value(self) -> bytes:
        is_legacy = self.format_version == 1
        return msgspec.json.encode({name: getattr(self, name) for name in _FORMAT_1_FIELDS} if is_legacy else self)


def build_legacy_head(version: int, digest: str | None, collection_count: int = 0) -> Head:
    """Return the head of a release before 0.5.0, each of whose commits was a version."""
    return Head(
        format_version=1,
        cluster_version=1,
        sequence_number=version,
        version=version,
        digest=digest,
        collection_count=collection_count,
    )


async def read_head(store: StoreReader) -> Head:
    try:
        stored = await store.get(HEAD_KEY)
    except StoreError as error:
        raise HistoryUnavailableError(f"cannot confirm the newest version: {error}") from error
    if stored is None:
        return Head()
    head = decode_document(stored.value, Head, f"the store key {HEAD_KEY}", HEAD_FORMAT_VERSION)
    return build_legacy_head(head.version, head.digest, head.collection_count) if head.format_version == 1 else head


async def replace_head(store: Store, expected_head: Head, new_head: Head) -> bool:
    try:
        return await store.transact([expected_head.build_condition()], [new_head.build_put()]) is not None
    except StoreError as error:
        raise HistoryUnavailableError(f"cannot write the store key {HEAD_KEY}: {error}") from error
