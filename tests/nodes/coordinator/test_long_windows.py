"""Which snapshots a leader lists and plans itself, with a real relay and worker."""

import asyncio
import contextlib
import contextvars
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from detnewton.cluster.ports import HOST, PortReservations
from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.config.deployment import load_config
from detnewton.datasets.listing import list_snapshot_files
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.inputs import listing, snapshots, window
from detnewton.nodes.coordinator.process import open_replica
from detnewton.nodes.coordinator.retrains import correction_watch
from detnewton.nodes.coordinator.retrains.driver import MachineDriver
from detnewton.readers.errors import DataUnavailableError
from detnewton.storage.log.entry import Channel
from detnewton.training.scheduler.table_builder import TableBuilder
from testing.commands import run_command
from testing.deployment import run_node
from testing.reference import compute_model_gap
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import submit_snapshot


def write_file(root, hour, index, row_count=1000):
    write_columns(root / f"hour-{hour}/part-{index}.parquet", build_columns(row_count + 10 * hour + index, 3))
    if not (marker := root / f"hour-{hour}/_SUCCESS").exists():
        marker.touch()


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    """Its leader caches every window. It records the names that it plans, and those that it lists for a publication."""
    root, result = tmp_path / "data", SimpleNamespace(listed_names=[], planned_names=[], root=tmp_path / "data")
    for hour in range(4):
        write_file(root, hour, 0)
        write_file(root, hour, 1)
    build_table = TableBuilder.build_table

    list_files, is_after_publication = correction_watch._list_files, contextvars.ContextVar("flag", default=False)

    async def list_after_publication(*arguments):
        is_after_publication.set(True)
        return await list_files(*arguments)

    async def run_in_context(function, *arguments):
        return await run_in_daemon_thread(contextvars.copy_context().run, function, *arguments)

    def record_listing(location, snapshot):
        if not is_after_publication.get():
            result.listed_names.append(snapshot)
        return list_snapshot_files(location, snapshot)

    def record_plan(*arguments):
        result.planned_names.append((table := build_table(*arguments)).snapshot)
        return table

    monkeypatch.setattr(snapshots, "list_snapshot_files", record_listing)
    monkeypatch.setattr(TableBuilder, "build_table", record_plan)
    monkeypatch.setattr(listing, "run_in_daemon_thread", run_in_context)
    monkeypatch.setattr(window, "MIN_CACHED_FILE_COUNT", 1)
    monkeypatch.setattr(correction_watch, "_list_files", list_after_publication)
    config_path = tmp_path / "deployment/deployment.toml"
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(PortReservations())
        nodes = [f"--replica={HOST}:{ports.reserve_free_port()}", f"--relay=east={HOST}:{ports.reserve_free_port()}"]
        assert run_command("init", config_path.parent, "--data", root, *nodes).returncode == 0
        async with open_replica(load_config(config_path), "replica-0") as replica, asyncio.TaskGroup() as tasks:
            await replica.history.catch_up(force=False)
            task, result.leader = tasks.create_task(replica.run()), replica.leader
            stack.enter_context(run_node("relay", "--config", config_path, "--name=relay-0"))
            stack.enter_context(run_node("worker", "--config", config_path, "--name=pool-east", "--threads=1"))
            await wait_until_async(lambda: replica.leader.term and replica.leader.hub.get_workers())
            yield result
            task.cancel()


async def publish_window(cluster, hour, expected_hours, attempt_count=1):
    """Check that the model of attempt `attempt_count` is the optimum of the present files of `expected_hours`."""
    cluster.listed_names.clear()
    cluster.planned_names.clear()
    leader = cluster.leader
    retrain_id = await submit_snapshot(leader.term, None, f"hour-{hour}", window=3, gate=False, warm_start=False)

    def is_finished():
        retrain = leader.term and leader.term.saved_state.retrains[retrain_id]
        return retrain and retrain.is_finished and retrain.attempt_ordinal >= attempt_count

    await wait_until_async(is_finished)
    retrain = leader.term.state.retrains[retrain_id]
    assert (retrain.attempt.state, retrain.attempt_ordinal) == (RetrainState.PUBLISHED, attempt_count)
    model = (await leader.term.log.read_channel(Channel.PUBLISHED)).decode_model()
    paths = [path for item in expected_hours for path in (cluster.root / f"hour-{item}").glob("*.parquet")]
    assert [model.snapshot, *model.older_snapshots] == [f"hour-{item}" for item in expected_hours]
    assert model.coverage == 1 and compute_model_gap(model, paths) <= 1e-8


async def start_next_term(leader):
    (term := leader.term).end("injected failover")
    await wait_until_async(lambda: leader.term not in (term, None))


async def test_leader_lists_each_snapshot_once_until_its_marker_changes(cluster):
    await publish_window(cluster, 2, [2, 1, 0])
    assert cluster.listed_names == ["hour-2", "hour-1", "hour-0"]
    await publish_window(cluster, 3, [3, 2, 1])
    assert cluster.listed_names == ["hour-3"]
    write_file(cluster.root, 4, 0)
    (cluster.root / "hour-3/_SUCCESS").unlink()
    await publish_window(cluster, 4, [4, 2, 1])


async def test_new_leader_neither_lists_nor_plans_unchanged_snapshots(cluster, monkeypatch):
    leader = cluster.leader
    await publish_window(cluster, 2, [2, 1, 0])
    await start_next_term(leader)
    await publish_window(cluster, 3, [3, 2, 1])
    assert set(cluster.listed_names) == set(cluster.planned_names) == {"hour-3"}

    def end_term_after_first_round(commit):
        if commit.model.snapshot == "hour-4":
            term.end("injected failover")

    term = leader.term
    write_file(cluster.root, 4, 0)
    monkeypatch.setattr(leader, "_handle_commit", end_term_after_first_round)
    await publish_window(cluster, 4, [4, 3, 2])
    assert leader.term is not term
    assert cluster.listed_names == cluster.planned_names == ["hour-4"]


async def test_new_leader_lists_a_window_that_was_sealed_under_other_settings(cluster, monkeypatch):
    # The new leader's listing after the publication would otherwise fill its cache, if it precedes the next request.
    monkeypatch.setattr(correction_watch, "_list_files", AsyncMock(return_value=None))
    leader = cluster.leader
    await publish_window(cluster, 2, [2, 1, 0])
    config = leader.term.config
    monkeypatch.setattr(leader, "_config", replace(config, snapshots=replace(config.snapshots, max_shard_rows=10**6)))
    await start_next_term(leader)
    await publish_window(cluster, 3, [3, 2, 1])
    assert cluster.listed_names == ["hour-3", "hour-2", "hour-1"]


def correct_in_last_rounds(cluster, monkeypatch, hours):
    """Rewrite a file of one of `hours` in each attempt's last round. Return the list of the rewritten ones."""
    build_commit, corrected_hours = MachineDriver.build_commit, []

    async def correct_files(driver):
        draft = await build_commit(driver)
        if draft.record.outcome and len(corrected_hours) < len(hours):
            hour = hours[len(corrected_hours)]
            write_file(cluster.root, hour, 0, row_count=2000 + 100 * len(corrected_hours))
            corrected_hours.append(hour)
        return draft

    monkeypatch.setattr(MachineDriver, "build_commit", correct_files)
    return corrected_hours


@pytest.mark.parametrize("hours", [[2], [1], [2, 0], [1, 0], [2, 2, 2]], ids=str)
async def test_each_correction_during_a_last_round_is_published_by_a_follow_up(cluster, monkeypatch, hours):
    """No attempt is discarded, so rewrites starve no retrain."""
    corrected_hours, term = correct_in_last_rounds(cluster, monkeypatch, hours), cluster.leader.term
    monkeypatch.setattr(term, "save_commit", save_commit := AsyncMock(side_effect=term.save_commit))
    await publish_window(cluster, 2, [2, 1, 0], attempt_count=len(hours) + 1)
    assert corrected_hours == hours
    assert sum(call.args[1].outcome is not None for call in save_commit.await_args_list) == len(hours) + 1


async def test_outage_after_the_seal_delays_no_publication(cluster, monkeypatch):
    term = cluster.leader.term
    retrain_id = await submit_snapshot(term, None, "hour-2", window=3, gate=False)
    monkeypatch.setattr(snapshots, "list_snapshot_files", Mock(side_effect=DataUnavailableError("injected outage")))
    await wait_until_async(lambda: term.saved_state.retrains[retrain_id].is_finished)
    assert term.state.retrains[retrain_id].attempt.state is RetrainState.PUBLISHED


async def test_workers_hear_of_a_marked_snapshot_before_it_is_listed(cluster, monkeypatch):
    monkeypatch.setattr(listing, "MIN_ANNOUNCED_FILE_COUNT", 2)
    await publish_window(cluster, 2, [2, 1, 0])
    await wait_until_async(lambda: not cluster.leader._runners)
    announced_names, is_announced, set_preload = [], threading.Event(), cluster.leader.hub.set_preload

    def record_preload(preload):
        set_preload(preload)
        if preload:
            announced_names.extend(preload.snapshots)
            is_announced.set()

    def list_after_announcement(location, snapshot):
        assert snapshot != "hour-3" or is_announced.wait(60)
        return list_snapshot_files(location, snapshot)

    monkeypatch.setattr(cluster.leader.hub, "set_preload", record_preload)
    monkeypatch.setattr(snapshots, "list_snapshot_files", list_after_announcement)
    await submit_snapshot(cluster.leader.term, None, "hour-9")  # It has no marker.
    await publish_window(cluster, 3, [3, 2, 1])
    assert announced_names == ["hour-3"]
