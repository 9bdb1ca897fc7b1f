"""Round 0, on the state machine alone."""

from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest, Window
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize
from detnewton.training.retrain.instructions import Allocate, Broadcast
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.retrain.messages import WorkerIdentity
from detnewton.training.scheduler.messages import FileInventory, Inventory, SplitFailure, WorkerProgress
from detnewton.training.scheduler.planning import Planner


def poll_instructions(machine, now):
    return {type(instruction): instruction for instruction in iter(lambda: machine.poll(now), None)}


def test_progress_is_available_directly_after_a_packed_split_is_unpacked():
    files = [FileEntry(0, "shard", f"shard/{index:03}.parquet", 10**4, True) for index in range(100)]
    shard = ShardExpectation(age=0, shard="shard", files=files, size=SplitSize(), is_upper_bound=True)
    catalog = SnapshotManifest.from_shards(
        snapshot="hour-0", shards=[shard], digest="digest", change_digests={"": "listed"}
    )
    spec = RetrainSpec(snapshot="hour-0", manifest=[], settings=TrainingSettings(missing="indicator"))
    start = RetrainStart(retrain_id="id", spec=spec, window=Window(catalogs=[catalog], feature_names=["x"]), epoch=1)
    machine, sender = RetrainMachine(start, TimingSettings(), Planner(), 1, 0.0), {"retrain_id": "id", "worker": "w"}
    machine.members.connect_worker(WorkerIdentity("w", "default", None), 0.0)
    machine.members.handle_message(Inventory(**sender, assignment_number=1, file_inventories=[FileInventory()]), 0.0)
    [allocation] = poll_instructions(machine, 0.1)[Allocate].allocations
    task = allocation.tasks[0]
    assert task.split.packed_files
    poll_instructions(machine, 0.15)
    assert machine.get_progress(0.15).awaited_shards == ["shard"]

    failures = {task.index: SplitFailure(message="corrupt", is_input_error=True, attempt=task.attempt)}
    report = WorkerProgress(**sender, request_digest=allocation.request_digest, failures=failures)
    machine.members.handle_message(report, 0.2)

    assert poll_instructions(machine, 0.3)[Broadcast].request.layout_id != allocation.layout_id
    assert machine.get_progress(0.3).round_number == 0
