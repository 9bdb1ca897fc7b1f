"""The leader's side of profiling, on a virtual clock."""

import pytest

from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize
from detnewton.objective.profile import SplitProfile
from detnewton.retrain.instructions import Allocate
from detnewton.retrain.machine import RetrainMachine
from detnewton.retrain.messages import WorkerIdentity
from detnewton.scheduler.messages import Inventory, SplitFailure, WorkerProgress

FILES = [FileEntry(0, f"s{index:02d}", f"s{index:02d}.csv", 1000, False) for index in range(20)]
SHARDS = [file.shard for file in FILES]
POOL = [WorkerIdentity(f"w{index}", "default") for index in range(4)]
SHARD_WORKERS = [WorkerIdentity(shard, "default", shard) for shard in SHARDS]


class Exchange:
    """Each file has 100 rows of one category, which is its shard's name."""

    def __init__(self, workers, **settings):
        spec = RetrainSpec(snapshot="hour", manifest=[], settings=TrainingSettings(**settings))
        shards = [ShardExpectation(age=0, shard=file.shard, files=[file]) for file in FILES]
        self.now, self.requests, self.allocation = 0.0, {}, None
        self.machine = RetrainMachine(
            spec,
            TimingSettings(),
            retrain_id="id",
            snapshots=["hour"],
            shards=shards,
            site_files={"": FILES},
            listing_digests={"": "digest"},
            epoch=1,
            now=0.0,
        )
        for worker in workers:
            self.machine.connect_worker(worker, 0.0)
            inventory = Inventory(retrain_id="id", worker=worker.name, files=None, feature_names=["c"], marked_ages=[0])
            self.machine.handle_message(inventory, 0.0)

    def run_until_allocated(self, timeout_seconds, silent_workers=()):
        """Return the vocabulary, or None if round 1 has not opened within `timeout_seconds`."""
        end_time = self.now + timeout_seconds
        while self.allocation is None and self.now < end_time:
            self.now += 0.05
            while instruction := self.machine.poll(self.now):
                for allocation in instruction.allocations if isinstance(instruction, Allocate) else ():
                    self.requests[allocation.worker] = allocation.profiled_splits
                    self.allocation = allocation if allocation.splits else self.allocation
            unmeasured = self.machine.list_unmeasured_splits(self.now)
            self.machine.set_split_sizes(dict.fromkeys(unmeasured, SplitSize(100, 100.0)))
            for worker in sorted(self.requests.keys() - silent_workers):
                splits = self.requests.pop(worker)
                self.send_report(worker, profiles={index: build_profile(split) for index, split in splits.items()})
        encoding = self.allocation and self.allocation.encoding
        return encoding and list(encoding.columns[0].categories)

    def send_report(self, worker, **fields):
        self.machine.handle_message(WorkerProgress(retrain_id="id", epoch=1, worker=worker, **fields), self.now)


def build_profile(split):
    counts = {split.file.shard: 96, "rare": 4 * (split.file.shard == "s00")}
    return SplitProfile(size=SplitSize(100, 100.0), category_counts={"c": counts}, missing_columns=[])


def test_without_the_options_nothing_is_profiled():
    exchange = Exchange(POOL)
    assert exchange.run_until_allocated(0.05) is None
    assert (exchange.allocation.number, exchange.allocation.profiled_splits) == (1, {})


def test_repeated_profile_counts_once():
    exchange = Exchange(SHARD_WORKERS, categorical=("c",))
    exchange.run_until_allocated(1, silent_workers=SHARDS)
    ((index, split),) = exchange.requests["s00"].items()
    exchange.send_report("s00", profiles={index: build_profile(split)})
    assert exchange.run_until_allocated(0.2) == SHARDS


@pytest.mark.parametrize("fault", ["silent", "disconnected", "unavailable"])
def test_peers_profile_the_splits_of_a_failed_worker(fault):
    exchange = Exchange(POOL, categorical=("c",))
    assert exchange.run_until_allocated(0.3, silent_workers={"w0"}) is None
    if fault == "disconnected":
        exchange.machine.disconnect_worker("w0", exchange.now)
    elif fault == "unavailable":
        failure = SplitFailure(message="timeout", is_input_error=False)
        exchange.send_report("w0", failures=dict.fromkeys(exchange.requests["w0"], failure))
    assert exchange.run_until_allocated(1, silent_workers={"w0"}) == SHARDS


@pytest.mark.parametrize(("delay_seconds", "expected"), [(3, SHARDS), (10, SHARDS[1:])])
def test_slow_shard_is_awaited_for_a_bounded_time(delay_seconds, expected):
    exchange = Exchange(SHARD_WORKERS, categorical=("c",))
    exchange.run_until_allocated(delay_seconds, silent_workers={"s00"})
    assert exchange.run_until_allocated(0.2) == expected


def test_no_encoding_is_chosen_below_the_minimum_coverage_and_lost_reports_are_requested_again():
    exchange = Exchange(SHARD_WORKERS, categorical=("c",))
    assert exchange.run_until_allocated(200, silent_workers=SHARDS[:3]) is None
    progress = exchange.machine.get_progress(exchange.now)
    assert (progress.state, "17 of 20 splits" in progress.reason) == ("delayed", True)
    exchange.requests.clear()
    assert exchange.run_until_allocated(6) == SHARDS
