"""With `--missing indicator`, a file may lack every feature of its snapshot."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from detnewton import Model
from testing.commands import run_command, run_successfully

ROW_COUNT = 600
WRITERS = {"parquet": pq.write_table, "csv": pyarrow.csv.write_csv}


def write_snapshot(directory, suffix, stores_nulls):
    """`x` is null in all rows of the first file, which has that column only with `stores_nulls`."""
    directory.mkdir()
    generator = np.random.default_rng(0)
    for index in range(3):
        values = generator.integers(4, size=ROW_COUNT)
        columns = {"label": (generator.logistic(size=ROW_COUNT) < values - 2).astype(int), "unused": values}
        if index or stores_nulls:
            columns["x"] = pa.array(values, mask=np.full(ROW_COUNT, index == 0))
        WRITERS[suffix](pa.table(columns), directory / f"part-{index}.{suffix}")
    return directory


@pytest.mark.parametrize(
    ("suffix", "options"),
    [
        ("parquet", "--features x"),
        ("parquet", "--exclude unused --ids x"),
        ("csv", "--features x --categorical x"),
    ],
)
def test_file_without_features_trains_as_one_with_nulls(tmp_path, suffix, options):
    predictions = []
    for stores_nulls in (False, True):
        snapshot, path = write_snapshot(tmp_path / str(stores_nulls), suffix, stores_nulls), tmp_path / "model.json"
        run_successfully("train", snapshot, "--missing", "indicator", *options.split(), "--output", path)
        model = Model.load(path)
        assert model.row_count == 3 * ROW_COUNT
        predictions.append(model.predict_proba(pa.table({"x": [0, 1, 2, 3, None]})))
    np.testing.assert_allclose(*predictions, atol=1e-3)


@pytest.mark.parametrize(
    ("options", "message"), [("--exclude unused,x", "no feature is selected"), ("--features price", "'price'")]
)
def test_snapshot_without_features_is_refused(tmp_path, options, message):
    snapshot = write_snapshot(tmp_path / "data", "parquet", stores_nulls=False)
    result = run_command("train", snapshot, "--missing", "indicator", *options.split(), cwd=tmp_path)
    assert result.returncode == 2 and message in result.stderr
