"""A listing that finds no file of the worker's shard."""

from types import SimpleNamespace

import pytest

from detnewton.config.coordinator import SnapshotSettings
from detnewton.nodes.coordinator.snapshots import create_location
from detnewton.nodes.worker.inventory import Listing, Storage
from detnewton.retrain.messages import WorkerIdentity
from tests.coordinator.test_authority import write_snapshot
from tests.support.shards import build_columns


@pytest.mark.parametrize("is_marked", [False, True])
def test_shard_without_files_is_an_outage_only_without_the_marker(tmp_path, is_marked):
    (path,) = write_snapshot(tmp_path, {"part/0.parquet": build_columns()})
    location = create_location(SnapshotSettings(root=str(tmp_path)))
    storage = Storage(location, WorkerIdentity("worker", "site", "part"), "_SUCCESS", is_private=True)
    assignment = SimpleNamespace(snapshots=["hour"], change_digests=[], needs_feature_names=False)
    first = storage.list_window(assignment, Listing(location))
    path.unlink()
    if not is_marked:
        (tmp_path / "hour/_SUCCESS").unlink()

    holding = storage.list_window(assignment, first).snapshots["hour"].holding

    assert holding.is_marked and [file.path for file in holding.files] == ([] if is_marked else ["part/0.parquet"])
