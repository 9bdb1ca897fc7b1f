"""A deployment made by `init`, whose nodes are started by their own commands."""

import contextlib
import signal

from detnewton import Client
from detnewton.cluster.bootstrap import BootstrapCommand, HistoryExistsError
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from detnewton.security.credentials import CredentialLayout, read_token
from detnewton.security.tokens import Role
from testing.commands import COMMAND, run_successfully
from testing.processes import run_process


@contextlib.contextmanager
def run_node(*arguments, stop_signal=signal.SIGTERM):
    with run_process([*COMMAND, *arguments], stop_signal) as process:
        yield
    assert process.returncode == 0, f"{process.args} exited with status {process.returncode}"


def create_bootstrap_command(config, urls=None, report_wait=lambda _reason: None):
    directory = config.security.directory
    return BootstrapCommand(
        urls or config.get_replica_urls(),
        read_token(directory, Role.OPERATOR),
        str(CredentialLayout(directory).ca_certificate_path) if config.security.tls else None,
        timeout_seconds=180,
        interval_seconds=0.02,
        report_wait=report_wait,
    )


def bootstrap_deployment(config_path):
    """Do what `detnewton bootstrap --allow-existing` does. Call it after starting the replicas."""
    command = create_bootstrap_command(load_config(config_path))
    with contextlib.suppress(HistoryExistsError):
        command.create_history(command.inspect_replicas())


@contextlib.contextmanager
def run_deployment(directory, init_options, worker_options):
    """Run one replica, and a worker for each list of options in `worker_options`. Yield an operator's client."""
    config = ["--config", directory / "deployment.toml"]
    with contextlib.ExitStack() as stack:
        address = f"{HOST}:{stack.enter_context(PortReservations()).reserve_free_port()}"
        run_successfully("init", directory, "--replica", address, *init_options)
        stack.enter_context(run_node("coordinator", *config, "--name", "replica-0"))
        for options in worker_options:
            stack.enter_context(run_node("worker", *config, *options))
        bootstrap_deployment(config[1])
        token = (directory / "credentials/operator.token").read_text().strip()
        yield Client([f"https://{address}"], token, ca_file=str(directory / "credentials/ca.crt"), timeout_seconds=120)
