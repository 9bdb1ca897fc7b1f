import numpy as np
import pytest

from detnewton.numerics.limits import MAX_MAGNITUDE
from detnewton.objective.column_sketch import SketchSum

GENERATOR = np.random.default_rng(0)
NORMAL = GENERATOR.normal(size=3001)
COLUMNS = {
    "empty": [],
    "invalid": [np.nan, np.inf, -np.inf],
    "normal": NORMAL,
    "descending": np.sort(NORMAL)[::-1],
    "timestamps": 1.7e12 + np.arange(3001),
    "sentinels": GENERATOR.permutation([*NORMAL, *[np.nan, np.inf, -np.inf, -1e15, 3e38] * 40]),
    **{f"{count} distinct values": GENERATOR.integers(0, count, 3001) for count in (1, 2, 4, 5, 7, 8, 9, 30)},
}


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("name", COLUMNS)
def test_sketch_matches_the_sorted_column(name, dtype):
    column, total = np.array(COLUMNS[name], dtype), SketchSum()
    total.add_values("x", column)
    values, counts, interior = np.split(np.frombuffer(total.merge_columns()["x"]), [8, 16])
    cells = column.astype(float)[np.abs(column.astype(float)) <= MAX_MAGNITUDE]
    items = list(zip(*np.unique(cells, return_counts=True), strict=True))
    expected_tails = dict(items[:4] + items[-4:])
    assert sorted(zip(values[counts > 0], counts[counts > 0], strict=True)) == sorted(expected_tails.items())
    others = cells[~np.isin(cells, list(expected_tails))]
    assert interior == pytest.approx([len(others), others.mean(), others.var()] if len(others) else [0] * 3, rel=1e-11)


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("name", COLUMNS)
def test_histogram_of_a_column_equals_the_merged_histograms_of_its_cells(name, dtype):
    column, whole, parts = np.array(COLUMNS[name], dtype), SketchSum(), SketchSum()
    whole.add_values("x", column)
    for part in np.array_split(column[::-1].astype(float), 300):
        parts.add_values("x", part)
    assert parts.histograms.merge_columns() == whole.histograms.merge_columns()
    bins = np.frombuffer(whole.histograms.merge_columns()["x"][257:], np.uint64).reshape(-1, 4)
    assert len(bins) <= 32
    assert bins[:, 0].sum() == (np.abs(column.astype(float)) <= MAX_MAGNITUDE).sum()
