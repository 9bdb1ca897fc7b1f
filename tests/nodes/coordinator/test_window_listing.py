"""The listing of a window whose older snapshot has a marker, and lacks a shard of its manifest."""

import pytest

from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.manifest import write_manifest
from detnewton.formats.settings import DataSettings
from testing.listings import create_entries, create_files, get_names, run_listing


@pytest.mark.parametrize("trust_listing", [True, False])
def test_snapshot_is_skipped_in_advance_only_if_no_worker_can_supply_the_shard(tmp_path, trust_listing):
    for hour in range(1, 4):
        create_files(tmp_path / f"hour-{hour}", "a.parquet", "b.parquet", "_SUCCESS")
        write_manifest(str(tmp_path / f"hour-{hour}"), DataSettings(), create_entries("a", "b"))
    (tmp_path / "hour-2/b.parquet").unlink()
    listing = run_listing(SnapshotSettings(root=str(tmp_path), trust_listing=trust_listing), "hour-3", window=2)
    assert get_names(listing) == ["hour-3", "hour-1" if trust_listing else "hour-2"]
    assert ("lacks 1 of the shards" in listing.skipped_snapshots.get("hour-2", "")) == trust_listing
