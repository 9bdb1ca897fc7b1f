"""Relay and reply faults on a cluster of real processes, with TLS."""

import json

import pytest

from testing.commands import run_command
from testing.processes import run_process
from testing.reference import compute_model_gap
from testing.shards import write_shards
from testing.waiting import wait_until
from tests.network_faults.faulty_worker import wrap_command


def count_accepted_connections(process):
    connections = process.net_connections("tcp")
    addresses = {entry.laddr for entry in connections if entry.status == "LISTEN"}
    return sum(entry.status == "ESTABLISHED" and entry.laddr in addresses for entry in connections)


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_relay_failure_in_a_pooled_retrain_loses_no_shard(start_cluster, tmp_path, fault):
    paths = write_shards(tmp_path / "data/hour-0", shard_count=4)
    cluster = start_cluster(tmp_path / "data", "--tls", "--sites", 2, "--relays", 1, replica_count=1)
    # One worker sends each reply late, which keeps the rounds open, and then once more.
    command, record_path = cluster.get_node("shard-1")["command"], tmp_path / "replies.jsonl"
    cluster.kill_node("shard-1")
    faults = {"delay_probability": 1, "duplicate_probability": 1, "delay_seconds": 0.5, "record_path": record_path}
    with run_process(wrap_command(command, **faults)) as slow_worker:
        # Each of its two workers has a control connection and a data connection.
        wait_until(lambda: count_accepted_connections(cluster.get_process("relay-1")) == 4)
        retrain_id = cluster.client.submit_retrain("hour-0", l2=1e-3, curvature="pooled", minimum_coverage=1.0)
        wait_until(record_path.exists)
        getattr(cluster, fault)("relay-1")
        status = cluster.client.wait_for_retrain(retrain_id)

    assert slow_worker.returncode == 0
    assert compute_model_gap(cluster.client.get_model(status.version), paths) <= 1e-8
    replies = [json.loads(line) for line in record_path.read_text().splitlines()]
    assert {reply["round_number"] for reply in replies} == {summary.round_number for summary in status.rounds}
    cluster.stop()
    assert run_command("audit", "--state-directory", cluster.state_directory).returncode == 0
