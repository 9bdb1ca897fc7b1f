"""Numba loops that sum and factorize the coarse Hessian. `numerics/jit/kernels.py` states the conventions.

A layer is one node's or regression's entries in a block of rows. Row `i` has those from `bounds[i]` to `bounds[i + 1]`
of the arrays `columns` and `entries`, which all layers share.
"""

import numpy as np

from detnewton.numerics.ids.node_kernels import decode_link, decode_record
from detnewton.numerics.ids.row_kernels import get_value, prefetch_item
from detnewton.numerics.jit.intrinsics import compute_square_root
from detnewton.numerics.jit.kernels import compile_reproducible_kernel


@compile_reproducible_kernel
def transform_rows(
    slots: np.ndarray,
    offsets: np.ndarray,
    values: np.ndarray,
    slot_indices: np.ndarray,
    records: np.ndarray,
    links: np.ndarray,
    child_bounds: np.ndarray,
    bounds: np.ndarray,
    ids: np.ndarray,
    fits: np.ndarray,
    columns: np.ndarray,
    entries: np.ndarray,
) -> None:
    """Write a node's layer from `bounds[0]` on: `restrict_node` applied to each row.

    `ids` and `fits` receive what the node's parents need. Empty `slots` mean that no row has an id.
    """
    count = np.int64(bounds[0])
    for row in range(len(bounds) - 1):
        first = count
        start, stop = (offsets[row], offsets[row + 1]) if len(offsets) else (row, min(row + 1, len(slots)))
        for k in range(start, stop):
            prefetch_item(slot_indices, slots, k)
            index, target = slot_indices[slots[np.uint64(k)]], np.uint64(count)
            ids[target], fits[target], entries[target] = index, 0.0, get_value(values, k)
            count += index >= 0
        if len(links):
            for k in range(np.int64(child_bounds[row]), np.int64(child_bounds[row + 1])):
                prefetch_item(links, ids, k)
                parent, share = decode_link(links[ids[np.uint64(k)]])
                end, target = np.uint64(count), np.uint64(first)
                ids[end], fits[end], entries[end] = parent, 0.0, 0.0
                while ids[target] != parent:
                    target += np.uint64(1)
                fits[target] += share * fits[np.uint64(k)]
                count += (target == end) & (share > 0)
        bounds[row + 1] = count
    for k in range(np.int64(bounds[0]), count):
        prefetch_item(records, ids, k)
        target = np.uint64(k)
        column, ratio = decode_record(records[ids[target]])
        entry = ratio * (entries[target] - fits[target])
        columns[target], entries[target] = column, entry
        fits[target] += entry


@compile_reproducible_kernel
def regress_rows(
    slots: np.ndarray,
    offsets: np.ndarray,
    values: np.ndarray,
    slot_indices: np.ndarray,
    coefficients: np.ndarray,
    entries: np.ndarray,
) -> None:
    """Set `entries` to the product of the rows and `coefficients`."""
    for row in range(len(entries)):
        total = 0.0
        start, stop = (offsets[row], offsets[row + 1]) if len(offsets) else (row, row + 1)
        for k in range(start, stop):
            index = slot_indices[slots[k]]
            if index >= 0:
                total += np.float64(coefficients[index]) * get_value(values, k)
        entries[row] = total


@compile_reproducible_kernel
def accumulate_coarse_hessian(
    layer_bounds: np.ndarray,
    columns: np.ndarray,
    entries: np.ndarray,
    first_row: int,
    factors: np.ndarray,
    panel: np.ndarray,
    index_scratch: np.ndarray,
    value_scratch: np.ndarray,
    cells: np.ndarray,
) -> None:
    """Add the outer products of the rows from `first_row` on, each row multiplied by its entry of `factors`.

    `panel[j, i]` is dense column `j` of row `i`, already multiplied. `cells` is a flattened matrix. Each of its rows
    has one coarse column's products with the dense columns, then with the coarse columns. Each pair of coarse columns
    is added on one side of the diagonal only. Both scratch arrays have two rows that are longer than those by 1, and
    `index_scratch` starts as zeros.
    """
    dense_count, width = len(panel), value_scratch.shape[1] - 1
    positions, row_columns = index_scratch[0], index_scratch[1]
    row_entries, dense_row = value_scratch[0], value_scratch[1]
    for i in range(len(factors)):
        if factors[i] == 0:
            continue
        count, row = 0, np.uint64(first_row + i)
        for layer in range(len(layer_bounds)):
            for k in range(layer_bounds[layer, row], layer_bounds[layer, row + np.uint64(1)]):
                column, entry = columns[np.uint64(k)], factors[i] * entries[np.uint64(k)]
                row_columns[np.uint64(count)], row_entries[np.uint64(count)] = column, 0.0
                is_new = positions[column] == 0
                position = count if is_new else np.int64(positions[column]) - 1
                row_entries[np.uint64(position)] += entry
                positions[column] = position + 1
                count += is_new
        for j in range(dense_count):
            dense_row[j] = panel[j, i]
        for first in range(count):
            start, entry = np.uint64(row_columns[first] * width), row_entries[first]
            positions[row_columns[first]] = 0
            for j in range(dense_count):
                cells[start + np.uint64(j)] += entry * dense_row[j]
            start += np.uint64(dense_count)
            for second in range(first + 1):
                cells[start + row_columns[second]] += entry * row_entries[second]


@compile_reproducible_kernel
def pack_products(dense_products: np.ndarray, products: np.ndarray, packed: np.ndarray) -> None:
    """Write the upper triangle of the whole matrix. `products` has the layout of `accumulate_coarse_hessian`."""
    dense_count, column_count, start = len(dense_products), len(products), 0
    for i in range(dense_count):
        for j in range(i, dense_count + column_count):
            packed[start] = dense_products[i, j] if j < dense_count else products[j - dense_count, i]
            start += 1
    for i in range(column_count):
        packed[start] = products[i, dense_count + i]
        for j in range(i + 1, column_count):
            packed[start + j - i] = products[i, dense_count + j] + products[j, dense_count + i]
        start += column_count - i


@compile_reproducible_kernel
def factorize_rows(matrix: np.ndarray, min_pivots: np.ndarray, start: int, stop: int) -> None:
    """Turn these rows of the upper triangle into those of the Cholesky factor. Earlier rows must be eliminated.

    A row whose pivot is not above its minimum depends on the earlier ones, and becomes 0.
    """
    for k in range(start, stop):
        eliminate_rows(matrix, start, k, k, len(matrix))
        row = matrix[k, k:]
        scale = 1 / compute_square_root(row[0]) if row[0] > min_pivots[k] else 0.0
        for j in range(len(row)):
            row[j] *= scale


@compile_reproducible_kernel
def eliminate_rows(matrix: np.ndarray, start: int, stop: int, first_target: int, target_stride: int) -> None:
    """Subtract the outer products of the factor's rows from `start` to `stop` from the target rows."""
    i = first_target
    while i < len(matrix):
        target = matrix[i, i:]
        for k in range(start, stop - 3, 4):
            r0, r1, r2, r3 = matrix[k, i:], matrix[k + 1, i:], matrix[k + 2, i:], matrix[k + 3, i:]
            a0, a1, a2, a3 = r0[0], r1[0], r2[0], r3[0]
            for j in range(len(target)):
                target[j] -= (a0 * r0[j] + a1 * r1[j]) + (a2 * r2[j] + a3 * r3[j])
        for k in range(stop - (stop - start) % 4, stop):
            r0 = matrix[k, i:]
            a0 = r0[0]
            for j in range(len(target)):
                target[j] -= a0 * r0[j]
        i += target_stride


@compile_reproducible_kernel
def solve_factored(packed_factor: np.ndarray, vector: np.ndarray) -> None:
    """Solve in place with the upper triangular factor, packed row by row. A row of zeros gives the solution 0."""
    size, start = len(vector), 0
    for k in range(size):
        row, tail = packed_factor[start + 1 : start + size - k], vector[k + 1 :]
        vector[k] = solution = vector[k] / packed_factor[start] if packed_factor[start] else 0.0
        for j in range(len(row)):
            tail[j] -= solution * row[j]
        start += size - k
    for k in range(size - 1, -1, -1):
        start -= size - k
        row, tail, total = packed_factor[start + 1 : start + size - k], vector[k + 1 :], vector[k]
        for j in range(len(row)):
            total -= row[j] * tail[j]
        vector[k] = total / packed_factor[start] if packed_factor[start] else 0.0
