"""A large value is refused or saved, and never ends the leader's term."""

import base64

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.api import MAX_COLUMN_NAME_BYTES
from detnewton.config.coordinator import MAX_MARKER_BYTES
from detnewton.control.commands import PreloadSnapshot
from detnewton.control.documents import StateDecoder
from detnewton.errors import InputError
from detnewton.formats.reports import Outcome, RetrainState
from detnewton.storage.consensus import store
from tests.nodes.coordinator.idle_leader import run_idle_leader, submit_snapshot
from tests.storage.replicas import build_commit


def build_text(length):
    """It is random, because stored values are compressed."""
    return base64.urlsafe_b64encode(np.random.default_rng(0).bytes(length)).decode()[:length]


async def check_term(term):
    """Assert that it can still write, and that its state is the stored one."""
    await term.execute_command(PreloadSnapshot("hour-9"))
    async with term.lock_writes():
        assert StateDecoder().decode_state(term.log.get_documents()) == term.state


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


async def test_outcome_above_the_limit_of_a_store_transaction_is_saved(deployment):
    deployment.write_snapshot("hour-1")
    errors = {"part": build_text(2 * store.MAX_TRANSACTION_BYTES)}
    outcome = Outcome(state=RetrainState.REJECTED, reason="", shard_errors=errors)
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await submit_snapshot(term, deployment, "hour-1")
        commit = replace(build_commit(1, retrain_id=retrain_id), outcome=outcome)
        async with term.lock_writes():
            await term.save_commit(term.state.retrains[retrain_id], commit, 0.0)
        assert term.state.retrains[retrain_id].attempt.state is RetrainState.REJECTED
        await check_term(term)
