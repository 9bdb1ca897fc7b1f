"""Workers in the calling process: the same rounds as on a cluster, for rows that are already in memory."""

import math
from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from detnewton.formats.codec import encode_value
from detnewton.numerics.parallel import map_in_threads
from detnewton.numerics.split_rows import SplitRows
from detnewton.optimizer.reference import Reference
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import Response, RoundInputs
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.task import Contribution, RoundTask
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep


class InMemorySplit(NamedTuple):
    site: str
    chunks: list[SplitRows]


class InMemoryWorkers:
    """One worker for each split, for one retrain. The results do not depend on `thread_count`."""

    def __init__(self, splits: list[InMemorySplit], thread_count: int) -> None:
        self._splits = splits
        self._concurrent_count = min(thread_count, len(splits))
        threads_per_worker = min(math.ceil(thread_count / len(splits)), max(len(split.chunks) for split in splits))
        self._steps = [WorkerStep(f"worker-{i:04}", split.site, threads_per_worker) for i, split in enumerate(splits)]

    def select_chunks(self, index: int, task: RoundTask, reference: Reference | None) -> list[SplitRows]:
        """Return the rows with which worker `index` answers `task`."""
        return self._splits[index].chunks

    def collect_inputs(
        self, state: OptimizerState, reference: Reference | None, absent_splits: Collection[int] = ()
    ) -> RoundInputs:
        """Return the answers to the round that `state` plans, from every worker but those of `absent_splits`."""
        task, reference_blob = build_task(state), encode_value(reference) if reference else None

        def evaluate_split(index: int) -> tuple[Contribution, np.ndarray | None]:
            chunks = self.select_chunks(index, task, reference)
            rows = (WeightedRows(index, chunk, 1.0) for chunk in chunks)
            return self._steps[index].evaluate(task, reference_blob, 0, sum(c.stored_row_count for c in chunks), rows)

        indices = [index for index in range(len(self._splits)) if index not in absent_splits]
        answers = map_in_threads(evaluate_split, indices, self._concurrent_count)
        responses = []
        hessian_sums: dict[str, np.ndarray] = {}
        for index, (contribution, hessian) in zip(indices, answers, strict=True):
            site = self._splits[index].site
            responses.append(Response(site, [index], contribution))
            if hessian is not None:
                hessian_sums[site] = hessian_sums.get(site, 0) + hessian.astype(np.float64)
        absent_weights: dict[str, float] = {}
        for site, chunks in (self._splits[index] for index in absent_splits):
            absent_weights[site] = absent_weights.get(site, 0.0) + sum(chunk.moments.weight_sum for chunk in chunks)
        chunks = [chunk for split in self._splits for chunk in split.chunks]
        sizes = sum(chunk.training_row_count for chunk in chunks), sum(chunk.squared_weight_sum for chunk in chunks)
        return RoundInputs(responses, hessian_sums, sorted(map(int, absent_splits)), absent_weights, *sizes)
