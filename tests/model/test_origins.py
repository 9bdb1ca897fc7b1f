"""With `missing`, the fit does not depend on a constant that is added to a column."""

import itertools

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from detnewton import Model
from detnewton.model.encoder import compute_feature
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.objective.column_sketch import SketchSum
from detnewton.objective.origins import assign_origins
from testing.commands import run_command
from testing.known_issues import check_expectation, expect_known_issue
from tests.model.training import compute_encoded_gap, publish_snapshot, run_single_replica, write_frames

DAY_SECONDS = 86_400


def build_frame(seed, time_shift=1.8e9, age_shift=0.0, row_count=20_000):
    generator = np.random.default_rng(seed)
    seconds, ages = generator.integers(-7 * DAY_SECONDS, 0, row_count), generator.integers(18, 80, row_count)
    lacks_time, lacks_age = generator.random((2, row_count)) < [[0.005], [0.3]]
    margins = 0.35 * seconds / DAY_SECONDS + np.where(lacks_age, 0.5, 0.02 * (ages - 50)) - 1
    columns = {
        "last_visit": np.where(lacks_time, np.nan, seconds + time_shift),
        "age": np.where(lacks_age, np.nan, ages + age_shift),
    }
    return pd.DataFrame(columns).assign(label=generator.random(row_count) < expit(margins))


def train_model(directory, frames, *options):
    write_frames(directory / "data", frames)
    result = run_command("train", "data", "--missing", "indicator", *options, cwd=directory)
    assert result.returncode == 0, result.stderr
    return Model.load(directory / "model.json")


@pytest.mark.parametrize(
    ("seed", "options"),
    list(enumerate([[], ["--l2", 1e-2], ["--l1", 1e-3], ["--standardize", "--l1", 1e-3, "--l2", 1e-2]])),
)
def test_added_constants_do_not_change_the_predictions(tmp_path, seed, options):
    generator = np.random.default_rng(seed)
    shifts = (generator.choice([-1, 1], 2) * 10 ** generator.uniform([8, 1], [12, 5])).round()
    margins = []
    for name, constants in ("original", (0.0, 0.0)), ("shifted", shifts):
        model = train_model(tmp_path / name, [build_frame(seed + index, *constants) for index in range(2)], *options)
        assert DAY_SECONDS * model.coefficients[0] == pytest.approx(0.35, abs=0.06)
        margins.append(model.compute_margins(build_frame(100, *constants)))
    np.testing.assert_allclose(*margins, atol=1e-4, rtol=0)


def test_window_keeps_its_origins_and_its_warm_start(tmp_path):
    hours = [build_frame(hour, 1.8e9 + 3600 * hour, 1900) for hour in range(3)]
    for hour, frame in enumerate(hours):
        write_frames(tmp_path / "data" / f"hour-{hour}", [frame])
    with run_single_replica(tmp_path, "--workers", 2) as cluster:
        first, _ = publish_snapshot(cluster, "hour-1", categorical=[], window=2)
        second, status = publish_snapshot(cluster, "hour-2", categorical=[], window=2)
    audit = run_command("audit", "--state-directory", tmp_path / "state")
    assert audit.returncode == 0, audit.stderr
    assert second.encoding == first.encoding  # It is part of the key of a worker's cached rows.
    assert compute_encoded_gap(second, hours[1:], tmp_path) <= 1e-8
    frame = pd.concat(hours[1:])
    probabilities = first.predict_proba(frame)
    expected_loss = -np.log(np.where(frame["label"], probabilities, 1 - probabilities)).mean()
    assert status.rounds[0].loss == pytest.approx(expected_loss, abs=1e-3)


def test_column_that_an_older_snapshot_lacks_has_its_origin_there(tmp_path):
    hours = [build_frame(0).drop(columns="age"), build_frame(1, age_shift=1900)]
    for hour, frame in enumerate(hours):
        write_frames(tmp_path / "data" / f"hour-{hour}", [frame])
    with run_single_replica(tmp_path, "--workers", 2) as cluster:
        model, _ = publish_snapshot(cluster, "hour-1", categorical=[], window=2)
    assert compute_encoded_gap(model, hours, tmp_path) <= 1e-8
    assert model.coefficients[2] == pytest.approx(0.02, abs=0.005)


def choose_origin(parts, previous_origin=None):
    total = SketchSum()
    for values in parts:
        total.add_values("x", np.array(values, float))
    encoding, previous = (
        Encoding(columns=(InputColumn("x", has_indicator=True, origin=origin),)) for origin in (None, previous_origin)
    )
    return assign_origins(encoding, total, previous if previous_origin else None).columns[0].origin


def test_origin_ignores_outliers_and_the_order_of_the_parts():
    parts = [1e12, *range(1000, 1100)], [0, np.nan, np.inf, *range(1000, 1100)], [np.nan], [-1e15] * 5
    (origin,) = set(map(choose_origin, itertools.permutations(parts)))
    assert 1045 <= origin <= 1055


@pytest.mark.parametrize("seed", range(12))
def test_origin_moves_with_a_constant_and_not_with_the_division_into_parts(seed):
    generator = np.random.default_rng(seed)
    values = generator.lognormal(size=2000) * (generator.random(2000) < generator.uniform(0.2, 1.5))
    values = [values, values.round(), values > 1][seed % 3]
    shift = generator.integers(-(10**6), 10**6) / 4
    parts = np.split(np.sort(values + shift), np.sort(generator.integers(0, 2000, 300)))
    assert choose_origin(parts) - shift == pytest.approx(choose_origin([values]) or 0, abs=1e-8)


@pytest.mark.parametrize(("previous_origin", "expected"), [(1001, 1001), (1150, 1150), (5000, 1050), (1, 1050)])
def test_previous_origin_is_kept_only_near_the_cells(previous_origin, expected):
    assert choose_origin([range(1000, 1101)], previous_origin) == expected


def test_float32_column_does_not_round_the_origin():
    feature, _ = InputColumn("x", has_indicator=True, origin=1_800_000_001.0).list_features()
    assert compute_feature(feature, np.array([2, np.nan], np.float32)).tolist() == [2, 1_800_000_001]


CLEAN_COLUMNS = {
    "normal": lambda generator: generator.normal(size=20_000),
    "flag": lambda generator: generator.integers(0, 2, 20_000),
    "counts": lambda generator: generator.poisson(8, 20_000),
    "years": lambda generator: generator.integers(2015, 2027, 20_000),
    "times": lambda generator: 1.8e9 + generator.integers(0, 3600, 20_000),
    "narrow": lambda generator: -1e12 + generator.normal(size=20_000),
}


@pytest.mark.parametrize("outlier_count", [5, 10, 100, 2000])
@pytest.mark.parametrize("name", CLEAN_COLUMNS)
def test_origin_ignores_distinct_outliers_in_any_division_and_order(name, outlier_count):
    for seed, signs in enumerate([[1], [-1], [1, -1]] * 4):
        generator = np.random.default_rng(seed)
        clean = CLEAN_COLUMNS[name](generator)
        distances = clean.std() * 10 ** generator.uniform(*np.sort(generator.uniform(4, 15, 2)), outlier_count)
        values = np.append(clean, clean.mean() + generator.choice(signs, outlier_count) * distances)
        origin = choose_origin([values]) or 0
        assert abs(origin - np.median(clean)) < 10 * clean.std()
        assert (choose_origin([values], previous_origin=values[-1]) or 0) == origin
        for ordered in np.sort(values), generator.permutation(values):
            parts = np.split(ordered, np.sort(generator.integers(0, len(values), 20)))
            assert (choose_origin(parts) or 0) == pytest.approx(origin, rel=1e-14, abs=1e-3 * clean.std())


@pytest.mark.parametrize(("outlier_count", "signs"), [(3, [1]), (10, [1]), (300, [1, -1])])
def test_distinct_outliers_do_not_change_the_slope_of_a_column_with_nulls(tmp_path, outlier_count, signs):
    generator, row_count = np.random.default_rng(0), 20_000
    values = generator.normal(size=row_count)
    labels = generator.logistic(size=row_count) < values - 2
    values[:outlier_count] = 1e9 * np.arange(1, outlier_count + 1) * generator.choice(signs, outlier_count)
    labels[:outlier_count] = values[:outlier_count] > 0
    values[400::500] = np.nan
    frame = pd.DataFrame({"x": values, "label": labels})
    model = train_model(tmp_path, [frame[:5000], frame[5000:]])
    assert model.coefficients[model.feature_names.index("x")] == pytest.approx(1, rel=0.1)


def test_origin_ignores_many_distinct_outliers_beside_few_values():
    values = np.concatenate([np.arange(2015, 2027).repeat(2000), 3000 + np.arange(1000), 2.0 ** np.arange(12, 120)])
    assert 2000 < choose_origin([values]) < 2040


def test_origin_of_a_heavy_tailed_column_moves_with_a_constant():
    generator = np.random.default_rng(1)
    values = generator.normal(size=20_000) + (generator.random(20_000) < 0.02) * generator.normal(500, 20, 20_000)
    origins = [(choose_origin([np.round(64 * values) / 64 + shift]) or 0) - shift for shift in (0, 1000, 10**6)]
    assert np.ptp(origins) < 1e-6


HEAVY_TAILED_COLUMNS = {
    "log-normal": lambda generator: generator.lognormal(0, generator.uniform(1, 4), 5000),
    "Cauchy": lambda generator: generator.standard_cauchy(5000) ** 3,
    "two modes": lambda generator: generator.normal(5000 * (generator.random(5000) < generator.uniform(0, 0.4))),
    "counts": lambda generator: np.floor(generator.pareto(0.4, 5000)),
}


@pytest.mark.parametrize("name", HEAVY_TAILED_COLUMNS)
def test_origin_of_a_divided_heavy_tailed_column_is_central_and_moves_with_a_constant(name):
    for generator in map(np.random.default_rng, range(30)):
        values, shift = np.round(64 * HEAVY_TAILED_COLUMNS[name](generator)) / 64, generator.integers(-(10**5), 10**5)
        parts = np.split(values, np.sort(generator.integers(0, len(values), 7)))
        origin, (low, high) = choose_origin(parts) or 0, np.quantile(values, [0.15, 0.85])
        assert low - 2 * (high - low) <= origin <= high + 2 * (high - low)
        assert (choose_origin([part + shift for part in parts]) or 0) - shift == pytest.approx(origin, abs=0.01)


@expect_known_issue("the quantiles of this column are within the error of the ranks from a boundary of the grid")
def test_origin_of_a_heavy_tailed_column_does_not_depend_on_its_division():
    generator = np.random.default_rng(34)
    values = (generator.normal(size=20_000) + 500 * (generator.random(20_000) < 0.02)) * generator.uniform(1, 4)
    origins = choose_origin([values]), choose_origin(np.split(values, 4))
    check_expectation(origins[0] == pytest.approx(origins[1]), origins)
