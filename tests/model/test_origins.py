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
    return assign_origins(encoding, total.merge_columns(), previous if previous_origin else None).columns[0].origin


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
