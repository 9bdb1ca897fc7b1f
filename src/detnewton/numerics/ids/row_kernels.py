"""Numba loops over the rows of an `IdBlock`. `numerics/jit/kernels.py` states the conventions."""

from typing import Any

import numba
import numpy as np

from detnewton.numerics.ids.vector_kernels import add_vote
from detnewton.numerics.jit.intrinsics import allocate_stack, cast_address, prefetch_line
from detnewton.numerics.jit.kernels import compile_kernel, evaluate_row, unpack_tiles
from detnewton.numerics.jit.matrix_intrinsics import add_group_margins, add_group_products
from detnewton.numerics.jit.tile_intrinsics import RUN_BUFFER_BYTES, read_run
from detnewton.numerics.layout import MAX_MARGIN

_PREFETCH_DISTANCE = 96
_MIN_RESIDUAL = 1e-20
"""A row with a smaller one has the curvature 0, so that the certificate can ignore its extreme values."""


@compile_kernel()
def evaluate_rows(
    tiles: np.ndarray,
    groups: np.ndarray,
    labels: np.ndarray,
    weights: np.ndarray,
    point: np.ndarray,
    residuals: np.ndarray,
    curvatures: np.ndarray,
    margins: np.ndarray,
    sums: np.ndarray,
) -> None:
    """Like `accumulate_gradients` for one point, but also output each row's weighted residual and curvature.

    `point` and `sums` have one row. `residuals` has one for each tile. On entry, it has the offsets plus the id terms.
    """
    address, tile_count, row_count, stride = unpack_tiles(tiles)
    for t in range(tile_count):
        tile, rows = address + t * stride, slice(t * row_count, (t + 1) * row_count)
        for group in range(len(groups)):
            add_group_margins(tile, stride, groups, group, point, residuals[t:], 1)
        _evaluate_losses(
            point[0, -1], labels[rows], weights[rows], residuals[t], curvatures[rows], margins[rows], sums[0]
        )
        for group in range(len(groups)):
            add_group_products(tile, stride, groups, group, sums, residuals[t:], 1)


@compile_kernel(reorders_sums=True)
def _evaluate_losses(
    intercept: float,
    labels: np.ndarray,
    weights: np.ndarray,
    residuals: np.ndarray,
    curvatures: np.ndarray,
    margins: np.ndarray,
    sums: np.ndarray,
) -> None:
    residual_sum = loss_sum = 0.0
    for i in range(len(residuals)):
        margin = residuals[i] + intercept
        residual, loss = evaluate_row(margin, labels[i])
        margins[i] = min(max(margin, -MAX_MARGIN), MAX_MARGIN)
        probability = min(abs(residual + labels[i] * (labels[i] < 1)), 1.0)  # Of a non-click if the label is 1.
        curvature = probability * (1 - probability) * (probability > _MIN_RESIDUAL)
        residuals[i], curvatures[i] = weights[i] * residual, weights[i] * curvature
        residual_sum += weights[i] * residual
        loss_sum += weights[i] * loss
    sums[-2] += residual_sum
    sums[-1] += loss_sum


@compile_kernel()
def add_squared_norms(
    tiles: np.ndarray, positions: np.ndarray, multipliers: np.ndarray, addends: np.ndarray, norms: np.ndarray
) -> None:
    """Add the square of each `multipliers[j] * cell + addends[j]` to its row's entry."""
    address, tile_count, row_count, stride = unpack_tiles(tiles)
    buffer = allocate_stack(RUN_BUFFER_BYTES)
    for t in range(tile_count):
        for j in range(len(multipliers)):
            cells = read_run(address + t * stride, positions[j], row_count, buffer)
            sums, multiplier, addend = norms[t * row_count :], multipliers[j], addends[j]
            for i in range(len(cells)):
                value = multiplier * cells[i] + addend
                sums[i] += value * value


@compile_kernel()
def measure_extremes(
    tiles: np.ndarray, positions: np.ndarray, centers: np.ndarray, curvatures: np.ndarray, extremes: np.ndarray
) -> None:
    """Set `extremes` to the bits of each column's largest float32 deviation in a row of positive curvature."""
    address, tile_count, row_count, stride = unpack_tiles(tiles)
    buffer = allocate_stack(RUN_BUFFER_BYTES)
    for t in range(tile_count):
        for j in range(len(centers)):
            cells = read_run(address + t * stride, positions[j], row_count, buffer)
            weights, center, largest = curvatures[t * row_count :], centers[j], extremes[j]
            for i in range(len(cells)):
                bits = np.float32(abs(cells[i] - center)).view(np.int32)
                largest = max(largest, bits if weights[i] > 0 else np.int32(0))
            extremes[j] = largest


@compile_kernel()
def prefetch_item(table: np.ndarray, indices: np.ndarray, position: int) -> None:
    """Prefetch `table[indices[p]]` for a position `p` that the caller's loop will soon reach."""
    index = indices[np.uint64(min(position + _PREFETCH_DISTANCE, len(indices) - 1))]
    prefetch_line(np.int64(table.ctypes.data) + table.itemsize * np.int64(index))


@compile_kernel()
def get_value(values: np.ndarray, position: int) -> float:
    if len(values):
        return np.float64(values[np.uint64(position)])
    return 1.0


@compile_kernel()
def _unpack_job(job: np.ndarray) -> Any:
    """Return the slots, offsets and values of a block, its array by slot, and its array by row. See `products.py`."""
    return (
        numba.carray(cast_address(job[0]), job[1], np.uint32),
        numba.carray(cast_address(job[2]), job[3], np.int64),
        numba.carray(cast_address(job[4]), job[5], np.float32),
        numba.carray(cast_address(job[6]), 1, np.float64),
        numba.carray(cast_address(job[7]), 1, np.float64),
    )


@compile_kernel()
def add_id_margins(jobs: np.ndarray) -> None:
    for index in range(len(jobs)):
        _add_block_margins(*_unpack_job(jobs[index]))


@compile_kernel()
def add_id_products(jobs: np.ndarray, squares_values: bool, magnitude_sum: np.ndarray) -> None:
    for index in range(len(jobs)):
        slots, offsets, values, sums, row_factors = _unpack_job(jobs[index])
        _add_block_products(slots, offsets, values, row_factors, squares_values, sums, magnitude_sum)


@compile_kernel()
def _add_block_margins(
    slots: np.ndarray, offsets: np.ndarray, values: np.ndarray, coefficients: np.ndarray, margins: np.ndarray
) -> None:
    """`coefficients` is indexed by slot."""
    for i in range(0 if len(offsets) else len(slots)):
        prefetch_item(coefficients, slots, i)
        margins[i] += coefficients[slots[i]]
    for i in range(len(offsets) - 1):
        total = 0.0
        for k in range(offsets[i], offsets[i + 1]):
            prefetch_item(coefficients, slots, k)
            total += coefficients[slots[np.uint64(k)]] * get_value(values, k)
        margins[i] += total


@compile_kernel()
def _add_block_products(
    slots: np.ndarray,
    offsets: np.ndarray,
    values: np.ndarray,
    row_factors: np.ndarray,
    squares_values: bool,
    sums: np.ndarray,
    magnitude_sum: np.ndarray,
) -> None:
    """Add each entry's value times its row's factor to `sums[slot]`.

    `magnitude_sum[0]` grows by every rounded result's magnitude, so 2 ** -53 times it bounds the total rounding error.
    """
    total = 0.0
    for i in range(0 if len(offsets) else len(slots)):
        prefetch_item(sums, slots, i)
        result = sums[slots[i]] + row_factors[i]
        sums[slots[i]] = result
        total += abs(result)
    for i in range(len(offsets) - 1):
        for k in range(offsets[i], offsets[i + 1]):
            prefetch_item(sums, slots, k)
            slot, value = slots[np.uint64(k)], get_value(values, k)
            product = row_factors[i] * (value * value if squares_values else value)
            sums[slot] += product
            total += abs(sums[slot]) + abs(product)
    magnitude_sum[0] += total


@compile_kernel()
def count_votes(jobs: np.ndarray, parent_indices: np.ndarray, candidates: np.ndarray, surpluses: np.ndarray) -> None:
    """Let each row vote for its parent's index, in the majority vote of its child slot.

    A job has a row count, and the addresses of those rows' child slots, parent slots and weights.
    """
    for job in range(len(jobs)):
        child_slots = numba.carray(cast_address(jobs[job, 1]), jobs[job, 0], np.uint32)
        parent_slots = numba.carray(cast_address(jobs[job, 2]), jobs[job, 0], np.uint32)
        weights = numba.carray(cast_address(jobs[job, 3]), jobs[job, 0], np.float64)
        for i in range(len(child_slots)):
            prefetch_item(candidates, child_slots, i)
            prefetch_item(surpluses, child_slots, i)
            add_vote(child_slots[i], parent_indices[parent_slots[i]], weights[i], candidates, surpluses)


@compile_kernel()
def take_slots(addresses: np.ndarray, row_bounds: np.ndarray, rows: np.ndarray, output: np.ndarray) -> None:
    """Gather `rows[row_bounds[part] : row_bounds[part + 1]]` from the slots at each `addresses[part, field]`."""
    for part in range(len(addresses)):
        part_rows = rows[row_bounds[part] : row_bounds[part + 1]]
        for field in range(len(output)):
            slots = numba.carray(cast_address(addresses[part, field]), 1, np.uint32)
            for i in range(len(part_rows)):
                prefetch_item(slots, part_rows, i)
                output[field, row_bounds[part] + i] = slots[np.uint64(part_rows[i])]


@compile_kernel()
def select_rows(
    curvatures: np.ndarray, scale: float, densities: np.ndarray, draws: np.ndarray, rows: np.ndarray, count: np.ndarray
) -> None:
    """Write the `count` rows whose uniform draw is below their rate, which is `scale * curvature * density`.

    The start of `draws` receives their scaled curvatures divided by their rates.
    """
    position = np.uint64(0)
    for i in range(len(draws)):
        curvature = scale * curvatures[i]
        rate = min(curvature * densities[i], 1.0)
        if draws[i] < rate:
            rows[position], draws[position] = i, curvature / rate
            position += np.uint64(1)
    count[0] = position


@compile_kernel()
def gather_slots(vector: np.ndarray, slot_indices: np.ndarray, output: np.ndarray) -> None:
    """A slot whose index is negative receives 0."""
    for slot in range(len(slot_indices)):
        prefetch_item(vector, slot_indices, slot)
        output[slot] = vector[np.uint32(slot_indices[slot])] if slot_indices[slot] >= 0 else 0.0


@compile_kernel()
def scatter_slots(sums: np.ndarray, scale: float, slot_indices: np.ndarray, vector: np.ndarray) -> None:
    for slot in range(len(slot_indices)):
        prefetch_item(vector, slot_indices, slot)
        if slot_indices[slot] >= 0:
            vector[np.uint32(slot_indices[slot])] += scale * sums[slot]
