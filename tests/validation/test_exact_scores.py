"""The gate's log-loss of the model in service is the one that `Model` computes from the same rows."""

import numpy as np
import pytest

from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.validation.baseline import build_unknown_baseline
from detnewton.validation.served_model import build_served_model
from testing.retrains import retrain_hour
from tests.validation.campaign_hours import count_read_bytes, generate_columns, write_hour
from tests.validation.site_hours import build_hour
from tests.validation.trainer import Trainer

SERVED_SETTINGS = {"features": ["x", "price", "campaign"], "categorical": ["campaign"], "offset": "prior"}
CHANGED_SETTINGS = [
    SERVED_SETTINGS,
    SERVED_SETTINGS | {"features": ["x", "campaign"]},
    SERVED_SETTINGS | {"offset": "noise"},
    SERVED_SETTINGS | {"features": ["x", "prior", "campaign"], "offset": "price"},
    {"features": ["x", "price", "campaign"], "offset": "prior"},
    {"features": ["x"]},
]


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    return start_cluster(tmp_path / "data", "--workers=1", replica_count=1)


def check_served_loss(status, model, columns):
    margins = model.compute_margins(columns)
    expected = np.mean(np.logaddexp(0, margins) - columns["label"] * margins)
    assert status.gate and status.gate.overall.current.log_loss == pytest.approx(expected, rel=1e-5), status.reason


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_changed_columns_offsets_and_categories_are_scored_exactly(cluster, suffix):
    write_hour(cluster, 0, generate_columns(0, 20_000), suffix)
    write_hour(cluster, 1, columns := generate_columns(1, 1000), suffix)
    model = cluster.client.get_model(retrain_hour(cluster, 0, **SERVED_SETTINGS).version)
    for settings in CHANGED_SETTINGS:
        status = retrain_hour(cluster, 1, publish=False, **settings)
        assert len(cluster.client.get_model(status.version).feature_names) < len(model.feature_names)
        check_served_loss(status, model, columns)


@pytest.mark.parametrize("cell", [None, np.nan, np.inf, "unknown"], ids=["absent", "missing", "infinite", "text"])
def test_the_training_mean_replaces_an_absent_or_invalid_column(cluster, cell):
    write_hour(cluster, 0, training_columns := generate_columns(0, 5000))
    columns = generate_columns(1, 5000)
    del columns["price"]
    write_hour(cluster, 1, columns | ({} if cell is None else {"price": [cell] * 5000}))
    model = cluster.client.get_model(retrain_hour(cluster, 0, features=["x", "price"]).version)
    status = retrain_hour(cluster, 1, features=["x"])
    check_served_loss(status, model, columns | {"price": np.full(5000, training_columns["price"].mean())})
    assert status.state == "published", status.reason


def test_missing_cells_are_scored_by_the_indicator_of_the_model_in_service(cluster):
    for hour in range(2):
        columns = generate_columns(hour, 5000)
        columns["price"][::7] = np.nan
        write_hour(cluster, hour, columns)
    model = cluster.client.get_model(retrain_hour(cluster, 0, missing="indicator").version)
    for excluded in ("noise", "price"):
        status = retrain_hour(cluster, 1, publish=False, missing="indicator", exclude=[excluded])
        check_served_loss(status, model, columns)


def test_the_hour_after_a_change_reuses_the_cached_rows_without_their_corrections(cluster):
    hours = [generate_columns(hour, 5000) for hour in range(3)]
    for hour, columns in enumerate(hours):
        write_hour(cluster, hour, columns)
    first = retrain_hour(cluster, 0, features=["x", "prior"])
    changed = retrain_hour(cluster, 1, features=["x"], window=2)
    cluster.client.override_gate(changed.id)
    model, status = cluster.client.get_model(), retrain_hour(cluster, 2, features=["x"], window=3)
    check_served_loss(status, model, {name: np.concatenate([item[name] for item in hours]) for name in hours[0]})
    assert 0 < count_read_bytes(cluster.client, status) < count_read_bytes(cluster.client, first)


def test_only_an_absent_column_needs_a_stored_mean():
    model = Trainer().run_retrain([build_hour(0)]).model
    arguments = (
        model,
        build_unknown_baseline(model).served,
        RetrainSpec(snapshot="hour-1", manifest=[], settings=TrainingSettings()),
    )
    unchanged = build_served_model(*arguments, model.feature_names, None, ())
    assert (unchanged.model.coefficients, unchanged.corrections) == (model.coefficients, ())
    assert not build_served_model(*arguments, ["new"], None, model.feature_names).change.has_unknown_mean
    assert build_served_model(*arguments, ["new"], None, ()).change.has_unknown_mean
