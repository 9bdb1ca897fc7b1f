"""Joins a relay's hub, towards its workers, to its uplink, towards the replicas."""

import asyncio
import logging
import time

import msgspec

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.config.consensus import compute_majority
from detnewton.formats.codec import encode_value
from detnewton.nodes.relay.aggregation import Entry, RoundAggregator, combine_entries
from detnewton.nodes.transport.channel import Heartbeat
from detnewton.nodes.transport.dialer import RELAY_HEARTBEAT
from detnewton.nodes.transport.frames import Preload, WorkerJoined, WorkerLeft, WorkerMessage
from detnewton.nodes.transport.hub import Hub
from detnewton.nodes.transport.registry import ConnectedWorker
from detnewton.nodes.transport.uplink import Link, Uplink
from detnewton.retrain.messages import Announcement, Assignment, Rejection, RejectionReason, RoundRequest, Submission
from detnewton.security.tokens import TokenVerifier

logger = logging.getLogger(__name__)

UNAVAILABLE_MESSAGE = "the relay does not reach the leading replica"

# Workers hear from the relay often, but a busy worker gets as long to answer as it does from a replica.
_HUB_HEARTBEAT = Heartbeat(RELAY_HEARTBEAT.interval_seconds, max_silent_intervals=20)


class Relay:
    """Stores no announcements: after an upstream reconnection it repeats the assignment, and the workers resend."""

    def __init__(self, verifier: TokenVerifier, replica_count: int) -> None:
        self.hub = Hub(verifier, self, accepts_relays=False, heartbeat=_HUB_HEARTBEAT)
        self.uplink = Uplink(self)
        self._replica_count = replica_count
        self._is_leader_unreachable = False
        self._announced_workers: dict[str, set[str]] = {}
        self._aggregator: RoundAggregator | None = None
        self._flush_timer: asyncio.TimerHandle | None = None
        self._flush_time: float | None = None
        self._sum_due = asyncio.Event()

    def is_available(self) -> bool:
        """Return whether the relay can expect to reach the leader. Otherwise its workers should use another path."""
        has_majority = len(self.uplink.links) >= compute_majority(self._replica_count)
        return self.uplink.active_link is not None or (has_majority and not self._is_leader_unreachable)

    def may_lack_leader_link(self) -> bool:
        return self.uplink.active_link is None and len(self.uplink.links) < self._replica_count

    def set_leader_unreachable(self, is_unreachable: bool) -> None:
        self._is_leader_unreachable = is_unreachable
        self._release_workers_if_unavailable()

    def _release_workers_if_unavailable(self) -> None:
        if not self.is_available() and (workers := self.hub.get_workers()):
            logger.warning("disconnecting %d workers: %s", len(workers), UNAVAILABLE_MESSAGE)
            self.hub.close_connections()

    async def run(self) -> None:
        """Form and send Hessian sums, one at a time."""
        while True:
            await self._sum_due.wait()
            self._sum_due.clear()
            aggregator = self._aggregator
            if aggregator is not None and (entries := aggregator.take_pending()):
                submission = await run_in_daemon_thread(combine_entries, aggregator.tag, entries)
                if aggregator is self._aggregator:
                    self.uplink.send_message(submission)

    # Events from the replicas.

    def handle_link_opened(self, link: Link) -> None:
        for worker in self.hub.get_workers():
            link.channel.send(self._encode_join(worker))

    def handle_link_closed(self) -> None:
        self._release_workers_if_unavailable()

    def handle_assignment(self, assignment: Assignment | None) -> None:
        self._announced_workers.clear()
        self._replace_aggregator(None)
        self.hub.set_assignment(assignment)

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None) -> None:
        self._replace_aggregator(request)
        self.hub.set_request(request, reference_blob)

    def handle_preload(self, preload: Preload) -> None:
        self.hub.set_preload(preload)

    def handle_rejection(self, rejection: Rejection) -> None:
        if self._aggregator is not None and rejection.tag == self._aggregator.tag:
            self._aggregator.handle_rejection(rejection, time.monotonic())
            self._schedule_flush()
        if rejection.reason is not RejectionReason.OVERLAPPING_SUM:
            self.hub.send_rejection(rejection)

    # Events from the workers.

    def handle_connect(self, worker: ConnectedWorker) -> None:
        self._send_to_replicas(self._encode_join(worker))

    def handle_disconnect(self, worker: ConnectedWorker) -> None:
        self._remove_announcement(worker.shard, worker.worker)
        self._send_to_replicas(encode_value(WorkerLeft(worker.shard, worker.worker)))

    def handle_message(self, message: WorkerMessage) -> list[Rejection]:
        if isinstance(message, Submission):
            return self._handle_submission(message)
        if isinstance(message, Announcement):
            self._announced_workers.setdefault(message.shard, set()).add(message.worker)
            if self._aggregator is not None:
                self._aggregator.add_awaited_shard(message.shard)
        else:
            self._remove_announcement(message.shard, message.worker)
        self.uplink.send_message(message)
        return []

    def _handle_submission(self, submission: Submission) -> list[Rejection]:
        [contribution] = submission.contributions
        shard, worker = contribution.shard, contribution.worker
        if self._aggregator is None or submission.tag != self._aggregator.tag:
            if self.uplink.active_link is not None:  # The leader names the reason and counts it.
                data = encode_value(msgspec.structs.replace(submission, hessian=None))
                self.uplink.active_link.channel.send(data, (Submission, shard, worker))
                return []
            reason: RejectionReason | None = RejectionReason.NOT_LEADER
        elif worker not in self._announced_workers.get(shard, ()):
            reason = RejectionReason.NOT_ANNOUNCED
        else:
            reason = self._aggregator.add_entry(Entry(contribution, submission.hessian), time.monotonic())
            self._schedule_flush()
        if reason is None:
            return []
        logger.info("submission rejected", extra={"reason": reason, "shard": shard, "worker": worker})
        return [Rejection(reason=reason, shard=shard, worker=worker, tag=submission.tag)]

    def _remove_announcement(self, shard: str, worker: str) -> None:
        workers = self._announced_workers.get(shard, set())
        workers.discard(worker)
        if not workers:
            self._announced_workers.pop(shard, None)
            if self._aggregator is not None:
                self._aggregator.remove_awaited_shard(shard)
                self._schedule_flush()

    def _replace_aggregator(self, request: RoundRequest | None) -> None:
        self._aggregator = None
        if request is not None:
            # After an upstream reconnection the request precedes the announcements, so connections count too.
            shards = set(self._announced_workers) or {worker.shard for worker in self.hub.get_workers()}
            self._aggregator = RoundAggregator(request, shards, time.monotonic())
        self._sum_due.clear()
        self._schedule_flush()

    def _schedule_flush(self) -> None:
        flush_time = self._aggregator.get_flush_time() if self._aggregator else None
        if flush_time == self._flush_time:
            return
        if self._flush_timer is not None:
            self._flush_timer.cancel()
        self._flush_time = flush_time
        if flush_time is not None:
            delay_seconds = flush_time - time.monotonic()
            if delay_seconds <= 0:
                self._flush_pending()
            else:
                self._flush_timer = asyncio.get_running_loop().call_later(delay_seconds, self._flush_pending)

    def _flush_pending(self) -> None:
        assert self._aggregator is not None
        self._flush_time = None
        if self._aggregator.is_pooled:
            self._sum_due.set()
        else:
            self.uplink.send_message(combine_entries(self._aggregator.tag, self._aggregator.take_pending()))

    def _encode_join(self, worker: ConnectedWorker) -> bytes:
        return encode_value(WorkerJoined(self.hub.get_worker_token(worker), worker.site))

    def _send_to_replicas(self, data: bytes) -> None:
        for link in self.uplink.links:
            link.channel.send(data)
