"""A row with a click rate equals a click and a non-click that share its weight, or the impressions that it counts."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_allclose
from scipy.special import expit
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import log_loss, roc_auc_score

from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.statistics.loss_sums import combine_losses
from detnewton.optimizer.statistics.snapshot_sums import SnapshotQuery
from testing.commands import run_command
from testing.loading import load_shard
from tests.datasets.rows import encode_table, train_model, write_files
from tests.optimizer.datasets import assert_optimal, split_rows
from tests.optimizer.driver import Driver, Shard


def generate_rates(row_count, seed=0, intercept=-3.0, strength=0.7, max_impressions=200):
    generator = np.random.default_rng(seed)
    features, impressions = generator.normal(size=(row_count, 2)), generator.integers(1, max_impressions, row_count)
    clicks = generator.binomial(impressions, expit(intercept + features @ [strength, -strength / 2]))
    return features, clicks / impressions, impressions.astype(float)


def expand_rates(features, rates, impressions):
    weights = np.concatenate([rates * impressions, (1 - rates) * impressions])
    return Shard(np.vstack([features] * 2), np.repeat([1, 0], len(rates)), weights)


def build_table(features, rates, impressions):
    return pa.table({"a": features[:, 0], "b": features[:, 1], "label": rates, "n": impressions})


@pytest.mark.parametrize(
    ("options", "shift"),
    [({}, 0), ({"strength": 30}, 0), ({"intercept": -14, "max_impressions": 10**8}, 0), ({"intercept": 5}, 1e9)],
)
def test_stated_gap_bound_holds(options, shift):
    features, rates, impressions = generate_rates(4000, **options)
    features[:, 0] += shift
    result = Driver().run_retrain(split_rows(features, rates, 4, impressions))
    assert_optimal(result, [expand_rates(features, rates, impressions)])


def test_summaries_converge_in_one_read():
    features, rates, impressions = generate_rates(300_000)
    result = Driver(memory_share=0.4).run_retrain(split_rows(features, rates, 2, impressions))
    assert (result.read_count, result.model.convergence_check) == (1, "sampled")
    assert_optimal(result, [expand_rates(features, rates, impressions)])


@pytest.mark.parametrize("settings", [{"standard_errors": True}, {"l1": 0.02}])
@pytest.mark.parametrize("are_counts", [False, True])
def test_model_and_gate_sums_equal_those_of_the_expanded_rows(settings, are_counts):
    def compute_values(shard):
        result = Driver(snapshot_query=SnapshotQuery(1, [0], [])).run_retrain([shard], **settings)
        sums = result.rounds[-1].inputs.responses[0].contribution.snapshot_sums
        losses, rows = combine_losses([sums.losses]), build_split_rows(shard.features, shard.labels, shard.weights)
        values = losses.snapshots[0], sums.scores[0].squared_weight_sums, losses.histograms.reshape(2, -1).sum(axis=1)
        errors = json.loads(result.model.encode_json()).get("standard_errors") or []
        squares = [] if are_counts else rows.squared_weight_sum
        return np.hstack([*values, squares, rows.moments.click_means, result.model.coefficients, errors])

    features, rates, impressions = generate_rates(3000, max_impressions=40 if are_counts else 200)
    weights = impressions if are_counts else 1.5 * impressions
    expanded = expand_rates(features, rates, weights)
    if are_counts:
        rows = np.repeat(np.arange(6000), np.round(expanded.weights).astype(int))
        expanded = Shard(expanded.features[rows], expanded.labels[rows], np.ones(len(rows)))
    assert_allclose(compute_values(Shard(features, rates, weights)), compute_values(expanded), rtol=1e-3)


def test_id_model_and_its_metrics_agree_with_scikit_learn(tmp_path):
    features, rates, impressions = generate_rates(2000)
    ads = np.digitize(features[:, 0], np.linspace(-2, 2, 19))
    pq.write_table(table := pa.table({"ad": ads, "label": rates, "n": impressions}), path := tmp_path / "a.parquet")
    model = train_model(tmp_path, path, "--weight", "n", "--ids", "ad", "--id-l2", 1e-4)
    rows = expand_rates(np.eye(20)[ads], rates, impressions)
    expected = LogisticRegression(C=1e4 / impressions.sum(), solver="newton-cholesky", tol=1e-12)
    expected.fit(rows.features, rows.labels, rows.weights)
    margins = np.tile(model.compute_margins(table), 2)
    assert_allclose(margins, expected.decision_function(rows.features), atol=0.01)
    metrics = json.loads(run_command("evaluate", tmp_path / "model.json", path, "--weight", "n", "--json").stdout)
    assert metrics["log_loss"] == pytest.approx(log_loss(rows.labels, expit(margins), sample_weight=rows.weights))
    assert metrics["auc"] == pytest.approx(roc_auc_score(rows.labels, margins, sample_weight=rows.weights))
    assert metrics["click_rate"] == pytest.approx(np.average(rates, weights=impressions))


@pytest.mark.parametrize("row_count", [3000, 100])
def test_gate_publishes_healthy_hours_and_rejects_lost_or_shuffled_clicks(tmp_path, start_cluster, row_count):
    (root := tmp_path / "root").mkdir()
    client, states = start_cluster(root, "--workers=1", replica_count=1).client, []
    for hour, change in enumerate([np.copy, np.copy, lambda rates: rates / 3, np.flip, np.copy]):
        features, rates, impressions = generate_rates(row_count, hour, max_impressions=10_000)
        content = encode_table(build_table(features, change(rates), impressions))
        write_files(root / f"hour-{hour}", {"a.parquet": content, "_SUCCESS": b""})
        *_, status = client.follow_retrain(client.submit_retrain(f"hour-{hour}", weight="n"), timeout_seconds=60)
        states.append(status.state)
    assert states == ["published", "published", "rejected", "rejected", "published"]


@pytest.mark.parametrize(
    ("labels", "weight", "expected"),
    [
        ([0, 0.5], None, "got 0.5; .* as --weight"),
        ([0.5, 3], "n", "row 2: .* got 3.0; .* click rate in"),
        ([0.5, -0.5], "n", "got -0.5"),
        ([0.5, -1], "n", "both 0 and -1"),
    ],
)
def test_invalid_rates_are_refused(tmp_path, labels, weight, expected):
    pq.write_table(pa.table({"a": [1, 2], "label": labels, "n": [4, 4]}), tmp_path / "shard.parquet")
    with pytest.raises(InputError, match=expected):
        load_shard(tmp_path, settings=DataSettings(weight=weight))
