"""Resigning in favour of a replica that reaches more workers, or gets more processor time.

A leader that is starved, or cut off from the workers but not from its peers, would keep its lease and delay retrains.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable

from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.leader import Leader

PROBE_INTERVAL_SECONDS = 1.0
REQUIRED_PROBE_COUNT = 3
"""Workers that restart reach the replicas at different moments, so one probe proves nothing."""
_STARVATION_PROBE_SECONDS = 0.4
_TICK_SECONDS = 0.02
_MAX_STARVED_SHARE = 0.75
_FIRST_BACKOFF_SECONDS = 60.0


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


async def resign_when_starved(leader: Leader, fetch_best_peer_worker_count: Callable[[], Awaitable[int]]) -> None:
    """Runs until it is cancelled. The backoff doubles, so handovers become rare if every replica is starved."""
    probe_count, backoff_seconds = 0, _FIRST_BACKOFF_SECONDS
    while True:
        if leader.term is None:
            probe_count = 0
            await leader.term_starts.get_next_change().wait()
        probe_count = probe_count + 1 if await _measure_starved_share() > _MAX_STARVED_SHARE else 0
        peer_count = await fetch_best_peer_worker_count() if probe_count >= REQUIRED_PROBE_COUNT else 0
        if peer_count and peer_count >= leader.count_reachable_workers() and leader.term is not None:
            leader.term.end(f"this replica waits for a processor more than {_MAX_STARVED_SHARE:.0%} of the time")
            await asyncio.sleep(backoff_seconds)
            probe_count, backoff_seconds = 0, 2 * backoff_seconds


async def _measure_starved_share() -> float:
    """Return the share of one probe by which timers were late, beyond what this process's own work explains."""
    start_time, start_cpu_seconds, tick_count = time.monotonic(), time.process_time(), 0
    while (seconds := time.monotonic() - start_time) < _STARVATION_PROBE_SECONDS:
        await asyncio.sleep(_TICK_SECONDS)
        tick_count += 1
    return 1 - (tick_count * _TICK_SECONDS + time.process_time() - start_cpu_seconds) / seconds


def _is_delayed(leader: Leader) -> bool:
    state = leader.get_live_state(includes_workers=False)
    return state is not None and state.progress is not None and state.progress.state is RetrainState.DELAYED
