"""The hour in which the settings drop an offset that corrected for sampled non-clicks."""

import numpy as np
import pytest
from scipy.special import expit

from testing.retrains import publish_retrain, run_retrain
from tests.validation.campaign_hours import write_hour


def generate_columns(seed, sampling_rate=1.0, click_share=1.0):
    generator = np.random.default_rng(seed)
    x, flag = generator.normal(size=150_000), 1 * (generator.random(150_000) < 0.3)
    labels = generator.random(len(x)) < click_share * expit(1.2 * x + 0.5 * flag - 4.5)
    is_kept = labels | (generator.random(len(x)) < sampling_rate)
    return {"x": x[is_kept], "flag": flag[is_kept], "label": 1 * labels[is_kept]}


def add_offset(columns, value):
    return columns | {"correction": np.full(len(columns["x"]), value)}


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    return start_cluster(tmp_path / "data", "--workers=1", replica_count=1)


@pytest.mark.parametrize("sampling_rate", [0.25, 0.02])
def test_only_healthy_hours_pass_after_a_sampling_offset_is_dropped(cluster, sampling_rate):
    write_hour(cluster, 0, add_offset(generate_columns(0, sampling_rate), -np.log(sampling_rate)))
    publish_retrain(cluster.client, "hour-0", offset="correction")
    for click_share in 1, 0.4:
        whole, sampled = generate_columns(1, 1, click_share), generate_columns(1, sampling_rate, click_share)
        weights = np.where(sampled["label"], 1, 1 / sampling_rate)
        changes = [
            (whole, {}),
            (add_offset(whole, 0.0), {"exclude": ["correction"]}),
            (sampled, {"negative_sampling_rate": sampling_rate}),
            (sampled | {"w": weights}, {"weight": "w"}),
        ]
        for hour, (columns, settings) in enumerate(changes, 1 if click_share == 1 else 5):
            write_hour(cluster, hour, columns)
            violations = run_retrain(cluster.client, f"hour-{hour}", publish=False, **settings).gate.violations
            assert ["clicks are missing" in item for item in violations] == [True] * (click_share < 1), (
                hour,
                violations,
            )


@pytest.mark.parametrize("offset", [-3.0, 3.0])
def test_dropping_another_offset_does_not_excuse_lost_clicks(cluster, offset):
    write_hour(cluster, 0, add_offset(generate_columns(0), offset))
    write_hour(cluster, 1, generate_columns(1, click_share=0.3))
    publish_retrain(cluster.client, "hour-0", offset="correction")
    assert "clicks are missing" in run_retrain(cluster.client, "hour-1").reason
