"""The pilot's exchanges with the workers. They are no rounds: they need no coverage, and nothing of them is saved."""

import math
from collections.abc import Mapping

from msgspec.structs import replace

from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import TimingSettings
from detnewton.numerics.limits import count_row_bytes
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import RoundInputs
from detnewton.optimizer.summaries.pilot import Pilot, may_summarize
from detnewton.optimizer.task import Term
from detnewton.training.retrain.collector import Claim, Collector
from detnewton.training.retrain.messages import Part, RejectionReason, RoundRequest, Submission
from detnewton.training.retrain.records import Checkpoint, Parent
from detnewton.training.scheduler.workers import Worker

_GRACE_SHARE = 0.25
"""Of the time that half of the workers have taken. In the first exchange, that includes filling their memory."""


def is_pilot_possible(checkpoint: Checkpoint, workers: Mapping[str, Worker]) -> bool:
    """Return whether the round after `checkpoint` is the first, and becomes a pilot if a worker's memory fills."""
    state = checkpoint.optimizer
    is_first = not (state.round_count or state.summary_phase or checkpoint.ids)
    return is_first and may_summarize(state, _count_memory_rows(checkpoint, workers))


def _count_memory_rows(checkpoint: Checkpoint, workers: Mapping[str, Worker]) -> int:
    byte_count = sum(worker.inventory.memory_limit for worker in workers.values() if worker.inventory)
    return byte_count // count_row_bytes(len(checkpoint.feature_names))


class PilotExchanges:
    """Each worker answers once for each request, with the rows that it holds. The allocations stay as they are."""

    def __init__(
        self,
        parent: Parent,
        first_request: RoundRequest,
        workers: Mapping[str, Worker],
        timing: TimingSettings,
        start_time: float,
    ) -> None:
        """`first_request` and `start_time` are those of round 1, which the pilot interrupts."""
        self._parent, self._workers, self._timing = parent, workers, timing
        self._row_count = max(1, _count_memory_rows(parent.checkpoint, workers))
        self._pilot = Pilot(parent.checkpoint.optimizer, parent.reference, self._row_count)
        self._indices = {name: index for index, name in enumerate(workers)}
        """A worker's rows count as one split."""
        self._awaited_names = self._answered_names = {name for name, worker in workers.items() if worker.primaries}
        self._collector = Collector(first_request, None, 0)
        self._start_time, self._half_time = start_time, math.inf
        self._timeout_time = math.inf

    @property
    def is_finished(self) -> bool:
        return self._pilot.is_finished

    def open_exchange(self, now: float) -> tuple[RoundRequest, bytes | None]:
        """Return the next request and its reference."""
        previous, task, reference = self._collector.request, build_task(self._pilot.state), self._pilot.reference
        encoded_task, blob = encode_value(task), encode_value(reference) if reference else None
        digest = compute_digest(encode_value((previous.tag.request_digest, encoded_task)))[:32]
        request = replace(
            previous,
            tag=replace(previous.tag, request_digest=digest),
            task=encoded_task,
            reference_digest=compute_digest(blob) if blob else None,
            is_pilot=True,
        )
        self._collector = Collector(request, task, len(self._indices))
        self._timeout_time = now + self._timing.straggler_timeout_seconds
        return request, blob

    def add_submission(self, submission: Submission) -> list[RejectionReason | None]:
        terms = {item.worker: item.terms for item in submission.contributions}

        def find_claim(name: str, _part: Part) -> Claim | RejectionReason:
            if name not in self._indices or not len(terms[name]):
                return RejectionReason.WRONG_REQUEST
            if self._collector.is_covered[self._indices[name]]:
                return RejectionReason.DUPLICATE_WORKER
            return self._workers[name].site, terms[name][Term.WEIGHT]

        parts = [Part([self._indices.get(item.worker, 0)]) for item in submission.contributions]
        return self._collector.add_submission(replace(submission, parts=parts), find_claim)

    def close_if_due(self, now: float) -> bool:
        """Return whether the exchange has ended. A worker that has missed two is not awaited."""
        answered = {name for name, _ in self._collector.tags}
        missing_count = sum(self._workers[name].is_connected for name in self._awaited_names - answered)
        if len(answered) >= missing_count:
            self._half_time = min(self._half_time, now)
        grace = _GRACE_SHARE * (self._half_time - self._start_time) + self._timing.straggler_grace_seconds
        deadline = min(self._half_time + grace, self._timeout_time)
        if missing_count and now < deadline:
            return False
        self._awaited_names, self._answered_names = self._answered_names | answered, answered
        self._start_time, self._half_time = now, math.inf
        self._pilot.add_exchange(RoundInputs(*self._collector.select_parts(), [], {}, self._row_count))
        return True

    def build_parent(self) -> Parent:
        """Return the checkpoint from which round 1 starts again."""
        state, reference = self._pilot.build_start()
        checkpoint = replace(self._parent.checkpoint, optimizer=state)
        parent = Parent.load(encode_value(checkpoint), encode_value(reference) if reference else None)
        return parent.add_vectors(self._parent.vectors)
