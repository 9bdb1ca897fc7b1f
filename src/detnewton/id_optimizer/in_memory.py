"""Workers in the calling process: the same id rounds as on a cluster, for rows that are already in memory."""

from collections.abc import Iterator

from msgspec import UNSET

from detnewton.id_optimizer.state import IdState
from detnewton.id_optimizer.sums import IdSums, add_id_sums
from detnewton.id_optimizer.task import build_id_task
from detnewton.id_optimizer.update import IdUpdate, apply_id_round
from detnewton.id_optimizer.vectors import Vectors
from detnewton.id_optimizer.worker_step import IdWorkerStep
from detnewton.optimizer.responses import Response, RoundInputs
from detnewton.optimizer.worker_step import WeightedRows


class InMemoryIdWorkers:
    """One worker for each part. They run one after another, each with all threads."""

    def __init__(self, parts: list[list[WeightedRows]], thread_count: int) -> None:
        self._parts, self._thread_count = parts, thread_count
        self._steps = [IdWorkerStep(f"worker-{index:04}", "", thread_count) for index in range(len(parts))]

    def collect_inputs(self, state: IdState, vectors: Vectors) -> tuple[RoundInputs, IdSums]:
        task, responses, part_sums = build_id_task(state), [], []
        for step, part in zip(self._steps, self._parts, strict=True):
            contribution, sums = step.evaluate(task, vectors, 0, sum(split.rows.row_count for split in part), part)
            responses.append(Response("", sorted({split.index for split in part}), contribution))
            part_sums.append(sums)
        splits = [split for part in self._parts for split in part]
        row_count = sum(split.rows.training_row_count for split in splits)
        squared_weight_sum = sum(split.decay**2 * split.rows.squared_weight_sum for split in splits)
        counted_ages = {split.age for split in splits if split.rows.has_impression_counts}
        impression_squares = sum(
            item.decay**2 * (item.rows.moments.weight_sum if item.age in counted_ages else item.rows.squared_weight_sum)
            for item in splits
        )
        inputs = RoundInputs(
            responses, {}, [], {}, row_count, squared_weight_sum, impression_squares if counted_ages else UNSET
        )
        return inputs, add_id_sums(part_sums, self._thread_count)


def run_id_rounds(
    state: IdState, vectors: Vectors, parts: list[list[WeightedRows]], thread_count: int
) -> Iterator[tuple[IdUpdate, Vectors]]:
    """Yield each round's update and the vectors that its state names, until the retrain converges or fails."""
    workers = InMemoryIdWorkers(parts, thread_count)
    while True:
        update = apply_id_round(state, vectors, *workers.collect_inputs(state, vectors), thread_count)
        state, known = update.state, {**vectors, **update.vectors}
        vectors = {digest: known[digest] for digest in state.list_vector_digests()}
        yield update, vectors
        if update.dense.gap_bound is not None or update.dense.failure is not None:
            return
