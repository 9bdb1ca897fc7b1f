"""The two-level preconditioner: exact within the coarse basis, and diagonal in the hierarchy's variables outside it."""

from typing import NamedTuple

import numpy as np

from detnewton.id_optimizer.coarse_hessian import compute_basis_gram
from detnewton.id_optimizer.hierarchy import (
    HierarchyArrays,
    decode_curvatures,
    eliminate_curvatures,
    list_levels,
    visit_levels,
)
from detnewton.id_optimizer.state import IdState, Preconditioner
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.vectors import VectorStore
from detnewton.numerics import reproducible
from detnewton.numerics.ids.cholesky import factorize_semidefinite, solve_factored, unpack_upper
from detnewton.numerics.ids.long_vectors import add_differences, dot_differences
from detnewton.numerics.ids.signatures import INTERLEAVED_SUM_COUNT
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads

_DENSE_DAMPING, _COARSE_DAMPING = 1e-13, 1e-11
"""Relative to the diagonal. Coarse columns may be linearly dependent."""
_FINE_WEIGHT, _SECONDARY_WEIGHT = 0.7, 0.4
"""Of the inverse pivots. Fields that share rows would otherwise overshoot together."""
_MIN_SECONDARY_SHARE = 1e-3


class Direction(NamedTuple):
    """A gradient or a step, in float64."""

    dense: np.ndarray
    ids: np.ndarray


def build_preconditioner(state: IdState, sums: IdSums, store: VectorStore, thread_count: int) -> Preconditioner:
    """`sums` answer the task of `state`, which asks for the coarse Hessian."""
    assert state.layout and state.hierarchy
    hierarchy, sizes, id_l2 = state.hierarchy, state.layout.field_sizes, state.id_l2
    arrays, curvatures = HierarchyArrays.from_store(hierarchy, sizes, store), decode_curvatures(sums, thread_count)
    remainders = eliminate_curvatures(hierarchy.nodes, arrays.links, curvatures, id_l2, thread_count)
    overlaps = np.zeros((len(hierarchy.nodes), hierarchy.column_count, INTERLEAVED_SUM_COUNT))

    def invert_pivots(index: int) -> np.ndarray:
        inverses = 1 / (remainders[index] + id_l2)
        if index >= len(sizes):  # A secondary node adds only what its child contributes.
            inverses -= (1 - _MIN_SECONDARY_SHARE) * np.minimum(
                inverses, 1 / (curvatures[hierarchy.nodes[index].field] + id_l2)
            )
        rounded: np.ndarray = ((_FINE_WEIGHT if index < len(sizes) else _SECONDARY_WEIGHT) * inverses).astype(
            np.float32
        )
        call_kernel("sum_overlaps", arrays.records[index], rounded, overlaps[index])
        return rounded

    pivots_digest = store.add_arrays(*map_in_threads(invert_pivots, range(len(hierarchy.nodes)), thread_count))
    dense_count = len(state.dense.feature_names) + 1
    if state.preconditioner and state.preconditioner.hierarchy == hierarchy:
        gram_digest = state.preconditioner.gram_digest
    else:
        gram_digest = store.add_arrays(compute_basis_gram(hierarchy, arrays, sizes, thread_count))
    gram, packed = store.get_array(gram_digest, np.float64), sums.coarse_hessian.copy()
    packed[-len(gram) :] += id_l2 * gram
    matrix = unpack_upper(packed, dense_count + hierarchy.column_count)
    matrix[:dense_count, :dense_count] += np.diag(compute_basis_penalties(state))
    dampings = np.repeat([_DENSE_DAMPING, _COARSE_DAMPING], [dense_count, hierarchy.column_count])
    factor_digest = store.add_arrays(factorize_semidefinite(matrix, dampings, thread_count))
    return Preconditioner(hierarchy, pivots_digest, factor_digest, _add_column_sums(overlaps), gram_digest)


def count_effective_ids(state: IdState, store: VectorStore) -> float:
    """Estimate the ids' degrees of freedom: the sum of `1 - id_l2 / pivot` over the primary nodes."""
    assert state.preconditioner
    weighted_inverses = store.get_array(state.preconditioner.inverse_pivots_digest)[: state.id_count]
    return max(state.id_count - state.id_l2 * float(weighted_inverses.sum(dtype=np.float64)) / _FINE_WEIGHT, 0.0)


def count_grouped_ids(state: IdState, store: VectorStore, group_sizes: np.ndarray) -> np.ndarray:
    """Return each field's degrees of freedom. Equal columns act as one id whose penalty is divided by their count."""
    assert state.preconditioner and state.layout
    weighted_inverses, counts = store.get_array(state.preconditioner.inverse_pivots_digest), []
    for field, size in enumerate(group_sizes.tolist()):
        shares = np.maximum(1 - state.id_l2 / _FINE_WEIGHT * weighted_inverses[state.layout.get_range(field)], 0)
        counts.append(np.sum(shares / (1 + (size - 1) * shares), dtype=np.float64))
    return np.array(counts)


def compute_basis_penalties(state: IdState) -> np.ndarray:
    """Return the `l2` of each centred and scaled dense column, then 0 for the intercept."""
    assert state.dense.frame
    return np.asarray(state.dense.frame.penalty.l2 / np.square(np.append(state.dense.frame.basis.scales, 1.0)))


def apply_preconditioner(
    state: IdState, gradient: Direction, store: VectorStore, thread_count: int, *, is_coarse_only: bool
) -> Direction:
    assert state.layout and state.preconditioner and state.dense.frame
    layout, built, transform = state.layout, state.preconditioner, state.dense.frame.basis.build_transform()
    nodes, arrays = built.hierarchy.nodes, HierarchyArrays.from_store(built.hierarchy, layout.field_sizes, store)
    gradients = [gradient.ids[layout.get_range(node.field)] for node in nodes]
    transformed, levels = list(gradients), list_levels(nodes)
    column_sums = np.zeros((len(nodes), built.hierarchy.column_count, INTERLEAVED_SUM_COUNT))

    def restrict_node(index: int) -> None:
        if (child := nodes[index].child) is None:
            child = index
        else:
            transformed[index] = np.empty(len(gradients[index]))
        own = gradients[index], arrays.records[index], arrays.links[index]
        children = gradients[child], arrays.records[child], transformed[child]
        call_kernel("restrict_node", *own, *children, transformed[index], column_sums[index])

    visit_levels(restrict_node, levels, thread_count)
    restricted, zeros = _add_column_sums(column_sums), np.zeros(max(layout.field_sizes), np.float32)
    regressions = [
        (len(restricted) - len(arrays.regressions) + index, [zeros, values], layout.get_range(item.field))
        for index, (item, values) in enumerate(zip(built.hierarchy.regressions, arrays.regressions, strict=True))
    ]
    for column, pair, ids in regressions:
        (restricted[column],) = dot_differences(pair, gradient.ids[ids], thread_count)
    target = np.append(reproducible.multiply(transform, gradient.dense), restricted)
    solution = solve_factored(store.get_array(built.factor_digest, np.float64), target)
    column_steps, inverse_pivots = solution[len(transform) :], [zeros[:0]] * len(nodes)
    if not is_coarse_only:
        column_steps -= restricted / np.where(built.overlaps > 0, built.overlaps, np.inf)
        inverse_pivots = np.split(store.get_array(built.inverse_pivots_digest), np.cumsum(list(map(len, gradients))))
    step, field_count = np.zeros(len(gradient.ids)), len(layout.field_sizes)
    node_steps = [step[layout.get_range(field)] for field in range(field_count)]
    node_steps += map(np.zeros_like, gradients[field_count:])
    adjoints: dict[int, np.ndarray] = {}

    def prolong_node(index: int) -> None:
        parents = [parent for parent, node in enumerate(nodes) if node.child == index]
        adjoints[index] = np.zeros(len(gradients[index]) if parents or nodes[index].child is not None else 0)
        for parent in parents:
            call_kernel("pull_links", arrays.links[parent], adjoints[parent], adjoints[index])
        inputs = transformed[index], arrays.records[index], inverse_pivots[index], column_steps
        call_kernel("prolong_node", *inputs, adjoints[index], node_steps[index])

    visit_levels(prolong_node, levels[::-1], thread_count)
    for node, node_step in zip(nodes[field_count:], node_steps[field_count:], strict=True):
        node_steps[node.field] += node_step
    for column, pair, ids in regressions:
        add_differences(pair, column_steps[column : column + 1], step[ids], thread_count)
    return Direction(reproducible.multiply(transform.T, solution[: len(transform)]), step)


def _add_column_sums(column_sums: np.ndarray) -> np.ndarray:
    """Add over the nodes and the interleaved sums, in a fixed order."""
    return np.asarray(sum(column_sums.sum(axis=0).T))
