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

    @property
    def is_complete(self) -> bool:
        return not self.is_outdated and all(file.version for file in self.files)


ShardListings = Mapping[str, ShardListing]
"""Of one snapshot, by shard."""


class ShardSeal(msgspec.Struct, frozen=True, kw_only=True):
    """The listings that an attempt trains on. A new leader reads them, and lists nothing."""

    attempt_number: int
    request_revision: int
    """That of the request after which all listings that are not outdated were made."""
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
    for shard, listing in fresh.items():
        if (old := sealed.get(shard)) is not None:
            merged[shard] = _add_lost_files(old, _keep_fingerprints(old, listing))
        elif listing.files:
            merged[shard] = listing
    return merged


def replace_listings(sealed: ShardListings, fresh: ShardListings) -> dict[str, ShardListing]:
    """Return the listings for an operator's new request, which accepts fewer files and inherits no shard."""
    listings = outdate_listings({shard: listing for shard, listing in sealed.items() if shard not in fresh})
    for shard, listing in fresh.items():
        if listing.files:
            listings[shard] = _keep_fingerprints(sealed[shard], listing) if shard in sealed else listing
    return listings


def _keep_fingerprints(old: ShardListing, new: ShardListing) -> ShardListing:
    """Return `new` with the content hashes of the file versions that it shares with `old`."""
    shared_files = set(old.files).intersection(new.files) if old.worker == new.worker else ()
    paths = sorted(file.path for file in shared_files if file.path in old.fingerprints)
    return replace(new, fingerprints={path: old.fingerprints[path] for path in paths})


def _add_lost_files(old: ShardListing, new: ShardListing) -> ShardListing:
    """A new path or a larger file replaces the shard, as a compaction does. Without one, a refill may be under way."""
    old_byte_counts = {file.path: file.byte_count for file in old.files}
    if any(file.byte_count > old_byte_counts.get(file.path, -1) for file in new.files):
        return new
    paths = {file.path for file in new.files}
    lost_files = [replace(file, version="", change_time_ns=0) for file in old.files if file.path not in paths]
    return replace(new, files=sorted([*new.files, *lost_files]))


def list_shard_names(site: str, shard: str | None) -> tuple[str, ...]:
    """Return the names that the shard of a worker's credential has without and with `site_roots`."""
    return () if shard is None else (shard, f"{site}/{shard}")


def derive_worker_name(shard: str) -> str:
    """Return the name of the shard's default credential, which is valid and the same in every run."""
    if re.fullmatch(r"\w[\w.=-]{0,99}", shard, re.ASCII):
        return shard
    return f"shard@{hashlib.sha256(shard.encode(errors='surrogateescape')).hexdigest()[:16]}"
