"""Evicts chunks of allocated splits. Shared tiles become free only once every retrain has given them up."""

from collections.abc import Callable, Iterable, Mapping

from detnewton.cache.scans import PipelineSplit, SlotAllocation
from detnewton.cache.split_cache import CachedSplit


def evict_own_chunks(split: PipelineSplit) -> None:
    """Evict those that its scan does not need. Other retrains keep theirs."""
    for index in split.list_evictable_chunks():
        split.is_deferred = True
        del split.cached.chunks[index]


def evict_chunks(
    splits: Iterable[PipelineSplit],
    byte_count: float,
    owners: Mapping[CachedSplit, PipelineSplit],
    may_evict: Callable[[SlotAllocation], bool],
    includes_summaries: bool = True,
) -> float:
    """Evict chunks that no scan needs until they add up to `byte_count`. Return how many bytes are still missing."""
    needed_tile_ids: set[int] = set()  # Each retrain would otherwise examine all other holders again.
    for split in splits if byte_count > 0 else ():
        for index in reversed(split.list_evictable_chunks()):
            tile_id = id(split.cached.chunks[index].stored or split.cached.chunks[index])
            if tile_id in needed_tile_ids or not (includes_summaries or split.cached.chunks[index].stored):
                continue
            _, *others = split.cached.list_holders(index)
            holders = [split, *(owners[cached] for cached in others if cached in owners)]
            if not all(may_evict(item.allocation) and index in item.list_evictable_chunks() for item in holders):
                needed_tile_ids.add(tile_id)
                continue
            for holder in holders:
                holder.is_deferred = True
            byte_count -= split.cached.chunks.pop(index).byte_count
            byte_count -= sum(cached.chunks.pop(index).own_byte_count for cached in others)
            if byte_count <= 0:
                return byte_count
    return byte_count
