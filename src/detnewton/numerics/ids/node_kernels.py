"""Numba loops over the ids of one node of the hierarchy. docs/ids.md defines ratios, shares and pivots."""

import numpy as np

from detnewton.numerics.ids.signatures import (
    INTERLEAVED_SUM_COUNT,
    MAX_RATIO_CODE,
    MAX_SHARE_CODE,
    RATIO_BITS,
    SHARE_BITS,
)
from detnewton.numerics.jit.kernels import compile_reproducible_kernel


@compile_reproducible_kernel
def decode_record(record: int) -> tuple[np.uint64, float]:
    """Return the coarse column and the ratio."""
    return np.uint64(record >> RATIO_BITS), (record & MAX_RATIO_CODE) * (1 / MAX_RATIO_CODE)


@compile_reproducible_kernel
def decode_link(link: int) -> tuple[np.uint64, float]:
    """Return the index of the parent and the share."""
    code = link & MAX_SHARE_CODE
    return np.uint64(link >> SHARE_BITS), (MAX_SHARE_CODE**2 - code * code) * (1 / MAX_SHARE_CODE**2)


@compile_reproducible_kernel
def eliminate_curvatures(
    links: np.ndarray,
    child_curvatures: np.ndarray,
    child_remainders: np.ndarray,
    penalty: float,
    unlinked: np.ndarray,
    unexplained: np.ndarray,
) -> None:
    """Subtract each child's linked curvature from `unlinked`, and add what it cannot fit of that to `unexplained`."""
    for child in range(len(links)):
        parent, share = decode_link(links[child])
        curvature, remainder = child_curvatures[child], child_remainders[child]
        unlinked[parent] -= share * curvature
        unexplained[parent] += share * ((1 - share) * curvature + share * penalty * remainder / (remainder + penalty))


@compile_reproducible_kernel
def restrict_node(
    gradient: np.ndarray,
    records: np.ndarray,
    links: np.ndarray,
    child_gradient: np.ndarray,
    child_records: np.ndarray,
    child_transformed: np.ndarray,
    transformed: np.ndarray,
    column_sums: np.ndarray,
) -> None:
    """Write the node's `transformed` gradient, and add it to the coarse columns. Without links it is `gradient`."""
    for index in range(len(gradient) if len(links) else 0):
        transformed[index] = gradient[index]
    for child in range(len(links)):
        parent, share = decode_link(links[child])
        _, ratio = decode_record(child_records[child])
        transformed[parent] -= share * (child_gradient[child] - (1 - ratio) * child_transformed[child])
    for index in range(len(records)):
        column, ratio = decode_record(records[index])
        column_sums[column, index % INTERLEAVED_SUM_COUNT] += ratio * transformed[index]


@compile_reproducible_kernel
def pull_links(links: np.ndarray, parent_adjoints: np.ndarray, adjoints: np.ndarray) -> None:
    for child in range(len(links)):
        parent, share = decode_link(links[child])
        adjoints[child] += share * parent_adjoints[parent]


@compile_reproducible_kernel
def prolong_node(
    transformed: np.ndarray,
    records: np.ndarray,
    inverse_pivots: np.ndarray,
    column_steps: np.ndarray,
    adjoints: np.ndarray,
    step: np.ndarray,
) -> None:
    """The transpose of `restrict_node`. `adjoints` come from the parents, and are replaced by those for the child."""
    for index in range(len(records)):
        column, ratio = decode_record(records[index])
        change = ratio * (column_steps[column] + (adjoints[index] if len(adjoints) else 0.0))
        if len(inverse_pivots):
            change += transformed[index] * inverse_pivots[index]
        step[index] += change
        if len(adjoints):
            adjoints[index] -= change


@compile_reproducible_kernel
def sum_overlaps(records: np.ndarray, inverse_pivots: np.ndarray, column_sums: np.ndarray) -> None:
    for index in range(len(records)):
        column, ratio = decode_record(records[index])
        column_sums[column, index % INTERLEAVED_SUM_COUNT] += ratio * ratio / inverse_pivots[index]
