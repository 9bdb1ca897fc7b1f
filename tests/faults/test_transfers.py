"""Every answer is a payload whose transfers are cut, stalled, duplicated and corrupted, beside the seeded faults."""

import itertools
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tests.faults.harness import faults
from tests.faults.harness.data_links import TransferFault, transfer_every_answer
from tests.faults.harness.history import History
from tests.faults.harness.schedule import add_speculative_tasks, draw_episodes
from tests.faults.harness.trial import run_passing_trial
from tests.faults.harness.worker_links import WorkerLinks


@pytest.mark.parametrize(("has_ids", "has_pool"), [(False, False), (True, True)], ids=["dense", "ids"])
def test_disturbed_transfers_violate_no_promise(tmp_path, has_ids, has_pool):
    seed = 2

    async def run_episodes(trial):
        if has_ids:
            trial.use_ids()
        trial.disturb_transfers()
        episodes = add_speculative_tasks(draw_episodes(seed, 3), seed) if has_pool else draw_episodes(seed, 3)
        await trial.run_episodes(itertools.islice(episodes, 1))
        for fault in TransferFault:
            while not trial.history.disturbance_counts[fault]:
                await trial.wait_for_versions()

    options = {"seed": seed, "has_pool": has_pool, "install_defect": transfer_every_answer}
    result = run_passing_trial(tmp_path, run_episodes, **options)
    assert result.history.long_submission_count > result.findings.counts["versions"] > 0


async def test_harness_withholds_a_submission_that_is_too_long_to_be_pushed():
    links, link = WorkerLinks(History(), seed=0), Mock(source="worker")
    offer = {"tag": ["retrain", 1, 1, ""], "parts": [["worker", 1, [0], False]], "offer": [["digest", 10**8, 0], None]}
    async with faults.withhold_submissions(SimpleNamespace(worker_links=links), "worker"):
        links.forward_offer(link, b"offer", offer)
        link.send_upstream.assert_not_called()
    link.send_upstream.assert_called_once_with(b"offer")
