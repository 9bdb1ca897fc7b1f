"""One round at the leader, from its request to the inputs that are fixed when it closes."""

import heapq
import math
from collections import defaultdict
from collections.abc import Callable

import numpy as np

from detnewton.formats.reports import RoundKind, SplitMove
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import RoundInputs
from detnewton.optimizer.start import plan_renewal
from detnewton.optimizer.task import Contribution
from detnewton.retrain.collector import Claim, Collector
from detnewton.retrain.messages import Rejection, RejectionReason, Submission
from detnewton.retrain.readers import Readers
from detnewton.retrain.records import Parent, count_training_rows
from detnewton.retrain.workers import Worker

_SLOWEST_WORKER_COUNT = 3


class Round:
    """Reopening replaces the request and discards its contributions, which the workers repeat from their caches."""

    def __init__(
        self, parent: Parent, readers: Readers, included_splits: list[int], epoch: int, is_renewal: bool, now: float
    ) -> None:
        self.parent = parent
        self.start_time = now
        self.reopen_count = -1
        self.moved_split_count = 0
        self.moves: list[SplitMove] = []
        self._readers = readers
        self._epoch = epoch
        self._is_renewal = is_renewal
        self.open_request(included_splits, now)

    @property
    def number(self) -> int:
        return self.collector.request.tag.round_number

    @property
    def is_renewal(self) -> bool:
        return self.state.plan.kind is RoundKind.RENEWAL

    def open_request(self, included_splits: list[int], now: float) -> None:
        state = self.parent.derive_state(included_splits)
        self.state = (plan_renewal(state) if self._is_renewal else None) or state
        self.reopen_count += 1
        self.included_splits = included_splits
        self.request_time = now
        self.response_seconds: dict[Worker, float] = {}
        task = build_task(self.state)
        self.collector = Collector(self.parent.build_request(self.state, task, self._epoch, self.reopen_count), task)

    def change_splits(self, included_splits: list[int]) -> bool:
        """Adopt `included_splits` if the request and its contributions remain valid, and return whether they do."""
        if self.state.frame is not None or self.parent.checkpoint.optimizer.frame is not None:
            return False
        if not self.collector.covered_splits.issubset(included_splits):
            return False
        self.included_splits = included_splits
        return True

    def add_submission(self, submission: Submission, now: float) -> list[Rejection]:
        accepted_count = len(self.collector.responses)
        rejections = self.collector.add_submission(submission, self._find_claim)
        names = [response.contribution.worker for response in self.collector.responses[accepted_count:]]
        for worker in (self._readers.workers_by_name[name] for name in names):
            self.response_seconds[worker] = now - self.start_time
            worker.record_answer(now - self.request_time)
        return rejections

    def build_inputs(self, get_owner: Callable[[int], Worker | None]) -> RoundInputs:
        """Close the round. Its responses are in the order of the workers' names."""
        collector = self.collector
        collector.is_closed = True
        absent_splits = [index for index in self.included_splits if index not in collector.covered_splits]
        responses = sorted(collector.responses, key=lambda response: response.contribution.worker)
        weights = self._estimate_weights(absent_splits, get_owner) if absent_splits else {}
        row_count = count_training_rows(self._readers.table, self.included_splits)
        table, hessian_sums = self._readers.table, dict(sorted(collector.hessian_sums.items()))
        records = (table.records[index] for index in self.included_splits)
        squares = sum(table.decays[r.shard_index] ** 2 * r.summary.squared_weight_sum for r in records if r.summary)
        return RoundInputs(responses, hessian_sums, absent_splits, weights, row_count, float(squares))

    def find_slowest_workers(self) -> dict[str, float]:
        workers_by_site, seconds = defaultdict(list), self.response_seconds
        for worker in seconds:
            workers_by_site[worker.identity.site].append(worker)
        return {
            worker.identity.shard or worker.name: seconds[worker]
            for workers in workers_by_site.values()
            for worker in heapq.nlargest(_SLOWEST_WORKER_COUNT, workers, key=seconds.__getitem__)
        }

    def _find_claim(self, contribution: Contribution) -> Claim | RejectionReason:
        worker = self._readers.workers_by_name.get(contribution.worker)
        if worker is None or worker.inventory is None:
            return RejectionReason.NOT_ANNOUNCED
        if not 0 < contribution.part_number <= len(worker.allocations):
            return RejectionReason.STALE_ALLOCATION
        splits = worker.allocations[contribution.part_number - 1]
        if not splits or not set(worker.splits).issuperset(splits):
            return RejectionReason.STALE_ALLOCATION
        if not self._readers.split_errors.keys().isdisjoint(splits):
            return RejectionReason.STALE_ALLOCATION
        if not worker.announced_splits.issuperset(splits):
            return RejectionReason.NOT_ANNOUNCED
        weight_sum = math.fsum(self._readers.table.columns.training_weights[splits].tolist())
        return Claim(worker.identity.site, sorted(splits), weight_sum)

    def _estimate_weights(self, splits: list[int], get_owner: Callable[[int], Worker | None]) -> dict[str, float]:
        """An unloaded split is assumed to be like the loaded ones: by its bytes, or else like their mean shard."""
        table = self._readers.table
        columns = table.columns
        is_loaded = ~np.isnan(columns.training_weights)
        loaded_weight = columns.training_weights[is_loaded].sum()
        weight_per_byte = loaded_weight / max(columns.byte_counts[is_loaded].sum(), 1.0)
        weight_per_shard = loaded_weight / max(int(table.find_shards(is_loaded).sum()), 1)
        estimates = np.where(columns.is_placeholder, weight_per_shard, weight_per_byte * columns.byte_counts)
        estimates = np.where(is_loaded, columns.training_weights, estimates)
        weights: dict[str, float] = defaultdict(float)
        for index in splits:
            if (owner := get_owner(index)) is not None:
                weights[owner.identity.site] += float(estimates[index])
            elif table.records[index].site:
                weights[table.records[index].site] += float(estimates[index])
        return dict(sorted(weights.items()))
