"""The registered shards of one snapshot during one attempt. See journal/decisions/shard-registrations.md.

Shards are listed at different times, so rows that move meanwhile can be in two listings, or in none. After any shard's
files have changed, a registration therefore counts only once its worker has confirmed it by a later listing.
"""

from detnewton.formats.catalog import Catalog
from detnewton.formats.fingerprints import get_byte_count
from detnewton.formats.registrations import ShardRegistration, SnapshotRegistration
from detnewton.formats.splits import FileEntry


class ShardRegistry:
    def __init__(self, catalog: Catalog, stored: SnapshotRegistration | None, is_resumed: bool) -> None:
        """`is_resumed` means that the attempt has already committed a round."""
        self.change_count = 0
        self.awaited_shards: set[str] = set()
        """Unconfirmed. They are planned and loaded, but no round closes."""
        self.expired_shards: set[str] = set()
        """Unconfirmed, and no longer awaited. They are missing data."""
        self._catalog = catalog
        self._stored = stored.shards if stored and stored.catalog_digest == catalog.digest else {}
        self.registrations = dict(self._stored)
        """By shard: the latest one, whether or not it counts."""
        self._fixed_shards = set(self._stored if is_resumed else ())
        """Those whose worker has listed the registered files in this attempt."""
        self._replaced_shards: set[str] = set()
        """Those whose worker lists other file versions, and has not hashed all of them."""
        self._is_rewritten = False
        """Whether a shard has registered other files in this attempt, as during a compaction."""
        self.has_exact_sizes = catalog.has_exact_sizes
        """If so, the row counts show any move or deletion."""

    def get_registration(self, shard: str) -> ShardRegistration | None:
        """Return the one that defines the shard's files, if any."""
        return None if shard in self.expired_shards or shard in self._replaced_shards else self.registrations.get(shard)

    def list_inherited_shards(self) -> set[str]:
        """Return those whose registration is from an earlier attempt, and that no listing has repeated since."""
        return self.registrations.keys() - self._fixed_shards

    def record_listing(self, shard: str, files: list[FileEntry], listing: ShardRegistration) -> None:
        """`files` are on the designated worker's disk, with the marker. `listing` has the fingerprints known so far."""
        old = self.registrations.get(shard)
        if old is None or old.listing_digest != listing.listing_digest:
            if old and self._has_only_lost_files(shard, files, listing):
                return
            if any(file.path not in listing.fingerprints for file in files):
                self._replaced_shards.add(shard)
                return
            self.registrations[shard] = listing
            # The rows of an unconfirmed shard may have been in another one meanwhile, even if they have returned.
            is_changed = old is None or old.fingerprints != listing.fingerprints or not self._is_confirmed(shard)
            self._is_rewritten |= is_changed and shard in self._fixed_shards
            if is_changed and len(self._catalog.shards) > 1 and not self.has_exact_sizes:
                self.change_count += 1
                self.expired_shards.discard(shard)
                self.awaited_shards = self.registrations.keys() - self.expired_shards
        self._replaced_shards.discard(shard)
        self._fixed_shards.add(shard)

    def settle_confirmation(self, shard: str, is_confirmed: bool) -> None:
        self.awaited_shards.discard(shard)
        (self.expired_shards.discard if is_confirmed else self.expired_shards.add)(shard)

    def take_update(self) -> SnapshotRegistration | None:
        """Return what must replace the stored value. Additions are batched until no confirmation is awaited."""
        excluded = self.awaited_shards | self.expired_shards | self._replaced_shards
        shards = {name: item for name, item in self.registrations.items() if name not in excluded}
        if shards == self._stored or (self.awaited_shards and self._stored.keys() <= shards.keys()):
            return None
        self._stored = dict(sorted(shards.items()))
        return SnapshotRegistration(self._catalog.snapshot, self._catalog.digest, self._stored)

    def _is_confirmed(self, shard: str) -> bool:
        return shard not in self.awaited_shards and shard not in self.expired_shards

    def _has_only_lost_files(self, shard: str, files: list[FileEntry], listing: ShardRegistration) -> bool:
        """A file that is lost during the attempt stays in its list, unless another file may have received its rows."""
        expected = self.registrations[shard].fingerprints
        is_fixed = shard in self._fixed_shards and shard not in self._replaced_shards
        if self._is_rewritten or not (is_fixed and self._is_confirmed(shard)):
            return False
        return (
            len(files) < len(expected)
            and listing.fingerprints.items() <= expected.items()
            and all(file.path in expected and file.byte_count == get_byte_count(expected[file.path]) for file in files)
        )
