"""What `status` and the gauges report for a retrain that is late, or whose round cannot be saved."""

import asyncio
import time
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from detnewton.control.commands import SubmitRetrain
from detnewton.control.state import FileSet
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.http.monitoring import get_metrics
from detnewton.nodes.coordinator.leadership.leader import Leader, LiveState
from detnewton.nodes.coordinator.process import open_replica
from detnewton.nodes.coordinator.reporting.status import read_cluster_status
from detnewton.storage.consensus.store import Put
from detnewton.storage.errors import HistoryUnavailableError
from testing.prometheus import parse_samples
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import build_request
from tests.storage.replicas import FENCE, append_id_model


@asynccontextmanager
async def run_idle_replica(config):
    """Yield a replica that leads, and neither runs a retrain nor looks for its snapshot."""

    async def wait_until_cancelled(*_):
        await asyncio.Event().wait()

    with (
        patch.object(Leader, "_run_target", wait_until_cancelled),
        patch("detnewton.nodes.coordinator.leadership.leader.watch_snapshots", wait_until_cancelled),
    ):
        async with open_replica(config, "replica-0") as replica, asyncio.TaskGroup() as tasks:
            await replica.history.catch_up(force=False)
            task = tasks.create_task(replica.run())
            await wait_until_async(lambda: replica.leader.term)
            yield replica
            task.cancel()


async def submit_retrain(replica, model="default", age_seconds=0, waiting_reason=""):
    term, now = replica.leader.term, time.time() - age_seconds
    request, listing = build_request(term.state, "hour-1", model), FileSet(snapshot_key="key", digest="digest")
    with patch("detnewton.nodes.coordinator.leadership.term.time", SimpleNamespace(time=lambda: now)):
        await term.execute_command(SubmitRetrain(request, waiting_reason or listing))
    return request.compute_id()


async def read_gauge(replica, name):
    response = await get_metrics(SimpleNamespace(replica=replica))
    return parse_samples(response.body.decode()).get((f"detnewton_{name}",))


@pytest.mark.parametrize("waiting_reason", ["", "no marker"])
async def test_later_requests_hide_no_late_retrain(deployment, waiting_reason):
    age_seconds = deployment.config.timing.deadline_seconds + 1
    async with run_idle_replica(deployment.config) as replica:
        late_id = await submit_retrain(replica, "default", age_seconds, "no marker")
        for name in ("first", "second", "third"):
            await submit_retrain(replica, name, waiting_reason=waiting_reason)
            problems = (await read_cluster_status(replica)).problems
            assert [problem.retrain_id for problem in problems if problem.retrain_id] == [late_id]
            assert await read_gauge(replica, "retrain_age_seconds") >= age_seconds


@pytest.mark.parametrize("has_resigned", [False, True])
async def test_failed_write_sets_the_delay_gauge(deployment, has_resigned):
    async with run_idle_replica(deployment.config) as replica:
        with patch.object(Leader, "get_commit_problem", return_value="no room"):
            assert not await read_gauge(replica, "retrain_delayed")
        await submit_retrain(replica, "default")
        assert not await read_gauge(replica, "retrain_delayed")
        with (
            patch.object(Leader, "get_commit_problem", return_value="no room"),
            patch.object(replica.leader, "term", None if has_resigned else replica.leader.term),
        ):
            assert (await read_cluster_status(replica)).retrain.state == "delayed"
            assert await read_gauge(replica, "retrain_delayed") == 1


async def test_delayed_retrain_behind_a_running_one_is_reported(deployment):
    async with run_idle_replica(deployment.config) as replica:
        first_id, second_id = [await submit_retrain(replica, name) for name in ("default", "second")]
        progress = SimpleNamespace(state=RetrainState.DELAYED, reason="no worker", workers=[])
        live = LiveState(running={first_id: None, second_id: progress}, commit_problem="", workers=[])
        with patch.object(Leader, "get_live_state", return_value=live):
            problems = (await read_cluster_status(replica)).problems
            assert [(item.retrain_id, item.cause) for item in problems if item.retrain_id] == [(second_id, "no worker")]
            assert await read_gauge(replica, "retrain_delayed") == 1


async def test_every_retrain_that_has_yielded_is_reported(deployment):
    async with run_idle_replica(deployment.config) as replica:
        retrain_ids = [await submit_retrain(replica, name) for name in ("default", "second", "third", "fourth")]
        state = replica.leader.term.state
        retrains = {
            key: replace(item, attempt=replace(item.attempt, state=RetrainState.PENDING, yielded_at=time.time()))
            for key, item in state.retrains.items()
        }
        with (
            patch.object(type(replica), "read_state", return_value=replace(state, retrains=retrains)),
            patch.object(Leader, "get_live_state", return_value=LiveState(running={}, commit_problem="", workers=[])),
        ):
            problems = (await read_cluster_status(replica)).problems
        assert sorted(item.retrain_id for item in problems if "is stuck" in item.message) == sorted(retrain_ids)


async def test_lost_coefficient_file_in_service_is_reported_until_it_returns(deployment):
    async def list_problem_models():
        problems = (await read_cluster_status(replica)).problems
        return [problem.model for problem in problems if "cannot be served" in problem.message]

    async with run_idle_replica(deployment.config) as replica:
        await replica.consensus.store.transact([], [Put(FENCE.key, FENCE.value)])
        digest = (await append_id_model(replica, content := b"coefficients")).coefficient_digest
        path = await replica.log.coefficients.find_file(digest)
        assert await list_problem_models() == []
        path.unlink()
        with pytest.raises(HistoryUnavailableError):
            await replica.log.coefficients.find_file(digest)
        assert await list_problem_models() == ["default"]
        path.write_bytes(content)
        await replica.log.coefficients.find_file(digest)
        assert await list_problem_models() == []


async def test_readiness_has_the_revision_while_every_disk_is_full(deployment):
    async with run_idle_replica(deployment.config) as replica:
        await submit_retrain(replica)
        with patch("shutil.disk_usage", return_value=SimpleNamespace(free=30 * 2**20)):
            await wait_until_async(lambda: replica.history.problem)
            health = await replica.confirm_health()
        assert (health.is_ready, health.revision) == (False, replica.leader.term.state.revision)
