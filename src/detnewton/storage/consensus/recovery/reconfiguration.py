"""Adds or removes one replica at a time. See journal/decisions/replica-set-changes.md.

Every majority of a set contains a majority of the next larger or smaller odd set, or is one. A change is committed only
once every replica has stored the previous one and etcd's voters match it, so no two replicas are two changes apart.
An added replica then joins like one that has lost its disk, and `Admissions` removes the member of a removed one.
"""

import asyncio
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress

import msgspec

from detnewton.config.consensus import ReplicaConfig
from detnewton.errors import DetnewtonError, InputError
from detnewton.storage.consensus.etcd.store import EtcdStore
from detnewton.storage.consensus.membership import FIRST_GENERATION, MEMBERSHIP_KEY, Membership
from detnewton.storage.consensus.recovery.admissions import Admissions
from detnewton.storage.consensus.recovery.messages import Phase
from detnewton.storage.consensus.recovery.peers import PeerError, Peers
from detnewton.storage.consensus.store import Condition, Put, StoreError, StoreUnavailableError

MIN_REPLICA_COUNT = 3
_STOPPED_HINT = "if it is being removed and its machine is shut down, pass --stopped"


class ChangeDelayedError(DetnewtonError):
    """The message says what the next change waits for."""


def _get_last_odd_count(membership: Membership) -> int:
    """Return the number of replicas if it is odd, and otherwise that before the last change."""
    replica_count = len(membership.replicas)
    return replica_count if replica_count % 2 else replica_count + (1 if membership.removed_replica else -1)


class Reconfiguration:
    def __init__(
        self,
        store: EtcdStore,
        peers: Peers,
        admissions: Admissions,
        read_configured_names: Callable[[], list[str]],
        timeout_seconds: float,
    ) -> None:
        self.membership = peers.membership
        self._store = store
        self._peers = peers
        self._admissions = admissions
        self._read_configured_names = read_configured_names
        self._timeout_seconds = timeout_seconds

    async def read_membership(self) -> None:
        """Adopt the local member's value. A new leader's member has applied every change before its election."""
        if entry := await self._store.get(MEMBERSHIP_KEY, allow_stale=True):
            self.membership.adopt_membership(msgspec.json.decode(entry.value, type=Membership))
        else:
            self.membership.adopt_membership(Membership(self.membership.current.replicas, FIRST_GENERATION))
        self.membership.has_read_store = True

    async def require_membership(self) -> None:
        """As `read_membership`. A removed replica must not lead, because its disk counts towards no majority."""
        await self.read_membership()
        if not self.membership.has_replica(name := self._peers.caller.name):
            raise StoreUnavailableError(f"replica {name} has been removed")

    async def follow_membership(self) -> None:
        """Call periodically."""
        with suppress(StoreError):
            await self.read_membership()
        if self.membership.stored_generation < self.membership.current.generation:
            await asyncio.to_thread(self.membership.write_file)

    async def plan_change(self, target: Sequence[ReplicaConfig], stopped_names: Collection[str]) -> Membership | None:
        """Return the next membership towards `target`, or None if that is in effect. Raises `ChangeDelayedError`.

        `stopped_names` are not in `target`, and an operator has declared that their members do not run.
        """
        current = self.membership.current
        await self._require_settled(current, stopped_names)
        added = [replica for replica in target if not self.membership.has_replica(replica.name)]
        removed_names = set(current.list_names()) - {replica.name for replica in target}
        if (added or removed_names) and len(current.replicas) % 2 == 0:
            await self._require_retired(current, stopped_names)
        replicas = {replica.name: self._peers.apply_moves(replica) for replica in current.replicas}
        # Replacements precede a growth, which needs the target's configuration on every replica's machine.
        max_count = min(len(target), _get_last_odd_count(current)) if removed_names else len(target)
        # A stopped replica is removed first, because an added one would wait to copy its archive.
        if added and len(replicas) <= max_count and removed_names.isdisjoint(stopped_names):
            if not removed_names and len(target) > MIN_REPLICA_COUNT:
                await self._require_configured(added[0].name)
            report = await self._peers.fetch_outside_report(added[0], sends_membership=True)
            if not (
                report
                and report.phase is Phase.WAITING
                and report.disk
                and report.stored_generation == current.generation
            ):
                raise ChangeDelayedError(
                    f"start replica {added[0].name} at {added[0].url}, and let it copy the archive"
                )
            if report.disk.start_problem:
                raise ChangeDelayedError(f"replica {added[0].name} cannot start: {report.disk.start_problem}")
            return Membership((*replicas.values(), added[0]), current.generation + 1)
        if not removed_names:
            return None
        own_name = self._peers.caller.name
        removed = replicas.pop(min(removed_names, key=lambda name: (name not in stopped_names, name == own_name, name)))
        return Membership(tuple(replicas.values()), current.generation + 1, removed)

    async def commit_change(self, membership: Membership, fence: Condition) -> None:
        """The leader calls this between its commits, and ends its term if it raises."""
        if await self._store.transact([fence], [Put(MEMBERSHIP_KEY, msgspec.json.encode(membership))]) is None:
            raise StoreUnavailableError("the replicas were not changed: this replica is no longer the leader")
        self.membership.adopt_membership(membership)

    async def confirm_voters(self) -> None:
        """Return once etcd's leader counts the voters that `plan_change` has seen."""
        await self._admissions.commit_barrier()

    async def _require_settled(self, current: Membership, stopped_names: Collection[str]) -> None:
        reports = await self._peers.collect_reports()
        await self._store.confirm_quorum()
        members = await self._store.list_members()
        for name in self._peers.urls:
            report = reports.get(name)
            if report is None and name in stopped_names:
                if not any(member.evicted_name == name for member in members):
                    raise ChangeDelayedError(f"replica {name} has not been evicted yet")
            elif report is None:
                raise ChangeDelayedError(f"replica {name} does not answer; {_STOPPED_HINT} {name}")
            elif not report.has_quorum or report.stored_generation != current.generation:
                # An emptied replica that has the target's configuration may know no other member to ask.
                if report.stored_generation < FIRST_GENERATION:
                    replica = self._peers.apply_moves(next(item for item in current.replicas if item.name == name))
                    await self._peers.fetch_outside_report(replica, sends_membership=True)
                raise ChangeDelayedError(f"replica {name} is not ready")
        if self.membership.stored_generation != current.generation:
            raise ChangeDelayedError(f"replica {self._peers.caller.name} is not ready")
        voter_names = ["" if member.is_learner else member.evicted_name or member.name for member in members]
        if sorted(voter_names) != sorted(current.list_names()):
            raise ChangeDelayedError("etcd's voters do not match the replicas yet")

    async def _require_configured(self, added_name: str) -> None:
        """A disk from before the growth knows only the smaller set: see `MembershipTracker.may_precede_addition`."""
        caller = self._peers.caller
        for name in self._peers.list_replica_names():
            try:
                configured_names = await (
                    asyncio.to_thread(self._read_configured_names)
                    if name == caller.name
                    else self._peers.call_peer(name, "configuration", caller, list[str], self._timeout_seconds)
                )
            except (PeerError, InputError) as error:
                raise ChangeDelayedError(f"replica {name} cannot show its configuration: {error}") from error
            if added_name not in configured_names:
                raise ChangeDelayedError(f"copy the configuration that names {added_name} to replica {name}'s machine")

    async def _require_retired(self, current: Membership, stopped_names: Collection[str]) -> None:
        """Two removed members that kept running would have a quorum of five with one old disk."""
        if (replica := current.removed_replica) and replica.name not in stopped_names:
            report = await self._peers.fetch_outside_report(replica)
            if report is None or not report.is_stopped:
                raise ChangeDelayedError(
                    f"the removed replica {replica.name} may still run etcd; {_STOPPED_HINT} {replica.name}"
                )
