"""Paths, limits and bodies of the requests between replicas."""

from typing import Annotated

import msgspec
from msgspec import Meta

from detnewton.storage.blobs.files import Digest
from detnewton.storage.consensus.compatibility import PEER_PREFIX
from detnewton.storage.log.head import Head

ROUTE_PREFIX = f"{PEER_PREFIX}/history"
CLUSTER_HEADER = "Detnewton-Cluster"
"""The sender's `cluster_id`. It is empty if the sender holds no commit."""
STORE_HEADER = "Detnewton-Store"
"""The sender's `BlobInventory.store_id`. It is empty if the sender has none."""
CHUNK_BYTES = 2**20
MAX_BLOB_BYTES = 8 * 2**30
MAX_RESPONSE_BYTES = 256 * 2**20
MAX_ENTRY_PAGE_BYTES = 4 * 2**20

UploadManifest = Annotated[dict[Digest, Annotated[int, Meta(ge=0, le=MAX_BLOB_BYTES)]], Meta(max_length=8192)]
"""Blob sizes by digest. An upload is a 4-byte big-endian length, the manifest, then the blobs in its order."""
STRIPE_COUNT = 8
MIN_STRIPED_BYTES = 16 * 2**20
UPLOAD_PARAMETER = "upload"
"""The random id of a striped upload, whose requests each carry every `STRIPE_COUNT`-th chunk. The first also has the
manifest, and gets the answer."""
MANIFEST_LENGTH_BYTES = 4
MAX_MANIFEST_BYTES = 2**20


class ReplicaState(msgspec.Struct, frozen=True, kw_only=True):
    inventory_token: str
    """Changes when the process starts and when a recovering replica first asks for its inventory."""
    head: Head
    version: int
    digest: Digest | None
    expired_version: int
    catch_up_id: str | None
    """Identifies the process once it has caught up. While this is None, the replica's disk may be old or empty."""
    evicted_names: frozenset[str] = frozenset()
    """The replicas whose acknowledgements do not count together with this one."""
    complete_version: int = 0
    skipped_version: int = 0
    has_disk_problem: bool = False

    def holds_commit(self, head: Head) -> bool:
        """Whether the replica has the documents of `head`, its entries and their retained blobs."""
        is_current = self.head.sequence_number >= head.sequence_number and self.complete_version >= head.version
        return is_current and self.catch_up_id is not None


class EntryPage(msgspec.Struct, frozen=True):
    entries: list[bytes]


class BlobInventory(msgspec.Struct, frozen=True):
    catch_up_id: str | None
    """As in `ReplicaState`, before the blobs were listed."""
    head: Head
    digests: set[Digest]
    lost_digests: frozenset[Digest]
    """As in `IndexState`."""
    eviction_ids: dict[str, int] = {}
    """As in `IndexState`."""
    store_id: int | None = None
    """Of the etcd cluster in which the disk has had a member. Each restore starts one with a random id."""
