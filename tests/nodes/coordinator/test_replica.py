"""One replica in the test's own process, where its clock and its state machine can be replaced."""

import asyncio
import contextlib
import time
import types
from types import SimpleNamespace

import msgspec
import pytest

from detnewton.cluster.ports import PortReservations
from detnewton.config.coordinator import CoordinatorConfig, ScheduleSettings, SnapshotSettings
from detnewton.config.deployment import DeploymentConfig
from detnewton.config.security import SecurityConfig
from detnewton.control.commands import SubmitRetrain
from detnewton.control.documents import StateDecoder
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import ManifestEntry
from detnewton.nodes.coordinator.inputs import listing
from detnewton.nodes.coordinator.inputs.window import list_window
from detnewton.nodes.coordinator.leadership import operations, schedule
from detnewton.nodes.coordinator.leadership import term as leader_term
from detnewton.nodes.coordinator.process import open_replica
from detnewton.nodes.coordinator.reporting.status import read_recent_retrains, read_retrain_status
from detnewton.security.authority import create_credentials
from detnewton.storage.log.version_log import ResumeState, VersionLog
from detnewton.training.retrain.instructions import CloseRound
from detnewton.training.retrain.machine import RetrainMachine
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import build_request
from tests.storage.replicas import build_commit

HOUR = 3600


async def submit_retrain(term, snapshot, manifest=()):
    request = msgspec.structs.replace(build_request(term.state, snapshot), manifest=list(manifest))
    return await operations.submit_retrain(term, SubmitRetrain(request, "", False, revision=term.state.revision))


def get_schedule_state(replica):
    return StateDecoder().decode_state(replica.log.get_documents()).get_model("default").schedule


@pytest.fixture
def start_replica(tmp_path):
    create_credentials(tmp_path / "credentials", replicas={"one": ["127.0.0.1"]})

    @contextlib.asynccontextmanager
    async def start_replica(**sections):
        with PortReservations() as ports:
            url = f"http://127.0.0.1:{ports.reserve_free_port()}"
            config = DeploymentConfig(
                coordinators=(CoordinatorConfig(name="one", url=url, data_directory=tmp_path / "one"),),
                security=SecurityConfig(directory=str(tmp_path / "credentials"), tls=False),
                **sections,
            )
            async with open_replica(config, "one") as replica, asyncio.TaskGroup() as tasks:
                task = tasks.create_task(replica.run())
                await wait_until_async(lambda: replica.leader.term)
                yield replica
                task.cancel()

    return start_replica


@pytest.mark.parametrize("method", ["__init__", "poll", "get_progress"])
async def test_exception_in_a_retrain_fails_only_that_retrain(start_replica, monkeypatch, method):
    def raise_error(*arguments, **keywords):
        raise ZeroDivisionError("injected")

    monkeypatch.setattr(RetrainMachine, method, raise_error)
    manifest = [ManifestEntry(shard="a", row_count=1, weight_sum=1.0)]
    async with start_replica() as replica:
        term = replica.leader.term
        retrain_id = await submit_retrain(term, "hour-1", manifest)
        while (status := await read_retrain_status(replica, retrain_id)).state != "failed":
            await asyncio.sleep(0.01)
        assert status.reason == "internal error: ZeroDivisionError('injected')"
        monkeypatch.undo()
        await submit_retrain(term, "hour-1", manifest)
        await wait_until_async(lambda: replica.leader.get_live_state(False).progress)
        assert replica.leader.term is term


@pytest.mark.parametrize("field", ["checkpoint", "previous_checkpoint"])
@pytest.mark.parametrize("blob", [b"not MessagePack", msgspec.msgpack.encode({"format_version": 99})])
async def test_unreadable_checkpoint_does_not_fail_the_retrain(start_replica, monkeypatch, field, blob):
    async def load_resume_state(*arguments, **keywords):
        return ResumeState(**dict.fromkeys(ResumeState.__struct_fields__) | {field: blob})

    monkeypatch.setattr(VersionLog, "load_resume_state", load_resume_state)
    manifest = [ManifestEntry(shard="a", row_count=1, weight_sum=1.0)]
    async with start_replica() as replica:
        await submit_retrain(replica.leader.term, "hour-1", manifest)
        progress = await wait_until_async(lambda: replica.leader.get_live_state(False).progress, 10)
        assert progress.awaited_shards == ["a"]


async def test_queued_retrain_waits_only_briefly_for_a_renewal_that_stalls(start_replica, monkeypatch):
    """The machine publishes in its first round, and then never finishes."""
    instructions = [CloseRound(has_new_rows=True)]
    monkeypatch.setattr(RetrainMachine, "poll", lambda *_: instructions.pop() if instructions else None)
    monkeypatch.setattr(RetrainMachine, "confirm_commit", lambda *_: None)

    def build_draft(machine, version):
        commit = build_commit(version, state=RetrainState.PUBLISHED, retrain_id=machine.assignment.retrain_id)
        draft = SimpleNamespace(record=commit, encode_record=lambda stores_vectors: commit, set_version=lambda _: draft)
        return draft

    monkeypatch.setattr(RetrainMachine, "build_commit", build_draft)
    async with start_replica(snapshots=SnapshotSettings(shards=("a",), max_shard_rows=1)) as replica:
        first_id = await submit_retrain(replica.leader.term, "hour-8")
        await wait_until_async(lambda: replica.leader.term.state.retrains[first_id].is_finished)
        second_id = await submit_retrain(replica.leader.term, "hour-9")
        assert replica.leader.get_live_state(False).progress is None
        await wait_until_async(lambda: replica.leader.get_live_state(False).progress, 10)
        assert replica.leader.get_live_state(False).retrain_id == second_id
        assert (await read_retrain_status(replica, first_id)).state == "published"


async def test_each_due_time_fires_once_across_restarts_and_clock_jumps(start_replica, monkeypatch):
    """Each leader has its own clock: hour 5, the same hour, 3 hours ahead, then correct again."""
    settings = ScheduleSettings(enabled=True, snapshot_pattern="%FT%H", marker="", preload_seconds=0)
    for hour in (5.1, 5.9, 8.5, 5.95, 6.0, 7.2, 8.0, 9.5):
        readings = []

        def read_clock(readings=readings, hour=hour):
            readings.append(hour)
            return hour * HOUR

        clock = types.SimpleNamespace(time=read_clock, strftime=time.strftime, gmtime=time.gmtime)
        monkeypatch.setattr(schedule, "time", clock)
        monkeypatch.setattr(leader_term, "time", SimpleNamespace(time=lambda hour=hour: hour * HOUR))
        async with start_replica(schedule=settings) as replica:
            await wait_until_async(lambda readings=readings: len(readings) >= 3)  # The third reading follows a step.
            retrains = await read_recent_retrains(replica, 20)
            due_times = get_schedule_state(replica).fired_due_times
    assert list(due_times) == [hour * HOUR for hour in range(5, 10)]
    expected = [(f"1970-01-01T0{hour}", 1 + (hour == 8)) for hour in range(5, 10)]  # Hour 6 ends the early retrain.
    assert sorted((item.snapshot, item.attempt) for item in retrains) == expected


async def test_due_time_that_passes_while_the_leader_is_blocked_does_not_fire(start_replica, monkeypatch):
    settings = ScheduleSettings(enabled=True, snapshot_pattern="%FT%H", marker="", preload_seconds=0)
    clock = types.SimpleNamespace(time=lambda: 5.5 * HOUR, strftime=time.strftime, gmtime=time.gmtime)
    monkeypatch.setattr(schedule, "time", clock)
    monkeypatch.setattr(leader_term, "time", clock)

    def list_during_outage(*arguments):
        clock.time = lambda: 8.5 * HOUR
        return list_window(*arguments)

    monkeypatch.setattr(listing, "list_window", list_during_outage)
    async with start_replica(schedule=settings, snapshots=SnapshotSettings(shards=("a",), max_shard_rows=1)) as replica:
        await wait_until_async(lambda: get_schedule_state(replica).last_snapshot == "1970-01-01T08")
        assert [retrain.snapshot for retrain in await read_recent_retrains(replica, 20)] == ["1970-01-01T08"]


async def test_next_snapshot_is_preloaded_once_it_is_complete(start_replica, tmp_path):
    (tmp_path / "data" / "hour-1").mkdir(parents=True)
    settings = ScheduleSettings(enabled=True, interval_seconds=1e9, preload_seconds=1e9)
    async with start_replica(schedule=settings, snapshots=SnapshotSettings(root=str(tmp_path / "data"))) as replica:
        (tmp_path / "data" / "hour-1" / "_SUCCESS").touch()
        await wait_until_async(lambda: get_schedule_state(replica).last_snapshot == "hour-1")
        (tmp_path / "data" / "hour-2").mkdir()
        (tmp_path / "data" / "hour-2" / "_SUCCESS").touch()
        await wait_until_async(lambda: replica.leader.term.state.preloaded_snapshot == "hour-2")
        assert get_schedule_state(replica).last_snapshot == "hour-1"
