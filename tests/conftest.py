"""Fixtures available to every test."""

import contextlib
import os
from pathlib import Path

import pytest
import uvloop

UNPACKED_ETCD = Path(__file__).parent.parent / ".tools" / "bin" / "etcd"

if UNPACKED_ETCD.exists():
    os.environ.setdefault("DETNEWTON_ETCD", str(UNPACKED_ETCD))

# The tests run in parallel, so a BLAS thread pool in each test process would oversubscribe the cores.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


@pytest.fixture
def start_cluster(tmp_path):
    """Return a function that runs `cluster up` and returns the ready `RunningCluster`."""
    from tests.support.cluster import RunningCluster

    with contextlib.ExitStack() as stack:

        def start_cluster(data_directory, *options, replica_count=3, state_directory=tmp_path / "state"):
            cluster = RunningCluster(data_directory, state_directory, *options, replica_count=replica_count)
            stack.callback(cluster.stop)
            cluster.wait_until_ready()
            return cluster

        yield start_cluster


def pytest_asyncio_loop_factories():
    """Run asynchronous tests on the event loop that the nodes use."""
    return {"uvloop": uvloop.new_event_loop}
