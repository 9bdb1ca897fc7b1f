import numpy as np
import pytest

from benchmarks.step_error import measure_step_errors
from detnewton.numerics.weights import compute_effective_share, compute_weights, find_exponent


def test_the_plain_mean_levels_off_while_the_weighted_error_keeps_falling():
    plain, weighted = np.median([measure_step_errors([100, 1000, 10_000], seed) for seed in range(3)], axis=0)
    assert plain[2] > 0.8 * plain[1] > 0.05
    assert weighted[2] < weighted[1] / 2 < weighted[0] / 4
    assert weighted[2] < plain[2] / 10


def test_the_exponent_is_the_largest_that_keeps_half_of_the_data():
    shares, log_determinants = np.linspace(1, 5, 100), np.linspace(-4000, -3000, 100)
    exponent = find_exponent(shares, log_determinants)
    weights = compute_weights(shares, log_determinants, exponent)
    assert weights.sum() == pytest.approx(1)
    assert 0.5 <= compute_effective_share(shares, weights) < 0.505
    assert find_exponent(shares, log_determinants / 1000) == 1
