"""Open bugs of recovery."""

import time

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.test_utils import TestServer

from detnewton.config.consensus import ConsensusConfig, ReplicaConfig
from detnewton.storage.consensus.membership import Membership, MembershipTracker
from detnewton.storage.consensus.recovery.messages import Phase, Report
from detnewton.storage.consensus.recovery.peers import ROUTE_PREFIX, Peers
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


@expect_known_issue("a report of release 0.5.0 does not name the history of its set")
async def test_restored_replica_keeps_no_membership_of_a_survivor_of_release_0_5(tmp_path):
    async def send_report(_):
        report = Report("c", "", Phase.VOTING, membership=Membership(replicas[:3], generation=3))
        return web.json_response(body=msgspec.json.encode(report))

    application = web.Application()
    application.add_routes([web.post(f"{ROUTE_PREFIX}report", send_report)])
    async with TestServer(application) as server, aiohttp.ClientSession() as session:
        url = str(server.make_url(""))
        replicas = tuple(ReplicaConfig(name, url, f"https://127.0.0.1:{port}") for port, name in enumerate("abcde", 1))
        membership = MembershipTracker(config := ConsensusConfig(replicas), tmp_path)
        membership.get_base_cluster_id = lambda: "restored-"
        assert await Peers(config, "a", session, membership).fetch_report("c")
    check_expectation(membership.current.list_names() == list("abcde"), membership.current.list_names())
