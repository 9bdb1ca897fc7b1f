"""Consecutive hourly retrains."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from detnewton.formats.v1.checkpoint import Checkpoint
from detnewton.formats.v1.messages import Reference, RoundKind
from detnewton.formats.v1.records import Model, RoundInputs, combine_round
from detnewton.formats.v1.request import build_request, build_task
from detnewton.formats.v1.settings import Curvature, TrainingSettings
from testing.estimator_0_1.initialization import initialize_checkpoint
from testing.estimator_0_1.worker import Shard, Worker


@dataclass(frozen=True)
class HourResult:
    model: Model
    """Its coefficients are in column order. Its `round_count` omits the exchange that follows loading."""
    round_kinds: list[RoundKind]

    @property
    def exchange_count(self) -> int:
        """The rounds including that exchange, as later releases count them."""
        return self.model.round_count + 1


def run_hours(
    hours: Iterable[Sequence[Shard]], *, l2: float = 1e-6, curvature: str = "auto", max_rounds: int = 50
) -> list[HourResult]:
    """Retrain on each hour's shards, starting from the last hour that converged. Check each `model.converged`.

    A shard's index names its worker, which keeps its part of the reference between hours. Every shard needs a positive
    sample weight sum. Raise `InputError` if `l2` is 0 and the optimum is not unique.
    """
    settings = TrainingSettings(l2=l2, curvature=Curvature(curvature), max_rounds=max_rounds, gate=False)
    own_parts: dict[str, dict[str, np.ndarray]] = defaultdict(dict)
    published: Checkpoint | None = None
    published_reference: Reference | None = None
    results, version = [], 0
    for hour, hour_shards in enumerate(hours):
        shards = {f"shard-{index:05d}": shard for index, shard in enumerate(hour_shards)}
        workers = [Worker(name, shard, own_parts[name]) for name, shard in shards.items()]
        checkpoint = initialize_checkpoint(f"hour-{hour}", shards, settings, published)
        reference = published_reference if checkpoint.reference_digest else None
        round_kinds, outcome = [], None
        while outcome is None:
            task = build_task(checkpoint, reference)
            request = build_request(checkpoint, task, epoch=1)
            inputs = RoundInputs(
                excluded_shards=[],
                request=request,
                submissions=[worker.answer_request(request, task, reference) for worker in workers],
                shards=checkpoint.shards,
                column_ranges=checkpoint.column_ranges,
            )
            version += 1
            update, model, outcome = combine_round(checkpoint, reference, inputs, version)
            checkpoint, reference = update.checkpoint, update.reference
            round_kinds.append(task.kind)
        if model.converged:
            published, published_reference = checkpoint, reference
        results.append(HourResult(model, round_kinds))
    return results
