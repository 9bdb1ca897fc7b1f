"""What `Drivers` passes on to a retrain: no overtaken inventory or fingerprints, and the progress of transfers."""

import itertools
from functools import partial
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from detnewton.formats.settings import DataSettings, TimingSettings
from detnewton.nodes.coordinator.retrains.drivers import Drivers
from detnewton.nodes.worker.session import Session, SessionMemory
from detnewton.training.retrain.members import Members
from detnewton.training.retrain.messages import Assignment, RoundTag, TransferStatus, WorkerIdentity
from detnewton.training.scheduler.messages import FileInventory, FingerprintReport, Inventory, SnapshotFingerprints
from detnewton.training.scheduler.workers import Worker
from tests.network_faults.harness import build_inventory

ASSIGNMENT = Assignment(retrain_id="retrain", epoch=1, snapshots=["hour"], data_settings=DataSettings())


@pytest.fixture
def leader():
    hub, members = Mock(), Mock(workers={"w": Worker("w", "site", None, is_silent=True)})
    members.record_blocked_workers = partial(Members.record_blocked_workers, members)
    drivers = Drivers(hub, TimingSettings(), Mock())
    with drivers.open_driver("default") as driver:
        driver.machine, driver.add_event = SimpleNamespace(assignment=ASSIGNMENT), lambda event: event(members, 1.0)
        yield SimpleNamespace(hub=hub, drivers=drivers, members=members)


def build_sent_messages(message_type):
    """Return three successive states of one worker's session."""
    messages, engine = [], Mock(**{"get_usage.return_value": (0, 0)})
    session = Session("w", ASSIGNMENT, engine, SessionMemory(itertools.count()), lambda item, _: messages.append(item))
    for digest in "abc":
        if message_type is Inventory:
            inventory = build_inventory("w")
            inventory.file_inventories[0] = FileInventory(digest)
            session.set_inventory(inventory)
        else:
            session.add_fingerprints({"hour": SnapshotFingerprints(digest)})
    return messages


@pytest.mark.parametrize("message_type", [Inventory, FingerprintReport])
@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_last_state_wins_in_any_order_of_arrival(leader, message_type, order):
    messages = build_sent_messages(message_type)
    for index in order:
        assert leader.drivers.deliver_message(messages[index])
    assert leader.members.handle_message.call_args.args[0] is messages[2]


def test_message_of_a_new_process_or_an_earlier_release_is_delivered(leader):
    first, _, last = build_sent_messages(Inventory)
    leader.drivers.deliver_message(last)
    leader.drivers.deliver_message(unnumbered := build_inventory("w"))
    leader.drivers.disconnect_worker(WorkerIdentity("w", "site", "shard"))
    leader.drivers.deliver_message(first)
    assert [call.args[0] for call in leader.members.handle_message.call_args_list] == [last, unnumbered, first]


def test_transfer_ends_a_silence(leader):
    leader.hub.on_transfer(["w", "unknown"])
    assert not leader.members.workers["w"].is_silent


def test_transfer_status_reaches_only_its_retrain(leader):
    for retrain_id in ("other", "retrain"):
        leader.hub.on_transfer_status(status := TransferStatus(RoundTag(retrain_id, 1, 1, ""), [], []))
    leader.members.handle_transfer_status.assert_called_once_with(status, 1.0)
