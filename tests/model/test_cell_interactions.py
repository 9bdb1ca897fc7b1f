"""Cells that change the encoding of other cells."""

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from detnewton import Model
from testing.commands import run_command


def train_model(path, *options):
    """Return None if the input is refused."""
    result = run_command("train", path, "--workers", 1, "--output", path.with_name("model.json"), *options)
    assert result.returncode in (0, 2), result.stderr
    return None if result.returncode else Model.load(path.with_name("model.json"))


@pytest.mark.parametrize("has_nulls", [False, True])
def test_rows_of_weight_zero_do_not_change_the_slope_of_a_time(tmp_path, has_nulls):
    generator, indices = np.random.default_rng(0), np.arange(20_000)
    values, has_weight = generator.normal(size=len(indices)), indices % 100 != 1
    times = np.where(has_weight, 1.8e9 + np.round(1000 * values), indices)
    times[has_nulls & (indices % 500 == 0)] = np.nan
    labels = generator.random(len(indices)) < expit(values - 2)
    pd.DataFrame({"time": times, "weight": 1.0 * has_weight, "label": labels}).to_parquet(tmp_path / "rows.parquet")
    model = train_model(tmp_path / "rows.parquet", "--missing", "indicator", "--weight", "weight")
    slope = model.coefficients[model.feature_names.index("time")]
    assert slope == pytest.approx(1e-3, rel=0.1)


def test_an_escaped_nul_does_not_show_that_backslashes_are_literal(tmp_path):
    rows = [rf"a\\b,{index % 2},note" for index in range(20)]
    (tmp_path / "rows.csv").write_text("\n".join(["site,label,note", r"c,0,a\0b", *rows, ""]))
    model = train_model(tmp_path / "rows.csv", "--categorical", "site", "--exclude", "note")
    categories = model and model.encoding.columns[0].categories
    assert categories in (None, (r"a\b",))
