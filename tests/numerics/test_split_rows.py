"""A split's sums against plain NumPy, through the worker's step."""

import subprocess
import sys

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from scipy.special import expit

from detnewton.formats.codec import encode_value
from detnewton.formats.reports import RoundKind
from detnewton.numerics.layout import ROW_KEY_MULTIPLIER
from detnewton.numerics.linear_solver import pack_symmetric, unpack_symmetric
from detnewton.numerics.row_block import InvalidValueError, RowBlockBuilder, RowRoles, hash_values
from detnewton.numerics.sampling import sample_rows
from detnewton.numerics.split_rows import build_split_rows
from detnewton.numerics.tile_memory import TileMemory
from detnewton.objective.basis import Basis
from detnewton.objective.penalty import Penalty
from detnewton.optimizer.reference import Reference
from detnewton.optimizer.statistics import row_sample
from detnewton.optimizer.task import Frame, RoundTask, Term
from detnewton.optimizer.worker_step import WeightedRows, WorkerStep


def generate_rows(row_count, feature_count):
    generator = np.random.default_rng([row_count, feature_count])
    return {
        "features": generator.standard_normal((row_count, feature_count), np.float32),
        "labels": generator.random(row_count) < 0.3,
        "weights": generator.uniform(0.5, 2, row_count),
        "offsets": generator.normal(size=row_count),
    }


def generate_points(feature_count, point_count):
    return np.random.default_rng(7).normal(size=(point_count, feature_count + 1)) / np.sqrt(feature_count)


def compute_expected(features, labels, weights, offsets, points, centers=0.0, scales=1.0):
    """Return the mean losses and gradients, and the Hessian at the first point, for centred and scaled columns."""
    design = np.column_stack([(features - centers) / scales, np.ones(len(features))])
    margins, shares, signs = points @ design.T + offsets, weights / weights.sum(), 1 - 2.0 * labels
    gradients = (signs * expit(signs * margins) * shares) @ design
    hessian = (design.T * shares * expit(margins[0]) * expit(-margins[0])) @ design
    return np.logaddexp(0, signs * margins) @ shares, gradients, hessian


def evaluate_split(rows, points, centers=None, scales=None, *, is_precise=True, thread_count=1, row_count=0):
    """Return the same from a worker's contribution, and its validation statistics. `points` are raw."""
    dimension = len(points[0])
    centers = np.zeros(dimension - 1) if centers is None else centers
    basis = Basis(centers, centers, np.ones(dimension - 1) if scales is None else scales)
    frame = Frame(basis=basis, penalty=Penalty(*np.zeros((2, dimension))), group_shares={"": 1.0}, mean_curvature=0.25)
    transform = pack_symmetric(basis.build_transform()) if is_precise else None
    reference = Reference(basis=basis, transform=transform, hessians={"": pack_symmetric(np.eye(dimension))})
    task = RoundTask(
        kind=RoundKind.POOLED,
        candidates=list(points),
        base=points[0],
        frame=frame,
        hessian_point=points[0],
        is_hessian_new=True,
        score_center=0.0,
        held_out_unit=rows.held_out_weight_sum or None,
    )
    contribution, packed = WorkerStep("worker", "site", thread_count).evaluate(
        task, encode_value(reference), 0, row_count, [WeightedRows(0, rows, 1.0)]
    )
    terms = contribution.terms.reshape(len(points) + 1, -1)[:-1]
    weight_sum = terms[0, Term.WEIGHT] or 1.0
    gradients = terms[:, Term.GRADIENT :] / weight_sum / np.append(basis.scales, 1)
    hessian = unpack_symmetric(packed, dimension) / weight_sum
    return terms[:, Term.LOSS] / weight_sum, gradients, hessian, contribution.scores.reshape(len(points), -1)


@pytest.mark.parametrize(
    ("row_count", "feature_count", "point_count"),
    [(1, 1, 1), (7, 3, 2), (33, 4, 3), (513, 5, 6), (1500, 101, 5), (40_001, 9, 2), (70, 1030, 1)],
)
def test_results_match_numpy(row_count, feature_count, point_count):
    rows, points = generate_rows(row_count, feature_count), generate_points(feature_count, point_count)
    split, expected = build_split_rows(**rows), compute_expected(*rows.values(), points)
    losses, gradients, hessian, scores = evaluate_split(split, points)

    assert_allclose(losses, expected[0], rtol=1e-13)
    assert_allclose(gradients, expected[1], atol=1e-13)
    assert_allclose(hessian, expected[2], atol=2e-7 * hessian.max())  # Curvatures come from float32 margins.
    assert_allclose(evaluate_split(split, points, is_precise=False)[2], hessian, atol=5e-6 * hessian.max())
    assert_allclose(scores[:, 1], expected[0], rtol=1e-6)


def test_results_do_not_depend_on_the_thread_count():
    rows, points = generate_rows(100_000, 6), generate_points(6, 3)
    serial, parallel = (
        evaluate_split(build_split_rows(**rows), points, is_precise=False, thread_count=count, row_count=1_500_000)
        for count in (1, 3)
    )
    for expected, actual in zip(serial, parallel, strict=True):
        assert_array_equal(actual, expected)


def test_gradient_depends_neither_on_the_other_points_nor_on_the_cache():
    rows, points = generate_rows(3000, 10), generate_points(10, 3)
    split = build_split_rows(**rows)
    gradients = evaluate_split(split, points)[1]
    for index, point in enumerate(points):
        assert_array_equal(evaluate_split(build_split_rows(**rows), [point])[1][0], gradients[index])
        assert_array_equal(evaluate_split(split, [point])[1][0], gradients[index])


@pytest.mark.parametrize("label", [0, 1])
def test_loss_and_residual_have_full_relative_accuracy_at_any_margin(label):
    margins = np.concatenate([np.linspace(-590, 590, 4001), np.linspace(-3, 3, 4001), [0, 1e-300, -1e-20]])
    (part,), sign = build_split_rows(np.zeros((1, 1)), np.array([label])).slices, 1 - 2 * label
    evaluations = part.evaluate_points(list(np.column_stack([margins, margins])))

    assert_allclose([item.loss for item in evaluations], np.logaddexp(0, sign * margins), rtol=2e-15)
    assert_allclose([item.residual for item in evaluations], sign * expit(sign * margins), rtol=2e-15)


@pytest.mark.parametrize("margin", [1000.0, 1e18, 1e200])
def test_extreme_margins_stay_finite(margin):
    split = build_split_rows(np.array([[1.0], [1.0], [-1.0], [-1.0]]), np.array([0, 1, 0, 1]))
    losses, gradients, hessian, scores = evaluate_split(split, [np.array([margin, 0.0])])

    assert losses.tolist() == [margin / 2]
    assert gradients.tolist() == [[0.5, 0.0]]
    assert not hessian.any()
    assert np.isfinite(scores).all()


def test_nan_point_gives_a_nan_loss():
    (part,) = build_split_rows(**generate_rows(20, 1)).slices
    assert np.isnan(part.evaluate_points([np.array([np.nan, 0.0])])[0].loss)


@pytest.mark.parametrize(
    ("offset", "unit", "dtype"),
    [
        (1e9, 0.01, np.float64),
        (-1e4, 0.01, np.float32),
        (0, 1e-30, np.float64),
        (0, 1e30, np.float32),
        (1e-30, 1e-41, np.float64),
        (0, 1e60, np.float64),
        (0, 1e-60, np.float64),
    ],
)
def test_column_may_have_any_offset_and_unit(offset, unit, dtype):
    rows, points = generate_rows(5000, 3), generate_points(3, 1)
    rows["features"] = features = (offset + unit * rows["features"].astype(np.float64)).astype(dtype)
    split = build_split_rows(**rows)
    centers, scales = split.moments.means, np.sqrt(split.moments.variances)
    basis = Basis(centers, centers, scales)
    raw_point = basis.add_step(np.zeros(4), points[0] / np.append(scales, 1))
    written_point = basis.subtract_points(raw_point, np.zeros(4)) * np.append(scales, 1)
    expected = compute_expected(*rows.values(), written_point[None], centers, scales)
    losses, gradients, hessian, _ = evaluate_split(split, [raw_point], centers, scales, is_precise=False)
    deviations = features.astype(np.float64) - offset
    mean = np.average(deviations, 0, rows["weights"])

    assert_allclose(split.moments.means, offset + mean, rtol=1e-13)
    assert_allclose(split.moments.variances, np.average((deviations - mean) ** 2, 0, rows["weights"]), rtol=1e-12)
    assert_array_equal([split.moments.minima, split.moments.maxima], [features.min(0), features.max(0)])
    assert_allclose(losses, expected[0], rtol=1e-13)
    assert_allclose(gradients, expected[1], atol=1e-13)
    assert_allclose(hessian, expected[2], atol=2e-6)


@pytest.mark.parametrize(("row_count", "unit"), [(1000, 1.0), (1000, 1e6), (1_100_000, 1e6)])
def test_collinear_float64_columns_stay_collinear(row_count, unit):
    rows = generate_rows(row_count, 2)
    a, b = np.pi * unit * rows["features"].T.astype(np.float64)
    split = build_split_rows(**rows | {"features": np.column_stack([a, a > 0, b, a + b])})
    null_direction = np.array([1.0, 0, 1, -1, 0])
    points = np.outer([1e4 / unit, 0], null_direction)
    losses, gradients, hessian, _ = evaluate_split(split, points, scales=np.array([unit, 1, unit, unit]))

    assert losses[0] == pytest.approx(losses[1], rel=1e-11)
    assert_allclose(gradients @ null_direction, 0, atol=1e-14)
    assert_allclose(hessian @ null_direction, 0, atol=1e-13)


def test_outlier_does_not_round_away_the_other_values():
    values = 1e9 + 0.01 * np.random.default_rng(0).normal(size=(1000, 1))
    values[0] = 0
    (part,) = build_split_rows(values, np.zeros(1000)).slices
    assert_allclose(part.evaluate_points([np.array([1.0, -1e9])])[0].margins[1:1000], values[1:, 0] - 1e9, atol=1e-5)


def test_column_that_is_constant_on_training_rows_is_exactly_inert():
    rows, is_held_out = generate_rows(3000, 3), np.arange(3000) % 3 > 0
    rows["features"] = np.abs(rows["features"].astype(np.float64)) + 0.1
    rows["features"][~is_held_out, 1] = 0.1
    split = build_split_rows(**rows, is_held_out=is_held_out)
    moments = split.moments
    _, gradients, hessian, _ = evaluate_split(split, generate_points(3, 2), np.array([0, 0.1, 0]), is_precise=False)

    assert moments.variances[1] == 0
    assert moments.minima[1] == moments.maxima[1] == moments.means[1] == moments.click_means[1] == 0.1
    assert not gradients[:, 1].any()
    assert not hessian[1].any()


def test_duplicated_columns_stay_identical():
    rows = generate_rows(3000, 7)
    rows["features"] = 1e6 + np.pi * rows["features"].astype(np.float64)
    rows["features"][:, 6] = rows["features"][:, 1]
    split = build_split_rows(**rows)
    centers, variances = split.moments.means, split.moments.variances
    gradient = evaluate_split(split, [np.zeros(8)], centers)[1][0]
    assert (centers[1], variances[1], gradient[1]) == (centers[6], variances[6], gradient[6])


def test_held_out_rows_are_validated_and_not_trained_on():
    rows, points, is_held_out = generate_rows(40_000, 4), generate_points(4, 2), np.arange(40_000) % 20 == 3
    split = build_split_rows(**rows, is_held_out=is_held_out)
    expected = compute_expected(*(array[~is_held_out] for array in rows.values()), points)
    _, gradients, hessian, scores = evaluate_split(split, points)

    assert (split.row_count, split.training_row_count) == (40_000, 38_000)
    assert_allclose(gradients, expected[1], atol=1e-13)
    assert_allclose(hessian, expected[2], atol=1e-8)
    assert scores[:, 0].tolist() == [2000, 2000]
    assert_allclose(scores[:, 1], compute_expected(*(a[is_held_out] for a in rows.values()), points)[0], rtol=1e-6)


def test_validation_without_holdout_uses_a_sample_of_each_class():
    rows, points = generate_rows(150_000, 1), generate_points(1, 1)
    split = build_split_rows(**rows)
    scores = evaluate_split(split, points, row_count=150_000)[3]
    samples = [(part.block.first_row, row_sample.sample_rows(part.block, 3)) for part in split.sections]
    indices = np.concatenate([first_row + sample.rows for first_row, sample in samples])
    multiplicities = np.concatenate([sample.multiplicities for _, sample in samples])
    sampled = {name: array[indices] for name, array in rows.items()}
    sampled["weights"] = sampled["weights"] * multiplicities

    assert scores[0, 0] == len(indices) == len(set(indices))
    # The stride is 3 for negative rows. The positive 30% are fewer than a third of the rows, so all are sampled.
    labels = rows["labels"]
    assert sorted(indices[labels[indices]]) == np.flatnonzero(labels).tolist()
    assert_allclose(np.count_nonzero(~labels[indices]), np.count_nonzero(~labels) / 3, rtol=0.01)
    assert multiplicities.tolist() == np.where(labels[indices], 1, 3).tolist()
    assert np.bincount(indices[~labels[indices]] // 3).max() <= 2  # A block need not start at a multiple of 3.
    assert_allclose(scores[:, 1], compute_expected(*rows.values(), points)[0], rtol=0.01)
    assert_allclose(np.bincount(indices // 15_000, multiplicities), 15_000, rtol=0.02)
    assert_allclose(scores[:, 1], compute_expected(*sampled.values(), points)[0], rtol=1e-6)


def test_held_out_scores_cover_every_section():
    rows, points = generate_rows(600_001, 1), generate_points(1, 1)
    is_held_out = np.random.default_rng(0).random(600_001) < 0.1
    split = build_split_rows(**rows, is_held_out=is_held_out)
    assert len(split.slices) > len(split.sections) > 2
    scores = evaluate_split(split, points)[3]
    assert scores[0, 0] == is_held_out.sum()
    held_out = {name: array[is_held_out] for name, array in rows.items()}
    assert_allclose(scores[:, 1], compute_expected(*held_out.values(), points)[0], rtol=1e-6)


def test_sampled_hessian_keeps_the_total_curvature_and_estimates_the_rest():
    rows, points = generate_rows(200_000, 4), generate_points(4, 1)
    expected = compute_expected(*rows.values(), points)[2]
    hessian = evaluate_split(build_split_rows(**rows), points, row_count=2_000_000)[2]
    assert hessian[-1, -1] == pytest.approx(expected[-1, -1], rel=1e-7)
    assert 1e-4 < np.abs(hessian - expected).max() / expected.max() < 0.03


def test_sampling_is_independent_across_rows_and_seeds():
    first, second = (sample_rows(0, 400_000, 0.25, seed) for seed in (1, 2))
    assert_allclose([first.mean(), second.mean()], 0.25, atol=0.003)
    assert_allclose([(first & second).mean(), (first[1:] & first[:-1]).mean()], 0.0625, atol=0.002)
    assert_allclose([(first[1:] & second[:-1]).mean(), (first[:-1] & second[1:]).mean()], 0.0625, atol=0.002)
    assert_array_equal(sample_rows(1000, 50, 0.25, 1), first[1000:1050])


@pytest.mark.parametrize("row_count", [0, 10])
def test_split_without_weight_returns_zeros(row_count):
    split = build_split_rows(np.ones((row_count, 2)), np.ones(row_count), np.zeros(row_count))
    assert not any(array.any() for array in evaluate_split(split, generate_points(2, 2)))
    assert_array_equal([split.moments.means, split.moments.minima], np.zeros((2, 2)))


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 1e200])
@pytest.mark.parametrize("row", [0, 11, 18])
def test_invalid_value_is_refused_even_in_a_row_without_weight(value, row):
    features, weights = np.ones((19, 1)), np.arange(19) % 2
    features[row] = value
    with pytest.raises(InvalidValueError):
        build_split_rows(features, np.zeros(19), weights)


def test_forked_child_computes_without_compiling():
    program = """
import os, numpy as np
from detnewton.numerics import native, split_rows
from tests.numerics.test_split_rows import evaluate_split
split_rows.warm_up_kernels()
native.binding = None
if os.fork() == 0:
    for dtype in (np.float32, np.float64):
        split = split_rows.build_split_rows(np.zeros((40_000, 1), dtype), np.ones(40_000))
        _, gradients, hessian, _ = evaluate_split(split, [np.zeros(2)], is_precise=dtype is np.float64, thread_count=2)
        print(gradients[0, 1], hessian[1, 1].round(3), flush=True)
    os._exit(0)
os.wait()
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True)
    assert result.stdout == "-0.5 0.25\n" * 2, result.stderr


@pytest.mark.parametrize("row", [0, 9, 300, 999])
@pytest.mark.parametrize("value", [np.nan, -np.nan, np.inf, -np.inf])
def test_invalid_float32_cell_is_refused_in_whole_and_partial_tiles(row, value):
    rows = generate_rows(1000, 3)
    rows["features"][row, 1] = value
    with pytest.raises(InvalidValueError):
        build_split_rows(**rows)


@pytest.mark.parametrize("scale", [1.0, 2.0**-60, 2.0**90])
@pytest.mark.parametrize("row_count", [256, 1000])
def test_float32_and_float64_columns_have_equal_hashes_moments_and_cells(row_count, scale):
    values = np.float32(scale) * generate_rows(row_count, 1)["features"][:, 0]
    zeros = np.zeros(row_count, bool)
    builder = RowBlockBuilder(2**33 + 5, 2, RowRoles(zeros, ~zeros, zeros, zeros), TileMemory())
    builder.store_columns([0, 1], [values, exact := values.astype(np.float64)])
    block, moments = builder.finish_block(), builder.compute_moments()
    words = exact.view(np.uint64)
    keyed = words ^ np.arange(block.first_row, block.first_row + row_count, dtype=np.uint64) * ROW_KEY_MULTIPLIER
    expected_hash = ((keyed >> 32) * (keyed & 0xFFFFFFFF) + words).sum()
    assert [*builder.get_column_hashes(), hash_values(values, block.first_row)] == [expected_hash] * 3
    assert_array_equal([moments.minima, moments.maxima], [[exact.min()] * 2, [exact.max()] * 2])
    assert_allclose([moments.means, moments.variances], [[exact.mean()] * 2, [exact.var()] * 2], rtol=1e-12)
    for column in range(2):
        assert_array_equal(block.restore_column(column)[0][:row_count], exact)


def test_sums_of_a_point_do_not_depend_on_the_other_points():
    rows, points = generate_rows(1000, 7), list(generate_points(7, 3))
    together = build_split_rows(**rows).slices[0].evaluate_points(points)
    for point, expected in zip(points, together, strict=True):
        (actual,) = build_split_rows(**rows).slices[0].evaluate_points([point])
        assert_array_equal(np.hstack(actual), np.hstack(expected))
