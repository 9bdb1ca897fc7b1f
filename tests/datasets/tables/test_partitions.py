"""`where` on partition keys, and requests that name their files."""

import json
import shutil
from datetime import UTC, date, datetime

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from sklearn.metrics import log_loss

from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.manifest import build_manifest, write_manifest
from detnewton.errors import InputError
from detnewton.evaluation.evaluator import evaluate_files
from detnewton.formats.settings import DataSettings
from testing.commands import run_command
from testing.listings import describe_shards
from testing.tables import CLUSTER_OPTIONS, assert_optimum, create_rows, run_retrain, train_model, wait_for_model


def write_file(path, seed):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(rows := create_rows(0, seed).drop_columns("hour"), path)
    return rows


def write_snapshot(directory, first_seed=0):
    """Return the rows of `device=1`. The other files are corrupt, so a retrain that opens one fails."""
    parts = []
    for seed, country in enumerate(["DE", "US"], first_seed):
        parts.append(write_file(directory / f"country={country}/device=1/a.parquet", seed))
    for name in "country=US/device=2", "country=FR/device=3":
        (directory / name).mkdir(parents=True)
        (directory / name / "a.parquet").write_bytes(b"corrupt" * 10_000)
    (directory / "_SUCCESS").touch()
    return parts


def test_train_skips_directories(tmp_path):
    parts = write_snapshot(tmp_path / "data")
    assert_optimum(train_model(tmp_path / "data", where="device = 1 and country <> 'DE'"), parts[1])
    with pytest.raises(InputError, match="device=2"):
        train_model(tmp_path / "data", where="country = 'US'")


def test_a_stored_column_overrides_the_directory(tmp_path):
    for name, hour in ("hour=1", 2), ("hour=2", 2), ("hour=3", 1):
        (tmp_path / "data" / name).mkdir(parents=True)
        pq.write_table(create_rows(hour, 0), tmp_path / "data" / name / "a.parquet")
    model = train_model(tmp_path / "data", where="hour = 2")
    assert (
        model.row_count
        == evaluate_files(model, str(tmp_path / "data"), DataSettings(where="hour = 2")).row_count
        == 6000
    )


@pytest.mark.parametrize("is_pool", [True, False])
def test_a_cluster_skips_directories(tmp_path, start_cluster, is_pool):
    older, newer = (write_snapshot(tmp_path / f"data/hour={hour}", 2 * hour) for hour in (1, 2))
    client = start_cluster(tmp_path / "data", *CLUSTER_OPTIONS[0 if is_pool else 2 :], replica_count=1).client
    model = run_retrain(client, "hour=2", window=2, where="device = 1")
    assert_optimum(model, pa.concat_tables([*older, *newer]))
    model = run_retrain(client, "hour=2", window=2, where="device = 1 and hour = 2 and country = 'US'")
    assert_optimum(model, newer[1])
    assert model.coverage == 1


def test_a_table_skips_partitions_by_typed_values(tmp_path):
    for hour in 8, 9, 10:
        times = pa.repeat(datetime(2027, 1, 9, hour, tzinfo=UTC), 3000)
        rows = create_rows(hour, hour).append_column("time", times)
        write_deltalake(tmp_path / "table", rows, partition_by=["hour", "time"], mode="append")
    for path in (tmp_path / "table/hour=8").rglob("*.parquet"):
        path.unlink()
    model = train_model(tmp_path / "table", where="time >= '2027-01-09T09:00:00' and hour < 10")
    assert_optimum(model, create_rows(9, 9))


def test_a_request_names_its_files(tmp_path, start_cluster):
    paths = [f"clicks/group={index}/{index}.parquet" for index in range(3)]
    parts = [write_file(tmp_path / "data" / path, seed) for seed, path in enumerate(paths)]
    (tmp_path / "data/clicks/.hoodie").mkdir()
    cluster = start_cluster(tmp_path / "data", *CLUSTER_OPTIONS, replica_count=1)
    model = run_retrain(client := cluster.client, "hour=1", files=paths[:2])
    assert_optimum(model, pa.concat_tables(parts[:2]))
    assert run_retrain(client, "hour=1", files=paths[1::-1]).version == model.version
    assert_optimum(run_retrain(client, "hour=1", files=paths[1:]), pa.concat_tables(parts[1:]))
    parts[2] = write_file(tmp_path / "data" / paths[2], 9)
    assert_optimum(run_retrain(client, "hour=1", files=paths[1:]), pa.concat_tables(parts[1:]))

    (tmp_path / "list").write_text("\n".join([*paths, "clicks/group=4/late.parquet\n"]))
    options = "--files-from", tmp_path / "list", "--where", '"group" >= 2', "--state-directory", cluster.state_directory
    result = run_command("retrain", "hour=2", *options)
    assert "late.parquet', which does not exist" in result.stdout, result.stderr
    late_rows = write_file(tmp_path / "late.parquet", 4)
    (tmp_path / "data/clicks/group=4").mkdir()
    (tmp_path / "late.parquet").rename(tmp_path / "data/clicks/group=4/late.parquet")
    model = wait_for_model(client, client.list_retrains()[0].id)
    assert_optimum(model, pa.concat_tables([parts[2], late_rows]))

    for fields, message in [
        ({"files": ["../a.parquet"]}, "relative to the root"),
        ({"files": ["/a.parquet"]}, "relative to the root"),
        ({"files": paths[:1] * 2}, "2 times"),
        ({"files": ["a.orc"]}, "Parquet"),
        ({"files": paths, "window": 2}, "window"),
    ]:
        with pytest.raises(InputError, match=message):
            client.submit_retrain("hour=3", **fields)


@pytest.mark.parametrize("is_table", [False, True])
def test_keys_are_features_in_training_and_scoring(tmp_path, is_table):
    days = [date(2027, 1, 1 + hour % 2) for hour in range(3)]
    parts = [create_rows(hour, hour).append_column("day", pa.repeat(days[hour], 3000)) for hour in range(3)]
    rows, path = pa.concat_tables(parts), tmp_path / "data"
    if is_table:
        write_deltalake(path, rows, partition_by=["day", "hour"])
    else:
        pq.write_to_dataset(rows, path, partition_cols=["day", "hour"])
    model = train_model(path, features=("x", "hour", "day"), categorical=("day",), where="day < '2027-02-01'")
    is_first_day = rows["hour"].to_numpy() != 1
    columns = {'day="2027-01-01"': is_first_day, 'day="2027-01-02"': ~is_first_day, "day=other": np.zeros(9000)}
    assert_optimum(model, pa.table(rows.to_pydict() | columns))
    model.save(tmp_path / "model.json")
    result = run_command("evaluate", tmp_path / "model.json", path, "--json")
    expected = log_loss(rows["label"], model.predict_proba(rows.to_pandas().astype({"day": str})))
    assert json.loads(result.stdout)["log_loss"] == pytest.approx(expected)
    with pytest.raises(InputError, match=r"day.*2027-01-0"):
        train_model(path, features=("x", "day"))


def test_evaluate_skips_directories(tmp_path):
    write_snapshot(tmp_path / "data")
    train_model(tmp_path / "data", where="device = 1").save(tmp_path / "model.json")
    result = run_command("evaluate", tmp_path / "model.json", tmp_path / "data", "--json")
    assert json.loads(result.stdout)["row_count"] == 6000, result.stderr


@pytest.mark.parametrize("hashes_files", [False, True])
@pytest.mark.parametrize(
    ("where", "expected"),
    [
        ("country = 'DE'", {"country=DE": 1}),
        ("country = 'US'", {"country=US": None}),
        ("country <> 'FR'", {"country=DE": 1, "country=US": None}),
        ("country = 'IT'", {"country=DE": 1}),
    ],
)
def test_a_late_partition_counts_only_if_it_can_match(tmp_path, hashes_files, where, expected):
    directory = tmp_path / "hour-1"
    for country in "AT", "DE", "FR", "US":
        write_file(directory / f"country={country}/a.parquet", 0)
    write_manifest(
        str(directory), DataSettings(), build_manifest(str(directory), DataSettings(), hashes_files=hashes_files)
    )
    for country in "AT", "US":
        shutil.rmtree(directory / f"country={country}")
    (directory / "_SUCCESS").touch()
    shards = describe_shards(SnapshotSettings(root=str(tmp_path)), where=f"{where} and country <> 'AT'")
    assert {name: file_count for name, (file_count, *_) in shards.items()} == expected
