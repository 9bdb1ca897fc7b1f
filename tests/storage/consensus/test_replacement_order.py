"""The order in which a change of the replica set adds and removes replicas."""

import itertools
from unittest.mock import AsyncMock, Mock, call

import pytest

from detnewton.config.consensus import ConsensusConfig, ReplicaConfig
from detnewton.storage.consensus.membership import Membership, MembershipTracker
from detnewton.storage.consensus.recovery.messages import Disk, Phase, Report
from detnewton.storage.consensus.recovery.reconfiguration import ChangeDelayedError, Reconfiguration


def build_replicas(names):
    return tuple(ReplicaConfig(name, f"https://{name}.test:1", f"https://{name}.test:2") for name in names)


def create_reconfiguration(membership, fetch_outside_report):
    peers = Mock(membership=membership, apply_moves=lambda item: item, fetch_outside_report=fetch_outside_report)
    peers.caller.name = "a"
    reconfiguration = Reconfiguration(None, peers, None, list, 1.0)
    reconfiguration._require_settled = reconfiguration._require_retired = AsyncMock()
    reconfiguration._require_configured = AsyncMock()
    return reconfiguration


@pytest.mark.parametrize("target_names", ["abcdf", "abcfg"])
async def test_healthy_replica_is_not_removed_before_a_new_one_runs(tmp_path, target_names):
    """Of five replicas, the dead `e` has been removed. No new replica answers."""
    membership = MembershipTracker(ConsensusConfig(build_replicas("abcde")), tmp_path)
    membership.adopt_membership(Membership(build_replicas("abcd"), 2, *build_replicas("e")))
    reconfiguration = create_reconfiguration(membership, AsyncMock(return_value=None))
    with pytest.raises(ChangeDelayedError, match="start replica f"):
        await reconfiguration.plan_change(build_replicas(target_names), ["e"])


@pytest.mark.parametrize(("initial_count", "target_count"), list(itertools.product((3, 5, 7), repeat=2)))
async def test_changes_keep_the_healthy_replicas_and_grow_only_after_the_last_removal(
    tmp_path, initial_count, target_count
):
    async def report_waiting(replica, sends_membership):
        return Report(replica.name, "", Phase.WAITING, Disk(None), stored_generation=membership.current.generation)

    initial_names = "abcdefg"[:initial_count]
    for kept_count in range(min(initial_count, target_count) + 1):
        for stopped_count in range(min(initial_count - kept_count, initial_count // 2) + 1):
            target = build_replicas((initial_names[:kept_count] + "tuvwxyz")[:target_count])
            stopped_names = set(initial_names[initial_count - stopped_count :])
            membership = MembershipTracker(ConsensusConfig(build_replicas(initial_names)), tmp_path)
            reconfiguration = create_reconfiguration(membership, report_waiting)
            while change := await reconfiguration.plan_change(target, stopped_names):
                names = set(change.list_names())
                assert len(names - stopped_names) >= min(initial_count - stopped_count, target_count)
                if not names.isdisjoint(initial_names[kept_count:]):
                    assert len(names) <= initial_count + 1
                membership.adopt_membership(change)
            assert set(membership.current.replicas) == set(target)


@pytest.mark.parametrize(("stored_generation", "expected_count"), [(0, 1), (1, 0)])
async def test_change_sends_the_membership_to_a_member_that_has_lost_it(tmp_path, stored_generation, expected_count):
    """The emptied `c` has the target's configuration, which names no other current member that it could ask."""
    membership = MembershipTracker(ConsensusConfig(replicas := build_replicas("abc")), tmp_path)
    membership.adopt_membership(Membership(replicas, 1))
    reports = {
        "b": Report("b", "", Phase.VOTING, has_quorum=True, stored_generation=1),
        "c": Report("c", "", Phase.WAITING, Disk(None), stored_generation=stored_generation),
    }
    peers = AsyncMock(membership=membership, urls=dict.fromkeys("bc"), apply_moves=lambda item: item)
    peers.collect_reports.return_value = reports
    with pytest.raises(ChangeDelayedError, match="replica c is not ready"):
        await Reconfiguration(AsyncMock(), peers, None, list, 1.0).plan_change(build_replicas("cde"), [])
    assert peers.fetch_outside_report.await_args_list == [call(replicas[2], sends_membership=True)] * expected_count
