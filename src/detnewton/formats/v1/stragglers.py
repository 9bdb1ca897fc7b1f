"""Which slow shards are worth waiting for, from committed evidence only."""

from msgspec.structs import replace

from detnewton.formats.v1.checkpoint import Checkpoint, Point, StragglerState

_SLOW_MISS_COUNT = 4
"""With a random 2% absent in each round, one of 800 shards misses 3 rounds in a row too often, and 4 rarely."""
_MAX_EVIDENCE_AGE = 24


def get_slow_shards(state: StragglerState) -> list[str]:
    return [shard for shard, count in state.miss_counts.items() if count >= _SLOW_MISS_COUNT]


def record_absences(checkpoint: Checkpoint, absent_shards: list[str]) -> StragglerState:
    """Update the state after a round. `checkpoint.history` holds the completed sums, but not the round's new point."""
    state = checkpoint.stragglers
    if not checkpoint.plan.is_awaited:
        negligible = set(state.negligible_shards if state.evidence_age <= _MAX_EVIDENCE_AGE else ())
        return replace(
            state,
            miss_counts={shard: state.miss_counts.get(shard, 0) + 1 for shard in absent_shards},
            abandoned_shards=sorted({*state.abandoned_shards, *negligible.intersection(absent_shards)}),
        )
    state = replace(state, abandoned_shards=sorted({*state.abandoned_shards, *absent_shards}))
    if state.awaited_shards or absent_shards or not checkpoint.history:
        return state
    return replace(state, awaited_shards=get_slow_shards(state), loss_without_awaited=checkpoint.history[-1].loss)


def record_influence(checkpoint: Checkpoint, optimum: Point) -> StragglerState:
    """Record whether waiting improved the objective by more than the sampling noise, features / (2 * rows)."""
    state = checkpoint.stragglers
    if state.loss_without_awaited is None:
        return state
    row_count = sum(info.training_row_count for info in checkpoint.get_declared_shards())
    is_negligible = state.loss_without_awaited - optimum.loss < checkpoint.basis.dimension / (2 * row_count)
    return replace(state, negligible_shards=state.awaited_shards if is_negligible else [], evidence_age=0)
