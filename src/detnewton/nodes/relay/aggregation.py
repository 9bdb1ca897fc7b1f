"""Batches the contributions of one round and sums their Hessians. No I/O; time is an argument."""

import math
from typing import NamedTuple

import numpy as np

from detnewton.nodes.transport.frames import compute_contribution_limit
from detnewton.retrain.messages import (
    Contribution,
    Rejection,
    RejectionReason,
    RoundRequest,
    RoundTag,
    Submission,
    count_hessian_values,
    get_arrays,
)

_BATCH_BYTES = 112 << 10
"""A batch without Hessians is sent at this size, so that the leader handles it while the next one fills."""
_BATCH_DELAY_SECONDS = 0.005
# A sum is sent when arrivals pause. The pause and the longest delay grow with the round's duration, so that they
# cost a bounded share of it. See journal/relay-batching.md.
_QUIET_SHARE, _MIN_QUIET_SECONDS, _MAX_QUIET_SECONDS = 0.1, 0.1, 0.25
_DELAY_SHARE, _MIN_DELAY_SECONDS = 0.3, 0.4
_RESUBMISSION_DELAY_SECONDS = 0.01
"""Time for the other rejections of the same sum to arrive."""
_MAX_HESSIAN_MAGNITUDE = 1e140
"""Keeps any sum below the magnitude that the leader refuses."""


class Entry(NamedTuple):
    contribution: Contribution
    hessian: np.ndarray | None


def combine_entries(tag: RoundTag, entries: list[Entry]) -> Submission:
    """Return one submission for `entries`. Hessians are added in float64, in the order of the shard names."""
    entries = sorted(entries, key=lambda entry: entry.contribution.shard)
    hessians = [entry.hessian for entry in entries if entry.hessian is not None]
    total = hessians[0] if len(hessians) == 1 else None
    if len(hessians) > 1:
        total = np.zeros(len(hessians[0]))
        for hessian in hessians:
            total += hessian
    return Submission(tag=tag, contributions=[entry.contribution for entry in entries], hessian=total)


class RoundAggregator:
    """Keeps every entry until the round ends, so that a rejected sum can be formed again without some shards."""

    def __init__(self, request: RoundRequest, awaited_shards: set[str], now: float) -> None:
        self.tag = request.tag
        self.is_pooled = request.is_pooled
        self._dimension = request.dimension
        self._awaited_shards = awaited_shards
        self._start_time = now
        # By shard, then by worker in order of arrival. With Hessians, only a shard's first entry is in a sum.
        self._entries: dict[str, dict[str, Entry]] = {}
        self._pending: dict[tuple[str, str], Entry] = {}
        self._pending_byte_count = 0
        self._quiet_deadline = math.inf
        self._delay_deadline = math.inf
        self._earliest_flush_time = now

    def add_awaited_shard(self, shard: str) -> None:
        if shard not in self._entries:
            self._awaited_shards.add(shard)

    def remove_awaited_shard(self, shard: str) -> None:
        self._awaited_shards.discard(shard)

    def add_entry(self, entry: Entry, now: float) -> RejectionReason | None:
        """Accept `entry` for forwarding, or return the reason why not."""
        shard, worker = entry.contribution.shard, entry.contribution.worker
        if worker in self._entries.get(shard, ()):
            return RejectionReason.DUPLICATE_WORKER
        if reason := self._validate_entry(entry):
            return reason
        shard_entries = self._entries.setdefault(shard, {})
        shard_entries[worker] = entry
        self._awaited_shards.discard(shard)
        if entry.hessian is None or len(shard_entries) == 1:
            self._add_pending(entry, now)
        return None

    def handle_rejection(self, rejection: Rejection, now: float) -> None:
        """Forward again an entry that was rejected only for its sum, or else the standby's in its place."""
        shard_entries = self._entries.get(rejection.shard, {})
        if rejection.worker not in shard_entries:
            return
        if rejection.reason is not RejectionReason.OVERLAPPING_SUM:
            is_counted = rejection.reason is RejectionReason.DUPLICATE_SHARD
            for worker in list(shard_entries) if is_counted else [rejection.worker]:
                del shard_entries[worker]
                self._pending.pop((rejection.shard, worker), None)
        successor = next(iter(shard_entries.values()), None)
        if successor is not None and successor.hessian is not None:
            self._add_pending(successor, now)
            self._delay_deadline = self._earliest_flush_time = now + _RESUBMISSION_DELAY_SECONDS

    def get_flush_time(self) -> float | None:
        """Return when `take_pending` is due, or None if nothing is pending."""
        if not self._pending:
            return None
        if not self._awaited_shards or (not self.is_pooled and self._pending_byte_count >= _BATCH_BYTES):
            return self._earliest_flush_time
        return min(self._quiet_deadline, self._delay_deadline)

    def take_pending(self) -> list[Entry]:
        entries = list(self._pending.values())
        self._pending.clear()
        self._pending_byte_count = 0
        self._delay_deadline = math.inf
        return entries

    def _add_pending(self, entry: Entry, now: float) -> None:
        self._pending[entry.contribution.shard, entry.contribution.worker] = entry
        self._pending_byte_count += _count_bytes(entry.contribution)
        quiet_seconds = delay_seconds = _BATCH_DELAY_SECONDS
        if self.is_pooled:
            elapsed_seconds = now - self._start_time
            quiet_seconds = min(max(_QUIET_SHARE * elapsed_seconds, _MIN_QUIET_SECONDS), _MAX_QUIET_SECONDS)
            delay_seconds = max(_DELAY_SHARE * elapsed_seconds, _MIN_DELAY_SECONDS)
        self._quiet_deadline = now + quiet_seconds
        self._delay_deadline = min(self._delay_deadline, now + delay_seconds)

    def _validate_entry(self, entry: Entry) -> RejectionReason | None:
        if _count_bytes(entry.contribution) > compute_contribution_limit(self._dimension):
            return RejectionReason.OVERSIZED
        if (entry.hessian is not None) != self.is_pooled:
            return RejectionReason.MALFORMED
        if entry.hessian is None:
            return None
        if len(entry.hessian) != count_hessian_values(self._dimension):
            return RejectionReason.MALFORMED
        # NaN fails the comparison too.
        return None if float(np.abs(entry.hessian).max()) < _MAX_HESSIAN_MAGNITUDE else RejectionReason.NON_FINITE


def _count_bytes(contribution: Contribution) -> int:
    return len(contribution.shard) + len(contribution.worker) + sum(array.nbytes for array in get_arrays(contribution))
