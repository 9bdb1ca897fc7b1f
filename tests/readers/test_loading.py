"""Loading of valid files in every supported format and layout."""

import gzip
import math
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import DETECTED_DIALECT, DataSettings
from detnewton.readers.csv.splitting import split_file
from testing.loading import load_shard


def generate_table(row_count):
    generator = np.random.default_rng(row_count)
    columns = {name: generator.integers(-1000, 1000, row_count) / 8 for name in ("a", "b", "c")}
    return pa.table(columns | {"label": generator.integers(0, 2, row_count)})


def load_rows(directory, shard="shard", **settings):
    return load_shard(directory, shard, DataSettings(**settings))


def assert_shard_equals(directory, table, shard="shard"):
    rows = load_rows(directory, shard)
    assert rows.feature_names == table.column_names[:-1]
    assert_array_equal(np.column_stack([rows.features, rows.get_column("labels")]), np.column_stack(table.columns))


def write_arrow(table, path, create_writer=pa.ipc.new_file, compression=None):
    with create_writer(str(path), table.schema, options=pa.ipc.IpcWriteOptions(compression=compression)) as writer:
        writer.write_table(table, max_chunksize=7001)


def write_csv(table, path, delimiter=","):
    with pa.output_stream(str(path)) as sink:
        pyarrow.csv.write_csv(table, sink, pyarrow.csv.WriteOptions(delimiter=delimiter))


WRITERS = {
    "default.parquet": pq.write_table,
    "small-groups.PARQUET": lambda table, path: pq.write_table(table, path, row_group_size=999),
    "plain.pq": lambda table, path: pq.write_table(table, path, use_dictionary=False, compression="zstd"),
    "000000_0": lambda table, path: pq.write_table(table, path, data_page_version="2.0", write_page_checksum=True),
    "file.arrow": write_arrow,
    "compressed.feather": lambda table, path: write_arrow(table, path, compression="lz4"),
    "stream.arrows": lambda table, path: write_arrow(table, path, pa.ipc.new_stream),
    "plain.csv": write_csv,
    "compressed.csv.gz": write_csv,
    "compressed.csv.zst": write_csv,
    "pipes.csv": lambda table, path: write_csv(table, path, "|"),
    "tabs.tsv": lambda table, path: write_csv(table, path, "\t"),
}


@pytest.mark.parametrize("row_count", [0, 1, 50_001])
@pytest.mark.parametrize("file_name", WRITERS)
def test_every_format_gives_the_same_rows(tmp_path, file_name, row_count):
    table = generate_table(row_count)
    WRITERS[file_name](table, tmp_path / file_name)
    assert_shard_equals(tmp_path, table, file_name.partition(".")[0])


@pytest.mark.parametrize(("file_name", "write"), [("shard.parquet", pq.write_table), ("shard.arrow", write_arrow)])
def test_every_numeric_type_is_read(tmp_path, file_name, write):
    columns = {np.dtype(code).name: np.array([0, 100, 7], code) for code in "efdbhiqBHIQ"} | {
        "large": np.array([0, 2**63, 2**40], np.uint64),
        "boolean": [False, True, True],
        "decimal": pa.array([Decimal("0"), Decimal("-1.25"), Decimal("300.50")], pa.decimal128(10, 2)),
        "dictionary": pa.array([0, 5, 5]).dictionary_encode(),
        "label": [True, False, True],
    }
    write(pa.table(columns), tmp_path / file_name)
    rows = load_rows(tmp_path)
    features, labels = rows.features, rows.get_column("labels")

    assert features.T.tolist() == [[0, 100, 7]] * 11 + [[0, 2**63, 2**40], [0, 1, 1], [0, -1.25, 300.5], [0, 5, 5]]
    assert labels.tolist() == [1, 0, 1]


def test_integer_column_with_a_large_offset_keeps_its_last_digit(tmp_path):
    pq.write_table(pa.table({"time": 10**15 + np.arange(100), "label": [0, 1] * 50}), tmp_path / "shard.parquet")
    assert (load_rows(tmp_path).features[:, 0] - 10**15).tolist() == list(range(100))


def test_csv_accepts_a_byte_order_mark_padding_booleans_and_unused_text(tmp_path):
    content = '\ufeff,"a", b,note,label\r\n0,1, 2.5 ,"two\nlines",TRUE\r\n\r\n1,+3,1e-2,x,false\r\n'
    (tmp_path / "shard.csv.gz").write_bytes(gzip.compress(content.encode()))
    rows = load_rows(tmp_path, exclude=("note",))
    features, labels = rows.features, rows.get_column("labels")

    assert rows.feature_names == ["a", "b"]
    assert_allclose(features, [[1, 2.5], [3, 0.01]], rtol=1e-7)
    assert labels.tolist() == [1, 0]


def test_labels_may_be_minus_and_plus_one(tmp_path):
    pq.write_table(pa.table({"x": [1, 2, 3], "y": [-1, 1, -1]}), tmp_path / "shard.parquet")
    assert load_rows(tmp_path, label="y").get_column("labels").tolist() == [0, 1, 0]


def test_directory_is_one_shard_whose_columns_are_matched_by_name(tmp_path):
    table, shard = generate_table(300), tmp_path / "site=eu"
    for name in ("hour=1", "hour=2", "_temporary"):
        (shard / name).mkdir(parents=True)
    pq.write_table(table[:100], shard / "hour=1" / "part-0.parquet")
    pq.write_table(table[:0], shard / "hour=1" / "part-1.parquet")
    write_csv(table[100:200].select(["label", "c", "a", "b"]), shard / "hour=2" / "part-0.csv")
    write_arrow(table[200:].select(["b", "a", "label", "c"]), shard / "hour=2" / "part-1.arrow")
    for name in ("_SUCCESS", ".part-0.parquet.crc", "_temporary/part-9.parquet", "notes.txt"):
        (shard / name).write_text("not data")
    assert_shard_equals(tmp_path, table, "site=eu")


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"exclude": ("id", "tags")}, ["ad_1", "price[usd]", "ad_2", "ad.kind"]),
        ({"features": ("price[usd]", "ad_*")}, ["ad_1", "price[usd]", "ad_2"]),
        ({"features": ("ad*", "ad_1"), "exclude": ("*2", "id")}, ["ad_1", "ad.kind"]),
    ],
)
def test_features_are_selected_in_file_order(tmp_path, settings, expected):
    numbers = {"ad_1": [1], "price[usd]": [2], "ad_2": [3], "ad.kind": [4], "__index_level_0__": [5], "label": [1]}
    pq.write_table(pa.table({"id": ["x"], "tags": [{"p": 1, "q": 2}]} | numbers), tmp_path / "shard.parquet")
    rows = load_rows(tmp_path, **settings)
    features = rows.features
    assert dict(zip(rows.feature_names, features.T.tolist(), strict=True)) == {n: numbers[n] for n in expected}
    assert rows.feature_names == expected


@pytest.mark.parametrize(("features", "expected"), [((), ["a", "b"]), (("*",), ["a", "b"]), (("a", "c"), ["a", "c"])])
def test_named_pandas_index_is_a_feature_only_if_selected_by_name(tmp_path, features, expected):
    generate_table(10).to_pandas().set_index("c").to_parquet(tmp_path / "shard.parquet")
    split_file(find_files(str(tmp_path / "shard.parquet"))[0], tmp_path / "shards", 1, DETECTED_DIALECT)
    assert load_rows(tmp_path, features=features).feature_names == expected
    assert load_rows(tmp_path / "shards", "part-00000", features=features).feature_names == expected


@pytest.mark.parametrize(("features", "expected"), [((), ["x"]), (("x", "Unnamed: 0"), ["Unnamed: 0", "x"])])
def test_saved_unnamed_index_is_a_feature_only_if_selected_by_name(tmp_path, features, expected):
    (tmp_path / "shard.csv").write_text("Unnamed: 0.1,Unnamed: 0,x,Label\n0,0,5,1\n")
    assert load_rows(tmp_path, features=features).feature_names == expected


@pytest.mark.parametrize("scale", [1, 11, 18, 37])
def test_decimal_label_is_exact(tmp_path, scale):
    labels = pa.array([Decimal(1), Decimal(0)], pa.decimal128(38, scale))
    pq.write_table(pa.table({"x": [1, 2], "label": labels}), tmp_path / "shard.parquet")
    assert load_rows(tmp_path).get_column("labels").tolist() == [1, 0]


def test_summary_has_the_weighted_moments_of_the_training_rows(tmp_path):
    generator, row_count = np.random.default_rng(1), 100_000
    features = np.column_stack(
        [1e9 + np.linspace(0, 1, row_count), generator.normal(size=row_count), [0.1] * row_count]
    )
    labels, weights, offsets = generator.random(row_count) < 0.1, 1 + np.arange(row_count) / 2**20, features[:, 1] + 1
    columns = dict(zip("abc", features.T, strict=True)) | {"label": labels, "w": weights, "o": offsets}
    pq.write_table(pa.table(columns), tmp_path / "shard.parquet", row_group_size=35_000)
    settings = {"weight": "w", "offset": "o", "negative_sampling_rate": 0.25, "holdout_fraction": 0.1}
    rows = load_rows(tmp_path, **settings)
    [summary], moments, is_training = rows.summaries, rows.moments, rows.get_column("weights") > 0
    training_weights, deviations = weights * is_training, features - features[0]
    mean = np.average(deviations, 0, training_weights)

    assert (summary.row_count, summary.training_row_count) == (row_count, is_training.sum())
    assert summary.training_row_count == pytest.approx(90_000, abs=400)
    assert (summary.weight_sum, summary.training_weight_sum) == (weights.sum(), training_weights.sum())
    assert summary.click_weight_sum == training_weights[labels].sum()
    assert moments.offset_mean == pytest.approx(np.average(offsets, 0, training_weights) + math.log(4), rel=1e-12)
    assert summary.squared_weight_sum == pytest.approx(training_weights @ training_weights, rel=1e-12)
    assert_allclose(rows.get_column("offsets"), offsets + math.log(4), atol=1e-15)
    assert_allclose(moments.means, features[0] + mean, rtol=1e-15, atol=1e-13)
    assert_allclose(moments.click_means, features[0] + np.average(deviations, 0, training_weights * labels), atol=1e-13)
    assert_allclose(moments.variances, np.average((deviations - mean) ** 2, 0, training_weights), rtol=1e-6)
    assert_array_equal([moments.minima, moments.maxima], [features[is_training].min(0), features[is_training].max(0)])


def test_shard_without_clicks_is_ordinary(tmp_path):
    pq.write_table(pa.table({"x": [1, 3], "label": [0, 0]}), tmp_path / "shard.parquet")
    moments = load_rows(tmp_path).moments
    assert (moments.click_weight_sum, moments.click_means.tolist(), moments.variances.tolist()) == (0, [2], [1])


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_small_values_survive_beside_a_huge_majority(tmp_path, dtype):
    values = np.where(np.arange(1000) % 100 == 7, np.arange(1000) // 100, 9e18).astype(dtype)
    pq.write_table(pa.table({"x": values, "label": [0, 1] * 500}), tmp_path / "shard.parquet")
    assert load_rows(tmp_path).features[7::100, 0].tolist() == list(range(10))


@pytest.mark.parametrize("scale", [1e-200, 1e-30, 1e-3, 1e30, 1e80])
def test_float64_column_of_any_scale_keeps_twice_the_digits_of_float32(tmp_path, scale):
    values = scale * np.random.default_rng(0).normal(size=1000)
    pq.write_table(pa.table({"x": values, "label": [0, 1] * 500}), tmp_path / "shard.parquet")
    assert_allclose(load_rows(tmp_path).features[:, 0], values, rtol=1e-14)


@pytest.mark.parametrize(("row_count", "shard_count"), [(40_001, 3), (2, 4)])
@pytest.mark.parametrize("file_name", ["default.parquet", "small-groups.PARQUET", "file.arrow", "compressed.csv.gz"])
def test_split_file_gives_consecutive_row_ranges(tmp_path, file_name, row_count, shard_count):
    table = generate_table(row_count)
    WRITERS[file_name](table, tmp_path / file_name)
    split_file(find_files(str(tmp_path / file_name))[0], tmp_path / "shards", shard_count, DETECTED_DIALECT)
    for index in range(shard_count):
        expected = table[row_count * index // shard_count : row_count * (index + 1) // shard_count]
        assert_shard_equals(tmp_path / "shards", expected, f"part-{index:05d}")
