"""A window whose snapshots are in the directories of their dates."""

import pytest

from detnewton.config.coordinator import SnapshotSettings
from detnewton.nodes.coordinator.inputs import series
from detnewton.readers.errors import DataUnavailableError
from testing.listings import create_files, get_names, run_listing


def list_with_error(tmp_path, monkeypatch, cause, **settings):
    def list_snapshots(uri, list_directory=series.list_snapshots):
        if uri.endswith("day-2"):
            raise DataUnavailableError("cannot list day-2") from cause
        return list_directory(uri)

    for day in (1, 2, 3):
        create_files(tmp_path / f"day-{day}" / "hour-0", "part.csv", "_SUCCESS")
    monkeypatch.setattr(series, "list_snapshots", list_snapshots)
    return run_listing(SnapshotSettings(root=str(tmp_path)), "day-3/hour-0", window=2, **settings)


@pytest.mark.parametrize(("half_life", "older_snapshots"), [(None, ["day-1/hour-0"]), (1.0, [])])
def test_a_date_that_denies_access_is_skipped(tmp_path, monkeypatch, half_life, older_snapshots):
    listing = list_with_error(tmp_path, monkeypatch, PermissionError(), half_life=half_life)
    assert (get_names(listing)[1:], listing.skipped_snapshots) == (older_snapshots, {"day-2": "cannot list day-2"})


def test_an_outage_skips_no_date(tmp_path, monkeypatch):
    with pytest.raises(DataUnavailableError, match="cannot list day-2"):
        list_with_error(tmp_path, monkeypatch, TimeoutError())
