import numpy as np
import pytest

from detnewton.numerics.limits import MAX_MAGNITUDE
from detnewton.objective.column_sketch import SketchSum
from detnewton.objective.order_statistics import decode_order_statistics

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
@pytest.mark.parametrize(("part_count", "level_count"), [(1, 1), (7, 2), (3000, 3)])
def test_order_statistics_are_cells_near_their_ranks(name, dtype, part_count, level_count):
    column, total = np.tile(np.array(COLUMNS[name], dtype), 3), SketchSum()
    for part in np.array_split(column, part_count):
        total.add_values("x", part)
    cells = np.sort(column.astype(float)[np.abs(column.astype(float)) <= MAX_MAGNITUDE])
    count, values = decode_order_statistics(total.order_statistics.merge_columns()["x"])
    assert (count, len(values)) == (len(cells), min(len(cells), 129))
    assert np.isin(values, cells).all()
    ranks, tolerance = (np.arange(len(values)) + 0.5) * count / 129, 1 + (level_count - 1) * count / 258
    assert (cells.searchsorted(values, "left") <= ranks + tolerance).all()
    assert (cells.searchsorted(values, "right") >= ranks - tolerance).all()
