"""What `LogReader` reads from the logs of real members."""

import random
import time
from collections import Counter

import pytest

from detnewton.storage.consensus.etcd.placeholders import build_placeholder_url
from detnewton.storage.consensus.etcd.wal import LogReader, create_empty_log, read_log_state
from testing.processes import suspend_process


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


@pytest.mark.parametrize("seed", range(2))
def test_replayed_voters_equal_those_of_etcd_after_accepted_and_rejected_changes(start_replica_set, seed):
    """The supervisors are paused, so that they undo no change. Two placeholders at most keep the quorum."""
    replicas, generator = start_replica_set(), random.Random(seed)
    for name in "abc":
        suspend_process(replicas.get_process(name))
    urls, outcomes = list(map(build_placeholder_url, range(2))), Counter()

    def list_members():
        replicas.call_member("a", "kv/put", key=b"key", value=b"")  # Its log also records the commit index.
        return replicas.call_member("a", "cluster/member/list")["members"]

    for _ in range(40):
        added_ids = [member["ID"] for member in list_members() if member["peerURLs"][0] in urls]
        if added_ids and generator.random() < 0.4:
            method, body = "remove", {"ID": generator.choice(sorted(added_ids))}
        else:
            method, body = "add", {"peerURLs": [generator.choice(urls)], "isLearner": generator.random() < 0.6}
            time.sleep(0.15)  # etcd refuses to add a removed URL again within one second.
        outcomes[replicas.try_member_call("a", f"cluster/member/{method}", **body) is not None] += 1
        expected_ids = {int(member["ID"]) for member in list_members() if not member.get("isLearner")}
        assert read_log_state(replicas.get_member_directory("a")).voter_ids == expected_ids
    assert outcomes[True] > 3 and outcomes[False] > 3
