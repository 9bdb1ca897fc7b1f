"""Which site a split's rows count for, with the real scheduler."""

import numpy as np
import pytest

from detnewton.training.scheduler.messages import SplitFailure
from tests.training.faults import DeadWorkers, LoadFailures
from tests.training.simulation import WorkerSpec
from tests.training.site_simulation import (
    OWN_PATHS,
    POOLS,
    ROW_COUNTS,
    SITES,
    SiteSimulation,
    assert_published,
    build_disk_workers,
    build_files,
)

READ_FAILURE = SplitFailure(message="I/O error", is_input_error=False)


@pytest.mark.parametrize("null_row_count", [1, 3000])
def test_rows_without_a_partition_do_not_disable_the_site_checks(null_row_count):
    simulation, row_counts = SiteSimulation(), ROW_COUNTS | {"null": null_row_count}
    assert_published(simulation.run_retrain(build_files(0, row_counts), workers=POOLS))
    absent, unclicked = build_files(1, row_counts), build_files(2, row_counts)
    del absent["north"]
    unclicked["north"].labels[:] = 0
    assert "site 'north' has no rows" in simulation.run_retrain(absent, workers=POOLS).outcome.reason
    assert "the click rate of site 'north'" in simulation.run_retrain(unclicked, workers=POOLS).outcome.reason
    assert_published(simulation.run_retrain(build_files(3, ROW_COUNTS), workers=POOLS))


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_an_empty_file_does_not_excuse_a_site_that_is_down(is_partitioned):
    workers = POOLS if is_partitioned else [WorkerSpec(site, site, paths=frozenset([site])) for site in SITES]
    simulation = SiteSimulation()
    assert_published(simulation.run_retrain(build_files(0, ROW_COUNTS, is_partitioned), workers=workers))
    files = build_files(1, ROW_COUNTS | {"north": 0}, is_partitioned)
    result = simulation.run_retrain(files, workers=workers, faults=DeadWorkers(["north"]))
    assert "site 'north' has no rows" in result.outcome.reason


@pytest.mark.parametrize("has_own_disks", [False, True])
def test_the_loss_of_a_site_and_the_leader_does_not_store_the_allocation_as_site_shares(has_own_disks):
    class SiteAndLeaderLoss(DeadWorkers):
        has_failed_over = False

        def should_fail_over(self, now):
            is_due = not (self.has_failed_over or self.is_alive("west", now))
            self.has_failed_over |= is_due
            return is_due

    row_counts = {f"part-{index}": 3000 for index in range(8)}
    workers = [WorkerSpec(site, site, paths=frozenset(row_counts) if has_own_disks else None) for site in SITES[:2]]
    simulation, faults = SiteSimulation(), SiteAndLeaderLoss(["west"], start=0.01, round_number=3)
    assert_published(simulation.run_retrain(build_files(0, row_counts), workers=workers, faults=faults))
    assert faults.has_failed_over
    assert_published(simulation.run_retrain(build_files(1, row_counts), workers=workers[:1]))


@pytest.mark.parametrize(
    ("row_counts", "faults", "absent_site"),
    [
        ({"north": 700}, DeadWorkers(["north"]), None),
        ({"north": 50}, DeadWorkers(["north"]), "north"),
        ({"north": 700, "west": None, "east": 12_000}, DeadWorkers(["north"]), "west"),
        ({"north": None, "west-2": 700}, LoadFailures(["west-2"], READ_FAILURE), "north"),
    ],
)
def test_excluded_files_on_the_workers_disks_excuse_only_their_own_site(row_counts, faults, absent_site):
    simulation = SiteSimulation()
    workers = [WorkerSpec(site, site, paths=frozenset([site, f"{site}-2"])) for site in SITES]
    assert_published(simulation.run_retrain(build_files(0, ROW_COUNTS | {"north": 2000}, False), workers=workers))
    files = build_files(1, {name: count for name, count in (ROW_COUNTS | row_counts).items() if count}, False)
    result = simulation.run_retrain(files, workers=workers, faults=faults)
    assert result.model.coverage < 1
    assert [check.site for check in result.outcome.gate.failed_checks] == ([absent_site] if absent_site else [])


def list_absent_sites(result):
    return [check.site for check in result.outcome.gate.failed_checks]


RING_PATHS = {"east": ["east", "north"], "west": ["west", "east"], "north": ["north", "west"]}


@pytest.mark.parametrize(
    ("paths_by_worker", "outages"),
    [
        (RING_PATHS, ["west", "north", "north", "east"]),
        (RING_PATHS, ["west", "west", "west", "north"]),
        (OWN_PATHS | {f"{site}-2": paths[1:] for site, paths in RING_PATHS.items()}, ["north-2", "west west-2"]),
    ],
)
def test_successive_outages_of_replicated_sites_do_not_reject_complete_snapshots(paths_by_worker, outages):
    simulation = SiteSimulation()
    for seed, outage in enumerate(["", *outages]):
        workers = build_disk_workers(paths_by_worker, outage.split())
        result = simulation.run_retrain(build_files(seed, ROW_COUNTS, False), workers=workers)
        assert_published(result)
        assert result.model.coverage == 1


def test_surviving_copies_do_not_set_the_click_rate_of_a_site():
    simulation = SiteSimulation()
    for seed, outage in enumerate(["", "west", "north"]):
        files = build_files(seed, ROW_COUNTS, False)
        files["north"].labels[np.arange(ROW_COUNTS["north"]) % 10 > 0] = 0
        assert_published(simulation.run_retrain(files, workers=build_disk_workers(RING_PATHS, [outage])))


@pytest.mark.parametrize(
    ("history", "down_workers", "has_file", "absent_sites"),
    [
        ([OWN_PATHS, RING_PATHS], [], False, ["north"]),
        ([OWN_PATHS, RING_PATHS, OWN_PATHS], ["north"], False, ["north"]),
        ([OWN_PATHS, RING_PATHS], ["north"], True, []),
    ],
)
def test_a_replicated_snapshot_excuses_only_an_outage_while_it_is_the_latest(
    history, down_workers, has_file, absent_sites
):
    simulation = SiteSimulation()
    for seed, paths in enumerate(history):
        files = build_files(seed, ROW_COUNTS, False)
        assert_published(simulation.run_retrain(files, workers=build_disk_workers(paths)))
    files = build_files(5, ROW_COUNTS if has_file else {"east": 6000, "west": 6000}, False)
    workers = build_disk_workers(RING_PATHS if has_file else OWN_PATHS, down_workers)
    assert list_absent_sites(simulation.run_retrain(files, workers=workers)) == absent_sites


@pytest.mark.parametrize(
    ("other_row_counts", "down_workers", "absent_count"),
    [
        ({"east-2": 60, "south": 2000}, ["east-2", "north"], 1),
        ({"north": 550}, ["north", "south"], 1),
        ({"north": 550, "south": 550}, ["north", "south"], 0),
    ],
)
def test_unread_files_excuse_no_more_rows_than_they_have(other_row_counts, down_workers, absent_count):
    simulation, row_counts = SiteSimulation(), ROW_COUNTS | {"north": 2000, "south": 2000, "east-2": 60}
    workers = build_disk_workers({name: [name] for name in row_counts})
    assert_published(simulation.run_retrain(build_files(0, row_counts, False), workers=workers))
    files = build_files(1, {"east": 6000, "west": 6000} | other_row_counts, False)
    result = simulation.run_retrain(files, workers=workers, faults=DeadWorkers(down_workers))
    assert len(list_absent_sites(result)) == absent_count


@pytest.mark.parametrize("is_outage", [False, True])
def test_a_connected_worker_without_its_former_copy_does_not_disable_the_site_checks(is_outage):
    simulation = SiteSimulation()
    for seed, copied_paths in enumerate([[], ["north"], []]):
        workers = build_disk_workers(OWN_PATHS | {"east-2": copied_paths})
        assert_published(simulation.run_retrain(build_files(seed, ROW_COUNTS, False), workers=workers))
    files = build_files(3, ROW_COUNTS, False)
    if is_outage:
        del files["north"]
    else:
        files["north"].labels[:] = 0
    workers = build_disk_workers(OWN_PATHS | {"east-2": []}, ["north"] if is_outage else [])
    reason = simulation.run_retrain(files, workers=workers).outcome.reason
    assert ("site 'north' has no rows" if is_outage else "the click rate of site 'north'") in reason


def test_a_connected_worker_without_files_does_not_hide_the_outage_of_a_holder():
    simulation, paths_by_worker = SiteSimulation(), RING_PATHS | {"west-2": []}
    for seed, outage in enumerate(["", "west", "north"]):
        workers = build_disk_workers(paths_by_worker, [outage])
        assert_published(simulation.run_retrain(build_files(seed, ROW_COUNTS, False), workers=workers))
