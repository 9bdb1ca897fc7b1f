"""A worker's or a relay's view of all its hubs: follows the one with the newest epoch."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

from detnewton.formats.codec import compute_digest, encode_value
from detnewton.nodes.transport.channel import MessageChannel
from detnewton.nodes.transport.frames import (
    AssignmentCleared,
    DownstreamMessage,
    Preload,
    ReferenceBlob,
    ReferenceHeld,
    ReferenceMissing,
    RequestCleared,
    WorkerReplaced,
    needs_reference,
)
from detnewton.retrain.messages import Allocation, Assignment, Rejection, RoundRequest, WorkerMessage

logger = logging.getLogger(__name__)

STALE_EPOCH_TIMEOUT_SECONDS = 10.0
"""How long lower epochs stay ignored after the last assignment of a higher one has ended. A stale leader steps
down within this time, whereas a cluster that was rebuilt with lower epochs must be followed eventually."""


@dataclass(eq=False)
class Link:
    """An open connection to one hub, and that hub's current state."""

    url: str
    channel: MessageChannel[DownstreamMessage]
    assignment: Assignment | None = None
    request: RoundRequest | None = None
    allocations: dict[str, Allocation] = field(default_factory=dict)


class UplinkListener(Protocol):
    """Called on the event loop; the methods must not block."""

    def handle_link_opened(self, link: Link) -> None: ...

    def handle_link_closed(self) -> None: ...

    def handle_assignment(self, assignment: Assignment | None) -> None:
        """Also clears the allocation and the request. Repeated after a reconnection: all reports must be sent again."""

    def handle_allocation(self, allocation: Allocation) -> None: ...

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None) -> None:
        """`reference_blob` is None in the starting round, even if `request` names one."""

    def handle_preload(self, preload: Preload) -> None: ...

    def handle_rejection(self, rejection: Rejection) -> None: ...


def _close_replaced_link(link: Link, message: WorkerReplaced) -> None:
    logger.error(
        "%s refused this worker: a process that started later also has the name %r. Stop one of them, or give each "
        "its own --worker-name or shard credential",
        link.url,
        message.worker,
    )
    link.channel.abort()


class Uplink:
    def __init__(
        self,
        listener: UplinkListener,
        stale_epoch_timeout_seconds: float = STALE_EPOCH_TIMEOUT_SECONDS,
        *,
        on_reference: Callable[[str, bytes], None] = lambda _digest, _blob: None,
        on_replacement: Callable[[Link, WorkerReplaced], None] = _close_replaced_link,
    ) -> None:
        """The callbacks are for a relay, which passes both kinds of message on to its workers."""
        self._on_reference = on_reference
        self._on_replacement = on_replacement
        self.links: list[Link] = []
        self.active_link: Link | None = None
        self.reference_digest: str | None = None
        self._listener = listener
        self._reference_blob: bytes | None = None
        self._assignment: Assignment | None = None
        self._request: RoundRequest | None = None
        self._minimum_epoch = 0
        self._stale_epoch_timeout_seconds = stale_epoch_timeout_seconds
        self._epoch_timer: asyncio.TimerHandle | None = None

    def send_message(self, message: WorkerMessage) -> None:
        """Queue `message` for the hub being followed, which receives every message, in order.

        Without such a hub it is dropped: the next assignment asks again.
        """
        if self.active_link is not None:
            self.active_link.channel.send(encode_value(message))

    def add_link(self, link: Link) -> None:
        self.links.append(link)
        self._listener.handle_link_opened(link)

    def remove_link(self, link: Link) -> None:
        self.links.remove(link)
        self._select_link()
        self._listener.handle_link_closed()

    def handle_messages(self, link: Link, messages: list[DownstreamMessage]) -> None:
        for message in messages:
            match message:
                case Assignment():
                    link.assignment, link.request, link.allocations = message, None, {}
                case AssignmentCleared():
                    link.assignment, link.request, link.allocations = None, None, {}
                case Allocation():
                    self._store_allocation(link, message)
                case WorkerReplaced():
                    self._on_replacement(link, message)
                case RoundRequest():
                    link.request = message
                case RequestCleared():
                    link.request = None
                case ReferenceBlob():
                    self._store_reference(link, message.blob)
                case Preload():
                    self._select_link()  # An assignment that precedes the hint must not cancel it.
                    self._listener.handle_preload(message)
                case Rejection() if link is self.active_link:
                    self._listener.handle_rejection(message)
                case Rejection():
                    logger.info("rejected by an inactive hub: %s %s", message.reason, message.detail)
        self._select_link()
        self._deliver_request(link)

    def _store_allocation(self, link: Link, allocation: Allocation) -> None:
        self._select_link()
        link.allocations[allocation.worker] = allocation
        if link is self.active_link:
            self._listener.handle_allocation(allocation)

    def _store_reference(self, source: Link, blob: bytes) -> None:
        self.reference_digest, self._reference_blob = compute_digest(blob), blob
        data = encode_value(ReferenceHeld(self.reference_digest))
        for link in self.links:
            if link is not source:
                link.channel.send(data, ReferenceHeld)
        self._on_reference(self.reference_digest, blob)

    def _select_link(self) -> None:
        """Follow the link with the highest epoch, preferring the older link among equals."""
        epochs = {link: link.assignment.epoch for link in self.links if link.assignment is not None}
        self._minimum_epoch = max([self._minimum_epoch, *epochs.values()])
        link = next((link for link, epoch in epochs.items() if epoch == self._minimum_epoch), None)
        assignment = link.assignment if link else None
        if assignment is self._assignment:
            return
        self.active_link, self._assignment, self._request = link, assignment, None
        if self._epoch_timer is not None:
            self._epoch_timer.cancel()
        if link is None:
            loop = asyncio.get_running_loop()
            self._epoch_timer = loop.call_later(self._stale_epoch_timeout_seconds, self._reset_minimum_epoch)
        self._listener.handle_assignment(assignment)
        if link is not None:
            for allocation in link.allocations.values():
                self._listener.handle_allocation(allocation)
            self._deliver_request(link)

    def _reset_minimum_epoch(self) -> None:
        self._minimum_epoch = 0
        self._select_link()

    def _deliver_request(self, link: Link) -> None:
        request = link.request
        if link is not self.active_link or request is self._request:
            return
        digest = request.reference_digest if request and needs_reference(request) else None
        if digest is not None and digest != self.reference_digest:
            link.channel.send(encode_value(ReferenceMissing()), ReferenceMissing)
            link.request = request = digest = None  # The hub repeats the request after the blob.
        self._request = request
        self._listener.handle_request(request, self._reference_blob if digest else None)
