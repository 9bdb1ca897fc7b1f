"""A snapshot that one retrain could not use is not skipped by a later one for which the cause has passed."""

import pyarrow as pa

from testing.shards import build_columns, write_columns
from tests.validation.defective_hours import retrain_window


def test_newest_hour_with_another_vector_length_does_not_remove_the_older_ones(start_cluster, tmp_path):
    for number, length in enumerate([2, 2, 3, 2]):
        columns, directory = build_columns(3000, 4, number), tmp_path / "data" / f"hour-{number}"
        vectors = pa.array(zip(*(columns[f"x{index}"].tolist() for index in range(length)), strict=True))
        write_columns(directory / "part-0.parquet", {"vector": vectors, "label": columns["label"]})
        (directory / "_SUCCESS").touch()
    client = start_cluster(tmp_path / "data", "--workers=1", "--window=4", replica_count=1).client
    assert sorted(retrain_window(client, 2, gate=False).skipped_snapshots) == ["hour-0", "hour-1"]
    assert list(retrain_window(client, 3, gate=False).skipped_snapshots) == ["hour-2"]
    assert client.get_model().older_snapshots == ["hour-1", "hour-0"]
