"""Category names, profiles, and the encoding that follows from them."""

import itertools
import math
import tracemalloc
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from detnewton.errors import InputError
from detnewton.formats.settings import MAX_FEATURE_COUNT
from detnewton.formats.splits import SplitSize
from detnewton.model.encoding import Encoding, InputColumn
from detnewton.objective.profile import MAX_PROFILED_CATEGORY_COUNT, SplitProfile
from detnewton.readers import cells
from tests.model.profiling import build_encoding, profile_file


def build_profile(counts, missing_columns=()):
    return SplitProfile(size=SplitSize(), category_counts=counts, missing_columns=list(missing_columns))


TEXTS = ["007", "7", 'a,"b"', " é ", "NA", "007", None]
TEXT_COUNTS = {"007": 2, "7": 1, 'a,"b"': 1, " é ": 1, "NA": 1}
TEXT_TYPES = [pa.string(), pa.large_string(), pa.string_view(), pa.dictionary(pa.int8(), pa.string())]


@pytest.mark.parametrize("suffix", ["parquet", "arrow", "csv"])
@pytest.mark.parametrize(
    ("column", "expected"),
    [
        *((pa.array(TEXTS, data_type), TEXT_COUNTS) for data_type in TEXT_TYPES),
        (pa.array([7, -1, 7, None]), {"7": 2, "-1": 1}),
        (pa.array([7.0, 0.0, math.nan], pa.float32()), {"7": 1, "0": 1}),
        (pa.array([True, False, True, None]), {"true": 2, "false": 1}),
        (pa.array([Decimal(7), None]), {"7": 1}),
        (pa.array([None, None]), {}),
        (pa.array(["a", ""]), {"a": 1}),
    ],
)
def test_a_value_has_one_category_in_every_format(tmp_path, column, expected, suffix):
    table, path = pa.table({"c": column, "label": [0] * len(column)}), tmp_path / f"rows.{suffix}"
    if suffix == "csv":
        table.to_pandas().to_csv(path, index=False)
    elif suffix == "parquet":
        pq.write_table(table, path)
    else:
        with pa.ipc.new_file(path, table.schema) as writer:
            writer.write_table(table)
    profile = profile_file(path, ["c"], categorical=("c",))
    assert (profile.category_counts, profile.missing_columns) == ({"c": expected}, ["c"])


def test_large_integers_with_nulls_stay_distinct(tmp_path):
    pq.write_table(pa.table({"c": [2**60, 2**60 + 1, None]}), tmp_path / "rows.parquet")
    profile = profile_file(tmp_path / "rows.parquet", ["c"], categorical=("c",))
    assert profile.category_counts == {"c": {str(2**60): 1, str(2**60 + 1): 1}}


def test_missing_numbers_are_found_in_the_last_row_and_in_each_spelling(tmp_path):
    cells = ["", "NA", " n/a ", "NaN", "null", "\\N", "2.5"]
    names = [f"x{index}" for index in range(len(cells))]
    rows = [names, *[["1"] * len(cells)] * 100_000, cells]
    (tmp_path / "rows.csv").write_text("\n".join(map(",".join, rows)))
    assert profile_file(tmp_path / "rows.csv", names, missing="indicator").missing_columns == names[:-1]


def test_profile_is_bounded_and_keeps_exact_counts_of_frequent_categories(tmp_path):
    values = np.random.default_rng(0).zipf(1.05, 400_000)
    pq.write_table(
        pa.table({"c": values, "id": np.arange(len(values))}), tmp_path / "rows.parquet", row_group_size=9000
    )
    counts = profile_file(tmp_path / "rows.parquet", ["c", "id"], categorical=("*",)).category_counts
    assert (len(counts["c"]), counts["id"]) == (MAX_PROFILED_CATEGORY_COUNT, {})
    expected = pd.Series(values).value_counts()[:500]
    assert [counts["c"][str(value)] for value in expected.index] == expected.tolist()


def test_ids_of_a_large_row_group_are_not_all_held_as_objects(tmp_path, monkeypatch):
    monkeypatch.setattr("detnewton.loading.profiling._MAX_PENDING_CATEGORY_COUNT", MAX_PROFILED_CATEGORY_COUNT)
    ids = [f"{index:0200}" for index in range(150_000)]
    pq.write_table(pa.table({"id": ["", *["first"] * 5, *ids, *["last"] * 7]}), tmp_path / "rows.parquet")
    tracemalloc.start()
    try:
        profile = profile_file(tmp_path / "rows.parquet", ["id"], categorical=("id",))
        _, peak_byte_count = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_byte_count < sum(map(len, ids)) / 2
    recurring = {category: count for category, count in profile.category_counts["id"].items() if count > 1}
    assert (recurring, profile.missing_columns) == ({"first": 5, "last": 7}, ["id"])


def test_counts_of_all_parts_decide_what_is_rare_in_any_order(tmp_path):
    values = ["common"] * 100 + ["rare"] * 4
    values[0:100:20] = ["spread"] * 5
    pq.write_table(pa.table({"c": values}), tmp_path / "rows.parquet")
    profiles = [profile_file(tmp_path / "rows.parquet", ["c"], part, 4, categorical=("c",)) for part in range(4)]
    assert sum(profile.size.row_count for profile in profiles) == len(values)
    encodings = {build_encoding(order, ["c"]) for order in itertools.permutations(profiles)}
    assert [item.list_feature_names() for item in encodings] == [['c="common"', 'c="spread"', "c=other"]]


def test_rarest_categories_of_any_column_are_dropped_at_the_feature_limit():
    counts = {"a": {str(k): 10 + 2 * k for k in range(3000)}, "b": {str(k): 11 + 2 * k for k in range(3000)}}
    encoding = build_encoding([build_profile(counts, ["x", "b"])], ["a", "x", "b"])
    assert len(encoding.list_feature_names()) == MAX_FEATURE_COUNT
    kept = [counts[column.name][category] for column in encoding.columns for category in column.categories or ()]
    assert sorted(kept) == list(range(6010 - (MAX_FEATURE_COUNT - 5), 6010))


def test_indicators_above_the_feature_limit_are_refused():
    names = [f"x{index}" for index in range(MAX_FEATURE_COUNT - 1)]
    with pytest.raises(InputError, match="exclude 2 of the columns"):
        build_encoding([build_profile({}, names[:3])], names)


def test_feature_names_do_not_collide():
    texts = ["a", "other", "missing", "a=other", "a=missing", '"a"', 'a="a"', '"a=other"', 'a"="a', "a\\", "="]
    columns = [InputColumn(name, categories, True) for name in texts for categories in (None, tuple(texts))]
    features = Encoding(columns=tuple(columns)).list_features()
    meanings = {(f.column.name, f.kind, f.offset if f.kind.name == "CATEGORY" else None) for f in features}
    assert len({feature.name for feature in features}) == len(meanings)


@pytest.mark.parametrize("part_count", [1, 3])
@pytest.mark.parametrize("options", [{}, {"where": "narrow > 0"}, {"weight": "weight"}])
def test_page_decoder_and_arrow_give_equal_profiles(tmp_path, monkeypatch, part_count, options):
    values = np.random.default_rng(0).normal(size=3000)
    columns = {
        "narrow": values.astype(np.float32),
        "wide": values,
        "nan": np.where(values > 2, np.nan, values),
        "null": pa.array(values, mask=values < -2),
        "integer": (10 * values).astype(np.int64),
    }
    table = pa.table(columns | {"weight": 1.0 * (values < 1)})
    pq.write_table(table, tmp_path / "pages.parquet", row_group_size=700, write_page_checksum=True)
    (tmp_path / "arrow").mkdir()
    pq.write_table(table, tmp_path / "arrow" / "pages.parquet", row_group_size=700, compression="gzip")
    arrow_names, convert_column = set(), cells.convert_column

    def record_conversion(column, name, *arguments, **keywords):
        arrow_names.add(name)
        return convert_column(column, name, *arguments, **keywords)

    def profile_parts(directory):
        settings = {"missing": "indicator", "bucket": ("narrow",), **options}
        path = directory / "pages.parquet"
        return [profile_file(path, list(columns), part, part_count, **settings) for part in range(part_count)]

    monkeypatch.setattr(cells, "convert_column", record_conversion)
    expected = profile_parts(tmp_path / "arrow")
    assert arrow_names >= {"wide", "nan", "null", "integer"}
    arrow_names.clear()
    assert profile_parts(tmp_path) == expected
    assert arrow_names.isdisjoint(["wide", "nan", "null", "integer"])
