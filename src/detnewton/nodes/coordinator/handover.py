"""Resigning in favour of a replica that reaches more workers.

A leader that is cut off from the workers, but not from its peers, would otherwise keep its lease and delay the retrain.
"""

import asyncio
from collections.abc import Awaitable, Callable

from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.leader import Leader

PROBE_INTERVAL_SECONDS = 1.0
REQUIRED_PROBE_COUNT = 3
"""Workers that restart reach the replicas at different moments, so one probe proves nothing."""


async def resign_when_isolated(leader: Leader, fetch_best_peer_worker_count: Callable[[], Awaitable[int]]) -> None:
    """Runs until it is cancelled. The replica that reaches the most workers never resigns, so handovers end."""
    probe_count = 0
    while True:
        await asyncio.sleep(PROBE_INTERVAL_SECONDS)
        peer_count = await fetch_best_peer_worker_count() if _is_delayed(leader) else 0
        own_count = leader.count_reachable_workers()
        probe_count = probe_count + 1 if peer_count > own_count else 0
        if probe_count >= REQUIRED_PROBE_COUNT and leader.term is not None:
            leader.term.end(f"this replica reaches {own_count} workers, and another {peer_count}")
            probe_count = 0


def _is_delayed(leader: Leader) -> bool:
    state = leader.get_live_state(includes_workers=False)
    return state is not None and state.progress is not None and state.progress.state is RetrainState.DELAYED
