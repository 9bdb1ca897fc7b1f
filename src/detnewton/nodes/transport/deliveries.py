"""The leader's view of the parts in transit, from its own pulls and its relays' reports.

It decides whether a part that is offered on a second path is pulled there too, so that a part crosses each hop once
unless a hop has failed.
"""

import asyncio
import logging
import math
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from detnewton.formats.codec import encode_value
from detnewton.nodes.transport.answers import AnswerIntake
from detnewton.nodes.transport.frames import AnswerOffered, PullGranted, PullProposed
from detnewton.nodes.transport.puller import CHECK_SECONDS, Puller
from detnewton.nodes.transport.registry import Connection
from detnewton.training.retrain.collector import compare_tags
from detnewton.training.retrain.messages import AnnouncedPart, PartKey, RejectionReason, RoundTag, TransferStatus

logger = logging.getLogger(__name__)

_CLAIM_SECONDS = 2.0
"""A relay's report that it has a part is valid for this long, times the suspicion factor, plus the round's grace."""
_URGENT_SECONDS = 0.005


@dataclass
class _RoundDeliveries:
    claims: dict[PartKey, dict[Connection, float]] = field(default_factory=lambda: defaultdict(dict))
    """By part: the relays that report it as in transit, and when each report expires."""
    repeat_times: dict[PartKey, float] = field(default_factory=dict)
    """By part: when a second path may pull it at the earliest. Its first path may only be slow to report it."""
    announced_keys: set[PartKey] = field(default_factory=set)
    new_parts: list[AnnouncedPart] = field(default_factory=list)
    """The announced parts that the next status will report."""
    had_parts_in_transit: bool = False
    """Whether the last status reported any part in transit."""


class DeliveryTracker:
    def __init__(self, intake: AnswerIntake, puller: Puller, on_status: Callable[[TransferStatus], None]) -> None:
        self.on_rejection: Callable[[RejectionReason], None] = lambda _reason: None
        """Called for each part of a late offer, which the retrain never sees."""
        self._intake = intake
        self._puller = puller
        self._on_status = on_status
        self._rounds: dict[RoundTag, _RoundDeliveries] = defaultdict(_RoundDeliveries)
        self._timer: asyncio.TimerHandle | None = None
        self._is_timer_urgent = False

    def may_pull_repeat(self, connection: Connection, message: AnswerOffered) -> bool:
        return self._needs_second_path(message.tag, message.parts[0].key)

    def handle_started_pull(self, message: AnswerOffered) -> None:
        """A pushed answer has usually been admitted by the next periodic status, which then need not name it."""
        self._rounds[message.tag].repeat_times.update((part.key, -math.inf) for part in message.parts)
        self._schedule_status(message.tag, is_urgent=message.offer.push_generation is None)

    def handle_unknown_tag(self, connection: Connection, message: AnswerOffered) -> None:
        tags = self._intake.list_tags()
        expected = next((tag for tag in tags if tag.retrain_id == message.tag.retrain_id), None)
        reason = (expected and compare_tags(message.tag, expected)) or RejectionReason.NOT_LEADER
        for part in message.parts:
            self.on_rejection(reason)
            connection.send_reply(part.build_rejection(message.tag, reason))

    def handle_proposal(self, connection: Connection, message: PullProposed) -> None:
        if reply := self._intake.get_final_reply(message.tag, message.key):
            connection.send_reply(reply)
        elif message.tag in self._intake.list_tags() and self._needs_second_path(message.tag, message.key):
            self._rounds[message.tag].claims[message.key][connection] = self._compute_expiry_time(message.tag)
            self._schedule_status(message.tag, is_urgent=False)
            logger.info("a part is pulled again", extra={"worker": message.key[0], "relay": connection.client})
            connection.channel.send(encode_value(PullGranted(message.tag, message.key)))

    def handle_relay_status(self, connection: Connection, status: TransferStatus) -> None:
        """A part that the status omits has just been sent, so its claim stays until it expires."""
        if status.tag not in self._intake.list_tags():
            return
        state, expiry_time = self._rounds[status.tag], self._compute_expiry_time(status.tag)
        workers = connection.authorized_workers
        state.new_parts += [part for part in status.announced if part.worker in workers]
        state.repeat_times.update((key, -math.inf) for key in status.in_transit + status.stalled if key[0] in workers)
        is_delivering = connection.client not in self._find_stalled_clients(status.tag)
        for key in status.in_transit:
            if key[0] in workers:
                state.claims[key][connection] = expiry_time
                if is_delivering:
                    self._intake.cancel_direct_pull(status.tag, key)
        for key in state.claims.keys() & status.stalled:
            claims = state.claims[key].items()
            state.claims[key] = {other: expiry for other, expiry in claims if other.client != connection.client}
        self._schedule_status(status.tag, is_urgent=bool(status.announced))

    def _compute_expiry_time(self, tag: RoundTag) -> float:
        seconds = _CLAIM_SECONDS * self._puller.receiver.suspicion_factor + self._intake.compute_grace_seconds(tag)
        return self._puller.read_clock() + seconds

    def _needs_second_path(self, tag: RoundTag, key: PartKey) -> bool:
        now = time.monotonic()
        repeat_time = self._rounds[tag].repeat_times.setdefault(key, now + self._intake.compute_grace_seconds(tag))
        return now >= repeat_time and key not in self._find_parts_in_transit(tag)

    def _find_stalled_clients(self, tag: RoundTag) -> set[str]:
        return {item.connection.client for item in self._intake.iterate_pulled_parts(tag) if item.is_stalled}

    def _find_parts_in_transit(self, tag: RoundTag) -> set[PartKey]:
        """Everything that a relay holds waits behind its stalled sum, so none of that counts."""
        state, now = self._rounds[tag], self._puller.read_clock()
        stalled_clients = self._find_stalled_clients(tag)
        keys = {item.part.key for item in self._intake.iterate_pulled_parts(tag) if not item.is_stalled}
        for key, claims in list(state.claims.items()):
            relays = [relay for relay, expiry in claims.items() if now < expiry and relay.channel.transfers.is_open]
            if not relays or self._intake.get_final_reply(tag, key):
                del state.claims[key]
            elif any(relay.client not in stalled_clients for relay in relays):
                keys.add(key)
        return keys

    def _schedule_status(self, tag: RoundTag, *, is_urgent: bool) -> None:
        self._rounds.setdefault(tag, _RoundDeliveries())
        if self._timer is None or (is_urgent and not self._is_timer_urgent):
            if self._timer is not None:
                self._timer.cancel()
            delay_seconds = _URGENT_SECONDS if is_urgent else CHECK_SECONDS
            self._timer = asyncio.get_running_loop().call_later(delay_seconds, self._publish_statuses)
            self._is_timer_urgent = is_urgent

    def _publish_statuses(self) -> None:
        self._timer = None
        for tag in self._rounds.keys() - self._intake.list_tags():
            del self._rounds[tag]
        for tag, state in self._rounds.items():
            pulled_parts = list(self._intake.iterate_pulled_parts(tag))
            for part, connection, _ in pulled_parts:
                if not connection.is_relay and part.key not in state.announced_keys:
                    state.announced_keys.add(part.key)
                    state.new_parts.append(part)
            new_parts = [part for part in state.new_parts if not self._intake.get_final_reply(tag, part.key)]
            keys = self._find_parts_in_transit(tag)
            if keys or new_parts or state.had_parts_in_transit:
                self._on_status(TransferStatus(tag, new_parts, sorted(keys)))
            state.new_parts, state.had_parts_in_transit = [], bool(keys)
            if pulled_parts or state.claims:
                self._schedule_status(tag, is_urgent=False)
