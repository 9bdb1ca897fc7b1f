"""`detnewton backtest`, checked against the independent solver and scikit-learn's metrics."""

import json
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from detnewton import Model
from detnewton.api import ConnectionState
from detnewton.cli.commands import backtest
from detnewton.datasets.listing import DataLocation
from detnewton.errors import InputError
from detnewton.formats.reports import SNAPSHOT_WAIT_PREFIX, RetrainState
from detnewton.nodes.coordinator.inputs.snapshot_range import list_snapshot_range
from testing.commands import run_command
from testing.known_issues import check_expectation, expect_known_issue
from testing.metrics import compute_expected_metrics
from testing.reference import read_dataset, solve_reference
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until

FEATURE_NAMES = [f"x{index}" for index in range(5)]


def write_hours(root, hours, row_count=5000):
    paths = []
    for hour in hours:
        paths.append(write_columns(root / f"hour-{hour}" / "part.parquet", build_columns(row_count, seed=hour)))
        paths[-1].with_name("_SUCCESS").touch()
    return paths


def check_metrics(reported, labels, probabilities, tolerance=2e-4):
    expected = compute_expected_metrics(labels, probabilities)
    assert reported["auc"] == pytest.approx(expected.pop("auc"), abs=5e-4)
    assert {name: reported[name] for name in expected} == pytest.approx(expected, rel=tolerance)


def score_reference(training_paths, path):
    coefficients, intercept = solve_reference(read_dataset(training_paths, FEATURE_NAMES), 1e-6)[:2]
    rows = read_dataset([path], FEATURE_NAMES)
    return rows.labels, expit(rows.features @ coefficients + intercept)


def test_each_hour_is_scored_by_the_optimum_of_the_preceding_window(tmp_path):
    paths = write_hours(tmp_path / "data", range(7, 13))
    options = "--first", "hour-8", "--last", "hour-11", "--window", 2, "--output", "table.csv", "--plot", "plot.svg"
    report = json.loads(run_command("backtest", "data", *options, "--json", cwd=tmp_path).stdout)
    scores = [score_reference(paths[index - 2 : index], paths[index]) for index in (2, 3, 4)]
    assert [step["scored_snapshot"] for step in report["steps"]] == [None, "hour-8", "hour-9", "hour-10"]
    for step, expected in zip(report["steps"][1:], scores, strict=True):
        check_metrics(step["evaluation"], *expected)
    labels, probabilities = np.hstack(scores)
    check_metrics(report["overall"], labels, probabilities)
    pooled, bins = map(pd.DataFrame, (report["calibration_bins"], step["evaluation"]["calibration_bins"]))
    assert pooled["weight_sum"] @ pooled["click_rate"] == pytest.approx(labels.sum())
    labels, probabilities = scores[-1]
    parts = np.split(labels[probabilities.argsort()], bins["weight_sum"].cumsum().round().astype(int).tolist()[:-1])
    assert bins["click_rate"].tolist() == pytest.approx([part.mean() for part in parts], abs=0.003)
    losses = pd.read_csv(tmp_path / "table.csv")["log_loss"].tolist()[1:]
    assert losses == pytest.approx([step["evaluation"]["log_loss"] for step in report["steps"][1:]])
    assert "Calibration curve" in (tmp_path / "plot.svg").read_text()


def test_id_model_scores_the_hour_after_a_failed_one(tmp_path):
    for hour in range(4):
        columns = build_columns(3000, seed=hour)
        columns["site"], columns["kind"] = (8 * columns.pop("x0")).astype(int), (columns.pop("x1") + hour).astype(int)
        path = write_columns(tmp_path / f"hour-{hour}" / "part.parquet", columns)
    (tmp_path / "hour-2" / "part.parquet").write_text("corrupt")
    options = "--ids", "site", "--categorical", "kind"
    result = run_command("backtest", tmp_path, *options, "--json")
    assert result.returncode == 1
    assert "1 of 4 retrains failed" in result.stderr
    run_command("train", tmp_path / "hour-1", *options, "--output", tmp_path / "model.json")
    probabilities = Model.load(tmp_path / "model.json").predict_proba(pd.read_parquet(path))
    check_metrics(json.loads(result.stdout)["steps"][3]["evaluation"], columns["label"], probabilities, 2e-3)


def test_cluster_reads_each_hour_once_and_keeps_its_published_model(tmp_path, start_cluster):
    paths = write_hours(tmp_path / "data", range(5), row_count=100_000)
    cluster = start_cluster(tmp_path / "data", "--workers", 1, replica_count=1)
    client, arguments = cluster.client, ["backtest", "--last", "hour-3", "--state-directory", cluster.state_directory]
    client.wait_for_retrain(client.submit_retrain("hour-4"))
    published = client.get_model()

    steps = json.loads(run_command(*arguments, "--window", 3, "--json").stdout)["steps"]

    assert steps[0]["evaluation"] is None
    check_metrics(steps[3]["evaluation"], *score_reference(paths[:3], paths[3]))
    rounds = [client.get_round(item.version) for r in client.list_retrains() if not r.publish for item in r.rounds]
    read_byte_count = sum(sum(summary.read_byte_counts.values()) for summary in rounds)
    assert read_byte_count == pytest.approx(sum(path.stat().st_size for path in paths[:4]), rel=0.1)

    columns = build_columns(5000, seed=2)
    write_columns(paths[2], columns | {"label": columns["label"] * (np.arange(5000) < 500)})
    steps = json.loads(run_command(*arguments, "--first", "hour-1", "--gate", "--json").stdout)["steps"]

    assert [step["is_rejected"] for step in steps] == [False, True, False]
    check_metrics(steps[2]["evaluation"], *score_reference(paths[1:2], paths[3]))
    assert client.get_model() == client.get_model("latest") == published
    with pytest.raises(InputError, match="baseline_version needs publish = false"):
        client.submit_retrain("hour-4", baseline_version=0)
    with pytest.raises(InputError, match="belongs to model 'default'"):
        client.submit_retrain("hour-4", model="other", publish=False, baseline_version=published.version)


def test_range_of_nested_snapshots_is_in_order_of_time(tmp_path):
    names = ["dt=2027-03-01/hour=9", "dt=2027-03-01/hour=10", "dt=2027-03-02/hour=0"]
    for name in *names, "models":
        (tmp_path / name / "shard-1").mkdir(parents=True)
    location = DataLocation(str(tmp_path))
    assert list_snapshot_range(location, None, None, None).snapshots == names
    assert list_snapshot_range(location, names[1], "dt=2027-03-02/hour=5", None).snapshots == names[1:]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ([".", "--first", "hour-1"], "at least 2 snapshots, got ['hour-1']"),
        ([".", "--first", "hour-0", "--last", "day-1"], "'day-1' does not match the pattern"),
        ([".", "--plot", "plot.txt"], "the suffix of --plot must be"),
        ([".", "--label", "click"], "column 'click' is missing"),
        (["absent"], "absent"),
    ],
)
def test_bad_input_exits_2(tmp_path, arguments, message):
    write_hours(tmp_path, range(2))
    result = run_command("backtest", *arguments, cwd=tmp_path)
    assert result.returncode == 2
    assert message in result.stderr


@pytest.mark.parametrize("defect", ["no_label_marker", "staging_directory", "only_markers"])
def test_a_refused_hour_fails_and_the_next_one_is_scored(tmp_path, defect):
    paths = write_hours(tmp_path, range(4), row_count=2000)
    for path in paths:
        path.with_name("_LABELS_FINAL").touch()
    directory = paths[2].parent
    if defect == "no_label_marker":
        (directory / "_LABELS_FINAL").unlink()
    elif defect == "staging_directory":
        (directory / "_SUCCESS").unlink()
        write_columns(directory / "_temporary" / "part.parquet", build_columns(10))
    else:
        paths[2].unlink()
    options = ["--label-marker=_LABELS_FINAL"] * (defect == "no_label_marker")

    result = run_command("backtest", tmp_path, *options, "--window=2", "--workers=1", "--json")

    assert result.returncode == 1 and "1 of 4 retrains failed" in result.stderr
    steps = json.loads(result.stdout)["steps"]
    assert [step["version"] is None for step in steps] == [False, False, True, False]
    assert "hour-2" in steps[2]["reason"] and steps[3]["scored_snapshot"] == "hour-1"
    check_metrics(steps[3]["evaluation"], *score_reference(paths[:2], paths[3]))


@pytest.mark.parametrize("model_name", ["default", "conversion"])
def test_a_cluster_orders_the_range_by_the_configured_pattern(tmp_path, start_cluster, model_name):
    names = ["30-12-2026", "31-12-2026", "01-01-2027"]
    for path, name in zip(write_hours(tmp_path / "data", range(3), row_count=2000), names, strict=True):
        path.parent.rename(tmp_path / "data" / name)
    table = "schedule" if model_name == "default" else f"models.{model_name}.schedule"
    option = f'--set={table}.snapshot_pattern="%d-%m-%Y"'
    cluster = start_cluster(tmp_path / "data", "--workers=1", option, replica_count=1)
    arguments = "backtest", "--model", model_name, "--state-directory", cluster.state_directory, "--json"

    for bounds, expected_names in ([], names), (["--first", names[1]], names[1:]):
        result = run_command(*arguments, *bounds)
        assert result.returncode == 0, result.stderr
        assert [step["snapshot"] for step in json.loads(result.stdout)["steps"]] == expected_names


def test_cluster_skips_only_the_hour_that_lacks_a_file_of_its_manifest(tmp_path, start_cluster):
    """The next window awaits that hour for the straggler timeout, which exceeds the backtest's own."""
    paths = write_hours(tmp_path / "data", range(4), row_count=2000)
    lost_path = write_columns(paths[2].with_name("other.parquet"), build_columns(2000, seed=9))
    assert run_command("manifest", lost_path.parent, "--write").returncode == 0
    lost_path.unlink()
    options = "--workers=1", "--set=timing.straggler_timeout_seconds=20"
    cluster = start_cluster(tmp_path / "data", *options, replica_count=1)

    result = run_command("backtest", "--window=2", "--state-directory", cluster.state_directory, "--json")

    assert result.returncode == 1 and "1 of 4 retrains failed" in result.stderr
    steps = json.loads(result.stdout)["steps"]
    assert [step["version"] is None for step in steps] == [False, False, True, False]
    check_metrics(steps[3]["evaluation"], *score_reference(paths[:2], paths[3]))


def test_hour_of_a_disconnected_worker_is_not_incomplete(tmp_path, start_cluster):
    for index in range(2):
        write_columns(tmp_path / "data" / "hour-0" / f"shard-{index}.parquet", build_columns(2000, seed=index))
    (tmp_path / "data" / "hour-0" / "_SUCCESS").touch()
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    client = cluster.client
    cluster.kill_node("shard-0")
    retrain_id = client.submit_retrain("hour-0", publish=False)

    def find_shortage():
        status = client.get_retrain(retrain_id)
        return status if "no usable worker" in status.reason else None

    assert not backtest._is_incomplete(client, wait_until(find_shortage))


@pytest.mark.parametrize(
    ("workers", "expected"),
    [
        ([("east", "connected"), ("suspended", "disconnected")], True),
        ([("east", "connected"), ("east", "disconnected")], False),
        ([("east", "connected"), ("east", "unresponsive")], False),
        ([], False),
    ],
)
def test_unlisted_files_are_awaited_while_a_worker_is_absent(workers, expected):
    client, status = Mock(), Mock(state=RetrainState.DELAYED, suspended_sites=["suspended"])
    cluster, workers = client.get_status(), [Mock(site=site, state=ConnectionState(state)) for site, state in workers]
    cluster.workers = [worker for worker in workers if worker.state != "disconnected"]
    cluster.disconnected_workers = [worker for worker in workers if worker.state == "disconnected"]
    status.progress.lacks_files = True
    assert backtest._is_incomplete(client, status) == expected


@pytest.mark.parametrize(("wait_seconds", "is_cancelled"), [([100, 108, 112, 120], False), ([100, 108, 111], True)])
def test_timeout_counts_from_the_start_of_each_wait(monkeypatch, wait_seconds, is_cancelled):
    def follow_retrain(retrain_id, interval_seconds):
        for clock.monotonic.return_value in sorted([0, *wait_seconds, 130] + [110] * (not is_cancelled)):
            reason = f"{SNAPSHOT_WAIT_PREFIX}no marker" if clock.monotonic() in wait_seconds else "queued"
            yield SimpleNamespace(state=RetrainState.PENDING, reason=reason, age_seconds=clock.monotonic())

    clock, client = Mock(), Mock(follow_retrain=follow_retrain)
    for name, value in ("time", clock), ("ProgressPrinter", Mock()), ("msgspec", Mock()):
        monkeypatch.setattr(backtest, name, value, raising=False)
    backtest._run_on_cluster(client, "hour-0", 0)
    assert client.cancel_retrain.called == is_cancelled


@expect_known_issue("the status reports a failed listing as it does absent files")
def test_hour_is_not_incomplete_during_a_storage_outage():
    status = SimpleNamespace(state=RetrainState.PENDING, reason=f"{SNAPSHOT_WAIT_PREFIX}503 Service Unavailable")
    check_expectation(not backtest._is_incomplete(Mock(), status), status.reason)


@pytest.mark.parametrize(
    "state", ["connected", pytest.param("disconnected", marks=expect_known_issue("the wait has no timeout"))]
)
def test_hour_with_missing_files_is_cancelled_within_a_day(monkeypatch, state):
    def follow_retrain(retrain_id, interval_seconds):
        for clock.monotonic.return_value in range(0, 86_400, 600):
            yield Mock(state=RetrainState.DELAYED, suspended_sites=[], progress=Mock(lacks_files=True))

    clock, client = Mock(), Mock(follow_retrain=follow_retrain)
    cluster, workers = client.get_status(), [Mock(state=ConnectionState(name)) for name in ("connected", state)]
    cluster.workers = [worker for worker in workers if worker.state != "disconnected"]
    cluster.disconnected_workers = [worker for worker in workers if worker.state == "disconnected"]
    for name, value in ("time", clock), ("ProgressPrinter", Mock()), ("msgspec", Mock()):
        monkeypatch.setattr(backtest, name, value)
    status = backtest._run_on_cluster(client, "hour-0", 0)
    check_expectation(client.cancel_retrain.called, status.state)
