"""Checks single files of a snapshot without listing it."""

from detnewton.datasets.listing import DataLocation
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.stores.locations import resolve_uri


def identify_markers(
    location: DataLocation, snapshot: str, marker: str, site: str | None = None
) -> dict[str, tuple[int, int, str]]:
    """Return the modification time in nanoseconds, the size and the version of each file `marker`, by root prefix."""
    identities = {}
    for prefix, uri in location.get_snapshot_uris(snapshot, site).items():
        store, directory = resolve_uri(uri)
        with translate_read_errors(f"marker {directory}/{marker}"):
            if file := store.find_file(f"{directory}/{marker}"):
                identities[prefix] = file.modification_time_ns or 0, file.size, file.version
    return identities


def count_existing_files(location: DataLocation, snapshot: str, paths: list[str], site: str | None) -> int:
    """Return how many of `paths`, each a `FileEntry.path`, exist in the root of `site`."""
    [(prefix, uri)] = location.get_snapshot_uris(snapshot, site).items()
    store, directory = resolve_uri(uri)
    with translate_read_errors(f"snapshot {directory}"):
        return sum(store.find_file(f"{directory}/{path.removeprefix(prefix)}") is not None for path in paths)
