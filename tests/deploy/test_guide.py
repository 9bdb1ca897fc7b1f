"""Follows docs/deployment.md on loopback. Each node runs its unit's command and has only the files the guide lists."""

import contextlib
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
import urllib.request
import uuid
from pathlib import Path

from detnewton import Model
from detnewton.cluster.ports import PortReservations
from detnewton.security.credentials import read_token
from detnewton.security.tls import create_client_context
from detnewton.security.tokens import Role
from testing.commands import run_command
from testing.processes import run_process
from testing.reference import compute_model_gap
from testing.rolling_deployment import reserve_port_pair
from testing.shards import build_columns, write_columns

REPOSITORY = Path(__file__).parents[2]
GUIDE = (REPOSITORY / "docs" / "deployment.md").read_text()
BINARY_DIRECTORY = Path(sys.executable).parent
SITES = ["east", "central", "west"]


def write_spark_hour(directory, file_count, seed):
    """Write what `partitionBy("region").parquet(directory)` does, with `file_count` files in each partition."""
    job_id, paths = uuid.UUID(int=seed), []
    for site_index, site in enumerate(SITES):
        for index in range(file_count):
            path = directory / f"region={site}" / f"part-{index:05}-{job_id}.c000.snappy.parquet"
            paths.append(write_columns(path, build_columns(5000, seed=(seed, site_index, index))))
            path.with_name(f".{path.name}.crc").write_bytes(b"crc")
    (directory / "_SUCCESS").touch()
    return paths


class GuideRunner:
    def __init__(self, directory, ports, deployment_name):
        self._deployment_directory = directory / deployment_name
        self._directory = directory
        self.ports = {host: reserve_port_pair(ports) for host in set(re.findall(r"(\w+)\.example\.com", GUIDE))}

    def run_block(self, marker):
        """Run the guide's shell block that contains `marker`, with its hosts and directories replaced."""
        (script,) = (block for block in re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL) if marker in block)
        script = "\n".join([*re.findall(r"^export .*", GUIDE, re.MULTILINE), script]) if "retrain" in script else script
        script = re.sub(r"(\w+)\.example\.com(:7400)?", lambda match: f"127.0.0.1:{self.ports[match[1]]}", script)
        script = script.replace("/data/clicks", "clicks").replace("/var/lib/detnewton", "state")
        environment = os.environ | {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}"}
        subprocess.run(["bash", "-euc", script], cwd=self._directory, env=environment, check=True)

    @contextlib.contextmanager
    def run_node(self, role, name, host=None, options=()):
        kind = {"coordinator": "Replica", "relay": "Relay"}.get(role, "Worker")
        secrets = re.search(rf"\| {kind} \| `(credentials/.*?)`", GUIDE)[1].replace("NAME", name)
        machine = self._directory / "machines" / (host or name)
        for relative_path in ("deployment.toml", "credentials/ca.crt", secrets):
            source, destination = self._deployment_directory / relative_path, machine / relative_path
            destination.parent.mkdir(parents=True, exist_ok=True)
            (shutil.copytree if source.is_dir() else shutil.copy)(source, destination)
        unit = (REPOSITORY / "deploy" / "systemd" / f"detnewton-{role}@.service").read_text()
        replacements = {"/opt/detnewton/bin": BINARY_DIRECTORY, "/etc/detnewton": machine, "${SITE}": "east"}
        replacements |= {"%i": name.replace("=", r"\x3d"), "%H": host}
        arguments = shlex.split(re.search(r"ExecStart=(.*)", unit)[1])
        for old, new in replacements.items():
            arguments = [argument.replace(old, str(new)) for argument in arguments]
        with run_process([*arguments, *options]) as process:
            yield
        assert process.returncode == 0


def test_guide_leads_to_a_published_model_and_an_audited_backup(tmp_path):
    day_directory = tmp_path / "clicks" / "dt=2027-03-01"
    first_paths = write_spark_hour(day_directory / "hour=05", file_count=3, seed=1)
    with contextlib.ExitStack() as stack:
        guide = GuideRunner(tmp_path, stack.enter_context(PortReservations()), "production")
        guide.run_block("detnewton init production")
        for index in range(5):
            stack.enter_context(guide.run_node("coordinator", f"replica-{index}"))
        for index, site in enumerate(SITES):
            stack.enter_context(guide.run_node("relay", f"relay-{index}"))
            stack.enter_context(guide.run_node("pool", f"pool-{site}", host=f"w{index}"))
        guide.run_block("detnewton bootstrap")
        guide.run_block("detnewton status")
        second_paths = write_spark_hour(day_directory / "hour=06", file_count=4, seed=2)
        stack.enter_context(guide.run_node("pool", "pool-east", host="w3"))
        guide.run_block("--window")
        guide.run_block("detnewton backup")
        guide.run_block("replica replace")
    for file_name, paths in (("model.json", first_paths), ("window.json", first_paths + second_paths)):
        model = Model.load(tmp_path / file_name)
        assert model.converged and model.coverage == 1
        # The gap is measured on all rows, 1% of which were held out from training.
        assert compute_model_gap(model, paths) < 1e-4


def test_shards_with_escaped_unit_names_train_from_their_own_disks(tmp_path):
    paths = []
    with contextlib.ExitStack() as stack:
        guide = GuideRunner(tmp_path, stack.enter_context(PortReservations()), "sharded")
        guide.run_block("detnewton init sharded")
        stack.enter_context(guide.run_node("coordinator", "replica-0"))
        for index in range(2):
            disk = tmp_path / f"disk-{index}"
            paths.append(write_columns(disk / f"hour-0/shard={index}/part-0.parquet", build_columns(seed=index)))
            (disk / "hour-0/_SUCCESS").touch()
            stack.enter_context(guide.run_node("worker", f"shard={index}", options=["--data-directory", disk]))
        url, credentials = f"https://127.0.0.1:{guide.ports['c0']}", tmp_path / "sharded/credentials"
        connection = ["--url", url, "--ca-file", credentials / "ca.crt", "--token-file", credentials / "operator.token"]
        assert run_command("bootstrap", *connection).returncode == 0
        connection += ["--connect-timeout", 120]
        result = run_command("retrain", "hour-0", "--wait", *connection)
        assert result.returncode == 0, result.stderr
        model = Model.decode_json(run_command("model", "get", *connection).stdout)
        request = urllib.request.Request(f"{url}/metrics")
        request.add_header("Authorization", f"Bearer {read_token(credentials, Role.READER)}")
        with urllib.request.urlopen(request, context=create_client_context(credentials / "ca.crt")) as response:
            expiry = re.search(r"\ndetnewton_certificate_expiry_timestamp_seconds (.*)", response.read().decode())
    assert compute_model_gap(model, paths) <= 1e-8
    assert round((float(expiry[1]) - time.time()) / 86400) == 3650
