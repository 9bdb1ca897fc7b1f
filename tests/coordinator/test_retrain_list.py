"""The list of retrains while they change."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

from msgspec.structs import replace

from detnewton.nodes.coordinator import operations, status, stored_state
from tests.coordinator.idle_leader import run_idle_leader, submit_snapshot


async def test_list_has_a_retrain_that_changes_its_id_between_two_reads(deployment, monkeypatch):
    async def read_records_after_replacement(*arguments):
        await operations.replace_retrain(term, first, successor)  # It has no effect once `first` is an alias.
        return await stored_state.read_records(*arguments)

    monkeypatch.setattr(status, "read_records", read_records_after_replacement)
    monkeypatch.setattr(status, "describe_retrain", lambda _replica, record, _live: record.id)
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        retrain = term.queue.submitted_inputs[await submit_snapshot(term, deployment, "hour-1")]
        first, successor = term.queue.get_active(), replace(retrain, spec=replace(retrain.spec, window_digest="other"))
        replica = SimpleNamespace(require_log=lambda: term.log, consensus=term, fetch_live_state=AsyncMock())
        retrain_ids = await status.read_recent_retrains(replica, 1)
    assert retrain_ids == [successor.spec.compute_id()]
