"""Which round records a replica retains. All functions block."""

import math
from collections.abc import Iterable, Sequence
from contextlib import suppress

import msgspec

from detnewton.config.history import HistoryConfig
from detnewton.storage.blobs.store import BlobDirectory
from detnewton.storage.errors import CorruptFileError
from detnewton.storage.log.index import VersionIndex


class RetainedVersion(msgspec.Struct, frozen=True):
    version: int
    committed_at: float
    blob_digests: set[str]
    entry_digest: str
    vector_digests: tuple[str, ...] = ()
    indexed_at: float = -math.inf
    """When this replica wrote the entry's file, by its own clock. Infinite while the entry is in a pack."""
    pruned_digests: tuple[str, ...] = ()


class RetainedRange(msgspec.Struct, frozen=True):
    versions: list[RetainedVersion]
    unreadable_versions: list[int]


def scan_versions(index: VersionIndex, versions: range) -> RetainedRange:
    """The first and the last of `versions` list the checkpoints of every model, and so their union is complete."""
    result = RetainedRange([], [])
    for version in versions:
        try:
            is_boundary = version in (versions[0], versions[-1])
            encoded = index.read_resolved_entry(version) if is_boundary else index.read_entry(version)
        except CorruptFileError:
            result.unreadable_versions.append(version)
        else:
            entry, indexed_at = encoded.entry, math.inf
            with suppress(OSError):
                indexed_at = index.get_entry_path(version).stat().st_mtime
            result.versions.append(
                RetainedVersion(
                    version,
                    entry.committed_at,
                    entry.get_blob_digests(),
                    encoded.digest,
                    entry.vector_digests,
                    indexed_at,
                    entry.pruned_digests,
                )
            )
    return result


def collect_digests(versions: Iterable[RetainedVersion]) -> set[str]:
    return {digest for retained in versions for digest in retained.blob_digests}


def select_obsolete_digests(index: VersionIndex, held_versions: range, expired_version: int) -> set[str]:
    """Return the blobs that an outdated disk, which retains `held_versions`, may have and no version requires.

    Those are its vectors, its records up to `expired_version`, and the coefficient files that were pruned since.
    """
    state = index.state
    held = scan_versions(index, held_versions).versions
    later = scan_versions(index, range(held_versions.stop, state.version + 1)).versions
    digests = collect_digests(item for item in held if item.version <= expired_version)
    digests = digests.union(*(item.vector_digests for item in held), *(item.pruned_digests for item in later))
    retained = scan_versions(index, range(min(expired_version + 1, state.version), state.version + 1))
    if retained.unreadable_versions:
        return set()
    return digests - collect_digests(retained.versions) - state.coefficient_versions.keys()


def select_retained_vectors(versions: Sequence[RetainedVersion], blobs: BlobDirectory, max_bytes: int) -> set[str]:
    """Return the vectors of as many of the last `versions` as fit in `max_bytes`."""
    digests: set[str] = set()
    for retained in reversed(versions):
        added_digests = set(retained.vector_digests) - digests
        if (max_bytes := max_bytes - sum(map(blobs.get_size, added_digests))) < 0:
            break
        digests |= added_digests
    return digests


def find_expired_version(
    versions: Sequence[RetainedVersion], blobs: BlobDirectory, config: HistoryConfig, now: float
) -> int:
    """Return the highest of the ascending `versions` that may expire, or 0. The newest never expires.

    Age expires only a prefix. It also counts from `indexed_at`, because the leader's clock may have been behind.
    """
    expired_version = 0
    for retained in versions[:-1]:
        if now - max(retained.committed_at, retained.indexed_at) < config.record_retention_hours * 3600:
            break
        expired_version = retained.version
    counted_digests: set[str] = set()
    byte_count = 0
    for retained in reversed(versions):
        byte_count += sum(map(blobs.get_size, retained.blob_digests - counted_digests))
        counted_digests |= retained.blob_digests
        if byte_count > config.max_record_bytes and retained is not versions[-1]:
            return max(expired_version, retained.version)
    return expired_version
