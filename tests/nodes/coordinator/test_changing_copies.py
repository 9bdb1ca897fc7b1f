"""Copies are changed, truncated, deleted and repaired at seeded times while retrains run. On real processes."""

import contextlib
import itertools
import os
import random
import shutil
import time

import pytest

from detnewton import Client
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from testing.commands import COMMAND, run_command
from testing.deployment import bootstrap_deployment
from testing.processes import run_process
from testing.reference import compute_model_gap
from testing.shards import build_columns
from testing.snapshot_files import write_file, write_manifest, write_snapshot
from testing.waiting import wait_until
from tests.nodes.coordinator.retrain_checks import wait_for_delay

FILE_COUNT, ROW_COUNT, RETRAIN_COUNT, FAULT_COUNT = 12, 1000, 3, 10
SEED = int(os.environ.get("DETNEWTON_COPIES_SEED", "0"))
FILES = {f"part/{index}.parquet": build_columns(ROW_COUNT, seed=index) for index in range(FILE_COUNT)}


class Deployment(contextlib.ExitStack):
    """One replica, and two workers that each have a copy of every file: a pool, or a shard's worker and its standby."""

    def __init__(self, directory, layout, authority):
        super().__init__()
        self.directory, self._layout, self._authority = directory, layout, authority
        self._config = "--config", directory / "deployment.toml"
        for root in ("source", "data", "disk-0", "disk-1"):
            write_snapshot(directory / root, FILES)
        if "manifest" in authority:
            write_manifest(directory / "data/hour")
        if authority == "manifest":
            shutil.rmtree(directory / "data/hour/part")

    def start_nodes(self):
        address = f"{HOST}:{self.enter_context(PortReservations()).reserve_free_port()}"
        options = ["--data", self.directory / "data"] * (self._authority != "agreement")
        options += ["--shard", "part", "--max-shard-rows", FILE_COUNT * ROW_COUNT] * (self._layout == "standby")
        assert run_command("init", self.directory, "--replica", address, *options).returncode == 0
        credentials = [["--name", "pool-default", "--worker-name", name] for name in "ab"]
        if self._layout == "standby":
            credentials = [["--name", "part"], ["--name", "standby"]]
            assert (
                run_command("credential", "worker", *self._config, *credentials[1], "--shard", "part").returncode == 0
            )
        self._replica = self._start_node("coordinator", "--name", "replica-0")
        self.workers = [
            self._start_node("worker", *credential, "--data-directory", self.directory / f"disk-{index}")
            for index, credential in enumerate(credentials)
        ]
        bootstrap_deployment(self._config[1])
        token = (self.directory / "credentials/operator.token").read_text().strip()
        ca_file = str(self.directory / "credentials/ca.crt")
        self.client = Client([f"https://{address}"], token, ca_file=ca_file, timeout_seconds=120)
        self._wait_for_workers()

    def replace_leader(self):
        self._replica.kill()
        self._replica.wait()
        self._replica = self._start_node("coordinator", "--name", "replica-0")
        self._wait_for_workers()

    def change_copy(self, generator):
        """Without a root or hashes, the designated worker's disk stays valid."""
        index = generator.randrange(FILE_COUNT // 3)
        disk = 1 if self._authority == "agreement" else generator.randrange(2)
        name, action = (
            f"part/{index}.parquet",
            generator.choice(["change", "overwrite", "truncate", "delete", "repair"]),
        )
        path, stale = self.directory / f"disk-{disk}/hour" / name, FILES[name] | {"x0": -FILES[name]["x0"]}
        if action == "repair" or not path.exists():
            write_file(path, FILES[name])
        elif action == "change":
            write_file(path, stale)
        elif action == "overwrite":
            status = path.stat()
            path.write_bytes(write_file(self.directory / "stale.parquet", stale).read_bytes())
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        elif action == "truncate":
            write_file(path, {column: values[:10] for column, values in FILES[name].items()})
        else:
            path.unlink()

    def repair_copies(self):
        for disk, name in ((disk, name) for disk in (0, 1) for name in FILES):
            path = self.directory / f"disk-{disk}/hour" / name
            if not path.exists() or path.read_bytes() != (self.directory / "source/hour" / name).read_bytes():
                write_file(path, FILES[name])

    def submit_retrain(self, number):
        return self.client.submit_retrain("hour", l2=1e-4 * (number + 1), gate=False)

    def check_model(self, version):
        model = self.client.get_model(version)
        paths = [self.directory / "source/hour" / name for name in FILES if name not in model.missing_shards]
        assert model.row_count == ROW_COUNT * len(paths) and compute_model_gap(model, paths) <= 1e-8
        assert model.coverage == pytest.approx(len(paths) / FILE_COUNT) and model.coverage >= 0.9
        return model

    def _start_node(self, role, *arguments):
        return self.enter_context(run_process([*COMMAND, role, *self._config, *arguments]))

    def _wait_for_workers(self):
        wait_until(
            lambda: sum(worker.state == "connected" for worker in self.client.get_status().workers) == len(self.workers)
        )


@pytest.mark.parametrize(
    ("layout", "authority"),
    [*itertools.product(["pool", "standby"], ["root", "root_and_manifest", "manifest"]), ("standby", "agreement")],
)
def test_every_published_model_has_the_authoritys_rows(tmp_path, layout, authority):
    generator = random.Random(f"{SEED} {layout} {authority}")
    with Deployment(tmp_path, layout, authority) as deployment:
        deployment.start_nodes()
        for number in range(RETRAIN_COUNT):
            submission_index, failover_index = sorted(generator.sample(range(FAULT_COUNT), 2))
            for index in range(FAULT_COUNT):
                deployment.change_copy(generator)
                if index == submission_index:
                    retrain_id = deployment.submit_retrain(number)
                if index == failover_index and number == 1:
                    deployment.replace_leader()
                time.sleep(generator.expovariate(20))
            deployment.repair_copies()
            status = deployment.client.wait_for_retrain(retrain_id, timeout_seconds=90)
            assert status.state == "published", status.reason
            deployment.check_model(status.version)
        status = deployment.client.wait_for_retrain(deployment.submit_retrain(RETRAIN_COUNT), timeout_seconds=90)
        assert status.state == "published" and deployment.check_model(status.version).coverage == 1
    result = run_command(
        "audit", "--state-directory", load_config(tmp_path / "deployment.toml").coordinators[0].data_directory
    )
    assert result.returncode == 0, result.stderr


def test_repeated_request_trains_again_only_if_a_designated_worker_lists_other_content(tmp_path):
    with Deployment(tmp_path, "standby", "agreement") as deployment:
        deployment.start_nodes()

        def run_retrain():
            status = deployment.client.wait_for_retrain(deployment.submit_retrain(0), timeout_seconds=90)
            assert status.state == "published", status.reason
            return status.version

        assert (version := run_retrain()) == run_retrain()
        for root in ("source", "disk-0"):
            write_file(tmp_path / root / "hour/part/0.parquet", build_columns(ROW_COUNT, seed=FILE_COUNT))
        assert deployment.check_model(run_retrain()).version > version


def test_request_after_the_death_of_a_designated_worker_does_not_use_its_standby(tmp_path):
    with Deployment(tmp_path, "standby", "agreement") as deployment:
        deployment.start_nodes()
        assert deployment.client.wait_for_retrain(deployment.submit_retrain(0), timeout_seconds=90).state == "published"
        deployment.workers[0].kill()
        wait_for_delay(deployment.client, deployment.submit_retrain(1), "manifest --write")
