import math

import numpy as np
import pytest
from msgspec.structs import replace
from sklearn.metrics import log_loss, roc_auc_score

from detnewton.formats.codec import encode_value
from detnewton.formats.reports import RetrainState
from detnewton.legacy.gate_baseline import convert_checkpoint
from tests.training.datasets import assert_optimal, generate_hour, generate_rows
from tests.training.simulated_worker import WorkerSpec
from tests.training.simulation import Rows, Simulation, build_dataset, split_rows


@pytest.fixture
def simulation():
    simulation = Simulation()
    simulation.run_retrain(generate_hour())
    return simulation


def test_metrics_on_held_out_rows_match_scikit_learn(simulation):
    current, shards = simulation.published.model, generate_hour(1)
    is_held_out = np.arange(4000) % 5 == 0
    for rows in shards.values():
        rows.is_held_out = is_held_out
    result = simulation.run_retrain(shards, holdout_fraction=0.2)
    training, held_out = (
        {name: Rows(rows.features[mask], rows.labels[mask]) for name, rows in shards.items()}
        for mask in (~is_held_out, is_held_out)
    )
    assert_optimal(result, training)
    report, dataset = result.outcome.gate, build_dataset(held_out)
    assert (report.is_held_out, report.overall.row_count, len(report.sites)) == (True, 16_000, 5)
    for metrics, model in [(report.overall.candidate, result.model), (report.overall.current, current)]:
        probabilities = model.predict_proba(dataset.features)
        assert metrics.log_loss == pytest.approx(log_loss(dataset.labels, probabilities), rel=1e-6)
        assert metrics.calibration == pytest.approx(probabilities.sum() / dataset.labels.sum(), rel=1e-6)
        assert metrics.auc == pytest.approx(roc_auc_score(dataset.labels, probabilities), abs=2e-3)


def drop_clicks(rows):
    rows.labels = rows.labels * (np.arange(len(rows.labels)) % 3 == 0)


def drop_site_clicks(rows):
    rows.labels = rows.labels * (rows.site != "site-2")


def misalign_labels(rows):
    rows.labels = np.roll(rows.labels, 1)


def flip_labels(rows):
    rows.labels = 1 - rows.labels


@pytest.mark.parametrize(
    ("corrupt", "reason"),
    [
        (drop_clicks, "clicks are missing: the click rate of the snapshot"),
        (drop_site_clicks, "clicks are missing: the click rate of site 'site-2'"),
        (misalign_labels, "normalized entropy rose"),
        (flip_labels, "clicks are inflated"),
    ],
)
def test_a_corrupt_hour_is_rejected_and_the_next_is_published(simulation, corrupt, reason):
    shards = generate_hour(1)
    for rows in shards.values():
        corrupt(rows)
    outcome = simulation.run_retrain(shards).outcome
    assert outcome.state is RetrainState.REJECTED
    assert reason in outcome.reason
    assert simulation.run_retrain(generate_hour(2)).outcome.state is RetrainState.PUBLISHED


def test_a_model_that_is_worse_on_held_out_rows_is_rejected(simulation):
    outcome = simulation.run_retrain(generate_hour(1), l2=1e4).outcome
    assert outcome.state is RetrainState.REJECTED
    assert "for the model in service" in outcome.reason


@pytest.mark.parametrize("is_permanent", [False, True])
def test_after_an_override_the_next_hour_may_resemble_either_side_of_it(simulation, is_permanent):
    overridden = simulation.run_retrain(generate_hour(1, click_rate=0.003))
    assert overridden.outcome.state is RetrainState.REJECTED
    simulation.published = overridden.commits[-1]
    result = simulation.run_retrain(generate_hour(2, click_rate=0.003 if is_permanent else 0.03))
    assert result.outcome.state is RetrainState.PUBLISHED


@pytest.mark.parametrize("holdout_fraction", [0, 0.2])
@pytest.mark.parametrize("seed", range(3))
def test_a_small_hour_replaces_only_a_model_of_similar_volume(seed, holdout_fraction):
    def run_hour(simulation, hour, rows_per_shard):
        shards = generate_hour(hour, rows_per_shard=rows_per_shard, shard_count=10, feature_count=40, seed=seed)
        for rows in shards.values():
            rows.is_held_out = np.arange(rows_per_shard) < holdout_fraction * rows_per_shard
        return simulation.run_retrain(shards, holdout_fraction=holdout_fraction).outcome

    after_large, after_small = Simulation(should_verify=False), Simulation(should_verify=False)
    run_hour(after_large, 0, 20_000)
    run_hour(after_small, 0, 200)
    rejected = run_hour(after_large, 1, 200)
    assert rejected.state is RetrainState.REJECTED
    assert "times the clicks" in rejected.reason
    assert run_hour(after_small, 1, 200).state is RetrainState.PUBLISHED


def test_the_expected_loss_is_that_on_new_rows():
    shards = generate_hour(rows_per_shard=20_000, feature_count=60, click_rate=0.2)
    samples = {name: Rows(rows.features[:150], rows.labels[:150]) for name, rows in shards.items()}
    result, everything = Simulation().run_retrain(samples), build_dataset(shards)
    report, actual_loss = (
        result.outcome.gate,
        log_loss(everything.labels, result.model.predict_proba(everything.features)),
    )
    assert report.effective_sample_size == pytest.approx(3000)
    assert abs(report.expected_log_loss - actual_loss) < abs(report.overall.candidate.log_loss - actual_loss)
    assert report.expected_log_loss - report.overall.candidate.log_loss == pytest.approx(61 / 3000, rel=0.1)


def test_a_few_heavy_rows_count_as_a_small_hour(simulation):
    shards = generate_hour(1)
    for rows in shards.values():
        rows.weights = np.where(np.arange(len(rows.labels)) < 50, 1e4, 1.0)
    outcome = simulation.run_retrain(shards).outcome
    assert outcome.state is RetrainState.REJECTED
    assert outcome.gate.effective_sample_size == pytest.approx(1000, rel=0.05)


def run_sampled_hour(simulation, hour, rate, corrupt=lambda rows: None):
    shards, generator = {}, np.random.default_rng(hour)
    for name, rows in generate_hour(hour, rows_per_shard=20_000, feature_count=10).items():
        corrupt(rows)
        is_kept = (rows.labels > 0) | (generator.random(len(rows.labels)) < rate)
        offsets = np.full(is_kept.sum(), -math.log(rate))
        shards[name] = Rows(rows.features[is_kept], rows.labels[is_kept], None, offsets, rows.site)
    return simulation.run_retrain(shards, negative_sampling_rate=rate).outcome


def test_a_change_of_the_sampling_rate_rejects_only_a_corrupt_hour():
    simulation = Simulation(should_verify=False)
    for hour, rate in enumerate([1.0, 0.02, 1.0, 0.3, 0.02]):
        outcome = run_sampled_hour(simulation, hour, rate)
        assert outcome.state is RetrainState.PUBLISHED, outcome.reason
    assert "clicks are missing" in run_sampled_hour(simulation, 5, 0.1, drop_clicks).reason
    assert "normalized entropy rose" in run_sampled_hour(simulation, 5, 0.1, misalign_labels).reason


def test_the_end_of_heavy_sampling_is_not_taken_for_lost_information():
    simulation = Simulation(should_verify=False)
    for hour, rate in enumerate([0.002, 1.0]):
        features, labels = generate_rows(1_500_000, 2, seed=hour, intercept=-7, strength=0.8)
        is_kept = (labels > 0) | (np.random.default_rng(9).random(len(labels)) < rate)
        shards = split_rows(features[is_kept], labels[is_kept], 4)
        for rows in shards.values():
            rows.offsets = np.full(len(rows.labels), -math.log(rate))
        outcome = simulation.run_retrain(shards, negative_sampling_rate=rate).outcome
        assert outcome.state is RetrainState.PUBLISHED, outcome.reason


def test_a_checkpoint_of_format_version_1_still_supplies_the_baseline(simulation):
    baseline = {"click_rate": 0.2, "site_click_rates": {}, "normalized_entropy": 0.9}
    checkpoint = {"format_version": 1, "settings": {"negative_sampling_rate": 0.5}, "gate_baseline": baseline}
    simulation.blobs["old"] = encode_value(checkpoint)
    converted = convert_checkpoint(simulation.blobs["old"])
    simulation.published = replace(simulation.published, checkpoint_digest="old", baseline=converted.encode_blob())
    shards = generate_hour(1)
    for rows in shards.values():
        drop_clicks(rows)
    assert converted.traffic[0].click_rate == pytest.approx((1 / 9, 1 / 9))
    assert "clicks are missing" in simulation.run_retrain(shards).outcome.reason


def test_sites_that_share_their_files_are_not_compared_with_the_last_hour():
    simulation, workers = Simulation(), [WorkerSpec("east", "east"), WorkerSpec("west", "west")]
    simulation.list_files = lambda spec, age: (list(simulation._site_files[age, "site-0"].values()), False)
    for hour, click_rates in enumerate([(0.3, 0.05), (0.05, 0.3)]):
        hours = [generate_hour(hour, shard_count=1, feature_count=5, click_rate=rate) for rate in click_rates]
        files = {f"part-{index}": next(iter(shards.values())) for index, shards in enumerate(hours)}
        outcome = simulation.run_retrain(files, workers=workers).outcome
        assert (outcome.state, len(outcome.gate.sites)) == (RetrainState.PUBLISHED, 2), outcome.reason


@pytest.mark.parametrize("corrupt", [drop_clicks, drop_site_clicks])
def test_a_window_does_not_dilute_missing_clicks(corrupt):
    simulation, hours = Simulation(), [generate_hour(hour, shard_count=10, feature_count=5) for hour in range(6)]
    assert simulation.run_retrain(hours[4], older=hours[3::-1]).outcome.state is RetrainState.PUBLISHED
    for rows in hours[5].values():
        corrupt(rows)
    outcome = simulation.run_retrain(hours[5], older=hours[4:0:-1]).outcome
    assert (outcome.state, outcome.reason[:18]) == (RetrainState.REJECTED, "clicks are missing")


def test_the_held_out_log_loss_counts_an_extreme_row_in_full():
    shards = generate_hour(feature_count=5)
    for rows in shards.values():
        rows.is_held_out = np.arange(4000) % 5 == 0
    rows.features[[0, 5], 0], rows.labels[[0, 5]] = [1e7, -1e7], 0
    result = Simulation().run_retrain(shards, holdout_fraction=0.2)
    dataset = build_dataset({name: Rows(item.features[::5], item.labels[::5]) for name, item in shards.items()})
    margins = result.model.compute_margins(dataset.features)
    expected_loss = np.mean(np.logaddexp(0, margins) - dataset.labels * margins)
    assert expected_loss > 1
    assert result.outcome.gate.overall.candidate.log_loss == pytest.approx(expected_loss, rel=1e-5)
