"""A write that finds its effect in place is not undone by one that was sent before it."""

import shutil

import pytest

from detnewton.control.commands import FailAttempt, PreloadSnapshot
from detnewton.control.errors import ApiError
from detnewton.formats.reports import Outcome, RetrainState
from detnewton.nodes.coordinator.leadership import operations
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import (
    list_running_ids,
    publish_active_retrain,
    run_idle_leader,
    submit_snapshot,
)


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
    await operations.revert_model(term, 2, first_revision := term.state.revision)
    revision = term.state.revision
    await operations.revert_model(term, 2, first_revision)
    assert term.state.revision == revision
    assert (await operations.revert_model(term, 2, revision)).version == 4
    with expect_refusal():
        await operations.revert_model(term, 1, revision)
    with expect_refusal():
        await submit_snapshot(term, deployment, "hour-3", allows_older=True, revision=revision, l2=0.1)
    assert (await operations.revert_model(term, 1, term.state.revision)).version == 5


async def test_repeated_request_for_the_model_in_service_outranks_earlier_writes(term, deployment):
    revision = term.state.revision
    await submit_snapshot(term, deployment, "hour-3")
    with expect_refusal():
        await submit_snapshot(term, deployment, "hour-1", allows_older=True, revision=revision)
    with expect_refusal():
        await submit_snapshot(term, deployment, "hour-3", revision=revision, l2=0.1)
    with expect_refusal():
        await operations.revert_model(term, 1, revision)
    deployment.write_snapshot("hour-4")
    assert [await submit_snapshot(term, deployment, "hour-4", revision=revision)] == list_running_ids(term)


async def test_repeated_request_outranks_an_earlier_cancellation_before_and_after_its_listing(term, deployment):
    first_revision = term.state.revision
    retrain_id = await submit_snapshot(term, deployment, "hour-4")
    revision = term.state.revision
    await submit_snapshot(term, deployment, "hour-4", revision=first_revision)
    assert term.state.revision == revision
    await submit_snapshot(term, deployment, "hour-4")
    with expect_refusal():
        await operations.cancel_retrain(term, retrain_id, revision)
    deployment.write_snapshot("hour-4")
    await wait_until_async(lambda: list_running_ids(term))
    with expect_refusal():
        await operations.cancel_retrain(term, retrain_id, revision)


async def test_repeated_cancellation_outranks_an_earlier_resubmission(term, deployment):
    retrain_id = await submit_snapshot(term, deployment, "hour-4")
    for _ in range(2):
        await operations.cancel_retrain(term, retrain_id, revision := term.state.revision)
    with expect_refusal():
        await submit_snapshot(term, deployment, "hour-4", revision=revision)


async def test_cancellation_of_a_failed_retrain_outranks_an_earlier_resubmission(term, deployment):
    retrain_id = await submit_snapshot(term, deployment, "hour-3", l2=0.1)
    await term.execute_command(FailAttempt(retrain_id, 1, Outcome(state=RetrainState.FAILED, reason="no convergence")))
    await operations.cancel_retrain(term, retrain_id, revision := term.state.revision)
    with expect_refusal():
        await submit_snapshot(term, deployment, "hour-3", revision=revision, l2=0.1)
    assert [await submit_snapshot(term, deployment, "hour-3", l2=0.1)] == list_running_ids(term)


async def test_cancellation_of_a_failed_retrain_does_not_refuse_another_snapshot(term, deployment):
    retrain_id = await submit_snapshot(term, deployment, "hour-3", l2=0.1)
    await term.execute_command(FailAttempt(retrain_id, 1, Outcome(state=RetrainState.FAILED, reason="no convergence")))
    await operations.cancel_retrain(term, retrain_id, revision := term.state.revision)
    deployment.write_snapshot("hour-4")
    assert [await submit_snapshot(term, deployment, "hour-4", revision=revision)] == list_running_ids(term)


async def test_repeated_preload_outranks_an_earlier_one(term):
    for _ in range(2):
        await term.execute_command(PreloadSnapshot("hour-5", revision=(revision := term.state.revision)))
    with expect_refusal():
        await term.execute_command(PreloadSnapshot("hour-4", revision=revision))


async def test_delayed_override_does_not_publish_a_later_attempt(term, deployment, tmp_path):
    async def reject_snapshot():
        shutil.rmtree(tmp_path / "data/hour-4", ignore_errors=True)
        retrain_id = await submit_snapshot(term, deployment, "hour-4")
        deployment.write_snapshot("hour-4")
        await wait_until_async(lambda: list_running_ids(term))
        await publish_active_retrain(term, RetrainState.REJECTED)
        return retrain_id

    retrain_id, revision = await reject_snapshot(), term.state.revision
    assert await reject_snapshot() == retrain_id
    for delayed_revision in (revision, None):
        with expect_refusal():
            await operations.override_gate(term, retrain_id, delayed_revision)
    assert (await operations.override_gate(term, retrain_id, term.state.revision)).source_version == 5
