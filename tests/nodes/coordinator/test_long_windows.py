"""Which snapshots a leader lists and plans itself, with a real relay and worker."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from detnewton.datasets.listing import list_snapshot_files
from detnewton.datasets.manifest import build_manifest, write_manifest
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DataSettings
from detnewton.nodes.coordinator.inputs import delegated_listing, snapshots
from detnewton.nodes.coordinator.process import open_replica
from detnewton.nodes.coordinator.retrains.driver import MachineDriver
from detnewton.storage.log.entry import Channel
from detnewton.training.scheduler import planning
from testing.commands import run_command
from testing.deployment import run_node
from testing.known_issues import check_expectation, expect_known_issue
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
    """Its leader delegates every check, and waits for the reports. It records the names that it lists and plans."""
    root, result = tmp_path / "data", SimpleNamespace(listed_names=[], planned_names=[], root=tmp_path / "data")
    for hour in range(4):
        write_file(root, hour, 0)
        write_file(root, hour, 1)
    write_manifest(str(root / "hour-1"), DataSettings(), build_manifest(str(root / "hour-1"), DataSettings()))
    build_table = planning._TableBuilder.build_table

    def record_listing(location, snapshot):
        result.listed_names.append(snapshot)
        return list_snapshot_files(location, snapshot)

    def record_plan(*arguments):
        result.planned_names.append((table := build_table(*arguments)).snapshot)
        return table

    monkeypatch.setattr(snapshots, "list_snapshot_files", record_listing)
    monkeypatch.setattr(planning._TableBuilder, "build_table", record_plan)
    for name, value in {"MIN_DELEGATED_FILE_COUNT": 1, "_SLACK_SECONDS": 60}.items():
        monkeypatch.setattr(delegated_listing, name, value)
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


async def publish_window(cluster, hour, expected_hours, after_submission=lambda: None):
    """Check that the model is the optimum of the present files of `expected_hours`."""
    cluster.listed_names.clear()
    cluster.planned_names.clear()
    leader = cluster.leader
    retrain_id = await submit_snapshot(leader.term, None, f"hour-{hour}", window=3, gate=False, warm_start=False)
    after_submission()
    await wait_until_async(lambda: leader.term and leader.term.saved_state.retrains[retrain_id].is_finished)
    assert leader.term.state.retrains[retrain_id].attempt.state is RetrainState.PUBLISHED
    model = (await leader.term.log.read_channel(Channel.PUBLISHED)).decode_model()
    paths = [path for item in expected_hours for path in (cluster.root / f"hour-{item}").glob("*.parquet")]
    assert [model.snapshot, *model.older_snapshots] == [f"hour-{item}" for item in expected_hours]
    assert model.coverage == 1
    check_expectation((gap := compute_model_gap(model, paths)) <= 1e-8, gap)


async def start_next_term(leader):
    (term := leader.term).end("injected failover")
    await wait_until_async(lambda: leader.term not in (term, None))


async def test_leader_lists_again_only_the_snapshots_that_a_worker_found_changed(cluster):
    await publish_window(cluster, 2, [2, 1, 0])
    assert cluster.listed_names == ["hour-2", "hour-1", "hour-0"]
    write_file(cluster.root, 2, 0, row_count=2000)
    await publish_window(cluster, 3, [3, 2, 1])
    assert set(cluster.listed_names) == {"hour-3", "hour-2"}
    write_file(cluster.root, 4, 0)
    (cluster.root / "hour-3/_SUCCESS").unlink()
    await publish_window(cluster, 4, [4, 2, 1], after_submission=lambda: write_file(cluster.root, 4, 1))


async def test_leader_lists_the_window_itself_if_no_worker_answers(cluster, monkeypatch):
    monkeypatch.setattr(delegated_listing, "_SLACK_SECONDS", 0.01)
    send_request = cluster.leader.hub.send_listing_request
    monkeypatch.setattr(cluster.leader.hub, "send_listing_request", lambda item: item.snapshots or send_request(item))
    await publish_window(cluster, 2, [2, 1, 0])
    write_file(cluster.root, 2, 0, row_count=2000)
    await publish_window(cluster, 3, [3, 2, 1])
    assert set(cluster.listed_names) == {"hour-3", "hour-2", "hour-1"}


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
    assert set(cluster.listed_names) == {"hour-4"} and cluster.planned_names == ["hour-4"]

    write_file(cluster.root, 5, 0)
    write_file(cluster.root, 3, 0, row_count=2000)
    await start_next_term(leader)
    await publish_window(cluster, 5, [5, 4, 3])
    assert set(cluster.listed_names) == set(cluster.planned_names) == {"hour-5", "hour-3"}


def correct_in_last_rounds(cluster, monkeypatch, hours):
    """Rewrite a file of one of `hours` in each attempt's last round. Return the list of the rewritten ones."""
    build_commit, corrected_hours = MachineDriver.build_commit, []

    async def correct_files(driver):
        draft = await build_commit(driver)
        if draft.record.outcome and len(corrected_hours) < len(hours):
            [runner] = cluster.leader._runners.values()
            assert await asyncio.wait_for(runner._files.wait_until_confirmed(), 60)
            hour = hours[len(corrected_hours)]
            write_file(cluster.root, hour, 0, row_count=2000 + 100 * len(corrected_hours))
            (cluster.root / f"hour-{hour}/_manifest.json").unlink(missing_ok=True)
            corrected_hours.append(hour)
        return draft

    monkeypatch.setattr(MachineDriver, "build_commit", correct_files)
    return corrected_hours


@pytest.mark.parametrize(
    "hours",
    [
        [2],
        [1],
        [2, 0],
        [1, 2],
        pytest.param([1, 0], marks=expect_known_issue("older snapshots restart a retrain only once")),
    ],
    ids=str,
)
async def test_correction_during_the_last_round_is_published(cluster, monkeypatch, hours):
    corrected_hours = correct_in_last_rounds(cluster, monkeypatch, hours)
    await publish_window(cluster, 2, [2, 1, 0])
    assert corrected_hours == hours


async def test_other_change_times_of_the_newest_snapshot_leave_the_restart_for_an_older_one(cluster, monkeypatch):
    original = MachineDriver.build_commit
    corrected_hours, build_commit = correct_in_last_rounds(cluster, monkeypatch, [1]), MachineDriver.build_commit

    async def change_mode(driver):
        [runner] = cluster.leader._runners.values()
        if runner.retrain.attempt_ordinal > 1:
            return await build_commit(driver)
        (cluster.root / "hour-2/part-0.parquet").chmod(0o600)
        return await original(driver)

    monkeypatch.setattr(MachineDriver, "build_commit", change_mode)
    await publish_window(cluster, 2, [2, 1, 0])
    assert corrected_hours == [1]


async def test_rewrites_of_an_older_snapshot_in_every_last_round_do_not_starve_the_retrain(cluster, monkeypatch):
    corrected_hours, term = correct_in_last_rounds(cluster, monkeypatch, [1] * 10), cluster.leader.term
    retrain_id = await submit_snapshot(term, None, "hour-2", window=3, gate=False, warm_start=False)
    await wait_until_async(lambda: term.saved_state.retrains[retrain_id].is_finished)
    assert term.state.retrains[retrain_id].attempt.state is RetrainState.PUBLISHED
    assert corrected_hours == [1, 1]


@expect_known_issue("each rewrite of the newest snapshot starts another attempt")
async def test_rewrites_of_the_newest_snapshot_in_every_last_round_do_not_starve_the_retrain(cluster, monkeypatch):
    corrected_hours, term = correct_in_last_rounds(cluster, monkeypatch, [2] * 4), cluster.leader.term
    retrain_id = await submit_snapshot(term, None, "hour-2", gate=False, warm_start=False)
    await wait_until_async(lambda: term.saved_state.retrains[retrain_id].is_finished)
    assert term.state.retrains[retrain_id].attempt.state is RetrainState.PUBLISHED
    check_expectation(len(corrected_hours) < 4, corrected_hours)
