"""A decimal32 or decimal64 column has the ids, categories and selected rows of the same decimal128 column."""

from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from testing.tables import train_model

ROW_COUNT = 1200
"""Scoring factorizes a column from 1,000 rows."""


def create_rows(data_type):
    generator = np.random.default_rng(0)
    indices = generator.integers(4, size=ROW_COUNT)
    prices = pa.array([None, *(Decimal(number).scaleb(-data_type.scale) for number in (-25, 0, 150))], data_type)
    labels = (generator.logistic(size=ROW_COUNT) < indices - 1.5).astype(int)
    return pa.table({"x": generator.normal(size=ROW_COUNT), "price": prices.take(indices), "label": labels})


@pytest.mark.parametrize("data_type", [pa.decimal32(8, 2), pa.decimal64(12, 2), pa.decimal64(12, 0)], ids=str)
@pytest.mark.parametrize(
    "settings",
    [{"ids": ("price",), "id_l2": 1e-3}, {"categorical": ("price",)}, {"where": "price >= 0"}],
    ids=["ids", "categorical", "where"],
)
def test_narrow_decimal_trains_and_scores_as_decimal128(tmp_path, data_type, settings):
    tables = create_rows(pa.decimal128(data_type.precision, data_type.scale)), create_rows(data_type)
    margins = []
    for index, table in enumerate(tables):
        pq.write_table(table, path := tmp_path / f"rows-{index}.parquet")
        model = train_model(path, **settings)
        margins += [model.compute_margins(rows.drop_null() if "where" in settings else rows) for rows in tables]
    np.testing.assert_allclose(margins[1:], [margins[0]] * 3, atol=1e-6)


@pytest.mark.parametrize("data_type", [pa.decimal32(8, 2), pa.decimal64(12, 2)], ids=str)
def test_series_of_narrow_decimals_scores_as_decimal128(tmp_path, data_type):
    rows, narrow_rows = (
        pa.concat_tables([create_rows(item).drop_null()] * 2) for item in (pa.decimal128(12, 2), data_type)
    )
    pq.write_table(rows, path := tmp_path / "rows.parquet")
    model, frame = train_model(path), narrow_rows.to_pandas(types_mapper=pd.ArrowDtype)
    np.testing.assert_allclose(model.compute_margins(dict(frame)), model.compute_margins(rows), atol=1e-6)
