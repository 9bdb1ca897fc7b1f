"""A categorical column whose thousands of features would cover almost none of its cells."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from detnewton.objective.profile import merge_profiles
from tests.model.profiling import build_encoding, profile_file

ROW_COUNT = 400_000


def encode_column(directory, values):
    pq.write_table(pa.table({"id": values}), path := directory / "rows.parquet")
    profiles = [profile_file(path, ["id"], part, 2, categorical=("id",)) for part in range(2)]
    return build_encoding([merge_profiles(profiles)], ["id"]).columns[0]


@pytest.mark.parametrize(
    ("values", "category_count"),
    [
        (np.arange(ROW_COUNT), 0),
        (np.arange(ROW_COUNT) // 5, 4095),
        (np.arange(40_000) // 5, 4095),
        (np.maximum(np.arange(ROW_COUNT) // 5, 40_000), 4095),
        (pa.array(np.arange(ROW_COUNT) // 10, mask=np.arange(ROW_COUNT) >= 40_000), 4000),
    ],
    ids=["unique", "recurring", "few rows", "long tail", "mostly missing"],
)
def test_columns_with_many_categories_are_encoded(tmp_path, values, category_count):
    assert len(encode_column(tmp_path, values).categories) == category_count


def test_frequent_categories_that_cover_few_of_many_rows_are_encoded(tmp_path):
    indexes = np.arange(10_000)
    pq.write_table(pa.table({"id": np.where(indexes < 1500, indexes % 300, indexes)}), path := tmp_path / "a.parquet")
    profile = profile_file(path, ["id"], 0, 1, categorical=("id",))
    counts = {category: count for category, count in profile.category_counts["id"].items() if count > 1}
    profiles = [replace(profile, category_counts={"id": counts})] * 400
    assert len(build_encoding(profiles, ["id"]).columns[0].categories) == 300
