"""`status` reports the workers that failed in a retrain, however briefly that retrain ran."""

import asyncio

import pytest

from detnewton import Client
from detnewton.nodes.coordinator.retrains import driver
from detnewton.training.scheduler.workers import Worker
from testing.deployment import run_node
from testing.shards import build_columns, write_columns
from testing.waiting import wait_until
from tests.nodes.coordinator.idle_leader import run_leader


@pytest.mark.parametrize("fault", [None, "infinite cell", "no clicks"])
async def test_error_after_the_last_periodic_progress_is_reported(deployment, tmp_path, monkeypatch, fault):
    """The only periodic progress is built before any inventory has arrived."""
    columns, listed_workers, set_inventory = build_columns(2000), set(), Worker.set_inventory
    if fault == "infinite cell":
        columns["x0"][7] = float("inf")
    elif fault == "no clicks":
        columns["label"][:] = 0
    write_columns(tmp_path / "data/hour-1/part.parquet", columns)
    (tmp_path / "data/hour-1/_SUCCESS").touch()
    (tmp_path / "empty").mkdir()
    directory = tmp_path / "deployment"

    def record_inventory(worker, *arguments):
        set_inventory(worker, *arguments)
        listed_workers.add(worker.name)

    def run_worker(name, *options):
        arguments = "--config", directory / "deployment.toml", "--name=pool-default", "--threads=1"
        return run_node("worker", *arguments, f"--worker-name={name}", *options)

    def run_retrain():
        token = (directory / "credentials/operator.token").read_text().strip()
        url = deployment.config.coordinators[0].url
        client = Client(url, token, ca_file=directory / "credentials/ca.crt")
        with run_worker("without-files", "--data-directory", tmp_path / "empty"):
            retrain_id = client.submit_retrain("hour-1")
            wait_until(lambda: listed_workers)
            with run_worker("healthy"):
                return client.wait_for_retrain(retrain_id, timeout_seconds=120).state, client.get_status().workers

    monkeypatch.setattr(driver, "_PROGRESS_SECONDS", 3600)
    monkeypatch.setattr(Worker, "set_inventory", record_inventory)
    async with run_leader(deployment.config):
        state, workers = await asyncio.to_thread(run_retrain)
    assert state == ("failed" if fault else "published")
    assert [worker.worker for worker in workers if worker.error] == ["pool-default:without-files"]
