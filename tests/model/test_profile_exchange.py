"""The leader's side of profiling, on a virtual clock."""

import itertools

import numpy as np
import pytest

from detnewton.formats.codec import decode_value
from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest, Window
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize
from detnewton.objective.profile import SplitProfile
from detnewton.optimizer.task import Contribution
from detnewton.training.retrain.instructions import Allocate, Broadcast, Measure
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.retrain.messages import Columns, Part, Submission, WorkerIdentity
from detnewton.training.scheduler.messages import FileInventory, Inventory, SplitFailure, TaskRole, WorkerProgress
from detnewton.training.scheduler.planning import Planner

FILES = [FileEntry(0, f"s{index:02d}", f"s{index:02d}.csv", 10**8, False) for index in range(20)]
SHARDS = [file.shard for file in FILES]
POOL = [WorkerIdentity(f"w{index}", "default") for index in range(4)]
SHARD_WORKERS = [WorkerIdentity(shard, "default", shard) for shard in SHARDS]


class Exchange:
    """Each file has 100 rows of one category, which is its shard's name."""

    def __init__(self, workers, **settings):
        spec = RetrainSpec(snapshot="hour", manifest=[], settings=TrainingSettings(**settings))
        shards = [ShardExpectation(age=0, shard=file.shard, files=[file]) for file in FILES]
        catalog = SnapshotManifest.from_shards(
            snapshot="hour", shards=shards, digest="digest", change_digests={"": "digest"}
        )
        start = RetrainStart(
            retrain_id="id", spec=spec, window=Window(catalogs=[catalog], feature_names=["c"]), epoch=1
        )
        self.machine = RetrainMachine(start, TimingSettings(), Planner(), len(workers), 0.0)
        self.now, self.tasks, self.request, self._part_numbers = 0.0, {}, None, itertools.count()
        for worker in workers:
            files = [file for file in FILES if file.shard == worker.shard]
            file_inventory = FileInventory.pack_files(files, True, worker.name, True) if files else FileInventory()
            self.machine.members.connect_worker(worker, 0.0)
            inventory = Inventory(
                retrain_id="id", assignment_number=1, worker=worker.name, file_inventories=[file_inventory]
            )
            self.machine.members.handle_message(inventory, 0.0)

    def run_until_allocated(self, timeout_seconds, silent_workers=()):
        """Return the vocabulary, or None if round 1 has not opened within `timeout_seconds`."""
        end_time = self.now + timeout_seconds
        while self.now < end_time:
            self.now += 0.05
            while instruction := self.machine.poll(self.now):
                match instruction:
                    case Allocate(allocations):
                        self.tasks |= {allocation.worker: allocation.tasks for allocation in allocations}
                    case Broadcast(request):
                        self.request = request
                    case Measure(splits):
                        self.machine.set_split_sizes(dict.fromkeys(splits, SplitSize(100, 100.0)))
            if self.request.tag.round_number == 1:
                encoding = decode_value(self.request.columns, Columns).encoding
                return encoding and list(encoding.columns[0].categories)
            for worker in sorted(self.tasks.keys() - silent_workers):
                self.send_profiles(worker, self.tasks.pop(worker))
        return None

    def send_profiles(self, worker, tasks):
        for task in (task for task in tasks if task.role in (TaskRole.PRIMARY, TaskRole.SPECULATIVE)):
            part = Part(
                [task.index], task.role is TaskRole.SPECULATIVE, profiles={task.index: build_profile(task.split)}
            )
            contribution = Contribution(worker, next(self._part_numbers), *[np.zeros(0)] * 5, is_supplement=True)
            submission = Submission(tag=self.request.tag, contributions=[contribution], parts=[part])
            self.machine.members.handle_message(submission, self.now)

    def send_report(self, worker, **fields):
        report = WorkerProgress(
            retrain_id="id", request_digest=self.request.tag.request_digest, worker=worker, **fields
        )
        self.machine.members.handle_message(report, self.now)


def build_profile(split):
    counts = {split.file.shard: 96, "rare": 4 * (split.file.shard == "s00")}
    return SplitProfile(size=SplitSize(100, 100.0), category_counts={"c": counts}, missing_columns=[])


def test_without_the_options_nothing_is_profiled():
    exchange = Exchange(POOL)
    assert exchange.run_until_allocated(0.05) is None
    assert exchange.request.tag.round_number == 1


def test_repeated_profile_counts_once():
    exchange = Exchange(SHARD_WORKERS, categorical=("c",))
    exchange.run_until_allocated(1, silent_workers=SHARDS)
    exchange.send_profiles("s00", exchange.tasks["s00"])
    assert exchange.run_until_allocated(0.2) == SHARDS


@pytest.mark.parametrize("fault", ["silent", "disconnected", "unavailable"])
def test_peers_profile_the_splits_of_a_failed_worker(fault):
    exchange = Exchange(POOL, categorical=("c",))
    assert exchange.run_until_allocated(0.3, silent_workers={"w0"}) is None
    if fault == "disconnected":
        exchange.machine.members.disconnect_worker("w0")
    elif fault == "unavailable":
        failure = SplitFailure(message="timeout", is_input_error=False, attempt=1)
        exchange.send_report("w0", failures={task.index: failure for task in exchange.tasks["w0"]})
    assert exchange.run_until_allocated(1, silent_workers={"w0"}) == SHARDS


@pytest.mark.parametrize(("delay_seconds", "expected"), [(3, SHARDS), (10, SHARDS[1:])])
def test_slow_shard_is_awaited_for_a_bounded_time(delay_seconds, expected):
    exchange = Exchange(SHARD_WORKERS, categorical=("c",))
    exchange.run_until_allocated(delay_seconds, silent_workers={"s00"})
    assert exchange.run_until_allocated(0.2) == expected


def test_no_encoding_is_chosen_below_the_minimum_coverage():
    exchange = Exchange(SHARD_WORKERS, categorical=("c",))
    assert exchange.run_until_allocated(200, silent_workers=SHARDS[:3]) is None
    progress = exchange.machine.get_progress(exchange.now)
    assert progress.state == "delayed"
    assert "coverage is 85.0%, below 90%: waiting for 3 shards" in progress.reason
    assert exchange.run_until_allocated(6) == SHARDS
