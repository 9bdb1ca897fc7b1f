"""Decides which payloads a node receives now, within a byte budget, and which transfers have stalled.

Only the receiver knows whether a sender has credit, so only the receiver judges a transfer:

    WAITING -> RECEIVING -> COMPLETE       A payload that waits for the budget is never late.
                 ^    |
                 |    v
                 STALLED                   Any state can become CANCELLED.

See journal/decisions/pulled-transfers.md.
"""

import enum
import math
from collections import Counter, defaultdict, deque
from collections.abc import Hashable
from dataclasses import dataclass, field
from statistics import median_low
from typing import NamedTuple, Protocol

from detnewton.transfer.payloads import CHUNK_BYTES, Payload

STALL_SECONDS = 1.0
"""The timeout without an arrived byte. A transfer's elapsed time is added, because giving it up would waste that."""
_FIRST_BYTE_FACTOR = 3
"""The multiple of `STALL_SECONDS` for the first byte, which may need the handshakes of a new connection."""
_MAX_STALL_FACTOR = 10
RATE_WINDOW_SECONDS = 3.0
SLOW_FACTOR = 6
"""A transfer is slow if the median of its site's other transfers is this many times as fast."""
_MIN_RATE_SECONDS = 0.25
"""A shorter time measures buffers, and not a link."""
_RATE_MEMORY_SECONDS = 60.0
_REMEMBERED_RATE_COUNT = 32


class PullState(enum.Enum):
    WAITING = enum.auto()
    RECEIVING = enum.auto()
    STALLED = enum.auto()
    """No bytes arrive, they arrive slowly, or the peer is closed. Only arriving bytes end this state."""
    COMPLETE = enum.auto()
    CANCELLED = enum.auto()


class Peer(Protocol):
    """The connections to one sender."""

    is_open: bool
    arrived_byte_count: int
    """The bytes received from the peer, including incomplete chunks, so that a slow link shows progress."""
    contact_count: int
    """A counter that rises whenever the sender's other messages arrive."""

    def request_chunks(self, pull: "Pull") -> None:
        """Ask for the missing chunks, and pass each that arrives to `pull`."""

    def end_pull(self, pull: "Pull") -> None:
        """Tell the sender that no more chunks are needed."""

    def reset_connections(self) -> None:
        """Replace the connections that carry chunks, and request the missing ones again."""


class BudgetGroup(NamedTuple):
    """Transfers whose rates are comparable. One payload of each group is admitted even beyond the budget."""

    site: str
    kind: Hashable


@dataclass(eq=False)
class Pull:
    payload: Payload
    peer: Peer
    group: BudgetGroup | None = None
    """None for a payload that needs no budget."""
    sender: str = ""
    grace_seconds: float = 0.0
    """Added to its timeouts. It is not slow if it will end within `SLOW_FACTOR` times this."""
    state: PullState = PullState.WAITING
    has_credit: bool = False
    """The payload's size is reserved in the budget and, unless it is complete, its chunks are requested."""
    is_slow: bool = False
    start_time: float = math.inf
    """When it last got credit."""
    stall_deadline: float = math.inf
    arrived_byte_count: int = 0
    """`Peer.arrived_byte_count` at the last check."""
    contact_count: int = 0
    """`Peer.contact_count` at the last check."""
    reset_deadline: float = math.inf
    """Set at the first message that the sender delivers without a chunk."""
    samples: deque[tuple[float, int]] = field(default_factory=deque)
    """Times and `arrived_byte_count` of the last `RATE_WINDOW_SECONDS`, from the first byte on."""

    def compute_rate(self, min_seconds: float) -> float | None:
        """Return the recent bytes per second, or None if the samples cover less than `min_seconds`."""
        seconds = self.samples[-1][0] - self.samples[0][0] if self.samples else 0.0
        return (self.samples[-1][1] - self.samples[0][1]) / seconds if seconds >= min_seconds else None


class _CompletedRate(NamedTuple):
    sender: str
    bytes_per_second: float
    end_time: float


class PayloadReceiver:
    """A payload's whole size is reserved from its admission until `remove_pull`, when its consumer has finished.

    The reserved bytes exceed `byte_limit` by at most one payload of each group, and those under standing credit.
    """

    def __init__(self, byte_limit: int) -> None:
        self.suspicion_factor = 1.0
        self.reserved_byte_count = 0
        self._byte_limit = byte_limit
        self._queued_pulls: dict[Pull, None] = {}
        """The pulls without credit, in their order of arrival."""
        self._active_pulls: dict[Pull, None] = {}
        """The incomplete pulls with credit."""
        self._group_counts: Counter[BudgetGroup] = Counter()
        """The number of pulls with credit in each group."""
        self._completed_rates: dict[BudgetGroup, deque[_CompletedRate]] = defaultdict(
            lambda: deque(maxlen=_REMEMBERED_RATE_COUNT)
        )

    @property
    def has_incomplete_pulls(self) -> bool:
        return bool(self._queued_pulls or self._active_pulls)

    def add_pull(self, pull: Pull, now: float, *, has_standing_credit: bool = False) -> None:
        if has_standing_credit or pull.group is None:
            self._grant_credit(pull, now)
        else:
            self._queued_pulls[pull] = None
            self._admit_pulls(now)

    def move_pull(self, pull: Pull, peer: Peer, now: float) -> None:
        """Continue an incomplete pull with the missing chunks from `peer`."""
        is_active = pull in self._active_pulls
        if is_active:
            pull.peer.end_pull(pull)
        pull.peer = peer
        if is_active:
            self._request_chunks(pull, now)
        else:
            self._admit_pulls(now)

    def complete_pull(self, pull: Pull, now: float) -> None:
        """Every chunk has arrived."""
        del self._active_pulls[pull]
        pull.state = PullState.COMPLETE
        pull.peer.end_pull(pull)
        if pull.group is not None:
            rate = pull.payload.id.byte_count / max(now - pull.start_time, _MIN_RATE_SECONDS)
            self._completed_rates[pull.group].append(_CompletedRate(pull.sender, rate, now))

    def remove_pull(self, pull: Pull, now: float) -> None:
        """Return the pull's budget, and cancel it unless it is complete."""
        if pull.state is not PullState.COMPLETE:
            pull.state = PullState.CANCELLED
        self._queued_pulls.pop(pull, None)
        if pull.has_credit:
            self._revoke_credit(pull)
            self._admit_pulls(now)

    def check_pulls(self, now: float) -> list[Pull]:
        """Update every state. Return the pulls that have just timed out, or are slow.

        `now` must not advance while the caller is paused.
        """
        timed_out_pulls = [pull for pull in self._active_pulls if self._check_progress(pull, now)]
        blocked_pulls = [pull for pull in self._active_pulls if self._check_contact(pull, now)]
        for peer in dict.fromkeys(pull.peer for pull in timed_out_pulls + blocked_pulls):
            peer.reset_connections()
        slow_pulls = self._find_slow_pulls(now)
        for pull in self._queued_pulls:
            if not pull.peer.is_open:
                pull.state = PullState.STALLED
        self._admit_pulls(now)
        return list(dict.fromkeys(timed_out_pulls + slow_pulls))

    def _check_progress(self, pull: Pull, now: float) -> bool:
        """Return whether `pull` has timed out."""
        has_advanced = pull.peer.arrived_byte_count > pull.arrived_byte_count
        pull.arrived_byte_count = pull.peer.arrived_byte_count
        if has_advanced or pull.samples:
            pull.samples.append((now, pull.arrived_byte_count))
            while len(pull.samples) > 1 and pull.samples[1][0] <= now - RATE_WINDOW_SECONDS:
                pull.samples.popleft()
        base_seconds = STALL_SECONDS * self.suspicion_factor
        if not pull.peer.is_open:
            pull.state = PullState.STALLED
        elif has_advanced:
            pull.reset_deadline, pull.contact_count = math.inf, pull.peer.contact_count
            pull.state = PullState.STALLED if pull.is_slow else PullState.RECEIVING
            timeout_seconds = base_seconds + pull.grace_seconds + now - pull.start_time
            pull.stall_deadline = now + min(timeout_seconds, _MAX_STALL_FACTOR * base_seconds)
        elif now >= pull.stall_deadline:
            pull.state, pull.reset_deadline = PullState.STALLED, math.inf
            pull.stall_deadline = now + _FIRST_BYTE_FACTOR * base_seconds
            return True
        return False

    def _check_contact(self, pull: Pull, now: float) -> bool:
        """Return whether the sender runs and is reachable, but its chunks do not arrive.

        New connections then cost little, so they are tried before the pull times out and its part is sent again.
        """
        has_contact = pull.peer.contact_count > pull.contact_count
        pull.contact_count = pull.peer.contact_count
        if not has_contact:
            return False
        if now >= pull.reset_deadline:
            pull.reset_deadline = now + _FIRST_BYTE_FACTOR * STALL_SECONDS * self.suspicion_factor
            return True
        if pull.reset_deadline == math.inf:
            factor = 1 if pull.samples and pull.state is PullState.RECEIVING else _FIRST_BYTE_FACTOR
            pull.reset_deadline = now + factor * STALL_SECONDS * self.suspicion_factor
        return False

    def _find_slow_pulls(self, now: float) -> list[Pull]:
        """A completed transfer may have had the receiver's link to itself, so its rate is divided among all."""
        groups: dict[BudgetGroup, list[Pull]] = defaultdict(list)
        for pull in self._active_pulls:
            if pull.group is not None:
                groups[pull.group].append(pull)
        slow_pulls = []
        for group, pulls in groups.items():
            rates = [
                (item.sender, item.bytes_per_second / len(self._active_pulls))
                for item in self._completed_rates[group]
                if now < item.end_time + _RATE_MEMORY_SECONDS
            ]
            rates += [(pull.sender, rate) for pull in pulls if (rate := pull.compute_rate(STALL_SECONDS)) is not None]
            for pull in pulls:
                if rate := pull.compute_rate(RATE_WINDOW_SECONDS):  # Without any byte, the timeout decides.
                    other_rates = [other_rate for sender, other_rate in rates if sender != pull.sender]
                    is_behind = SLOW_FACTOR * self.suspicion_factor * rate < median_low(other_rates or [0.0])
                    remaining_seconds = pull.payload.missing_count * CHUNK_BYTES / rate
                    pull.is_slow = is_behind and remaining_seconds > SLOW_FACTOR * pull.grace_seconds
                if pull.is_slow:
                    pull.state = PullState.STALLED
                    slow_pulls.append(pull)
        return slow_pulls

    def _admit_pulls(self, now: float) -> None:
        """A stalled pull gives up its memory if another one waits, and is admitted again after all of those."""
        if not self._queued_pulls:
            return
        self._admit_in_turn(PullState.WAITING, now)
        if any(pull.state is PullState.WAITING for pull in self._queued_pulls):
            for pull in [pull for pull in self._active_pulls if pull.state is PullState.STALLED and pull.group]:
                self._revoke_credit(pull)
                pull.payload.discard_chunks()
                self._queued_pulls[pull] = None
            self._admit_in_turn(PullState.WAITING, now)
        if not any(pull.state is PullState.WAITING for pull in self._queued_pulls):
            self._admit_in_turn(PullState.STALLED, now)

    def _admit_in_turn(self, state: PullState, now: float) -> None:
        """Admit the queued pulls of `state` that fit: groups take turns, and each is first come, first served."""
        counts, turns = self._group_counts.copy(), {}
        for pull in self._queued_pulls:
            assert pull.group is not None
            if pull.state is state and pull.peer.is_open:
                turns[pull] = counts[pull.group]
                counts[pull.group] += 1
        for pull in sorted(turns, key=turns.__getitem__):
            if turns[pull] and self.reserved_byte_count + pull.payload.id.byte_count > self._byte_limit:
                return
            del self._queued_pulls[pull]
            self._grant_credit(pull, now)

    def _grant_credit(self, pull: Pull, now: float) -> None:
        pull.has_credit = True
        if pull.state is PullState.WAITING:
            pull.state = PullState.RECEIVING
        if pull.group is not None:
            self.reserved_byte_count += pull.payload.id.byte_count
            self._group_counts[pull.group] += 1
        self._active_pulls[pull] = None
        self._request_chunks(pull, now)

    def _revoke_credit(self, pull: Pull) -> None:
        pull.has_credit = False
        if pull.group is not None:
            self.reserved_byte_count -= pull.payload.id.byte_count
            self._group_counts[pull.group] -= 1
        if pull in self._active_pulls:
            del self._active_pulls[pull]
            pull.peer.end_pull(pull)

    def _request_chunks(self, pull: Pull, now: float) -> None:
        pull.start_time = now
        pull.stall_deadline = now + _FIRST_BYTE_FACTOR * STALL_SECONDS * self.suspicion_factor + pull.grace_seconds
        pull.arrived_byte_count = pull.peer.arrived_byte_count
        pull.reset_deadline = math.inf
        pull.samples.clear()
        pull.peer.request_chunks(pull)
