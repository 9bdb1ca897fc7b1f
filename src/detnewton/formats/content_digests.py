"""Digests of the files that only workers have listed. They tell a corrected shard from one that nobody has listed."""

from collections.abc import Iterable, Mapping, Sequence

from detnewton.formats.codec import compute_digest, encode_array, encode_value
from detnewton.formats.shard_listings import ShardListings
from detnewton.formats.splits import FileEntry

WorkerFiles = Mapping[str, Sequence[FileEntry]]
"""Of one snapshot, for each shard that needs a worker's listing: its files, which are empty if they are unknown."""

_SHARD_DIGEST_LENGTH = 8
"""Release 0.5.1 stored 6 digits, which digested content hashes and are not comparable."""


def list_worker_files(shards: Iterable[str], listings: ShardListings) -> WorkerFiles:
    current = {shard: listing.files for shard, listing in listings.items() if not listing.is_outdated}
    return {shard: current.get(shard, ()) for shard in shards}


def compute_content_digest(snapshots: Sequence[WorkerFiles]) -> str:
    """Return a digest of all files and a short one of each known shard, or "" if there is no file.

    `snapshots` are newest first. The short digests cover only the newest, because older ones can leave the window.
    Like a root's `compute_snapshot_key`, they ignore change times.
    """
    contents = [sorted(snapshot.items()) for snapshot in snapshots]
    if not any(files for content in contents for _, files in content):
        return ""
    whole_digest = compute_digest(b"".join(map(encode_array, contents)))[:32]
    return ",".join([whole_digest, *(_compute_shard_digest(files) for _, files in contents[0])])


def _compute_shard_digest(files: Sequence[FileEntry]) -> str:
    versions = [(file.path, file.byte_count, file.version) for file in files]
    return compute_digest(encode_value(versions))[:_SHARD_DIGEST_LENGTH] if files else ""


def has_changed_shard(first_digest: str, second_digest: str) -> bool:
    """Return whether a shard that both digests know has other files. Both must be of the same shard names."""
    pairs = zip(first_digest.split(",")[1:], second_digest.split(",")[1:], strict=False)
    return any(len(first) == len(second) and first != second for first, second in pairs)
