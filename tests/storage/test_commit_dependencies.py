"""A retrain's commits are saved although other models' commits let every earlier record expire between them."""

from msgspec.structs import replace

from testing.waiting import wait_until_async
from tests.storage.replicas import EXPIRING, FENCE, build_commit
from tests.training.datasets import generate_hour
from tests.training.faults import LateReplies
from tests.training.simulation import Simulation

HOURS = [generate_hour(hour, shard_count=20, rows_per_shard=2000, feature_count=6) for hour in range(2)]


async def append_and_expire(replica, commit, **options):
    version = await replica.log.get_next_version()
    await replica.log.append_commit(replace(commit, model=replace(commit.model, version=version)), FENCE, **options)
    await replica.log.append_commit(build_commit(version + 1), FENCE, model_name="other")
    await wait_until_async(lambda: not replica.index.blobs.has_blob(commit.record_digest))


async def test_renewal_is_saved_after_the_published_round_has_expired(start_replicas):
    [replica] = await start_replicas(1, **EXPIRING)
    result = Simulation().run_retrain(HOURS[0], faults=LateReplies(list(HOURS[0])[:1], 1.0))
    for commit in (*result.commits, result.renewal):
        await append_and_expire(replica, commit)
    state = (await replica.log.confirm_head()).get_state("default")
    assert state.published_checkpoint.digest == result.renewal.checkpoint_digest


async def test_candidate_is_saved_after_a_publication_has_replaced_its_reference(start_replicas):
    [replica] = await start_replicas(1, **EXPIRING)
    simulation = Simulation()
    first = simulation.run_retrain(HOURS[0])
    candidate = simulation.run_retrain(HOURS[1])
    assert first.renewal.reference_digest in candidate.commits[0].dependency_digests
    for commit in (*first.commits, first.renewal, *Simulation().run_retrain(HOURS[1]).commits):
        await append_and_expire(replica, commit)
    for commit in candidate.commits:
        await append_and_expire(replica, commit, is_candidate=True)
    state = (await replica.log.confirm_head()).get_state("default")
    assert state.candidate_checkpoint.digest == candidate.commits[-1].checkpoint_digest
