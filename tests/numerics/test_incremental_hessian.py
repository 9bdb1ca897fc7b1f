"""Hessians with reused curvatures against plain NumPy."""

import numpy as np
import pytest
from detnewton.numerics.dense_shard import build_dense_shard
from detnewton.numerics.incremental_hessian import CURVATURE_TOLERANCE, IncrementalHessian
from detnewton.retrain.task import Scalar
from numpy.testing import assert_allclose, assert_array_equal
from scipy.linalg import eigvalsh

from detnewton.data.synthetic_spec import Layout
from detnewton.formats.codec import decode_value
from detnewton.retrain.records import RoundRecord
from tests.numerics.test_dense_shard import compute_expected, generate_arguments, generate_rows
from tests.retrain.datasets import assert_optimal, generate_hour
from tests.retrain.simulation import Simulation


def compute_true_hessian(rows, centers, scales, point):
    return compute_expected(*rows.values(), centers, scales, point[None])[3]


def test_every_result_is_within_the_tolerance_and_its_lower_bound_holds():
    rows, (centers, scales, points) = generate_rows(40_001, 9), generate_arguments(9, 12)
    rows["features"][:, 0] += 1000
    centers[0] += 1000
    rows["weights"][::7] = 0
    incremental = IncrementalHessian(build_dense_shard(**rows, thread_count=2), centers, scales)
    factors = []
    for point in np.cumsum(points * np.array([1, 0.03, 0.03, 0.03, 0.03, 0.001] * 2)[:, None], axis=0):
        hessian, factor = incremental.compute_hessian(point)
        ratios = eigvalsh(compute_true_hessian(rows, centers, scales, point), hessian)
        assert 1 / CURVATURE_TOLERANCE <= factor <= ratios[0] + 1e-5
        assert ratios[-1] <= CURVATURE_TOLERANCE
        assert_array_equal(incremental.compute_hessian(point)[0], hessian)
        factors.append(factor)
    assert [factor == 1 for factor in factors] == [True, False, False, False, False, False] * 2


def test_an_outlier_that_loses_its_curvature_leaves_no_rounding_error():
    rows, centers, scales = generate_rows(5000, 3), np.zeros(3), np.ones(3)
    rows["features"][0, 0] = 1e7
    incremental, point = IncrementalHessian(build_dense_shard(**rows), centers, scales), np.array([1e-4, 0, 0, 0])
    incremental.compute_hessian(np.zeros(4))
    assert_allclose(
        incremental.compute_hessian(point)[0], compute_true_hessian(rows, centers, scales, point), atol=1e-6
    )


@pytest.mark.parametrize("layout", [Layout.SHUFFLED, Layout.REGIONAL])
def test_retrains_that_reuse_curvatures_reach_the_optimum(layout):
    simulation = Simulation()
    for hour in range(2):
        shards = generate_hour(hour, shard_count=3, rows_per_shard=50_000, feature_count=150, layout=layout)
        result = simulation.run_retrain(shards)
        assert_optimal(result, shards)
    record = decode_value(simulation.blobs[result.commits[-1].record_digest], RoundRecord)
    assert all(batch.contributions[0].scalars[Scalar.SAMPLING_RATE] < 1 for batch in record.inputs.submissions)
