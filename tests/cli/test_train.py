"""`detnewton train`, checked against the independent solver."""

import json
import os
import signal
import subprocess

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv
import pyarrow.feather
import pyarrow.parquet as pq
import pytest
from moto.server import ThreadedMotoServer
from pyarrow import fs

from acceptance.processes import is_running
from detnewton import Model
from detnewton.storage.log.index import VersionIndex
from testing.commands import COMMAND, run_command
from testing.reference import compute_model_gap
from testing.shards import build_columns, write_columns, write_shards
from testing.waiting import wait_until
from tests.cli.training import train_model


@pytest.fixture
def output_path(tmp_path):
    return tmp_path / "model.json"


def test_train_reaches_the_optimum_and_reports_each_round(tmp_path, output_path):
    directory = tmp_path / "_name with spaces"
    paths = [
        *write_shards(directory, shard_count=2),
        write_columns(directory / "région 1.parquet", dict(reversed(build_columns(seed=5).items()))),
        write_columns(directory / "empty.parquet", build_columns(row_count=0)),
        write_columns(directory / "no-clicks.parquet", build_columns(50) | {"label": np.zeros(50, np.int8)}),
    ]
    model, result = train_model(directory, output_path, "--json")
    assert model.converged
    assert (model.coverage, model.missing_shards) == (1.0, [])
    assert compute_model_gap(model, paths) <= 1e-8
    assert Model.decode_json(result.stdout) == model
    header, *rows = [line for line in result.stderr.splitlines() if not line.startswith(("pending", "delayed"))]
    assert header.split()[:3] == ["round", "kind", "loss"]
    assert [int(row.split()[0]) for row in rows] == list(range(1, model.round_count + 1))


def test_one_file_is_divided_among_workers_with_named_columns(tmp_path, output_path):
    columns = build_columns(6000)
    columns["click"] = columns.pop("label")
    columns["importance"] = np.random.default_rng(1).uniform(0.5, 2, 6000)
    path = write_columns(tmp_path / "clicks.parquet", columns)
    options = ["--workers", 3, "--label", "click", "--weight", "importance", "--exclude", "x3,x4"]
    model, result = train_model(path, output_path, *options)
    assert model.feature_names == ["x0", "x1", "x2"]
    assert compute_model_gap(model, [path], label="click", weight="importance") <= 1e-8
    effective_worker_counts = {row.split()[5] for row in result.stderr.splitlines() if "determinantal" in row}
    assert max(map(float, effective_worker_counts - {"-"})) > 2


@pytest.mark.parametrize("name", ["rows.csv", "_rows.csv", "rows.arrow"])
def test_one_file_of_another_format_is_used_whole(tmp_path, output_path, name):
    path = write_columns(tmp_path / "rows.parquet", build_columns(6000))
    write_table = pyarrow.csv.write_csv if name.endswith(".csv") else pyarrow.feather.write_feather
    table = pq.read_table(path)
    write_table(table.cast(pa.schema(dict.fromkeys(table.column_names, pa.float64()))), tmp_path / name)
    model, _ = train_model(tmp_path / name, output_path, "--workers", 3)
    assert model.row_count == 6000
    assert compute_model_gap(model, [path]) <= 1e-8


def test_invalid_manifest_is_an_error_that_names_it(tmp_path, output_path):
    write_shards(tmp_path / "data", shard_count=2)
    (tmp_path / "data/_manifest.json").write_text("stale")
    result = run_command("train", tmp_path / "data", "--output", output_path)
    assert result.returncode == 2 and "_manifest.json" in result.stderr and not output_path.exists()


def test_many_files_larger_than_the_memory_limit_share_few_workers(tmp_path, output_path):
    paths = write_shards(tmp_path / "data", shard_count=30, row_count=2000, feature_count=20)
    model, _ = train_model(tmp_path / "data", output_path, "--memory-limit", "2MB", "--state-directory", tmp_path / "s")
    assert compute_model_gap(model, paths) <= 1e-8
    summary = VersionIndex(tmp_path / "s/replicas/replica-0").read_entry(model.version).entry.decode_summary()
    assert summary.worker_count == 1
    assert sum(summary.read_byte_counts.values()) > sum(path.stat().st_size for path in paths) / 2


def test_train_reads_an_object_store(tmp_path, output_path, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    paths = write_shards(tmp_path / "data", shard_count=2)
    server = ThreadedMotoServer("127.0.0.1", port=0, verbose=False)
    server.start()
    try:
        query = f"endpoint_override=127.0.0.1:{server.get_host_and_port()[1]}&scheme=http&region=us-east-1"
        uri = f"s3://key:secret@clicks/hour%200/?{query}&allow_bucket_creation=true"
        filesystem, directory = fs.FileSystem.from_uri(uri)
        filesystem.create_dir(directory)
        fs.copy_files(str(tmp_path / "data"), directory, destination_filesystem=filesystem)
        model, _ = train_model(uri, output_path)
    finally:
        server.stop()
    assert model.snapshot == "hour 0"
    assert compute_model_gap(model, paths) <= 1e-8


def test_warm_start_from_the_optimum_takes_fewer_rounds(tmp_path, output_path):
    paths = write_shards(tmp_path / "data", shard_count=2)
    cold_model, _ = train_model(tmp_path / "data", output_path)
    warm_model, _ = train_model(tmp_path / "data", output_path, "--warm-start", output_path)
    assert warm_model.round_count < cold_model.round_count
    assert compute_model_gap(warm_model, paths) <= 1e-8


@pytest.mark.parametrize("replica_count", [1, 3])
def test_a_later_run_continues_from_the_state_directory(tmp_path, output_path, replica_count):
    write_shards(tmp_path / "hour-0", shard_count=2)
    paths = write_shards(tmp_path / "hour-1", shard_count=3, seed=1)
    options = ["--state-directory", tmp_path / "state", "--replicas", replica_count]
    first_model, _ = train_model(tmp_path / "hour-0", output_path, *options)
    second_model, _ = train_model(tmp_path / "hour-1", output_path, *options)
    renewal_count = second_model.version - first_model.version - second_model.round_count
    assert renewal_count in (0, 1)
    assert compute_model_gap(second_model, paths) <= 1e-8
    audit = run_command("audit", "--state-directory", tmp_path / "state", "--json")
    assert json.loads(audit.stdout)["replayed_count"] in (second_model.version, second_model.version + 1)

    result = run_command("train", tmp_path / "hour-1", "--output", output_path, *options[:2], "--replicas", 5)
    assert result.returncode == 2
    assert f"pass --replicas {replica_count}" in result.stderr


def test_a_later_run_may_use_an_older_snapshot(tmp_path, output_path):
    write_shards(tmp_path / "hour-5", shard_count=2)
    paths = write_shards(tmp_path / "hour-1", shard_count=2, seed=1)
    for snapshot in ("hour-5", "hour-1"):
        model, _ = train_model(tmp_path / snapshot, output_path, "--state-directory", tmp_path / "state")
    assert compute_model_gap(model, paths) <= 1e-8


def test_file_in_an_unknown_format_is_an_error(tmp_path, output_path):
    write_shards(tmp_path / "data", shard_count=2)
    (tmp_path / "data/rows.orc").write_bytes(b"ORC")
    result = run_command("train", tmp_path / "data", "--output", output_path)
    assert result.returncode == 2
    assert "rows.orc: it may hold rows" in result.stderr


def test_a_dangling_symbolic_link_is_a_bad_shard(tmp_path, output_path):
    write_shards(tmp_path / "data", shard_count=2)
    (tmp_path / "data/linked.parquet").symlink_to(tmp_path / "unmounted/rows.parquet")
    result = run_command("train", tmp_path / "data", "--output", output_path)
    assert result.returncode == 2
    assert "linked.parquet" in result.stderr
    assert not output_path.exists()


def test_the_output_cannot_replace_a_data_file(tmp_path):
    (path,) = write_shards(tmp_path / "data", shard_count=1)
    content = path.read_bytes()
    result = run_command("train", path, "--output", path)
    assert (result.returncode, path.read_bytes()) == (2, content)
    assert "would replace the data file" in result.stderr


def test_a_run_that_does_not_converge_says_so_and_exits_1(tmp_path, output_path):
    write_shards(tmp_path / "data", shard_count=2)
    result = run_command("train", tmp_path / "data", "--output", output_path, "--max-rounds", 1)
    assert result.returncode == 1
    assert "did not converge" in result.stderr
    assert not Model.load(output_path).converged


def replace_cell(name, value):
    return lambda columns: columns | {name: [value if row == 7 else cell for row, cell in enumerate(columns[name])]}


@pytest.mark.parametrize(
    ("corrupt_columns", "expected_words"),
    [
        pytest.param(replace_cell("x2", np.float32("nan")), ["x2", "nan"], id="nan"),
        pytest.param(replace_cell("x2", None), ["x2", "null"], id="null"),
        pytest.param(replace_cell("label", 2), ["label", "2"], id="label"),
        pytest.param(replace_cell("weight", -1.0), ["weight", "negative"], id="weight"),
        pytest.param(lambda columns: {k: v for k, v in columns.items() if k != "x1"}, ["x1"], id="missing-column"),
        pytest.param(lambda columns: columns | {"x0": ["text"] * 500}, ["x0", "string"], id="text-column"),
        pytest.param(None, ["parquet"], id="truncated"),
    ],
)
def test_a_bad_shard_exits_2_and_names_the_cause(tmp_path, output_path, corrupt_columns, expected_words):
    """The bad shard holds under 10% of the rows, so a cluster could have left it out."""
    for index in range(2):
        write_columns(tmp_path / f"data/good-{index}.parquet", build_columns(5000) | {"weight": np.ones(5000)})
    columns = build_columns(500) | {"weight": np.ones(500)}
    path = write_columns(tmp_path / "data/bad-shard.parquet", corrupt_columns(columns) if corrupt_columns else columns)
    if corrupt_columns is None:
        os.truncate(path, path.stat().st_size // 2)
    output_path.write_text("earlier model")
    result = run_command("train", tmp_path / "data", "--weight", "weight", "--output", output_path)
    assert result.returncode == 2, result.stderr
    message = result.stderr.replace(str(tmp_path), "").lower()
    assert all(word in message for word in ["bad-shard", *expected_words]), result.stderr
    assert output_path.read_text() == "earlier model"


def test_data_without_clicks_exits_2(tmp_path, output_path):
    write_columns(tmp_path / "data/a.parquet", build_columns(100) | {"label": np.zeros(100, np.int8)})
    result = run_command("train", tmp_path / "data", "--output", output_path)
    assert result.returncode == 2
    assert "click" in result.stderr.replace(str(tmp_path), "")
    assert not output_path.exists()


@pytest.fixture
def blocked_training(tmp_path, output_path):
    """Yield a `train` process whose workers are paused, its descendants and its workers."""
    # Reading the rows again in every round takes seconds, so the run cannot end before the pause.
    write_shards(tmp_path / "data", shard_count=2, row_count=200_000, feature_count=20)
    (tmp_path / "temporary").mkdir()
    options = ["--workers", "2", "--memory-limit", "1MB"]
    arguments = ["train", tmp_path / "data", "--output", output_path, *options]
    environment = os.environ | {"TMPDIR": str(tmp_path / "temporary")}
    with subprocess.Popen([*COMMAND, *arguments], env=environment, stderr=subprocess.PIPE, text=True) as process:
        parent = psutil.Process(process.pid)

        def find_workers():
            return next((nodes for launcher in parent.children() if len(nodes := launcher.children()) == 2), None)

        try:
            workers = wait_until(find_workers, timeout_seconds=180)
            for worker in workers:
                worker.suspend()
            wait_until(lambda: len(parent.children(recursive=True)) == 5)
            yield process, parent.children(recursive=True), workers
        finally:
            process.kill()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_a_signal_leaves_no_process_and_no_file(tmp_path, blocked_training, signal_number):
    process, descendants, _ = blocked_training
    process.send_signal(signal_number)
    assert "Traceback" not in process.communicate()[1]
    assert process.returncode != 0
    wait_until(lambda: not any(map(is_running, descendants)))
    assert not list((tmp_path / "temporary").iterdir())


def test_the_death_of_a_worker_fails_the_run(blocked_training, output_path):
    process, descendants, workers = blocked_training
    workers[0].kill()
    assert "was ended by signal 9" in process.communicate()[1]
    assert process.returncode == 1
    assert not any(map(is_running, descendants))
    assert not output_path.exists()
