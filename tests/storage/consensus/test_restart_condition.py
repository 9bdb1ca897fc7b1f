"""When a voter without a Raft leader stops, so that its disk can be compared with those of waiting replicas."""

from unittest.mock import AsyncMock, Mock

import pytest

from detnewton.config.consensus import ConsensusTimeouts
from detnewton.storage.consensus.recovery import runner
from detnewton.storage.consensus.recovery.messages import Phase, Report


async def count_polls_until_stop(monkeypatch, peer_phase, leaderless_poll_count):
    """Of four replicas, `c` is dead and the added `d` is not yet one of etcd's voters. Return None without a stop."""

    async def collect_reports():
        if peers.collect_reports.call_count > 100:
            raise InterruptedError
        has_quorum = peers.collect_reports.call_count > leaderless_poll_count
        return {"b": Report("b", "b1", peer_phase, has_quorum=has_quorum), "d": Report("d", "d1", Phase.WAITING)}

    monkeypatch.setattr(runner, "asyncio", Mock(sleep=AsyncMock()))
    peers = Mock(collect_reports=AsyncMock(side_effect=collect_reports), membership=Mock(majority=3))
    state = Mock(problem=None, report=Report("a", "a1", Phase.VOTING))
    timeouts = ConsensusTimeouts(raft_election=0.5, unresponsive_member=10)
    member_runner = Mock(_timeouts=timeouts, _peers=peers, _state=state, _store=Mock(voter_count=3))
    with pytest.raises((runner.MemberError, InterruptedError)) as raised:
        await runner.MemberRunner._wait_for_cluster_restart(member_runner)
    return peers.collect_reports.call_count if raised.type is runner.MemberError else None


@pytest.mark.parametrize(
    ("peer_phase", "leaderless_poll_count", "expected"),
    [(Phase.VOTING, 4, None), (Phase.VOTING, 100, 21), (Phase.WAITING, 100, 1)],
    ids=["election", "no_election", "minority"],
)
async def test_majority_of_the_voters_may_finish_its_election_during_a_growth(
    monkeypatch, peer_phase, leaderless_poll_count, expected
):
    assert await count_polls_until_stop(monkeypatch, peer_phase, leaderless_poll_count) == expected
