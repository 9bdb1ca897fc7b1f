"""Follow-ups of partial retrains, with real workers."""

import asyncio
import contextlib
import shutil
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from detnewton import Client
from detnewton.api import Action
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.concurrency.notification import ChangeNotifier
from detnewton.config.deployment import load_config
from detnewton.control.planning import Observations, list_partial_retrains
from detnewton.nodes.coordinator.leadership import leader
from detnewton.nodes.coordinator.reporting import problems
from testing.commands import run_command
from testing.deployment import run_node
from testing.reference import compute_model_gap
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until
from tests.control.storage_world import REJECTED, StorageWorld
from tests.nodes.coordinator.idle_leader import run_leader


@pytest.fixture
def paths(tmp_path, request):
    directory = tmp_path / "data/hour-1"
    paths = [
        write_columns(directory / f"{name}.parquet", build_columns(row_count, seed=row_count))
        for name, row_count in getattr(request, "param", {"large": 10_000, "small": 500}).items()
    ]
    (directory / "_SUCCESS").touch()
    return paths


@pytest.fixture
def deployment(tmp_path, paths):
    def run_worker(name):
        return run_node("worker", "--config", directory / "deployment.toml", "--name", name)

    async def wait_for_retrain(retrain_id):
        return await asyncio.to_thread(client.wait_for_retrain, retrain_id, timeout_seconds=60)

    with PortReservations() as ports:
        directory, address = tmp_path / "deployment", f"{HOST}:{ports.reserve_free_port()}"
        options = ["--replica", address, "--data", tmp_path / "data", "--shards-from", paths[0].parent]
        assert run_command("init", directory, *options).returncode == 0
        config, token = (
            load_config(directory / "deployment.toml"),
            (directory / "credentials/operator.token").read_text(),
        )
        config = replace(config, timing=replace(config.timing, disconnect_grace_seconds=0.2))
        client = Client(f"https://{address}", token.strip(), ca_file=directory / "credentials/ca.crt")
        yield config, client, run_worker, wait_for_retrain


async def run_with_workers(deployment, name, submit_retrain):
    _, client, run_worker, wait_for_retrain = deployment
    with run_worker(name):
        while not (await asyncio.to_thread(client.get_status)).workers:
            await asyncio.sleep(0.02)
        with run_worker("large"):
            return await wait_for_retrain(await submit_retrain())


def list_partial_ids(term, delay_seconds=0.0):
    return [retrain.id for retrain in list_partial_retrains(term.state, term.config, time.time() + delay_seconds)]


async def start_follow_up(term, retrain_id):
    """Report that the missing data has returned, and return the number of the retrain's current attempt."""
    await term.execute_plan(Observations(returned_ids={retrain_id}))
    return term.state.retrains[retrain_id].attempt.number


async def test_follow_up_is_submitted_once_across_leaders_and_keeps_the_options(deployment, paths):
    config, client, run_worker, wait_for_retrain = deployment
    async with run_leader(config):
        with run_worker("large"):
            partial = await wait_for_retrain(await asyncio.to_thread(client.submit_retrain, "hour-1", l2=0.01))
    async with run_leader(config) as term:
        assert list_partial_ids(term, config.timing.deadline_seconds) == []
        assert (list_partial_ids(term), partial.follow_up_id) == ([partial.id], None)
        assert await start_follow_up(term, partial.id) == 2
    async with run_leader(config) as term:
        assert await start_follow_up(term, partial.id) == 2
        status = await asyncio.to_thread(client.get_retrain, partial.id)
        assert (status.follow_up_id, status.attempt, status.finished_at) == (partial.id, 2, None)
        follow_up = await run_with_workers(deployment, "small", lambda: asyncio.sleep(0, partial.id))
        assert (follow_up.follow_up_id, follow_up.attempt) == (partial.id, 2)
        assert follow_up.gate.overall.current and follow_up.round_count < partial.round_count
        model = await asyncio.to_thread(client.get_model)
        assert (model.retrain_id, model.coverage, model.l2) == (partial.id, 1, 0.01)
        assert compute_model_gap(model, paths) <= 1e-8
        assert list_partial_ids(term) == []
        assert await asyncio.to_thread(client.submit_retrain, "hour-1", l2=0.01) == partial.id
        assert term.state.list_unfinished() == []


def test_operator_repeats_a_partial_retrain_whose_files_are_unchanged(tmp_path, start_cluster, paths):
    cluster = start_cluster(tmp_path / "data", "--set", "timing.disconnect_grace_seconds=0.2", replica_count=1)
    client = cluster.client
    cluster.kill_node("small")
    retrains = [client.wait_for_retrain(client.submit_retrain("hour-1")) for _ in range(3)]
    retrain_id = retrains[0].id
    assert [(item.attempt, item.follow_up_id) for item in retrains] == [(1, None), (2, retrain_id), (3, retrain_id)]
    assert {(item.id, item.state) for item in retrains} == {(retrain_id, "published")}
    assert (client.get_model().version, client.get_model().missing_shards) == (retrains[2].version, ["small"])
    assert [item.id for item in client.list_retrains()] == [retrain_id]
    cluster.stop()
    assert run_command("audit", "--state-directory", cluster.state_directory).returncode == 0


@pytest.mark.parametrize("cause", ["killed", "paused", "truncated"])
def test_cluster_retrains_by_itself_when_missing_data_returns(tmp_path, start_cluster, paths, cause):
    settings = ["timing.disconnect_grace_seconds=0.2", "timing.straggler_timeout_seconds=1"]
    assert run_command("manifest", paths[0].parent, "--write").returncode == 0
    cluster = start_cluster(tmp_path / "data", *(f"--set={item}" for item in settings), replica_count=1)
    client, content = cluster.client, paths[1].read_bytes()
    start_fault, end_fault = {
        "killed": (cluster.kill_node, cluster.restart_node),
        "paused": (cluster.pause_node, cluster.resume_node),
        "truncated": (lambda _: paths[1].write_bytes(content[:100]), lambda _: paths[1].write_bytes(content)),
    }[cause]
    start_fault("small")
    partial = client.wait_for_retrain(client.submit_retrain("hour-1"), timeout_seconds=60)
    assert client.get_model().missing_shards == ["small"]
    assert client.wait_for_model(partial.version, timeout_seconds=2) is None
    end_fault("small")
    model = client.wait_for_model(partial.version, timeout_seconds=60)
    assert (model.coverage, model.retrain_id) == (1, client.get_retrain(client.get_retrain(partial.id).follow_up_id).id)
    assert compute_model_gap(model, paths) <= 1e-8


def test_partial_id_model_gets_a_follow_up(tmp_path, start_cluster, paths):
    for path in paths:
        table = pq.read_table(path)
        pq.write_table(table.append_column("ad", [[f"ad-{row % 7}" for row in range(len(table))]]), path)
    assert run_command("manifest", paths[0].parent, "--write").returncode == 0
    cluster = start_cluster(tmp_path / "data", "--set=timing.disconnect_grace_seconds=0.2", replica_count=1)
    client = cluster.client
    cluster.kill_node("small")
    partial = client.wait_for_retrain(client.submit_retrain("hour-1", ids=["ad"]), timeout_seconds=120)
    assert client.get_model().missing_shards == ["small"]
    cluster.restart_node("small")
    model = client.wait_for_model(partial.version, timeout_seconds=120)
    assert model is not None and model.ids and (model.coverage, model.row_count) == (1, 10_500)


def test_data_that_returns_after_a_partial_follow_up_starts_another(tmp_path, start_cluster, paths):
    paths.append(write_columns(paths[0].with_name("tiny.parquet"), build_columns(200, seed=200)))
    assert run_command("manifest", paths[0].parent, "--write").returncode == 0
    cluster = start_cluster(tmp_path / "data", "--set=timing.disconnect_grace_seconds=0.2", replica_count=1)
    client = cluster.client
    for name in ("small", "tiny"):
        cluster.kill_node(name)
    version = client.wait_for_retrain(client.submit_retrain("hour-1"), timeout_seconds=60).version
    for name, missing_shards in (("small", ["tiny"]), ("tiny", [])):
        cluster.restart_node(name)
        model = client.wait_for_model(version, timeout_seconds=60)
        assert model is not None and model.missing_shards == missing_shards
        version = model.version
    assert compute_model_gap(model, paths) <= 1e-8


async def test_watch_for_missing_data_starts_again_after_its_probe_has_ended(monkeypatch):
    partial = SimpleNamespace(id="partial", requested_at=time.time())
    monkeypatch.setattr(leader, "RETURN_WATCH_SECONDS", 0.01)
    monkeypatch.setattr(leader, "wait_for_return", AsyncMock(side_effect=[False, True]))
    replica = Mock(_runners={}, _use_driver=contextlib.nullcontext, _config=Mock(timing=Mock(deadline_seconds=600)))
    assert await asyncio.wait_for(leader.Leader._find_returned_data(replica, Mock(), partial), 30)


async def test_model_whose_data_stays_absent_delays_no_other_follow_up(monkeypatch):
    async def find_returned_data(_term, retrain):
        return retrain.id == "returned" or await asyncio.Future()

    partials = [SimpleNamespace(id="absent"), SimpleNamespace(id="returned")]
    monkeypatch.setattr(leader, "list_partial_retrains", Mock(return_value=partials))
    term = Mock(changes=ChangeNotifier(), execute_plan=AsyncMock(side_effect=InterruptedError))
    with pytest.raises(InterruptedError):
        watch = leader.Leader._watch_partial_retrains(Mock(_find_returned_data=find_returned_data), term)
        await asyncio.wait_for(watch, 30)
    assert term.execute_plan.call_args.args[0].returned_ids == {"returned"}


async def fail_follow_up(deployment, paths, change_older_snapshot):
    """Publish a window without the worker `tiny`, and run its follow-up without `small`. Return the partial retrain."""
    config, client, *_ = deployment
    older_directory = paths[0].parent.with_name("hour-0")
    shutil.copytree(paths[0].parent, older_directory)
    async with run_leader(config):
        partial = await run_with_workers(
            deployment, "small", lambda: asyncio.to_thread(client.submit_retrain, "hour-1", window=2)
        )
    if change_older_snapshot:
        change_older_snapshot(older_directory / "large.parquet")
    async with run_leader(config) as term:
        assert await start_follow_up(term, partial.id) == 2
        status = await run_with_workers(deployment, "tiny", lambda: asyncio.sleep(0, partial.id))
        assert (status.state, status.attempt, status.version) == ("published", 1, partial.version)
        latest, published = [await asyncio.to_thread(client.get_model, name) for name in ("latest", "published")]
        assert published.version == partial.version and latest.coverage < published.coverage
    return partial


def correct_file(path):
    write_columns(path, build_columns(10_000, seed=1))


def truncate_file(path):
    path.write_bytes(path.read_bytes()[:100])


@pytest.mark.parametrize("change_older_snapshot", [None, correct_file, truncate_file])
@pytest.mark.parametrize("paths", [{"large": 10_000, "small": 500, "tiny": 200}], indirect=True)
async def test_follow_up_that_loses_coverage_is_repeated(deployment, paths, change_older_snapshot):
    config, client, run_worker, _ = deployment
    partial = await fail_follow_up(deployment, paths, change_older_snapshot)
    async with run_leader(config) as term:
        assert list_partial_ids(term) == [partial.id]
        attempt_count = term.state.retrains[partial.id].attempt_count
        with run_worker("large"), run_worker("tiny"):
            await asyncio.sleep(3)
            assert term.state.retrains[partial.id].attempt_count == attempt_count, "no data has returned yet"
            with run_worker("small"):
                model = await asyncio.to_thread(client.wait_for_model, partial.version, timeout_seconds=60)
    older_names = [] if change_older_snapshot is truncate_file else ["hour-0"]
    assert (model.coverage, model.older_snapshots) == (1, older_names)
    older_paths = [paths[0].parent.with_name(name) / path.name for name in older_names for path in paths]
    assert compute_model_gap(model, older_paths + paths) <= 1e-8


def move_clicks_to_small_shard(path):
    is_click = (columns := build_columns(3000))["label"] == 1
    for shard, rows in {"large": ~is_click, "small": is_click}.items():
        write_columns(path.with_stem(shard), {name: cells[rows] for name, cells in columns.items()})


def publish_shortened_window(start_cluster, paths, change_older_snapshot):
    """Return the cluster and its retrain, which lacks the shard `small` and has skipped hour-0."""
    shutil.copytree(paths[0].parent, directory := paths[0].parent.with_name("hour-0"))
    change_older_snapshot(directory / "large.parquet")
    cluster = start_cluster(paths[0].parents[1], "--set=timing.disconnect_grace_seconds=0.2", replica_count=1)
    cluster.kill_node("small")
    partial = cluster.client.wait_for_retrain(cluster.client.submit_retrain("hour-1", window=2), timeout_seconds=60)
    assert (partial.state, list(partial.skipped_snapshots)) == ("published", ["hour-0"])
    return cluster, partial


def test_follow_up_includes_an_older_snapshot_whose_clicks_were_missing(start_cluster, paths):
    cluster, partial = publish_shortened_window(start_cluster, paths, move_clicks_to_small_shard)
    cluster.restart_node("small")
    model = cluster.client.wait_for_model(partial.version, timeout_seconds=60)
    assert model.coverage == 1
    assert model.older_snapshots == ["hour-0"]


@pytest.mark.parametrize("paths", [{"large": 10_000, "small": 100, "tiny": 200}], indirect=True)
def test_repetition_does_not_replace_a_complete_shortened_window_by_a_partial_model(start_cluster, paths):
    cluster, partial = publish_shortened_window(start_cluster, paths, truncate_file)
    client = cluster.client
    cluster.restart_node("small")
    assert client.wait_for_model(partial.version, timeout_seconds=60).coverage == 1
    cluster.kill_node("tiny")
    client.wait_for_retrain(client.submit_retrain("hour-1", window=2), timeout_seconds=60)
    assert client.get_model().coverage == 1


def list_problems(client):
    return [(problem.retrain_id, problem.cause) for problem in client.get_status().problems]


@pytest.mark.parametrize(("window", "option"), [(1, "weight"), (2, "offset"), (2, "weight")])
def test_follow_up_keeps_the_failure_of_a_later_request(tmp_path, start_cluster, paths, window, option):
    shutil.copytree(paths[0].parent, paths[0].parent.with_name("hour-0"))
    cluster = start_cluster(tmp_path / "data", "--set=timing.disconnect_grace_seconds=0.2", replica_count=1)
    client = cluster.client
    cluster.kill_node("small")
    partial = client.wait_for_retrain(client.submit_retrain("hour-1", window=window), timeout_seconds=60)
    assert client.get_model().coverage < 1
    failed_id = client.submit_retrain("hour-1", window=window, **{option: "absent"})
    failed = client.wait_for_retrain(failed_id, timeout_seconds=60)
    assert failed.state == "failed"
    assert (failed.id, failed.reason) in list_problems(client)

    cluster.restart_node("small")
    follow_up_id = wait_until(lambda: client.get_retrain(partial.id).follow_up_id)
    assert client.wait_for_retrain(follow_up_id, timeout_seconds=60).state == "published"
    assert (failed.id, failed.reason) in list_problems(client)


def test_status_names_the_missing_shards_of_a_rejected_retrain():
    world = StorageWorld()
    retrain_id = world.run_retrain("hour-3", REJECTED, coverage=0.95)
    attempt = replace(world.get_attempt(retrain_id), gate=SimpleNamespace(violations=["clicks are missing"]))
    retrain = replace(world.state.retrains[retrain_id], attempt=attempt)
    model = SimpleNamespace(name="default", published=None)
    (problem,) = problems._check_last_retrain(model, retrain, Action("submit it again:"))
    assert problem.cause == "clicks are missing; it lacked shard-0"
    assert problem.actions[0].text == "Once the missing data has returned, submit it again:"
