"""A forced recovery from an old store continues with the whole control state of the archive."""

from detnewton.control.documents import StateDecoder
from detnewton.control.state import Interruption
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.leadership import operations
from detnewton.nodes.coordinator.process import open_replica
from detnewton.storage.log.head import read_head
from tests.nodes.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot


async def test_outcomes_cancellations_and_resubmissions_are_recovered(deployment):
    for hour in range(1, 6):
        deployment.write_snapshot(f"hour-{hour}")
    async with run_idle_leader(deployment.config) as term:
        published_id = await submit_snapshot(term, deployment, "hour-1")
        candidate_ids = [await submit_snapshot(term, deployment, f"hour-{hour}", publish=False) for hour in (4, 5)]
    async with open_replica(deployment.config, "replica-0") as replica:
        old_head = await read_head(replica.consensus.store)
    async with run_idle_leader(deployment.config) as term:
        for candidate_id in candidate_ids:
            await operations.cancel_retrain(term, candidate_id, None)
        await publish_active_retrain(term)
        rejected_id = await submit_snapshot(term, deployment, "hour-2")
        await publish_active_retrain(term, RetrainState.REJECTED)
        await operations.cancel_retrain(term, await submit_snapshot(term, deployment, "hour-3"), None)
        resubmitted_id = await submit_snapshot(term, deployment, "hour-3")

    async with open_replica(deployment.config, "replica-0") as replica:
        await replica.consensus.store.transact([], [old_head.build_put()])
        await replica.history.catch_up(force=True)
        async with replica.history.open_log(replica.consensus.store) as log:
            await log.confirm_head()
            state = StateDecoder().decode_state(log.get_documents())
    assert state.retrains[published_id].attempt.state is RetrainState.PUBLISHED
    assert state.retrains[rejected_id].attempt.state is RetrainState.REJECTED
    for candidate_id in candidate_ids:
        assert state.retrains[candidate_id].attempt.interruption is Interruption.CANCELLED
    assert [retrain.id for retrain in state.list_unfinished()] == [resubmitted_id]
