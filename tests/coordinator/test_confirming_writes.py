"""A write that finds its effect in place is not undone by one that was sent before it."""

import shutil

import pytest

from detnewton.formats.reports import Outcome, RetrainState
from detnewton.nodes.coordinator import operations
from detnewton.control.errors import ApiError
from tests.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot
from tests.support.waiting import wait_until_async


@pytest.fixture
async def term(deployment):
    """Hours 1 to 3 are published as versions 1 to 3."""
    async with run_idle_leader(deployment.config) as term:
        for hour in (1, 2, 3):
            deployment.write_snapshot(f"hour-{hour}")
            await submit_snapshot(term, deployment, f"hour-{hour}")
            await publish_active_retrain(term)
        yield term


def expect_refusal():
    return pytest.raises(ApiError, match="delayed copy")


async def test_repeated_revert_outranks_earlier_writes_and_its_own_copy_does_not(term, deployment):
    control = term.queue.control
    await operations.revert_model(term, 2, first_revision := control.revision)
    revision = control.revision
    await operations.revert_model(term, 2, first_revision)
    assert control.revision == revision
    assert (await operations.revert_model(term, 2, revision)).version == 4
    with expect_refusal():
        await operations.revert_model(term, 1, revision)
    with expect_refusal():
        await submit_snapshot(term, deployment, "hour-3", revision=revision, l2=0.1)
    assert (await operations.revert_model(term, 1, control.revision)).version == 5


async def test_repeated_request_for_the_model_in_service_outranks_earlier_writes(term, deployment):
    revision = term.queue.control.revision
    await submit_snapshot(term, deployment, "hour-3")
    with expect_refusal():
        await submit_snapshot(term, deployment, "hour-1", allows_older=True, revision=revision)
    with expect_refusal():
        await submit_snapshot(term, deployment, "hour-3", revision=revision, l2=0.1)
    with expect_refusal():
        await operations.revert_model(term, 1, revision)
    deployment.write_snapshot("hour-4")
    assert [await submit_snapshot(term, deployment, "hour-4", revision=revision)] == term.queue.control.runnable_ids


async def test_repeated_request_outranks_an_earlier_cancellation_under_any_id(term, deployment):
    first_revision = term.queue.control.revision
    retrain_id = await submit_snapshot(term, deployment, "hour-4")
    revision = term.queue.control.revision
    await submit_snapshot(term, deployment, "hour-4", revision=first_revision)
    assert term.queue.control.revision == revision
    await submit_snapshot(term, deployment, "hour-4")
    with expect_refusal():
        await operations.cancel_retrain(term, retrain_id, revision)
    deployment.write_snapshot("hour-4")
    await wait_until_async(term.queue.get_active)
    with expect_refusal():
        await operations.cancel_retrain(term, retrain_id, revision)


async def test_repeated_cancellation_outranks_an_earlier_resubmission(term, deployment):
    retrain_id = await submit_snapshot(term, deployment, "hour-4")
    for _ in range(2):
        await operations.cancel_retrain(term, retrain_id, revision := term.queue.control.revision)
    with expect_refusal():
        await submit_snapshot(term, deployment, "hour-4", revision=revision)


async def test_cancellation_of_a_failed_retrain_outranks_an_earlier_resubmission(term, deployment):
    retrain_id = await submit_snapshot(term, deployment, "hour-3", l2=0.1)
    await term.finish_retrain(term.queue.get_active(), Outcome(state=RetrainState.FAILED, reason="no convergence"))
    await operations.cancel_retrain(term, retrain_id, revision := term.queue.control.revision)
    with expect_refusal():
        await submit_snapshot(term, deployment, "hour-3", revision=revision, l2=0.1)
    assert [await submit_snapshot(term, deployment, "hour-3", l2=0.1)] == term.queue.control.runnable_ids


async def test_cancellation_of_a_failed_retrain_does_not_refuse_another_snapshot(term, deployment):
    retrain_id = await submit_snapshot(term, deployment, "hour-3", l2=0.1)
    await term.finish_retrain(term.queue.get_active(), Outcome(state=RetrainState.FAILED, reason="no convergence"))
    await operations.cancel_retrain(term, retrain_id, revision := term.queue.control.revision)
    deployment.write_snapshot("hour-4")
    assert [await submit_snapshot(term, deployment, "hour-4", revision=revision)] == term.queue.control.runnable_ids


async def test_repeated_preload_outranks_an_earlier_one(term):
    for _ in range(2):
        await operations.preload_snapshot(term, "hour-5", revision := term.queue.control.revision)
    with expect_refusal():
        await operations.preload_snapshot(term, "hour-4", revision)


async def test_override_of_an_alias_does_not_publish_a_later_retrain(term, deployment, tmp_path):
    async def reject_snapshot():
        shutil.rmtree(tmp_path / "data/hour-4", ignore_errors=True)
        alias = await submit_snapshot(term, deployment, "hour-4")
        deployment.write_snapshot("hour-4")
        await wait_until_async(term.queue.get_active)
        await publish_active_retrain(term, RetrainState.REJECTED)
        return alias

    alias, revision = await reject_snapshot(), term.queue.control.revision
    assert await reject_snapshot() == alias
    for delayed_revision in (revision, None):
        with expect_refusal():
            await operations.override_gate(term, alias, delayed_revision)
    assert (await operations.override_gate(term, alias, term.queue.control.revision)).source_version == 5
