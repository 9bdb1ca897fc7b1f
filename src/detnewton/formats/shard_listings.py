"""The files of the shards that neither the root nor a producer's hashes describe, as designated workers list them.

See journal/decisions/holders.md.
"""

import hashlib
import re
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from detnewton.formats.splits import FileEntry


class ShardListing(msgspec.Struct, frozen=True, array_like=True):
    worker: str
    """The source of the files. Empty if several designated workers have listed the shard, so that it has no source."""
    files: list[FileEntry]
    """Sorted by path. An entry without a `version` is *lost*: the disk no longer has it, and it is missing data."""
    fingerprints: dict[str, str] = {}
    """By path: the content hashes that `worker` has reported so far. They verify the copies of standbys."""
    is_outdated: bool = False
    """The rows may have changed or moved since, so the shard is missing data. `files` only reveal later losses."""
    released_paths: tuple[str, ...] = ()
    """Files of an earlier request's listing that are absent, and were not replaced. The disk may be in mid-refill."""

    @property
    def is_complete(self) -> bool:
        return not self.is_outdated and all(file.version for file in self.files)


ShardListings = Mapping[str, ShardListing]
"""The listings of one snapshot, by shard name."""


class ShardSeal(msgspec.Struct, frozen=True, kw_only=True):
    """The listings that an attempt trains on. A new leader reads them, and lists nothing."""

    attempt_number: int
    request_revision: int
    """The revision of a request. Every listing that is not outdated was made after that request."""
    listings: dict[str, dict[str, ShardListing]]
    """By `SnapshotManifest.digest`, then by shard."""


def select_stable_listings(first: ShardListings, second: ShardListings) -> dict[str, ShardListing]:
    """Return the listings that are equal in two rounds, of which `second` began after `first` had ended.

    All of those held at one moment, so a row that has moved between two shards is in exactly one of them.
    """
    return {shard: listing for shard, listing in second.items() if first.get(shard) == listing}


def has_new_files(sealed: ShardListings, fresh: ShardListings) -> bool:
    """Return whether `fresh` has a shard, a file or a version of a file that `sealed` lacks."""
    for shard, listing in fresh.items():
        if (old := sealed.get(shard)) is None:
            is_new = bool(listing.files)
        else:
            is_new = old.is_outdated or old.worker != listing.worker or not set(old.files).issuperset(listing.files)
        if is_new:
            return True
    return False


def outdate_listings(listings: ShardListings) -> dict[str, ShardListing]:
    return {shard: replace(listing, is_outdated=True) for shard, listing in listings.items()}


def merge_listings(sealed: ShardListings, fresh: ShardListings, has_exact_sizes: bool) -> dict[str, ShardListing]:
    """Return the listings of an automatic seal, which never gives up a file.

    If `fresh` has nothing new, `sealed` stands, so standbys keep serving the shards whose workers are down. Otherwise
    rows may have moved, and a shard that `fresh` lacks becomes outdated, unless exact row counts would show a move.
    """
    if not has_new_files(sealed, fresh):
        return dict(sealed)
    merged = dict(sealed) if has_exact_sizes else outdate_listings(sealed)
    sealed_files = {file for listing in sealed.values() for file in listing.files}
    added_files = {_identify_moved(file) for item in fresh.values() for file in item.files if file not in sealed_files}
    for shard, listing in fresh.items():
        if (old := sealed.get(shard)) is not None:
            absent_files = _list_absent_files(old, listing)
            lost_files = [
                replace(file, version="", change_time_ns=0)
                for file in absent_files
                if _identify_moved(file) not in added_files
            ]
            merged[shard] = replace(_continue_listing(old, listing), files=sorted(listing.files + lost_files))
        elif listing.files:
            merged[shard] = listing
    return merged


def replace_listings(sealed: ShardListings, fresh: ShardListings) -> dict[str, ShardListing]:
    """Return the listings for an operator's new request, which accepts fewer files and inherits no shard."""
    listings = outdate_listings({shard: listing for shard, listing in sealed.items() if shard not in fresh})
    for shard, listing in fresh.items():
        if (old := sealed.get(shard)) is None or not listing.files:
            listings |= {shard: listing} if listing.files else {}
            continue
        continued = _continue_listing(old, listing)
        paths = {*continued.released_paths, *(file.path for file in _list_absent_files(old, listing))}
        listings[shard] = replace(continued, released_paths=tuple(sorted(paths)))
    return listings


def _continue_listing(old: ShardListing, new: ShardListing) -> ShardListing:
    """Return `new` with the content hashes and the `released_paths` of `old` that still apply."""
    shared_files = set(old.files).intersection(new.files) if old.worker == new.worker else ()
    hashed_paths = sorted(file.path for file in shared_files if file.path in old.fingerprints)
    paths = {file.path for file in new.files}
    is_replaced = not paths.issubset({*old.released_paths, *(file.path for file in old.files)})
    return replace(
        new,
        fingerprints={path: old.fingerprints[path] for path in hashed_paths},
        released_paths=() if is_replaced else tuple(path for path in old.released_paths if path not in paths),
    )


def _list_absent_files(old: ShardListing, new: ShardListing) -> list[FileEntry]:
    """Return the files of `old` that `new` lacks, unless it has a new path or a larger file, as after a compaction."""
    old_byte_counts = {file.path: file.byte_count for file in old.files}
    if any(file.byte_count > old_byte_counts.get(file.path, -1) for file in new.files):
        return []
    paths = {file.path for file in new.files}
    return [file for file in old.files if file.path not in paths]


def _identify_moved(file: FileEntry) -> tuple[str, int, str]:
    """Return what a file keeps if it is moved to another shard: its name, its size and its modification time."""
    return file.path.rpartition("/")[2], file.byte_count, file.version


def list_shard_names(site: str, shard: str | None) -> tuple[str, ...]:
    """Return the names that the shard of a worker's credential has without and with `site_roots`."""
    return () if shard is None else (shard, f"{site}/{shard}")


def derive_worker_name(shard: str) -> str:
    """Return the name of the shard's default credential, which is valid and the same in every run."""
    if re.fullmatch(r"\w[\w.=-]{0,99}", shard, re.ASCII):
        return shard
    return f"shard@{hashlib.sha256(shard.encode(errors='surrogateescape')).hexdigest()[:16]}"
