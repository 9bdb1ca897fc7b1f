"""The gate on impressions that are aggregated to click rates."""

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from testing.known_issues import check_expectation, expect_known_issue
from testing.retrains import retrain_hour
from tests.validation.campaign_hours import write_hour

COLUMN_NAMES = ["advertiser", "publisher"]


def generate_impressions(hour, row_count=300_000, category_count=100):
    generator, frequencies = np.random.default_rng(hour), np.arange(1, category_count + 1) ** -1.1
    categories = generator.choice(category_count, (row_count, 2), p=frequencies / frequencies.sum())
    labels = generator.random(row_count) < expit(0.5 * np.sin(categories).sum(axis=1) - 3)
    return pd.DataFrame(categories, columns=COLUMN_NAMES).assign(label=1.0 * labels, impressions=1)


@pytest.mark.parametrize(
    "is_aggregated", [False, pytest.param(True, marks=expect_known_issue("a group counts as two weighted rows"))]
)
def test_a_healthy_hour_is_published(start_cluster, tmp_path, is_aggregated):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--workers=1", "--weight=impressions", replica_count=1)
    for hour in range(2):
        frame = generate_impressions(hour)
        if is_aggregated:
            frame = frame.groupby(COLUMN_NAMES).label.agg(label="mean", impressions="size").reset_index()
        write_hour(cluster, hour, frame)

    assert retrain_hour(cluster, 0, categorical=COLUMN_NAMES).state == "published"
    status = retrain_hour(cluster, 1, categorical=COLUMN_NAMES)
    assert status.gate is not None
    check_expectation(status.state == "published", status.reason)
