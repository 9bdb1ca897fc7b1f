"""What a worker finds in its storage for one window."""

from contextlib import suppress
from dataclasses import dataclass, field
from itertools import groupby

from detnewton.data.errors import DataUnavailableError
from detnewton.data.fingerprint import compute_fingerprint
from detnewton.data.listing import DataLocation, has_marker, list_snapshot_files, measure_row_group
from detnewton.data.loading import read_feature_names
from detnewton.data.snapshots import DataFile
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry
from detnewton.numerics.parallel import map_in_threads
from detnewton.retrain.messages import WorkerIdentity

_MAX_SCHEMA_ATTEMPT_COUNT = 64
_LISTING_THREAD_COUNT = 8


@dataclass
class Listing:
    files: dict[FileEntry, DataFile] = field(default_factory=dict)
    marked_ages: list[int] = field(default_factory=list)
    listing_errors: dict[int, DetnewtonError] = field(default_factory=dict)
    """By age."""
    feature_names: list[str] = field(default_factory=list)
    schema_error: DetnewtonError | None = None
    row_group_byte_count: int = 0
    fingerprints: dict[str, str] = field(default_factory=dict)

    def find_error(self) -> DetnewtonError | None:
        """A snapshot that is absent from this disk is no error if another one is present."""
        errors = [error for error in self.listing_errors.values() if isinstance(error, InputError) or not self.files]
        return errors[0] if errors else self.schema_error


@dataclass(frozen=True)
class Storage:
    location: DataLocation
    identity: WorkerIdentity
    marker: str

    def list_window(self, snapshots: list[str], settings: DataSettings, needs_fingerprints: bool) -> Listing:
        """Block until the storage has answered. Errors are part of the result."""
        listing = Listing()
        site, shard = self.identity.site, self.identity.shard

        def list_snapshot(age: int) -> tuple[bool, dict[FileEntry, DataFile] | DetnewtonError]:
            try:
                # The marker is read first, so that a listing with the marker has every file.
                is_marked = has_marker(self.location, snapshots[age], self.marker, site=site)
                return is_marked, list_snapshot_files(self.location, snapshots[age], age, site=site, shard=shard)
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
        _find_feature_names(listing, list(newest.values()), settings)
        if shard is None and (splittable := [file for entry, file in newest.items() if entry.is_splittable]):
            listing.row_group_byte_count = measure_row_group(max(splittable, key=lambda file: file.size))
        for name, entries in groupby(newest if needs_fingerprints else (), lambda entry: entry.shard):
            with suppress(DataUnavailableError):  # Loading the shard reports the cause.
                files = sorted((newest[entry] for entry in entries), key=lambda file: file.path.split("/"))
                listing.fingerprints[name] = compute_fingerprint(files)
        return listing


def _find_feature_names(listing: Listing, files: list[DataFile], settings: DataSettings) -> None:
    """Prefer a file with rows, because the columns of an empty one need not match the others'."""
    errors = []
    for file in files:
        try:
            names, has_rows = read_feature_names(file, settings)
        except DetnewtonError as error:
            errors.append(error)
            if len(errors) == _MAX_SCHEMA_ATTEMPT_COUNT:
                break
        else:
            listing.feature_names = names if has_rows else listing.feature_names or names
            if has_rows:
                return
    listing.schema_error = errors[0] if errors and not listing.feature_names else None
