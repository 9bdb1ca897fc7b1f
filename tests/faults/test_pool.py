"""Speculative tasks and repeated parts in a pool. Every trial is also checked against all promises."""

import asyncio
import contextlib

import pytest

from tests.faults.harness import faults, scenarios
from tests.faults.harness.cluster import POOL, RESTRICTED_READERS
from tests.faults.harness.history import ACCEPTED, ANSWERED_ROLE
from tests.faults.harness.snapshots import SHARDS
from tests.faults.harness.stages import SpeculationStage, Stage
from tests.faults.harness.trial import run_passing_trial
from tests.faults.harness.waiting import wait_until
from tests.faults.harness.worker_links import MessageFault


def run_complete_trial(directory, scenario):
    """Run a trial in which speculative tasks start, and every published model has all rows."""
    result = run_passing_trial(directory, scenario, has_pool=True)
    counts = result.findings.counts
    assert counts["splits with speculative tasks"] > 0
    assert counts["published models"] > 0 == counts["published models with missing shards"]
    return result


def test_primary_and_speculative_task_both_answer_in_either_order(tmp_path):
    async def answer_in_both_orders(trial):
        for is_primary_first, second_reply in ((True, "duplicate_shard"), (False, ACCEPTED)):
            retrain_id, replies = await scenarios.answer_from_primary_and_speculative_task(trial, is_primary_first)
            await trial.clients.wait_for_retrain(retrain_id)
            assert replies == [ACCEPTED, second_reply]

    run_complete_trial(tmp_path, answer_in_both_orders)


def test_part_that_is_repeated_over_the_second_path_counts_once(tmp_path):
    async def block_first_path(trial):
        history, worker = trial.history, POOL[1]

        def is_on_first_path(node, message):
            if node != worker or message["type"] != "Submission":
                return False
            return message["link"] is history.submissions[node, tuple(message["tag"])][0]["link"]

        async with contextlib.AsyncExitStack() as stack:
            with trial.cluster.worker_links.hold_messages(is_on_first_path):
                retrain_id = await stack.enter_async_context(scenarios.keep_first_round_open(trial))
                replies = history.get_replies(await scenarios.wait_for_first_part(trial, worker, retrain_id))
                await wait_until(lambda: ACCEPTED in replies, "the repeated part is accepted")
                replies.clear()
            await wait_until(lambda: "duplicate_worker" in replies, "the original part is rejected")
        await trial.clients.wait_for_retrain(retrain_id)

    run_passing_trial(tmp_path, block_first_path, has_pool=True)


@pytest.mark.parametrize("allows_takeover", [False, True])
def test_new_process_of_a_worker_adds_no_second_step_to_the_round(tmp_path, allows_takeover):
    """The old process's part is accepted before the restart, and then, in another retrain, just after it.

    With `allows_takeover`, idle workers may get its splits first, and then no second step is offered.
    """
    worker = POOL[2]

    async def restart_after_acceptance(trial):
        async with scenarios.keep_first_round_open(trial) as retrain_id:
            part = await scenarios.wait_for_first_part(trial, worker, retrain_id)
            await wait_until(lambda: ACCEPTED in trial.history.get_replies(part), "the part is accepted")
            allocations = trial.history.allocations[worker, trial.history.layout_ids[tuple(part["tag"])]]
            async with faults.kill_node(trial.cluster, worker):
                allocation_count = len(allocations)

            def collect_answered_splits():
                tasks = (task for allocation in allocations[allocation_count:] for task in allocation["tasks"])
                return {index for index, _, role, *_ in tasks if role == ANSWERED_ROLE}

            await wait_until(
                lambda: collect_answered_splits() >= set(part["parts"][0][0]), "the new process is informed"
            )
        await trial.clients.wait_for_retrain(retrain_id)

    def is_part_of_another_worker(node, message):
        """While these are held, no worker is idle, so none evaluates the splits speculatively or takes them over."""
        return node in POOL and node != worker and message["type"] == "Submission"

    def is_withheld(node, message):
        return scenarios.is_speculative(message) if allows_takeover else is_part_of_another_worker(node, message)

    def is_taken_over(history, part):
        others = (history.submissions.get((name, tuple(part["tag"])), []) for name in POOL if name != worker)
        accepted = (item for items in others for item in items if ACCEPTED in history.get_replies(item))
        return allows_takeover and any(set(item["parts"][0][0]) & set(part["parts"][0][0]) for item in accepted)

    async def restart_before_acceptance(trial):
        cluster, counts = trial.cluster, trial.history.rejection_counts
        async with contextlib.AsyncExitStack() as stack, contextlib.AsyncExitStack() as first_process:
            stack.enter_context(cluster.worker_links.hold_messages(is_withheld))
            await first_process.enter_async_context(faults.withhold_submissions(cluster, worker))
            retrain_id = await stack.enter_async_context(scenarios.keep_first_round_open(trial))
            first_part = await scenarios.wait_for_first_part(trial, worker, retrain_id)
            async with faults.kill_node(cluster, worker):
                links = [part["link"] for part in trial.history.list_submissions(worker, retrain_id)]
                await wait_until(lambda: not any(link.is_open for link in links), "only a replay can deliver the part")
                await first_process.aclose()
                await stack.enter_async_context(faults.disturb_submissions(cluster, MessageFault.REPLAY, 1.0))
                rejection_count = counts["stale_allocation"]
            await wait_until(
                lambda: counts["stale_allocation"] > rejection_count or is_taken_over(trial.history, first_part),
                "the second step is rejected",
            )
        await trial.clients.wait_for_retrain(retrain_id)

    async def restart_twice(trial):
        await restart_after_acceptance(trial)
        await restart_before_acceptance(trial)

    run_passing_trial(tmp_path, restart_twice, has_pool=True)


@pytest.mark.parametrize("stage", SpeculationStage, ids=lambda stage: stage.name.lower())
def test_leader_fails_while_speculative_tasks_run(tmp_path, stage):
    """The primary never learns of the speculative tasks. One leader is killed, and the next is paused and returns."""

    async def fail_leaders_during_speculative_tasks(trial):
        cluster = trial.cluster
        trial.start_retrains()
        for inject_fault in (faults.kill_node, faults.pause_node):
            await trial.wait_for_retrains()
            async with faults.withhold_allocations(cluster, POOL[2]), contextlib.AsyncExitStack() as stack:
                async with faults.withhold_submissions(cluster, POOL[2]):
                    async with trial.stop_leader_at(stage) as leader:
                        await stack.enter_async_context(inject_fault(cluster, leader))
                    await trial.wait_for_versions(2)
                await trial.wait_for_versions(2)
            await trial.wait_until_healthy()

    assert run_complete_trial(tmp_path, fail_leaders_during_speculative_tasks).findings.counts["leader changes"] >= 2


@pytest.mark.parametrize("pause_seconds", [0, 6])
def test_paused_worker_returns_with_a_stale_allocation(tmp_path, pause_seconds):
    """Its splits get other primaries. It returns in a later round, and answers it for the splits that it had."""

    async def pause_and_resume_owner(trial):
        cluster, history = trial.cluster, trial.history
        scenarios.include_every_worker_in_plans(trial)
        async with contextlib.AsyncExitStack() as stack:
            await stack.enter_async_context(faults.withhold_allocations(cluster, POOL[2]))
            # The breakpoint is armed first, because round 1 may close before the submission is answered.
            submission = asyncio.create_task(trial.clients.submit_retrain(minimum_coverage=1.0))
            async with contextlib.AsyncExitStack() as pause:
                async with trial.stop_leader_at(Stage.ROUND_CLOSED):
                    await pause.enter_async_context(faults.pause_node(cluster, POOL[2]))
                    stack.enter_context(cluster.worker_links.hold_messages(is_third_answer_of_only_reader))
                await trial.wait_for_versions(2)
                await asyncio.sleep(pause_seconds)
            await wait_until(lambda: history.rejection_counts["stale_allocation"], "the stale answer is rejected")
        await trial.clients.wait_for_retrain(await submission)

    def is_third_answer_of_only_reader(node, message):
        """Round 3 stays open without it. Speculative tasks would replace any other worker's answer."""
        return node in RESTRICTED_READERS[SHARDS[-1]] and message["type"] == "Submission" and message["tag"][1] == 3

    run_complete_trial(tmp_path, pause_and_resume_owner)


def test_p3_holds_for_data_that_nobody_can_read(tmp_path):
    async def lose_readers(trial):
        async def read_missing_shards(status):
            model = await trial.clients.fetch_json(trial.cluster.replicas[0], f"/v1/models/{status['version']}")
            return model["missing_shards"]

        assert await read_missing_shards(await scenarios.retrain_without_reader_of_8_percent(trial)) == [SHARDS[3]]
        first_reader, second_reader = RESTRICTED_READERS[SHARDS[2]]
        async with faults.kill_node(trial.cluster, first_reader):
            async with faults.kill_node(trial.cluster, second_reader):
                retrain_id = await trial.clients.submit_retrain()
                await trial.wait_for_status(retrain_id, lambda status: "86.5%, below 90%" in status["reason"])
                await scenarios.wait_for_new_version(trial)
                status = await trial.wait_for_status(retrain_id, bool)
                assert (status["state"], status["rounds"]) == ("delayed", [])
                assert status["progress"]["awaited_shards"] == [SHARDS[2], SHARDS[-1]]
            assert await read_missing_shards(await trial.clients.wait_for_retrain(retrain_id)) == [SHARDS[-1]]
        await trial.wait_until_healthy()
        assert await read_missing_shards(await trial.clients.run_retrain(window=2, half_life=1.0)) == []

    run_passing_trial(tmp_path, lose_readers, has_pool=True)


def test_answers_to_a_cancelled_attempt_do_not_count_in_the_next(tmp_path):
    """Both attempts have one retrain id, round number and epoch, but the second divides the files differently."""

    async def deliver_answers_of_first_attempt(trial):
        cluster, history, replica = trial.cluster, trial.history, trial.cluster.replicas[0]

        def count_answers():
            return sum(len(messages) for (node, _), messages in history.submissions.items() if node in POOL)

        async with contextlib.AsyncExitStack() as stack:
            with cluster.worker_links.hold_messages(lambda _, message: message["type"] == "Submission"):
                retrain_id = await trial.clients.submit_retrain()
                await wait_until(lambda: count_answers() >= len(POOL), "every worker answers the first attempt")
                assert await trial.clients.fetch_json(replica, f"/v1/retrains/{retrain_id}/cancel", {})
                await stack.enter_async_context(faults.kill_nodes(cluster, POOL[-2:]))
                answer_count, revision = (
                    count_answers(),
                    (await trial.clients.fetch_json(replica, "/readyz"))["revision"],
                )
                assert await trial.clients.fetch_json(
                    replica, f"/v1/retrains?revision={revision}", {"snapshot": "hour-0"}
                )
                await wait_until(lambda: count_answers() >= answer_count + len(POOL) - 2, "the others answer again")
            await trial.wait_for_versions()
            assert (await trial.clients.wait_for_retrain(retrain_id))["attempt"] == 2

    result = run_passing_trial(tmp_path, deliver_answers_of_first_attempt, has_pool=True)
    assert result.history.rejection_counts["wrong_request"] > 0 == result.history.rejection_counts["malformed"]


def test_splits_of_a_whole_site_move_in_the_middle_of_a_retrain(tmp_path):
    async def kill_site(trial):
        site_workers = [name for name, worker in trial.cluster.workers.items() if worker.site == "site-1"]

        def is_late_answer(node, message):
            return node in site_workers and message["type"] == "Submission" and message["tag"][1] > 2

        def is_early_speculative_task(_node, message):
            """If it counted, its worker would be the split's next primary, and the site could lose all its splits."""
            return scenarios.is_speculative(message) and message["tag"][1] <= 2

        scenarios.include_every_worker_in_plans(trial)
        links = trial.cluster.worker_links
        with links.hold_messages(is_late_answer), links.hold_messages(is_early_speculative_task):
            retrain_id = await trial.clients.submit_retrain(minimum_coverage=1.0)
            await trial.wait_for_versions(2)
            async with faults.kill_nodes(trial.cluster, site_workers):
                await trial.clients.wait_for_retrain(retrain_id)

        def collect_sent_splits(workers, round_number):
            messages = (item for worker in workers for item in trial.history.list_submissions(worker, retrain_id))
            parts = (part for message in messages if message["tag"][1] == round_number for part in message["parts"])
            return {index for splits, *_ in parts for index in splits}

        # A disconnected worker's splits go to successors, so no speculative task needs to start.
        survivors = trial.cluster.workers.keys() - site_workers
        lost_splits = collect_sent_splits(site_workers, 2)
        assert lost_splits and lost_splits <= collect_sent_splits(survivors, 3)

    counts = run_passing_trial(tmp_path, kill_site, has_pool=True).findings.counts
    assert counts["published models"] > 0 == counts["published models with missing shards"]
