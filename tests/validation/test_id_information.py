"""The gate on id models whose ids are shuffled, renumbered, or seen in far fewer rows."""

import numpy as np
import pytest
from scipy.special import expit

from testing.known_issues import check_expectation, expect_known_issue
from testing.retrains import retrain_hour
from tests.validation.campaign_hours import write_hour


def generate_columns(seed, row_count=60_000):
    generator = np.random.default_rng(seed)
    x, (ads, users) = generator.normal(size=row_count), generator.integers(0, [[300], [10**5]], (2, row_count))
    return {"x": x, "ad": ads, "user": users, "label": (generator.random(row_count) < expit(x + np.cos(ads) - 2)) * 1}


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--workers=2", "--relays=1", "--ids=ad,user", replica_count=1)
    write_hour(cluster, 0, generate_columns(0))
    retrain_hour(cluster, 0)
    return cluster


def test_shuffled_ids_are_unfit_but_renumbered_or_irrelevant_ones_are_not(cluster):
    for hour, name in enumerate(["user", "ad", "ad", "user"], 1):
        np.random.default_rng(0).shuffle((columns := generate_columns(hour))[name])
        write_hour(cluster, hour, columns)
    write_hour(cluster, 5, (columns := generate_columns(5)) | {"ad": columns["ad"] * 7 % 300})

    assert retrain_hour(cluster, 1).state == "published"
    assert "the ids of 'ad' no longer predict the clicks" in retrain_hour(cluster, 2).reason
    window = retrain_hour(cluster, 4, window=3)
    assert (window.state, set(window.skipped_snapshots)) == ("published", {"hour-2", "hour-3"})
    assert retrain_hour(cluster, 5).state == "published"


CANCELLED_GAIN = expect_known_issue("the older snapshots' effects cancel the candidate's gain")


@pytest.mark.parametrize("window", [2, pytest.param(4, marks=CANCELLED_GAIN)])
def test_renumbered_ids_are_fit_in_a_window(cluster, window):
    for hour in range(1, window - 1):
        write_hour(cluster, hour, generate_columns(hour))
    write_hour(cluster, window - 1, (columns := generate_columns(5)) | {"ad": columns["ad"] * 7 % 300})
    status = retrain_hour(cluster, window - 1, window=window)
    assert status.state in ("published", "rejected"), status.reason
    check_expectation(status.state == "published", status.reason)


def test_ads_that_are_shuffled_within_their_advertiser_are_unfit(cluster):
    for hour in 1, 2:
        generator = np.random.default_rng(hour)
        advertisers, (ads, other_ads) = generator.integers(20, size=60_000), generator.integers(15, size=(2, 60_000))
        labels = generator.random(60_000) < expit(np.sin(advertisers) + 0.8 * np.cos(15 * advertisers + ads) - 2)
        ads = 15 * advertisers + (ads if hour == 1 else other_ads)
        write_hour(cluster, hour, {"ad": ads, "advertiser": advertisers, "label": 1 * labels})
        status = retrain_hour(cluster, hour, model="nested", ids=["ad", "advertiser"])
    assert "the ids of 'ad' no longer predict the clicks" in status.reason


def test_a_campaign_with_a_large_effect_may_end_in_a_first_window(cluster):
    generator = np.random.default_rng(1)
    effects = np.append(1.5, generator.normal(0, 0.15, 199))
    for hour in 1, 2:
        ads = generator.integers(1, 200, 60_000) * (generator.random(60_000) > 0.15 * (hour == 1))
        labels = generator.random(60_000) < expit((x := generator.normal(size=60_000)) + effects[ads] - 2)
        write_hour(cluster, hour, {"x": x, "ad": ads, "label": 1 * labels})
    status = retrain_hour(cluster, 2, model="first", ids=["ad"], window=2)
    assert (status.state, status.skipped_snapshots) == ("published", {}), status.reason


@pytest.mark.parametrize("renumbered_hour", [1, 3])
def test_a_first_window_accepts_renumbered_ids(cluster, renumbered_hour):
    for hour in 1, 2, 3:
        columns = generate_columns(hour)
        if hour == renumbered_hour:
            columns["ad"] = columns["ad"] * 7 % 300
        write_hour(cluster, hour, columns)
    status = retrain_hour(cluster, 3, window=3, model="first")
    assert (status.state, status.skipped_snapshots) == ("published", {}), status.reason


@expect_known_issue("the check of shuffled ids needs a model in service")
def test_a_first_window_is_rejected_if_its_newest_hour_has_shuffled_ids(cluster):
    for hour in 1, 2, 3:
        columns = generate_columns(hour)
        write_hour(cluster, hour, columns | {"ad": np.roll(columns["ad"], int(hour == 3))})
    status = retrain_hour(cluster, 3, window=3, model="first")
    assert status.state in ("published", "rejected") and not status.skipped_snapshots, status.reason
    check_expectation(status.state == "rejected", status.reason)


@expect_known_issue("the noisy loss of a small hour excuses a third of the optimism")
def test_the_expected_loss_of_a_small_hour_includes_its_shrunken_ids(cluster):
    write_hour(cluster, 1, generate_columns(1, 3000))
    status, rows = retrain_hour(cluster, 1), generate_columns(2)

    margins = [cluster.client.get_model(version).compute_margins(rows) for version in (status.version, "published")]
    loss, served_loss = np.logaddexp(0, margins * (1 - 2 * rows["label"])).mean(axis=1)
    expected_ratio = status.gate.expected_log_loss / status.gate.overall.current.log_loss
    assert status.state == "rejected"
    check_expectation(expected_ratio - 1 == pytest.approx(loss / served_loss - 1, rel=0.35), expected_ratio)


@pytest.mark.parametrize("drift", [0.7, 0.55])
def test_a_smaller_hour_of_drifting_ids_passes_if_its_model_is_better(start_cluster, tmp_path, drift):
    def draw_columns(row_count, effects):
        ads = generator.integers(len(effects), size=row_count)
        return {"ad": ads, "label": 1 * (generator.random(row_count) < expit(effects[ads] - 2))}

    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--workers=1", "--ids=ad", "--id-l2=5e-4", replica_count=1)
    generator = np.random.default_rng(0)
    effects, changes = generator.normal(0, 0.8, (2, 300))
    write_hour(cluster, 0, draw_columns(40_000, effects))
    write_hour(cluster, 1, draw_columns(6000, effects := np.sqrt(1 - drift**2) * effects + drift * changes))
    served, status, rows = retrain_hour(cluster, 0), retrain_hour(cluster, 1), draw_columns(200_000, effects)

    margins = [cluster.client.get_model(item.version).compute_margins(rows) for item in (status, served)]
    loss, served_loss = np.logaddexp(0, margins * (1 - 2 * rows["label"])).mean(axis=1)
    assert loss < served_loss
    check_expectation(status.state == "published", status.reason)
