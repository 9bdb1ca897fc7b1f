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

from detnewton.data.loading import load_shard
from detnewton.data.splitting import split_file
from detnewton.formats.codec import encode_value
from detnewton.formats.settings import DataSettings


def generate_table(row_count):
    generator = np.random.default_rng(row_count)
    columns = {name: generator.integers(-1000, 1000, row_count) / 8 for name in ("a", "b", "c")}
    return pa.table(columns | {"label": generator.integers(0, 2, row_count)})


def load_rows(directory, shard="shard", **settings):
    """Return the summary, and the features, offsets, labels and weights as the loaded shard computes with them."""
    data, summary = load_shard(str(directory), shard, DataSettings(**settings), thread_count=2)
    count = len(summary.feature_names)
    points = np.eye(count + 1) * (np.arange(count + 1) < count)
    margins, labels, weights = data.compute_validation_margins(np.zeros(count), np.ones(count), points)
    return summary, (margins[:-1] - margins[-1]).T, margins[-1], labels, weights


def assert_shard_equals(directory, table, shard="shard"):
    summary, features, _, labels, _ = load_rows(directory, shard)
    assert summary.feature_names == table.column_names[:-1]
    assert_array_equal(np.column_stack([features, labels]), np.column_stack(table.columns))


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
    "semicolons.csv": lambda table, path: write_csv(table, path, ";"),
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
    _, features, _, labels, _ = load_rows(tmp_path)

    assert features.T.tolist() == [[0, 100, 7]] * 11 + [[0, 2**63, 2**40], [0, 1, 1], [0, -1.25, 300.5], [0, 5, 5]]
    assert labels.tolist() == [1, 0, 1]


def test_integer_column_with_a_large_offset_keeps_its_last_digit(tmp_path):
    pq.write_table(pa.table({"time": 10**15 + np.arange(100), "label": [0, 1] * 50}), tmp_path / "shard.parquet")
    assert (load_rows(tmp_path)[1][:, 0] - 10**15).tolist() == list(range(100))


def test_csv_accepts_a_byte_order_mark_padding_booleans_and_unused_text(tmp_path):
    content = '\ufeff,"a", b,note,label\r\n0,1, 2.5 ,"two\nlines",TRUE\r\n\r\n1,+3,1e-2,x,false\r\n'
    (tmp_path / "shard.csv.gz").write_bytes(gzip.compress(content.encode()))
    summary, features, _, labels, _ = load_rows(tmp_path, exclude=("note",))

    assert summary.feature_names == ["a", "b"]
    assert_allclose(features, [[1, 2.5], [3, 0.01]], rtol=1e-7)
    assert labels.tolist() == [1, 0]


def test_labels_may_be_minus_and_plus_one(tmp_path):
    pq.write_table(pa.table({"x": [1, 2, 3], "y": [-1, 1, -1]}), tmp_path / "shard.parquet")
    assert load_rows(tmp_path, label="y")[3].tolist() == [0, 1, 0]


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
    summary, features, *_ = load_rows(tmp_path, **settings)
    assert dict(zip(summary.feature_names, features.T.tolist(), strict=True)) == {n: numbers[n] for n in expected}
    assert summary.feature_names == expected


@pytest.mark.parametrize(("features", "expected"), [((), ["a", "b"]), (("*",), ["a", "b"]), (("a", "c"), ["a", "c"])])
def test_named_pandas_index_is_a_feature_only_if_selected_by_name(tmp_path, features, expected):
    generate_table(10).to_pandas().set_index("c").to_parquet(tmp_path / "shard.parquet")
    split_file(str(tmp_path / "shard.parquet"), tmp_path / "shards", 1)
    assert load_rows(tmp_path, features=features)[0].feature_names == expected
    assert load_rows(tmp_path / "shards", "part-00000", features=features)[0].feature_names == expected


@pytest.mark.parametrize(("features", "expected"), [((), ["x"]), (("x", "Unnamed: 0"), ["Unnamed: 0", "x"])])
def test_saved_unnamed_index_is_a_feature_only_if_selected_by_name(tmp_path, features, expected):
    (tmp_path / "shard.csv").write_text("Unnamed: 0.1,Unnamed: 0,x,Label\n0,0,5,1\n")
    assert load_rows(tmp_path, features=features)[0].feature_names == expected


@pytest.mark.parametrize("scale", [1, 11, 18, 37])
def test_decimal_label_is_exact(tmp_path, scale):
    labels = pa.array([Decimal(1), Decimal(0)], pa.decimal128(38, scale))
    pq.write_table(pa.table({"x": [1, 2], "label": labels}), tmp_path / "shard.parquet")
    assert load_rows(tmp_path)[3].tolist() == [1, 0]


def test_summary_has_the_weighted_moments_of_the_training_rows(tmp_path):
    generator, row_count = np.random.default_rng(1), 100_000
    features = np.column_stack(
        [1e9 + np.linspace(0, 1, row_count), generator.normal(size=row_count), [0.1] * row_count]
    )
    labels, weights, offsets = generator.random(row_count) < 0.1, 1 + np.arange(row_count) / 2**20, features[:, 1] + 1
    columns = dict(zip("abc", features.T, strict=True)) | {"label": labels, "w": weights, "o": offsets}
    pq.write_table(pa.table(columns), tmp_path / "shard.parquet", row_group_size=35_000)
    settings = {"weight": "w", "offset": "o", "negative_sampling_rate": 0.25, "holdout_fraction": 0.1}
    summary, _, held_out_offsets, _, held_out_weights = load_rows(tmp_path, **settings)
    is_training = ~np.isin(weights, held_out_weights)
    training_weights, deviations = weights * is_training, features - features[0]
    mean = np.average(deviations, 0, training_weights)

    assert (summary.row_count, summary.training_row_count) == (row_count, is_training.sum())
    assert summary.training_row_count == pytest.approx(90_000, abs=400)
    assert (summary.weight_sum, summary.training_weight_sum) == (weights.sum(), training_weights.sum())
    assert summary.click_weight_sum == training_weights[labels].sum()
    assert summary.offset_mean == pytest.approx(np.average(offsets, 0, training_weights) + math.log(4), rel=1e-12)
    assert_allclose(held_out_offsets, offsets[~is_training] + math.log(4), atol=1e-15)
    assert_allclose(summary.means, features[0] + mean, rtol=1e-15, atol=1e-13)
    assert_allclose(summary.click_means, features[0] + np.average(deviations, 0, training_weights * labels), atol=1e-13)
    assert_allclose(summary.variances, np.average((deviations - mean) ** 2, 0, training_weights), rtol=1e-6)
    assert_array_equal([summary.minima, summary.maxima], [features[is_training].min(0), features[is_training].max(0)])


def test_shard_without_clicks_is_ordinary(tmp_path):
    pq.write_table(pa.table({"x": [1, 3], "label": [0, 0]}), tmp_path / "shard.parquet")
    summary, *_ = load_rows(tmp_path)
    assert (summary.click_weight_sum, summary.click_means.tolist(), summary.variances.tolist()) == (0, [2], [1])


def test_summary_does_not_depend_on_the_thread_count(tmp_path):
    table = generate_table(200_000)
    pq.write_table(table.set_column(0, "a", [np.sin(table["a"])]), tmp_path / "shard.parquet", row_group_size=40_000)
    serial, parallel = (load_shard(str(tmp_path), "shard", DataSettings(), count)[1] for count in (1, 4))
    assert encode_value(serial) == encode_value(parallel)


@pytest.mark.parametrize(("row_count", "shard_count"), [(40_001, 3), (2, 4)])
@pytest.mark.parametrize("file_name", ["default.parquet", "small-groups.PARQUET", "file.arrow", "compressed.csv.gz"])
def test_split_file_gives_consecutive_row_ranges(tmp_path, file_name, row_count, shard_count):
    table = generate_table(row_count)
    WRITERS[file_name](table, tmp_path / file_name)
    split_file(str(tmp_path / file_name), tmp_path / "shards", shard_count)
    for index in range(shard_count):
        expected = table[row_count * index // shard_count : row_count * (index + 1) // shard_count]
        assert_shard_equals(tmp_path / "shards", expected, f"part-{index:05d}")
