"""Omits the files whose partition values exclude every row from `where`. They are never opened. Every call blocks."""

from functools import cache

from msgspec.structs import replace

from detnewton.datasets.listing import DataLocation, locate_file
from detnewton.datasets.partitions import create_partition_filter, parse_path_metadata
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import FileEntry, ShardExpectation
from detnewton.model.cell_text import fold_name
from detnewton.nodes.coordinator.inputs.snapshots import FileListing, Snapshot
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.tables import open_stored_table


def prune_snapshot(location: DataLocation, snapshot: Snapshot, settings: DataSettings) -> Snapshot:
    """The catalog keeps the digests of the whole listing, with which the workers compare their own."""
    catalog = snapshot.catalog
    if not (settings.row_filter and (listed_entries := _list_entries(catalog.shards))):
        return snapshot
    if (shards := _select_shards(snapshot, settings, set())) == catalog.shards:
        return snapshot
    entry = (_list_entries(shards) or listed_entries)[0]
    if entry.metadata is None:  # A stored column overrides a directory's key.
        try:
            with translate_read_errors(f"file {entry.path}"):
                table = open_stored_table(locate_file(location, catalog.snapshot, entry), settings)
        except DetnewtonError:  # The worker that loads the file reports the cause.
            return snapshot
        shards = _select_shards(snapshot, settings, set(map(fold_name, table.schema.names)))
    digest = compute_digest(encode_value((catalog.digest, settings.where)))[:32]
    files = FileListing(_list_entries(shards))
    return Snapshot(
        replace(catalog, shards=shards, digest=digest), files, b"", snapshot.is_marked, "", snapshot.marker_identities
    )


def _list_entries(shards: list[ShardExpectation]) -> list[FileEntry]:
    return [entry for shard in shards for entry in shard.files or ()]


def _select_shards(snapshot: Snapshot, settings: DataSettings, stored_names: set[str]) -> list[ShardExpectation]:
    """If no partition can match, return one shard, so that the snapshot still has a schema and selects no row."""
    catalog, can_match_values = snapshot.catalog, create_partition_filter(settings)
    assert can_match_values is not None

    @cache
    def can_match_directory(directory: str) -> bool:
        return can_match_values(parse_path_metadata(f"{directory}/", stored_names))

    def can_match_file(entry: FileEntry, shard: ShardExpectation) -> bool:
        if entry.metadata:
            return can_match_values(entry.metadata)
        if entry.is_named:
            return can_match_directory(entry.path.rpartition("/")[0])
        path = f"{catalog.snapshot}/{entry.path}".rstrip("/")
        if shard.fingerprint or shard.file_fingerprints or not shard.is_upper_bound:  # A manifest describes all of it.
            path = f"{catalog.snapshot}/{shard.shard}/" if entry.path.startswith(f"{shard.shard}/") else path
        return can_match_directory(path.rpartition("/")[0])

    shards = []
    for shard in catalog.shards:
        if files := tuple(entry for entry in shard.files or () if can_match_file(entry, shard)):
            shards.append(replace(shard, files=files))
        elif not shard.files and can_match_directory(f"{catalog.snapshot}/{shard.shard}"):
            shards.append(shard)  # It is late, or on a worker's own disk.
    return shards or [shard for shard in catalog.shards if shard.files][:1]
