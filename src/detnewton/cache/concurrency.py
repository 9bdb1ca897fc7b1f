"""How many concurrent retrains a worker's memory holds, judging by those that it runs now."""

import math
from collections.abc import Sequence

from detnewton.cache.matrix_memory import MAX_MATRIX_SHARE, estimate_added_bytes, estimate_model_bytes
from detnewton.cache.scans import MemoryPolicy, SlotAllocation
from detnewton.cache.split_cache import count_split_bytes
from detnewton.optimizer.summaries.rows import SummarizedRows

_MIN_SHARING_COUNT = 8
"""Beyond memory, this many retrains still run together if they share their reads or keep summaries."""
_MAX_SHARING_RATIO = 1 / 2
"""Retrains share their reads if each further one adds less than this part of its rows' memory."""
_SMALL_RETRAIN_SHARE = 1 / 16
"""Of the memory limit. Retrains that fit in it together run beside any others, however large those are."""
_MAX_COUNT = 2**16


def estimate_retrain_counts(
    allocations: Sequence[SlotAllocation], memory_limit: int, reserve_byte_count: int, thread_count: int
) -> dict[str, int]:
    """Return `WorkerProgress.max_retrain_count` by slot. It omits the open `allocations` that are small so far."""
    sizes = {
        item: estimate_added_bytes(item) + (item.estimate_row_bytes() if _is_measured(item) else 0)
        for item in allocations
    }
    small_byte_count, large = 0.0, []
    for item in sorted(allocations, key=sizes.__getitem__):
        if small_byte_count + sizes[item] <= _SMALL_RETRAIN_SHARE * memory_limit:
            small_byte_count += sizes[item]
        else:
            large.append(item)
    count = _estimate_count(large, memory_limit, reserve_byte_count + small_byte_count, thread_count)
    return {item.slot: count for item in large}


def _is_measured(allocation: SlotAllocation) -> bool:
    return bool(allocation.splits) and allocation.rows_per_byte is not None


def _estimate_count(
    allocations: Sequence[SlotAllocation], memory_limit: int, reserve_byte_count: float, thread_count: int
) -> int:
    """Return how many retrains like `allocations` fit in `memory_limit`, or 0 if fewer than two show it."""
    measured = list(filter(_is_measured, allocations))
    if len(allocations) < 2:
        return 0
    first_model_bytes = max(estimate_model_bytes([item], thread_count, memory_limit) for item in allocations)
    model_bytes = estimate_model_bytes(allocations, thread_count, memory_limit)
    model_increment = (model_bytes - first_model_bytes) / (len(allocations) - 1)
    first_model_bytes = min(first_model_bytes, int(MAX_MATRIX_SHARE * memory_limit))  # As its reservation is clipped.
    free_model_bytes = max(MAX_MATRIX_SHARE * memory_limit - first_model_bytes, _SMALL_RETRAIN_SHARE * memory_limit)
    model_count = _count_fitting(free_model_bytes, model_increment)
    if len(measured) < 2:
        return model_count if model_count < len(allocations) else 0
    first_row_bytes, row_increment = _estimate_row_bytes(measured)
    free_byte_count = memory_limit - reserve_byte_count - first_model_bytes - first_row_bytes
    count = _count_fitting(free_byte_count, model_increment + row_increment)
    may_summarize = any(item.policy is not MemoryPolicy.STREAM for item in measured)
    if may_summarize or row_increment < _MAX_SHARING_RATIO * first_row_bytes:
        count = max(count, _MIN_SHARING_COUNT)
    return min(model_count, count)


def _count_fitting(free_byte_count: float, increment: float) -> int:
    """Return the first retrain, and the further ones of `increment` bytes that fit beside it."""
    return min(1 + math.floor(max(free_byte_count, 0) / increment), _MAX_COUNT) if increment > 0 else _MAX_COUNT


def _estimate_row_bytes(allocations: Sequence[SlotAllocation]) -> tuple[float, float]:
    """Return the memory of all rows of the largest allocation, and what each other one adds on average.

    The rows that are not in memory are assumed to share their tiles as those in memory do.
    """
    splits = [split.cached for item in allocations for split in item.splits.values()]
    splits = [cached for cached in splits if not any(isinstance(c, SummarizedRows) for c in cached.chunks.values())]
    chunks = [rows for cached in splits for rows in cached.chunks.values()]
    unshared_byte_count = sum(rows.byte_count for rows in chunks) or 1
    *others, largest = sorted(item.estimate_row_bytes() for item in allocations)
    total = (largest + sum(others)) * count_split_bytes(splits) / unshared_byte_count
    own_byte_count = sum(others) * sum(rows.own_byte_count for rows in chunks) / unshared_byte_count
    return largest, max(total - largest, own_byte_count) / len(others)
