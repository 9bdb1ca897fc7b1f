"""A worker that has connected to a leader stays expected, however soon it disconnects."""

from types import SimpleNamespace

from detnewton.api import ConnectionState
from detnewton.nodes.coordinator.leadership import leader
from detnewton.training.retrain.messages import WorkerIdentity
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import run_idle_leader


async def test_worker_that_disconnects_while_the_term_starts_is_expected(deployment, monkeypatch):
    run_term, load_state, leaders = leader.Leader._run_term, leader.load_state, []

    async def record_leader(self, *arguments):
        leaders.append(self)
        await run_term(self, *arguments)

    async def disconnect_worker(*arguments):
        leaders[0].handle_disconnect(SimpleNamespace(identity=WorkerIdentity("worker", "site", "shard")))
        return await load_state(*arguments)

    def list_states():
        return [worker.state for worker in leaders[0].get_live_state(includes_workers=True).workers]

    monkeypatch.setattr(leader.Leader, "_run_term", record_leader)
    monkeypatch.setattr(leader, "load_state", disconnect_worker)
    async with run_idle_leader(deployment.config):
        assert list_states() in ([ConnectionState.UNRESPONSIVE], [ConnectionState.DISCONNECTED])
        await wait_until_async(lambda: list_states() == [ConnectionState.DISCONNECTED])
