"""Summaries of splits, the pilot and the sampled convergence check, without a cluster."""

import numpy as np
import pytest
from numpy.testing import assert_allclose
from scipy.special import expit

from detnewton.formats.reports import RoundKind
from detnewton.numerics.split_rows import SegmentColumn, build_split_rows
from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.request import build_task
from detnewton.optimizer.statistics.loss_sums import LossField, combine_losses
from detnewton.optimizer.statistics.segment_sums import sum_named_segments
from detnewton.optimizer.statistics.snapshot_sums import SnapshotQuery
from detnewton.optimizer.summaries import sampling_error
from detnewton.optimizer.summaries.anchor import Anchor
from detnewton.optimizer.summaries.rows import SummarizedRows
from detnewton.optimizer.task import RowSource
from tests.optimizer.datasets import assert_optimal, generate_hour, generate_rows, split_rows
from tests.optimizer.driver import Driver
from tests.optimizer.summarizing_workers import SummarizingWorkers, list_checks


@pytest.fixture(scope="module")
def chunk():
    """Return rows with an offset column, a rare one and weights, their design matrix, Hessian and optimum."""
    features, labels = generate_rows(8000, 4)
    generator = np.random.default_rng(1)
    features[:, 0] += 1e4
    features[:, 1] = np.arange(len(labels)) % 500 == 0
    weights, is_held_out = generator.lognormal(size=len(labels)), np.arange(len(labels)) % 10 == 1
    update = Driver().run_retrain(split_rows(features, labels, 1, weights), curvature="pooled").updates[-1]
    rows = build_split_rows(features, labels, weights, is_held_out=is_held_out)
    rows.add_segment_column(SegmentColumn(["a", "b"], generator.integers(0, 3, len(labels), np.uint8)))
    model = CurvatureModel(update.state.frame, update.reference)
    return rows, np.column_stack([features, np.ones(len(labels))]), model, update.state.accepted.coefficients


def summarize_chunk(chunk, seed, thinned_share=None):
    rows, _, model, point = chunk
    generator = np.random.default_rng(seed)
    summary = SummarizedRows(rows, Anchor(point, model), 0.2, generator)
    return summary.thin_samples(thinned_share, generator) if thinned_share else summary


def compute_sums(part, point):
    (sums,) = part.evaluate_points([point])
    return np.hstack([sums.loss, sums.residual, sums.products])


@pytest.mark.parametrize("thinned_share", [None, 0.1])
def test_summary_is_exact_at_its_anchor_and_unbiased_elsewhere(chunk, thinned_share):
    rows, _, _, anchor = chunk
    (whole,), point = rows.slices, anchor + np.array([0, 0.5, 0.3, -0.3, 0.2])
    summaries = [summarize_chunk(chunk, seed, thinned_share) for seed in range(60)]
    samples = [part for summary in summaries for part in (summary.slices[0], summary.check_slice)]

    for sample in samples[:2]:
        assert_allclose(compute_sums(sample, anchor), compute_sums(whole, anchor), atol=1e-9)
        assert_allclose(*(sum_named_segments(p, p.evaluate_points([anchor])) for p in (sample, whole)), atol=1e-6)
    errors = np.array([compute_sums(sample, point) for sample in samples]) - compute_sums(whole, point)
    assert (np.abs(errors.mean(axis=0)) <= 4 * errors.std(axis=0) / len(samples) ** 0.5 + 1e-9).all()
    rare_counts = [np.count_nonzero(sample.block.get_column(1)) for sample in samples]
    assert min(rare_counts) >= 14, "of the 16 rows of the rare column, only the 2 lightest are sampled"
    held_out_weight = np.mean([sample.block.held_out_weights.sum() for sample in samples])
    assert held_out_weight == pytest.approx(rows.held_out_weight_sum, rel=0.08)
    row_count = np.mean([summary.stored_row_count for summary in summaries])
    assert row_count == pytest.approx((thinned_share or 0.2) / 2 * rows.row_count, rel=0.03)


@pytest.mark.parametrize("thinned_share", [None, 0.1])
def test_summary_keeps_every_row_of_a_rare_column_if_the_weights_are_equal(chunk, thinned_share):
    weighted_rows, design, model, anchor = chunk
    rows = build_split_rows(design[:, :-1], weighted_rows.slices[0].block.labels[: len(design)], np.ones(len(design)))
    summaries = [summarize_chunk((rows, design, model, anchor), seed, thinned_share) for seed in range(60)]
    samples = [part for summary in summaries for part in (summary.slices[0], summary.check_slice)]
    assert {np.count_nonzero(sample.block.get_column(1)) for sample in samples} == {16}


def test_leverages_and_row_limits_bound_every_row(chunk):
    rows, design, model, anchor = chunk
    centered = design - np.append(model.frame.basis.origins, 0)
    leverages = np.square(centered @ model.compute_whitening().T).sum(axis=1)
    whitening = Anchor(anchor, model).get_whitening(rows.slices[0].block)
    ratios = whitening.compute_leverages(rows.slices[0].block)[: len(design)] / leverages
    assert 1 <= ratios.min() <= ratios.max() < 1.1

    summary, point = summarize_chunk(chunk, 0, 0.1), anchor + np.array([0, 0.1, 0.05, -0.05, 0.02])
    part, limits = summary.check_slice, summary.bound_rows(point)
    is_uncertain = (part.block.sampling_rates < 1) & (part.block.weights > 0)
    leverages = whitening.compute_leverages(part.block)
    probabilities = expit(part.evaluate_points([point])[0].margins)
    slopes = part.block.weights * np.abs(probabilities - expit(part.anchor_margins)) * np.sqrt(leverages)
    curvatures = part.block.weights * probabilities * (1 - probabilities) * leverages
    for values, limit in zip((slopes, curvatures, leverages), limits, strict=True):
        assert limit / 30 < values[is_uncertain].max() <= 1.001 * limit


@pytest.mark.parametrize("shape", [(600_000, 2), (700_000, 1)], ids=str)
def test_large_sample_needs_one_read_cold_and_warm(shape):
    driver = Driver(memory_share=0.4)
    for hour in range(2):
        shards = split_rows(*generate_rows(*shape, seed=hour, intercept=-1, strength=1 + hour / 10), 4)
        result = driver.run_retrain(shards)
        assert (result.read_count, result.model.convergence_check) == (1, "sampled")
        assert RoundKind.DETERMINANTAL in result.kinds and result.renewal
        assert_optimal(result, shards)


@pytest.mark.parametrize("layout", ["shuffled", "regional", "sorted-by-label", "skewed"])
def test_small_sample_needs_no_more_reads_than_streaming(layout):
    driver, streaming_driver = Driver(memory_share=1 / 16), Driver()
    for hour in range(2):
        shards = generate_hour(hour, shard_count=10, rows_per_shard=10_000, feature_count=10, layout=layout)
        result, streamed = driver.run_retrain(shards), streaming_driver.run_retrain(shards)
        assert 1 < result.read_count <= len(streamed.rounds) + bool(streamed.renewal)
        assert_optimal(result, shards)


def test_round_on_summaries_takes_no_step_of_rounding_errors():
    """The error of replaying such a step grows as the gap falls, and reaches 1e-9 at a gap of about 1e-18."""
    shards = split_rows(*generate_rows(80_000, 3, seed=0), 4)
    result = Driver(memory_share=0.1).run_retrain(shards)
    updates = [item.update for item in result.rounds if build_task(item.state).row_source is RowSource.SUMMARIES]
    assert [item.step.decision.length for item in updates if item.gap_estimate < 1e-13] == [0]
    assert result.read_count == 2
    assert_optimal(result, shards)


def run_gated_retrain(features, labels, shard_count, memory_share, score_ages=(0,)):
    """Return the result, and the gate's loss sums of its last round."""
    driver = Driver(memory_share=memory_share, snapshot_query=SnapshotQuery(1, list(score_ages), []))
    result = driver.run_retrain(split_rows(features, labels, shard_count))
    responses = result.rounds[-1].inputs.responses
    return result, combine_losses([item.contribution.snapshot_sums.losses for item in responses])


def test_gate_scores_every_click_if_clicks_are_rare():
    features, labels = generate_rows(1_000_000, 1, intercept=-7)
    result, sums = run_gated_retrain(features, labels, 4, 0.4)
    margins = features @ result.model.coefficients + result.model.intercept
    assert (result.read_count, result.model.convergence_check) == (1, "sampled")
    assert sums.snapshots[0][LossField.CLICK_WEIGHT] == labels.sum()
    expected_loss = np.logaddexp(0, margins * (1 - 2.0 * labels)).sum()
    assert sums.snapshots[0][LossField.LOSS] == pytest.approx(expected_loss, rel=0.003)


def test_files_are_read_if_the_gate_lacks_rows(monkeypatch):
    monkeypatch.setattr("detnewton.optimizer.summaries.gate_noise._SUFFICIENT_ROW_COUNT", 200_000)
    rows = generate_rows(700_000, 1, intercept=-1)
    judged, unjudged = (run_gated_retrain(*rows, 4, 0.4, ages)[0] for ages in ([0], []))
    assert (unjudged.read_count, unjudged.model.convergence_check) == (1, "sampled")
    assert (judged.read_count, judged.model.convergence_check) == (2, "exact")
    assert "release gate" in judged.rounds[-1].state.plan.reason


def test_gate_counts_the_copies_of_a_row_that_the_sample_lacks():
    features, labels = (np.tile(values.T, 7000).T for values in generate_rows(100, 1, intercept=-1))
    result, sums = run_gated_retrain(features, labels, 4, 0.4)
    distinct_count = sums.snapshots[0][LossField.CLICK_WEIGHT] - sums.duplicate_click_weight
    assert result.model.convergence_check == "sampled"
    assert distinct_count == pytest.approx(4 * labels[:100].sum()), "each of the 4 summaries has every distinct click"


def test_standard_errors_come_from_every_row():
    shards = split_rows(*generate_rows(100_000, 3), 2)
    model, expected = (Driver(memory_share=s).run_retrain(shards, standard_errors=True).model for s in (0.3, None))
    assert model.convergence_check == "exact"
    assert_allclose(model.standard_errors, expected.standard_errors, rtol=1e-3)


def test_summaries_that_are_lost_in_every_round_cost_only_their_reads(monkeypatch):
    select_chunks = SummarizingWorkers.select_chunks

    def lose_first_summary(workers, index, *arguments):
        workers._summaries.pop(0, None)
        return select_chunks(workers, index, *arguments)

    monkeypatch.setattr(SummarizingWorkers, "select_chunks", lose_first_summary)
    shards = split_rows(*generate_rows(100_000, 3), 4)
    result = Driver(memory_share=0.2).run_retrain(shards)
    assert not result.updates[-1].state.rejected_step_count
    assert_optimal(result, shards)


def test_bound_is_false_without_its_sampling_error(monkeypatch):
    """So the comparisons of the bound with the true gap can fail. First-order summaries have the larger errors."""
    monkeypatch.setattr("detnewton.optimizer.summaries.rows._MAX_SECOND_ORDER_DIMENSION", 0)
    features, labels = generate_rows(60_000, 1, intercept=-1)
    design, shards = np.column_stack([features, np.ones(len(labels))]), split_rows(features, labels, 2)

    def compute_loss(point):
        return np.logaddexp(0, design @ point * (1 - 2 * labels)).mean() + 1e-6 * point[0] ** 2 / 2

    def count_false_bounds():
        checks = [list_checks(Driver(memory_share=0.3, seed=seed).run_retrain(shards))[0] for seed in range(20)]
        assert all(bound < 1e-4 for _, bound in checks)
        return sum(compute_loss(point) / optimum - 1 > bound for point, bound in checks)

    optimum = compute_loss(Driver().run_retrain(shards).updates[-1].state.accepted.coefficients)
    assert count_false_bounds() == 0
    monkeypatch.setattr(sampling_error, "_LOG_INVERSE_PROBABILITY", 0.0)
    assert count_false_bounds() > 0
