"""While the queue is empty, watches for the return of data that a published retrain left out."""

import time

from detnewton.concurrency.tasks import run_until_first_exit, wait_for_event
from detnewton.config.deployment import DeploymentConfig
from detnewton.nodes.coordinator.driver import MachineDriver
from detnewton.nodes.coordinator.file_watcher import POLL_SECONDS, FileWatcher, list_retrain_files
from detnewton.nodes.coordinator.follow_up import PartialRetrain, find_follow_up
from detnewton.nodes.coordinator.queue import derive_follow_up
from detnewton.nodes.coordinator.records import RetrainInput
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.retrain.instructions import Finish
from detnewton.retrain.machine import RetrainStart
from detnewton.retrain.probe import RETURNED, ReturnProbe
from detnewton.storage.archive.entry import Channel


async def _select_probe_input(
    term: LeaderTerm, config: DeploymentConfig, partial: PartialRetrain
) -> RetrainInput | None:
    """Return the input to probe, or None if the follow-up has failed under a new id on another window than the current.

    A probe of any other window could report a gain that the next follow-up lacks, and so repeat it without end.
    """
    failed = find_follow_up(term.queue.records, partial.record)
    if failed is None or failed.id == partial.record.follow_up_id:
        return partial.retrain
    listed, _ = await list_retrain_files(term, config.snapshots, partial.retrain, trusts_cache=False)
    return listed if derive_follow_up(listed).spec.compute_id() == failed.id else None


async def wait_for_return(
    term: LeaderTerm, config: DeploymentConfig, driver: MachineDriver, partial: PartialRetrain
) -> bool:
    """Return True once more of the data is readable, or the files have changed. It writes nothing."""
    if (retrain := await _select_probe_input(term, config, partial)) is None:
        return False
    files = FileWatcher(term, config.snapshots, retrain)
    published = term.log.get_channel(Channel.PUBLISHED, partial.record.model)
    if (window := await files.wait_for_window()) is None or published is None:
        return True

    async def wait_for_evidence() -> bool:
        while files.changed_input is None:
            if await wait_for_event(driver.has_decision, POLL_SECONDS):
                return driver.take_decision() == Finish(RETURNED)
        return True

    start = RetrainStart(
        retrain_id=retrain.spec.compute_id(),
        spec=retrain.spec,
        window=window,
        epoch=term.epoch,
        age_seconds=time.time() - (partial.record.repeated_at or partial.record.submitted_at),
        attempt=0,
        published_model=published.decode_model(),
    )
    probe = driver.run(ReturnProbe, start, files)
    return bool(await run_until_first_exit(wait_for_evidence(), probe, files.run(lambda: True)))
