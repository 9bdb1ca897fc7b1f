"""A column with missing cells whose other cells are far from the fill value 0."""

import numpy as np
import pytest
from scipy.special import expit

from detnewton import Model
from tests.support.commands import run_command
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.shards import write_columns

DAY_SECONDS = 86_400


@pytest.mark.parametrize(
    "origin",
    [0.0, pytest.param(1.8e9, marks=expect_known_issue("the indicator's penalty forbids it to cancel the origin"))],
)
def test_missing_cells_do_not_remove_the_slope_of_a_time(tmp_path, origin):
    generator = np.random.default_rng(0)
    days = generator.uniform(-7, 0, 20_000)
    labels = generator.random(20_000) < expit(0.35 * days - 1)
    last_visits = origin + DAY_SECONDS * days
    last_visits[:100] = np.nan
    write_columns(tmp_path / "data/part.parquet", {"last_visit": last_visits, "label": labels})
    result = run_command("train", tmp_path / "data", "--missing", "indicator", "--output", tmp_path / "model.json")
    assert result.returncode == 0, result.stderr
    model = Model.load(tmp_path / "model.json")
    slope = DAY_SECONDS * model.coefficients[model.feature_names.index("last_visit")]
    check_expectation(abs(slope - 0.35) < 0.05, slope)
