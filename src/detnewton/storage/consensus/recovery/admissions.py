"""Membership changes that a voter makes on behalf of a returning replica."""

import asyncio
import time

from detnewton.storage.consensus.etcd.gateway import Member, MemberList
from detnewton.storage.consensus.etcd.store import EtcdStore
from detnewton.storage.consensus.etcd.versions import find_cluster_conflict, parse_cluster_version
from detnewton.storage.consensus.recovery.messages import AdmissionRequest, LearnerAdmission, Phase
from detnewton.storage.consensus.recovery.peers import PeerError, Peers

_RESERVATION_SECONDS = 1.0
"""How long an admitted replica keeps the learner slot before its report must show that it is learning."""


class Admissions:
    """Every step can be repeated, so a replica that crashes during its recovery starts again from `admit_learner`."""

    def __init__(self, store: EtcdStore, peers: Peers) -> None:
        self._store = store
        self._peers = peers
        self._lock = asyncio.Lock()
        self._admission_times: dict[str, float] = {}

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
            for member in members:
                if member.is_learner or member.name == name or request.peer_url in member.peer_urls:
                    await self._call_cluster("remove", {"ID": str(member.member_id)})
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
            await self._call_cluster("promote", {"ID": str(member_id)})

    async def _check_learner_slot(self, name: str) -> None:
        """etcd allows one learner. It is evicted only if its replica has stopped learning."""
        now = time.monotonic()
        learners = {other for other, since in self._admission_times.items() if now - since < _RESERVATION_SECONDS}
        if not learners - {name}:
            reports = await self._peers.collect_reports()
            learners = {other for other, report in reports.items() if report.phase is Phase.LEARNING}
        if others := learners - {name}:
            raise PeerError(f"replica {others.pop()} is catching up first")

    async def _call_cluster(self, method: str, body: dict[str, object]) -> list[Member]:
        # The list must be current. And Raft silently drops a change until its leader has applied the previous one.
        await self._store.confirm_quorum()
        request = self._store.gateway.call_method(f"cluster/member/{method}", body, MemberList)
        return (await self._store.submit_proposal(request)).members
