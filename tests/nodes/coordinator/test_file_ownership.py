"""A file that moves between two workers' disks during a retrain, without a root or a manifest. On real processes."""

import signal
import sys
from contextlib import ExitStack

import pytest

from testing.deployment import run_deployment, run_node
from testing.processes import run_process
from testing.reference import compute_model_gap
from testing.shards import build_columns
from testing.snapshot_files import write_snapshot
from testing.waiting import wait_until

RARELY_LISTING_WORKER = """
import runpy
from detnewton.nodes.worker import service
service._COMPLETE_LISTING_SECONDS = 3600
runpy.run_module("detnewton", run_name="__main__")
"""


@pytest.mark.parametrize(("source", "target"), [("early", "late"), ("late", "early")])
def test_file_that_moves_between_two_listings_counts_once(tmp_path, source, target):
    paths = {
        name: write_snapshot(tmp_path / name, {f"{name}/{seed}.parquet": build_columns(seed=seed) for seed in seeds})
        for name, seeds in {"early": (0, 1), "late": (2, 3)}.items()
    }
    config = "--config", tmp_path / "deployment.toml"
    options = {name: [*config, "--name", name, "--data-directory", tmp_path / name] for name in paths}
    init_options = ["--shard", "early", "--shard", "late", "--max-shard-rows", 10_000]
    with run_deployment(tmp_path, init_options, []) as client, ExitStack() as stack:
        command = [sys.executable, "-c", RARELY_LISTING_WORKER, "worker", *map(str, options["early"])]
        stack.enter_context(run_process(command, signal.SIGKILL))
        wait_until(lambda: client.get_status().workers)
        retrain_id = client.submit_retrain("hour")
        wait_until(lambda: (progress := client.get_retrain(retrain_id).progress) and progress.coverage > 0)

        moved = paths[source].pop()
        paths[target].append(moved.rename(paths[target][0].with_name(moved.name)))
        stack.enter_context(run_node("worker", *options["late"]))

        assert client.wait_for_retrain(retrain_id, timeout_seconds=120).state == "published"
        model = client.get_model()
    assert (model.row_count, model.coverage) == (4 * len(build_columns()["label"]), 1)
    assert compute_model_gap(model, paths["early"] + paths["late"]) <= 1e-8
