"""A window does not wait for a site that has no files in its newest snapshot."""

import pytest

from testing.known_issues import check_expectation, expect_known_issue
from tests.training.site_simulation import (
    OWN_PATHS,
    POOLS,
    ROW_COUNTS,
    SiteSimulation,
    assert_published,
    build_disk_workers,
    build_files,
)


@pytest.mark.parametrize("is_closed", [False, True])
def test_older_snapshots_are_skipped_only_if_the_site_without_workers_has_closed(is_closed):
    files = build_files(1, ROW_COUNTS)
    if is_closed:
        del files["north"]
    older = {f"old-{path}": rows for path, rows in build_files(0, ROW_COUNTS).items()}
    result = SiteSimulation().run_retrain(files, older=[older], workers=POOLS[:2], timeout=30)
    cause = "no worker has its files of site 'north', which has none in the newest snapshot"
    assert (result.outcome and result.outcome.damaged_snapshots) == ({"hour-1": cause} if is_closed else None)


def test_window_does_not_wait_for_a_closed_site_that_only_its_disks_define():
    simulation, older = SiteSimulation(), build_files(0, ROW_COUNTS, is_partitioned=False)
    assert_published(simulation.run_retrain(older, workers=build_disk_workers(OWN_PATHS)))
    files = build_files(1, {"east": 6000, "west": 6000}, is_partitioned=False)
    workers = build_disk_workers(OWN_PATHS, down_workers=["north"])
    result = simulation.run_retrain(files, older=[older], workers=workers, timeout=30)
    assert "no worker has its files of site 'north'" in result.outcome.damaged_snapshots["hour-0"]


@expect_known_issue("a new leader does not know which site has loaded the older snapshot's splits")
def test_window_does_not_wait_for_a_closed_site_of_the_disks_after_a_failover():
    simulation, oldest = SiteSimulation(), build_files(0, ROW_COUNTS, is_partitioned=False)
    assert_published(simulation.run_retrain(oldest, workers=build_disk_workers(OWN_PATHS)))
    older, files = (build_files(seed, {"east": 6000, "west": 6000}, is_partitioned=False) for seed in (1, 2))
    workers = build_disk_workers(OWN_PATHS, down_workers=["north"])
    assert_published(simulation.run_retrain(older, workers=workers, gate=False))
    simulation._planner = None  # The next retrain has a new leader.
    result = simulation.run_retrain(files, older=[older, oldest], workers=workers)
    assert result.outcome.damaged_snapshots.keys() == {"hour-0"}
    check_expectation(result.seconds <= 30, result.seconds)
