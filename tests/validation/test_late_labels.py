"""The manual's recipe for conversions that are added to older hours."""

import json
import re
import tomllib
from pathlib import Path

import numpy as np
import pytest
from scipy.special import expit

from detnewton.client import Client
from detnewton.formats.settings import TrainingSettings
from testing.commands import run_command
from testing.retrains import retrain_hour
from testing.shards import write_columns
from testing.waiting import wait_until

ATTRIBUTION_HOURS = 3


def generate_hour(hour, age):
    """Return the columns as known `age` hours later, and the true probabilities. Expensive items convert later."""
    generator = np.random.default_rng(hour)
    x, is_expensive = generator.normal(size=40_000), generator.integers(0, 2, 40_000)
    probabilities = expit(x - 1.5 + 0.5 * is_expensive)
    delays = generator.binomial(ATTRIBUTION_HOURS, 0.2 + 0.5 * is_expensive)
    is_converted = (generator.random(40_000) < probabilities) & (delays <= age)
    is_click = generator.random(40_000) < expit(-x)
    return {"x": x, "is_expensive": is_expensive, "converted": is_converted, "label": is_click}, probabilities


def run_pipeline(root, current_hour):
    for hour in range(max(0, current_hour - ATTRIBUTION_HOURS), current_hour + 1):
        write_columns(root / f"hour-{hour}/part-0.parquet", generate_hour(hour, age := current_hour - hour)[0])
        (root / f"hour-{hour}" / ("_LABELS_FINAL" if age == ATTRIBUTION_HOURS else "_SUCCESS")).touch()


def read_recipe_options():
    manual = (Path(__file__).parents[2] / "docs/training.md").read_text()
    recipe = tomllib.loads(re.search(r"### Labels that arrive late.*?```toml(.*?)```", manual, re.DOTALL)[1])
    return [
        f"--set=models.conversion.{table}.{key}={json.dumps(value)}"
        for table, values in recipe["models"]["conversion"].items()
        for key, value in values.items()
    ]


def compute_calibrations(model):
    """Return the predicted over the true conversion rate, of cheap and of expensive items."""
    columns, probabilities = generate_hour(100, 0)
    groups = columns["is_expensive"]
    return np.bincount(groups, model.predict_proba(columns)) / np.bincount(groups, probabilities)


def test_the_recipe_publishes_the_true_conversion_rate(start_cluster, tmp_path):
    for hour in range(5):
        run_pipeline(root := tmp_path / "data", hour)
    options = *read_recipe_options(), "--set=models.conversion.schedule.interval_seconds=0.2"
    client = (cluster := start_cluster(root, "--workers=2", *options, replica_count=1)).client
    conversion_client = Client(cluster.urls, cluster.reader_token, model="conversion")

    def wait_for_publication(hour):
        def is_published():
            return any((s.snapshot, s.state) == (f"hour-{hour}", "published") for s in client.list_retrains())

        wait_until(is_published)
        model = conversion_client.get_model()
        assert [model.snapshot, *model.older_snapshots] == [f"hour-{older}" for older in range(hour, -1, -1)]
        assert compute_calibrations(model) == pytest.approx([1, 1], abs=0.025)

    wait_for_publication(1)
    for hour in (5, 6):
        run_pipeline(root, hour)
        wait_for_publication(hour - ATTRIBUTION_HOURS)
        assert retrain_hour(cluster, hour, window=4).state == "published"

    early_id = client.submit_retrain("hour-4", model="conversion")
    wait_until(lambda: "has no _LABELS_FINAL file yet" in client.get_retrain(early_id).reason)
    run_pipeline(root, 7)
    wait_for_publication(4)
    assert client.get_retrain(early_id).served_evaluation.calibration == pytest.approx(1, abs=0.025)

    status = retrain_hour(cluster, 7, model="unmarked", label="converted", features=["x", "is_expensive"])
    assert compute_calibrations(client.get_model(status.version)).max() < 0.6


def test_train_uses_only_snapshots_whose_labels_are_final(tmp_path):
    for hour in range(6):
        run_pipeline(root := tmp_path / "data", hour)
    (root / "hour-1/_LABELS_FINAL").unlink()
    options = "--label=converted", "--label-marker=_LABELS_FINAL", "--window=3", "--output", tmp_path / "model.json"

    refused = run_command("train", root / "hour-3", *options)
    assert refused.returncode != 0 and "its labels are not final" in refused.stderr
    assert run_command("train", root / "hour-2", *options).returncode == 0
    assert json.loads((tmp_path / "model.json").read_text())["older_snapshots"] == ["hour-0"]


@pytest.mark.parametrize("name", ["", "final.csv", "_a/b", "_key=value"])
def test_a_marker_that_could_be_data_is_refused(name):
    with pytest.raises(ValueError, match="label_marker must be"):
        TrainingSettings(label_marker=name)
