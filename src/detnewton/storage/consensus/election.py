"""Leader election on one key, which holds the leader's name and epoch.

Safety rests on the fence alone: a transaction that compares the key's value fails once another leader has replaced
it. The timeouts decide only when a follower tries, so no clock needs to be right.
"""

import asyncio
import logging
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import aclosing, asynccontextmanager, suppress
from dataclasses import dataclass, field

import msgspec

from detnewton.concurrency.notification import ChangeNotifier
from detnewton.concurrency.tasks import run_in_background, wait_for_event, wait_for_first
from detnewton.config.consensus import ConsensusTimeouts
from detnewton.storage.consensus.lease import RENEWALS_PER_LEASE, LeaseRenewer, StoreFactory
from detnewton.storage.consensus.store import (
    LEADER_KEY,
    Condition,
    Put,
    RevisionEquals,
    Store,
    StoreEntry,
    StoreError,
    ValueEquals,
)

logger = logging.getLogger(__name__)

_RETRY_INTERVAL = 0.02


class LeaderRecord(msgspec.Struct, frozen=True):
    name: str
    epoch: int
    has_resigned: bool = False
    successor: str = ""
    """After a resignation, the others leave this replica one lease period, because the nearest would always win."""


@dataclass(frozen=True, slots=True)
class Leadership:
    epoch: int
    fence: ValueEquals
    """The condition that every write of the leader must include."""
    lost: asyncio.Event = field(default_factory=asyncio.Event)

    async def wait_until_lost(self) -> None:
        await self.lost.wait()


@dataclass(frozen=True, slots=True)
class FailureDetection:
    """What an election among several replicas needs."""

    open_store: StoreFactory
    """Opens a separate connection for the thread that renews the lease."""
    is_refusing_connections: Callable[[str], Awaitable[bool]]


class Election:
    def __init__(
        self, store: Store, name: str, timeouts: ConsensusTimeouts, detection: FailureDetection | None = None
    ) -> None:
        self.successor = ""
        """The `LeaderRecord.successor` for the resignation that ends the present term."""
        self._store = store
        self._name = name
        self._timeouts = timeouts
        self._detection = detection
        self._renewal_interval = timeouts.leader_lease / RENEWALS_PER_LEASE
        self._entry: StoreEntry | None = None
        self._entry_time = time.monotonic()
        self._changes = ChangeNotifier()
        self._resignation_time = -math.inf
        self._grace_seconds = 0.0
        """It grows with each term that starvation ends, so that terms get long enough if every replica is starved."""

    @property
    def leader(self) -> LeaderRecord | None:
        """The last leader seen, which may have failed since."""
        leader = _decode_leader(self._entry)
        return None if leader is None or leader.has_resigned else leader

    @property
    def silence_seconds(self) -> float:
        """The time since this replica last saw a renewal, an election or a resignation."""
        return time.monotonic() - self._entry_time

    @property
    def has_live_leader(self) -> bool:
        """Whether a leader has renewed its lease within the last half of a lease period."""
        return self.leader is not None and self.silence_seconds < self._timeouts.leader_lease / 2

    async def read_leader(self) -> LeaderRecord | None:
        """Raises `StoreUnavailableError` if the result cannot be confirmed."""
        previous = self._entry
        entry = await self._store.get(LEADER_KEY)
        if previous and self._entry is previous and (entry is None or entry.revision < previous.revision):
            # Only a forced recovery or a restore lowers the revision.
            self._entry = None
        self._observe_entry(entry)
        return self.leader

    async def follow_leader(self) -> None:
        """Keep `leader` current. This must run for as long as the election is used."""
        async with aclosing(self._store.watch_prefix(LEADER_KEY)) as changes:
            async for _ in changes:
                with suppress(StoreError):
                    self._observe_entry(await self._store.get(LEADER_KEY, allow_stale=True))

    @asynccontextmanager
    async def acquire_leadership(self) -> AsyncIterator[Leadership]:
        """Wait until this replica is elected. Leaving the block resigns, and gives the others one lease period."""
        await asyncio.sleep(max(0.0, self._resignation_time + self._timeouts.leader_lease - time.monotonic()))
        leader, self.successor = await self._win_election(), ""
        leadership = Leadership(leader.epoch, ValueEquals(LEADER_KEY, msgspec.json.encode(leader)))
        logger.info("replica %s leads in epoch %d", self._name, leader.epoch)
        try:
            async with run_in_background(self._hold_leadership(leadership)):
                yield leadership
        finally:
            if not leadership.lost.is_set():
                leadership.lost.set()
                await self._resign_leadership(leader, leadership.fence)

    def _observe_entry(self, entry: StoreEntry | None) -> None:
        if entry and (self._entry is None or entry.revision > self._entry.revision):
            self._entry, self._entry_time = entry, time.monotonic()
            self._changes.notify_waiters()

    async def _win_election(self) -> LeaderRecord:
        await self._read_leader_with_retries()
        while True:
            condition = await self._wait_until_leaderless()
            # The time keeps epochs increasing after a restore or a forced recovery, when the key is not current.
            leader = LeaderRecord(self._name, max(_get_epoch(self._entry) + 1, time.time_ns() // 10**6))
            value = msgspec.json.encode(leader)
            try:
                revision = await self._store.transact([condition], [Put(LEADER_KEY, value)])
            except StoreError:
                await asyncio.sleep(_RETRY_INTERVAL)
                continue
            if revision:
                self._observe_entry(StoreEntry(LEADER_KEY, value, revision))
                return leader
            await self._read_leader_with_retries()

    async def _read_leader_with_retries(self) -> None:
        while True:
            with suppress(StoreError):
                await self.read_leader()
                return
            await asyncio.sleep(_RETRY_INTERVAL)

    async def _wait_until_leaderless(self) -> Condition:
        """Return the condition on which this replica may replace the leader."""
        while self._entry and self._detection:
            entry, silence_start = self._entry, self._entry_time
            leader = msgspec.json.decode(entry.value, type=LeaderRecord)
            if leader.has_resigned and leader.successor not in ("", self._name):
                timeout_seconds = silence_start + self._timeouts.leader_lease - time.monotonic()
                if await wait_for_event(self._changes.get_next_change(), timeout_seconds):
                    continue
            if leader.has_resigned or leader.name == self._name:
                break
            late_time = silence_start + 1.5 * self._renewal_interval
            if await wait_for_event(self._changes.get_next_change(), late_time - time.monotonic()):
                continue
            condition = await wait_for_first(
                self._wait_for_refusal(entry, leader.name, self._detection), self._wait_for_expiry(entry, silence_start)
            )
            if condition:
                return condition
        return ValueEquals(LEADER_KEY, self._entry.value) if self._entry else RevisionEquals(LEADER_KEY, 0)

    async def _wait_for_refusal(self, entry: StoreEntry, name: str, detection: FailureDetection) -> Condition | None:
        """A refused connection shows that the leader has exited, so a renewal that commits late must not count."""
        while not await detection.is_refusing_connections(name):
            await asyncio.sleep(self._renewal_interval)
        return ValueEquals(LEADER_KEY, entry.value)

    async def _wait_for_expiry(self, entry: StoreEntry, silence_start: float) -> Condition | None:
        """Return None if the leader renews its lease, or has been replaced.

        While etcd itself elects, a live leader cannot renew, and the last renewal of a dead one commits late. So only
        a renewal after a confirmed read counts, and the leader has a third of the lease for it.
        """
        await self._read_leader_with_retries()
        confirmed, lease = self._entry, self._timeouts.leader_lease
        if confirmed is None or confirmed.value != entry.value:
            return None
        timeout_seconds = max(silence_start + lease - time.monotonic(), lease / 3)
        if await wait_for_event(self._changes.get_next_change(), timeout_seconds):
            return None
        # The condition holds after a renewal too, so a replica that was paused or cut off must look again.
        await self._read_leader_with_retries()
        return ValueEquals(LEADER_KEY, entry.value) if self._entry is confirmed else None

    async def _hold_leadership(self, leadership: Leadership) -> None:
        async with run_in_background(self._wait_for_successor(leadership)):
            if self._detection:
                renewer = LeaseRenewer(
                    self._detection.open_store, leadership.fence, self._timeouts, self._grace_seconds
                )
                try:
                    await renewer.renew_until_lost()
                except Exception:
                    logger.exception("replica %s cannot renew its lease", self._name)
                finally:
                    if renewer.starved_count > 1:
                        self._grace_seconds = 2 * (self._grace_seconds + self._timeouts.leader_lease)
                leadership.lost.set()
            await leadership.lost.wait()
        logger.warning("replica %s has lost the leadership of epoch %d", self._name, leadership.epoch)

    async def _wait_for_successor(self, leadership: Leadership) -> None:
        while _get_epoch(self._entry) <= leadership.epoch:
            await self._changes.get_next_change().wait()
        leadership.lost.set()

    async def _resign_leadership(self, leader: LeaderRecord, fence: ValueEquals) -> None:
        """If the write fails, the lease expires instead."""
        self._resignation_time = time.monotonic()
        value = msgspec.json.encode(
            LeaderRecord(leader.name, leader.epoch, has_resigned=True, successor=self.successor)
        )
        with suppress(StoreError, TimeoutError):
            async with asyncio.timeout(self._timeouts.raft_election):
                if revision := await self._store.transact([fence], [Put(LEADER_KEY, value)]):
                    self._observe_entry(StoreEntry(LEADER_KEY, value, revision))


def _decode_leader(entry: StoreEntry | None) -> LeaderRecord | None:
    return msgspec.json.decode(entry.value, type=LeaderRecord) if entry else None


def _get_epoch(entry: StoreEntry | None) -> int:
    leader = _decode_leader(entry)
    return leader.epoch if leader else 0
