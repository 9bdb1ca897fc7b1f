"""Verdicts on a running cluster. `DETNEWTON_TEST_SEEDS=N` runs the property test with N seeds."""

import json
import os

import numpy as np
import pyarrow.parquet as pq
import pytest

from detnewton import Model
from testing.commands import run_command
from testing.reference import compute_model_gap
from testing.shards import write_columns
from testing.waiting import wait_until
from tests.validation.defective_hours import DEFECTS, Hours, retrain_window


@pytest.fixture
def hours(tmp_path):
    hours = Hours(tmp_path / "data")
    for number in range(3):
        hours.write_hour(number)
    return hours


@pytest.mark.parametrize("seed", range(int(os.environ.get("DETNEWTON_TEST_SEEDS", "2"))))
def test_every_published_model_is_the_optimum_of_the_fit_hours(start_cluster, hours, seed):
    generator = np.random.default_rng(seed)
    window = int(generator.integers(2, 8))
    cluster = start_cluster(hours.root, "--workers=2", f"--window={window}", replica_count=1)

    def draw_defect():
        return str(generator.choice(list(DEFECTS))) if generator.random() < 0.4 else None

    def check_retrain(number, **settings):
        status, snapshot = retrain_window(cluster.client, number, **settings), f"hour-{number}"
        if hours.defects[snapshot]:
            assert status.state in ("rejected", "failed"), hours.defects[snapshot]
            return
        assert status.state == "published", status.reason
        model = cluster.client.get_model()
        assert (model.snapshot, model.coverage, model.missing_shards) == (snapshot, 1, [])
        assert not any(hours.defects[name] for name in model.older_snapshots)
        assert compute_model_gap(model, hours.list_paths(snapshot, *model.older_snapshots)) <= 1e-8
        for name in hours.defects.keys() & {f"hour-{number - age}" for age in range(1, window)}:
            assert name in (status.skipped_snapshots if hours.defects[name] else model.older_snapshots)

    check_retrain(2)
    for number in range(3, 16):
        if generator.random() < 0.5:  # An earlier hour arrives late, or is rewritten.
            hours.write_hour(max(0, number - generator.integers(1, window + 1)), draw_defect())
        other = f"hour-{number - generator.integers(1, 3)}"
        if generator.random() < 0.2 and hours.defects.get(other, "truncated file") != "truncated file":
            hours.add_manifest(other)
        if generator.random() < 0.85:
            hours.write_hour(number, draw_defect())
            for repetition in range(generator.choice(3, p=[0.2, 0.6, 0.2])):
                check_retrain(number, l2=1e-5 if repetition and generator.random() < 0.5 else 1e-6)
    cluster.stop()
    audit = run_command("audit", "--state-directory", cluster.state_directory)
    assert audit.returncode == 0, audit.stderr


def test_a_verdict_outlasts_the_leader_the_settings_and_a_manifest_until_an_override(start_cluster, hours):
    cluster = start_cluster(hours.root, "--workers=1", "--window=3")
    client = cluster.client
    retrain_window(client, 2)
    hours.write_hour(3, "lost clicks")
    rejected = retrain_window(client, 3, features=["x*"] * 2000)  # Too long for the retrain's record.
    assert rejected.state == "rejected"
    cluster.kill_node(cluster.get_leader())
    hours.add_manifest("hour-3")
    hours.write_hour(4)
    candidate = retrain_window(
        client, 4, l2=1e-4, publish=False
    )  # An override does not replace a newer snapshot's model.
    assert "clicks are missing" in candidate.skipped_snapshots["hour-3"]
    assert client.get_model(candidate.version).older_snapshots == ["hour-2", "hour-1"]
    client.override_gate(rejected.id)
    hours.write_hour(5)
    assert retrain_window(client, 5).state == "published"
    assert client.get_model().older_snapshots == ["hour-4", "hour-3"]


def test_an_override_of_new_units_leaves_the_old_ones_out(start_cluster, hours):
    client = start_cluster(hours.root, "--workers=1", "--window=4", replica_count=1).client
    retrain_window(client, 2)
    for number in (3, 4):
        hours.write_hour(number, "other units")
    rejected = retrain_window(client, 3)
    assert "column 'x1' has other units" in rejected.reason
    assert retrain_window(client, 3).id == rejected.id
    client.override_gate(rejected.id)
    assert compute_model_gap(client.get_model(), hours.list_paths("hour-3")) <= 1e-8
    assert sorted(retrain_window(client, 4).skipped_snapshots) == ["hour-1", "hour-2"]
    assert compute_model_gap(client.get_model(), hours.list_paths("hour-3", "hour-4")) <= 1e-8


def test_a_revert_to_a_renewal_withdraws_the_baseline_of_an_override(start_cluster, hours):
    client = start_cluster(hours.root, "--workers=1", "--window=3", replica_count=1).client
    renewal_version = retrain_window(client, 2).version + 1
    wait_until(lambda: client.get_status().replicas[0].latest_version >= renewal_version)
    assert client.get_round(renewal_version).kind == "renewal"
    for number in (3, 4):
        hours.write_hour(number, "lost clicks")
    client.override_gate(retrain_window(client, 3).id)
    client.revert_model(renewal_version)
    assert client.get_model().snapshot == "hour-2"
    assert "clicks are missing" in retrain_window(client, 4).reason


def test_hours_without_a_new_column_are_skipped_unless_it_may_be_missing(start_cluster, hours):
    client = start_cluster(hours.root, "--workers=1", "--window=4", replica_count=1).client
    retrain_window(client, 2)
    for number in (3, 4):
        hours.write_hour(number, feature_count=5)
        assert "lacks the feature 'x4'" in retrain_window(client, number).skipped_snapshots["hour-2"]
    assert compute_model_gap(client.get_model(), hours.list_paths("hour-3", "hour-4")) <= 1e-8
    assert retrain_window(client, 4, missing="indicator").skipped_snapshots == {}
    model = client.get_model()
    assert (len(model.older_snapshots), model.feature_names[-1]) == (3, "x4=missing")
    assert model.coefficients[-1] != 0


def test_many_damaged_hours_do_not_stop_the_next_one(start_cluster, hours):
    for number in range(3, 24):
        hours.write_hour(number, "truncated file" if number < 23 else None)
    cluster = start_cluster(hours.root, "--workers=2", "--window=24", replica_count=1)
    status = retrain_window(cluster.client, 23)
    assert (status.state, len(status.skipped_snapshots)) == ("published", 20)
    assert cluster.client.get_model().older_snapshots == ["hour-2", "hour-1", "hour-0"]
    lines = (cluster.state_directory / "nodes.log").read_text().splitlines()
    assert len({json.loads(line)["retrain"] for line in lines if "snapshot skipped" in line}) <= 3


LABEL_DEFECTS = {
    "inverted": (lambda labels: 1 - labels, "its labels are inverted"),
    "all clicks": (np.ones_like, "clicks are inflated"),
    "zeroed": (np.zeros_like, "clicks are missing"),
    "shuffled": (lambda labels: np.roll(labels, 1), "normalized entropy rose"),
}


def corrupt_labels(hours, snapshot, defect):
    """Return the expected cause of the verdict."""
    transform_labels, cause = LABEL_DEFECTS[defect]
    for path in hours.list_paths(snapshot):
        columns = {name: np.array(values) for name, values in pq.read_table(path).to_pydict().items()}
        write_columns(path, columns | {"label": transform_labels(columns["label"])})
    return cause


def train_window(hours, snapshot, window, *options):
    """Return the model that `train` writes, which must be the optimum of the snapshots that it lists, and stderr."""
    output_path = hours.root.parent / "model.json"
    result = run_command("train", hours.root / snapshot, "--window", window, "--output", output_path, *options)
    assert result.returncode == 0, result.stderr
    model = Model.load(output_path)
    assert model.snapshot == snapshot
    assert compute_model_gap(model, hours.list_paths(snapshot, *model.older_snapshots)) <= 1e-8
    return model, result.stderr


@pytest.mark.parametrize(
    ("defect", "window"),
    [*((defect, 3) for defect in LABEL_DEFECTS), ("all clicks", 2), ("zeroed", 2), ("shuffled", 2)],
)
def test_train_skips_an_older_snapshot_with_corrupt_labels(hours, defect, window):
    cause = corrupt_labels(hours, "hour-1", defect)
    model, stderr = train_window(hours, "hour-2", window)
    assert model.older_snapshots == (["hour-0"] if window == 3 else [])
    assert f"the window skips hour-1: {cause}" in stderr and "warning" not in stderr


@pytest.mark.parametrize(("defect", "window"), [("inverted", 3), ("shuffled", 3), ("zeroed", 2)])
def test_train_writes_the_model_of_an_unfit_newest_snapshot_with_a_warning(hours, defect, window):
    cause = corrupt_labels(hours, "hour-2", defect)
    model, stderr = train_window(hours, "hour-2", window)
    assert len(model.older_snapshots) == window - 1
    assert f"warning: the model includes hour-2, which a cluster would reject: {cause}" in stderr


def test_train_skips_an_inverted_snapshot_that_would_cancel_the_named_one(hours):
    corrupt_labels(hours, "hour-1", "inverted")
    model, stderr = train_window(hours, "hour-2", 2)
    assert model.older_snapshots == []
    assert "the window skips hour-1: its labels are inverted" in stderr
    assert "which a cluster would reject: snapshots 'hour-2' and 'hour-1' contradict each other" in stderr


def test_first_window_of_two_does_not_publish_a_cancelled_model(hours, start_cluster):
    generator = np.random.default_rng(0)
    for path in hours.list_paths("hour-1", "hour-2"):
        features = generator.standard_normal((4, 20_000))
        labels = generator.logistic(size=20_000) < np.linspace(-0.6, 0.6, 4) @ features - 1
        write_columns(path, {f"x{index}": values for index, values in enumerate(features)} | {"label": 1 * labels})
    corrupt_labels(hours, "hour-1", "inverted")
    client = start_cluster(hours.root, replica_count=1).client
    status = client.wait_for_retrain(client.submit_retrain("hour-2", window=2), timeout_seconds=60)
    assert status.state == "rejected" and "'hour-2' and 'hour-1' contradict each other" in status.reason
    client.override_gate(status.id)
    assert compute_model_gap(client.get_model(), hours.list_paths("hour-2")) <= 1e-8


def test_the_verdicts_of_train_do_not_depend_on_earlier_runs(hours, tmp_path):
    options = "--state-directory", tmp_path / "state"
    corrupt_labels(hours, "hour-1", "inverted")
    # This run accepts the inverted hour, publishes its model, and finds the healthy one unfit.
    assert train_window(hours, "hour-1", 2, *options)[0].older_snapshots == []
    for _ in range(2):
        model, stderr = train_window(hours, "hour-2", 3, *options)
        assert model.older_snapshots == ["hour-0"]
        assert "the window skips hour-1" in stderr and "warning" not in stderr


def test_a_local_sweep_skips_an_unfit_snapshot_and_reports_it_once(hours, tmp_path):
    corrupt_labels(hours, "hour-1", "shuffled")
    output_path = tmp_path / "model.json"
    result = run_command("sweep", hours.root / "hour-2", "--window=3", "--l2=1e-1,1e-4", "--output", output_path)
    assert result.stderr.count("the window skips hour-1") == 1
    assert Model.load(output_path).older_snapshots == ["hour-0"]
