"""Seeded backups of replica processes under load, faults and expiry, each compared by the hour that follows it."""

import json
import random
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from detnewton.storage.log.offline import open_indexes
from testing.commands import run_command
from testing.http import send_request
from testing.retrains import retrain_hour
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until
from tests.storage.replicas import flip_byte

SEED = 23
FAULTS = ("none", "killed", "paused", "emptied", "corrupt")
OPTIONS = [
    "--set=history.max_record_bytes=50000",
    "--set=history.maintenance_interval_seconds=0.2",
    "--set=training.window=2",
]


def write_hour(data_directory, hour, is_unfit):
    """An unfit hour lacks 90% of its clicks. `converted` is the label of another model, so it is no feature."""
    for shard in range(2):
        columns = build_columns(4000, seed=(hour, shard))
        columns["converted"] = build_columns(4000, seed=(hour, shard, 1))["label"]
        if is_unfit:
            columns["label"] = columns["label"] * (np.arange(4000) % 10 == 0)
        write_columns(data_directory / f"hour-{hour}/shard-{shard}.parquet", columns)


def run_load(cluster, l2):
    options = {"model": "conversion", "label": "converted", "l2": l2, "gate": False}
    assert retrain_hour(cluster, 0, **options).state == "published"


def request_schedule(cluster, url, settings=None):
    """Read the schedule, or replace it with `settings`. Return None while the replica is unavailable."""
    status, _, body = send_request(f"{url}/v1/schedule", cluster.operator_token, "PUT" if settings else "GET", settings)
    assert status in (200, 503), body
    return json.loads(body) if status == 200 else None


def run_backup(cluster, name, path):
    return run_command("backup", "--state-directory", cluster.get_node(name)["data_directory"], "--output", path)


def run_next_hour(cluster, hour):
    """Return what must be equal exactly, and the coefficients that are published after the hour."""
    previous = cluster.client.get_model()
    status = retrain_hour(cluster, hour)
    model = cluster.client.get_model()
    assert "converted" not in model.feature_names and status.gate.overall.current
    schedule = wait_until(partial(request_schedule, cluster, cluster.urls[0]))["settings"]
    measures = [check.measure for check in status.gate.failed_checks]
    exact = (
        status.id,
        status.state,
        measures,
        model.snapshot,
        model.older_snapshots,
        model.feature_names,
        schedule,
        previous.coefficients,
    )
    return exact, model.coefficients


def inject_fault(cluster, name, fault, generator):
    directory = Path(cluster.get_node(name)["data_directory"])
    if fault == "paused":
        cluster.pause_node(name)
    elif fault != "none":
        cluster.kill_node(name)
    if fault == "emptied":
        shutil.rmtree(directory)
    if fault == "corrupt":
        flip_byte(generator.choice(sorted((directory / "history/versions").iterdir())))
    if fault in ("emptied", "corrupt"):
        cluster.restart_node(name)


def test_each_backup_fails_or_restores_the_next_hour(start_cluster, tmp_path):
    generator, data_directory = random.Random(SEED), tmp_path / "data"
    unfit_hours = set(generator.sample(range(1, len(FAULTS) + 1), 2))
    for hour in range(len(FAULTS) + 1):
        write_hour(data_directory, hour, hour in unfit_hours)
    original = start_cluster(data_directory, *OPTIONS)
    run_load(original, 1e-3)
    assert retrain_hour(original, 0).state == "published"
    for hour, fault in enumerate(generator.sample(FAULTS, len(FAULTS)), start=1):
        faulty_name, healthy_name = generator.sample([f"replica-{number}" for number in range(3)], 2)
        inject_fault(original, faulty_name, fault, generator)
        run_load(original, 1e-2 * hour)
        schedule = {"enabled": False, "interval_seconds": 1000 + hour}
        wait_until(partial(request_schedule, original, original.get_node(healthy_name)["url"], schedule))
        paths = {name: tmp_path / f"backup-{hour}-{name}" for name in (faulty_name, healthy_name)}
        with ThreadPoolExecutor() as executor:
            backups = {name: executor.submit(run_backup, original, name, path) for name, path in paths.items()}
            for number in range(1, 5):
                run_load(original, 1e-3 * (10 * hour + number))
        if fault in ("killed", "paused"):
            (original.resume_node if fault == "paused" else original.restart_node)(faulty_name)
        wait_until(lambda: all(replica.is_ready for replica in original.client.get_status().replicas))
        expected, expected_coefficients = run_next_hour(original, hour)
        assert expected[1] == ("rejected" if hour in unfit_hours else "published")

        for name, path in paths.items():
            if (result := backups[name].result()).returncode != 0:
                assert name == faulty_name and fault != "none", result.stderr
                assert re.search("lack|history/|no saved version|does not exist", result.stderr), result.stderr
                assert "Traceback" not in result.stderr and not list(path.glob("*"))
                continue
            state_directory = tmp_path / f"restored-{hour}-{name}"
            target = "--data-directory", state_directory / "replicas/replica-0", "--minimum-version", 500
            assert run_command("restore", path, *target).returncode == 0
            restored = start_cluster(data_directory, *OPTIONS, replica_count=1, state_directory=state_directory)
            actual, coefficients = run_next_hour(restored, hour)
            restored.stop()
            assert actual == expected, (fault, name)
            np.testing.assert_allclose(coefficients, expected_coefficients, atol=1e-6)
    assert all(index.state.expired_version > 0 for index in open_indexes(original.state_directory))
