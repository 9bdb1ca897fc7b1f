"""Open bugs of recovery."""

import time

from testing.known_issues import check_expectation, expect_known_issue
from testing.waiting import wait_until

REPORT_TIMEOUT_SECONDS = 4


@expect_known_issue("only the dead replica's report could show that the other disks are not old copies")
def test_majority_with_current_disks_restarts_while_one_replica_is_dead(start_replica_set):
    replicas = start_replica_set()
    replicas.kill_replicas("abc")
    replicas.start_replicas("ab")
    problems = [replicas.get_problem(name) for name in "ab"]
    deadline = time.monotonic() + REPORT_TIMEOUT_SECONDS

    def has_stopped_waiting():
        problems[:] = (replicas.get_problem(name) or "" for name in "ab")
        is_blocked = all("c has not reported its disk" in problem for problem in problems)
        return not any(problems) or (is_blocked and time.monotonic() > deadline)

    wait_until(has_stopped_waiting)
    check_expectation(not any(problems), problems)
    assert [replicas.read_version(name) for name in "ab"] == [1, 1]
