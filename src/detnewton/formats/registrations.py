"""The manifests that designated workers register for shards that neither the root nor a manifest lists."""

import hashlib
import re

import msgspec

from detnewton.formats.fingerprints import SAMPLED_PREFIX
from detnewton.formats.splits import ShardExpectation


class ShardRegistration(msgspec.Struct, frozen=True, array_like=True):
    worker: str
    listing_digest: str
    """`FileInventory.digest`.

    While `worker` lists the same one, its files need not be hashed to know that they are equal.
    """
    fingerprints: dict[str, str]
    """By path, for every file of the shard. Each states the file's byte count and hash."""
    confirmed_revision: int = 0
    """The `request_revision` of the latest request after which `worker` has listed the shard."""
    file_keys: tuple[str, ...] = ()
    """Short digests of the files' versions, sorted."""
    lost_paths: tuple[str, ...] = ()
    """The paths of `fingerprints` that the listing of `listing_digest` lacks, sorted."""
    may_have_moved_rows: bool = False
    """Another shard has registered new files, which may have the rows of `lost_paths`."""
    released_fingerprints: dict[str, str] = {}
    released_revision: int = 0
    """The lost files that a request has given up, and its revision. They stay lost for the retrains that precede it."""


class SnapshotRegistration(msgspec.Struct, frozen=True):
    snapshot: str
    catalog_digest: str
    """`SnapshotManifest.digest`. They do not apply to other shard names, root files or manifests."""
    shards: dict[str, ShardRegistration]
    """Registrations that all held at one moment, so that no row is in two of them."""
    unconfirmed_shards: dict[str, ShardRegistration] = {}
    """The others. They verify no copy, but show which files a later listing has lost."""


class RegistrationContext(msgspec.Struct, frozen=True, kw_only=True):
    """What an attempt's registrations depend on, other than the stored ones and the listings."""

    request_revision: int = 0
    cancelled_revision: int = 0
    """`request_revision` and `cancelled_revision` are the retrain's."""
    is_operator_request: bool = False
    """False for a schedule, a probe and a follow-up, none of which removes lost files from a shard."""
    queue_position: int | None = None
    """The attempt's. Unlike `request_revision`, it does not rise if the request is repeated during the attempt."""
    trusts_unverified_copies: bool = False
    """`snapshots.trust_unverified_copies`"""

    @property
    def first_revision(self) -> int:
        """That of the request which has started the attempt, or the attempt that a follow-up repeats."""
        return min(self.request_revision, self.queue_position or self.request_revision)


def needs_registration(shard: ShardExpectation) -> bool:
    """Return whether neither the leader's listing nor a hash of every byte identifies the shard's files."""
    fingerprints = (shard.file_fingerprints or {}).values()
    return not shard.files and (not fingerprints or any(item.startswith(SAMPLED_PREFIX) for item in fingerprints))


def derive_worker_name(shard: str) -> str:
    """Return the name of the shard's default credential, which is valid and the same in every run."""
    if re.fullmatch(r"\w[\w.=-]{0,99}", shard, re.ASCII):
        return shard
    return f"shard@{hashlib.sha256(shard.encode(errors='surrogateescape')).hexdigest()[:16]}"
