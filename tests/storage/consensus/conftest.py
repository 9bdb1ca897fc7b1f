import contextlib

import pytest

from tests.storage.consensus.replica_set import ReplicaSet


@pytest.fixture
def start_replica_set(tmp_path):
    """Return a function that starts a new replica set with version 1 written, and waits until it is ready."""
    with contextlib.ExitStack() as stack:

        def start_replica_set(replica_count=3, **options):
            replicas = stack.enter_context(ReplicaSet(tmp_path, replica_count, **options))
            replicas.start_new_cluster(replicas.names)
            replicas.wait_until_ready(replicas.names)
            replicas.write_version("a", 1)
            for name in replicas.names:
                assert replicas.read_version(name) == 1
            return replicas

        yield start_replica_set
