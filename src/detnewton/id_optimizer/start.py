"""Round 0, which loads the rows: its state, and the vocabulary, layout and starting point that follow from it."""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.id_optimizer.hierarchy import build_flat_hierarchy, choose_heads
from detnewton.id_optimizer.state import IdLayout, IdState, IdVector, StoredIds
from detnewton.id_optimizer.structure import detect_structure
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.vectors import VectorStore
from detnewton.id_optimizer.vocabulary import FieldCoefficients, Vocabulary, select_frequent_ids
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads
from detnewton.optimizer.responses import Responses
from detnewton.optimizer.start import build_frame
from detnewton.optimizer.state import OptimizerState

DEFAULT_ID_PRECISION = 30.0
"""The default `id_l2` is this divided by the effective impression count. See journal/decisions/id-optimizer.md."""
MAX_FIELD_COUNT = 512
"""With more, the coarse columns might not fit in a record."""
_MIN_ID_L2, _MAX_ID_L2 = 1e-20, 1e20
_NO_IDS = FieldCoefficients(np.zeros(0, np.uint64), np.zeros(0, np.float32))


def create_id_state(
    dense: OptimizerState,
    field_names: list[str],
    *,
    id_l2: float | None,
    max_ids: int,
    initial_ids: Mapping[str, FieldCoefficients] | None,
    published_ids: Mapping[str, FieldCoefficients] | None,
) -> tuple[IdState, dict[str, bytes]]:
    """Return the state of round 0 and its vectors. The ids, by field name, belong to the two models of `dense`."""
    if id_l2 is not None and not _MIN_ID_L2 <= id_l2 <= _MAX_ID_L2:
        raise InputError(f"id_l2 must be between {_MIN_ID_L2} and {_MAX_ID_L2}, got {id_l2}")
    if len(field_names) > MAX_FIELD_COUNT:
        raise InputError(f"a model can have {MAX_FIELD_COUNT} id fields, got {len(field_names)}; merge some into lists")
    store = VectorStore({})

    def store_ids(ids: Mapping[str, FieldCoefficients] | None) -> StoredIds | None:
        if not ids:
            return None
        keys, coefficients = zip(*(ids.get(name, _NO_IDS) for name in field_names), strict=True)
        return StoredIds(store.add_arrays(*Vocabulary.from_fields(keys).list_arrays()), store.add_arrays(*coefficients))

    initial = store_ids(initial_ids)
    state = IdState(
        dense=replace(dense, plan=replace(dense.plan, is_awaited=True), reference_digest=None),
        field_names=field_names,
        requested_id_l2=id_l2,
        max_ids=max_ids,
        initial=initial,
        current=initial if published_ids is initial_ids else store_ids(published_ids),
    )
    return state, store.added


def restart_id_state(state: IdState, reason: str) -> IdState:
    """Return to round 0, with the best point so far as the warm start. The objective may then change."""
    dense, initial = state.dense, state.initial
    plan = replace(dense.plan, reason=reason)
    if state.layout and state.point:
        point = state.history[-1].point if state.history else state.point
        initial, plan = (
            StoredIds(state.layout.vocabulary_digest, point.ids_digest),
            replace(plan, candidates=[point.dense]),
        )
        dense = replace(dense, is_warm=True, frame=None, moments=None, accepted=None, points=[])
    return IdState(
        dense=replace(dense, plan=plan, abandoned_round_count=dense.round_count),
        field_names=state.field_names,
        requested_id_l2=state.requested_id_l2,
        max_ids=state.max_ids,
        initial=initial,
        current=state.current,
    )


def establish_layout(
    state: IdState, responses: Responses, sums: IdSums, store: VectorStore, thread_count: int
) -> IdState:
    """Combine round 0. Raise InputError if the rows lack a class."""
    dense, _ = build_frame(state.dense, None, responses)
    assert dense.frame and dense.moments and sums.sample
    frame, counts = replace(dense.frame, group_shares={"": 1.0}), sums.key_counts
    id_l2 = state.requested_id_l2 or DEFAULT_ID_PRECISION / responses.effective_impression_count
    selections = select_frequent_ids([field.counts for field in counts], state.max_ids)
    keys = [field.get_keys()[selection] for field, selection in zip(counts, selections, strict=True)]
    squares = [field.mean_squares[selection] for field, selection in zip(counts, selections, strict=True)]
    curvatures, sizes = [values * np.float64(frame.mean_curvature) for values in squares], list(map(len, keys))
    list_fields = [index for index, field in enumerate(counts) if field.has_lists]
    nodes, regressions = detect_structure(sums.sample, sizes, list_fields, thread_count)
    heads = choose_heads(curvatures, nodes, id_l2)
    layout = IdLayout(
        vocabulary_digest=store.add_arrays(*Vocabulary.from_fields(keys).list_arrays()),
        field_sizes=sizes,
        heads=heads,
        head_mean_squares=np.concatenate(squares)[heads],
        nodes=nodes,
        regressions=regressions,
        weight_sum=dense.moments.weight_sum,
        max_row_length=sum(field.max_row_length for field in counts),
        mean_square_sum=sum(float(values.sum(dtype=np.float64)) for values in squares),
    )
    return replace(
        state,
        dense=replace(dense, frame=frame),
        layout=layout,
        id_l2=float(id_l2),
        dropped_id_count=sum(len(field.counts) for field in counts) - sum(sizes),
        hierarchy=build_flat_hierarchy(layout, curvatures, id_l2, store, thread_count),
    )


def build_starting_point(state: IdState, intercept_shift: float, store: VectorStore, thread_count: int) -> IdVector:
    """After round 0 this is the warm start, with ids matched by key. Otherwise it is `intercept_shift` alone."""
    assert state.layout
    is_warm = state.dense.is_warm and state.point is None
    dense, coefficients = state.dense.plan.candidates[0] * is_warm + 0.0, np.zeros(state.id_count, np.float32)
    dense[-1] += intercept_shift
    if is_warm and state.initial:
        new, old = (Vocabulary.from_bytes(store.get_bytes(v.vocabulary_digest)) for v in (state.layout, state.initial))
        old_coefficients = store.get_array(state.initial.coefficients_digest)

        def copy_field(field: int) -> None:
            source, target = old.get_range(field), new.get_range(field)
            arrays = old.keys[source], old_coefficients[source], new.keys[target], coefficients[target]
            call_kernel("copy_matches", *arrays)

        list(map_in_threads(copy_field, range(len(state.field_names)), thread_count))
    return IdVector(dense, store.add_arrays(coefficients), np.zeros(len(state.layout.heads)))
