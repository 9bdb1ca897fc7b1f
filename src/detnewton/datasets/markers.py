"""Identifies a snapshot's marker and manifest. While they are unchanged, the producer has not withdrawn its files."""

from collections.abc import Iterable

from detnewton.datasets.listing import DataLocation
from detnewton.formats.snapshot_manifest import MarkerIdentities
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.names import MANIFEST_FILE_NAME
from detnewton.readers.stores.locations import resolve_uri


def identify_markers(location: DataLocation, snapshot: str, marker: str) -> MarkerIdentities:
    """Return the identities of the file `marker` and of the manifest in each of the snapshot's directories."""
    prefixes = location.get_snapshot_uris(snapshot)
    keys = [(prefix, name) for prefix in prefixes for name in (marker, MANIFEST_FILE_NAME)]
    return _identify_files(location, snapshot, keys)


def has_withdrawn_marker(location: DataLocation, snapshot: str, identities: MarkerIdentities) -> bool:
    """Return whether one of the files of `identities` has been deleted or replaced."""
    return _identify_files(location, snapshot, identities) != identities


def _identify_files(location: DataLocation, snapshot: str, keys: Iterable[tuple[str, str]]) -> MarkerIdentities:
    uris, identities = location.get_snapshot_uris(snapshot), {}
    for prefix, name in keys:
        store, directory = resolve_uri(uris[prefix])
        path = f"{directory}/{name}"
        with translate_read_errors(f"{'manifest' if name == MANIFEST_FILE_NAME else 'marker'} {path}"):
            if file := store.find_file(path):
                identities[prefix, name] = file.size, file.version
    return identities
