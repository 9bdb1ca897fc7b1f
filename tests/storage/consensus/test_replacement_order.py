"""The order in which a change of the replica set adds and removes replicas."""

from unittest.mock import AsyncMock, Mock

import pytest

from detnewton.config.consensus import ConsensusConfig, ReplicaConfig
from detnewton.storage.consensus.membership import Membership, MembershipTracker
from detnewton.storage.consensus.recovery.reconfiguration import ChangeDelayedError, Reconfiguration
from testing.known_issues import check_expectation, expect_known_issue


def build_replicas(names):
    return tuple(ReplicaConfig(name, f"https://{name}.test:1", f"https://{name}.test:2") for name in names)


@pytest.mark.parametrize(
    "target_names", ["abcdf", pytest.param("abcfg", marks=expect_known_issue("the four replicas count as a growth"))]
)
async def test_healthy_replica_is_not_removed_before_a_new_one_runs(tmp_path, target_names):
    """Of five replicas, the dead `e` has been removed. No new replica answers."""
    membership = MembershipTracker(ConsensusConfig(build_replicas("abcde")), tmp_path)
    membership.adopt_membership(Membership(build_replicas("abcd"), 2, *build_replicas("e")))
    peers = Mock(
        membership=membership, apply_moves=lambda item: item, fetch_outside_report=AsyncMock(return_value=None)
    )
    peers.caller.name = "a"
    reconfiguration = Reconfiguration(None, peers, None, list, 1.0)
    reconfiguration._require_settled = reconfiguration._require_retired = AsyncMock()
    reconfiguration._require_configured = AsyncMock()
    with pytest.raises(ChangeDelayedError, match="start replica f"):
        change = await reconfiguration.plan_change(build_replicas(target_names), ["e"])
        check_expectation(change.removed_replica is None, change.list_names())
