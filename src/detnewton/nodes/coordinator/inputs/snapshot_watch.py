"""Lists the snapshot of each waiting retrain until it is complete."""

import asyncio

from detnewton.control.commands import Listing
from detnewton.control.planning import Observations
from detnewton.control.state import TrainingRequest
from detnewton.nodes.coordinator.inputs.listing import identify_files
from detnewton.nodes.coordinator.leadership.term import LeaderTerm

SNAPSHOT_POLL_SECONDS = 0.5


async def observe_listing(term: LeaderTerm, request: TrainingRequest) -> Listing:
    """Only an attempt that is sure to run may rely on cached catalogs, because its publication checks them."""
    known = term.state.retrains.get(request.compute_id())
    is_new = known is None or not (known.is_finished or known.result)
    try:
        return identify_files(await term.lister.list_files(term.state, request, trusts_cache=is_new))
    except Exception as error:  # Whatever the files contain, it must not end the term.
        return str(error) or repr(error)


async def watch_snapshots(term: LeaderTerm) -> None:
    """Runs until the term ends. Each attempt has its own task, so that none waits for another's listing."""

    def list_waiting_attempts() -> list[tuple[str, int]]:
        return [(item.id, item.attempt.number) for item in term.state.list_unfinished() if not item.is_runnable]

    async def poll_snapshot(key: tuple[str, int]) -> None:
        await asyncio.sleep(SNAPSHOT_POLL_SECONDS)
        while (retrain := term.state.find_attempt(*key)) and not retrain.is_runnable:
            await term.execute_plan(
                Observations(listings={key: await observe_listing(term, retrain.request)}), retrain.target
            )
            await asyncio.sleep(SNAPSHOT_POLL_SECONDS)

    await term.run_for_each(list_waiting_attempts, poll_snapshot)
