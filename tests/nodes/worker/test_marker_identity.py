"""A designated worker identifies its marker apart from its files."""

import os

from detnewton.datasets.listing import DataLocation
from detnewton.nodes.worker.inventory import Storage
from detnewton.training.retrain.messages import WorkerIdentity
from testing.shards import build_columns
from testing.snapshot_files import write_snapshot


def test_touched_marker_has_another_key_and_the_same_digest(tmp_path):
    def list_with_marker_time(unix_time):
        os.utime(tmp_path / "hour/_SUCCESS", (unix_time, unix_time))
        return storage._list_snapshot("hour", {}).file_inventory

    write_snapshot(tmp_path, {"s/0.parquet": build_columns()})
    storage = Storage(DataLocation(str(tmp_path)), WorkerIdentity("worker", "site", "s"), "_SUCCESS", is_private=True)
    first, second, undated = map(list_with_marker_time, [1_700_000_000, 1_700_000_001, 315_532_800])
    assert first.is_marked and first.digest == second.digest == undated.digest
    assert "" != first.marker_key != second.marker_key
    assert undated.marker_key == ""
