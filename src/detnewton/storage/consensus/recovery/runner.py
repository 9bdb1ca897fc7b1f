"""One run of the etcd member: its start, its promotion if it is a learner, and its monitoring until it fails."""

import asyncio
import hashlib
import itertools
from contextlib import suppress
from typing import NoReturn

from detnewton.concurrency.tasks import run_in_background, wait_for_event, wait_for_first
from detnewton.config.consensus import ConsensusConfig, compute_majority
from detnewton.errors import DetnewtonError
from detnewton.storage.consensus.etcd.comparison import DatabaseComparer, DatabaseComparison
from detnewton.storage.consensus.etcd.gateway import GatewayError, MemberList, MemberStatus
from detnewton.storage.consensus.etcd.member import EtcdMember, InitialCluster, MemberProcess, lacks_space
from detnewton.storage.consensus.etcd.store import COPY_PROBLEM, EtcdStore
from detnewton.storage.consensus.etcd.wal import create_empty_log
from detnewton.storage.consensus.recovery.messages import LearnerAdmission, Phase, PromotionRequest
from detnewton.storage.consensus.recovery.peers import PeerError, Peers
from detnewton.storage.consensus.recovery.planning import Bootstrap, Resume, must_stop_for_restart
from detnewton.storage.consensus.recovery.state import MemberState
from detnewton.storage.consensus.store import StoreError, StoreUnavailableError

Start = Bootstrap | Resume | LearnerAdmission

_POLL_INTERVAL = 0.005
_LEARNER_TIMEOUT_FACTOR = 6
"""A learner downloads the whole database, so it gets this multiple of the timeout of other starts."""
_DIFFERENCE_LIMIT = 2
"""One comparison can overlap a compaction."""
_COPY_COMPARISON_LIMIT = 300
"""Each comparison appends to the log, and the start rule needs the copy to remain the member's last snapshot."""


class MemberError(DetnewtonError):
    """The member failed, or must be stopped."""


class _StalledLearnerError(Exception):
    """The learner's snapshot covered its own announcement. etcd repeats that after 6 s, or at once when restarted."""


class MemberRunner:
    def __init__(
        self,
        config: ConsensusConfig,
        member: EtcdMember,
        store: EtcdStore,
        peers: Peers,
        state: MemberState,
        comparer: DatabaseComparer,
    ) -> None:
        self._comparer = comparer
        self._config = config
        self._timeouts = config.timeouts
        self._member = member
        self._store = store
        self._peers = peers
        self._state = state
        self._process: MemberProcess | None = None
        self._copy_arrival = asyncio.Event()
        membership = peers.membership
        membership.listeners.append(lambda: member.boot_record.record_generation(membership.current.generation))

    async def run_member(self, start: Start) -> NoReturn:
        """Raises, with the member stopped, when it fails or its log is needed for a restart of the cluster."""
        if isinstance(start, LearnerAdmission):
            self._state.update_report(phase=Phase.LEARNING, disk=None)
        else:
            self._state.update_report(phase=Phase.STARTING)
        empty_log = start.empty_log if isinstance(start, Resume) else None
        if (initial_cluster := self._get_initial_cluster(start)) or empty_log:
            self._state.voter_status = self._state.defect = self._state.start_failure = None
            await asyncio.to_thread(self._member.delete_data)
            if empty_log:
                directory = self._member.data_directory
                await asyncio.to_thread(create_empty_log, directory, empty_log.cluster_id, empty_log.member_id)
        elif isinstance(start, Resume) and start.accepts_copy:
            self._member.database_origin.stop_tracking()
        else:
            self._member.database_origin.start_tracking()
        self._store.corruption = None
        try:
            with suppress(_StalledLearnerError):
                await self._run_process(start, initial_cluster)
            await self._run_process(start, None)
        finally:
            self._state.begin_incarnation(Phase.PREPARING)

    async def transfer_leadership(self) -> None:
        """Call before a clean shutdown. Does nothing unless the member leads Raft."""
        if self._process and self._state.is_raft_leader:
            await self._process.stop_gracefully(self._timeouts.raft_election)

    async def _run_process(self, start: Start, initial_cluster: InitialCluster | None) -> NoReturn:
        self._state.set_problem(
            "catching up as a learner" if isinstance(start, LearnerAdmission) else "waiting for a quorum"
        )
        async with (
            self._member.run_process(initial_cluster) as process,
            run_in_background(self._comparer.wait_for_local_member()) as opening,
        ):
            self._process = process
            try:
                await wait_for_first(
                    process.exited.wait(),
                    self._start_and_monitor(start, is_first_process=initial_cluster is not None),
                    self._wait_for_cluster_restart(),
                )
            finally:
                self._state.update_report(has_quorum=False)
                self._state.set_problem("stopping")
                self._record_defect(start, process, has_opened=opening.done())
        raise MemberError(process.describe_exit())

    def _record_defect(self, start: Start, process: MemberProcess, has_opened: bool) -> None:
        """A failed start shows a defect only if the same happened before a successful trial without the data."""
        state = self._state
        if self._store.corruption:
            state.defect = self._store.corruption
        elif (
            isinstance(start, Resume)
            and state.report.phase is Phase.STARTING
            and (process.has_failed or not has_opened)
        ):
            failure = process.describe_exit() if process.exited.is_set() else "etcd hangs while it opens its data"
            if state.has_passed_trial and not lacks_space(failure):
                state.defect = failure
            else:
                state.start_failure = failure
        state.has_passed_trial = False

    def _get_initial_cluster(self, start: Start) -> InitialCluster | None:
        if isinstance(start, Resume):
            return None
        if isinstance(start, LearnerAdmission):
            return InitialCluster(start.peer_urls)
        token = hashlib.sha256("".join(sorted(start.initial_members.values())).encode()).hexdigest()
        replicas = (*self._peers.membership.current.replicas, *self._config.replicas)
        return InitialCluster(
            {r.name: str(r.etcd_peer_url) for r in replicas if r.name in start.initial_members}, token
        )

    async def _start_and_monitor(self, start: Start, is_first_process: bool) -> NoReturn:
        factor = _LEARNER_TIMEOUT_FACTOR if isinstance(start, LearnerAdmission) else 1
        timeout_seconds = factor * self._timeouts.unresponsive_member
        try:
            async with asyncio.timeout(timeout_seconds):
                if isinstance(start, LearnerAdmission):
                    if is_first_process:
                        await wait_for_first(self._wait_until_serving(), self._detect_stalled_learner())
                    await self._request_promotion(start)
                elif isinstance(start, Bootstrap):
                    await self._announce_initial_members(start)
                await self._wait_for_quorum()
                cluster_id = (await self._wait_until_serving()).header.cluster_id
        except TimeoutError:
            raise MemberError(f"the etcd member did not reach a quorum within {timeout_seconds} s") from None
        async with self._store.record_values():
            await self._verify_database(start.witness_names if isinstance(start, Resume) else frozenset())
            await asyncio.to_thread(self._member.record_data_release)
            self._member.boot_record.record_quorum(cluster_id, self._peers.membership.current.generation)
            self._state.update_report(phase=Phase.VOTING, disk=None, has_quorum=True, is_unconfirmed=False)
            await wait_for_first(self._monitor_member(), self._monitor_database())

    async def _confirm_database(self, witness_names: frozenset[str] = frozenset()) -> DatabaseComparison:
        """Compare the database, and treat it as the member's own if it is confirmed."""
        origin = self._member.database_origin
        if needs_link := not origin.is_own():
            origin.link_candidate()
        comparison = await self._comparer.compare_databases(witness_names=witness_names)
        if comparison.is_confirmed and needs_link:
            origin.adopt_candidate()
        return comparison

    async def _verify_database(self, witness_names: frozenset[str]) -> None:
        """Return once a majority of the configured replicas has the same database."""
        if self._store.corruption:
            raise MemberError(self._store.corruption)
        try:
            async with asyncio.timeout(self._timeouts.unresponsive_member):
                while True:
                    await self._update_peer_url()
                    with suppress(StoreError):
                        if (comparison := await self._confirm_database(witness_names)).is_confirmed:
                            return
                        if len(comparison.differing_names) >= self._peers.membership.majority:
                            raise MemberError(comparison.describe_failure())
                        self._state.update_report(is_unconfirmed=True)
                        self._state.set_problem(comparison.describe_failure())
                    # Logs that are at rest are equal, which lets further members start.
                    await asyncio.sleep(self._timeouts.raft_election)
        except TimeoutError:
            raise MemberError(f"the etcd member was not verified: {self._state.problem}") from None

    async def _update_peer_url(self) -> None:
        """A member that resumes at a new address still has its former URL, at which the others ask for its hash.

        Raft drops a change while that of another moved member is pending. etcd refuses a URL that another member has.
        """
        peer_urls = [self._member.peer_url]
        for _ in range(self._peers.membership.majority):
            with suppress(StoreError):
                status, members = await self._probe_member(), await self._store.list_members()
                own = next((item for item in members if status and item.member_id == status.header.member_id), None)
                if own is None or own.peer_urls == peer_urls:
                    return
                body: dict[str, object] = {"ID": str(own.member_id), "peerURLs": peer_urls}
                request = self._store.gateway.call_method("cluster/member/update", body, MemberList)
                await self._store.submit_proposal(request)

    async def _monitor_database(self) -> NoReturn:
        """Stop a member whose database differs from another's, unless a majority confirms it.

        A hash that could not be fetched shows nothing about the database, so it stops no member that serves.
        """
        difference_count = copy_comparison_count = 0
        while True:
            is_suspect = difference_count > 0 or copy_comparison_count > 0
            interval = self._timeouts.raft_election if is_suspect else self._timeouts.unresponsive_member / 2
            await wait_for_event(self._copy_arrival, interval)
            self._copy_arrival.clear()
            try:
                comparison = await self._confirm_database()
            except StoreError:
                continue
            if comparison.differing_names:
                with suppress(StoreUnavailableError):  # A corrupt value is recorded, and ends `_monitor_member`.
                    await self._store.verify_checksums()
            if comparison.is_confirmed:
                difference_count = copy_comparison_count = 0
                continue
            difference_count += bool(comparison.differing_names)
            # A copy serves nothing, and waits long: a restart would end its continuity, and need every replica.
            copy_comparison_count += self._member.database_origin.is_copy()
            if difference_count >= _DIFFERENCE_LIMIT or copy_comparison_count > _COPY_COMPARISON_LIMIT:
                raise MemberError(comparison.describe_failure())

    async def _announce_initial_members(self, start: Bootstrap) -> None:
        """etcd creates its log after it has queried the other initial members, so the next one can start then."""
        while not self._member.has_log():
            await asyncio.sleep(_POLL_INTERVAL)
        self._member.database_origin.start_tracking()
        self._state.update_report(initial_members=start.initial_members)

    async def _wait_until_serving(self) -> MemberStatus:
        """A member serves clients only once it has applied its own announcement, and so every earlier write."""
        while (status := await self._probe_member()) is None:
            await asyncio.sleep(_POLL_INTERVAL)
        return status

    async def _detect_stalled_learner(self) -> NoReturn:
        while not self._member.has_snapshot():
            await asyncio.sleep(_POLL_INTERVAL)
        await asyncio.sleep(self._timeouts.raft_election)
        raise _StalledLearnerError

    async def _request_promotion(self, admission: LearnerAdmission) -> None:
        request = PromotionRequest(admission.member_id)
        voting_peers = itertools.cycle([admission.voting_peer, *self._peers.urls])
        while (await self._wait_until_serving()).is_learner:
            with suppress(PeerError):
                await self._peers.call_peer(next(voting_peers), "promotion", request, type(None), self._timeouts.write)
            await asyncio.sleep(_POLL_INTERVAL)

    async def _wait_for_quorum(self) -> None:
        while True:
            with suppress(StoreUnavailableError):
                return await self._store.confirm_quorum()
            await asyncio.sleep(_POLL_INTERVAL)

    async def _probe_member(self) -> MemberStatus | None:
        with suppress(GatewayError, TimeoutError):
            async with asyncio.timeout(self._timeouts.read):
                return await self._store.gateway.get_status()
        return None

    async def _monitor_member(self) -> NoReturn:
        """Time is counted in probes, so that a pause of this process is not taken for a failure of the member."""
        interval = self._timeouts.raft_election / 4
        silent_seconds = leaderless_seconds = 0.0
        while not self._store.corruption:
            status = await self._probe_member()
            is_copy = self._member.database_origin.is_copy()
            has_quorum = bool(status and status.leader) and not is_copy
            silent_seconds = 0.0 if status else silent_seconds + self._timeouts.read
            leaderless_seconds = 0.0 if has_quorum else leaderless_seconds + interval
            self._state.voter_status = status or self._state.voter_status
            self._state.update_report(has_quorum=has_quorum, is_forced=self._state.report.is_forced and not has_quorum)
            if silent_seconds > self._timeouts.unresponsive_member:
                raise MemberError(f"the etcd member has not answered for {silent_seconds:.0f} s")
            if silent_seconds > self._timeouts.read:
                self._state.set_problem("the etcd member does not answer")
            elif is_copy:
                self._state.set_problem(COPY_PROBLEM)
                self._copy_arrival.set()
            elif leaderless_seconds > self._timeouts.read:
                self._state.set_problem("no quorum: a majority of the replicas is down or unreachable")
            elif has_quorum:
                self._state.set_problem(None)
            await asyncio.sleep(interval)
        raise MemberError(self._store.corruption)

    async def _wait_for_cluster_restart(self) -> NoReturn:
        """The polls also keep this replica's URL known to the others."""
        leaderless_seconds = 0.0
        while True:
            await asyncio.sleep(self._timeouts.raft_election)
            reports = await self._peers.collect_reports()
            self._state.update_report(quorum_round_trip_seconds=self._peers.compute_quorum_round_trip())
            # Until etcd has removed the member of a removed replica, its quorum may need that member's vote.
            if self._state.problem and not self._peers.membership.has_replica(self._peers.caller.name):
                raise MemberError("this replica has been removed")
            voter_majority, peer_reports = compute_majority(self._store.voter_count), list(reports.values())
            quorum_size = max(self._peers.membership.majority, voter_majority)
            if not must_stop_for_restart(self._state.report, peer_reports, quorum_size):
                leaderless_seconds = 0.0
                continue
            # Until an added replica votes, fewer than `quorum_size` members can elect a Raft leader.
            leaderless_seconds += self._timeouts.raft_election
            may_elect_leader = not must_stop_for_restart(self._state.report, peer_reports, voter_majority)
            if not may_elect_leader or leaderless_seconds > self._timeouts.unresponsive_member:
                raise MemberError("no quorum: comparing this disk with those of the restarted replicas")
