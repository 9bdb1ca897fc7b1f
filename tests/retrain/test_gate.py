import numpy as np
import pytest
from sklearn.metrics import log_loss, roc_auc_score

from detnewton.formats.reports import RetrainState
from tests.retrain.datasets import assert_optimal, generate_hour
from tests.retrain.simulation import Rows, Simulation, build_dataset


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
