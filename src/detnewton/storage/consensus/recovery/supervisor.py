"""Keeps this replica's etcd member running: inspects its disk, waits for a safe plan, and starts it again."""

import asyncio
import logging
import random
import time
from collections.abc import Callable, Coroutine
from typing import Any, NoReturn

from msgspec.structs import replace

from detnewton.concurrency.coalescing import ReadCoalescer
from detnewton.concurrency.tasks import run_in_background
from detnewton.config.consensus import ConsensusConfig
from detnewton.errors import DetnewtonError
from detnewton.storage.consensus.directory import ForeignDiskError
from detnewton.storage.consensus.etcd.comparison import DatabaseComparer
from detnewton.storage.consensus.etcd.database import read_cluster_version
from detnewton.storage.consensus.etcd.member import EtcdMember
from detnewton.storage.consensus.etcd.store import EtcdStore
from detnewton.storage.consensus.etcd.versions import find_cluster_conflict, find_upgrade_conflict
from detnewton.storage.consensus.etcd.wal import LogReader
from detnewton.storage.consensus.recovery.evictions import complete_disk
from detnewton.storage.consensus.recovery.messages import (
    AdmissionRequest,
    ArchiveState,
    Disk,
    LearnerAdmission,
    Phase,
    Report,
)
from detnewton.storage.consensus.recovery.peers import PeerError, Peers
from detnewton.storage.consensus.recovery.planning import Bootstrap, Plan, Rejoin, Resume, Wait, plan_start
from detnewton.storage.consensus.recovery.runner import MemberError, MemberRunner, Start
from detnewton.storage.consensus.recovery.state import MemberState

logger = logging.getLogger(__name__)

BeforeVoting = Callable[[bool], Coroutine[Any, Any, None]]
"""Repairs the replica's other data. The argument says whether an operator has forced the recovery."""

_MINIMUM_INTERVAL = 0.01
_MAXIMUM_INTERVAL = 0.5
_MAXIMUM_BACKOFF = 4.0
_DEFECT_TIMEOUT_FACTOR = 2
"""If the cluster has not started after this multiple of a start's timeout, a defective disk is tried again."""


class MemberSupervisor:
    def __init__(
        self,
        config: ConsensusConfig,
        member: EtcdMember,
        store: EtcdStore,
        peers: Peers,
        comparer: DatabaseComparer,
        before_voting: BeforeVoting,
        read_archive_state: Callable[[], ArchiveState],
    ) -> None:
        self.state = MemberState(peers.caller.name, store)
        self.runner = MemberRunner(config, member, store, peers, self.state, comparer)
        self._timeouts = config.timeouts
        self._membership = peers.membership
        self._member = member
        self._peers = peers
        self._before_voting = before_voting
        self._read_archive_state = read_archive_state
        self._log_reader = LogReader(member.data_directory)
        self._inspections: ReadCoalescer[None, Disk] = ReadCoalescer(
            lambda _: asyncio.to_thread(self._inspect_disk), retry_interval=None
        )

    async def read_report(self) -> Report:
        """Return the report for a peer. A starting member may have acknowledged writes since its disk was inspected."""
        self._refresh_report()
        if self.state.report.phase is not Phase.STARTING:
            return self.state.report
        disk = await self._inspections.read_shared(None)
        if self.state.report.phase is not Phase.STARTING:
            return self.state.report
        # A log that is being written can look damaged.
        return replace(self.state.report, disk=None if disk.defect else disk)

    def _refresh_report(self) -> None:
        self.state.update_report(
            silent_seconds=self._peers.get_silent_seconds(),
            membership=self._membership.build_reported_membership(),
            stored_generation=self._membership.stored_generation,
            archive=self._read_archive_state(),
            outside_urls=self._peers.list_outside_urls(),
        )

    async def supervise_member(self) -> NoReturn:
        backoff = _MINIMUM_INTERVAL
        while True:
            start_time = time.monotonic()
            try:
                await self.runner.run_member(await self._prepare_start())
            except Exception as error:
                is_expected = isinstance(error, DetnewtonError | OSError)
                logger.warning("restarting the etcd member: %s", error, exc_info=not is_expected)
                self.state.set_problem(str(error))
            has_failed_early = time.monotonic() - start_time < _MAXIMUM_BACKOFF
            backoff = min(4 * backoff, _MAXIMUM_BACKOFF) if has_failed_early else _MINIMUM_INTERVAL
            await asyncio.sleep(backoff)

    async def _prepare_start(self) -> Start:
        self.state.begin_incarnation(Phase.PREPARING)
        self._log_reader = LogReader(self._member.data_directory)
        await asyncio.to_thread(self._member.database_origin.restore_link)
        disk = await asyncio.to_thread(self._read_disk)
        cluster_version = await asyncio.to_thread(read_cluster_version, self._member.data_directory)
        if disk.log is None:  # The others need not wait for the repair to learn that.
            self.state.update_report(disk=complete_disk(disk, self._member, self._membership))
        else:
            self._peers.evicted_names = set(disk.log.eviction_ids)
        repaired_peer_names = set(self._peers.urls)  # This replica's own addition does not change them.
        if not disk.is_continuous:
            try:
                await self._repair_other_data()
            except ForeignDiskError as error:  # This member never starts, and the others plan as for an empty disk.
                logger.error("%s", error)
                self.state.set_problem(str(error))
                self.state.update_report(disk=Disk(None))
                await asyncio.Event().wait()
            self._membership.discard_foreign_membership()
            if self._read_archive_state() is ArchiveState.RESTORED:  # It may fill the store of this set only.
                await asyncio.to_thread(self._membership.write_file)
        start_time = time.monotonic()
        has_been_refused = False
        while True:
            waited_seconds = time.monotonic() - start_time
            plan = await self._make_plan(disk, cluster_version)
            if self._peers.urls.keys() != repaired_peer_names:
                raise MemberError("the set of replicas has changed")
            match plan:
                case Bootstrap() | Resume() as start:
                    return start
                case Wait(reason, ends_continuity):
                    self.state.set_problem(reason)
                    if ends_continuity:
                        self.state.voter_status, disk = None, replace(disk, is_continuous=False)
                    if self.state.start_failure:
                        self.state.start_failure = await self._member.run_trial(self.state.start_failure)
                        self.state.has_passed_trial = self.state.start_failure is None
                    elif disk.defect and waited_seconds > _DEFECT_TIMEOUT_FACTOR * self._timeouts.unresponsive_member:
                        self.state.defect = None
                        raise MemberError(reason)
                case Rejoin(voting_peers):
                    # Replicas that return together ask the same voting peer first, which admits them in turn.
                    voting_peer = random.choice(voting_peers) if has_been_refused else voting_peers[0]
                    if admission := await self._request_admission(voting_peer):
                        return admission
                    has_been_refused = True
            await asyncio.sleep(min(_MINIMUM_INTERVAL + waited_seconds / 20, _MAXIMUM_INTERVAL))

    def _inspect_disk(self) -> Disk:
        return complete_disk(self._read_disk(), self._member, self._membership)

    def _read_disk(self) -> Disk:
        try:
            log = self._log_reader.read_state()
        except (ValueError, OSError) as error:
            return Disk(None, f"etcd's log is unreadable: {error}")
        if log is None:
            return Disk(None)
        if self._member.database_origin.is_copy():
            return Disk(log, self.state.defect, has_copied_database=True)
        status = self.state.voter_status
        is_continuous = bool(
            status and log.member_id == status.header.member_id and log.last_index >= status.raft_index
        )
        return Disk(log, self.state.defect, is_continuous=is_continuous)

    async def _repair_other_data(self) -> None:
        """Run `before_voting`, and run it again if an operator forces the recovery meanwhile, here or on a peer."""
        self.state.set_problem("repairing the archive before voting")
        async with (
            run_in_background(self._before_voting(False)) as repair,
            run_in_background(self._wait_until_forced()) as force,
        ):
            await asyncio.wait([repair, force], return_when=asyncio.FIRST_COMPLETED)
        if repair.cancelled() or self.state.report.is_forced:
            await self._before_voting(True)

    async def _wait_until_forced(self) -> None:
        while not self.state.report.is_forced:
            if any(report.is_forced for report in (await self._peers.collect_reports()).values()):
                return
            await asyncio.sleep(_MAXIMUM_INTERVAL)

    async def _make_plan(self, disk: Disk, cluster_version: int | None) -> Plan:
        """`cluster_version` is that of `disk`. It restricts only a start from that disk."""
        release = await self._member.read_release()
        etcd_version = release[1]
        machine_problem = self._member.find_start_problem()
        conflict = find_cluster_conflict(etcd_version, cluster_version)
        if conflict is None and cluster_version == 5:
            conflict = find_upgrade_conflict(etcd_version, self._member.read_data_release(), "this replica")
        disk = complete_disk(disk, self._member, self._membership)
        disk = replace(disk, start_problem=machine_problem or conflict or self.state.start_failure)
        self.state.update_report(phase=Phase.WAITING, disk=disk, etcd_version=etcd_version, etcd_release=release)
        if machine_problem:
            return Wait(machine_problem)
        if not isinstance(plan := await self._plan_from_reports(), Resume):
            return plan
        # The second plan makes concurrent decisions safe: see `planning`.
        self.state.update_report(phase=Phase.STARTING)
        if not isinstance(plan := await self._plan_from_reports(), Resume):
            self.state.update_report(phase=Phase.WAITING)
        return plan

    async def _plan_from_reports(self) -> Plan:
        name = self.state.report.name
        reports = await self._peers.collect_reports()
        self._refresh_report()
        reports[name] = self.state.report
        if any(report.is_forced for report in reports.values()):
            self._peers.expire_silent_replicas()
        if not self._membership.has_replica(name):
            return Wait(
                f"the cluster's replicas are {', '.join(self._peers.list_replica_names())}: "
                "add this one with `detnewton replica apply`, or stop it"
            )
        peers = self._peers
        return plan_start(
            name, peers.list_replica_names(), reports, peers.incompatible_names, peers.probe_removed_member()
        )

    async def _request_admission(self, voting_peer: str) -> LearnerAdmission | None:
        # The request can remove the member that this incarnation would start as an initial member.
        self.state.begin_incarnation(Phase.WAITING)
        etcd_version, incarnation = (await self._member.read_release())[1], self.state.report.incarnation
        request = AdmissionRequest(self._peers.caller, self._member.peer_url, etcd_version, incarnation)
        try:
            return await self._peers.call_peer(
                voting_peer, "admission", request, LearnerAdmission, 2 * self._timeouts.write
            )
        except PeerError as error:
            self.state.set_problem(f"waiting to rejoin: {error}")
            return None
