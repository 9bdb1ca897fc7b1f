"""Nodes of release 0.5.0 ignore id types, so a retrain uses either those nodes or typed keys."""

import pytest

from detnewton.formats.catalog import Catalog, Window
from detnewton.formats.codec import decode_value
from detnewton.formats.settings import RetrainSpec, TimingSettings, TrainingSettings
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize
from detnewton.model.id_types import IdType, StoredIdColumn
from detnewton.training.retrain.instructions import Allocate, Broadcast
from detnewton.training.retrain.machine import RetrainMachine, RetrainStart
from detnewton.training.retrain.messages import Columns, WorkerIdentity
from detnewton.training.scheduler.messages import FileInventory, Inventory
from detnewton.training.scheduler.planning import Planner


def create_machine(id_type, supports_id_types=True):
    files = [FileEntry(0, "shard", f"shard/{index}.parquet", 10**8, True) for index in range(8)]
    shard = ShardExpectation(age=0, shard="shard", files=files, size=SplitSize(), is_upper_bound=True)
    window = Window(
        catalogs=[Catalog(snapshot="hour-0", shards=[shard], digest="digest", change_digests={"": "listed"})],
        feature_names=["x", "ad"],
        stored_id_columns=[StoredIdColumn("ad", id_type, False)],
        supports_id_types=supports_id_types,
    )
    spec = RetrainSpec(snapshot="hour-0", manifest=[], settings=TrainingSettings(ids=("ad",)))
    start = RetrainStart(retrain_id="id", spec=spec, window=window, epoch=1)
    return RetrainMachine(start, TimingSettings(), Planner(), 1, 0.0)


def connect_worker(machine, name, now):
    machine.members.connect_worker(WorkerIdentity(name, "default", None), now)
    inventory = Inventory(
        retrain_id="id",
        worker=name,
        assignment_number=1,
        file_inventories=[FileInventory()],
        stored_id_columns=None if name == "old" else [],
    )
    machine.members.handle_message(inventory, now)


def poll_instructions(machine, now, instruction_type):
    return [item for item in iter(lambda: machine.poll(now), None) if isinstance(item, instruction_type)]


@pytest.mark.parametrize(
    ("names", "supports_id_types", "expected"),
    [(["new"], True, IdType.UUID), (["new", "old"], True, None), (["new"], False, None)],
)
def test_keys_are_typed_only_without_old_nodes(names, supports_id_types, expected):
    machine = create_machine(IdType.UUID, supports_id_types)
    for name in names:
        connect_worker(machine, name, 0.0)
    (broadcast,) = poll_instructions(machine, 0.1, Broadcast)
    (field,) = decode_value(broadcast.request.columns, Columns).encoding.id_fields
    assert field.columns[0].id_type is expected


@pytest.mark.parametrize(("id_type", "has_tasks"), [(IdType.BINARY, False), (IdType.TEXT, True)])
def test_old_worker_that_connects_later_gets_no_split_with_typed_keys(id_type, has_tasks):
    machine = create_machine(id_type)
    connect_worker(machine, "new", 0.0)
    assert poll_instructions(machine, 0.1, Broadcast)
    machine.members.disconnect_worker("new")
    connect_worker(machine, "old", 0.2)
    instructions = [item for now in range(1, 20) for item in poll_instructions(machine, now, Allocate)]
    allocations = (item for instruction in instructions for item in instruction.allocations if item.worker == "old")
    assert any(item.tasks for item in allocations) == has_tasks
    assert ("release 0.5.0" in machine.members.workers["old"].error) != has_tasks
