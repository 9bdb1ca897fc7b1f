"""The default number of `train`'s workers, and the parts of a CSV file that they share."""

import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from benchmarks.throttled_store import build_environment, run_store
from detnewton.cluster import source
from detnewton.datasets.listing import DataLocation, list_snapshot_files
from detnewton.datasets.snapshots import find_files
from detnewton.formats.settings import TrainingSettings
from detnewton.formats.splits import Split
from detnewton.loading.split_reader import SplitReader, SplitSource


@pytest.mark.parametrize(("feature_count", "byte_count", "expected"), [(10, 1e7, 1), (400, 3.3e9, 8), (2000, 3.3e9, 2)])
def test_small_or_wide_data_gets_fewer_workers(tmp_path, monkeypatch, feature_count, byte_count, expected):
    monkeypatch.setattr(source, "count_cores", lambda: 16)
    columns = {f"x{index}": [0.0] for index in range(feature_count)}
    pq.write_table(pa.table(columns | {"label": [1]}), tmp_path / "a.parquet")
    (file,) = find_files(str(tmp_path))
    assert source.choose_worker_count([file, replace(file, size=int(byte_count))], TrainingSettings()) == expected


@pytest.mark.parametrize(("group_row_count", "expected"), [(100_000, 1), (34_000, 3)])
def test_workers_do_not_outnumber_the_row_groups_of_an_object_store(tmp_path, monkeypatch, group_row_count, expected):
    monkeypatch.setattr(source, "count_cores", lambda: 16)
    monkeypatch.setattr(source, "MINIMUM_BYTES_PER_WORKER", 1)
    for name, value in build_environment("test").items() - os.environ.items():
        monkeypatch.setenv(name, value)
    table = pa.table({"x": np.arange(100_000.0), "label": np.arange(100_000) % 2})
    pq.write_table(table, tmp_path / "a.parquet", row_group_size=group_row_count)
    with run_store(tmp_path, 1e12) as store:
        assert source.choose_worker_count(find_files(store.uri), TrainingSettings()) == expected
    assert source.choose_worker_count(find_files(str(tmp_path)), TrainingSettings()) == 8


@pytest.mark.parametrize("file_name", ["clicks.csv", "my clicks (1).csv"])
def test_csv_file_holds_out_the_same_rows_with_any_worker_count(tmp_path, file_name):
    (tmp_path / file_name).write_text("x,label\n" + "1,0\n2,1\n" * 500)
    settings, masks = TrainingSettings(holdout_fraction=0.2), []
    for worker_count in 1, 2, 3:
        (scratch_directory := tmp_path / f"scratch-{worker_count}").mkdir()
        prepared = source.prepare_source(str(tmp_path / file_name), worker_count, scratch_directory, settings)
        files = list_snapshot_files(DataLocation(prepared.root), prepared.snapshot)
        assert len(files) == worker_count
        sources = [SplitSource(Split(entry, 0, 1), (file,), "", 0, False) for entry, file in files.items()]
        chunks = [chunk for item in sources for chunk in SplitReader(item, settings, ["x"]).read_chunks(10**8)]
        masks.append(np.concatenate([segment.read_roles()[3] for chunk in chunks for segment in chunk.segments]))
    assert 0 < masks[0].sum() < 1000
    assert masks[0].tolist() == masks[1].tolist() == masks[2].tolist()
