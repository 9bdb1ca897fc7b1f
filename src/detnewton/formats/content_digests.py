"""Digests of the files that only workers have stated. They tell a corrected shard from one that nobody has listed."""

from collections.abc import Mapping, Sequence

from detnewton.formats.codec import compute_digest, encode_value

WorkerFingerprints = Mapping[str, list[tuple[str, str]]]
"""Of one snapshot, by shard: the sorted paths and fingerprints. They are empty if the shard's files are unknown."""

_SHARD_DIGEST_LENGTH = 6


def compute_content_digest(snapshots: Sequence[WorkerFingerprints]) -> str:
    """Return a digest of all files and a short one of each known shard, or "" if there is no file.

    `snapshots` are newest first. The short ones cover only the newest, because older ones can leave the window.
    """
    contents = [sorted(snapshot.items()) for snapshot in snapshots]
    if not any(files for content in contents for _, files in content):
        return ""
    shard_digests = (compute_digest(encode_value(x))[:_SHARD_DIGEST_LENGTH] if x else "" for _, x in contents[0])
    return ",".join([compute_digest(encode_value(contents))[:32], *shard_digests])


def has_changed_shard(first_digest: str, second_digest: str) -> bool:
    """Return whether a shard that both digests know has other files. Both must be of the same shard names."""
    pairs = zip(first_digest.split(",")[1:], second_digest.split(",")[1:], strict=False)
    return any(first and second and first != second for first, second in pairs)
