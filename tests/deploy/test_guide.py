"""Follows docs/deployment.md on loopback. Each node runs its unit's command and has only the files the guide lists."""

import contextlib
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

from detnewton import Model
from detnewton.cluster.ports import PortReservations
from detnewton.data.synthetic_files import write_snapshot
from detnewton.data.synthetic_spec import SyntheticSpec
from detnewton.errors import DetnewtonError
from tests.support.reference import compute_model_gap

REPOSITORY = Path(__file__).parents[2]
GUIDE = (REPOSITORY / "docs" / "deployment.md").read_text()
BINARY_DIRECTORY = Path(sys.executable).parent
SITES = ["east", "central", "west"]


def reserve_port_pair(ports):
    while True:
        port = ports.reserve_free_port()
        with contextlib.suppress(DetnewtonError, OverflowError):
            ports.reserve_port(port + 1)
            return port


class GuideRunner:
    def __init__(self, directory, ports):
        self._directory = directory
        self._ports = {host: reserve_port_pair(ports) for host in set(re.findall(r"(\w+)\.example\.com", GUIDE))}

    def run_block(self, marker):
        """Run the guide's shell block that contains `marker`, with its hosts and directories replaced."""
        (script,) = (block for block in re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL) if marker in block)
        script = re.sub(r"(\w+)\.example\.com(:7400)?", lambda match: f"127.0.0.1:{self._ports[match[1]]}", script)
        script = script.replace("/data/clicks", "clicks").replace("/var/lib/detnewton", "state")
        environment = os.environ | {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}"}
        subprocess.run(["bash", "-euc", script], cwd=self._directory, env=environment, check=True)

    @contextlib.contextmanager
    def run_node(self, role, name, site=""):
        kind = "Replica" if role == "coordinator" else role.title()
        secrets = re.search(rf"\| {kind} \| `(credentials/.*?)`", GUIDE)[1].replace("NAME", name)
        machine = self._directory / "machines" / name
        for relative_path in ("deployment.toml", "credentials/ca.crt", secrets):
            source, destination = self._directory / "production" / relative_path, machine / relative_path
            destination.parent.mkdir(parents=True, exist_ok=True)
            (shutil.copytree if source.is_dir() else shutil.copy)(source, destination)
        unit = (REPOSITORY / "deploy" / "systemd" / f"detnewton-{role}@.service").read_text()
        replacements = {"/opt/detnewton/bin": BINARY_DIRECTORY, "/etc/detnewton": machine, "%i": name, "${SITE}": site}
        arguments = shlex.split(re.search(r"ExecStart=(.*)", unit)[1])
        for old, new in replacements.items():
            arguments = [argument.replace(old, str(new)) for argument in arguments]
        with subprocess.Popen(arguments) as process:
            try:
                yield
            finally:
                process.terminate()
        assert process.returncode == 0


def test_guide_leads_to_a_published_model_and_an_audited_backup(tmp_path):
    spec = SyntheticSpec(shard_count=3, rows_per_shard=20_000, feature_count=8)
    paths = write_snapshot(spec, tmp_path / "clicks" / "hour-0")
    with contextlib.ExitStack() as stack:
        guide = GuideRunner(tmp_path, stack.enter_context(PortReservations()))
        guide.run_block("detnewton init")
        for index in range(5):
            stack.enter_context(guide.run_node("coordinator", f"replica-{index}"))
        for index, site in enumerate(SITES):
            stack.enter_context(guide.run_node("relay", f"relay-{index}"))
            stack.enter_context(guide.run_node("worker", spec.get_shard_name(index), site))
        guide.run_block("detnewton status")
        guide.run_block("detnewton backup")
        guide.run_block("replica replace")
    model = Model.load(tmp_path / "model.json")
    assert model.converged
    # The gap is measured on all rows, 1% of which were held out from training.
    assert compute_model_gap(model, paths) < 1e-4
