"""The in-memory shard against plain NumPy."""

import subprocess
import sys

import numpy as np
import pytest
from detnewton.numerics.dense_shard import build_dense_shard
from numpy.testing import assert_allclose, assert_array_equal
from scipy.special import expit

from detnewton.numerics.row_block import InvalidValueError
from detnewton.numerics.sampling import sample_rows


def generate_rows(row_count, feature_count):
    generator = np.random.default_rng([row_count, feature_count])
    return {
        "features": generator.standard_normal((row_count, feature_count), np.float32),
        "labels": generator.random(row_count) < 0.3,
        "weights": generator.uniform(0.5, 2, row_count),
        "offsets": generator.normal(size=row_count),
    }


def generate_arguments(feature_count, point_count):
    generator = np.random.default_rng(7)
    points = generator.normal(size=(point_count, feature_count + 1)) / np.sqrt(feature_count)
    return generator.normal(size=feature_count), generator.uniform(0.5, 2, feature_count), points


def compute_expected(features, labels, weights, offsets, centers, scales, points):
    """Return the margins, the losses, the gradients and the Hessian at the first point."""
    design = np.column_stack([(features - centers) / scales, np.ones(len(features))])
    margins, shares, signs = points @ design.T + offsets, weights / weights.sum(), 1 - 2.0 * labels
    losses = np.logaddexp(0, signs * margins) @ shares
    gradients = (signs * expit(signs * margins) * shares) @ design
    return margins, losses, gradients, (design.T * shares * expit(margins[0]) * expit(-margins[0])) @ design


def compute_hessian(shard, centers, scales, points, sampling_rate=1.0, seed=0, use_float64=True):
    return shard.compute_hessian(
        centers, scales, points[0], sampling_rate=sampling_rate, seed=seed, use_float64=use_float64
    )


@pytest.mark.parametrize(
    ("row_count", "feature_count", "point_count"),
    [(1, 1, 1), (7, 3, 2), (33, 4, 3), (513, 5, 6), (1500, 101, 5), (40_001, 9, 2), (70, 1030, 1)],
)
def test_results_match_numpy(row_count, feature_count, point_count):
    rows, arguments = generate_rows(row_count, feature_count), generate_arguments(feature_count, point_count)
    shard = build_dense_shard(**rows)
    margins, losses, gradients, hessian = compute_expected(*rows.values(), *arguments)

    assert_allclose(shard.compute_gradients(*arguments)[0], losses, rtol=1e-13)
    assert_allclose(shard.compute_gradients(*arguments)[1], gradients, atol=1e-13)
    assert_allclose(compute_hessian(shard, *arguments), hessian, atol=1e-13)
    single = compute_hessian(shard, *arguments, use_float64=False)
    assert_allclose(single, hessian, atol=5e-6 * hessian.max())
    assert_array_equal(single, single.T)
    assert_allclose(shard.compute_validation_margins(*arguments)[0], margins, atol=1e-12)


def test_results_do_not_depend_on_the_thread_count():
    rows, arguments = generate_rows(100_000, 6), generate_arguments(6, 3)

    def compute_results(thread_count):
        shard = build_dense_shard(**rows, thread_count=thread_count)
        hessian = compute_hessian(shard, *arguments, sampling_rate=0.3, use_float64=False)
        return *shard.compute_gradients(*arguments), hessian, *shard.compute_validation_margins(*arguments)

    for serial, parallel in zip(compute_results(1), compute_results(3), strict=True):
        assert_array_equal(serial, parallel)


def test_gradient_does_not_depend_on_the_other_points():
    shard, (centers, scales, points) = build_dense_shard(**generate_rows(3000, 10)), generate_arguments(10, 3)
    losses, gradients = shard.compute_gradients(centers, scales, points)
    for index, point in enumerate(points):
        loss, gradient = shard.compute_gradients(centers, scales, point[None])
        assert loss[0] == losses[index]
        assert_array_equal(gradient[0], gradients[index])


@pytest.mark.parametrize("label", [0, 1])
def test_loss_and_residual_have_full_relative_accuracy_at_any_margin(label):
    margins = np.concatenate([np.linspace(-590, 590, 4001), np.linspace(-3, 3, 4001), [0, 1e-300, -1e-20]])
    shard, sign = build_dense_shard(np.zeros((1, 1)), np.array([label])), 1 - 2 * label
    losses, gradients = shard.compute_gradients(np.zeros(1), np.ones(1), np.column_stack([margins, margins]))

    assert_allclose(losses, np.logaddexp(0, sign * margins), rtol=2e-15)
    assert_allclose(gradients[:, 1], sign * expit(sign * margins), rtol=2e-15)


@pytest.mark.parametrize("margin", [1000.0, 1e18, 1e200])
def test_extreme_margins_stay_finite(margin):
    shard = build_dense_shard(np.array([[1.0], [1.0], [-1.0], [-1.0]]), np.array([0, 1, 0, 1]))
    arguments = np.zeros(1), np.ones(1), np.array([[margin, 0.0]])
    losses, gradients = shard.compute_gradients(*arguments)

    assert losses.tolist() == [margin / 2]
    assert gradients.tolist() == [[0.5, 0.0]]
    assert not compute_hessian(shard, *arguments).any()


def test_nan_point_gives_a_nan_loss():
    shard = build_dense_shard(**generate_rows(20, 1))
    assert np.isnan(shard.compute_gradients(np.zeros(1), np.ones(1), np.array([[np.nan, 0.0]]))[0][0])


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
    rows, (_, _, points) = generate_rows(5000, 3), generate_arguments(3, 1)
    rows["features"] = features = (offset + unit * rows["features"].astype(np.float64)).astype(dtype)
    shard = build_dense_shard(**rows)
    arguments = shard.moments.means, np.sqrt(shard.moments.variances), points
    _, losses, gradients, hessian = compute_expected(*rows.values(), *arguments)
    deviations = features.astype(np.float64) - offset
    mean = np.average(deviations, 0, rows["weights"])

    assert_allclose(shard.moments.means, offset + mean, rtol=1e-13)
    assert_allclose(shard.moments.variances, np.average((deviations - mean) ** 2, 0, rows["weights"]), rtol=1e-12)
    assert_array_equal([shard.moments.minima, shard.moments.maxima], [features.min(0), features.max(0)])
    assert_allclose(shard.compute_gradients(*arguments)[0], losses, rtol=1e-13)
    assert_allclose(shard.compute_gradients(*arguments)[1], gradients, atol=1e-13)
    assert_allclose(compute_hessian(shard, *arguments, use_float64=False), hessian, atol=2e-6)


@pytest.mark.parametrize(("row_count", "unit"), [(1000, 1.0), (1000, 1e6), (1_100_000, 1e6)])
def test_collinear_float64_columns_stay_collinear(row_count, unit):
    rows = generate_rows(row_count, 2)
    a, b = np.pi * unit * rows["features"].T.astype(np.float64)
    shard = build_dense_shard(**rows | {"features": np.column_stack([a, a > 0, b, a + b])})
    null_direction = np.array([1.0, 0, 1, -1, 0])
    arguments = np.zeros(4), np.array([unit, 1, unit, unit]), np.outer([1e4, 0], null_direction)
    losses, gradients = shard.compute_gradients(*arguments)
    margins = shard.compute_validation_margins(*arguments)[0]

    assert losses[0] == pytest.approx(losses[1], rel=1e-11)
    assert_allclose(margins[0], margins[1], atol=1e-9)
    assert_allclose(gradients @ null_direction, 0, atol=1e-14)
    assert_allclose(compute_hessian(shard, *arguments) @ null_direction, 0, atol=1e-13)


def test_outlier_does_not_round_away_the_other_values():
    values = 1e9 + 0.01 * np.random.default_rng(0).normal(size=(1000, 1))
    values[0] = 0
    shard = build_dense_shard(values, np.zeros(1000))
    margins, _, _ = shard.compute_validation_margins(np.array([1e9]), np.ones(1), np.array([[1.0, 0.0]]))
    assert_allclose(margins[0, 1:], values[1:, 0] - 1e9, atol=1e-8)


def test_column_that_is_constant_on_training_rows_is_exactly_inert():
    rows, (centers, scales, points) = generate_rows(3000, 3), generate_arguments(3, 2)
    is_held_out = np.arange(3000) % 3 > 0
    rows["features"] = rows["features"].astype(np.float64)
    rows["features"][~is_held_out, 1] = centers[1] = 0.1
    shard = build_dense_shard(**rows, is_held_out=is_held_out)
    moments = shard.moments

    assert moments.variances[1] == 0
    assert moments.minima[1] == moments.maxima[1] == moments.means[1] == moments.click_means[1] == 0.1
    assert not shard.compute_gradients(centers, scales, points)[1][:, 1].any()
    assert not compute_hessian(shard, centers, scales, points, use_float64=False)[1].any()


def test_duplicated_columns_stay_identical():
    rows = generate_rows(3000, 7)
    rows["features"] = 1e6 + np.pi * rows["features"].astype(np.float64)
    rows["features"][:, 6] = rows["features"][:, 1]
    shard = build_dense_shard(**rows)
    centers, variances = shard.moments.means, shard.moments.variances
    gradient = shard.compute_gradients(centers, np.sqrt(variances), generate_arguments(7, 1)[2])[1][0]
    assert (centers[1], variances[1], gradient[1]) == (centers[6], variances[6], gradient[6])


def test_held_out_rows_are_validated_and_not_trained_on():
    rows, arguments = generate_rows(40_000, 4), generate_arguments(4, 2)
    is_held_out = np.arange(40_000) % 20 == 3
    shard = build_dense_shard(**rows, is_held_out=is_held_out)
    _, _, gradients, hessian = compute_expected(*(array[~is_held_out] for array in rows.values()), *arguments)
    margins, labels, weights = shard.compute_validation_margins(*arguments)

    assert (shard.row_count, shard.training_row_count) == (40_000, 38_000)
    assert_allclose(shard.compute_gradients(*arguments)[1], gradients, atol=1e-13)
    assert_allclose(compute_hessian(shard, *arguments), hessian, atol=1e-13)
    assert_allclose(margins, compute_expected(*rows.values(), *arguments)[0][:, is_held_out], atol=1e-12)
    assert_array_equal([labels, weights], [rows["labels"][is_held_out], rows["weights"][is_held_out]])


def test_validation_without_holdout_uses_evenly_spread_rows():
    rows = generate_rows(150_000, 1)
    _, _, weights = build_dense_shard(**rows).compute_validation_margins(*generate_arguments(1, 1))
    assert_array_equal(weights, rows["weights"][::3])


def test_subsampled_hessian_weights_the_sampled_rows_by_the_inverse_rate():
    rows, arguments = generate_rows(50_000, 4), generate_arguments(4, 1)
    is_sampled = sample_rows(0, 50_000, 0.2, seed=5)
    hessian = compute_expected(*(array[is_sampled] for array in rows.values()), *arguments)[3]
    expected = hessian * rows["weights"][is_sampled].sum() / rows["weights"].sum() / 0.2
    assert_allclose(compute_hessian(build_dense_shard(**rows), *arguments, 0.2, seed=5), expected, atol=1e-13)


def test_coin_tosses_are_independent_across_rows_and_seeds():
    first, second = (sample_rows(0, 400_000, 0.25, seed) for seed in (1, 2))
    assert_allclose([first.mean(), second.mean()], 0.25, atol=0.003)
    assert_allclose([(first & second).mean(), (first[1:] & first[:-1]).mean()], 0.0625, atol=0.002)
    assert_allclose([(first[1:] & second[:-1]).mean(), (first[:-1] & second[1:]).mean()], 0.0625, atol=0.002)
    assert_array_equal(sample_rows(1000, 50, 0.25, 1), first[1000:1050])


@pytest.mark.parametrize("row_count", [0, 10])
def test_shard_without_weight_returns_zeros(row_count):
    shard = build_dense_shard(np.ones((row_count, 2)), np.ones(row_count), np.zeros(row_count))
    arguments = generate_arguments(2, 2)

    assert [array.tolist() for array in shard.compute_gradients(*arguments)] == [[0, 0], [[0, 0, 0], [0, 0, 0]]]
    assert_array_equal(compute_hessian(shard, *arguments), np.zeros((3, 3)))
    assert [array.shape for array in shard.compute_validation_margins(*arguments)] == [(2, 0), (0,), (0,)]
    assert_array_equal([shard.moments.means, shard.moments.minima], np.zeros((2, 2)))


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 1e200])
@pytest.mark.parametrize("row", [0, 11, 18])
def test_invalid_value_is_refused_even_in_a_row_without_weight(value, row):
    features, weights = np.ones((19, 1)), np.arange(19) % 2
    features[row] = value
    with pytest.raises(InvalidValueError):
        build_dense_shard(features, np.zeros(19), weights)


def test_forked_child_computes_without_compiling():
    program = """
import os, numpy as np
from detnewton.numerics import dense_shard, native
dense_shard.warm_up_kernels()
native.binding = None
if os.fork() == 0:
    for dtype in (np.float32, np.float64):
        shard = dense_shard.build_dense_shard(np.zeros((40_000, 1), dtype), np.ones(40_000), thread_count=2)
        basis = np.zeros(1), np.ones(1)
        hessian = shard.compute_hessian(*basis, np.zeros(2), sampling_rate=1, seed=0, use_float64=dtype is np.float64)
        margins, _, _ = shard.compute_validation_margins(*basis, np.zeros((3, 2)))
        print(shard.compute_gradients(*basis, np.zeros((1, 2)))[1][0, 1], hessian[1, 1].round(3), flush=True)
    os._exit(0)
os.wait()
"""
    result = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, check=True)
    assert result.stdout == "-0.5 0.25\n" * 2, result.stderr
