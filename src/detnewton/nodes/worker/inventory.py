"""What a worker finds in its storage for one window."""

from contextlib import suppress
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import groupby

from msgspec.structs import replace

from detnewton.data.feature_names import find_feature_names
from detnewton.data.fingerprint import compute_fingerprint
from detnewton.data.listing import (
    DataLocation,
    compute_listing_digest,
    has_marker,
    list_snapshot_files,
    measure_row_group,
)
from detnewton.data.snapshots import DataFile
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry
from detnewton.numerics.parallel import map_in_threads
from detnewton.retrain.messages import WorkerIdentity

_LISTING_THREAD_COUNT = 8


@dataclass
class Listing:
    files: dict[FileEntry, DataFile] = field(default_factory=dict)
    is_expected: bool = False
    """The files have the digest that the leader expects."""
    marked_ages: list[int] = field(default_factory=list)
    listing_errors: dict[int, DetnewtonError] = field(default_factory=dict)
    """By age."""
    feature_names: list[str] = field(default_factory=list)
    schema_error: DetnewtonError | None = None
    row_group_byte_count: int = 0
    fingerprints: dict[str, str] = field(default_factory=dict)

    def compute_fingerprints(self, shards: set[str]) -> dict[str, str]:
        """Omit a shard of the newest snapshot that cannot be read. Loading it reports the cause."""
        fingerprints = {}
        selected = (entry for entry in self.files if entry.age == 0 and entry.shard in shards)
        for name, entries in groupby(selected, lambda entry: entry.shard):
            files = sorted((self.files[entry] for entry in entries), key=lambda file: file.path.split("/"))
            with suppress(DetnewtonError):
                fingerprints[name] = _compute_cached_fingerprint(tuple(files))
        return fingerprints

    def find_error(self) -> DetnewtonError | None:
        """A snapshot that is absent from this disk is no error if another one is present."""
        errors = [error for error in self.listing_errors.values() if isinstance(error, InputError) or not self.files]
        return errors[0] if errors else self.schema_error


@dataclass(frozen=True)
class Storage:
    location: DataLocation
    identity: WorkerIdentity
    marker: str

    def list_window(
        self,
        snapshots: list[str],
        settings: DataSettings,
        expected_digest: str | None = None,
        needs_fingerprints: bool = False,
    ) -> Listing:
        """Block until the storage has answered. Errors are part of the result."""
        listing = Listing()
        site, shard = self.identity.site, self.identity.shard

        def list_snapshot(age: int) -> tuple[bool, dict[FileEntry, DataFile] | DetnewtonError]:
            try:
                # The marker is read first, so that a listing with the marker has every file.
                is_marked = has_marker(self.location, snapshots[age], self.marker, site=site)
                files = list_snapshot_files(self.location, snapshots[age], site=site, shard=shard)
                return is_marked, {replace(entry, age=age, version="", site=""): file for entry, file in files.items()}
            except DetnewtonError as error:
                return False, error

        ages = range(len(snapshots))
        results = map_in_threads(list_snapshot, ages, min(len(ages), _LISTING_THREAD_COUNT))
        for age, (is_marked, result) in enumerate(results):
            listing.marked_ages += [age] * is_marked
            if isinstance(result, DetnewtonError):
                listing.listing_errors[age] = result
            else:
                listing.files |= result
        newest = {entry: file for entry, file in listing.files.items() if entry.age == 0}
        try:
            listing.feature_names = find_feature_names(list(newest.values()), settings)
        except DetnewtonError as error:
            listing.schema_error = error
        if shard is None and (splittable := [file for entry, file in newest.items() if entry.is_splittable]):
            listing.row_group_byte_count = measure_row_group(max(splittable, key=lambda file: file.size))
        listing.is_expected = compute_listing_digest(listing.files) == expected_digest
        # Otherwise every member of a pool would hash every file. It hashes the shards that it is allocated instead.
        if needs_fingerprints and not listing.is_expected:
            listing.fingerprints = listing.compute_fingerprints({entry.shard for entry in newest})
        return listing


@lru_cache(maxsize=4096)
def _compute_cached_fingerprint(files: tuple[DataFile, ...]) -> str:
    """A window is listed repeatedly while files may be missing."""
    return compute_fingerprint(list(files))
