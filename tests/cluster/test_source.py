"""The default number of `train`'s workers."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from detnewton.cluster import source
from detnewton.data.snapshots import find_files
from detnewton.formats.settings import TrainingSettings


@pytest.mark.parametrize(("feature_count", "byte_count", "expected"), [(10, 1e7, 1), (400, 3.3e9, 8), (2000, 3.3e9, 2)])
def test_small_or_wide_data_gets_fewer_workers(tmp_path, monkeypatch, feature_count, byte_count, expected):
    monkeypatch.setattr(source, "count_cores", lambda: 16)
    columns = {f"x{index}": [0.0] for index in range(feature_count)}
    pq.write_table(pa.table(columns | {"label": [1]}), tmp_path / "a.parquet")
    (file,) = find_files(str(tmp_path))
    assert source.choose_worker_count([file, replace(file, size=int(byte_count))], TrainingSettings()) == expected
