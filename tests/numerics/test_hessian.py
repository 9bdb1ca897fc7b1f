"""The float32 Hessian kernel against NumPy in float64."""

import numpy as np
import pytest
from scipy.linalg import eigvalsh

from detnewton.numerics.hessian import HessianBuilder
from detnewton.numerics.split_rows import build_split_rows


@pytest.mark.parametrize(
    ("row_count", "feature_count"),
    [(1, 1), (31, 3), (512, 4), (545, 12), (1500, 35), (1100, 191), (700, 401), (4200, 770)],
)
def test_sum_and_leverages_match_numpy_at_every_block_boundary(row_count, feature_count):
    generator = np.random.default_rng(0)
    features = generator.standard_normal((row_count, feature_count), np.float32)
    features[[0, row_count // 2, -1]] *= 30
    weights = generator.integers(0, 3, row_count).astype(float)
    weights[[0, -1]] = 1
    centers, scales = generator.normal(size=feature_count), 1 + generator.random(feature_count)
    rows = build_split_rows(features, np.zeros(row_count), weights)
    (part,) = rows.slices
    limit = 50.0 * feature_count
    builder = HessianBuilder(centers, scales, None, np.eye(feature_count + 1), limit, 1.0, row_count)

    result = builder.compute_hessian(part.block, np.zeros(len(part.block.weights), np.float32), rows.moments)

    design = np.column_stack([(features - centers) / scales, np.ones(row_count)])
    expected = design.T @ (design * weights[:, None] / 4)
    norms = np.sqrt(np.diag(expected))
    assert np.abs(np.tril(result.matrix - expected) / np.outer(norms, norms)).max() < 1e-6
    leverages = np.square(design).sum(axis=1)
    is_high = (leverages > limit) & (weights > 0)
    np.testing.assert_allclose(result.leverages, leverages[is_high], rtol=1e-12)
    np.testing.assert_array_equal(result.factors, weights[is_high] / 4)


@pytest.mark.parametrize("margin_spread", [0.0, 0.3, 1.5])
def test_thinning_keeps_most_of_the_curvature_and_its_lower_bound_holds(margin_spread):
    generator = np.random.default_rng(0)
    rows = build_split_rows(generator.standard_normal((2**15, 5), np.float32), np.zeros(2**15))
    margins = margin_spread * generator.standard_normal(2**15, np.float32) - 4
    exact, thinned = (
        HessianBuilder(np.zeros(5), np.ones(5), None, np.eye(6), np.inf, 1.0, 2**15, is_thinned).compute_hessian(
            rows.slices[0].block, margins, rows.moments
        )
        for is_thinned in (False, True)
    )
    assert eigvalsh(thinned.matrix, exact.matrix) == pytest.approx(1, abs=0.03)
    shares = eigvalsh((thinned.matrix - thinned.surplus) / thinned.inflation, exact.matrix)
    assert shares == pytest.approx(0.85 if margin_spread else 1, abs=0.03)
