"""A relay's part in one round: carries out its aggregator's additions and sums, and reports the parts in transit."""

import time
from collections.abc import Awaitable, Callable
from functools import partial

from detnewton.formats.codec import encode_value
from detnewton.nodes.relay.aggregation import Addition, RoundAggregator
from detnewton.nodes.relay.site_sum import AnswerGroup, WorkerAnswer, combine_answers
from detnewton.nodes.transport.answers import AnswerIntake
from detnewton.nodes.transport.puller import process_bytes
from detnewton.nodes.transport.uplink import Uplink
from detnewton.training.retrain.messages import AnnouncedPart, PartKey, RejectionReason, TransferStatus

SumWork = Callable[[], Awaitable[None]]


class RoundForwarder:
    """A part is *held* from its arrival until it is sent, or until the leader's reply if its submission is long."""

    def __init__(
        self, aggregator: RoundAggregator, intake: AnswerIntake, uplink: Uplink, enqueue_work: Callable[[SumWork], None]
    ) -> None:
        """`enqueue_work` runs its arguments one at a time, in order."""
        self.aggregator = aggregator
        self.tag = aggregator.tag
        self.is_closed = False
        self._intake = intake
        self._uplink = uplink
        self._enqueue_work = enqueue_work
        self._closing_answers: dict[PartKey, WorkerAnswer] = {}
        """The answers whose sum is due, and is being formed."""
        self._announced_keys: set[PartKey] = set()
        """The parts that a status on the present path has described."""

    def holds_part(self, key: PartKey) -> bool:
        return (
            key in self._closing_answers
            or self.aggregator.is_summing(key)
            or self._uplink.outbox.has_part(self.tag, key)
        )

    def handle_new_path(self) -> None:
        """The old path to the leader may have lost messages. The sums and their transfers continue."""
        self._announced_keys.clear()
        self.aggregator.forget_answers({part.worker for part in self._list_held_parts()})
        self._uplink.outbox.repeat_offers()

    def add_answer(self, answer: WorkerAnswer) -> RejectionReason | None:
        """An answer's budget is returned once its sums are added. If they are forwarded alone, at the reply."""
        if self.holds_part(answer.key):
            self._intake.release_part(self.tag, answer.key)
            return None
        reason = self.aggregator.add_answer(answer, time.monotonic())
        self._enqueue_additions()
        if not answer.count_sum_bytes():
            self._intake.release_part(self.tag, answer.key)
        return reason

    def resubmit_part(self, key: PartKey) -> None:
        """The leader has rejected the part only for its sum."""
        if not self.holds_part(key):
            if not self.aggregator.resubmit_answer(key, time.monotonic()):
                self._intake.pull_part(self.tag, key)
            self._enqueue_additions()

    def get_flush_time(self) -> float:
        if self.aggregator.has_id_task:
            self.aggregator.is_receiving_id_sums = any(
                not (item.is_stalled or item.part.is_speculative or self.holds_part(item.part.key))
                for item in self._intake.iterate_pulled_parts(self.tag)
            )
            self.aggregator.is_sending_id_sums = bool(self._closing_answers) or any(
                not part.is_speculative for part in self._uplink.outbox.list_parts(self.tag)
            )
        return self.aggregator.get_flush_time()

    def send_due_groups(self) -> None:
        if self.get_flush_time() > (now := time.monotonic()):
            return
        for group in self.aggregator.take_due_groups(now):
            if group.site_sum:
                self._closing_answers.update((answer.key, answer) for answer in group.answers)
                self._enqueue_work(partial(self._send_sum, group))
            else:
                self._send_group(group)

    def send_status(self) -> None:
        parts = {part.key: part for part in self._list_held_parts()}
        stalled_keys = self._intake.list_failed_parts(self.tag)
        for part, _, is_stalled in self._intake.iterate_pulled_parts(self.tag):
            if is_stalled:
                stalled_keys.append(part.key)
            else:
                parts[part.key] = part
        if (parts or stalled_keys) and (link := self._uplink.active_link):
            new_parts = [part for key, part in parts.items() if key not in self._announced_keys]
            self._announced_keys.update(parts)
            link.channel.send(encode_value(TransferStatus(self.tag, new_parts, list(parts), stalled_keys)))

    def _list_held_parts(self) -> list[AnnouncedPart]:
        answers = [*self.aggregator.list_summed_answers(), *self._closing_answers.values()]
        return [*map(WorkerAnswer.announce_part, answers), *self._uplink.outbox.list_parts(self.tag)]

    def _enqueue_additions(self) -> None:
        for addition in self.aggregator.take_additions():
            self._enqueue_work(partial(self._add_to_sum, addition))

    async def _add_to_sum(self, addition: Addition) -> None:
        if not self.is_closed:
            site_sum, answer = addition
            await process_bytes(answer.count_sum_bytes(), site_sum.add_answer, answer)
            self._intake.release_part(self.tag, answer.key)

    def _send_group(self, group: AnswerGroup) -> None:
        self._uplink.send_message(combine_answers(self.tag, group))
        for answer in group.answers:
            if answer.count_sum_bytes() and not self.holds_part(answer.key):
                self._intake.release_part(self.tag, answer.key)

    async def _send_sum(self, group: AnswerGroup) -> None:
        assert group.site_sum is not None
        byte_count = group.site_sum.added_byte_count
        submission = None if self.is_closed else await process_bytes(byte_count, combine_answers, self.tag, group)
        for answer in group.answers:
            self._closing_answers.pop(answer.key, None)
        if submission is not None and not self.is_closed:
            self._uplink.send_message(submission)
