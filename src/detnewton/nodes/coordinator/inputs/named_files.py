"""The snapshot of a request that names its files."""

from collections.abc import Sequence
from operator import attrgetter

from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.listing import DataLocation, compute_change_digest, compute_site_digests
from detnewton.datasets.table_logs.roots import detect_table_format
from detnewton.errors import InputError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import RetrainSpec
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize
from detnewton.nodes.coordinator.inputs.snapshots import IncompleteSnapshotError
from detnewton.numerics.parallel import map_in_threads
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.names import FileFormat, get_format
from detnewton.readers.stores.locations import resolve_uri

_REMOTE_THREAD_COUNT = 32


def resolve_named_files(
    config: SnapshotSettings, location: DataLocation, spec: RetrainSpec, paths: Sequence[str]
) -> SnapshotManifest:
    """`paths` are relative to the root. No directory is listed, and no marker is needed. This blocks."""
    if config.root is None or config.site_roots or config.shards or detect_table_format(config.root):
        raise InputError("files needs a snapshots.root that is no table, without snapshots.site_roots or shards")
    if spec.manifest or spec.settings.window > 1 or spec.settings.label_marker:
        raise InputError("files cannot be combined with manifest, label_marker or a window above 1")
    store, directory = resolve_uri(config.root)

    def describe_path(path: str) -> FileEntry:
        if get_format(path.rpartition("/")[2]) is not FileFormat.PARQUET:
            raise InputError(f"files has {path!r}, expected the name of a Parquet file")
        with translate_read_errors(f"file {directory}/{path}"):
            if (file := store.find_file(f"{directory}/{path}")) is None:
                raise IncompleteSnapshotError(f"files has {path!r}, which does not exist in the root {directory}")
        return FileEntry(
            0, path, f"/{path}", file.size, True, file.version, location.find_site(path), file.change_time_ns
        )

    if not (paths := [path for path in paths if not location.is_suspended(path)]):
        raise InputError("every path in files belongs to a suspended site")
    thread_count = 1 if store.is_local else _REMOTE_THREAD_COUNT
    entries = sorted(map_in_threads(describe_path, paths, thread_count), key=attrgetter("shard"))
    site_digests = compute_site_digests(entries)
    bound = SplitSize(config.max_shard_rows, config.max_shard_weight if spec.settings.weight else config.max_shard_rows)
    return SnapshotManifest.from_shards(
        spec.snapshot,
        [ShardExpectation(age=0, shard=entry.shard, files=(entry,), size=bound) for entry in entries],
        digest=compute_digest(encode_value((spec.snapshot, sorted(site_digests.items()))))[:32],
        site_digests=site_digests,
        change_digests=compute_site_digests(entries, compute_change_digest),
        has_declared_files=True,
        is_marked=True,
    )
