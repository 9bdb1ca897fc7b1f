"""Columns that only some files of one snapshot have."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_allclose
from scipy.special import expit

from detnewton.datasets.snapshots import find_files
from detnewton.errors import InputError
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DataSettings
from detnewton.loading.feature_names import find_feature_names, select_schema_files
from testing.commands import run_command
from testing.loading import load_shard
from tests.datasets.rows import encode_table, generate_table, train_model, write_files


def find_names(directory, file_count, wide_index, **settings):
    table, settings = generate_table(0, 20), DataSettings(**settings)
    contents = dict.fromkeys((f"{index:03}.csv" for index in range(file_count)), encode_table(table, "csv"))
    contents[f"{wide_index:03}.csv"] = encode_table(table.append_column("c", table["a"])[:2], "csv")
    files = find_files(str(write_files(directory, contents)))
    return find_feature_names(select_schema_files(files, lambda file: file.size, settings), settings)[0]


@pytest.mark.parametrize("wide_index", [0, 77, 99])
def test_pattern_needs_a_match_in_only_one_file(tmp_path, wide_index):
    assert find_names(tmp_path, 100, wide_index, exclude=("c",)) == ["a", "b"]
    assert find_names(tmp_path, 100, wide_index, features=("*", "c"), missing="indicator") == ["a", "b", "c"]


@pytest.mark.parametrize("wide_index", [0, 99])
def test_column_of_one_small_file_becomes_a_feature(tmp_path, wide_index):
    names = find_names(tmp_path, 100, wide_index, missing="indicator")
    assert names == ["a", "b", "c"]


@pytest.mark.parametrize("role_options", [[], ["--categorical", "b*"], ["--ids", "b*"]])
def test_column_that_no_sampled_file_has_becomes_a_feature(tmp_path, role_options):
    rows = pa.table({"a": np.sin(np.arange(40)), "b": np.arange(40) % 3, "label": np.arange(40) % 2})
    contents = dict.fromkeys((f"{index:03}.csv" for index in range(100)), encode_table(rows, "csv"))
    contents["077.csv"] = encode_table(rows.append_column("b2", rows["label"])[:20], "csv")
    model = train_model(tmp_path, write_files(tmp_path / "hour", contents), "--missing", "indicator", *role_options)
    assert (model.row_count, model.coverage) == (3980, 1)
    margins = model.compute_margins({"a": [0, 0], "b": [0, 0], "b2": [0, 1]})
    assert margins[0] < margins[1]


@pytest.mark.parametrize("setting", ["exclude", "features", "categorical", "ids", "bucket"])
def test_pattern_that_matches_in_no_file_is_refused(tmp_path, setting):
    with pytest.raises(InputError, match=rf"{setting} \['d'\] match none of the columns"):
        find_names(tmp_path, 5, 4, missing="indicator", **{setting: ("a", "c", "d")})


def test_added_column_is_refused_with_the_options_that_accept_it(tmp_path):
    write_files(tmp_path / "shard", {"0.csv": b"a,label\n1,0\n", "1.csv": b"a,c,label\n1,2,0\n"})
    with pytest.raises(InputError, match=r"extra \['c'\].*--exclude them or add --missing indicator"):
        load_shard(tmp_path)


def test_absent_columns_equal_columns_of_nulls(tmp_path):
    tables, indexes = [generate_table(seed) for seed in range(3)], np.arange(600)
    for name, values in {"price": np.sin(indexes) + 9, "site": (indexes % 3).astype(str), "ad": indexes % 7}.items():
        tables[2] = tables[2].append_column(name, pa.array(values))
    hour = write_files(tmp_path / "hour", {f"{i}.parquet": encode_table(table) for i, table in enumerate(tables)})
    pq.write_table(merged := pa.concat_tables(tables, promote_options="default"), tmp_path / "merged.parquet")
    options = "--missing", "indicator", "--categorical", "site", "--ids", "ad", "--l2", 0.01
    expected, model = (train_model(tmp_path, path, *options) for path in (tmp_path / "merged.parquet", hour))
    assert model.feature_names == expected.feature_names
    assert_allclose(margins := model.compute_margins(merged), expected.compute_margins(merged), atol=0.01)
    score_file(model, str(hour), tmp_path / "scores.parquet")
    assert_allclose(pq.read_table(tmp_path / "scores.parquet")["probability"], expit(margins))
    assert json.loads(run_command("evaluate", tmp_path / "model.json", hour, "--json").stdout)["row_count"] == 1800
    with pytest.raises(InputError, match="column 'price' is missing"):
        score_file(model, str(hour / "0.parquet"), tmp_path / "scores.parquet")


@pytest.mark.parametrize("role_options", [(), ("--categorical", "c"), ("--ids", "c")])
@pytest.mark.parametrize(("hours_with_column", "expected_hour_count"), [({2, 3}, 4), ({0, 1, 3}, 3)])
def test_first_window_keeps_the_hours_that_precede_a_column(
    tmp_path, role_options, hours_with_column, expected_hour_count
):
    for hour in range(4):
        generator = np.random.default_rng(hour)
        columns = {"a": generator.normal(size=3000), "c": generator.integers(12, size=3000)}
        columns["label"] = generator.random(3000) < expit(columns["a"] + columns["c"] / 3 - 3)
        table = pa.table(columns).drop_columns([] if hour in hours_with_column else ["c"])
        write_files(tmp_path / f"hour-{hour}", {"0.parquet": encode_table(table), "_SUCCESS": b""})
    model = train_model(tmp_path, tmp_path / "hour-3", "--window", 4, "--missing", "indicator", *role_options)
    assert model.row_count == 3000 * expected_hour_count


@pytest.mark.parametrize("options", [["--ids", "ad,site"], ["--ids", "ad", "--exclude", "site"]])
def test_cross_has_no_id_in_a_file_that_lacks_one_of_its_columns(tmp_path, options):
    indices = np.arange(600)
    rows = pa.table({"a": np.sin(indices), "ad": indices % 5, "site": indices % 3, "label": indices % 7 < 3})
    contents = {"0.parquet": encode_table(rows.drop_columns("site")), "1.parquet": encode_table(rows)}
    hour = write_files(tmp_path / "hour", contents)
    model = train_model(tmp_path, hour, "--missing", "indicator", "--cross", "ad:site", *options)
    assert (model.row_count, len(model.get_id_arrays()["ad:site"][0])) == (1200, 15)


def test_cross_of_a_column_that_no_file_has_is_refused(tmp_path):
    with pytest.raises(InputError, match="column 'd' is missing"):
        find_names(tmp_path, 5, 4, missing="indicator", cross=("a:d",))
