"""The fields of struct columns, in files and in memory."""

import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_allclose
from scipy.special import expit

from detnewton.errors import InputError
from detnewton.evaluation.predictions import score_file
from detnewton.formats.settings import DataSettings
from detnewton.loading.chunk_loader import ChunkLoader
from testing.commands import run_command
from testing.loading import load_shard
from tests.datasets.rows import WRITERS, generate_table, train_model

OPTIONS = "--label event.click --missing indicator --categorical user.geo.country --ids user.ad,user.tags --l2 0.01"


def nest_columns(columns, is_null=None):
    mask = None if is_null is None else pa.array(is_null)
    return pa.StructArray.from_arrays(list(map(pa.array, columns.values())), list(columns), mask=mask)


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    """Return a nested table, and the model and the margins of its flat form."""
    directory, indexes = tmp_path_factory.mktemp("structs"), np.arange(600)
    a, b, labels = (column.to_numpy() for column in generate_table(0).columns)
    geo = nest_columns({"country": np.where(b > 0, "de", "fr"), "latitude": b}, indexes % 7 == 3)
    user = {"age": a, "geo": geo, "ad": indexes % 5, "tags": [["x", "y"][: index % 3] for index in indexes]}
    event = nest_columns({"click": labels, "vector": np.column_stack([a * b, a * a]).tolist()})
    table = pa.table({"user": nest_columns(user, indexes % 11 == 4), "event": event, "position": indexes % 4})
    pq.write_table(flat := table.flatten().flatten(), directory / "flat.parquet")
    model = train_model(directory, directory / "flat.parquet", *OPTIONS.split())
    return table, model, model.compute_margins(flat)


@pytest.mark.parametrize("file_format", ["parquet", "arrow"])
def test_commands_read_fields_as_flat_columns(trained, tmp_path, file_format):
    table, expected_model, margins = trained
    WRITERS[file_format](table, path := tmp_path / f"nested.{file_format}")
    model = train_model(tmp_path, path, *OPTIONS.split())
    assert model.feature_names == expected_model.feature_names and "event.vector[1]" in model.feature_names
    score_file(model, str(path), tmp_path / "scores.parquet", ["user", "user.age"])
    scores = pq.read_table(tmp_path / "scores.parquet")
    assert_allclose(scores["probability"], expit(margins), rtol=1e-6)
    assert scores["user"].to_pylist() == table["user"].to_pylist()
    assert scores["user.age"] == table.flatten()["user.age"]
    labels = table.flatten()["event.click"].to_numpy()
    metrics = json.loads(run_command("evaluate", tmp_path / "model.json", path, "--json").stdout)
    assert metrics["log_loss"] == pytest.approx(np.mean(np.logaddexp(0, margins) - labels * margins))


@pytest.mark.parametrize(
    "convert",
    [pa.table, pa.Table.to_pandas, pa.Table.to_pydict, lambda table: table.to_pandas(types_mapper=pd.ArrowDtype)],
)
@pytest.mark.parametrize("rows", [slice(None), slice(3, 5), slice(4, 16, 11)])
def test_model_scores_nested_tables(trained, convert, rows):
    table, model, margins = trained
    assert_allclose(model.compute_margins(convert(table[rows])), margins[rows])


def test_model_scores_single_nested_rows(trained):
    table, model, margins = trained
    for index, row in enumerate(table[:6].to_pylist()):
        assert_allclose(model.compute_margins(row), margins[[index]])
        assert_allclose(model.compute_margins(table.to_pandas().iloc[index]), margins[[index]])
    del row["user"]["age"]
    with pytest.raises(InputError, match=r"missing column 'user\.age'"):
        model.compute_margins(row)


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({}, ["x_meta.a", "x_meta.b.c", "y_meta.d", "z"]),
        ({"exclude": ("*_meta",)}, ["y_meta.d", "z"]),
        ({"features": ("x_meta",), "exclude": ("x_meta.b",)}, ["x_meta.a"]),
        ({"features": ("X_META.B.C", "z")}, ["x_meta.b.c", "z"]),
    ],
)
def test_pattern_that_matches_a_struct_matches_its_fields(tmp_path, settings, expected):
    table = pa.Table.from_pylist([{"x_meta": {"a": 1, "b": {"c": 2}}, "y_meta.d": 3, "z": 4, "label": 1}])
    pq.write_table(table, tmp_path / "shard.parquet")
    assert load_shard(tmp_path, settings=DataSettings(**settings)).feature_names == expected


def test_struct_whose_field_has_the_name_of_a_column_must_be_excluded(tmp_path):
    pq.write_table(pa.Table.from_pylist([{"x": {"a": 1}, "x.a": 2, "label": 1}]), tmp_path / "shard.parquet")
    assert load_shard(tmp_path, settings=DataSettings(exclude=("x",))).features.tolist() == [[2]]
    with pytest.raises(InputError, match="column 'x' has type struct"):
        load_shard(tmp_path)


@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
@pytest.mark.parametrize("row_count", [7, 1000])
@pytest.mark.parametrize("depth", [1, 2, 3, 4])
def test_page_decoder_reads_nested_levels_and_finds_null_parents(tmp_path, monkeypatch, depth, row_count, page_version):
    def write_file(null_depth):
        column = values
        for level in range(depth):
            column = nest_columns({"x": column}, (values == 5) & (level == null_depth))
        table = pa.table({"x": column, "label": values % 2})
        pq.write_table(table, tmp_path / "shard.parquet", write_statistics=False, data_page_version=page_version)

    values = np.arange(float(row_count))
    for null_depth in range(depth):
        write_file(null_depth)
        with pytest.raises(InputError, match="row 6: the cell is null"):
            load_shard(tmp_path)
    write_file(None)
    monkeypatch.delattr(ChunkLoader, "_store_from_arrow")
    assert_allclose(load_shard(tmp_path).features[:, 0], values)


@pytest.mark.parametrize("column", ["user.geo.country", '"user.geo.country"', 'user."geo".country'])
def test_row_filter_takes_a_field(tmp_path, trained, column):
    table, model, _ = trained
    pq.write_table(table, tmp_path / "nested.parquet")
    model.save(tmp_path / "model.json")
    arguments = tmp_path / "model.json", tmp_path / "nested.parquet", "--where", f"{column} = 'de'", "--json"
    expected_count = table.flatten().flatten()["user.geo.country"].to_pylist().count("de")
    assert json.loads(run_command("evaluate", *arguments).stdout)["row_count"] == expected_count
