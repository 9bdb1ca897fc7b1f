"""Joins a relay's hub, towards its workers, to its uplink, towards the replicas."""

import asyncio
import logging
import math
import time
from dataclasses import dataclass, field

import msgspec

from detnewton.concurrency.resources import count_cores
from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.config.consensus import compute_majority
from detnewton.formats.codec import encode_value
from detnewton.nodes.relay.aggregation import RoundAggregator, WorkerAnswer, combine_answers
from detnewton.nodes.transport.channel import Heartbeat
from detnewton.nodes.transport.dialer import RELAY_HEARTBEAT
from detnewton.nodes.transport.frames import LAST_RESORT_DELAY_SECONDS, PathMessage, Preload, WorkerLeft, WorkerLiveness
from detnewton.nodes.transport.hub import Hub
from detnewton.nodes.transport.registry import ConnectedWorker
from detnewton.nodes.transport.uplink import Link, Uplink
from detnewton.security.tokens import TokenVerifier
from detnewton.training.retrain.messages import (
    Acknowledgement,
    Assignment,
    Rejection,
    RejectionReason,
    RoundRequest,
    RoundTag,
    Submission,
    WorkerMessage,
)
from detnewton.training.scheduler.messages import Allocation, WorkerProgress

logger = logging.getLogger(__name__)

UNAVAILABLE_MESSAGE = "the relay does not reach the leading replica"

# The relay sends heartbeats often, but a busy worker gets as long to answer as it does from a replica.
_HUB_HEARTBEAT = Heartbeat(RELAY_HEARTBEAT.interval_seconds, max_silent_intervals=20)
_PROGRESS_DELAY_SECONDS = 0.05
"""Reports are held this long, so that many share a frame."""
_WRITE_POLL_SECONDS = 0.02
_REPEAT_INTERVAL_SECONDS = 0.5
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
        )
        self._replica_count = replica_count
        self._is_leader_unreachable = self._is_leader_stalled = False
        self._unavailable_since = math.inf
        self._workers: dict[str, _RelayedWorker] = {}
        self._reports: list[WorkerMessage] = []
        self._report_deadline = math.inf
        self._aggregators: dict[str, RoundAggregator] = {}
        """By slot."""
        self._retrain_ids: dict[str, str] = {}
        """By slot."""
        self._flush_timer: asyncio.TimerHandle | None = None
        self._flush_time = math.inf
        self._due_sums: asyncio.Queue[tuple[RoundAggregator, list[WorkerAnswer]]] = asyncio.Queue()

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
        """Form and send sums, one at a time."""
        while True:
            aggregator, answers = await self._due_sums.get()
            await self._send_sum(aggregator, answers)
            if aggregator.is_sending_id_sums:
                if link := self.uplink.active_link:
                    await self._wait_until_written(link)
                aggregator.is_sending_id_sums = False
                self._schedule_flush()

    async def repeat_notices(self) -> None:
        """Repeat the unanswered probes, `UploadPending` and `UpstreamBusy`. Runs until it is cancelled."""
        while True:
            await asyncio.sleep(_REPEAT_INTERVAL_SECONDS)
            self.hub.repeat_probes()
            if (link := self.uplink.active_link) and link.has_active_transfer:
                self.hub.announce_upstream_transfer(time.monotonic() < link.slow_time + 2 * _REPEAT_INTERVAL_SECONDS)
                workers = {name for name, state in self._workers.items() if state.early_submissions}
                workers.update(name for item in self._aggregators.values() for name, _ in item.unanswered_parts)
                for worker in workers:
                    self.hub.announce_pending_upload(worker)

    async def _wait_until_written(self, link: Link) -> None:
        """Also return when the relay follows another link, because this one may have stalled."""
        while link is self.uplink.active_link and link.channel.is_writing:
            await asyncio.sleep(_WRITE_POLL_SECONDS)

    async def _send_sum(self, aggregator: RoundAggregator, answers: list[WorkerAnswer]) -> None:
        if aggregator in self._aggregators.values():
            submission = await run_in_daemon_thread(combine_answers, aggregator.tag, answers, count_cores())
            if aggregator in self._aggregators.values():
                self.uplink.send_message(submission)

    # Events from the replicas.

    def handle_link_opened(self, link: Link) -> None:
        for worker in self._workers:
            link.channel.send(encode_value(self.hub.get_join_message(worker)))

    def handle_link_closed(self) -> None:
        self._release_workers_if_unavailable()

    def handle_assignment(self, assignment: Assignment | None, slot: str) -> None:
        for state in self._workers.values():
            state.allocations.pop(slot, None)
        self._aggregators.pop(slot, None)
        self._retrain_ids[slot] = assignment.retrain_id if assignment else ""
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
        self._aggregators.pop(slot, None)
        if request is not None:
            self._aggregators[slot] = RoundAggregator(request, time.monotonic())
            self._update_awaited(slot, self._workers)
        self.hub.set_request(request, reference_blob, slot)
        self._replay_early_submissions()

    def handle_preload(self, preload: Preload) -> None:
        self.hub.set_preload(preload)

    def handle_rejection(self, rejection: Rejection) -> None:
        if aggregator := self._find_aggregator(rejection.tag):
            aggregator.handle_rejection(rejection, time.monotonic())
            self._schedule_flush()
        if rejection.reason is not RejectionReason.OVERLAPPING_SUM:
            self.hub.send_rejection(rejection)

    def handle_acknowledgement(self, acknowledgement: Acknowledgement) -> None:
        if aggregator := self._find_aggregator(acknowledgement.tag):
            aggregator.unanswered_parts.discard((acknowledgement.worker, acknowledgement.part_number))
        self.hub.send_acknowledgement(acknowledgement)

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

    def handle_connect(self, worker: ConnectedWorker) -> None:
        self._workers[worker.identity.name] = _RelayedWorker(worker.identity.site)
        self.announce_worker(worker.identity.name)

    def handle_disconnect(self, worker: ConnectedWorker) -> None:
        name = worker.identity.name
        self.hub.discard_allocations(name)  # The leader sends the newest ones when the worker returns.
        state = _RelayedWorker(self._workers.pop(name).site)
        for slot in self._aggregators:
            self._update_awaited(slot, {name: state})
        self._send_reports()
        self._send_to_replicas(encode_value(WorkerLeft(name)))

    def handle_message(self, message: WorkerMessage) -> list[Rejection]:
        if isinstance(message, Submission):
            return self._handle_submission(message)
        is_urgent = not isinstance(message, WorkerProgress) or bool(message.failures)
        delay_seconds = _URGENT_DELAY_SECONDS if is_urgent else _PROGRESS_DELAY_SECONDS
        self._reports.append(message)
        self._report_deadline = min(self._report_deadline, time.monotonic() + delay_seconds)
        self._schedule_flush()
        return []

    def _handle_submission(self, submission: Submission) -> list[Rejection]:
        [contribution] = submission.contributions
        worker = contribution.worker
        if (aggregator := self._find_aggregator(submission.tag)) is None:
            if (link := self.uplink.active_link) and (not submission.is_atomic or self._is_late(submission.tag)):
                self._send_reports()  # The leader names the reason and counts it.
                data = encode_value(msgspec.structs.replace(submission, hessian=None, id_sums=None))
                link.channel.send(data, (Submission, worker, submission.tag.retrain_id))
                return []
            if link and worker in self._workers and submission.tag.retrain_id in self._retrain_ids.values():
                self._store_early_submission(self._workers[worker], submission)
                return []
            reason: RejectionReason | None = RejectionReason.NOT_LEADER
        else:
            site = self._workers[worker].site
            answer = WorkerAnswer(contribution, submission.hessian, site, submission.parts[0], submission.id_sums)
            reason = aggregator.add_answer(answer, time.monotonic())
            self._schedule_flush()
        if reason is None:
            return []
        logger.info("submission rejected", extra={"reason": reason, "worker": worker})
        return [Rejection(reason=reason, worker=worker, tag=submission.tag)]

    def _is_late(self, tag: RoundTag) -> bool:
        """Return whether a request of a later round or epoch has arrived."""
        tags = (item.tag for item in self._aggregators.values() if item.tag.retrain_id == tag.retrain_id)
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

    def _find_aggregator(self, tag: RoundTag | None) -> RoundAggregator | None:
        return next((aggregator for aggregator in self._aggregators.values() if aggregator.tag == tag), None)

    def _update_awaited(self, slot: str, workers: dict[str, _RelayedWorker]) -> None:
        if aggregator := self._aggregators.get(slot):
            for name, state in workers.items():
                _, has_primaries = state.allocations.get(slot, (0, False))
                aggregator.set_awaited(name, state.site, has_primaries and self.hub.is_subscribed(name))
            self._schedule_flush()

    def _schedule_flush(self) -> None:
        """Flush now if anything is due. A timer that is set too early stays, and is set again when it fires."""
        flush_time = min([self._report_deadline, *(item.get_flush_time() for item in self._aggregators.values())])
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
        for aggregator in self._aggregators.values():
            for answers in aggregator.take_due_groups(time.monotonic()):
                is_id_sum = answers[0].id_sums is not None and not answers[0].part.is_speculative
                if is_id_sum or (len(answers) > 1 and answers[0].hessian is not None):
                    aggregator.is_sending_id_sums |= is_id_sum
                    self._due_sums.put_nowait((aggregator, answers))
                else:
                    self.uplink.send_message(combine_answers(aggregator.tag, answers))
        self._schedule_flush()

    def _send_reports(self) -> None:
        for report in self._reports:
            self.uplink.send_message(report)
        self._reports.clear()
        self._report_deadline = math.inf

    def _send_to_replicas(self, data: bytes) -> None:
        for link in self.uplink.links:
            link.channel.send(data)
