"""Evicts silent replicas, and tells the archive which are evicted. `planning` has the rule that relies on it."""

import asyncio
from collections.abc import Mapping
from contextlib import suppress

from msgspec.structs import replace

from detnewton.concurrency.coalescing import ReadCoalescer
from detnewton.config.consensus import ConsensusTimeouts
from detnewton.storage.consensus.etcd.member import EtcdMember
from detnewton.storage.consensus.etcd.store import EtcdStore
from detnewton.storage.consensus.etcd.wal import read_log_state
from detnewton.storage.consensus.membership import MembershipTracker
from detnewton.storage.consensus.recovery.admissions import Admissions
from detnewton.storage.consensus.recovery.messages import Disk, LogReport
from detnewton.storage.consensus.recovery.peers import PeerError, Peers
from detnewton.storage.consensus.recovery.planning import find_proven_evictions
from detnewton.storage.consensus.recovery.state import MemberState
from detnewton.storage.consensus.store import StoreError


def complete_disk(disk: Disk, member: EtcdMember, membership: MembershipTracker) -> Disk:
    """Return `disk` as it is reported: with its peer URL, and without evictions that a larger cluster may not have."""
    log = replace(disk.log, eviction_ids={}) if disk.log and membership.may_precede_addition else disk.log
    is_confirmed = log and member.boot_record.confirms_generation(log.cluster_id, membership.current.generation)
    return replace(disk, log=log, peer_url=member.peer_url, may_precede_growth=not is_confirmed)


class Evictions:
    def __init__(
        self,
        store: EtcdStore,
        peers: Peers,
        admissions: Admissions,
        state: MemberState,
        member: EtcdMember,
        timeouts: ConsensusTimeouts,
    ) -> None:
        self.applied_ids: Mapping[str, int] | None = None
        """The eviction ids by replica name, as the local member last applied them. None until it has been ready."""
        self._store = store
        self._peers = peers
        self._admissions = admissions
        self._state = state
        self._member = member
        self._timeouts = timeouts
        self._logged_cluster_id: int | None = None
        self._log_reads: ReadCoalescer[None, Disk] = ReadCoalescer(
            lambda _: asyncio.to_thread(self._read_disk), retry_interval=None
        )

    async def update_evictions(self) -> None:
        """Call periodically."""
        with suppress(StoreError, PeerError):
            silent_names = [name for name in self._peers.list_silent_names() if name not in self._peers.evicted_names]
            if silent_names and await self._is_evictor(silent_names):
                for name in silent_names:
                    await self._admissions.evict_replica(name)
        with suppress(StoreError):
            if self._state.problem is None:
                members = await self._store.list_members()
                self.applied_ids = {item.evicted_name: item.member_id for item in members if item.evicted_name}
                self._peers.evicted_names = set(self.applied_ids)

    async def _is_evictor(self, silent_names: list[str]) -> bool:
        """One replica evicts, to avoid conflicts: that of etcd's leader or, if it is silent, the first by name."""
        status, own_name = self._state.voter_status, self._peers.caller.name
        if self._state.is_raft_leader:
            return True
        if self._state.problem or status is None or any(name < own_name for name in self._peers.list_quorum_names()):
            return False
        return any(
            item.member_id == status.leader and item.name in silent_names for item in await self._store.list_members()
        )

    async def read_log_report(self) -> LogReport:
        """Read the local log, whether or not its member runs."""
        try:
            return LogReport(self._peers.caller.name, await self._log_reads.read_shared(None))
        except (ValueError, OSError) as error:
            disk = self._state.report.disk
            if disk is None or disk.log is not None:  # A log that is being written can look damaged.
                raise PeerError(f"etcd's log is unreadable: {error}") from error
            return LogReport(self._peers.caller.name, disk)

    async def read_cluster_id(self) -> int | None:
        """Return the id of the etcd cluster from which the local log has entries, if that log is readable."""
        if self._logged_cluster_id is None and self._member.boot_record.cluster_id is None:
            with suppress(ValueError, OSError):
                disk = await self._log_reads.read_shared(None)
                self._logged_cluster_id = disk.log.cluster_id if disk.log and not disk.is_blank else None
        return self.get_cluster_id()

    def get_cluster_id(self) -> int | None:
        """As `read_cluster_id`, without a read of the log."""
        return self._member.boot_record.cluster_id or self._logged_cluster_id

    def _read_disk(self) -> Disk:
        return complete_disk(Disk(read_log_state(self._member.data_directory)), self._member, self._peers.membership)

    async def fetch_proven_ids(self) -> Mapping[str, int]:
        """Return the ids, by replica name, of evictions that no readmission before this call has ended."""
        disks: dict[str, Disk] = {}

        async def fetch_disk(name: str) -> None:
            with suppress(PeerError):
                report = await (
                    self.read_log_report()
                    if name == self._peers.caller.name
                    else self._peers.call_peer(name, "log", self._peers.caller, LogReport, self._timeouts.read)
                )
                if report.name == name:
                    disks[name] = report.disk

        names = self._peers.list_replica_names()
        await asyncio.gather(*map(fetch_disk, set(names) - self._peers.evicted_names))
        return find_proven_evictions(names, disks)
