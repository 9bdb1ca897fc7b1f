"""Finding snapshots and their manifests. Every function blocks.

The `data` modules are imported on first use, because they load pyarrow, which inline manifests do not need.
"""

from detnewton.config.coordinator import SnapshotSettings
from detnewton.data.errors import DataUnavailableError, translate_read_errors
from detnewton.data.names import SUCCESS_MARKER
from detnewton.formats.settings import DataSettings, ManifestEntry


def find_manifest(config: SnapshotSettings, snapshot: str, settings: DataSettings, marker: str) -> list[ManifestEntry]:
    """Return every shard of `snapshot`, or raise `DataUnavailableError` that says what is missing.

    A configured shard that neither `_manifest.json` nor the files list is included at the configured upper bound.
    """
    if config.root is None and not config.shards:
        raise DataUnavailableError(
            "the snapshot's shards are unknown: send a manifest with the request, "
            "or configure snapshots.root or snapshots.shards"
        )
    entries = [] if config.root is None else _load_entries(config, config.root, snapshot, settings, marker)
    listed_shards = {entry.shard for entry in entries}
    late_shards = [shard for shard in config.shards if shard not in listed_shards]
    return entries + _create_upper_bounds(config, late_shards, settings)


def _load_entries(
    config: SnapshotSettings, root: str, snapshot: str, settings: DataSettings, marker: str
) -> list[ManifestEntry]:
    from detnewton.data.manifest import build_manifest, read_manifest
    from detnewton.data.snapshots import get_snapshot_uri

    if not is_complete(root, snapshot, marker):
        raise DataUnavailableError(f"snapshot {snapshot!r} has no {marker} file yet")
    snapshot_uri = get_snapshot_uri(root, snapshot)
    if entries := read_manifest(snapshot_uri, settings):
        return entries
    if config.require_marker and not (marker or config.shards or is_complete(root, snapshot, SUCCESS_MARKER)):
        raise DataUnavailableError(
            f"snapshot {snapshot!r} has no {SUCCESS_MARKER} file yet, so shards may be missing; "
            "write it after the last shard, or configure snapshots.shards"
        )
    return build_manifest(snapshot_uri, settings)


def _create_upper_bounds(config: SnapshotSettings, shards: list[str], settings: DataSettings) -> list[ManifestEntry]:
    if not shards:
        return []
    row_count = config.max_shard_rows
    weight_sum = row_count if settings.weight is None else config.max_shard_weight
    if row_count is None or weight_sum is None:
        key = config.find_missing_bound(settings.weight)
        raise DataUnavailableError(
            f"the size of {len(shards)} configured shards (first: {shards[0]!r}) is unknown, "
            f"and snapshots.{key} is not set"
        )
    return [
        ManifestEntry(shard=shard, row_count=row_count, weight_sum=float(weight_sum), is_upper_bound=True)
        for shard in shards
    ]


def is_complete(root: str, snapshot: str, marker: str) -> bool:
    """Return whether `snapshot` contains the file `marker`; an empty `marker` requires none."""
    from detnewton.data.snapshots import get_snapshot_uri, resolve_uri

    if not marker:
        return True
    filesystem, path = resolve_uri(get_snapshot_uri(root, snapshot))
    with translate_read_errors(f"marker {path}/{marker}"):
        return bool(filesystem.get_file_info(f"{path}/{marker}").is_file)
