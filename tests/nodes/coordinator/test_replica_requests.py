"""The revision of `PUT /v1/replicas`, which it needs because a restore resets the generation."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from detnewton.api import ReplicaSetRequest
from detnewton.config.consensus import ReplicaConfig
from detnewton.control.errors import ApiError
from detnewton.control.state import ClusterState
from detnewton.nodes.coordinator.http.replicas import change_replicas
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.storage.consensus.membership import FIRST_GENERATION, Membership
from tests.control.world import CONFIG

REPLICAS = [ReplicaConfig(name, f"https://{name}:1", f"https://{name}:2") for name in "abc"]
RESTORE_REVISION = 1000


def create_term():
    state = ClusterState(revision=RESTORE_REVISION, minimum_revision=RESTORE_REVISION)
    return LeaderTerm(Mock(), Mock(), state, CONFIG, Mock(), Mock(), Mock())


async def send_request(revision, term=None):
    async def plan_change(*_):
        return None

    membership = SimpleNamespace(current=Membership(tuple(REPLICAS), FIRST_GENERATION))
    consensus = SimpleNamespace(reconfiguration=SimpleNamespace(plan_change=plan_change, membership=membership))
    config = SimpleNamespace(security=SimpleNamespace(tls=True))
    call = SimpleNamespace(
        replica=SimpleNamespace(consensus=consensus, config=config),
        query=SimpleNamespace(revision=revision),
        body=ReplicaSetRequest(REPLICAS, FIRST_GENERATION),
    )
    return await change_replicas(call, term or create_term())


async def test_revision_from_before_a_restore_is_refused():
    with pytest.raises(ApiError, match="restored"):
        await send_request(RESTORE_REVISION - 1)


@pytest.mark.parametrize("revision", [None, RESTORE_REVISION])
async def test_current_request_is_accepted(revision):
    assert (await send_request(revision)).status == 200


async def test_revision_of_a_commit_that_only_a_follower_has_seen_is_accepted():
    term = create_term()
    async with term.lock_writes():
        request = asyncio.create_task(send_request(RESTORE_REVISION + 1, term))
        await asyncio.sleep(0)
        term.state = ClusterState(revision=RESTORE_REVISION + 1, minimum_revision=RESTORE_REVISION)
    assert (await request).status == 200
