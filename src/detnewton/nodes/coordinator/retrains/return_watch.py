"""While the queue is empty, watches for the return of data that a published retrain left out."""

import time

from detnewton.concurrency.tasks import run_until_first_exit, wait_for_event
from detnewton.control.state import Retrain
from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator.inputs.listing import build_attempt_spec
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.nodes.coordinator.retrains.driver import MachineDriver
from detnewton.nodes.coordinator.retrains.file_watcher import POLL_SECONDS, FileWatcher
from detnewton.nodes.coordinator.retrains.shard_seal_watcher import SealState, ShardSealWatcher
from detnewton.storage.log.entry import Channel
from detnewton.training.retrain.instructions import Finish
from detnewton.training.retrain.machine import RetrainStart
from detnewton.training.retrain.probe import RETURNED, ReturnProbe


async def wait_for_return(term: LeaderTerm, driver: MachineDriver, partial: Retrain) -> bool:
    """Return True once more of the data is readable, or the files have changed. It writes nothing.

    Raise `DetnewtonError` if the probe fails.
    """
    files, shards = FileWatcher(term, partial), ShardSealWatcher(term, partial)
    await term.log.get_next_version()
    published = term.log.get_channel(Channel.PUBLISHED, partial.request.model)
    if (window := await files.wait_for_window()) is None or files.listing is None or published is None:
        return True

    async def wait_for_evidence() -> bool:
        while files.changed_files is None and shards.state is not SealState.SUPERSEDED:
            if await wait_for_event(driver.has_decision, POLL_SECONDS):
                decision = driver.take_decision()
                if isinstance(decision, Finish) and decision.outcome != RETURNED:
                    raise DetnewtonError(decision.outcome.reason)
                return True
        return True

    start = RetrainStart(
        retrain_id=partial.id,
        spec=build_attempt_spec(partial, files.listing),
        window=window,
        epoch=term.epoch,
        shard_listings=await shards.wait_for_listings(window.catalogs),
        age_seconds=time.time() - partial.attempt.submitted_at,
        attempt=0,
        published_model=await term.log.coefficients.load_ids(published.decode_model()),
    )
    probe = driver.run(ReturnProbe, start, files, shards)
    return bool(await run_until_first_exit(wait_for_evidence(), probe, files.run(lambda: True), shards.run()))
