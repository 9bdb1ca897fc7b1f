"""Columns in cells of 1, 2 and 4 bytes, compared with NumPy on the raw values."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from llvmlite import binding
from numpy.testing import assert_allclose, assert_array_equal
from scipy.special import expit

from detnewton.numerics.hessian import HessianBuilder
from detnewton.numerics.ids.evaluation import EvaluatedSlice
from detnewton.numerics.row_block import InvalidValueError, RowBlockBuilder, RowRoles
from detnewton.numerics.split_rows import RowSlice, SplitRows
from detnewton.numerics.tile_memory import TileMemory
from detnewton.numerics.tiles import get_cell_sizes
from detnewton.numerics.whitening import Whitening

VALUE_DTYPES = np.uint8, np.int16, np.int32, np.int64, np.float32, np.float64
FIRST_ROW = 2**33 + 11


def draw_roles(generator, row_count, is_weighted):
    weights = generator.random(row_count) * (generator.random(row_count) < 0.8) if is_weighted else np.ones(row_count)
    weights[0] = 1
    labels = (generator.random(row_count) < 0.3).astype(np.uint8)
    return RowRoles(labels, weights, np.zeros(row_count), np.zeros(row_count, bool))


def draw_columns(generator, row_count, column_count):
    """Return flags, counts, signed integers, years, float32 values and float64 values, in a random order."""
    kinds = (
        lambda: generator.random(row_count) < 0.2,
        lambda: generator.integers(0, 256, row_count),
        lambda: generator.integers(-(2**15), 2**15, row_count),
        lambda: generator.integers(2000, 2030, row_count),
        lambda: generator.integers(0, 2**20, row_count),
        lambda: generator.standard_normal(row_count, np.float32),
        lambda: generator.standard_normal(row_count),
    )
    return np.array([kinds[kind]() for kind in generator.integers(len(kinds), size=column_count)], np.float64)


def build_block(columns, roles, order=None):
    builder = RowBlockBuilder(FIRST_ROW, len(columns), roles, TileMemory())
    for column in range(len(columns)) if order is None else order:
        builder.store_columns([column], [columns[column]])
    return builder.finish_block(), builder


def restore_columns(block):
    return np.array([block.restore_column(column)[0][: block.row_count] for column in range(len(block.positions))])


def compute_hash(values):
    total = 0
    for row, bits in enumerate(values.astype(np.float64).view(np.uint64).tolist(), FIRST_ROW):
        keyed = bits ^ row * 0x9E3779B97F4A7C15 % 2**64
        total += (keyed >> 32) * (keyed % 2**32) + bits
    return total % 2**64


@pytest.mark.parametrize("row", [0, 255, 256, 699])
@pytest.mark.parametrize(
    ("value", "cell_size"),
    [
        *[(255, 1), (-0.0, 1), (256, 2), (-1, 2), (32_767, 2), (-32_768, 2)],
        *[(32_768, 4), (-32_769, 4), (0.5, 4), (1 + 2.0**-40, 4), (2.0**-100, 4), (2**24 + 1, 4), (2**32, 4)],
    ],
)
def test_one_value_decides_the_cell_size_in_any_row(value, cell_size, row):
    values = np.arange(700.0) % 2
    values[row] = value
    roles = draw_roles(np.random.default_rng(0), 700, is_weighted=False)
    roles.weights[255] = 0  # Held-out rows are evaluated, so a row without weight must be exact too.
    block, builder = build_block([values], roles)
    assert get_cell_sizes(block.positions).tolist() == [cell_size]
    assert_array_equal(restore_columns(block), [values])
    assert builder.get_column_hashes().tolist() == [compute_hash(values)]


@pytest.mark.parametrize("is_weighted", [False, True])
@pytest.mark.parametrize("row_count", [1, 31, 256, 9001])
def test_the_type_of_the_values_changes_nothing(row_count, is_weighted):
    generator = np.random.default_rng(row_count)
    roles = draw_roles(generator, row_count, is_weighted)
    for values in *draw_columns(generator, row_count, 20), np.full(row_count, 7.0), 1.7e9 + np.arange(row_count):
        with np.errstate(invalid="ignore"):
            arrays = [values.astype(dtype) for dtype in VALUE_DTYPES if (values.astype(dtype) == values).all()]
        block, builder = build_block(arrays, roles)
        moments, trained = builder.compute_moments(), values[roles.weights > 0]
        results = block.shifts, moments.means, moments.variances, moments.click_means, get_cell_sizes(block.positions)
        assert all(len(set(result)) == 1 for result in results)
        assert set(builder.get_column_hashes().tolist()) == {compute_hash(values)}
        assert_allclose(restore_columns(block), arrays, rtol=2.0**-46)
        assert set(moments.minima) == {trained.min()} and set(moments.maxima) == {trained.max()}
        mean = np.average(values, weights=roles.weights)
        assert_allclose(moments.means, mean, rtol=1e-11)
        assert_allclose(moments.variances, np.average((values - mean) ** 2, weights=roles.weights), 1e-9, 1e-20)
        if (click_weights := roles.weights * roles.labels).any():
            assert_allclose(moments.click_means, np.average(values, weights=click_weights), rtol=1e-11)


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_large_float32_values_need_no_rounding_errors(dtype):
    generator = np.random.default_rng(0)
    values = (10 ** generator.uniform(8, 18, 700)).astype(np.float32)
    block, _ = build_block([values.astype(dtype)], draw_roles(generator, 700, is_weighted=False))
    assert not len(block.error_columns)
    assert_array_equal(restore_columns(block), [values])


@pytest.mark.parametrize("row", [0, 100, 299])
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 1e91, np.int64(2**53 + 1), np.float32("nan")])
def test_a_refused_column_can_be_stored_again(value, row):
    values = np.zeros(300, np.asarray(value).dtype)
    values[row] = value
    builder = RowBlockBuilder(0, 1, draw_roles(np.random.default_rng(0), 300, is_weighted=True), TileMemory())
    for _ in range(5):
        with pytest.raises(InvalidValueError):
            builder.store_columns([0], [values])
    for _ in range(20):
        builder.store_columns([0], [np.arange(300.0)])
    assert_array_equal(restore_columns(builder.finish_block()), [np.arange(300.0)])


@pytest.mark.parametrize(("row_count", "column_count"), [(5, 3), (700, 9), (9001, 70), (500, 400), (150, 1100)])
def test_every_kernel_reads_every_cell_type(row_count, column_count):
    generator = np.random.default_rng(column_count)
    columns, roles = draw_columns(generator, row_count, column_count + 5), draw_roles(generator, row_count, True)
    selection = generator.permutation(column_count + 5)[:column_count]
    block, columns = build_block(columns, roles)[0].select_columns(selection), columns[selection]
    centers, scales = columns.mean(axis=1), columns.std(axis=1) + 1
    design = np.vstack([(columns - centers[:, None]) / scales[:, None], np.ones(row_count)])
    points = generator.standard_normal((3, column_count + 1)) / np.append(scales + np.abs(centers), 1) / column_count

    part = RowSlice(block)
    results = [*part.evaluate_points(list(points)), EvaluatedSlice(part, points[0], []).sums]
    for point, sums in zip([*points, points[0]], results, strict=True):
        margins = point[:-1] @ columns + point[-1]
        residuals = roles.weights * (expit(margins) - roles.labels)
        assert_allclose(sums.margins[:row_count], margins, rtol=1e-6, atol=1e-12)
        assert_allclose(
            (sums.products + sums.residual * block.shifts) / scales, columns @ residuals / scales, 1e-9, 1e-9
        )

    factors = generator.random(len(block.weights)) * (block.weights > 0)
    expected, identity = design * factors[:row_count] @ design.T, np.eye(column_count + 1)
    for transform, tolerance in (None, 1e-5), (identity, 1e-12):
        hessian = HessianBuilder(centers, scales, transform, identity, np.inf, 1.0, row_count)
        assert_allclose(
            np.tril(hessian.sum_outer_products(block, factors)), np.tril(expected), 0, tolerance * row_count
        )
    whitening = Whitening(identity / np.append(scales, 1), centers, is_precise=True)
    assert_allclose(whitening.sum_outer_products(block, factors), expected, 0, 1e-10 * row_count)

    moments, trained = block.compute_moments(), columns[:, roles.weights > 0]
    assert_allclose(moments.means, np.average(columns, axis=1, weights=roles.weights), 1e-11, 1e-11)
    assert_allclose([moments.minima, moments.maxima], [trained.min(axis=1), trained.max(axis=1)], rtol=2.0**-46)

    rows = generator.integers(row_count, size=131)
    assert_allclose(block.shifts + block.units * block.get_cells(rows), columns.T[rows], 1e-7, 1e-7)
    sample = block.take_rows(rows, roles.weights[rows])
    assert_array_equal(restore_columns(sample), restore_columns(block)[:, rows])
    assert_array_equal(get_cell_sizes(sample.positions), get_cell_sizes(block.positions))


def test_results_and_memory_do_not_depend_on_the_order_in_which_threads_store_columns():
    generator = np.random.default_rng(0)
    columns, roles = draw_columns(generator, 3000, 500), draw_roles(generator, 3000, True)
    builder = RowBlockBuilder(FIRST_ROW, 500, roles, TileMemory())
    with ThreadPoolExecutor(8) as executor:
        tasks = generator.permutation(500).reshape(20, 25)
        list(executor.map(lambda task: builder.store_columns(task, list(columns[task])), tasks))
    blocks, point = [builder.finish_block(), build_block(columns, roles)[0]], generator.standard_normal(501) / 1e7
    assert_array_equal(*map(restore_columns, blocks))
    assert_array_equal(*(RowSlice(block).evaluate_points([point])[0].products for block in blocks))
    assert blocks[0].tiles.byte_count == blocks[1].tiles.byte_count


def test_narrow_cells_take_less_memory():
    row_count, generator = 20_000, np.random.default_rng(0)
    flags, counts = generator.integers(2, size=(64, row_count)), generator.integers(1000, size=(32, row_count))
    block, _ = build_block(np.vstack([flags, counts]).astype(np.float64), draw_roles(generator, row_count, False))
    max_byte_count = 128 + 96 / 2  # Half a byte for each feature may be unused.
    assert 128 <= block.tiles.byte_count / row_count <= max_byte_count
    assert SplitRows([block], 96).byte_count / row_count <= max_byte_count + 64


@pytest.mark.skipif(
    "NUMBA_CPU_NAME" in os.environ or not binding.get_host_cpu_features().get("avx512f"),
    reason="the other tests already run the kernels without AVX-512",
)
def test_kernels_without_avx512():
    environment = os.environ | {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": ""}
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", __file__, "-k", "not without_avx512"]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout
