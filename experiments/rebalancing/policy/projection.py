"""Projects each worker's finish time from its progress, relative to its peers'.

See journal/decisions/rebalancing.md.
"""

import math
from dataclasses import dataclass

import numpy as np
from detnewton.retrain.workers import Worker

MAX_SLOWNESS = 2.0
"""A round waits for a worker that advances at no less than half of the median worker's speed."""
REACTION_SECONDS = 0.5
"""From a worker's progress to the arrival of the allocation that follows from it: a report, a check, a round trip."""
MIN_GAIN_SECONDS = 0.3
"""A move for speed must end the owner's round earlier by this much."""

_COMPUTE_TO_LOAD_RATIO = 0.1
"""Assumed in the round that measures the load cost, in which the two cannot be told apart."""
_HESSIAN_TO_LOAD_RATIO = 0.4
"""Assumed until the first report in a round with new Hessians."""
_MAX_TAKEOVER_FACTOR = 4.0
"""A split that moves after the first request may load this much more slowly, because it needs new pages."""
_DEFAULT_LOAD_COST = 1e-9


@dataclass(frozen=True)
class Projection:
    """Arrays are indexed by worker. A cost is the median worker's seconds for one byte."""

    compute_cost: float
    load_cost: float
    slowness: np.ndarray
    least_slowness: np.ndarray
    """If the row group in progress were about to finish. Only this is evidence against a worker."""
    remaining_work: np.ndarray
    """In seconds at a slowness of 1."""
    ready_times: np.ndarray
    """When it could start on further splits. One that has answered by then must first repeat its work."""

    @property
    def earliest_times(self) -> np.ndarray:
        return np.asarray(self.least_slowness * self.remaining_work)

    @property
    def finish_times(self) -> np.ndarray:
        return np.asarray(self.slowness * self.remaining_work)


class CostModel:
    """The first request measures the cost of loading, and each later one its own cost of computing."""

    def __init__(self) -> None:
        self._load_cost = _DEFAULT_LOAD_COST
        self._compute_cost = _COMPUTE_TO_LOAD_RATIO * _DEFAULT_LOAD_COST
        self._min_compute_cost = 0.0
        self._is_load_cost_final = False
        self._has_measured = False

    def start_request(self, is_repeated: bool, has_hessian: bool) -> None:
        """Most workers answer a repeated request from their caches, which does not show the cost of computing."""
        self._is_load_cost_final = self._has_measured
        if not is_repeated:
            self._compute_cost = self._load_cost * (_HESSIAN_TO_LOAD_RATIO if has_hessian else _COMPUTE_TO_LOAD_RATIO)
        self._min_compute_cost = self._compute_cost if is_repeated else 1e-3 * self._load_cost

    def project_workers(self, workers: list[Worker]) -> Projection:
        """Also store each measured slowness in its worker, for the rounds in which it has not reported yet."""
        rows = [
            (
                *w.workload.measure_progress(),
                *w.workload.total,
                w.workload.busy_seconds * w.workload.has_report,
                w.slowness,
            )
            for w in workers
        ]
        values = np.array(rows, float).reshape(-1, 8).T
        done, current, total, (busy_seconds, slowness) = values[:2], values[2:4], values[4:6], values[6:]
        is_measured = (busy_seconds > 0) & (total[0] > 0)
        # A worker that reports no completed bytes is assumed to be halfway through its first row group.
        estimate = np.where(done[0] > 0, done, current / 2)
        if is_measured.any():
            self._update_costs(busy_seconds[is_measured], *estimate[:, is_measured])
        costs = np.array([self._compute_cost, self._load_cost])
        slowness = np.divide(busy_seconds, costs @ estimate, out=np.maximum(slowness, 1.0), where=is_measured)
        max_costs = costs * [1.0, _MAX_TAKEOVER_FACTOR if self._is_load_cost_final else 1.0]
        least_slowness = np.divide(
            busy_seconds, max_costs @ (done + current), out=np.zeros(len(rows)), where=is_measured
        )
        for index in np.flatnonzero(is_measured).tolist():
            workers[index].slowness = float(least_slowness[index])
        remaining_work = np.maximum(costs @ (total - done), 0.0)
        finish_times = slowness * remaining_work
        will_have_answered = is_measured & (finish_times < REACTION_SECONDS)
        ready_times = finish_times + will_have_answered * (2 * REACTION_SECONDS + self._compute_cost * total[0])
        return Projection(self._compute_cost, self._load_cost, slowness, least_slowness, remaining_work, ready_times)

    def _update_costs(self, busy_seconds: np.ndarray, done_bytes: np.ndarray, loaded_bytes: np.ndarray) -> None:
        self._has_measured = True
        if self._is_load_cost_final:
            compute_cost = compute_lower_median((busy_seconds - self._load_cost * loaded_bytes) / done_bytes)
            self._compute_cost = max(compute_cost, self._min_compute_cost)
        else:
            self._load_cost = compute_lower_median(busy_seconds / (loaded_bytes + _COMPUTE_TO_LOAD_RATIO * done_bytes))
            self._compute_cost = _COMPUTE_TO_LOAD_RATIO * self._load_cost


def compute_lower_median(values: np.ndarray) -> float:
    """Of two workers, the faster one is the standard."""
    return float(np.sort(values)[math.ceil(len(values) / 2) - 1])
