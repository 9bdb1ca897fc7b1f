"""Resigning in favour of a replica that reaches more workers.

A leader that is cut off from workers, but not from its peers, would otherwise keep its lease, and delay the retrain or
omit their rows.
"""

import asyncio
from collections.abc import Awaitable, Callable

from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.leader import Leader
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.storage.consensus.election import Election

PROBE_INTERVAL_SECONDS = 1.0
REQUIRED_PROBE_COUNT = 3
"""Workers that restart reach the replicas at different moments, so one probe proves nothing."""
PREVENTIVE_PROBE_COUNT = 30
"""While no rows are missing. By then, the peers' connections to a worker that has failed have timed out too."""


async def resign_when_isolated(
    leader: Leader, election: Election, fetch_best_peer: Callable[[], Awaitable[tuple[int, str]]]
) -> None:
    """Runs until it is cancelled. `fetch_best_peer` returns a worker count and a replica's name.

    The replica that reaches the most workers never resigns. If it does not take over, the terms grow longer.
    """
    probe_count, required_count, stable_count = 0, REQUIRED_PROBE_COUNT, 0
    while True:
        await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        peer_count, peer_name = await fetch_best_peer() if leader.term is not None else (0, "")
        own_count = leader.count_reachable_workers()
        probe_count = probe_count + 1 if peer_count > own_count else 0
        stable_count = 0 if probe_count else stable_count + 1
        if stable_count > required_count + PREVENTIVE_PROBE_COUNT:
            required_count = REQUIRED_PROBE_COUNT
        if probe_count < required_count or (term := leader.term) is None:
            continue
        if probe_count >= PREVENTIVE_PROBE_COUNT or _is_delayed(leader) or _has_partial_model(term):
            election.successor = peer_name
            term.end(f"this replica reaches {own_count} workers, and {peer_name} reaches {peer_count}")
            probe_count, required_count = 0, 2 * required_count


def _is_delayed(leader: Leader) -> bool:
    state = leader.get_live_state(includes_workers=False)
    return state is not None and state.progress is not None and state.progress.state is RetrainState.DELAYED


def _has_partial_model(term: LeaderTerm) -> bool:
    """The next leader repeats the retrain of such a model, if it reaches the missing rows."""
    return any(model.publication and model.publication.coverage < 1 for model in term.state.models.values())
