"""Builds and unpacks a `Hierarchy`. docs/ids.md defines its links, ratios and columns."""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Self

import numpy as np

from detnewton.id_optimizer.state import FieldNode, Hierarchy, IdLayout, Regression
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.vectors import VectorStore
from detnewton.numerics.ids.signatures import MAX_RATIO_CODE, MAX_SHARE_CODE, RATIO_BITS, SHARE_BITS
from detnewton.numerics.ids.sparse_vectors import ParentVotes
from detnewton.numerics.native import call_kernel
from detnewton.numerics.parallel import map_in_threads

_HEAD_COLUMN_COUNT = 1500
_MIN_HEAD_CURVATURE = 2.0
"""In multiples of the penalty. Below it, the penalty alone conditions an id well."""
_MAX_GROUPED_SHARE_CODE = 180
"""That of a share of a half."""


class HierarchyArrays(NamedTuple):
    """The blob of a hierarchy is these arrays in order."""

    records: list[np.ndarray]
    """For each node: a uint32 for each id of its field."""
    links: list[np.ndarray]
    """For each node: a uint32 for each id of its child."""
    regressions: list[np.ndarray]
    """float32."""

    @classmethod
    def from_store(cls, hierarchy: Hierarchy, sizes: list[int], store: VectorStore) -> Self:
        nodes = hierarchy.nodes
        lengths = [sizes[node.field] for node in nodes] + [0 if n.child is None else sizes[n.child] for n in nodes]
        lengths += [sizes[regression.field] for regression in hierarchy.regressions]
        arrays = np.split(store.get_array(hierarchy.arrays_digest, np.uint32), np.cumsum(lengths)[:-1])
        regressions = [array.view(np.float32) for array in arrays[2 * len(nodes) :]]
        return cls(arrays[: len(nodes)], arrays[len(nodes) : 2 * len(nodes)], regressions)


def list_levels(nodes: Sequence[FieldNode]) -> list[list[int]]:
    """Return the indices of the nodes by depth. A node's child is in the level before its own."""
    levels = [[index for index, node in enumerate(nodes) if node.child is None]]
    while level := [index for index, node in enumerate(nodes) if node.child in levels[-1]]:
        levels.append(level)
    return levels


def visit_levels(visit_node: Callable[[int], None], levels: Sequence[list[int]], thread_count: int) -> None:
    for level in levels:
        list(map_in_threads(visit_node, level, min(thread_count, len(level))))


def choose_heads(curvatures: list[np.ndarray], nodes: list[FieldNode], id_l2: float) -> list[int]:
    """Return the ids of the largest curvatures whose coarse columns fit in `_HEAD_COLUMN_COUNT`."""
    sizes, values = list(map(len, curvatures)), np.concatenate(curvatures)
    column_fields = [node.field for node in nodes] + [nodes[i].field for i in _choose_groupings(nodes, sizes).values()]
    candidates = np.flatnonzero(values > _MIN_HEAD_CURVATURE * id_l2)
    candidates = candidates[np.argsort(-values[candidates], kind="stable")[:_HEAD_COLUMN_COUNT]]
    costs = np.bincount(column_fields)[np.searchsorted(np.cumsum(sizes), candidates, "right")]
    return sorted(candidates[np.cumsum(costs) <= _HEAD_COLUMN_COUNT].tolist())


def build_flat_hierarchy(
    layout: IdLayout, curvatures: list[np.ndarray], id_l2: float, store: VectorStore, thread_count: int
) -> Hierarchy:
    """Return the hierarchy of round 1, when no id's parent is known yet."""
    nodes = [FieldNode(field, None) for field in range(len(curvatures))]
    links = [np.zeros(0, np.uint32)] * len(nodes)
    records, column_count = _build_records(layout, nodes, links, curvatures, id_l2, thread_count)
    return Hierarchy(nodes, [], column_count, store.add_arrays(*records))


def build_hierarchy(layout: IdLayout, sums: IdSums, id_l2: float, store: VectorStore, thread_count: int) -> Hierarchy:
    """`sums` are those of round 1."""
    nodes, curvatures = layout.nodes, decode_curvatures(sums, thread_count)
    votes = dict(zip((node for node in nodes if node.child is not None), sums.votes, strict=True))

    def build_links(node: FieldNode) -> np.ndarray:
        return np.zeros(0, np.uint32) if node.child is None else _encode_links(votes[node], curvatures[node.child])

    def fit_regression(item: tuple[int, Regression]) -> np.ndarray:
        products = sums.regression_sums[item[0]].decode_array()
        return np.asarray(products / (curvatures[item[1].field] + id_l2), np.float32)

    links = list(map_in_threads(build_links, nodes, thread_count))
    remainders = eliminate_curvatures(nodes, links, curvatures, id_l2, thread_count)
    records, column_count = _build_records(layout, nodes, links, remainders, id_l2, thread_count)
    regressions = list(map_in_threads(fit_regression, enumerate(layout.regressions), thread_count))
    digest = store.add_arrays(*records, *links, *regressions)
    return Hierarchy(nodes, layout.regressions, column_count + len(regressions), digest)


def decode_curvatures(sums: IdSums, thread_count: int) -> list[np.ndarray]:
    return list(map_in_threads(lambda item: item.decode_array(), sums.curvatures, thread_count))


def eliminate_curvatures(
    nodes: list[FieldNode], links: list[np.ndarray], curvatures: list[np.ndarray], id_l2: float, thread_count: int
) -> list[np.ndarray]:
    """Return, for each node, the part of its ids' curvatures that remains once its descendants have adapted."""
    remainders = [curvatures[node.field] for node in nodes]

    def eliminate_child(index: int) -> None:
        child, unlinked = nodes[index].child, remainders[index].copy()
        assert child is not None
        outputs = unlinked, np.zeros(len(unlinked))
        call_kernel("eliminate_curvatures", links[index], curvatures[child], remainders[child], id_l2, *outputs)
        remainders[index] = np.abs(unlinked) + outputs[1]

    visit_levels(eliminate_child, list_levels(nodes)[1:], thread_count)
    return remainders


def _encode_links(votes: ParentVotes, child_curvatures: np.ndarray) -> np.ndarray:
    """Round shares down, except by the error of float32, so that exact nesting has the share 1."""
    children, parents = votes.surpluses.list_indices(), votes.get_parents()
    shares = np.clip(votes.surpluses.values / np.maximum(child_curvatures[children], 1e-45), 0, 1) * (parents >= 0)
    codes = np.ceil(MAX_SHARE_CODE * np.sqrt(1 - shares) - 0.25).astype(np.uint32)
    links = np.full(len(child_curvatures), MAX_SHARE_CODE, np.uint32)
    links[children] = np.maximum(parents, 0).astype(np.uint32) << SHARE_BITS | codes
    return links


def _choose_groupings(nodes: list[FieldNode], sizes: list[int]) -> dict[int, int]:
    """Return, for each child, the node whose heads group its ids into coarse columns: that of the largest field."""
    ordered = sorted(enumerate(nodes), key=lambda item: sizes[item[1].field])
    return {node.child: index for index, node in ordered if node.child is not None}


def _build_records(
    layout: IdLayout,
    nodes: list[FieldNode],
    links: list[np.ndarray],
    remainders: list[np.ndarray],
    id_l2: float,
    thread_count: int,
) -> tuple[list[np.ndarray], int]:
    """Return the records and the number of columns.

    A head has its own column, and another for the ids nested in it. Column `n` has the other ids of node `n`.
    """
    groupings = _choose_groupings(nodes, layout.field_sizes)
    heads = [layout.find_heads(node.field)[1] for node in nodes]
    widths = [len(ids) * (1 + (index in groupings.values())) for index, ids in enumerate(heads)]
    first_columns = np.cumsum([len(nodes), *widths])
    records: dict[int, np.ndarray] = {}
    nested_columns: dict[int, np.ndarray] = {}

    def build_node(index: int) -> None:
        columns = np.full(len(remainders[index]), index, np.uint32)
        if (parent := groupings.get(index)) is not None:
            inherited = nested_columns[parent].take(links[parent] >> SHARE_BITS)
            is_nested = (inherited >= len(nodes)) & (links[parent] & MAX_SHARE_CODE <= _MAX_GROUPED_SHARE_CODE)
            columns = np.where(is_nested, inherited, columns)
        columns[heads[index]] = first_columns[index] + np.arange(len(heads[index]))
        if index in groupings.values():
            nested_columns[index] = columns.copy()
            nested_columns[index][heads[index]] += len(heads[index])
        codes = np.ceil(remainders[index] / (remainders[index] + id_l2) * MAX_RATIO_CODE)
        records[index] = columns << RATIO_BITS | codes.astype(np.uint32)

    visit_levels(build_node, list_levels(nodes)[::-1], thread_count)
    return [records[index] for index in range(len(nodes))], int(first_columns[-1])
