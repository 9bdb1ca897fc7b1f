"""Omits the files whose partition values exclude every row from `where`. They are never opened. Every call blocks."""

from functools import cache

from msgspec.structs import replace

from detnewton.datasets.listing import DataLocation, locate_file
from detnewton.datasets.partitions import create_partition_filter, parse_path_metadata
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import DataSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.splits import FileEntry, ShardExpectation
from detnewton.model.cell_text import fold_name
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.tables import open_stored_table


def prune_snapshot(location: DataLocation, snapshot: SnapshotManifest, settings: DataSettings) -> SnapshotManifest:
    """The result keeps the digests of the whole listing, with which the workers compare their own."""
    if not (settings.row_filter and (listed_entries := _list_entries(snapshot.shards))):
        return snapshot
    if (shards := _select_shards(snapshot, settings, set())) == snapshot.shards:
        return snapshot
    entry = (_list_entries(shards) or listed_entries)[0]
    if entry.metadata is None:  # A stored column overrides a directory's key.
        try:
            with translate_read_errors(f"file {entry.path}"):
                table = open_stored_table(locate_file(location, snapshot.snapshot, entry), settings)
        except DetnewtonError:  # The worker that loads the file reports the cause.
            return snapshot
        shards = _select_shards(snapshot, settings, set(map(fold_name, table.schema.names)))
    digest = compute_digest(encode_value((snapshot.digest, settings.where)))[:32]
    selected = {shard.shard: shard for shard in shards}
    paths = {entry.path for entry in _list_entries(shards)}
    files = [
        entry
        for entry in snapshot.file_entries
        if entry.path in paths or (entry.shard in selected and not selected[entry.shard].files)
    ]
    return snapshot.select_shards([name in selected for name in snapshot.shard_columns.names], files, digest)


def _list_entries(shards: list[ShardExpectation]) -> list[FileEntry]:
    return [entry for shard in shards for entry in shard.files or ()]


def _select_shards(
    snapshot: SnapshotManifest, settings: DataSettings, stored_names: set[str]
) -> list[ShardExpectation]:
    """If no partition can match, return one shard, so that the snapshot still has a schema and selects no row."""
    can_match_values = create_partition_filter(settings)
    assert can_match_values is not None

    @cache
    def can_match_directory(directory: str) -> bool:
        return can_match_values(parse_path_metadata(f"{directory}/", stored_names))

    def can_match_file(entry: FileEntry, shard: ShardExpectation) -> bool:
        if entry.metadata:
            return can_match_values(entry.metadata)
        if entry.is_named:
            return can_match_directory(entry.path.rpartition("/")[0])
        path = f"{snapshot.snapshot}/{entry.path}".rstrip("/")
        if shard.file_fingerprints or not shard.is_upper_bound:  # A manifest describes all of it.
            path = f"{snapshot.snapshot}/{shard.shard}/" if entry.path.startswith(f"{shard.shard}/") else path
        return can_match_directory(path.rpartition("/")[0])

    shards = []
    for shard in snapshot.shards:
        if files := tuple(entry for entry in shard.files or () if can_match_file(entry, shard)):
            shards.append(replace(shard, files=files))
        elif not shard.files and can_match_directory(f"{snapshot.snapshot}/{shard.shard}"):
            shards.append(shard)  # It is late, or on a worker's own disk.
    return shards or [shard for shard in snapshot.shards if shard.files][:1]
