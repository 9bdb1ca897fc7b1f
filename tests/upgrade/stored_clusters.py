"""Starting and inspecting the clusters that earlier releases stored."""

import contextlib
import errno
import json
import re
import socket

from detnewton.cluster.ports import HOST, PortReservations
from testing.commands import run_successfully
from testing.http import send_request
from testing.reference import compute_model_gap
from testing.waiting import wait_until

# The stored records and the unfinished retrain are older than the default retention and deadline.
CLUSTER_OPTIONS = ["--sites", 2, "--set", "history.record_retention_hours=1e7", "--set", "timing.deadline_seconds=1e10"]


def audit_directory(directory):
    return json.loads(run_successfully("audit", "--state-directory", directory, "--json"))


def restore_backup(directory, state_directory):
    target = ["--data-directory", state_directory / "replicas/replica-0"]
    run_successfully("restore", directory / "backup", *target, "--minimum-version", 100)


def read_responses(directory):
    """Return what the release answered, by path, just before its cluster stopped."""
    return json.loads((directory / "responses.json").read_text())


def read_options(directory):
    """Return the options of `cluster up`. Since 0.2.0, the state with one replica and its backup are a pool's."""
    path = directory / "options.json"
    return CLUSTER_OPTIONS + (json.loads(path.read_text()) if path.exists() else [])


def fetch_json(cluster, path):
    def fetch_body():
        status, _, body = send_request(cluster.urls[0] + path, cluster.reader_token)
        assert status in (200, 503), (path, status, body)
        return status == 200 and body

    return json.loads(wait_until(fetch_body))


def assert_contains(actual, expected, path):
    """Compare JSON values. Objects in `actual` may have gained keys."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            assert key in actual, f"{path} lacks {key!r}"
            assert_contains(actual[key], value, f"{path}.{key}")
    elif isinstance(expected, list):
        assert len(actual) == len(expected), path
        for index, values in enumerate(zip(actual, expected, strict=True)):
            assert_contains(*values, f"{path}[{index}]")
    else:
        assert actual == expected, path


def assert_is_optimal(model, data_directory, snapshot):
    assert (model.snapshot, model.converged, model.missing_shards) == (snapshot, True, [])
    assert compute_model_gap(model, sorted((data_directory / snapshot).glob("*.parquet"))) <= 1e-8


@contextlib.contextmanager
def reserve_ports(state_directory, replica_count, release):
    """Within the block, no other test uses the ports of the cluster in `state_directory`."""
    with PortReservations() as ports, socket.socket(socket.AF_UNIX) as lock:
        if replica_count == 1:
            path = state_directory / "local-cluster.toml"
            path.write_text(re.sub(rf"{HOST}:\d+", lambda _: f"{HOST}:{ports.reserve_free_port()}", path.read_text()))
        else:
            # etcd stores its peer URLs, so these ports are fixed. An abstract socket's name has the scope of a port.
            wait_until(lambda: bind_socket(lock, f"\0detnewton-{release}"), timeout_seconds=180)
        yield


def bind_socket(unbound_socket, address):
    """Return whether `address` was free."""
    try:
        unbound_socket.bind(address)
    except OSError as error:
        assert error.errno == errno.EADDRINUSE
        return False
    return True
