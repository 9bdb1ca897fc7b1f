"""Each factor of the convergence bound, in a case where the bound is false without it."""

import math

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from detnewton.formats.reports import RoundKind
from detnewton.numerics.hessian import HessianBuilder
from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer import local_hessian
from detnewton.optimizer.accuracy.convergence import bound_gap, compute_floor
from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.task import Term
from tests.optimizer.certificates import check_certificates
from tests.optimizer.datasets import generate_rows, split_rows
from tests.optimizer.driver import Driver, Shard


def train_shards(shards, driver=None, **options):
    result = (driver or Driver()).run_retrain(shards, **options)
    assert result.model.converged
    return result


@pytest.mark.parametrize("curvature", ["auto", "pooled"])
def test_a_sample_counts_at_its_original_weight(curvature, monkeypatch):
    """Column 0 is nonzero only in the tiles that the sample takes, so the estimate overstates it fourfold."""
    monkeypatch.setattr(local_hessian, "_MIN_COARSE_SAMPLE_SIZE", 2**14)  # Coarse samples take only such tiles too.
    features, labels = generate_rows(2**21, 2, strength=0.2)
    features[np.arange(2**21) // 256 % 4 > 0, 0] = 0
    shards = split_rows(features.astype(np.float32), labels, 1)
    assert check_certificates(Driver().run_retrain(shards, curvature=curvature, max_rounds=6), shards) > 0.8


@pytest.mark.parametrize("curvature", ["determinantal", "pooled"])
def test_the_curvature_of_rows_that_are_left_out_is_subtracted(curvature):
    """The last rows have a huge leverage, and together under a hundredth of column 0's curvature."""
    features, labels = generate_rows(20_000, 2, intercept=0.0)
    features[:, 0] *= 1e-3
    labels = np.random.default_rng(0).random(20_000) < expit(features[:, 1])
    features[-4:], labels[-4:] = [[1.0, 14.0], [-1.0, 14.0]] * 2, True
    shards = split_rows(features, labels, 1)
    result = train_shards(shards, curvature=curvature, l2=1e-6)
    lost = [entry.inputs.responses[0].contribution.curvature[-1:].sum() for entry in result.rounds]
    assert max(lost) > 1e-4
    check_certificates(result, shards)


def test_a_thinned_hessian_counts_its_rows_at_their_original_weights(monkeypatch):
    """Column 0 is nonzero only in the rows of low curvature that thinning takes, and has shrunk since the reference."""
    monkeypatch.setattr(local_hessian, "_MIN_THINNED_DIMENSION", 0)
    monkeypatch.setattr(local_hessian, "_MIN_THINNED_COST", 0)
    generator, driver = np.random.default_rng(0), Driver()
    features = generator.standard_normal((2**16, 2), np.float32)
    features[(np.arange(2**16) // 256 % 4 > 0) | (features[:, 1] > 0), 0] = 0
    labels = generator.random(2**16) < expit(1.5 * features[:, 1] - 3)
    train_shards([Shard(features, labels)], driver, curvature="determinantal")
    shards = [Shard(features * [0.8, 1], labels)]
    result = train_shards(shards, driver, curvature="determinantal")
    assert result.updates[-1].state.accepted.certificate.floor_weight < 2**16 / 4
    assert check_certificates(result, shards) > 0.8


def test_a_carried_reference_counts_only_as_far_as_this_hours_rows_confirm_it():
    driver, (features, labels) = Driver(), generate_rows()
    train_shards(split_rows(features, labels, 4), driver)
    features[:, 2] *= 0.5
    shards = split_rows(features, labels, 4)
    result = train_shards(shards, driver)
    assert result.model.pooled_round_count == 0
    assert check_certificates(result, shards) > 0.8


def test_the_curvature_that_steadies_a_workers_comparison_is_not_counted():
    driver, (features, labels) = Driver(), generate_rows()
    train_shards(split_rows(features, labels, 1), driver)
    features[:, 2] = features[:, 3] + 0.15 * features[:, 2]
    shards = split_rows(features, labels, 1)
    assert check_certificates(driver.run_retrain(shards, curvature="determinantal"), shards) > 0.8


@pytest.mark.parametrize("curvature", ["auto", "pooled"])
def test_an_absent_workers_curvature_counts_as_zero(curvature):
    features, labels = generate_rows()
    features[:2000, 2] = 0
    driver, shards = Driver(), split_rows(features, labels, 10)
    train_shards(shards[1:], driver, curvature=curvature)
    result = train_shards(shards, driver, curvature=curvature, find_absent=lambda number: [0] * (number == 2))
    assert check_certificates(result, shards) > 0.9


def test_curvature_falls_with_the_movement_since_the_hessian():
    driver = Driver()
    train_shards(split_rows(*generate_rows(), 2), driver, curvature="pooled")
    shards = split_rows(*generate_rows(seed=1, intercept=-2.7), 2)
    result = train_shards(shards, driver, curvature="pooled")
    assert result.kinds[-1] is RoundKind.GRADIENT
    check_certificates(result, shards)


@pytest.mark.parametrize("curvature", ["determinantal", "pooled"])
def test_float32_rounding_does_not_pass_for_curvature(curvature):
    """Repeated values round alike, so the products' errors add up instead of averaging out."""
    generator = np.random.default_rng(0)
    features = generator.choice([0.1, 0.7, 1.3], size=(40_000, 3))
    features[:, 1] = features[:, 0] + 0.012 * features[:, 1]
    shards = [Shard(features.astype(np.float32), generator.random(40_000) < expit(features[:, 2] - 2))]
    result = train_shards(shards, curvature=curvature, l2=0.0)
    assert result.updates[-1].reference.transform is None
    assert 0.8 < check_certificates(result, shards) < 0.99


def test_a_pooled_sum_counts_at_the_lowest_sampling_rate_in_it():
    features, labels = generate_rows(2**21 + 400_000, 2, strength=0.2)
    features[(np.arange(len(labels)) // 256 % 4 > 0) | (np.arange(len(labels)) >= 2**21), 0] = 0
    shards = [Shard(features[rows].astype(np.float32), labels[rows]) for rows in (slice(2**21), slice(2**21, None))]
    assert check_certificates(Driver().run_retrain(shards, curvature="pooled", max_rounds=4), shards) > 0.8


def test_the_sketch_lets_no_row_above_the_leverage_limit_pass():
    features = np.random.default_rng(0).normal(size=(2000, 60))
    rows = build_split_rows(features, np.zeros(2000))
    (part,) = rows.slices
    builder = HessianBuilder(np.zeros(60), np.ones(60), None, np.eye(61), 70.0, 1.0, 2000)
    result = builder.compute_hessian(part.block, np.zeros(len(part.block.weights), np.float32), rows.moments)
    leverages = np.square(features).sum(axis=1) + 1
    assert result.leverages == pytest.approx(leverages[leverages > 70], rel=1e-5)


@pytest.fixture(scope="module")
def optimum():
    update = train_shards(split_rows(*generate_rows(), 2), curvature="pooled").updates[-1]
    return update.state.frame, update.reference, update.state.accepted


def replace_certificate(point, **changes):
    return replace(point, certificate=replace(point.certificate, **changes))


def test_the_bound_is_at_least_the_closed_form_and_ends_before_it_fails(optimum):
    frame, reference, point = optimum
    model = CurvatureModel(frame, reference)
    weight_sum = point.sums[""][Term.WEIGHT]
    objective = point.sums[""][Term.LOSS] / weight_sum + frame.penalty.compute_value(point.coefficients)
    decrement = 2 * objective * bound_gap(model, replace_certificate(point, leverage=0.0))
    unit_leverage = compute_floor(frame, point, weight_sum) / decrement
    for m in (0.1, 0.4, 0.69):
        gap_bound = bound_gap(model, replace_certificate(point, leverage=m**2 * unit_leverage))
        assert gap_bound * objective >= (m + (1 - m) * math.log1p(-m)) / m**2 * decrement
    assert bound_gap(model, replace_certificate(point, leverage=0.999 * unit_leverage)) == math.inf


def test_a_penalty_that_has_fallen_lowers_the_floor(optimum):
    frame, _, point = optimum
    weaker = replace(frame, penalty=replace(frame.penalty, l2=frame.penalty.l2 / 4))
    assert compute_floor(weaker, point, 1.0) == pytest.approx(compute_floor(frame, point, 1.0) / 4)
