"""`evaluate --by` and `--baseline`, checked against scikit-learn's metrics and by simulation."""

import datetime

import msgspec
import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from detnewton.errors import InputError
from detnewton.evaluation import scored_rows, segment_index, segment_reports
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.formats.settings import DataSettings
from detnewton.numerics.grouped_metrics import GroupedMetrics, GroupedRows
from testing.commands import run_command
from testing.known_issues import check_expectation, expect_known_issue
from testing.models import build_model
from testing.paired_samples import SCENARIOS, compute_differences, compute_rate_metrics, measure_coverage
from testing.shards import build_columns, write_columns

MODEL = build_model(feature_names=["x0", "x1"], coefficients=[0.8, 0.4], intercept=-1.5, label="label")
BASELINE = build_model(feature_names=["x2"], coefficients=[-0.3], intercept=-1.0, label="label")


def build_frame():
    frame, generator = pd.DataFrame(build_columns(3000, feature_count=3)).astype(float), np.random.default_rng(0)
    frame["x2"], frame["weight"] = frame["x2"].round(), generator.gamma(2, size=len(frame))
    frame["country"] = generator.choice(np.array(["de", "fr", None]), len(frame), p=[0.6, 0.3, 0.1])
    return frame.assign(slot=generator.integers(2, size=len(frame)), rate=frame["label"] * generator.random(len(frame)))


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"weight": "weight", "negative_sampling_rate": 0.2},
        {"weight": "weight", "label": "rate"},
        {"where": "x1 > 0"},
    ],
)
def test_segments_of_several_formats_agree_with_scikit_learn(tmp_path, monkeypatch, fields):
    monkeypatch.setattr(scored_rows, "BLOCK_ROW_COUNT", 700)
    monkeypatch.setattr(segment_reports, "MAX_GROUPED_BIN_COUNT", 1000)
    frame, settings = build_frame().sort_values("slot"), DataSettings(**fields)
    frame[:2000].astype({"country": "category"}).to_parquet(tmp_path / "a.parquet", row_group_size=900)
    frame[2000:].to_csv(tmp_path / "b.csv", index=False)

    report = evaluate_files(MODEL, str(tmp_path), settings, ["country", "slot"], BASELINE)

    frame = frame.query(fields.get("where", "slot >= 0")).fillna("").astype({"slot": str})
    assert [item.row_count for item in report.segments] == frame.value_counts(["country", "slot"]).tolist()
    for item in report, *report.segments:
        rows = frame
        for name, value in (item.values or {}).items():
            rows = rows[rows[name] == (value or "")]
        labels, weights = rows[settings.label], rows["weight"] if settings.weight else np.ones(len(rows))
        margins = [model.compute_margins(rows) - np.log(settings.negative_sampling_rate) for model in (MODEL, BASELINE)]
        expected = compute_rate_metrics(labels, expit(margins[0]), weights)
        assert {name: getattr(item, name) for name in expected} == pytest.approx(expected, rel=1e-10)
        differences = pytest.approx(compute_differences(labels, weights, margins), abs=1e-10)
        assert [difference.estimate for difference in item.difference.values()] == differences
        assert [expected[name] - value for name, value in msgspec.structs.asdict(item.baseline).items()] == differences


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_intervals_have_their_stated_coverage(scenario):
    share, coverages = measure_coverage(scenario, 1000, 900, 50_000)
    assert share > 0.9
    assert coverages.min() > 0.925
    assert coverages.mean() < 0.975


@pytest.mark.parametrize(
    ("flag_share", "non_click_weight"),
    [(0.002, 1), (0.01, 1), (0.05, 1), (0.01, 4), (0.05, 4), (0.0005, 1)],
)
def test_intervals_cover_a_difference_in_few_rows(flag_share, non_click_weight):
    """The model has the true margins, and the baseline lacks a flag. Non-clicks may be sampled and weighted."""
    generator, group_count = np.random.default_rng(0), 300
    groups = np.arange(group_count).repeat(2000)
    baseline = generator.normal(-4, 0.5, len(groups))
    margins = np.array([baseline + (generator.random(len(groups)) < flag_share), baseline])
    expected = -np.diff((np.logaddexp(0, margins) - expit(margins[0]) * margins).mean(axis=1))
    labels = (generator.random(len(groups)) < expit(margins[0])).astype(float)
    weights = np.where(labels, 1.0, non_click_weight * (generator.random(len(groups)) < 1 / non_click_weight))
    rows = GroupedRows(groups, labels, weights, margins, np.rint(100 * (margins + 10)).astype(int))
    metrics = GroupedMetrics([rows].copy, group_count, 2)
    errors = metrics.values[0, 0] - metrics.values[1, 0] - expected
    half_widths = metrics.compute_half_widths()[0]
    has_differing_row = np.bincount(groups, (margins[0] != margins[1]) * weights) > 0  # The others get no interval.
    assert not half_widths[~has_differing_row].any()
    coverage = np.mean((np.abs(errors) <= half_widths)[has_differing_row])
    assert coverage > 0.925
    # With 100 differing rows, the errors are about normal, and an exact interval has 1.96 standard deviations.
    assert np.median(half_widths) < (2.3 if flag_share >= 0.05 else 4) * errors.std()


def test_small_segments_have_undefined_metrics_and_no_intervals(tmp_path):
    days = [datetime.date(2027, 3, day) for day in (1, 1, 2, 3, 4)]
    columns = build_columns(5, 3) | {"label": [0, 1, 0, 1, 1], "weight": [1, 1, 1, 1, 0], "day": days}
    path = str(write_columns(tmp_path / "rows.parquet", columns))
    mixed, non_click, click = evaluate_files(MODEL, path, DataSettings(weight="weight"), ["day"], BASELINE).segments
    assert mixed.values == {"day": "2027-03-01"}
    assert [item.interval for item in mixed.difference.values()] == [None] * 4
    assert (non_click.auc, non_click.calibration, click.normalized_entropy, click.difference["auc"]) == (None,) * 4


def test_model_does_not_differ_from_itself(tmp_path):
    path = str(write_columns(tmp_path / "rows.parquet", build_columns(500, 3)))
    report = evaluate_files(MODEL, path, DataSettings(), baseline=MODEL)
    assert [item.interval for item in report.difference.values()] == [(0, 0)] * 4


@pytest.mark.parametrize(
    ("name", "message"),
    [("absent", "of --by is missing"), ("tags", "one value in each row"), ("x0", "over 9 segments")],
)
def test_unsuitable_segment_column_is_refused(tmp_path, monkeypatch, name, message):
    monkeypatch.setattr(segment_index, "MAX_SEGMENT_COUNT", 9)
    path = write_columns(tmp_path / "rows.parquet", build_columns(10, 3) | {"tags": [["a"]] * 10})
    with pytest.raises(InputError, match=message):
        evaluate_files(MODEL, str(path), DataSettings(), [name])


def test_command_prints_a_row_for_each_segment(tmp_path):
    for country, row_count in ("de", 500), ("fr", 900):
        write_columns(
            tmp_path / "data" / f"{country}.parquet", build_columns(row_count, 3) | {"country": [country] * row_count}
        )
    MODEL.save(tmp_path / "model.json")
    msgspec.structs.replace(BASELINE, label="converted").save(tmp_path / "baseline.json")
    arguments = "evaluate", "model.json", "data", "--by", "country", "--baseline", "baseline.json"
    assert "and the baseline 'converted'" in run_command(*arguments, cwd=tmp_path).stderr
    lines = run_command(*arguments, "--label", "label", cwd=tmp_path).stdout.splitlines()
    assert [(*line.split()[:2], line.count("[")) for line in lines[-2:]] == [("fr", "900", 4), ("de", "500", 4)]


@pytest.mark.parametrize("has_rates", [False, True])
def test_intervals_cover_every_metric_if_segments_lack_the_differing_rows(has_rates):
    """The segments are samples of one population, whose differences are those of all rows together."""
    generator, group_count = np.random.default_rng(1), 400
    groups = np.arange(group_count).repeat(1000)
    baseline = generator.normal(-2, 0.5, len(groups))
    margins = np.array([baseline + 2 * (generator.random(len(groups)) < 0.001), baseline])
    trial_count = 50 if has_rates else 1
    labels = generator.binomial(trial_count, expit(margins[0])) / trial_count
    bins = np.rint(100 * (margins + 10)).astype(int)
    rows = GroupedRows(groups, labels, np.full(len(groups), float(trial_count)), margins, bins)
    total = GroupedMetrics([rows._replace(groups=0 * groups)].copy, 1, 2)
    metrics = GroupedMetrics([rows].copy, group_count, 2)
    errors = np.diff(metrics.values, axis=0)[0] - np.diff(total.values, axis=0)[0]
    half_widths = metrics.compute_half_widths()
    has_differing_row = np.bincount(groups, margins[0] != margins[1]) > 0  # The others get no interval.
    assert not half_widths[0, ~has_differing_row].any()
    assert np.mean((np.abs(errors) <= half_widths)[:, has_differing_row], axis=1).min() > 0.925


@pytest.mark.parametrize(("name", "value", "row_count"), [("x0", 9999.0, 1), ("weight", 100.0, 2000)])
def test_intervals_of_a_segment_do_not_depend_on_other_segments(tmp_path, name, value, row_count):
    columns, intervals = build_columns(3000, 3) | {"weight": np.ones(3000), "site": ["a"] * 2000 + ["b"] * 1000}, []
    for changed in columns, columns | {name: np.where(np.arange(3000) < row_count, value, columns[name])}:
        path = str(write_columns(tmp_path / f"{len(intervals)}.parquet", changed))
        _, segment = evaluate_files(MODEL, path, DataSettings(weight="weight"), ["site"], BASELINE).segments
        intervals.append([item.interval for item in segment.difference.values()])
    np.testing.assert_allclose(*intervals, atol=1e-3)


def test_segment_without_a_differing_row_has_no_interval(tmp_path):
    flags = np.repeat([0.0, 1.0], [2000, 1000])
    path = str(write_columns(tmp_path / "rows.parquet", build_columns(3000, 3) | {"flag": flags}))
    model, baseline = (build_model(feature_names=["x0", "flag"], coefficients=[1.0, value]) for value in (1.0, 0.0))
    equal, differing = evaluate_files(model, path, DataSettings(), ["flag"], baseline).segments
    assert [(item.estimate, item.interval) for item in equal.difference.values()] == [(0, None)] * 4
    assert all(item.interval for item in differing.difference.values())


@expect_known_issue("a segment's own rows do not show the rare rows that it lacks")
def test_intervals_cover_a_difference_in_rare_rows_beside_a_small_one_in_all_rows():
    generator, group_count = np.random.default_rng(0), 300
    groups = np.arange(group_count).repeat(2000)
    baseline = generator.normal(-4, 0.5, len(groups))
    margins = np.array([baseline + 1e-4 + (generator.random(len(groups)) < 0.0005), baseline])
    expected = -np.diff((np.logaddexp(0, margins) - expit(margins[0]) * margins).mean(axis=1))
    labels = (generator.random(len(groups)) < expit(margins[0])).astype(float)
    rows = GroupedRows(groups, labels, np.ones(len(groups)), margins, np.rint(100 * (margins + 10)).astype(int))
    metrics = GroupedMetrics([rows].copy, group_count, 2)
    coverage = np.mean(
        np.abs(metrics.values[0, 0] - metrics.values[1, 0] - expected) <= metrics.compute_half_widths()[0]
    )
    check_expectation(coverage > 0.925, coverage)
