"""A deployment made by `init`, whose nodes are started by their own commands."""

import contextlib
import signal

from detnewton import Client
from detnewton.cluster.ports import HOST, PortReservations
from testing.commands import COMMAND, run_successfully
from testing.processes import run_process


@contextlib.contextmanager
def run_node(*arguments, stop_signal=signal.SIGTERM):
    with run_process([*COMMAND, *arguments], stop_signal) as process:
        yield
    assert process.returncode == 0, f"{process.args} exited with status {process.returncode}"


def trust_unverified_copies(config_path):
    key = "trust_unverified_copies"
    config_path.write_text(config_path.read_text().replace(f"{key} = false", f"{key} = true"))


@contextlib.contextmanager
def run_deployment(directory, init_options, worker_options, trusts_copies=False):
    """Run one replica, and a worker for each list of options in `worker_options`. Yield an operator's client."""
    config = ["--config", directory / "deployment.toml"]
    with contextlib.ExitStack() as stack:
        address = f"{HOST}:{stack.enter_context(PortReservations()).reserve_free_port()}"
        run_successfully("init", directory, "--replica", address, *init_options)
        if trusts_copies:
            trust_unverified_copies(config[1])
        stack.enter_context(run_node("coordinator", *config, "--name", "replica-0"))
        for options in worker_options:
            stack.enter_context(run_node("worker", *config, *options))
        token = (directory / "credentials/operator.token").read_text().strip()
        yield Client([f"https://{address}"], token, ca_file=str(directory / "credentials/ca.crt"), timeout_seconds=120)
