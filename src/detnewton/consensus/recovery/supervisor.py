"""Runs this replica's etcd member: plans each start, carries it out, and monitors the member until it fails."""

import asyncio
import hashlib
import logging
import secrets
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

from msgspec.structs import replace

from detnewton.config.consensus import ConsensusConfig
from detnewton.consensus.etcd.gateway import GatewayError, MemberStatus
from detnewton.consensus.etcd.member import EtcdMember, InitialCluster, MemberProcess
from detnewton.consensus.etcd.store import EtcdStore
from detnewton.consensus.etcd.wal import read_log_state
from detnewton.consensus.recovery.messages import Admission, AdmissionRequest, Disk, Phase, PromotionRequest, Report
from detnewton.consensus.recovery.peers import PeerError, Peers
from detnewton.consensus.recovery.planning import Found, Rejoin, Resume, Wait, must_stop_for_restart, plan_start
from detnewton.consensus.store import StoreUnavailableError
from detnewton.consensus.tasks import run_in_background
from detnewton.errors import DetnewtonError

logger = logging.getLogger(__name__)

BeforeVoting = Callable[[bool], Coroutine[Any, Any, None]]
"""Repairs the replica's other data. The argument says whether an operator has forced the recovery."""

_SHORT_INTERVAL = 0.01
_LONG_INTERVAL = 0.5
_MAXIMUM_BACKOFF = 4.0
_LEARNER_TIMEOUT_FACTOR = 6


class MemberError(DetnewtonError):
    """The member failed, or must be stopped."""


class Supervisor:
    def __init__(
        self, config: ConsensusConfig, member: EtcdMember, store: EtcdStore, peers: Peers, before_voting: BeforeVoting
    ) -> None:
        self.problem: str | None = None
        self.is_ready = asyncio.Event()
        self._config = config
        self._timeouts = config.timeouts
        self._names = [replica.name for replica in config.replicas]
        self._member = member
        self._store = store
        self._peers = peers
        self._before_voting = before_voting
        self._report = Report(peers.caller.name, secrets.token_hex(16), Phase.PREPARING)
        self._peer_reports: dict[str, Report] = {}
        self._process: MemberProcess | None = None
        self._last_status: MemberStatus | None = None
        """The member's last status as a voter."""
        self._defect: str | None = None
        self._set_problem("starting")

    def get_report(self) -> Report:
        return self._report

    def force_recovery(self) -> None:
        self._report = replace(self._report, is_forced=True)

    async def transfer_leadership(self) -> None:
        """Call before a clean shutdown. Does nothing unless the member leads Raft."""
        status = self._last_status
        if self._process and self.is_ready.is_set() and status and status.leader == status.header.member_id:
            await self._process.stop_gracefully(self._timeouts.raft_election)

    async def supervise_member(self) -> None:
        backoff = _SHORT_INTERVAL
        async with run_in_background(self._poll_peers()):
            while True:
                try:
                    await self._run_member(await self._wait_for_plan())
                except Exception as error:
                    was_voting = self._report.phase is Phase.VOTING
                    backoff = _SHORT_INTERVAL if was_voting else min(4 * backoff, _MAXIMUM_BACKOFF)
                    is_expected = isinstance(error, DetnewtonError | OSError)
                    logger.warning("restarting the etcd member: %s", error, exc_info=not is_expected)
                    self._set_problem(str(error))
                self._report = Report(
                    self._report.name, secrets.token_hex(16), Phase.PREPARING, is_forced=self._report.is_forced
                )
                await asyncio.sleep(backoff)

    def _set_problem(self, problem: str | None) -> None:
        if problem == self.problem:
            return
        logger.info("replica %s: %s", self._report.name, problem or "ready")
        self.problem = problem
        self._store.set_problem(problem)
        (self.is_ready.clear if problem else self.is_ready.set)()

    async def _poll_peers(self) -> None:
        """Keeps this replica's URL known to the others, and their reports available to the monitor."""
        while True:
            self._peer_reports = await self._peers.collect_reports()
            await asyncio.sleep(_LONG_INTERVAL)

    async def _wait_for_plan(self) -> Found | Resume | Admission:
        disk = await asyncio.to_thread(self._inspect_disk)
        if not disk.is_continuous:
            await self._repair_other_data()
        start_time = time.monotonic()
        while True:
            obstacle = self._member.find_start_obstacle()
            self._report = replace(
                self._report, phase=Phase.WAITING, disk=replace(disk, defect=obstacle or disk.defect)
            )
            reports = await self._peers.collect_reports() | {self._report.name: self._report}
            waited_seconds = time.monotonic() - start_time
            plan = plan_start(
                self._report.name, self._names, reports, waited_seconds > self._timeouts.unresponsive_member
            )
            if obstacle:
                plan = Wait(obstacle)
            if isinstance(plan, Found | Resume):
                return plan
            if isinstance(plan, Wait):
                self._set_problem(plan.reason)
            elif admission := await self._request_admission(plan):
                return admission
            await asyncio.sleep(min(_SHORT_INTERVAL + waited_seconds / 20, _LONG_INTERVAL))

    def _inspect_disk(self) -> Disk:
        try:
            log = read_log_state(self._member.data_directory)
        except (ValueError, OSError) as error:
            return Disk(None, f"etcd's log is unreadable: {error}")
        status = self._last_status
        if log is None or status is None:
            return Disk(log, self._defect)
        is_continuous = log.member_id == status.header.member_id and log.last_index >= status.raft_index
        return Disk(log, self._defect, is_continuous)

    async def _repair_other_data(self) -> None:
        """Run `before_voting`, and run it again if an operator forces the recovery meanwhile, here or on a peer."""
        self._set_problem("repairing the archive before voting")
        async with run_in_background(self._before_voting(False)) as repair:
            while not repair.done() and not self._is_forced():
                await asyncio.wait([repair], timeout=_LONG_INTERVAL / 5)
        if repair.cancelled():
            await self._before_voting(True)

    def _is_forced(self) -> bool:
        return any(report.is_forced for report in (self._report, *self._peer_reports.values()))

    async def _request_admission(self, plan: Rejoin) -> Admission | None:
        # The request can remove the member that this incarnation would start as a founder.
        self._report = replace(self._report, incarnation=secrets.token_hex(16))
        request = AdmissionRequest(self._peers.caller, self._member.peer_url)
        try:
            return await self._peers.call_peer(plan.sponsor, "admission", request, Admission, self._timeouts.write * 2)
        except PeerError as error:
            self._set_problem(f"waiting to rejoin: {error}")
            return None

    async def _run_member(self, plan: Found | Resume | Admission) -> None:
        """Raises when the member must be stopped."""
        initial_cluster = self._get_initial_cluster(plan)
        if isinstance(plan, Admission):
            self._report = replace(self._report, phase=Phase.LEARNING, disk=None)
            self._set_problem("catching up as a learner")
        else:
            self._report = replace(self._report, phase=Phase.STARTING)
            self._set_problem("waiting for a quorum")
        if initial_cluster:
            self._last_status = self._defect = None
            await asyncio.to_thread(self._member.delete_data)
        self._store.corruption = None
        async with self._member.run_process(initial_cluster) as self._process:
            try:
                await _run_until_exit(self._process, self._start_and_monitor(plan))
            finally:
                self._record_defect(self._process, plan)

    def _get_initial_cluster(self, plan: Found | Resume | Admission) -> InitialCluster | None:
        if isinstance(plan, Resume):
            return None
        if isinstance(plan, Admission):
            return InitialCluster(plan.peer_urls)
        token = hashlib.sha256("".join(sorted(plan.founders.values())).encode()).hexdigest()
        return InitialCluster({replica.name: str(replica.etcd_peer_url) for replica in self._config.replicas}, token)

    def _record_defect(self, process: MemberProcess, plan: Found | Resume | Admission) -> None:
        if self._store.corruption:
            self._defect = self._store.corruption
        elif isinstance(plan, Resume) and self._report.phase is Phase.STARTING and process.has_failed:
            self._defect = process.describe_exit()

    async def _start_and_monitor(self, plan: Found | Resume | Admission) -> None:
        factor = _LEARNER_TIMEOUT_FACTOR if isinstance(plan, Admission) else 1
        timeout_seconds = factor * self._timeouts.unresponsive_member
        try:
            async with asyncio.timeout(timeout_seconds):
                if isinstance(plan, Admission):
                    await self._request_promotion(plan)
                elif isinstance(plan, Found):
                    await self._announce_founders(plan)
                await self._wait_for_quorum()
        except TimeoutError:
            raise MemberError(f"the etcd member did not reach a quorum within {timeout_seconds} s") from None
        await self._store.verify_checksums()
        self._report = replace(self._report, phase=Phase.VOTING, disk=None, has_quorum=True, is_forced=False)
        await self._monitor_member()

    async def _announce_founders(self, plan: Found) -> None:
        while not self._member.has_log():
            await asyncio.sleep(_SHORT_INTERVAL / 2)
        self._report = replace(self._report, founders=plan.founders)

    async def _request_promotion(self, admission: Admission) -> None:
        """A member serves clients only once it has applied its own announcement, and so every earlier write."""
        request = PromotionRequest(admission.member_id)
        while (status := await self._probe_member()) is None or status.is_learner:
            sponsors = [name for name, report in self._peer_reports.items() if report.has_quorum]
            if status:
                with suppress(PeerError):
                    sponsor = secrets.choice(sponsors or list(self._peers.urls))
                    await self._peers.call_peer(sponsor, "promotion", request, type(None), self._timeouts.write)
            await asyncio.sleep(_SHORT_INTERVAL)

    async def _wait_for_quorum(self) -> None:
        while True:
            with suppress(StoreUnavailableError):
                return await self._store.confirm_quorum()
            await asyncio.sleep(_SHORT_INTERVAL)

    async def _probe_member(self) -> MemberStatus | None:
        with suppress(GatewayError, TimeoutError):
            async with asyncio.timeout(self._timeouts.read):
                return await self._store.gateway.get_status()
        return None

    async def _monitor_member(self) -> None:
        """Time is counted in probes, so that a pause of this process is not taken for a failure of the member."""
        interval = self._timeouts.raft_election / 4
        silent_seconds = leaderless_seconds = 0.0
        while not self._store.corruption:
            status = await self._probe_member()
            self._last_status = status or self._last_status
            silent_seconds = 0.0 if status else silent_seconds + self._timeouts.read
            leaderless_seconds = 0.0 if status and status.leader else leaderless_seconds + interval
            self._report = replace(self._report, has_quorum=not leaderless_seconds)
            if silent_seconds > self._timeouts.unresponsive_member:
                raise MemberError(f"the etcd member has not answered for {silent_seconds:.0f} s")
            if silent_seconds > self._timeouts.read:
                self._set_problem("the etcd member does not answer")
            elif leaderless_seconds > self._timeouts.read:
                self._set_problem("no quorum: a majority of the replicas is down or unreachable")
                if must_stop_for_restart(self._names, self._peer_reports | {self._report.name: self._report}):
                    raise MemberError("no quorum: comparing this disk with those of the restarted replicas")
            elif self._report.has_quorum:
                self._set_problem(None)
            await asyncio.sleep(interval)
        raise MemberError(self._store.corruption)


async def _run_until_exit(process: MemberProcess, coroutine: Coroutine[Any, Any, None]) -> None:
    async with run_in_background(coroutine) as work, run_in_background(process.exited.wait()) as process_exit:
        await asyncio.wait([work, process_exit], return_when=asyncio.FIRST_COMPLETED)
    raise MemberError(process.describe_exit())
