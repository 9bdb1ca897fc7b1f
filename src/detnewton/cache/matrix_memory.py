"""The part of a worker's memory limit that its models take: Hessians, and the vectors of models with ids."""

import math
from collections.abc import Collection, Sequence

from detnewton.cache.scans import SlotAllocation
from detnewton.cache.split_cache import ColumnKey
from detnewton.errors import MemoryLimitError
from detnewton.model.encoding import group_feature_names
from detnewton.numerics.panel_memory import count_thread_bytes

MAX_MATRIX_SHARE = 0.75
"""Of the memory limit. The rest holds rows and read buffers."""
_MIN_MATRIX_COUNT, _MAX_MATRIX_COUNT = 20, 52
"""The measured range of a retrain's peak, in float64 matrices: Hessians, factors, messages and freed heap memory."""
_MIN_POOLED_MATRIX_COUNT, _MAX_POOLED_MATRIX_COUNT = 8, 26
"""The same without local steps, for which a worker factorizes no estimate of its own."""
_THREAD_MATRIX_COUNT = 2
"""The Hessians of the slices that wait to be added up."""
_CONCURRENT_MATRIX_COUNT = 16
"""For each further retrain, whose peak does not coincide with the others'."""
_PANEL_SHARE, _MIN_PANEL_BYTES = 1 / 16, 32 * 10**6
"""Of the memory limit, for Hessians in float64. Further threads wait."""
_VECTOR_FACTOR = 2
"""Besides a request's vectors, a worker holds the next request's point, a receive buffer, and its own sums."""
_VECTOR_GROWTH_SHARE = 0.25
"""The limit that a refusal advises has this margin, because the vectors differ between rounds and between hours."""
_OVERHEAD_BYTES = 230 * 10**6
"""What the libraries leave of the documented overhead beyond the limit. Reads need up to half of it."""


def _count_bytes(columns: ColumnKey, matrix_count: int) -> int:
    return matrix_count * 8 * (len(columns.feature_names) + 1) ** 2


def choose_panel_bytes(memory_limit: int) -> int:
    """Return the limit of `PanelMemory`."""
    return max(int(_PANEL_SHARE * memory_limit), _MIN_PANEL_BYTES)


def estimate_matrix_bytes(retrains: Sequence[tuple[ColumnKey, bool]], thread_count: int, memory_limit: int) -> int:
    """Return an upper estimate of what the matrices of concurrent `retrains` take of the limit.

    Each has its columns, and whether it has local steps.
    """
    byte_counts = [0]
    for columns, has_local_steps in retrains:
        count = (_MAX_MATRIX_COUNT if has_local_steps else _MAX_POOLED_MATRIX_COUNT) - _CONCURRENT_MATRIX_COUNT
        # The measured range includes the panels of one thread.
        panel_byte_count = (thread_count - 1) * count_thread_bytes(len(columns.feature_names) + 1)
        panel_byte_count = min(panel_byte_count, choose_panel_bytes(memory_limit))
        byte_counts.append(_count_bytes(columns, count + _THREAD_MATRIX_COUNT * thread_count) + panel_byte_count)
    byte_count = max(byte_counts) + sum(_count_bytes(columns, _CONCURRENT_MATRIX_COUNT) for columns, _ in retrains)
    return max(byte_count - _OVERHEAD_BYTES // 2, 0)


def estimate_model_bytes(allocations: Collection[SlotAllocation], thread_count: int, memory_limit: int) -> int:
    """Return what the matrices and the id vectors of `allocations` take of the limit."""
    retrains = [(item.columns, item.has_local_steps) for item in allocations if item.is_open and item.columns]
    vector_byte_count = _VECTOR_FACTOR * sum(item.vector_byte_count for item in allocations)
    return estimate_matrix_bytes(retrains, thread_count, memory_limit) + vector_byte_count


def estimate_added_bytes(allocation: SlotAllocation) -> int:
    """Return what the matrices and the id vectors of `allocation` add to those of a larger one."""
    matrix_byte_count = _count_bytes(allocation.columns, _CONCURRENT_MATRIX_COUNT) if allocation.columns else 0
    return matrix_byte_count + _VECTOR_FACTOR * allocation.vector_byte_count


def _count_min_bytes(columns: ColumnKey, has_local_steps: bool) -> int:
    return _count_bytes(columns, _MIN_MATRIX_COUNT if has_local_steps else _MIN_POOLED_MATRIX_COUNT)


def compute_required_memory_limit(columns: ColumnKey, has_local_steps: bool = True) -> int:
    """Return the smallest limit that holds the lower estimate of the matrices."""
    return math.ceil((_count_min_bytes(columns, has_local_steps) - _OVERHEAD_BYTES) / MAX_MATRIX_SHARE)


def check_matrix_bytes(columns: ColumnKey, memory_limit: int, has_local_steps: bool = True) -> None:
    """Raise `MemoryLimitError` if even the lower estimate does not fit, so that no model that might is refused."""
    if (required_memory_limit := compute_required_memory_limit(columns, has_local_steps)) > memory_limit:
        byte_count = _count_min_bytes(columns, has_local_steps)
        features = group_feature_names(columns.feature_names, columns.encoding)
        name = max(features, key=lambda name: len(features[name]))
        count = len(features[name])
        advice = f"exclude column {name!r}, whose categories are {count} of them" if count > 2 else "use fewer features"
        raise MemoryLimitError(
            f"{len(columns.feature_names)} features need at least {byte_count / 1e6:.0f} MB of matrices, "
            f"which is too much for memory_limit={memory_limit / 1e6:.0f}MB: {advice}, or raise the limit to "
            f"{math.ceil(required_memory_limit / 1e6)}MB",
            required_memory_limit,
        )


def find_vector_error(vector_byte_count: int, memory_limit: int, read_byte_count: int = 0) -> MemoryLimitError | None:
    """Return the refusal of id vectors of `vector_byte_count` that do not fit beside a read of `read_byte_count`."""
    byte_count = _VECTOR_FACTOR * vector_byte_count
    row_byte_count = max(read_byte_count, (1 - MAX_MATRIX_SHARE) * memory_limit)
    if not byte_count or byte_count + row_byte_count <= memory_limit + _OVERHEAD_BYTES:
        return None
    share = 1 / 2 if read_byte_count else MAX_MATRIX_SHARE  # A read's chunk grows with the limit, up to half of it.
    required_memory_limit = math.ceil((byte_count + read_byte_count - _OVERHEAD_BYTES) / share)
    subject = f" beside {read_byte_count / 1e6:.0f} MB for a batch of rows" if read_byte_count else ""
    return MemoryLimitError(
        f"the vectors of the model's ids need {byte_count / 1e6:.0f} MB{subject}, which is too much for "
        f"memory_limit={memory_limit / 1e6:.0f}MB: lower max_ids, or raise --memory-limit to "
        f"{math.ceil((required_memory_limit + _VECTOR_GROWTH_SHARE * byte_count) / 1e6)}MB",
        required_memory_limit,
    )
