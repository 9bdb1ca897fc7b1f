"""Workers that join, get SIGTERM or are lost during a round. Every trial is also checked against all promises."""

import contextlib
import time

from detnewton.loading.split_reader import SplitReader
from tests.faults.harness import faults, scenarios
from tests.faults.harness.cluster import POOL
from tests.faults.harness.history import PRELOAD_ROLE, RECALLED_ROLE
from tests.faults.harness.trial import run_passing_trial
from tests.faults.harness.waiting import wait_until
from tests.faults.harness.worker_links import MessageFault

SLOW_READ_SECONDS = 1.5


def delay_reads():
    read_chunks = SplitReader.read_chunks

    def read_chunks_slowly(*arguments):
        time.sleep(SLOW_READ_SECONDS)
        return read_chunks(*arguments)

    SplitReader.read_chunks = read_chunks_slowly


def run_complete_trial(directory, scenario, **options):
    counts = run_passing_trial(directory, scenario, has_pool=True, **options).findings.counts
    assert counts["published models"] > 0 == counts["published models with missing shards"]


def test_workers_that_join_take_over_unread_splits_and_are_then_lost(tmp_path):
    async def join_and_kill(trial):
        cluster, history = trial.cluster, trial.history
        async with faults.kill_nodes(cluster, POOL[1:]):
            retrain_id = await trial.clients.submit_retrain(minimum_coverage=1.0)
            await wait_until(lambda: history.requests, "round 1 starts")
        await wait_until(lambda: history.count_splits(RECALLED_ROLE), "splits are recalled")
        async with faults.disturb_submissions(cluster, MessageFault.REPLAY, 0.5), faults.kill_nodes(cluster, POOL[3:]):
            await trial.clients.wait_for_retrain(retrain_id)

    run_complete_trial(tmp_path, join_and_kill, install_defect=delay_reads)


def test_workers_answer_after_sigterm_until_the_retrain_ends(tmp_path):
    async def terminate_half(trial):
        cluster, history = trial.cluster, trial.history
        async with contextlib.AsyncExitStack() as stack:
            async with scenarios.keep_first_round_open(trial) as retrain_id:
                for worker in POOL[2:5]:
                    await scenarios.wait_for_first_part(trial, worker, retrain_id)
                    await stack.enter_async_context(faults.terminate_node(cluster, worker))
                await wait_until(lambda: history.count_splits(PRELOAD_ROLE), "successors load the splits")
            await trial.clients.wait_for_retrain(retrain_id)
        assert any(part["tag"][1] > 1 for worker in POOL[2:5] for part in history.list_submissions(worker, retrain_id))

    run_complete_trial(tmp_path, terminate_half)
