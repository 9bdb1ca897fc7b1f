"""A worker's or a relay's view of all its hubs: follows the one with the newest epoch.

Links that lead to the same leader form a group, ordered by rank. A link is subscribed to its hub's state unless a
link of lower rank in its group is open and not suspected of a stall. See journal/decisions/standby-paths.md.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from detnewton.concurrency.notification import ChangeNotifier
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.nodes.transport.channel import MessageChannel
from detnewton.nodes.transport.frames import (
    AssignmentCleared,
    DownstreamMessage,
    EpochStarted,
    PathMessage,
    PathProbe,
    PathStalled,
    Preload,
    ReferenceBlob,
    ReferenceHeld,
    ReferenceMissing,
    ReplicaUrls,
    RequestCleared,
    Subscribe,
    Unsubscribe,
    UploadPending,
    UpstreamBusy,
    UpstreamStalled,
    VectorBlob,
    VectorsMissing,
    WorkerReplaced,
    needs_reference,
)
from detnewton.nodes.transport.references import ReferenceCache
from detnewton.training.retrain.messages import (
    Acknowledgement,
    Assignment,
    ListingRequest,
    Rejection,
    RejectionReason,
    RoundRequest,
    RoundTag,
    Submission,
    WorkerMessage,
)
from detnewton.training.scheduler.messages import Allocation

logger = logging.getLogger(__name__)

STALE_EPOCH_TIMEOUT_SECONDS = 10.0
"""How long lower epochs stay ignored after the last assignment of a higher one has ended. A stale leader steps
down within this time, whereas a cluster that was rebuilt with lower epochs must be followed eventually."""
FALLBACK_RANK = 2
"""Of a worker's direct links, if its site has relays."""
_PROBE_INTERVAL_SECONDS = 1.0
_UPLOAD_PENDING_SECONDS = 2.0
"""For which one `UploadPending` or `UpstreamBusy` is valid."""
_SLOW_LINK_SECONDS = 300.0
"""For which a link counts as slow after a slow transfer. Relays that share a slow link are tried once in this time."""


class _UploadKey(NamedTuple):
    """A submission's key in the send queue."""

    tag: RoundTag
    parts: tuple[tuple[str, int], ...]
    """By worker and part number."""


@dataclass(eq=False)
class SlotState:
    """What a hub has sent for one retrain."""

    assignment: Assignment
    request: RoundRequest | None = None
    fetched_request: RoundRequest | None = None
    """The last one whose missing vectors were asked for."""
    delivered_request: RoundRequest | None = None
    allocations: dict[str, Allocation] = field(default_factory=dict)


@dataclass(eq=False)
class Link:
    """An open connection to one hub, and that hub's current state."""

    url: str
    channel: MessageChannel[DownstreamMessage]
    group: str = ""
    rank: int = 0
    is_subscribed: bool = True
    is_awaiting_state: bool = False
    """It was subscribed, and the hub has not answered yet."""
    is_suspected: bool = False
    awaited_tags: frozenset[RoundTag] = frozenset()
    """The rounds that were open when it echoed a probe during a direct transfer. It is restored after their end."""
    epoch: int | None = None
    """Of the hub's latest assignment, also on a standby link."""
    replica_generation: int = 0
    slots: dict[str, SlotState] = field(default_factory=dict)
    upload_pending_time: float = -math.inf
    upstream_busy_time: float = -math.inf
    slow_time: float = -math.inf
    """When a transfer last had a low rate, on this connection or upstream of its relay."""

    @property
    def is_slow(self) -> bool:
        return time.monotonic() < self.slow_time + _SLOW_LINK_SECONDS

    @property
    def has_active_transfer(self) -> bool:
        """Whether a transfer advances, on this connection or upstream of its relay."""
        return self.channel.has_active_transfer or time.monotonic() < self.upload_pending_time + _UPLOAD_PENDING_SECONDS

    def get_assignments(self) -> dict[str, Assignment]:
        return {slot: state.assignment for slot, state in self.slots.items()}

    def get_round_tags(self) -> frozenset[RoundTag]:
        return frozenset(state.request.tag for state in self.slots.values() if state.request)


class UplinkListener(Protocol):
    """Called on the event loop; the methods must not block."""

    def handle_link_opened(self, link: Link) -> None: ...

    def handle_link_closed(self) -> None: ...

    def handle_assignment(self, assignment: Assignment | None, slot: str) -> None:
        """Repeated after a change of path: reports must be sent again, and the allocation and the request follow."""

    def handle_allocation(self, allocation: Allocation) -> None: ...

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None, slot: str) -> None:
        """`reference_blob` is None in the starting round, even if `request` names one."""

    def handle_preload(self, preload: Preload) -> None: ...

    def handle_rejection(self, rejection: Rejection) -> None: ...

    def handle_acknowledgement(self, acknowledgement: Acknowledgement) -> None: ...


def _close_replaced_link(link: Link, message: WorkerReplaced) -> None:
    logger.error(
        "%s refused this worker: a process that started later also has the name %r. Stop one of them, or give each "
        "its own --worker-name or shard credential",
        link.url,
        message.worker,
    )
    link.channel.abort()


def _get_rank(link: Link) -> int:
    return link.rank


def _is_preferred(link: Link, other: Link) -> bool:
    return link.group == other.group and link.rank < other.rank


def _is_other_relay(link: Link, other: Link) -> bool:
    """Return whether they lead to a worker's two relays. Its direct links do not count, since they bypass the sums."""
    return link.group == other.group and link.url != other.url and {link.rank, other.rank} == {0, 1}


def _must_stay_active(active: Link, recovered: Link) -> bool:
    """A change of path would start an active transfer again, which only pays if it leaves a slow relay."""
    if _is_other_relay(active, recovered) and _is_preferred(recovered, active) and active.is_slow != recovered.is_slow:
        return recovered.is_slow and not active.is_suspected
    return active.has_active_transfer


def _cancel_uploads(links: list[Link], retrain_id: str, kept_tag: RoundTag | None = None) -> None:
    def is_abandoned(key: Hashable) -> bool:
        return isinstance(key, _UploadKey) and key.tag.retrain_id == retrain_id and key.tag != kept_tag

    for link in links:
        link.channel.cancel_chunked_messages(is_abandoned)


def _discard_older_state(state: SlotState, previous: SlotState) -> None:
    """Remove from `state` what `previous` has superseded on another link. The newer messages are still in transit."""
    # The round number falls when a retrain repeats its profile round or starts again. New allocations precede that.
    allocations = state.allocations.items()
    is_ahead = any(item.number > previous.allocations.get(name, item).number for name, item in allocations)
    if state.request and previous.request and state.request.tag.round_number < previous.request.tag.round_number:
        state.request = state.request if is_ahead else None
    state.allocations = {
        name: item for name, item in allocations if item.number >= previous.allocations.get(name, item).number
    }


class Uplink:
    def __init__(
        self,
        listener: UplinkListener,
        stale_epoch_timeout_seconds: float = STALE_EPOCH_TIMEOUT_SECONDS,
        *,
        on_reference: Callable[[str, bytes], None] = lambda _digest, _blob: None,
        on_replacement: Callable[[Link, WorkerReplaced], None] = _close_replaced_link,
        on_path_message: Callable[[PathMessage], None] = lambda _message: None,
        on_listing_request: Callable[[ListingRequest], None] = lambda _request: None,
        on_replica_urls: Callable[[ReplicaUrls], None] = lambda _message: None,
        accepts_vectors: Callable[[int], bool] = lambda _byte_count: True,
    ) -> None:
        """A relay passes the messages of the `on_` callbacks on to its workers.

        A request whose `vector_byte_count` fails `accepts_vectors` reaches the listener without its vectors.
        """
        self._accepts_vectors = accepts_vectors
        self._on_listing_request = on_listing_request
        self._on_reference = on_reference
        self._on_replacement = on_replacement
        self._on_replica_urls = on_replica_urls
        self.replica_urls: list[str] = []
        """Empty until a hub announces that the set of replicas has changed."""
        self.links: list[Link] = []
        self.active_link: Link | None = None
        self.link_changes = ChangeNotifier()
        self.references = ReferenceCache()
        self.worker_name = ""
        """Set by the dialer. Empty on a relay."""
        self._on_path_message = on_path_message
        self._probe_timer: asyncio.TimerHandle | None = None
        self._listener = listener
        self._suspicion_factor = 1.0
        self._slots: dict[str, SlotState] = {}
        """Those whose assignments the listener has."""
        self._vectors: dict[str, bytes] = {}
        self._vector_digests: dict[str, set[str]] = {}
        """By slot: those of its last request. They outlast a failover."""
        self._minimum_epoch = 0
        self._stale_epoch_timeout_seconds = stale_epoch_timeout_seconds
        self._epoch_timer: asyncio.TimerHandle | None = None

    def send_message(self, message: WorkerMessage, is_repeat: bool = False) -> None:
        """Queue `message` for the hub being followed or, if `is_repeat`, for another path to the same leader, if any.

        Each path preserves the order. Without a hub the message is dropped: the next assignment asks again.
        A repeat is also dropped during an active transfer, which explains the missing reply and needs the bandwidth.
        """
        link = self.active_link
        if is_repeat:
            if any(other.has_active_transfer for other in self.links):
                return
            others = [other for other in self.links if other is not link and self._reaches_leader(other)]
            link = min((other for other in others if not other.is_suspected), key=_get_rank, default=link)
        if link is None:
            return
        key = None
        if isinstance(message, Submission):
            key = _UploadKey(message.tag, tuple((item.worker, item.part_number) for item in message.contributions))
        if key is None or key != link.channel.writing_key:
            link.channel.send(encode_value(message), key, keeps_position=True)

    def get_urls(self) -> set[str]:
        """Return the URLs of the connected hubs."""
        return {link.url for link in self.links}

    def add_link(self, link: Link) -> None:
        self.links.append(link)
        link.channel.on_stall = lambda: self.suspect_links([link])
        link.channel.on_slow_transfer = lambda: self._handle_slow_transfer(link)
        link.channel.get_suspicion_factor = lambda: self._suspicion_factor
        self._listener.handle_link_opened(link)
        # A working path is left only for one that has answered a probe.
        self.suspect_links([link] if self.active_link and _is_preferred(link, self.active_link) else [])

    def remove_link(self, link: Link) -> None:
        self.links.remove(link)
        self._update_subscriptions()
        self._listener.handle_link_closed()

    def handle_messages(self, link: Link, messages: list[DownstreamMessage]) -> None:
        for message in messages:
            match message:
                case Acknowledgement():
                    self._listener.handle_acknowledgement(message)
                case Rejection() if self._reaches_leader(link):
                    self._listener.handle_rejection(message)
                case Rejection():
                    level = logging.WARNING if message.reason is RejectionReason.MALFORMED else logging.INFO
                    logger.log(level, "rejected by %s: %s %s", link.url, message.reason, message.detail)
                case ListingRequest():
                    self._on_listing_request(message)
                case EpochStarted():
                    link.epoch = message.epoch
                case ReplicaUrls():
                    self._store_replica_urls(link, message)
                case PathStalled() | PathProbe():
                    self._handle_path_message(link, message)
                case UpstreamStalled():
                    self.suspect_links([link])
                case UploadPending():
                    link.upload_pending_time = time.monotonic()
                case UpstreamBusy():
                    link.upstream_busy_time = time.monotonic()
                    if message.is_slow:
                        self._handle_slow_transfer(link)
                case WorkerReplaced():
                    self._on_replacement(link, message)
                case ReferenceBlob():
                    self._store_reference(link, message.blob)
                case VectorBlob():
                    self._vectors[message.digest] = message.blob
                case _ if not link.is_subscribed:
                    pass  # The hub sent it before it received `Unsubscribe`.
                case Assignment():
                    if message.epoch != next(iter(link.slots.values()), SlotState(message)).assignment.epoch:
                        link.slots = {}
                    link.slots[message.slot] = SlotState(message)
                    link.epoch, link.is_awaiting_state = message.epoch, False
                    self._suspicion_factor = message.suspicion_factor
                    if link.is_suspected and (self.active_link is None or message.epoch > self._minimum_epoch):
                        self._restore_link(link)
                case AssignmentCleared():
                    link.slots = {slot: link.slots[slot] for slot in message.remaining_slots if slot in link.slots}
                    link.is_awaiting_state &= bool(message.remaining_slots)
                case Allocation() if message.slot in link.slots:
                    self._store_allocation(link, message)
                case RoundRequest() | RequestCleared() if message.slot in link.slots:
                    link.slots[message.slot].request = message if isinstance(message, RoundRequest) else None
                case Preload():
                    self._select_link()  # An assignment that precedes the hint must not cancel it.
                    self._listener.handle_preload(message)
        self._select_link()
        self._restore_relays_between_rounds()
        self._deliver_requests(link)

    def _store_replica_urls(self, link: Link, message: ReplicaUrls) -> None:
        """Only open links count, because the generations of a restored deployment start again."""
        link.replica_generation = message.generation
        if all(other.replica_generation <= message.generation for other in self.links):
            self.replica_urls = message.urls
            self._on_replica_urls(message)
            self.link_changes.notify_waiters()

    def _reaches_leader(self, link: Link) -> bool:
        return any(link.epoch == state.assignment.epoch for state in self._slots.values())

    def _handle_path_message(self, link: Link, message: PathMessage) -> None:
        self._select_link()
        active = self.active_link
        if message.worker != self.worker_name:
            if link is active:
                self._deliver_requests(link)
                self._on_path_message(message)
        elif isinstance(message, PathStalled):
            if link.epoch is not None and link.epoch >= self._minimum_epoch:
                self.suspect_links([other for other in self.links if _is_preferred(other, link)])
        # A relay that follows no leader echoes probes itself, so its assignment is compared too.
        elif link.is_suspected and not (
            active and _is_preferred(link, active) and link.get_assignments() != active.get_assignments()
        ):
            if not (active and active is not link and _must_stay_active(active, link)):
                self._restore_link(link)
            elif active.rank == FALLBACK_RANK and _is_preferred(link, active):
                link.awaited_tags = link.awaited_tags or active.get_round_tags()

    def _restore_relays_between_rounds(self) -> None:
        """Direct transfers can keep a slow link busy for a whole retrain, so that no probe finds it idle.

        Call this before the delivery of a request, which would fetch its vectors directly. The round of every slot
        must have ended, so that the short rounds of one retrain cannot restart another one's upload indefinitely.
        """
        for link in self.links:
            if (
                link.awaited_tags
                and (active := self.active_link)
                and active.rank == FALLBACK_RANK
                and link.awaited_tags.isdisjoint(active.get_round_tags())
                and link.get_assignments() == active.get_assignments()
            ):
                self._restore_link(link)

    def _handle_slow_transfer(self, link: Link) -> None:
        """Change to the standby relay, unless it is slow or in a transfer too, as on a link that both share."""
        now = link.slow_time = time.monotonic()
        if link is self.active_link and any(
            _is_other_relay(link, other)
            and _is_preferred(link, other)
            and self._reaches_leader(other)
            and not (other.is_suspected or other.is_slow or now < other.upstream_busy_time + _UPLOAD_PENDING_SECONDS)
            for other in self.links
        ):
            self.suspect_links([link])

    def suspect_links(self, links: list[Link]) -> None:
        for link in links:
            link.is_suspected, link.awaited_tags = True, frozenset()
        self._schedule_probes()
        self._update_subscriptions()

    def _restore_link(self, link: Link) -> None:
        link.is_suspected, link.awaited_tags = False, frozenset()
        self._update_subscriptions()

    def _schedule_probes(self) -> None:
        if self._probe_timer is None and any(link.is_suspected for link in self.links):
            self._probe_timer = asyncio.get_running_loop().call_later(_PROBE_INTERVAL_SECONDS, self._send_probes)

    def _send_probes(self) -> None:
        self._probe_timer = None
        for link in self.links:
            if link.is_suspected:
                link.channel.send(encode_value(PathProbe(self.worker_name)), PathProbe)
        self._schedule_probes()

    def _update_subscriptions(self) -> None:
        for link in self.links:
            is_needed = not any(_is_preferred(other, link) and not other.is_suspected for other in self.links)
            if is_needed != link.is_subscribed:
                logger.info("%s the standby connection to %s", "using" if is_needed else "releasing", link.url)
                link.is_subscribed = link.is_awaiting_state = is_needed
                link.channel.send(encode_value(Subscribe(list(self.references)) if is_needed else Unsubscribe()))
                link.slots = {}
        self._select_link()
        self.link_changes.notify_waiters()

    def _store_allocation(self, link: Link, allocation: Allocation) -> None:
        if (state := link.slots[allocation.slot]) is not self._slots.get(allocation.slot):
            self._select_link()
        state.allocations[allocation.worker] = allocation
        if link is self.active_link:
            self._listener.handle_allocation(allocation)

    def _store_reference(self, source: Link, blob: bytes) -> None:
        digest = compute_digest(blob)
        evicted_digest = self.references.add_blob(digest, blob)
        for link in self.links:
            if link.is_subscribed and evicted_digest:
                link.channel.send(encode_value(ReferenceMissing(evicted_digest)))
            if link.is_subscribed or link is source:
                link.channel.send(encode_value(ReferenceHeld(digest)))
        self._on_reference(digest, blob)

    def _select_link(self) -> None:
        """Follow the highest epoch. A suspected link is followed only until another has an assignment."""
        previous = self.active_link
        links = sorted((link for link in self.links if not link.is_suspected), key=_get_rank)
        if previous in self.links and previous.is_suspected:
            links.append(previous)
        epochs = {link: next(iter(link.slots.values())).assignment.epoch for link in links if link.slots}
        self._minimum_epoch = max([self._minimum_epoch, *epochs.values()])
        link = next((link for link, epoch in epochs.items() if epoch == self._minimum_epoch), None)
        self.active_link, slots = link, link.slots if link else {}
        if slots == self._slots:
            return
        if link is None and any(other.is_awaiting_state and self._reaches_leader(other) for other in links):
            return
        previous_slots, self._slots = self._slots, dict(slots)
        if self._epoch_timer is not None:
            self._epoch_timer.cancel()
        if link is None:
            loop = asyncio.get_running_loop()
            self._epoch_timer = loop.call_later(self._stale_epoch_timeout_seconds, self._reset_minimum_epoch)
        for slot in previous_slots.keys() - slots.keys():
            self.references.set_requested_digest(None, slot)
            _cancel_uploads(self.links, previous_slots[slot].assignment.retrain_id)
            self._listener.handle_assignment(None, slot)
        for slot, state in self._slots.items():
            if state is (old_state := previous_slots.get(slot)):
                continue
            if old_state and previous and link is not previous and state.assignment == old_state.assignment:
                _discard_older_state(state, old_state)
            state.delivered_request = None
            _cancel_uploads([other for other in self.links if other is not link], state.assignment.retrain_id)
            self._listener.handle_assignment(state.assignment, slot)
            for allocation in state.allocations.values():
                self._listener.handle_allocation(allocation)
        if link is not None:
            self._deliver_requests(link)

    def _reset_minimum_epoch(self) -> None:
        self._minimum_epoch, self._vectors = 0, {}
        self._select_link()

    def _deliver_requests(self, link: Link) -> None:
        for slot, state in link.slots.items() if link is self.active_link else ():
            if state.request is not state.delivered_request:
                self._deliver_request(link, slot, state)

    def _deliver_request(self, link: Link, slot: str, state: SlotState) -> None:
        request = state.request
        digest = request.reference_digest if request and needs_reference(request) else None
        self.references.set_requested_digest(request.reference_digest if request else None, slot)
        if digest is not None and digest not in self.references:
            link.channel.send(encode_value(ReferenceMissing(digest)), (ReferenceMissing, slot))
            state.request = state.delivered_request = None  # The hub repeats the request after the blob.
            return
        needs_vectors = request is not None and self._accepts_vectors(request.vector_byte_count or 0)
        vector_digests = set(request.vectors if request and needs_vectors else ())
        if request:
            self._vector_digests[slot] = vector_digests
            digests = {digest for name in link.slots for digest in self._vector_digests.get(name, ())}
            self._vectors = {digest: self._vectors[digest] for digest in digests & self._vectors.keys()}
            _cancel_uploads(self.links, request.tag.retrain_id, request.tag)
        if missing_digests := sorted(vector_digests - self._vectors.keys()):
            if state.fetched_request is not request:
                state.fetched_request = request
                link.channel.send(encode_value(VectorsMissing(missing_digests)), (VectorsMissing, slot))
            return
        state.delivered_request = request
        if request and vector_digests:
            request = replace(request, vectors={digest: self._vectors[digest] for digest in request.vectors})
        self._listener.handle_request(request, self.references[digest] if digest else None, slot)
