"""`PUT /v1/replicas` after a restore, which resets the generation."""

from types import SimpleNamespace

import pytest

from detnewton.api import ReplicaSetRequest
from detnewton.config.consensus import ReplicaConfig
from detnewton.control.errors import ApiError
from detnewton.control.state import ClusterState
from detnewton.nodes.coordinator.http.replicas import change_replicas
from detnewton.storage.consensus.membership import FIRST_GENERATION, Membership

REPLICAS = [ReplicaConfig(name, f"https://{name}:1", f"https://{name}:2") for name in "abc"]
RESTORE_REVISION = 1000


async def send_request(revision):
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
    state = ClusterState(revision=RESTORE_REVISION, minimum_revision=RESTORE_REVISION)
    return await change_replicas(call, SimpleNamespace(state=state, config=config))


async def test_revision_from_before_a_restore_is_refused():
    with pytest.raises(ApiError, match="restored"):
        await send_request(RESTORE_REVISION - 1)


@pytest.mark.parametrize("revision", [None, RESTORE_REVISION])
async def test_current_request_is_accepted(revision):
    assert (await send_request(revision)).status == 200
