"""A window must not vary an id in its snapshot's name."""

import pytest

from detnewton.config.coordinator import SnapshotSettings
from tests.coordinator.test_snapshots import create_files, get_names, run_listing
from tests.support.known_issues import check_expectation, expect_known_issue

KNOWN_ISSUE = expect_known_issue("every number of a name counts as time")


@pytest.mark.parametrize("identifiers", [[7], pytest.param([6, 7], marks=KNOWN_ISSUE)])
def test_window_keeps_its_advertiser(tmp_path, identifiers):
    for name in (f"dt={day}/advertiser_id={identifier}" for day in (1, 2) for identifier in identifiers):
        create_files(tmp_path / name, "a.parquet", "_SUCCESS")
    names = get_names(run_listing(SnapshotSettings(root=str(tmp_path)), "dt=2/advertiser_id=7", window=2))
    check_expectation(names == ["dt=2/advertiser_id=7", "dt=1/advertiser_id=7"], names)
