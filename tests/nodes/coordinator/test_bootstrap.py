"""Only a command creates a history. Every test runs real replicas, and marks their history with a schedule."""

import json
import shutil
import subprocess
from contextlib import suppress

import pytest
from msgspec.structs import replace

from detnewton import Client
from detnewton.client.endpoint import Endpoint
from detnewton.cluster.bootstrap import HistoryExistsError
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config, write_config
from detnewton.errors import DetnewtonError
from testing.commands import COMMAND, run_command, run_successfully
from testing.deployment import bootstrap_deployment, create_bootstrap_command
from testing.processes import NodeProcesses, suspend_process
from testing.rolling_deployment import reserve_port_pair
from testing.waiting import wait_until

SAVED_INTERVAL = 1234
REMEDY = "run `detnewton bootstrap`"
ALL_EMPTY = "no data found (every replica is empty)"


class Deployment:
    """A replica is named by its index. It reads the configuration that `start_replicas` has last written for it."""

    def __init__(self, directory, ports, processes, replica_count):
        self.directory, self.ports, self.processes = directory, ports, processes
        self.config_path = directory / "deployment.toml"
        self.indexes = range(replica_count)
        run_successfully("init", directory, *(f"--replica={HOST}:{reserve_port_pair(ports)}" for _ in self.indexes))
        self.config = load_config(self.config_path)
        self.token_path, self.ca_file = directory / "credentials/operator.token", str(directory / "credentials/ca.crt")

    def get_url(self, index):
        return self.config.coordinators[index].url

    def get_data_directory(self, index):
        return self.config.coordinators[index].data_directory

    def start_replicas(self, indexes, *options, configured_indexes=None):
        coordinators = tuple(self.config.coordinators[index] for index in configured_indexes or self.indexes)
        for index in indexes:
            path = self.directory / f"replica-{index}.toml"
            write_config(replace(self.config, coordinators=coordinators), path)
            command = [*COMMAND, "coordinator", "--config", path, "--name", f"replica-{index}", *options]
            self.processes.start_node(index, command)

    def kill_replicas(self, indexes):
        self.processes.kill_nodes(indexes)

    def empty_disks(self, indexes):
        self.kill_replicas(indexes)
        for index in indexes:
            shutil.rmtree(self.get_data_directory(index))

    def move_replica(self, index):
        address = f"--address={HOST}:{reserve_port_pair(self.ports)}"
        run_successfully("replica", "replace", "--config", self.config_path, f"--name=replica-{index}", address)
        self.config = load_config(self.config_path)

    def build_options(self, indexes):
        urls = [f"--url={self.get_url(index)}" for index in indexes]
        return [*urls, f"--token-file={self.token_path}", f"--ca-file={self.ca_file}"]

    def create_client(self, indexes=None):
        urls = [self.get_url(index) for index in indexes or self.indexes]
        return Client(urls, self.token_path.read_text().strip(), ca_file=self.ca_file, timeout_seconds=120)

    def save_history(self):
        self.start_replicas(self.indexes)
        bootstrap_deployment(self.config_path)
        self.create_client().set_schedule(interval_seconds=SAVED_INTERVAL)
        for index in self.indexes:
            assert self.has_saved_history([index])

    def has_saved_history(self, indexes=None):
        return self.create_client(indexes).get_schedule().settings.interval_seconds == SAVED_INTERVAL

    def send_request(self, index, method, path, body=None):
        """Return the status and the decoded body, once the replica answers."""
        endpoint = Endpoint(self.get_url(index), self.token_path.read_text().strip(), self.ca_file)

        def try_request():
            with suppress(OSError):
                data = body and json.dumps(body).encode()
                return endpoint.send_request(method, path, data, connect_seconds=30, response_seconds=30)

        response = wait_until(try_request)
        return response.status, json.loads(response.body)

    def wait_for_reason(self, indexes, text):
        """Wait until each replica has decided to wait with `text`. None may be ready meanwhile."""

        def has_reasons():
            responses = [self.send_request(index, "GET", "/readyz") for index in indexes]
            assert {status for status, _ in responses} == {503}
            return all(text in health["reason"] for _, health in responses)

        wait_until(has_reasons, timeout_seconds=120)

    def wait_until_all_empty(self, indexes):
        self.wait_for_reason(indexes, ALL_EMPTY if len(indexes) > 1 else REMEDY)

    def back_up_history(self):
        self.kill_replicas(self.indexes)
        source, backup = self.get_data_directory(0).parent, self.directory / "backup"
        run_successfully("backup", "--state-directory", source, "--output", backup, "--allow-stale")
        shutil.rmtree(source)

    def restore_backup(self, indexes):
        for index in indexes:
            target = ["--data-directory", self.get_data_directory(index)]
            run_successfully("restore", self.directory / "backup", *target, "--minimum-version=0")


@pytest.fixture
def create_deployment(tmp_path):
    with PortReservations() as ports, NodeProcesses() as processes:
        yield lambda replica_count: Deployment(tmp_path / "deployment", ports, processes, replica_count)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_new_replicas_wait_for_the_command_which_then_refuses_a_repetition(create_deployment, replica_count):
    deployment = create_deployment(replica_count)
    options = deployment.build_options([replica_count - 1])
    deployment.start_replicas(deployment.indexes)
    deployment.wait_until_all_empty(deployment.indexes)
    assert REMEDY in run_successfully("status", *options)

    run_successfully("bootstrap", *options)
    deployment.kill_replicas(deployment.indexes)  # Before any commit.
    deployment.start_replicas(deployment.indexes)
    deployment.create_client().set_schedule(interval_seconds=SAVED_INTERVAL)

    result = run_command("bootstrap", *options)
    assert result.returncode == 1 and "a history exists on replica-" in result.stderr
    run_successfully("bootstrap", *options, "--allow-existing")
    assert deployment.has_saved_history()


@pytest.mark.parametrize("replica_count", [1, 3])
def test_concurrent_commands_create_one_history(create_deployment, replica_count):
    deployment = create_deployment(replica_count)
    deployment.start_replicas(deployment.indexes)
    commands = [create_bootstrap_command(deployment.config, [deployment.get_url(index)]) for index in (0, -1)]
    requests = [command.inspect_replicas() for command in commands]
    for index, request in zip((0, -1), requests, strict=True):
        assert deployment.send_request(index, "POST", "/v1/bootstrap", {"process_ids": request.process_ids})[0] == 200
    commands[0].create_history(requests[0])
    deployment.create_client([0]).set_schedule(interval_seconds=SAVED_INTERVAL)
    commands[1].create_history(requests[1])
    assert all(deployment.has_saved_history([index]) for index in deployment.indexes)


def test_command_is_repeated_after_the_replicas_were_killed_while_they_started_etcd(create_deployment):
    deployment = create_deployment(3)
    deployment.start_replicas(deployment.indexes)
    request = create_bootstrap_command(deployment.config).inspect_replicas()
    deployment.send_request(2, "POST", "/v1/bootstrap", {"process_ids": request.process_ids})
    wait_until((deployment.get_data_directory(0) / "consensus/etcd/member/wal").exists)
    deployment.kill_replicas(deployment.indexes)
    deployment.start_replicas(deployment.indexes)
    run_successfully("bootstrap", *deployment.build_options([1]), "--allow-existing")
    deployment.create_client().set_schedule(interval_seconds=SAVED_INTERVAL)
    assert all(deployment.has_saved_history([index]) for index in deployment.indexes)


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("options", [[], ["--force-recovery"]], ids=["plain", "forced"])
def test_neither_emptied_disks_nor_a_delayed_request_start_an_empty_history(create_deployment, replica_count, options):
    deployment = create_deployment(replica_count)
    deployment.start_replicas(deployment.indexes)
    command = create_bootstrap_command(deployment.config)
    command.create_history(request := command.inspect_replicas())
    deployment.create_client().set_schedule(interval_seconds=SAVED_INTERVAL)
    deployment.empty_disks(deployment.indexes)
    deployment.start_replicas(deployment.indexes, *options)
    deployment.wait_until_all_empty(deployment.indexes)

    with pytest.raises(DetnewtonError, match="a replica has restarted since it was inspected"):
        command.create_history(request)
    deployment.wait_until_all_empty(deployment.indexes)


def test_single_replica_keeps_a_history_that_is_mounted_or_copied_while_it_waits(create_deployment, tmp_path):
    deployment = create_deployment(1)
    deployment.save_history()
    deployment.processes[0].terminate()
    assert deployment.processes[0].wait() == 0
    deployment.get_data_directory(0).rename(tmp_path / "disk")
    deployment.start_replicas([0])
    deployment.wait_until_all_empty([0])

    shutil.copytree(tmp_path / "disk/history", deployment.get_data_directory(0) / "history", dirs_exist_ok=True)
    with pytest.raises(HistoryExistsError):
        create_bootstrap_command(deployment.config).inspect_replicas()
    deployment.kill_replicas([0])
    shutil.copytree(tmp_path / "disk", deployment.get_data_directory(0), dirs_exist_ok=True)
    deployment.start_replicas([0])
    assert deployment.has_saved_history()


def test_command_waits_for_a_replica_that_it_cannot_inspect_and_then_refuses(create_deployment):
    deployment = create_deployment(3)
    deployment.save_history()
    deployment.empty_disks([0, 1])
    suspend_process(deployment.processes.get_process(2))
    deployment.start_replicas([0, 1])
    deployment.wait_for_reason([0, 1], REMEDY)

    result = run_command("bootstrap", *deployment.build_options([0, 1]), "--timeout=0.1")
    assert result.returncode == 1 and "no history was created" in result.stderr and "replica-2" in result.stderr
    deployment.processes.get_process(2).resume()
    result = run_command("bootstrap", *deployment.build_options([0, 1]))
    assert result.returncode == 1 and "a history exists on" in result.stderr


def test_emptied_replicas_that_stay_in_a_change_start_no_second_history(create_deployment):
    """Three of seven restart on empty disks with the configuration that names only them."""
    deployment = create_deployment(7)
    deployment.save_history()
    remaining = [4, 5, 6]
    deployment.empty_disks(remaining)
    deployment.start_replicas(remaining, configured_indexes=remaining)
    deployment.wait_for_reason(remaining, ALL_EMPTY)

    def read_problem():
        return deployment.send_request(4, "GET", "/v1/bootstrap")[1]["problem"]

    wait_until(lambda: "which the configuration omits" in read_problem())
    result = run_command("bootstrap", *deployment.build_options([*remaining, 0]))
    assert result.returncode == 1 and "a history exists on replica-0" in result.stderr
    assert deployment.has_saved_history([0, 1, 2, 3])


def test_two_moved_replicas_start_no_second_history_beside_an_emptied_one(create_deployment):
    deployment = create_deployment(3)
    deployment.save_history()
    deployment.empty_disks(deployment.indexes)
    for index in (0, 1):
        deployment.move_replica(index)
    deployment.start_replicas(deployment.indexes)
    deployment.wait_for_reason(deployment.indexes, ALL_EMPTY)


def test_archives_without_etcd_data_need_a_forced_recovery_and_refuse_the_command(create_deployment):
    deployment = create_deployment(3)
    deployment.save_history()
    deployment.kill_replicas(deployment.indexes)
    for index in deployment.indexes:
        shutil.rmtree(deployment.get_data_directory(index) / "consensus")
    deployment.start_replicas(deployment.indexes)
    deployment.wait_for_reason(deployment.indexes, "start one replica with --force-recovery")
    with pytest.raises(HistoryExistsError):
        create_bootstrap_command(deployment.config).inspect_replicas()

    deployment.kill_replicas([1])
    deployment.start_replicas([1], "--force-recovery")
    assert all(deployment.has_saved_history([index]) for index in deployment.indexes)


@pytest.mark.parametrize(("replica_count", "restored_indexes"), [(1, [0]), (3, [0, 1, 2]), (3, [1, 2])])
def test_restored_majority_needs_no_command(create_deployment, replica_count, restored_indexes):
    deployment = create_deployment(replica_count)
    deployment.save_history()
    deployment.back_up_history()
    deployment.restore_backup(restored_indexes)
    deployment.start_replicas(deployment.indexes)
    assert all(deployment.has_saved_history([index]) for index in deployment.indexes)


def test_restored_minority_starts_no_store_in_its_own_set_or_a_smaller_one(create_deployment):
    """The other three disks could have started the restored history without these two, and have been emptied since."""
    deployment = create_deployment(5)
    deployment.save_history()
    deployment.back_up_history()
    deployment.restore_backup([3, 4])
    deployment.start_replicas(deployment.indexes)
    deployment.wait_for_reason(deployment.indexes, "the backup was restored only on replica-3, replica-4")

    deployment.kill_replicas(deployment.indexes)
    deployment.start_replicas([2, 3, 4], configured_indexes=[2, 3, 4])
    deployment.wait_for_reason([3, 4], "replica-0")
    deployment.kill_replicas([2, 3, 4])
    deployment.start_replicas([4], configured_indexes=[4])
    assert deployment.processes[4].wait() == 2


def test_local_cluster_refuses_a_used_state_directory_whose_replicas_are_empty(tmp_path, start_cluster):
    (tmp_path / "data").mkdir()
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    cluster.stop()
    shutil.rmtree(cluster.state_directory / "replicas")
    options = ["--replicas=1", "--state-directory", cluster.state_directory]
    result = subprocess.run([*COMMAND, "cluster", "up", tmp_path / "data", *options], capture_output=True, timeout=180)
    assert result.returncode == 2 and b"has been used, but its replicas have no data" in result.stderr
