"""A member that starts from an empty log replaces a segment that `LogReader` has already read."""

import pytest

from detnewton.storage.consensus.etcd.wal import LogReader, create_empty_log, read_log_state


@pytest.mark.parametrize("has_grown", [False, True])
def test_reader_returns_the_state_of_a_replaced_segment(start_replica_set, tmp_path, has_grown):
    replicas = start_replica_set()
    replicas.kill_replicas("a")
    reader = LogReader(replicas.get_member_directory("a"))
    assert reader.read_state().last_term > 1
    for version in range(2, 20):
        replicas.write_version("b", version)
    replicas.kill_replicas("bc")
    create_empty_log(tmp_path / "empty", cluster_id=1, member_id=2)
    replacement = replicas.get_member_directory("b") if has_grown else tmp_path / "empty"
    expected_state = read_log_state(replacement)

    replicas.replace_disk("a", replacement)

    assert reader.read_state() == expected_state
