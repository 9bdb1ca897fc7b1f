"""In-memory workers that keep only summaries, whatever their size, and count their reads."""

import math

import numpy as np

from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.accuracy.convergence import bound_sampled_gap
from detnewton.optimizer.in_memory import InMemoryWorkers
from detnewton.optimizer.missing_splits import build_candidate
from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import Responses
from detnewton.optimizer.summaries.anchor import Anchor
from detnewton.optimizer.summaries.pilot import Pilot
from detnewton.optimizer.summaries.rows import SummarizedRows
from detnewton.optimizer.task import RowSource


class SummarizingWorkers(InMemoryWorkers):
    def __init__(self, splits, thread_count, shards, memory_share, seed):
        super().__init__(splits, thread_count)
        self.read_counts = [0] * len(splits)
        self._memory_share, self._summaries = memory_share, {}
        self._generators = [np.random.default_rng((seed, index)) for index in range(len(splits))]
        self._first_rows = [_load_first_rows(shard, math.ceil(memory_share * len(shard.labels))) for shard in shards]

    def run_pilot(self, state, reference):
        pilot = Pilot(state, reference, sum(rows.row_count for rows in self._first_rows))
        while not pilot.is_finished:
            pilot.add_exchange(self.collect_inputs(pilot.state, pilot.reference))
        return pilot.build_start()

    def select_chunks(self, index, task, reference):
        if task.row_source is RowSource.PILOT:
            return [self._first_rows[index]]
        if task.row_source in (None, RowSource.FILES):
            self._summaries.pop(index, None)
        if index in self._summaries:
            return [self._summaries[index]]
        self.read_counts[index] += 1
        (rows,) = super().select_chunks(index, task, reference)
        if task.row_source and rows.slices and reference and (frame := task.frame or task.summary_query.frame):
            anchor = Anchor(task.candidates[0], CurvatureModel(frame, reference))
            self._summaries[index] = SummarizedRows(rows, anchor, self._memory_share, self._generators[index])
        return [rows]


def list_checks(result):
    """Return the point and the bound of each round on the check samples, whether or not it has passed."""
    checks = []
    for entry in result.rounds:
        if (task := build_task(entry.state)).row_source is RowSource.CHECK_SAMPLES:
            responses, frame = Responses(task, entry.inputs), entry.update.step.frame
            point, _ = build_candidate(entry.state, frame, responses, 0)
            with np.errstate(all="ignore"):
                bound = bound_sampled_gap(CurvatureModel(frame, entry.reference), point, responses)
            checks.append((point.coefficients, bound))
    return checks


def _load_first_rows(shard, row_count):
    arrays = shard.features, shard.labels, shard.weights, shard.offsets
    return build_split_rows(*(None if values is None else values[:row_count] for values in arrays))
