"""Work stealing: a worker that is about to finish takes unread splits from the one that would finish last.

Speeds vary within a round, so a projection is reliable only over a short horizon. See
journal/measurements/pool-on-real-machines.md.
"""

import heapq
from collections.abc import Callable

import numpy as np
from detnewton.retrain.projection import MAX_SLOWNESS, MIN_GAIN_SECONDS, REACTION_SECONDS, Projection
from detnewton.retrain.workers import Worker

_HORIZON_SECONDS = 2 * REACTION_SECONDS


def plan_steals(
    workers: list[Worker],
    projection: Projection,
    byte_counts: np.ndarray,
    free_byte_counts: np.ndarray,
    get_readers: Callable[[int], np.ndarray],
    list_movable_splits: Callable[[int], list[int]],
) -> dict[int, int]:
    """Return the new owner's index for each split that should move."""
    thief_times, owner_times = projection.ready_times.copy(), projection.earliest_times
    is_thief = (projection.finish_times < _HORIZON_SECONDS) & (projection.slowness <= MAX_SLOWNESS)
    is_thief &= np.array([w.is_pool_member and w.is_usable and not w.is_silent for w in workers], bool)
    if not is_thief.any():
        return {}
    unit_cost, slowness = projection.compute_cost + projection.load_cost, np.maximum(projection.slowness, 1.0)
    loads = np.array([worker.workload.total[0] for worker in workers])
    max_loads = np.array([worker.max_byte_count for worker in workers])
    capacities = loads + free_byte_counts
    is_behind = owner_times > thief_times[is_thief].min() + MIN_GAIN_SECONDS
    heap = sorted((-owner_times[index], index) for index in np.flatnonzero(is_behind & ~is_thief).tolist())
    candidates = {owner: list_movable_splits(owner) for _, owner in heap}
    owners = {}
    while heap:
        negative_time, owner = heapq.heappop(heap)
        while candidates[owner]:
            split = candidates[owner].pop()
            readers, byte_count = get_readers(split), byte_counts[split]
            readers = readers[is_thief[readers]]
            limits = np.minimum(np.maximum(max_loads[readers], loads[owner]), capacities[readers])
            thieves = readers[loads[readers] + byte_count <= limits]
            times = thief_times[thieves] + slowness[thieves] * unit_cost * byte_count
            if len(thieves) and times.min() + MIN_GAIN_SECONDS < -negative_time:
                thief = owners[split] = int(thieves[times.argmin()])
                thief_times[thief], is_thief[thief] = times.min(), times.min() < _HORIZON_SECONDS
                loads[[thief, owner]] += byte_count, -byte_count
                saving = projection.least_slowness[owner] * unit_cost * byte_count
                heapq.heappush(heap, (negative_time + saving, owner))
                break
    return owners
