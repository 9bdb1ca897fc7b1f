"""Open bugs of an operator's request that precedes, or merges into, an automatic follow-up."""

import asyncio
import shutil
import time

import pytest

from detnewton.nodes.coordinator.follow_up import list_partial_retrains, submit_follow_up
from tests.coordinator.test_follow_up import deployment, paths, run_leader, run_with_workers
from tests.history.test_restored_outcomes import list_retrain_problems
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.waiting import wait_until

__all__ = ["deployment", "paths"]


@pytest.mark.parametrize(
    ("window", "option"),
    [
        (1, "weight"),
        (2, "offset"),
        pytest.param(2, "weight", marks=expect_known_issue("window_keys depend on the weight column")),
    ],
)
def test_follow_up_keeps_the_failure_of_a_later_request(tmp_path, start_cluster, paths, window, option):
    shutil.copytree(paths[0].parent, paths[0].parent.with_name("hour-0"))
    cluster = start_cluster(tmp_path / "data", "--set=timing.disconnect_grace_seconds=0.2", replica_count=1)
    client = cluster.client
    cluster.kill_node("small")
    partial = client.wait_for_retrain(client.submit_retrain("hour-1", window=window), timeout_seconds=60)
    assert client.get_model().coverage < 1
    failed_id = client.submit_retrain("hour-1", window=window, **{option: "absent"})
    failed = client.wait_for_retrain(failed_id, timeout_seconds=60)
    assert failed.state == "failed"
    assert (failed.id, failed.reason) in list_retrain_problems(client)

    cluster.restart_node("small")
    follow_up_id = wait_until(lambda: client.get_retrain(partial.id).follow_up_id)
    assert client.wait_for_retrain(follow_up_id, timeout_seconds=60).state == "published"
    problems = list_retrain_problems(client)
    check_expectation((failed.id, failed.reason) in problems, problems)


@pytest.mark.parametrize(
    "is_follow_up_queued", [False, pytest.param(True, marks=expect_known_issue("a merged request sets no repeated_at"))]
)
@pytest.mark.parametrize("paths", [{"large": 10_000, "small": 500, "tiny": 200}], indirect=True)
async def test_follow_ups_have_the_deadline_of_a_repeated_request(deployment, is_follow_up_queued):
    config, client, run_worker, wait_for_retrain = deployment
    async with run_leader(config):
        with run_worker("large"):
            partial = await wait_for_retrain(await asyncio.to_thread(client.submit_retrain, "hour-1"))
    async with run_leader(config) as term:
        if is_follow_up_queued:
            assert await submit_follow_up(term, partial.id)
        request_time = time.time()
        follow_up_id = await asyncio.to_thread(client.submit_retrain, "hour-1")
        assert follow_up_id == term.queue.records[partial.id].follow_up_id
        await run_with_workers(deployment, "small", lambda: asyncio.sleep(0, follow_up_id))
        [listed] = await list_partial_retrains(term, deadline_seconds=600)
    assert listed.record.id == follow_up_id
    check_expectation(listed.deadline >= request_time + 600, listed.deadline - request_time)
