"""A listing that finds no file of the worker's shard."""

from types import SimpleNamespace

import pytest

from detnewton.config.coordinator import SnapshotSettings
from detnewton.nodes.coordinator.inputs.snapshots import create_location
from detnewton.nodes.worker.inventory import Listing, Storage
from detnewton.training.retrain.messages import WorkerIdentity
from testing.shards import build_columns
from testing.snapshot_files import write_snapshot


def list_after_deletion(tmp_path, is_marked=True, snapshots=("hour",), change_digests=()):
    (path,) = write_snapshot(tmp_path, {"part/0.parquet": build_columns()})
    location = create_location(SnapshotSettings(root=str(tmp_path)))
    storage = Storage(location, WorkerIdentity("worker", "site", "part"), "_SUCCESS", is_private=True)
    assignment = SimpleNamespace(
        snapshots=snapshots, change_digests=change_digests, needs_feature_names=False, has_declared_files=False
    )
    first = storage.list_window(assignment, Listing(location))
    path.unlink()
    if not is_marked:
        (tmp_path / "hour/_SUCCESS").unlink()
    listing = storage.list_window(assignment, first)
    file_inventory = listing.snapshots["hour"].file_inventory
    assert file_inventory.is_marked
    return file_inventory.list_paths()


def test_emptied_shard_of_the_newest_snapshot_is_reported(tmp_path):
    assert list_after_deletion(tmp_path) == []


@pytest.mark.parametrize(
    "options",
    [{"is_marked": False}, {"snapshots": ["newer", "hour"]}, {"change_digests": [{"": "digest"}]}],
    ids=["outage", "retention", "root"],
)
def test_other_listing_without_files_does_not_withdraw_loaded_rows(tmp_path, options):
    assert list_after_deletion(tmp_path, **options) == ["part/0.parquet"]
