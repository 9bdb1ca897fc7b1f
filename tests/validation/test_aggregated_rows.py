"""Impressions that are aggregated to click rates get the verdicts and the `id_l2` of the same ones as single rows."""

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from detnewton.numerics.split_rows import build_split_rows
from detnewton.optimizer.statistics.row_sample import sample_rows
from testing.retrains import publish_retrain, run_retrain
from tests.datasets.rows import train_model
from tests.validation.campaign_hours import write_hour
from tests.validation.trainer import Hour, Trainer

COLUMN_NAMES = ["advertiser", "publisher"]
ROW_COUNT = 300_000


def generate_impressions(hour, row_count=ROW_COUNT, category_count=100):
    generator, frequencies = np.random.default_rng(hour), np.arange(1, category_count + 1) ** -1.1
    categories = generator.choice(category_count, (row_count, 2), p=frequencies / frequencies.sum())
    labels = generator.random(row_count) < expit(0.5 * np.sin(categories).sum(axis=1) - 3)
    return pd.DataFrame(categories, columns=COLUMN_NAMES).assign(label=1.0 * labels, impressions=1)


def aggregate_impressions(frame):
    """The first 300 rows, which `write_hour` gives a file of their own, have many impressions and no click."""
    frame = frame.groupby(COLUMN_NAMES).label.agg(label="mean", impressions="size").reset_index()
    return frame.sort_values(["label", "impressions"], ascending=[True, False], ignore_index=True)


@pytest.mark.parametrize("is_aggregated", [False, True])
@pytest.mark.parametrize(
    "settings",
    [{"categorical": COLUMN_NAMES}, {"ids": COLUMN_NAMES}, {"categorical": COLUMN_NAMES, "holdout_fraction": 0.05}],
    ids=["categories", "ids", "holdout"],
)
def test_only_a_healthy_hour_passes(start_cluster, tmp_path, is_aggregated, settings):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--workers=1", "--weight=impressions", replica_count=1)
    frames = {name: generate_impressions(hour) for hour, name in enumerate(["served", "healthy", "shuffled", "lost"])}
    frames["shuffled"]["label"] = np.roll(frames["shuffled"].label, 1)
    frames["lost"]["label"] *= np.arange(ROW_COUNT) % 3 == 0
    frames["small"] = generate_impressions(4, 2000)
    for hour, frame in enumerate(frames.values()):
        write_hour(cluster, hour, aggregate_impressions(frame) if is_aggregated else frame)

    publish_retrain(cluster.client, "hour-0", **settings)
    for hour, name in list(enumerate(frames))[1:]:
        gate = run_retrain(cluster.client, f"hour-{hour}", publish=False, **settings).gate
        assert bool(gate.violations) == (name != "healthy"), (name, gate.violations)


def test_default_id_l2_counts_impressions(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", "--workers=2", "--weight=impressions", replica_count=1)
    write_hour(cluster, 0, generate_impressions(0))
    write_hour(cluster, 1, aggregate_impressions(generate_impressions(1)))

    publish_retrain(cluster.client, "hour-1", ids=COLUMN_NAMES, window=2, half_life=1)
    effective_count = (1.5 * ROW_COUNT) ** 2 / (1.25 * ROW_COUNT)
    assert cluster.client.get_model("published").ids.l2 == pytest.approx(30 / effective_count)
    model = train_model(tmp_path, tmp_path / "data/hour-1", "--weight", "impressions", "--ids", ",".join(COLUMN_NAMES))
    assert model.ids.l2 == pytest.approx(30 / ROW_COUNT)


def generate_ad_rates(min_count, max_count):
    generator = np.random.default_rng(0)
    ads, counts = generator.integers(100, size=2000), generator.integers(min_count, max_count, 2000)
    return pd.DataFrame({"ad": ads, "impressions": 1.0 * counts, "label": generator.binomial(counts, 0.2) / counts})


def train_default_id_l2(directory, *frames):
    for index, frame in enumerate(frames):
        (directory / f"data/shard-{index}").mkdir(parents=True)
        frame.to_parquet(directory / f"data/shard-{index}/part.parquet", index=False)
    return train_model(directory, directory / "data", "--weight", "impressions", "--ids", "ad").ids.l2


def test_default_id_l2_is_independent_of_the_division_into_files(tmp_path):
    frame = generate_ad_rates(1, 12)
    frame["impressions"] = (37.3 * frame.impressions).round()
    is_moved = frame.label.isin([0, 0.5])
    expected = train_default_id_l2(tmp_path / "one", frame)
    assert train_default_id_l2(tmp_path / "two", frame[~is_moved], frame[is_moved]) == pytest.approx(expected)


def test_one_rate_with_fractional_clicks_does_not_change_the_default_id_l2(tmp_path):
    frame = generate_ad_rates(100, 401)
    frame.loc[0, ["impressions", "label"]] = 400, 1 / 3
    assert train_default_id_l2(tmp_path, frame) == pytest.approx(30 / frame.impressions.sum())


@pytest.mark.parametrize(
    ("labels", "weights", "expected"),
    [
        ([0.333, 0, 1], [3, 50, 1], True),
        ([0, 0, 1], [3, 50, 1], False),
        ([0.5, 0, 1], [4, 2.5, 1], False),
        ([0.02, 0.5, 1], [10, 10, 1], False),
        ([0.333, 0, 1], [300, 5000, 100], False),
    ],
    ids=["rounded rate", "sample weights", "fractional weight", "soft labels", "scaled counts"],
)
def test_only_integer_weights_of_possible_rates_count_impressions(labels, weights, expected):
    rows = build_split_rows(np.eye(3), np.array(labels, float), np.array(weights, float))
    assert rows.has_impression_counts == expected


def test_scored_sample_keeps_the_rows_with_most_impressions():
    frame = aggregate_impressions(generate_impressions(0))
    (part,) = build_split_rows(
        frame[COLUMN_NAMES].to_numpy(float), frame.label.values, 1.0 * frame.impressions.values
    ).slices
    rows, multiplicities = sample_rows(part.block, 8)
    assert len(rows) < len(frame) / 4
    assert frame.impressions.nlargest(20).index.isin(rows).all()
    assert frame.impressions.values[rows] @ multiplicities == pytest.approx(ROW_COUNT, rel=0.05)


@pytest.mark.parametrize(
    ("small_row_count", "deviation", "factor"), [(45, 0.5, 1), (130, 0.8, 1), (200, 0.0, 100), (200, 0.0, 37.3)]
)
def test_a_truncated_hour_of_dependent_impressions_is_rejected(small_row_count, deviation, factor):
    """A row's impressions share a residual of `deviation`, or its count is that of a sample times `factor`."""
    trainer, generator = Trainer(weight="weight"), np.random.default_rng(1)
    for number, row_count in enumerate([6000, 6000, 3000, small_row_count]):
        features, residuals = generator.normal(size=(30, row_count)), generator.normal(-2.5, deviation, row_count)
        counts = generator.integers(*((2000, 20_000) if factor == 1 else (2, 20)), row_count)
        rates = generator.binomial(counts, expit(0.1 * features.sum(axis=0) + residuals)) / counts
        columns = {f"x{index}": values for index, values in enumerate(features)}
        columns |= {"label": rates, "weight": np.round(1.0 * factor * counts)}
        assert bool(trainer.run_retrain([Hour(number, {"site": columns})]).violations) == (number == 3), number


def generate_rates(generator, features, deviation, intercept=-2.5, max_count=20_000):
    """Return the columns, and each row's true click probability."""
    counts = generator.integers(max_count // 10, max_count, len(features))
    probabilities = expit(0.1 * features.sum(axis=1) + generator.normal(intercept, deviation, len(features)))
    columns = {f"x{index:02}": values for index, values in enumerate(features.T)}
    return columns | {
        "weight": 1.0 * counts,
        "label": generator.binomial(counts, probabilities) / counts,
    }, probabilities


def compute_loss_ratio(model, served_model, columns, probabilities):
    margins = np.array([item.compute_margins(columns) for item in (model, served_model)])
    loss, served_loss = (np.logaddexp(0, margins) - probabilities * margins).mean(axis=1)
    return loss / served_loss


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("row_count", "copy_count", "deviation", "intercept", "max_count", "is_harmful"),
    [
        (52, 1, 0.5, -2.5, 20_000, True),
        (52, 1, 0.0, -2.5, 20_000, False),
        (60, 8, 0.5, -2.5, 20_000, True),
        (100, 5, 0.0, -2.5, 20, True),
        (500, 5, 0.5, -2.5, 20_000, False),
        (300, 1, 0.3, -2.5, 20_000, False),
        (100, 1, 0.2, -1.8, 20_000, False),
    ],
    ids=["truncated", "exact", "copied", "copied small counts", "all copied", "night", "sale at night"],
)
def test_an_hour_of_fewer_distinct_rows_is_rejected_only_if_its_model_is_worse(
    seed, row_count, copy_count, deviation, intercept, max_count, is_harmful
):
    trainer, generator = Trainer(weight="weight"), np.random.default_rng(seed)
    served_columns = generate_rates(generator, generator.normal(size=(500, 30)), deviation, max_count=max_count)[0]
    served = trainer.run_retrain([Hour(0, {"site": served_columns})])
    (columns, _), (fresh_columns, probabilities) = (
        generate_rates(generator, generator.normal(size=(count, 30)), deviation, intercept, max_count)
        for count in (row_count, 20_000)
    )
    result = trainer.run_retrain([Hour(1, {"site": {k: np.tile(v, copy_count) for k, v in columns.items()}})])

    assert (compute_loss_ratio(result.model, served.model, fresh_columns, probabilities) > 1.01) == is_harmful
    assert bool(result.violations) == is_harmful, result.violations


def test_a_table_with_one_row_for_each_category_may_lose_categories_and_drift():
    trainer, generator = Trainer(weight="weight"), np.random.default_rng(0)
    for number, row_count in enumerate([40, 20]):
        columns = generate_rates(generator, np.eye(40)[:row_count, 1:], 0.2)[0]
        assert not trainer.run_retrain([Hour(number, {"site": columns})]).violations


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("is_table", [False, True], ids=["dense", "categories"])
def test_a_smaller_hour_of_click_rates_is_published_after_drift(is_table, seed):
    trainer, generator = Trainer(weight="weight"), np.random.default_rng(seed)
    if is_table:
        old, new = np.tile(np.eye(60)[:, 1:], (4, 1)), np.tile(np.eye(60)[:, 1:], (2, 1))[:90]
        fresh, (effects, changes) = new, generator.normal(0, [[0.7], [0.5]], (2, 59))
    else:
        old, new, fresh = (generator.normal(size=(row_count, 30)) for row_count in (550, 70, 20_000))
        effects, changes = np.zeros(30), generator.normal(0, 0.1, 30)
    served = trainer.run_retrain([Hour(0, {"site": generate_rates(generator, old, 0.0, old @ effects - 2.5)[0]})])
    (columns, _), (fresh_columns, probabilities) = (
        generate_rates(generator, features, 0.0, features @ (effects + changes) - 2.5) for features in (new, fresh)
    )
    result = trainer.run_retrain([Hour(1, {"site": columns})])

    assert compute_loss_ratio(result.model, served.model, fresh_columns, probabilities) < 0.99
    assert not result.violations


def test_an_hour_with_under_a_tenth_of_the_click_rates_is_published_after_drift():
    trainer, generator = Trainer(weight="weight"), np.random.default_rng(0)
    old, new, fresh = (generator.normal(size=(row_count, 30)) for row_count in (800, 70, 20_000))
    changes = generator.normal(0, 0.1, 30)
    served = trainer.run_retrain([Hour(0, {"site": generate_rates(generator, old, 0.0)[0]})])
    (columns, _), (fresh_columns, probabilities) = (
        generate_rates(generator, features, 0.0, features @ changes - 2.5) for features in (new, fresh)
    )
    result = trainer.run_retrain([Hour(1, {"site": columns})])

    assert compute_loss_ratio(result.model, served.model, fresh_columns, probabilities) < 0.99
    assert not result.violations
