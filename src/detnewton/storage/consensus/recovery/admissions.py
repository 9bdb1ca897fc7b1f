"""Membership changes that a voter makes on behalf of a returning or a silent replica.

Of N replicas, at least N - 1 are voters, so that etcd's quorum exceeds every minority of all N. If a second replica
must leave the voters, a placeholder that never starts first stands in for the one that has not returned. With an
even N, the first does so too, which keeps etcd's quorum a majority of N. A placeholder can raise that quorum, so an
admission or an eviction waits until a majority of N runs voters.

An eviction replaces a replica's member by a placeholder that names the replica, and its next admission removes that.
The member may still run, and Raft counts it until its leader has applied the removal, which only the next membership
change proves. So a learner, the barrier, exists from before the removal until after it, and defers every confirmation.

etcd has no conditional membership change, and a removal can be delayed for any time. So the barrier names the member,
and any replica that removes the barrier removes that member first. A delayed removal then finds no such member. etcd
allows one learner, so no second eviction and no admission can begin in between.
"""

import asyncio
import itertools
import logging
import time
from collections.abc import Awaitable, Callable, Mapping

from detnewton.storage.consensus.etcd.comparison import DatabaseComparer
from detnewton.storage.consensus.etcd.gateway import Member, MemberList
from detnewton.storage.consensus.etcd.placeholders import (
    build_barrier_url,
    build_eviction_url,
    build_placeholder_url,
    parse_barrier_target,
)
from detnewton.storage.consensus.etcd.store import EtcdStore
from detnewton.storage.consensus.etcd.versions import find_cluster_conflict, parse_cluster_version
from detnewton.storage.consensus.recovery.messages import AdmissionRequest, LearnerAdmission, Phase, Report
from detnewton.storage.consensus.recovery.peers import PeerError, Peers

logger = logging.getLogger(__name__)

_RESERVATION_SECONDS = 1.0
"""How long an admitted replica keeps the learner slot before its report must show that it is learning."""


class Admissions:
    """Every step can be repeated, so a replica that crashes during its recovery starts again from `admit_learner`."""

    def __init__(self, store: EtcdStore, peers: Peers, comparer: DatabaseComparer) -> None:
        self._store = store
        self._comparer = comparer
        self._membership = peers.membership
        self._peers = peers
        self._lock = asyncio.Lock()
        self._admission_times: dict[str, float] = {}
        self._barrier_times: dict[int, float] = {}
        """By member id: the monotonic time at which `remove_abandoned_barrier` first saw the current barrier."""

    @property
    def _voter_capacity(self) -> int:
        """The odd number of voters whose quorum is a majority of the replicas, also after one of them is removed."""
        return 2 * self._membership.majority - 1

    async def admit_learner(self, request: AdmissionRequest) -> LearnerAdmission:
        """Remove the caller's former member, which is stopped, and add a learner with a new identifier."""
        name = request.caller.name
        if not await self._peers.follow_move(request.caller):
            raise PeerError(f"replica {name} is not configured, or is still running at another URL")
        async with self._lock:
            members = await self._call_cluster("list", {})
            cluster_version = parse_cluster_version(await self._store.gateway.get_cluster_version())
            if conflict := find_cluster_conflict(request.etcd_version, cluster_version):
                raise PeerError(conflict)
            if any(member.is_learner for member in members):
                await self._check_learner_slot(name)
            # The caller is about to discard its database for that of etcd's leader.
            await self._require_equal_database((await self._store.gateway.get_status()).leader)
            await self._require_current_request(request)
            former = [m for m in members if name in (m.name, m.evicted_name) or request.peer_url in m.peer_urls]
            self._require_no_removed_voter(members)
            if _count_voters(former) and _count_voters(members) < self._voter_capacity:
                self._require_running_majority(members, await self._peers.collect_reports())
            await self._vacate_voter(members, former)
            # etcd derives the identifier from the URL and the current second, so it refuses a quick repetition.
            members = await self._call_cluster("add", {"peerURLs": [request.peer_url], "isLearner": True})
            self._admission_times = {name: time.monotonic()}
        [learner] = [member for member in members if member.is_learner]
        # An initial member that has never started has no name. etcd matches the other members by URL.
        peer_urls = {member.name or f"{member.member_id:x}": member.peer_urls[0] for member in members}
        peer_urls[name] = peer_urls.pop(f"{learner.member_id:x}")
        return LearnerAdmission(self._peers.caller.name, learner.member_id, peer_urls)

    async def promote_learner(self, member_id: int) -> None:
        async with self._lock:
            await self._require_equal_database(member_id)
            await self._call_cluster("promote", {"ID": str(member_id)})

    async def evict_replica(self, name: str) -> None:
        """Replace the member of the silent replica `name`, unless another replica is rejoining."""
        async with self._lock:
            reports = await self._peers.collect_reports()
            members = await self._call_cluster("list", {})
            if name in reports or self._list_learning_names(reports) or any(m.evicted_name == name for m in members):
                return
            self._require_no_removed_voter(members)
            self._require_running_majority(members, reports)
            members = await self._vacate_voter(members, [])
            for member in [member for member in members if member.name == name]:
                members = await self._vacate_voter(await self._remove_behind_barrier(member.member_id), [])
            if _count_voters(members) < self._voter_capacity:
                await self._call_cluster("add", {"peerURLs": [build_eviction_url(name)]})
                logger.warning("evicted replica %s, which does not answer. It rejoins when it returns", name)

    async def commit_barrier(self) -> None:
        """Return once etcd's leader has applied every committed change. Until then, Raft accepts no other."""
        async with self._lock:
            await self._remove_behind_barrier(0)

    async def remove_abandoned_barrier(self, timeout_seconds: float) -> None:
        """Call periodically on every replica. The one that added a barrier may be paused while its member leads."""
        barriers, now = [member for member in await self._store.list_members() if member.is_barrier], time.monotonic()
        self._barrier_times = {item.member_id: self._barrier_times.get(item.member_id, now) for item in barriers}
        for barrier in barriers:
            if now - self._barrier_times[barrier.member_id] >= timeout_seconds:
                async with self._lock:
                    await self._remove_learner(barrier)

    async def _remove_behind_barrier(self, target_id: int) -> list[Member]:
        """Remove the voter `target_id`, whose member may be running."""
        url = build_barrier_url(target_id)
        members = await self._call_cluster("add", {"peerURLs": [url], "isLearner": True})
        barrier = next((member for member in members if url in member.peer_urls), None)
        return await self._remove_learner(barrier) if barrier else members

    async def _remove_learner(self, learner: Member) -> list[Member]:
        """If `learner` is a barrier, remove its target first."""
        target_id = parse_barrier_target(learner.peer_urls[0])
        members = await self._call_cluster("list", {}) if target_id else []
        while target := next((member for member in members if member.member_id == target_id), None):
            has_spare_voter = _count_voters(members) >= self._voter_capacity
            members = await (self._remove_member(target) if has_spare_voter else self._add_placeholder(members))
        return await self._remove_member(learner)

    async def restore_voter_count(self, require_membership: Callable[[], Awaitable[None]]) -> None:
        """Undo what concurrent changes have left: too few voters, or surplus ones."""
        members = await self._store.list_members()
        if _count_voters(members) < self._membership.replica_count - 1 or self._find_surplus_member(members):
            async with self._lock:
                members = await self._call_cluster("list", {})
                await require_membership()
                if (surplus := self._find_surplus_member(members)) and surplus.is_learner:
                    await self._remove_learner(surplus)
                elif surplus:
                    await self._remove_behind_barrier(surplus.member_id)
                await self._add_placeholders(self._membership.replica_count - 1)

    def _find_surplus_member(self, members: list[Member]) -> Member | None:
        names = {member.name for member in members}
        surplus = [member for member in members if member.evicted_name in names or member.is_barrier]
        surplus += self._list_removed_members(members)
        if _count_voters(members) > self._membership.replica_count:
            surplus += [member for member in members if member.is_placeholder and not member.evicted_name]
        return next(iter(surplus), None)

    def _list_removed_members(self, members: list[Member]) -> list[Member]:
        known_names = {"", *self._membership.current.list_names()}
        return [member for member in members if (member.evicted_name or member.name) not in known_names]

    def _require_no_removed_voter(self, members: list[Member]) -> None:
        """With one voter fewer, a quorum that includes a removed replica would be no majority of the remaining ones."""
        if self._list_removed_members(members):
            raise PeerError("etcd has not removed the member of a removed replica yet")

    async def _vacate_voter(self, members: list[Member], former_members: list[Member]) -> list[Member]:
        """Remove any learner and `former_members`, and leave room for one voter."""
        for member in [member for member in members if member.is_learner]:
            members = await self._remove_learner(member)
        remaining_ids = {member.member_id for member in members}
        for member in [member for member in former_members if member.member_id in remaining_ids]:
            await self._add_placeholders(self._voter_capacity)
            members = await self._remove_member(member)
        for member in [member for member in members if member.is_placeholder and not member.evicted_name]:
            if _count_voters(members) >= self._voter_capacity:
                members = await self._remove_member(member)
        return members

    async def _add_placeholders(self, voter_count: int) -> None:
        members = await self._call_cluster("list", {})
        while _count_voters(members) < voter_count:
            members = await self._add_placeholder(members)

    async def _add_placeholder(self, members: list[Member]) -> list[Member]:
        """Concurrent callers choose the same URL, which etcd accepts only once."""
        urls = map(build_placeholder_url, itertools.count())
        url = next(url for url in urls if not any(url in member.peer_urls for member in members))
        return await self._call_cluster("add", {"peerURLs": [url]})

    async def _remove_member(self, member: Member) -> list[Member]:
        return await self._call_cluster("remove", {"ID": str(member.member_id)})

    async def _require_current_request(self, request: AdmissionRequest) -> None:
        """A request can be delayed until its caller votes again. A stopped replica has no member to lose."""
        name = request.caller.name
        if report := await self._peers.fetch_report(name):
            is_current = report.incarnation == request.incarnation
        else:
            is_current = await self._peers.is_refusing_connections(name)
        if not is_current:
            raise PeerError(f"replica {name} has not confirmed that it still waits for this admission")

    def _require_running_majority(self, members: list[Member], reports: Mapping[str, Report]) -> None:
        names = {self._peers.caller.name, *(name for name, report in reports.items() if not report.is_stopped)}
        if _count_voters([member for member in members if member.name in names]) < self._membership.majority:
            raise PeerError(f"fewer than {self._membership.majority} voters run: another replica must join first")

    async def _require_equal_database(self, member_id: int) -> None:
        if not (comparison := await self._comparer.compare_databases([member_id])).is_confirmed:
            raise PeerError(comparison.describe_failure())

    async def _check_learner_slot(self, name: str) -> None:
        """etcd allows one learner. It is removed only if its replica has stopped learning."""
        others = self._list_learning_names({}) - {name}
        if others := others or self._list_learning_names(await self._peers.collect_reports()) - {name}:
            raise PeerError(f"replica {others.pop()} is catching up first")

    def _list_learning_names(self, reports: Mapping[str, Report]) -> set[str]:
        now = time.monotonic()
        admitted = {name for name, since in self._admission_times.items() if now - since < _RESERVATION_SECONDS}
        return admitted | {name for name, report in reports.items() if report.phase is Phase.LEARNING}

    async def _call_cluster(self, method: str, body: dict[str, object]) -> list[Member]:
        # The list must be current. And Raft silently drops a change until its leader has applied the previous one.
        await self._store.confirm_quorum()
        request = self._store.gateway.call_method(f"cluster/member/{method}", body, MemberList)
        return (await self._store.submit_proposal(request)).members


def _count_voters(members: list[Member]) -> int:
    return sum(not member.is_learner for member in members)
