"""Joins a relay's hub, towards its workers, to its uplink, towards the replicas."""

import asyncio
import itertools
import logging
import math
import time
from dataclasses import dataclass, field

import msgspec

from detnewton.concurrency.resources import count_cores
from detnewton.config.consensus import compute_majority
from detnewton.formats.codec import encode_value
from detnewton.nodes.relay.aggregation import RoundAggregator
from detnewton.nodes.relay.forwarding import RoundForwarder, SumWork
from detnewton.nodes.relay.site_sum import WorkerAnswer
from detnewton.nodes.transport.channel import Heartbeat
from detnewton.nodes.transport.dialer import RELAY_HEARTBEAT
from detnewton.nodes.transport.frames import (
    LAST_RESORT_DELAY_SECONDS,
    AnswerOffered,
    PathMessage,
    Preload,
    PullGranted,
    PullProposed,
    WorkerLeft,
    WorkerLiveness,
)
from detnewton.nodes.transport.hub import Hub
from detnewton.nodes.transport.puller import CHECK_SECONDS
from detnewton.nodes.transport.registry import ConnectedWorker, Connection
from detnewton.nodes.transport.uplink import Link, Uplink
from detnewton.security.tokens import TokenVerifier
from detnewton.training.retrain.messages import (
    Acknowledgement,
    Assignment,
    ListingReport,
    Rejection,
    RejectionReason,
    RoundRequest,
    RoundTag,
    Submission,
    WorkerMessage,
    reject_contribution,
)
from detnewton.training.scheduler.messages import Allocation, WorkerProgress
from detnewton.transfer.payloads import Payload, PayloadId

logger = logging.getLogger(__name__)

UNAVAILABLE_MESSAGE = "the relay does not reach the leading replica"

# The relay sends heartbeats often, but a busy worker gets as long to answer as it does from a replica.
_HUB_HEARTBEAT = Heartbeat(RELAY_HEARTBEAT.interval_seconds, max_silent_intervals=20)
_PROGRESS_DELAY_SECONDS = 0.05
"""Reports are held this long, so that many share a frame."""
_REPEAT_CHECK_COUNT = 3
"""Unanswered probes and offers are repeated at every third periodic status."""
_URGENT_DELAY_SECONDS = 0.005
"""For an inventory or a failure, on which the leader's next allocation depends."""


@dataclass
class _RelayedWorker:
    site: str
    allocations: dict[str, tuple[int, bool]] = field(default_factory=dict)
    """By slot: the number of the last one, and whether it has primary splits."""
    early_submissions: dict[tuple[str, int], Submission] = field(default_factory=dict)
    """By retrain id and part number: those with sums whose request has not arrived. Each retrain's have one tag."""


class Relay:
    """Stores no inventories: after an upstream reconnection it repeats the assignment, and the workers resend."""

    def __init__(self, verifier: TokenVerifier, replica_count: int) -> None:
        self.hub = Hub(verifier, self, upstream=self, heartbeat=_HUB_HEARTBEAT)
        self.uplink = Uplink(
            self,
            on_reference=self.hub.set_reference,
            on_replacement=lambda _link, message: self.hub.evict_process(message),
            on_path_message=self.hub.forward_path_message,
            on_listing_request=lambda request: self.hub.send_listing_request(request),
            on_replica_urls=self.hub.set_replica_urls,
            on_pull_granted=self._handle_pull_grant,
            on_slow_path=self.hub.announce_slow_upstream,
            on_download_progress=self.hub.announce_delayed_chunks,
        )
        self._replica_count = replica_count
        self._is_leader_unreachable = self._is_leader_stalled = False
        self._unavailable_since = math.inf
        self._workers: dict[str, _RelayedWorker] = {}
        self._reports: list[WorkerMessage] = []
        self._report_deadline = math.inf
        self._rounds: dict[str, RoundForwarder] = {}
        """By slot."""
        self._assignments: dict[str, Assignment] = {}
        """By slot."""
        self._flush_timer: asyncio.TimerHandle | None = None
        self._flush_time = math.inf
        self._sum_work: asyncio.Queue[SumWork] = asyncio.Queue()

    def is_available(self) -> bool:
        """Return whether the relay can expect to reach the leader. Otherwise its workers should use another path."""
        return self.uplink.active_link is not None or (self.has_majority() and not self._is_leader_unreachable)

    def has_majority(self) -> bool:
        connected_count, replica_count = self._count_replicas()
        return connected_count >= compute_majority(replica_count)

    def may_lack_leader_link(self) -> bool:
        connected_count, replica_count = self._count_replicas()
        return self.uplink.active_link is None and connected_count < replica_count

    def _count_replicas(self) -> tuple[int, int]:
        """Return the number of connected replicas, and that of all."""
        connected_urls, urls = self.uplink.get_urls(), set(self.uplink.replica_urls)
        return (len(connected_urls & urls), len(urls)) if urls else (len(connected_urls), self._replica_count)

    def set_leader_unreachable(self, is_unreachable: bool) -> None:
        self._is_leader_unreachable = is_unreachable
        self._release_workers_if_unavailable()

    def set_leader_stalled(self, is_stalled: bool) -> None:
        """The workers keep their connections, and use them again once the leader has echoed a probe."""
        self._is_leader_stalled = is_stalled
        if is_stalled:
            self.hub.announce_upstream_stall()

    def _release_workers_if_unavailable(self) -> None:
        """Workers that return for lack of another path stay: the followers count them, so the leader hands over."""
        now, is_available = time.monotonic(), self.is_available()
        self._unavailable_since = math.inf if is_available else min(self._unavailable_since, now)
        keeps_workers = self.has_majority() and now > self._unavailable_since + LAST_RESORT_DELAY_SECONDS / 2
        if not (is_available or keeps_workers) and (workers := self.hub.get_workers()):
            logger.warning("disconnecting %d workers: %s", len(workers), UNAVAILABLE_MESSAGE)
            self.hub.close_connections()

    async def run(self) -> None:
        """Add to the sums and close them, one step at a time and in order."""
        while True:
            await (await self._sum_work.get())()
            self._schedule_flush()

    async def repeat_notices(self) -> None:
        """Report the parts in transit, and repeat the unanswered probes and offers. Runs until it is cancelled."""
        for check_count in itertools.count():
            await asyncio.sleep(CHECK_SECONDS)
            for forwarder in self._rounds.values():
                forwarder.send_status()
            self._schedule_flush()
            if check_count % _REPEAT_CHECK_COUNT == 0:
                self.hub.repeat_probes()
                self.uplink.outbox.repeat_offers()

    # Events from the replicas.

    def handle_link_opened(self, link: Link) -> None:
        for worker in self._workers:
            link.channel.send(encode_value(self.hub.get_join_message(worker)))

    def handle_link_closed(self) -> None:
        self._release_workers_if_unavailable()

    def handle_assignment(self, assignment: Assignment | None, slot: str) -> None:
        for state in self._workers.values():
            state.allocations.pop(slot, None)
        if assignment != self._assignments.pop(slot, None):
            self._close_round(slot)
        elif slot in self._rounds:
            self._rounds[slot].handle_new_path()
        if assignment is not None:
            self._assignments[slot] = assignment
        self.hub.set_assignment(assignment, slot)
        self._replay_early_submissions()

    def handle_allocation(self, allocation: Allocation) -> None:
        state = self._workers.get(allocation.worker)
        summary = allocation.number, any(task.role.is_primary for task in allocation.tasks)
        if state is not None and state.allocations.get(allocation.slot) != summary:
            state.allocations[allocation.slot] = summary
            self.hub.send_allocation(allocation)
            self._update_awaited(allocation.slot, {allocation.worker: state})

    def handle_request(self, request: RoundRequest | None, reference_blob: bytes | None, slot: str) -> None:
        if request is None or slot not in self._rounds or self._rounds[slot].tag != request.tag:
            self._close_round(slot)
        if request is not None and slot not in self._rounds:
            aggregator = RoundAggregator(request, time.monotonic(), count_cores())
            self._rounds[slot] = RoundForwarder(aggregator, self.hub.answers, self.uplink, self._sum_work.put_nowait)
        self._update_awaited(slot, self._workers)
        self.hub.set_request(request, reference_blob, slot)
        self._replay_early_submissions()

    def handle_preload(self, preload: Preload) -> None:
        self.hub.set_preload(preload)

    def handle_rejection(self, rejection: Rejection) -> None:
        if rejection.reason is not RejectionReason.OVERLAPPING_SUM:
            self.hub.send_rejection(rejection)
        elif (forwarder := self._find_round(rejection.tag)) and rejection.part_number is not None:
            forwarder.resubmit_part((rejection.worker, rejection.part_number))
            self._schedule_flush()

    def handle_acknowledgement(self, acknowledgement: Acknowledgement) -> None:
        self.hub.send_acknowledgement(acknowledgement)

    def _handle_pull_grant(self, message: PullGranted) -> None:
        if (forwarder := self._find_round(message.tag)) and not forwarder.holds_part(message.key):
            self.hub.answers.pull_part(message.tag, message.key)

    # Events from the workers.

    def announce_worker(self, worker: str) -> None:
        self._send_to_replicas(encode_value(self.hub.get_join_message(worker)))

    def report_liveness(self, message: WorkerLiveness) -> None:
        for link in self.uplink.links:
            link.channel.send(encode_value(message), (WorkerLiveness, message.worker))

    def send_path_message(self, message: PathMessage) -> bool:
        if link := self.uplink.active_link:
            link.channel.send(encode_value(message), message)
        return link is not None or self._is_leader_stalled

    def find_payload(self, payload_id: PayloadId) -> Payload | None:
        return self.uplink.downloads.find_payload(payload_id)

    def may_pull_repeat(self, connection: Connection, message: AnswerOffered) -> bool:
        """Only the leader knows whether another path is delivering the part."""
        forwarder, key = self._find_round(message.tag), message.parts[0].key
        if forwarder and not forwarder.holds_part(key) and (link := self.uplink.active_link):
            proposal = PullProposed(message.tag, key)
            link.channel.send(encode_value(proposal), proposal)
        return False

    def handle_started_pull(self, message: AnswerOffered) -> None:
        """A pushed answer has usually been admitted by the next periodic status, which then need not name it."""
        if (forwarder := self._find_round(message.tag)) and message.offer.push_generation is None:
            self._send_reports()
            forwarder.send_status()

    def handle_unknown_tag(self, connection: Connection, message: AnswerOffered) -> None:
        """The worker repeats an early offer, and gets the next request after a late one."""

    def handle_connect(self, worker: ConnectedWorker) -> None:
        self._workers[worker.identity.name] = _RelayedWorker(worker.identity.site)
        self.announce_worker(worker.identity.name)

    def handle_disconnect(self, worker: ConnectedWorker) -> None:
        name = worker.identity.name
        self.hub.discard_allocations(name)  # The leader sends the newest ones when the worker returns.
        state = _RelayedWorker(self._workers.pop(name).site)
        for slot in self._rounds:
            self._update_awaited(slot, {name: state})
        self._send_reports()
        self._send_to_replicas(encode_value(WorkerLeft(name)))

    def handle_message(self, message: WorkerMessage) -> list[Rejection]:
        if isinstance(message, Submission):
            return self._handle_submission(message)
        if isinstance(message, ListingReport):
            self.uplink.send_message(message)
            return []
        is_urgent = not isinstance(message, WorkerProgress) or bool(message.failures)
        delay_seconds = _URGENT_DELAY_SECONDS if is_urgent else _PROGRESS_DELAY_SECONDS
        self._reports.append(message)
        self._report_deadline = min(self._report_deadline, time.monotonic() + delay_seconds)
        self._schedule_flush()
        return []

    def _handle_submission(self, submission: Submission) -> list[Rejection]:
        [contribution] = submission.contributions
        worker = contribution.worker
        retrain_ids = [assignment.retrain_id for assignment in self._assignments.values()]
        if (forwarder := self._find_round(submission.tag)) is None:
            if (link := self.uplink.active_link) and (not submission.is_atomic or self._is_late(submission.tag)):
                self._send_reports()  # The leader names the reason and counts it.
                data = encode_value(msgspec.structs.replace(submission, hessian=None, id_sums=None))
                link.channel.send(data, (Submission, worker, submission.tag.retrain_id))
                return []
            if link and worker in self._workers and submission.tag.retrain_id in retrain_ids:
                self._store_early_submission(self._workers[worker], submission)
                return []
            reason: RejectionReason | None = RejectionReason.NOT_LEADER
        elif worker not in self._workers:  # It has disconnected since its last chunk.
            reason = RejectionReason.NOT_LEADER
        else:
            site = self._workers[worker].site
            reason = forwarder.add_answer(
                WorkerAnswer(contribution, submission.hessian, site, submission.parts[0], submission.id_sums)
            )
            self._schedule_flush()
        if reason is None:
            return []
        logger.info("submission rejected", extra={"reason": reason, "worker": worker})
        return [reject_contribution(contribution, submission.tag, reason)]

    def _is_late(self, tag: RoundTag) -> bool:
        """Return whether a request of a later round or epoch has arrived."""
        tags = (item.tag for item in self._rounds.values() if item.tag.retrain_id == tag.retrain_id)
        return any((other.epoch, other.round_number) > (tag.epoch, tag.round_number) for other in tags)

    def _store_early_submission(self, state: _RelayedWorker, submission: Submission) -> None:
        """Its worker has received the request over a faster path."""
        tag, items = submission.tag, state.early_submissions.items()
        state.early_submissions = {key: item for key, item in items if key[0] != tag.retrain_id or item.tag == tag}
        state.early_submissions[tag.retrain_id, submission.contributions[0].part_number] = submission

    def _replay_early_submissions(self) -> None:
        for state in self._workers.values():
            submissions, state.early_submissions = state.early_submissions, {}
            for submission in submissions.values():
                for rejection in self._handle_submission(submission):
                    self.hub.send_rejection(rejection)

    def _find_round(self, tag: RoundTag | None) -> RoundForwarder | None:
        return next((forwarder for forwarder in self._rounds.values() if forwarder.tag == tag), None)

    def _close_round(self, slot: str) -> None:
        if forwarder := self._rounds.pop(slot, None):
            forwarder.is_closed = True

    def _update_awaited(self, slot: str, workers: dict[str, _RelayedWorker]) -> None:
        if forwarder := self._rounds.get(slot):
            for name, state in workers.items():
                _, has_primaries = state.allocations.get(slot, (0, False))
                forwarder.aggregator.set_awaited(name, state.site, has_primaries and self.hub.is_subscribed(name))
            self._schedule_flush()

    def _schedule_flush(self) -> None:
        """Flush now if anything is due. A timer that is set too early stays, and is set again when it fires."""
        flush_time = min([self._report_deadline, *(item.get_flush_time() for item in self._rounds.values())])
        if flush_time >= self._flush_time:
            return
        if self._flush_timer is not None:
            self._flush_timer.cancel()
        self._flush_time = flush_time
        if (delay_seconds := flush_time - time.monotonic()) <= 0:
            self._flush_due_messages()
        else:
            self._flush_timer = asyncio.get_running_loop().call_later(delay_seconds, self._flush_due_messages)

    def _flush_due_messages(self) -> None:
        self._flush_time = math.inf
        self._send_reports()
        for forwarder in self._rounds.values():
            forwarder.send_due_groups()
        self._schedule_flush()

    def _send_reports(self) -> None:
        for report in self._reports:
            self.uplink.send_message(report)
        self._reports.clear()
        self._report_deadline = math.inf

    def _send_to_replicas(self, data: bytes) -> None:
        for link in self.uplink.links:
            link.channel.send(data)
