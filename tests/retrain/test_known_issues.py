"""Open bugs of files that only the workers' disks show. In memory."""

import pytest

from detnewton.retrain.messages import WorkerIdentity
from tests.coordinator.test_shard_files import CURRENT, TIMING, Retrain, list_awaited_names
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.verdicts.test_site_attribution import (
    OWN_PATHS,
    ROW_COUNTS,
    SiteSimulation,
    assert_published,
    build_disk_workers,
    build_files,
)


@pytest.mark.parametrize(
    "listing_seconds",
    [
        TIMING.minor_timeout_seconds - 2,
        pytest.param(
            TIMING.minor_timeout_seconds + 2,
            marks=expect_known_issue("with a manifest, a listing is awaited only for minor_timeout_seconds"),
        ),
    ],
)
def test_slow_listing_of_a_file_that_the_manifest_omits_is_awaited(listing_seconds):
    """Once no worker is awaited, the retrain can publish the standby's files."""
    retrain = Retrain(file_fingerprints=CURRENT)
    retrain.members.connect_worker(WorkerIdentity("primary", "site", "s"), retrain.now)
    retrain.set_files("standby", CURRENT, is_marked=False)
    awaited_names = list_awaited_names(retrain, listing_seconds)
    check_expectation(awaited_names == ["primary"], awaited_names)

    retrain.set_files("primary", CURRENT | {"s/late": "100:f"})
    assert retrain.get_readers() == {"s/new-0": [], "s/new-1": []}
    assert "s/late" in retrain.machine.get_progress(retrain.now).shard_errors["s"]


@pytest.mark.parametrize(
    "window", [1, pytest.param(2, marks=expect_known_issue("a file that no worker reports has no site"))]
)
def test_window_does_not_wait_for_a_closed_site_that_only_its_disks_define(window):
    simulation, older = SiteSimulation(), build_files(0, ROW_COUNTS, is_partitioned=False)
    assert_published(simulation.run_retrain(older, workers=build_disk_workers(OWN_PATHS)))
    files = build_files(1, {"east": 6000, "west": 6000}, is_partitioned=False)
    workers = build_disk_workers(OWN_PATHS, down_workers=["north"])
    result = simulation.run_retrain(files, older=[older] * (window - 1), workers=workers, timeout=30)
    assert result.outcome or "no usable worker (hour-0/north)" in result.progress.reason
    check_expectation(result.outcome, result.progress)
