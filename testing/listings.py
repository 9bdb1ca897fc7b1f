"""Lists a window of placeholder files as the leader does."""

from detnewton.formats.settings import ManifestEntry, RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs.window import list_window


def create_files(directory, *names):
    for name in names:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(b"" if name.endswith("_SUCCESS") else b"rows")


def create_entries(*shards, **fields):
    return [ManifestEntry(shard=shard, row_count=50, weight_sum=50, **fields) for shard in shards]


def run_listing(config, snapshot="hour-1", *, marker="", manifest=(), **settings):
    spec = RetrainSpec(snapshot=snapshot, manifest=list(manifest), settings=TrainingSettings(**settings))
    return list_window(config, spec, marker)


def get_names(listing):
    return [snapshot.snapshot for snapshot in listing.snapshots]


def describe_shards(config, *arguments, **options):
    """Return each shard's file count (None if the workers must list it), and its exact row count or its bound."""
    return {
        shard.shard: (shard.files and len(shard.files), "<=" if shard.is_upper_bound else "==", shard.size.row_count)
        for shard in run_listing(config, *arguments, **options).snapshots[0].shards
    }
