"""The registered shards of one snapshot during one attempt. See journal/decisions/shard-registrations.md.

A registration defines a shard's files only if its designated worker has listed them since the retrain's request.
Shards are listed at different times, so rows that move meanwhile can be in two listings, or in none. After any shard's
files have changed, each registration therefore needs a later listing too.
"""

from collections.abc import Callable, Set

from msgspec.structs import replace

from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.fingerprints import get_byte_count
from detnewton.formats.registrations import (
    RegistrationContext,
    ShardRegistration,
    SnapshotRegistration,
)
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.splits import FileEntry

StandbyQuery = Callable[[Set[str]], bool | None]
"""Returns whether a connected standby has one of the paths, or None while a standby's listing is outstanding."""


def compute_file_key(file: FileEntry) -> str:
    """Return a short digest of the file's version. Unlike a listing's digest, it survives a change of permissions."""
    return compute_digest(encode_value((file.path, file.byte_count, file.version)))[:12]


class ShardRegistry:
    def __init__(
        self, catalog: SnapshotManifest, stored: SnapshotRegistration | None, context: RegistrationContext
    ) -> None:
        if stored is None or stored.catalog_digest != catalog.digest:
            stored = SnapshotRegistration(catalog.snapshot, catalog.digest, {})
        self.context = context
        shards = stored.shards | stored.unconfirmed_shards
        self.registrations = {name: _apply_release(item, context.first_revision) for name, item in shards.items()}
        """By shard: the latest one, whether or not it defines the shard's files."""
        self.change_count = 0
        self.awaited_shards: set[str] = set()
        """Unconfirmed. They are planned and loaded, but no round closes."""
        self.expired_shards: set[str] = set()
        """Unconfirmed, and no longer awaited. They are missing data."""
        self.undecided_losses: dict[str, str] = {}
        """By shard: the digest of the first listing for an operator's request, while a `StandbyQuery` returns None."""
        self.has_exact_sizes = catalog.has_exact_sizes
        """If so, the row counts show any move or deletion."""
        self._catalog = catalog
        self._stored = stored
        self._unlisted_shards = set(stored.unconfirmed_shards)
        """Unconfirmed, and not listed in this attempt since."""
        self._replaced_shards: set[str] = set()
        """Those whose worker lists other file versions, and has not hashed all of them."""

    def get_registration(self, shard: str) -> ShardRegistration | None:
        """Return the one that defines the shard's files, if any."""
        if shard in self.expired_shards or shard in self._replaced_shards or shard in self._unlisted_shards:
            return None
        item = self.registrations.get(shard)
        return item if item and item.confirmed_revision >= self.context.request_revision else None

    def record_listing(
        self, shard: str, files: list[FileEntry], listing: ShardRegistration, has_standby_copy: StandbyQuery
    ) -> None:
        """`files` are on the designated worker's disk, with the marker. `listing` has the fingerprints known so far."""
        old = self.registrations.get(shard)
        if not (old or files):
            return
        expected = old.fingerprints if old else {}
        is_same_listing = old is not None and old.listing_digest == listing.listing_digest
        known = listing.fingerprints | expected if is_same_listing else listing.fingerprints
        fingerprints = {file.path: known.get(file.path, "") for file in files}
        has_new_content = not all(_may_match(file, fingerprints[file.path], expected) for file in files)
        lost_paths = set() if has_new_content else expected.keys() - fingerprints.keys()
        keys = set(old.file_keys if old and is_same_listing else ()) or set(map(compute_file_key, files))
        if not all(fingerprints.values()):
            if not (old and lost_paths and keys.issubset(old.file_keys)):
                self._replaced_shards.add(shard)
            return
        released = old.released_fingerprints if old and not has_new_content else {}
        released = {path: fingerprint for path, fingerprint in released.items() if path not in fingerprints}
        released_revision = old.released_revision if old and released else 0
        if old and lost_paths and files:
            lost_paths = self._select_unmoved_paths(shard, lost_paths)
            if self._releases_paths(shard, lost_paths, listing, has_standby_copy):
                released |= {path: expected[path] for path in lost_paths}
                lost_paths, released_revision = set(), self.context.first_revision
        new = replace(
            listing,
            fingerprints=dict(sorted((fingerprints | {path: expected[path] for path in lost_paths}).items())),
            confirmed_revision=max(self.context.request_revision, old.confirmed_revision if old else 0),
            file_keys=tuple(sorted(keys.union(old.file_keys if old and lost_paths else ()))),
            lost_paths=tuple(sorted(lost_paths)),
            may_have_moved_rows=bool(old and lost_paths and old.may_have_moved_rows),
            released_fingerprints=released,
            released_revision=released_revision,
        )
        # The rows of an unconfirmed shard may have been in another one meanwhile, even if they have returned.
        is_changed = expected != new.fingerprints or not (is_same_listing or self._is_confirmed(shard))
        self.registrations[shard] = new
        self._replaced_shards.discard(shard)
        # A worker repeats the attempt's last listing to a new machine, which may precede a request that has joined.
        revision = self.context.request_revision
        may_precede_request = self.context.first_revision < revision and not (
            old and old.confirmed_revision >= revision
        )
        if shard in self._unlisted_shards or may_precede_request:
            self._unlisted_shards.discard(shard)
            self.awaited_shards.add(shard)
            self.change_count += 1
        if is_changed and len(self._catalog.shards) > 1 and not self.has_exact_sizes:
            self.expired_shards.discard(shard)
            self._require_confirmations()
            for name, item in self.registrations.items():
                if item.lost_paths:
                    self.registrations[name] = replace(item, may_have_moved_rows=True)

    def record_request(self, request_revision: int) -> None:
        """The running retrain was requested again, which may announce a correction."""
        if self.registrations:
            self._require_confirmations()
        for name in self.awaited_shards:  # Each is stored as unconfirmed until its worker answers.
            revision = max(self.registrations[name].confirmed_revision, request_revision)
            self.registrations[name] = replace(self.registrations[name], confirmed_revision=revision)

    def settle_confirmation(self, shard: str, is_confirmed: bool) -> None:
        self.awaited_shards.discard(shard)
        (self.expired_shards.discard if is_confirmed else self.expired_shards.add)(shard)

    def take_update(self) -> SnapshotRegistration | None:
        """Return what must replace the stored value. It is batched while confirmations are awaited, unless a stored
        registration has become invalid.
        """
        shards, unconfirmed = dict[str, ShardRegistration](), dict[str, ShardRegistration]()
        for name, item in sorted(self.registrations.items()):
            (shards if self._is_confirmed(name) and name not in self._replaced_shards else unconfirmed)[name] = item
        update = replace(self._stored, shards=shards, unconfirmed_shards=unconfirmed)
        if update == self._stored or (self.awaited_shards and self._stored.shards.keys() <= shards.keys()):
            return None
        self._stored = update
        return update

    def _is_confirmed(self, shard: str) -> bool:
        return not (shard in self.awaited_shards or shard in self.expired_shards or shard in self._unlisted_shards)

    def _require_confirmations(self) -> None:
        """A worker that has not listed its shard since the request may be down, so it is not awaited."""
        self.change_count += 1
        revision = self.context.request_revision
        self._unlisted_shards.update(
            name for name, item in self.registrations.items() if item.confirmed_revision < revision
        )
        self.awaited_shards = self.registrations.keys() - self.expired_shards - self._unlisted_shards

    def _select_unmoved_paths(self, shard: str, absent_paths: set[str]) -> set[str]:
        moved_fingerprints = {
            fingerprint
            for name, item in self.registrations.items()
            if name != shard
            for path, fingerprint in item.fingerprints.items()
            if path not in item.lost_paths
        }
        return {path for path in absent_paths if self.registrations[shard].fingerprints[path] not in moved_fingerprints}

    def _releases_paths(
        self, shard: str, lost_paths: set[str], listing: ShardRegistration, has_standby_copy: StandbyQuery
    ) -> bool:
        """Return whether the attempt's request gives up `lost_paths`."""
        old, context = self.registrations[shard], self.context
        is_undecided = self.undecided_losses.pop(shard, None) == listing.listing_digest
        is_first_listing = old.confirmed_revision < context.first_revision
        if not (lost_paths and context.is_operator_request and (is_first_listing or is_undecided)):
            return False
        if context.cancelled_revision > old.confirmed_revision and lost_paths.issubset(old.lost_paths):
            return True
        if (has_copy := has_standby_copy(lost_paths)) is None:
            self.undecided_losses[shard] = listing.listing_digest
        return has_copy is False


def _apply_release(item: ShardRegistration, first_revision: int) -> ShardRegistration:
    """Return `item` with its released files as lost ones if their release came after `first_revision`, or without."""
    if not (released := item.released_fingerprints):
        return item
    if item.released_revision > first_revision:
        fingerprints, lost_paths = item.fingerprints | released, {*item.lost_paths, *released}
    else:
        fingerprints = {path: value for path, value in item.fingerprints.items() if path not in released}
        lost_paths = set(item.lost_paths) - released.keys()
    return replace(
        item,
        fingerprints=dict(sorted(fingerprints.items())),
        lost_paths=tuple(sorted(lost_paths)),
        may_have_moved_rows=bool(lost_paths),
    )


def _may_match(file: FileEntry, fingerprint: str, expected: dict[str, str]) -> bool:
    """`fingerprint` is empty if `file` has not been hashed. `expected` is by path."""
    if file.path not in expected:
        return False
    return fingerprint in ("", expected[file.path]) and file.byte_count == get_byte_count(expected[file.path])
