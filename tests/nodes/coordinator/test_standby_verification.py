"""A shard without a root or a manifest, whose standby has other rows than its primary. On real processes."""

import signal
import sys
from contextlib import ExitStack, contextmanager
from functools import partial

import pytest

from detnewton.formats.settings import TimingSettings
from testing.commands import run_command
from testing.deployment import run_deployment, run_node
from testing.processes import run_process
from testing.reference import compute_model_gap
from testing.shards import build_columns
from testing.snapshot_files import write_snapshot
from testing.waiting import wait_until
from tests.nodes.coordinator.retrain_checks import assert_optimal, wait_for_delay

SHARD_OPTIONS = ["--shard", "part", "--max-shard-rows", 4000]
SLOW_WORKER = """
import functools, runpy, time
from detnewton.nodes.worker import inventory
wait_once = functools.cache(lambda: time.sleep({delay_seconds}))
list_files = inventory.list_snapshot_files
inventory.list_snapshot_files = lambda *arguments, **options: wait_once() or list_files(*arguments, **options)
runpy.run_module("detnewton", run_name="__main__")
"""


def run_standby(directory):
    config = "--config", directory / "deployment.toml"
    assert run_command("credential", "worker", *config, "--name", "standby", "--shard", "part").returncode == 0
    return run_node("worker", *config, "--name", "standby", "--data-directory", directory / "standby")


def run_primary(directory, name):
    config = "--config", directory / "deployment.toml"
    return run_node("worker", *config, "--name", name, "--data-directory", directory / "primary")


@pytest.fixture
def primary_paths(tmp_path):
    columns = build_columns()
    write_snapshot(tmp_path / "standby", {"part/0.parquet": columns | {"x0": -columns["x0"]}})
    return write_snapshot(tmp_path / "primary", {"part/0.parquet": columns})


@contextmanager
def run_with_slow_primary(directory, delay_seconds):
    config, script = ("--config", directory / "deployment.toml"), SLOW_WORKER.format(delay_seconds=delay_seconds)
    arguments = "worker", *config, "--name", "part", "--data-directory", directory / "primary"
    with run_deployment(directory, SHARD_OPTIONS, []) as client, run_standby(directory), ExitStack() as stack:
        stack.enter_context(run_process([sys.executable, "-c", script, *arguments], signal.SIGKILL))
        wait_until(lambda: len(client.get_status().workers) == 2)
        yield client


def test_stale_standby_is_not_trained_on_while_the_primary_lists_slowly(tmp_path, primary_paths):
    with run_with_slow_primary(tmp_path, 3 * TimingSettings().minor_timeout_seconds) as client:
        status = client.wait_for_retrain(client.submit_retrain("hour"), timeout_seconds=120)
        assert status.state == "published", status.reason
        assert compute_model_gap(client.get_model(), primary_paths) <= 1e-8


def test_stale_standby_is_not_trained_on_while_the_primarys_listing_hangs(tmp_path, primary_paths):
    with run_with_slow_primary(tmp_path, 3600) as client:
        wait_for_delay(client, client.submit_retrain("hour"), "has not listed its files yet")


def test_stale_standby_is_not_trained_on_while_the_primary_is_down(tmp_path, primary_paths):
    with run_deployment(tmp_path, SHARD_OPTIONS, []) as client, run_standby(tmp_path):
        wait_for_delay(client, retrain_id := client.submit_retrain("hour"), "since the request")
        with run_primary(tmp_path, "part"):
            assert_optimal(client, retrain_id, primary_paths)


def test_only_credential_of_a_shard_lists_it_under_any_name(tmp_path, primary_paths):
    with run_deployment(tmp_path, SHARD_OPTIONS, []) as client:
        (tmp_path / "credentials/workers/part.json").unlink()
        issue = partial(
            run_command, "credential", "worker", "--config", tmp_path / "deployment.toml", "--shard", "part"
        )
        assert "the designated worker" in issue("--name", "machine").stderr
        with run_standby(tmp_path):
            assert "the designated worker" in issue("--name", "machine").stderr
            assert "a standby" in issue("--name", "third").stderr
            assert "the designated worker" in issue("--name", "third", "--role", "designated").stderr
            assert "always designated" in issue("--name", "part", "--role", "standby").stderr
            with run_primary(tmp_path, "machine"):
                assert_optimal(client, client.submit_retrain("hour"), primary_paths)
