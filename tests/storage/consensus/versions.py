"""Writes versions to a `ReplicaSet`, and checks which one survives a restart."""


def write_versions(replicas, name):
    for version in range(2, 11):
        replicas.write_version(name, version)


def check_version(replicas, names, expected_version):
    """The first read that succeeds must be right, so read before waiting for readiness."""
    assert [replicas.read_version(name) for name in names] == [expected_version] * len(names)
    replicas.wait_until_ready(names)
