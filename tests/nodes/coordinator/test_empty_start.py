"""Replicas on new machines, whose empty disks do not show that the deployment is new."""

import shutil
import signal
import subprocess
from contextlib import ExitStack, suppress

import pytest

from detnewton import Client
from detnewton.client.endpoint import Endpoint
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from detnewton.nodes.coordinator.replica_set import describe_absent_predecessors
from detnewton.security.credentials import CredentialLayout
from detnewton.security.predecessors import read_predecessors
from detnewton.storage.consensus.membership import Membership
from testing.commands import COMMAND, run_command, run_successfully
from testing.known_issues import check_expectation, expect_known_issue
from testing.processes import run_process
from testing.rolling_deployment import reserve_port_pair
from testing.waiting import wait_until

REFUSAL = "history may be on the former machine"


class Deployment:
    def __init__(self, directory, ports, replica_count):
        self.directory, self.ports, self.config_path = directory, ports, directory / "deployment.toml"
        self.names = [f"replica-{index}" for index in range(replica_count)]
        run_successfully("init", directory, *(f"--replica={HOST}:{reserve_port_pair(ports)}" for _ in self.names))
        self.token = (directory / "credentials/operator.token").read_text().strip()
        self.ca_file = str(directory / "credentials/ca.crt")

    def replace_replica(self, name, has_new_address):
        options = [f"--address={HOST}:{reserve_port_pair(self.ports)}"] if has_new_address else []
        result = run_command("replica", "replace", "--config", self.config_path, "--name", name, *options)
        assert result.returncode == 0, result.stderr
        return result

    def run_replicas(self, *options):
        stack = ExitStack()
        for name in self.names:
            command = [*COMMAND, "coordinator", "--config", self.config_path, "--name", name, *options]
            stack.enter_context(run_process(command, signal.SIGTERM))
        return stack

    def create_client(self):
        return Client(load_config(self.config_path).get_replica_urls(), self.token, ca_file=self.ca_file)

    def iterate_readiness_responses(self):
        for url in load_config(self.config_path).get_replica_urls():
            with suppress(OSError):
                endpoint = Endpoint(url, self.token, self.ca_file)
                yield endpoint.send_request("GET", "/readyz", None, connect_seconds=5, response_seconds=5)

    def read_start_decision(self):
        for response in self.iterate_readiness_responses():
            if response.status == 200 or REFUSAL.encode() in response.body:
                return "started" if response.status == 200 else "refused"
        return None


@pytest.fixture
def create_deployment(tmp_path):
    with PortReservations() as ports:
        yield lambda replica_count: Deployment(tmp_path / "deployment", ports, replica_count)


@pytest.mark.parametrize("has_new_address", [True, False])
def test_single_replica_needs_the_data_directory_of_its_former_machine(create_deployment, tmp_path, has_new_address):
    deployment = create_deployment(1)
    with deployment.run_replicas():
        deployment.create_client().set_schedule(interval_seconds=1234)
    data_directory = load_config(deployment.config_path).coordinators[0].data_directory
    assert str(data_directory) in deployment.replace_replica("replica-0", has_new_address).stderr
    data_directory.rename(tmp_path / "former-machine")

    command = [*COMMAND, "coordinator", "--config", deployment.config_path, "--name", "replica-0"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert result.returncode != 0
    assert REFUSAL in result.stderr and "--force-recovery" in result.stderr
    assert not data_directory.exists()

    shutil.copytree(tmp_path / "former-machine", data_directory)
    with deployment.run_replicas():
        assert deployment.create_client().get_schedule().settings.interval_seconds == 1234


def test_forced_single_replica_starts_empty_and_then_restarts(create_deployment):
    deployment = create_deployment(1)
    deployment.replace_replica("replica-0", has_new_address=True)
    with deployment.run_replicas("--force-recovery"):
        deployment.create_client().set_schedule(interval_seconds=1234)
    with deployment.run_replicas():
        assert deployment.create_client().get_schedule().settings.interval_seconds == 1234


@pytest.mark.parametrize(("replaced_count", "has_new_address"), [(3, True), (2, False), (1, True)])
def test_empty_replicas_start_only_if_a_majority_has_its_first_machine(
    create_deployment, replaced_count, has_new_address
):
    deployment = create_deployment(3)
    for name in deployment.names[:replaced_count]:
        deployment.replace_replica(name, has_new_address)
    with deployment.run_replicas():
        assert wait_until(deployment.read_start_decision) == ("refused" if replaced_count > 1 else "started")


def test_copies_of_the_archive_start_no_second_etcd_cluster_unless_they_are_restored(create_deployment, tmp_path):
    """Each disk has the archive alone, as after a copy from a replica that has not stated the set of replicas."""
    deployment = create_deployment(3)
    directories = [item.data_directory for item in load_config(deployment.config_path).coordinators]
    with deployment.run_replicas():
        deployment.create_client().set_schedule(interval_seconds=1234)
    for name, directory in zip(deployment.names, directories, strict=True):
        shutil.rmtree(directory / "consensus")
        replica_directory = CredentialLayout(deployment.directory / "credentials").get_replica_directory(name)
        (replica_directory / "predecessors.json").write_text('["former"]')

    def read_final_reason():
        reasons = (response.body.decode() for response in deployment.iterate_readiness_responses())
        return next((reason for reason in reasons if "former may" in reason or "store is stale" in reason), None)

    with deployment.run_replicas():
        assert "former may still belong to it" in wait_until(read_final_reason)

    run_successfully("backup", "--state-directory", directories[0].parent, "--output", tmp_path / "b", "--allow-stale")
    for directory in directories:
        shutil.rmtree(directory)
    for directory in directories[:2]:  # The third replica copies the restored history.
        run_successfully("restore", tmp_path / "b", "--data-directory", directory, "--minimum-version=0")
    with deployment.run_replicas():
        assert deployment.create_client().get_schedule().settings.interval_seconds == 1234


@expect_known_issue("an empty disk with the same address and credentials equals a first start")
def test_single_replica_starts_no_empty_history_after_its_disk_is_lost(create_deployment):
    deployment = create_deployment(1)
    with deployment.run_replicas():
        deployment.create_client().set_schedule(interval_seconds=1234)
    shutil.rmtree(load_config(deployment.config_path).coordinators[0].data_directory)

    command = [*COMMAND, "coordinator", "--config", deployment.config_path, "--name", "replica-0"]
    with run_process(command, signal.SIGTERM) as process:
        decision = wait_until(lambda: "refused" if process.poll() else deployment.read_start_decision())
    check_expectation(decision == "refused", decision)


@expect_known_issue("their credentials equal those of a deployment that was reduced before its first start")
def test_three_of_seven_initial_replicas_start_no_empty_history(create_deployment):
    config = load_config(create_deployment(7).config_path)
    membership = Membership(config.get_consensus_config().replicas[4:])
    problems = [
        describe_absent_predecessors(membership, read_predecessors(config.security.directory, name))
        for name in membership.list_names()
    ]
    check_expectation(any(problems), problems)
