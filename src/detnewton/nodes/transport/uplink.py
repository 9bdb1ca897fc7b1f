"""A worker's or a relay's view of all its hubs: follows the one with the newest epoch.

Links that lead to the same leader form a group, ordered by rank. A link is subscribed to its hub's state unless a
link of lower rank in its group is open and not suspected of a stall. See journal/decisions/standby-paths.md.
"""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from msgspec.structs import replace

from detnewton.concurrency.notification import ChangeNotifier
from detnewton.formats.codec import encode_value
from detnewton.nodes.transport.channel import MessageChannel
from detnewton.nodes.transport.downloads import Downloads
from detnewton.nodes.transport.frames import (
    AssignmentCleared,
    DownloadAdvancing,
    DownstreamMessage,
    EpochStarted,
    PathMessage,
    PathProbe,
    PathSlow,
    PathStalled,
    Preload,
    PullGranted,
    ReferenceOffered,
    ReplicaUrls,
    RequestCleared,
    Subscribe,
    Unsubscribe,
    UpstreamStalled,
    WorkerReplaced,
    needs_reference,
)
from detnewton.nodes.transport.outbox import Outbox
from detnewton.nodes.transport.puller import CHECK_SECONDS, Puller
from detnewton.nodes.transport.transfers import PayloadOffer
from detnewton.training.retrain.messages import (
    PATH_REASONS,
    Acknowledgement,
    Assignment,
    ListingReport,
    ListingRequest,
    Rejection,
    RejectionReason,
    RoundRequest,
    Submission,
    WorkerMessage,
)
from detnewton.training.scheduler.messages import Allocation
from detnewton.transfer.payloads import PayloadId
from detnewton.transfer.receiver import Peer

logger = logging.getLogger(__name__)

STALE_EPOCH_TIMEOUT_SECONDS = 10.0
"""How long lower epochs stay ignored after the last assignment of a higher one has ended. A stale leader steps
down within this time, whereas a cluster that was rebuilt with lower epochs must be followed eventually."""
FALLBACK_RANK = 2
"""Of a worker's direct links, if its site has relays."""
_PROBE_INTERVAL_SECONDS = 1.0
_SLOW_LINK_SECONDS = 60.0
"""For which a link counts as slow after a slow or stalled transfer. The other relay has twice the load meanwhile."""


@dataclass(eq=False)
class SlotState:
    """What a hub has sent for one retrain."""

    assignment: Assignment
    request: RoundRequest | None = None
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
    epoch: int | None = None
    """Of the hub's latest assignment, also on a standby link."""
    replica_generation: int = 0
    slots: dict[str, SlotState] = field(default_factory=dict)
    slow_time: float = -math.inf
    """When a transfer was last slow or stalled, on this connection or upstream of its relay."""

    @property
    def is_slow(self) -> bool:
        return time.monotonic() < self.slow_time + _SLOW_LINK_SECONDS

    @property
    def leads_to_relay(self) -> bool:
        return not self.group and self.rank < FALLBACK_RANK

    def get_assignments(self) -> dict[str, Assignment]:
        return {slot: state.assignment for slot, state in self.slots.items()}


class UplinkListener(Protocol):
    """Called on the event loop; the methods must not block."""

    def handle_link_opened(self, link: Link) -> None: ...

    def handle_link_closed(self) -> None: ...

    def handle_assignment(self, assignment: Assignment | None, slot: str) -> None:
        """Repeated after a change of path: reports must be sent again, and the allocation and the request follow."""

    def handle_allocation(self, allocation: Allocation) -> None: ...

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None, slot: str) -> None:
        """`reference_blob` is None in the starting round, even if `request` names one.

        A relay gets `request` at once, without the reference and the vectors. A worker gets it when it has those.
        """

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


def _is_slower_relay(link: Link, active: Link) -> bool:
    return _is_other_relay(link, active) and link.is_slow and not (active.is_slow or active.is_suspected)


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
        on_pull_granted: Callable[[PullGranted], None] = lambda _message: None,
        on_slow_path: Callable[[], None] = lambda: None,
        on_download_progress: Callable[[], None] = lambda: None,
        accepts_vectors: Callable[[int], bool] = lambda _byte_count: True,
    ) -> None:
        """A relay passes the messages of the `on_` callbacks on to its workers.

        A request whose `vector_byte_count` fails `accepts_vectors` reaches the listener without its vectors.
        """
        self._accepts_vectors = accepts_vectors
        self._on_listing_request = on_listing_request
        self._on_pull_granted = on_pull_granted
        self._on_slow_path = on_slow_path
        self._on_download_progress = on_download_progress
        self._on_replacement = on_replacement
        self._on_replica_urls = on_replica_urls
        self.replica_urls: list[str] = []
        """Empty until a hub announces that the set of replicas has changed."""
        self.links: list[Link] = []
        self.active_link: Link | None = None
        self._listing_link: Link | None = None
        """The one that delivered the last `ListingRequest`, which may precede any assignment."""
        self.link_changes = ChangeNotifier()
        self.puller = Puller()
        self.puller.on_check = self._report_downloads
        self.downloads = Downloads(self.puller, on_reference, self._handle_download_end, self._handle_download_stall)
        self.references = self.downloads.references
        self.outbox = Outbox(lambda: self.active_link.channel if self.active_link else None, lambda: self.is_relay)
        self.worker_name = ""
        """Set by the dialer. Empty on a relay."""
        self._on_path_message = on_path_message
        self._probe_timer: asyncio.TimerHandle | None = None
        self._listener = listener
        self._slots: dict[str, SlotState] = {}
        """Those whose assignments the listener has."""
        self._vector_digests: dict[str, set[str]] = {}
        """By slot: those of its last request. They outlast a failover."""
        self._minimum_epoch = 0
        self._stale_epoch_timeout_seconds = stale_epoch_timeout_seconds
        self._epoch_timer: asyncio.TimerHandle | None = None

    @property
    def is_relay(self) -> bool:
        return not self.worker_name

    def send_message(self, message: WorkerMessage, is_repeat: bool = False) -> None:
        """Queue `message` for the hub being followed or, if `is_repeat`, for another path to the same leader, if any.

        Each path preserves the order, except that a long submission is only offered, and pulled later.
        Without a hub the message is dropped: the next assignment asks again.
        """
        link = self.active_link
        if isinstance(message, ListingReport) and self._listing_link in self.links:
            link = self._listing_link
        if is_repeat:
            others = [other for other in self.links if other is not link and self._reaches_leader(other)]
            link = min((other for other in others if not other.is_suspected), key=_get_rank, default=link)
        if link is None:
            return
        if isinstance(message, Submission):
            self.outbox.send_submission(message, link.channel)
        else:
            link.channel.send(encode_value(message))

    def get_urls(self) -> set[str]:
        """Return the URLs of the connected hubs."""
        return {link.url for link in self.links}

    def add_link(self, link: Link) -> None:
        self.links.append(link)
        link.channel.on_stall = lambda: self.suspect_links([link])
        self._listener.handle_link_opened(link)
        # A working path is left only for one that has answered a probe.
        self.suspect_links([link] if self.active_link and _is_preferred(link, self.active_link) else [])

    def remove_link(self, link: Link) -> None:
        self.links.remove(link)
        self.downloads.cancel_pulls(link.channel.transfers)
        self._update_subscriptions()
        self._listener.handle_link_closed()

    def handle_messages(self, link: Link, messages: list[DownstreamMessage]) -> None:
        for message in messages:
            match message:
                case Acknowledgement():
                    self._settle_part(message)
                    self._listener.handle_acknowledgement(message)
                case Rejection() if self._reaches_leader(link):
                    if self.is_relay or message.reason not in PATH_REASONS:
                        self._settle_part(message)
                    self._listener.handle_rejection(message)
                case Rejection():
                    level = logging.WARNING if message.reason is RejectionReason.MALFORMED else logging.INFO
                    logger.log(level, "rejected by %s: %s %s", link.url, message.reason, message.detail)
                case ListingRequest():
                    self._listing_link = link
                    self._on_listing_request(message)
                case EpochStarted():
                    link.epoch = message.epoch
                case ReplicaUrls():
                    self._store_replica_urls(link, message)
                case PathStalled() | PathProbe():
                    self._handle_path_message(link, message)
                case UpstreamStalled():
                    self.suspect_links([link])
                case PathSlow():
                    self._handle_slow_path(link)
                case PullGranted():
                    self._on_pull_granted(message)
                case WorkerReplaced():
                    self._on_replacement(link, message)
                case ReferenceOffered():
                    self.downloads.fetch_reference(message.offer, link.channel.transfers)
                case _ if not link.is_subscribed:
                    pass  # The hub sent it before it received `Unsubscribe`.
                case Assignment():
                    if message.epoch != next(iter(link.slots.values()), SlotState(message)).assignment.epoch:
                        link.slots = {}
                    link.slots[message.slot] = SlotState(message)
                    link.epoch, link.is_awaiting_state = message.epoch, False
                    self.puller.receiver.suspicion_factor = message.suspicion_factor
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
        self._deliver_requests(link)

    def _settle_part(self, reply: Acknowledgement | Rejection) -> None:
        if reply.tag is not None and reply.part_number is not None:
            self.outbox.settle_part(reply.tag, (reply.worker, reply.part_number))
            if any(link.rank == FALLBACK_RANK and not link.is_subscribed for link in self.links):
                self.link_changes.notify_waiters()  # The dialer keeps a direct link open until its upload has ended.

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
        elif link.is_suspected:
            is_behind = active and _is_preferred(link, active) and link.get_assignments() != active.get_assignments()
            if not (is_behind or (active and _is_slower_relay(link, active))):
                self._restore_link(link)

    def _handle_slow_path(self, link: Link) -> None:
        """Change to the standby relay, unless that is slow too."""
        link.slow_time = time.monotonic()
        self._on_slow_path()
        if link is self.active_link and any(
            _is_preferred(link, other) and self._reaches_leader(other) and _is_slower_relay(link, other)
            for other in self.links
        ):
            self.suspect_links([link])

    def _handle_download_stall(self, peer: Peer) -> None:
        for link in [link for link in self.links if link.channel.transfers is peer]:
            link.slow_time = time.monotonic()
            self.suspect_links([link])

    def _handle_download_end(self, is_complete: bool) -> None:
        if not is_complete:  # The hub has a newer request on the way, or has sent other bytes.
            asyncio.get_running_loop().call_later(CHECK_SECONDS, self._fetch_again)
        elif self.active_link:
            self._deliver_requests(self.active_link)

    def _fetch_again(self) -> None:
        for slot, state in self.active_link.slots.items() if self.active_link else ():
            if self.active_link and state.request:
                self._fetch_payloads(self.active_link, slot, state.request)

    def _report_downloads(self) -> None:
        for link in self.links:
            states = [
                state for state in link.slots.values() if self.is_relay or state.request is not state.delivered_request
            ]
            digests = {digest for state in states if state.request for digest in state.request.payload_sizes or ()}
            is_fetching = link is self.active_link and self.downloads.is_advancing(digests)
            is_blocking = link.channel.is_receiving_message or (is_fetching and not self.is_relay)
            if is_blocking or is_fetching:
                link.channel.send(encode_value(DownloadAdvancing(is_blocking)), DownloadAdvancing)
            if is_fetching:
                self._on_download_progress()

    def suspect_links(self, links: list[Link]) -> None:
        for link in links:
            link.is_suspected = True
        self._schedule_probes()
        self._update_subscriptions()

    def _restore_link(self, link: Link) -> None:
        link.is_suspected = False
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
                link.channel.send(encode_value(Subscribe() if is_needed else Unsubscribe()))
                link.slots = {}
        self._select_link()
        self.link_changes.notify_waiters()

    def _store_allocation(self, link: Link, allocation: Allocation) -> None:
        if (state := link.slots[allocation.slot]) is not self._slots.get(allocation.slot):
            self._select_link()
        state.allocations[allocation.worker] = allocation
        if link is self.active_link:
            self._listener.handle_allocation(allocation)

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
            self.outbox.set_round(previous_slots[slot].assignment.retrain_id, None)
            self._listener.handle_assignment(None, slot)
        for slot, state in self._slots.items():
            if state is (old_state := previous_slots.get(slot)):
                continue
            if old_state and previous and link is not previous and state.assignment == old_state.assignment:
                _discard_older_state(state, old_state)
            state.delivered_request = None
            if old_state and state.assignment != old_state.assignment:
                self.outbox.set_round(old_state.assignment.retrain_id, None)
            self._listener.handle_assignment(state.assignment, slot)
            for allocation in state.allocations.values():
                self._listener.handle_allocation(allocation)
        if link is not None:
            if self.is_relay:  # Its first long sum then waits for no handshake.
                link.channel.transfers.require_connections(0)
            self._deliver_requests(link)

    def _reset_minimum_epoch(self) -> None:
        self._minimum_epoch = 0
        self.downloads.retain_vectors(set())
        self._select_link()

    def _deliver_requests(self, link: Link) -> None:
        for slot, state in link.slots.items() if link is self.active_link else ():
            if state.request is not state.delivered_request:
                self._deliver_request(link, slot, state)

    def _deliver_request(self, link: Link, slot: str, state: SlotState) -> None:
        request = state.request
        self.references.set_requested_digest(request.reference_digest if request else None, slot)
        reference_blob = None
        if request is not None:
            self.outbox.set_round(request.tag.retrain_id, request.tag)
            self._fetch_payloads(link, slot, request)
        if request is not None and not self.is_relay:
            if (
                needs_reference(request)
                and (reference_blob := self.references.get(request.reference_digest or "")) is None
            ):
                return
            vectors = {
                digest: self.downloads.get_vector(digest)
                for digest in request.vectors
                if digest in self._vector_digests[slot]
            }
            if None in vectors.values():
                return
            request = replace(request, vectors=vectors) if vectors else request
        state.delivered_request = state.request
        self._listener.handle_request(request, reference_blob, slot)

    def _fetch_payloads(self, link: Link, slot: str, request: RoundRequest) -> None:
        """Pull from `link` what `request` names and this node lacks, and drop the vectors that no request names."""
        is_accepted = self._accepts_vectors(request.vector_byte_count or 0)
        self._vector_digests[slot] = set(request.vectors if is_accepted else ())
        self.downloads.retain_vectors({digest for name in link.slots for digest in self._vector_digests.get(name, ())})
        for digest, byte_count in (request.payload_sizes or {}).items():
            if digest in self._vector_digests[slot]:
                self.downloads.fetch_vector(PayloadId(digest, byte_count), link.channel.transfers)
            elif digest == request.reference_digest:
                self.downloads.fetch_reference(PayloadOffer(PayloadId(digest, byte_count)), link.channel.transfers)
