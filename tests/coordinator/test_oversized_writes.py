"""A value or a transaction that is too large fails its own request or retrain, and never the leader's term."""

import base64

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.api import MAX_COLUMN_NAME_BYTES, ErrorCode
from detnewton.config.coordinator import MAX_MARKER_BYTES
from detnewton.errors import InputError
from detnewton.formats.reports import Outcome, RetrainState
from detnewton.nodes.coordinator import follow_up, leader, operations
from detnewton.nodes.coordinator import queue as limits
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.stored_state import read_queue
from detnewton.storage.consensus import store
from tests.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot
from tests.history.replicas import build_commit
from tests.support.waiting import wait_until_async


def build_text(length):
    """It is random, because stored values are compressed."""
    return base64.urlsafe_b64encode(np.random.default_rng(0).bytes(length)).decode()[:length]


async def check_term(term):
    """Assert that it can still write, and that its queue is the stored one."""
    await operations.preload_snapshot(term, "hour-9")
    stored = await read_queue(term.store)
    assert (stored.control, stored.records) == (term.queue.control, term.queue.records)


@pytest.mark.parametrize(
    ("method", "path", "fields", "name", "limit"),
    [
        ("PUT", "schedule", {}, "marker", MAX_MARKER_BYTES),
        *(
            ("POST", "retrains", {"snapshot": "hour-1"}, name, MAX_COLUMN_NAME_BYTES)
            for name in ("label", "weight", "offset")
        ),
    ],
)
async def test_oversized_request_does_not_end_the_term(deployment, method, path, fields, name, limit):
    async with run_idle_leader(deployment.config) as term:
        for value in (build_text(limit + 1), "é" * limit, build_text(1_060_000), build_text(2_000_000)):
            with pytest.raises(InputError, match=f"{name} must have at most {limit} bytes"):
                await deployment.send_write(method, path, fields | {name: value})
        await deployment.send_write(method, path, fields | {name: build_text(limit)})
        await check_term(term)


async def test_oversized_transaction_fails_its_request(deployment, monkeypatch):
    for hour in (1, 2):
        deployment.write_snapshot(f"hour-{hour}")
    monkeypatch.setattr(store, "MAX_TRANSACTION_BYTES", 20_000)
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await submit_snapshot(term, deployment, "hour-1")
        with pytest.raises(InputError, match="too large to be stored"):
            await deployment.send_write("POST", "retrains", {"snapshot": "hour-2", "exclude": [build_text(40_000)]})
        assert term.queue.control.runnable_ids == [retrain_id]
        await check_term(term)


async def test_oversized_transaction_fails_its_waiting_retrain(deployment, monkeypatch):
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await submit_snapshot(term, deployment, "hour-1", exclude=(build_text(40_000),))
        monkeypatch.setattr(store, "MAX_TRANSACTION_BYTES", 20_000)
        deployment.write_snapshot("hour-1")
        await wait_until_async(lambda: term.queue.records[retrain_id].is_finished)
        assert "too large to be stored" in term.queue.records[retrain_id].reason
        await check_term(term)


@pytest.mark.parametrize("has_version", [False, True])
async def test_oversized_outcome_fails_its_retrain(deployment, has_version):
    deployment.write_snapshot("hour-1")
    outcome = Outcome(state=RetrainState.REJECTED, reason="", shard_errors={"part": build_text(2_500_000)})
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await submit_snapshot(term, deployment, "hour-1")
        record = term.queue.records[retrain_id]
        with pytest.raises(ApiError) as error:
            if has_version:
                async with term.lock_queue():
                    await term.save_commit(replace(build_commit(1, retrain_id=retrain_id), outcome=outcome), 0.0)
            else:
                await term.finish_retrain(record, outcome)
        await leader._fail_retrain(term, record, error.value)
        assert "too large to be stored" in term.queue.records[retrain_id].reason
        await check_term(term)


async def test_oversized_transaction_fails_its_revert(deployment, monkeypatch):
    async with run_idle_leader(deployment.config) as term:
        for hour in (1, 2):
            deployment.write_snapshot(f"hour-{hour}")
            await submit_snapshot(term, deployment, f"hour-{hour}")
            await publish_active_retrain(term)
        with monkeypatch.context() as patch, pytest.raises(ApiError) as error:
            patch.setattr(store, "MAX_TRANSACTION_BYTES", 400)
            await operations.revert_model(term, 1, term.queue.control.revision)
        assert (error.value.code, await term.read_head_version()) == (ErrorCode.TOO_LARGE, 2)
        await check_term(term)


async def test_oversized_automatic_follow_up_is_not_tried_again(deployment, monkeypatch):
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await submit_snapshot(term, deployment, "hour-1")
        await publish_active_retrain(term, coverage=0.95)
        assert len(await follow_up.list_partial_retrains(term, 600)) == 1
        monkeypatch.setattr(limits, "MAX_INPUT_BYTES", 10)
        assert await follow_up.submit_follow_up(term, retrain_id) is None
        assert await follow_up.list_partial_retrains(term, 600) == []
        await check_term(term)
