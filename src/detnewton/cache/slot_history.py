"""Predicts the size of a chunk's tiles, which depends on its values, from the chunks that were loaded before it."""

import math
from collections import deque

from detnewton.numerics.layout import SLOT_BYTES
from detnewton.numerics.row_block import SlotBudget
from detnewton.numerics.split_rows import SplitRows
from detnewton.numerics.tiles import MIN_PANEL_COUNT

_CHUNK_COUNT = 32
_MAX_MODEL_COUNT = 256


class SlotHistory:
    """The slot counts of the last chunks of each set of features. Hold the cache's condition during every call."""

    def __init__(self) -> None:
        self._counts: dict[frozenset[str], deque[int]] = {}
        """From the least to the most recently loaded."""

    def record_rows(self, feature_names: frozenset[str], rows: SplitRows) -> None:
        assert rows.stored is not None
        tiles = rows.stored.block.tiles
        counts = self._counts.pop(feature_names, deque(maxlen=_CHUNK_COUNT))
        counts.append(tiles.byte_count // (SLOT_BYTES * tiles.row_count))
        self._counts[feature_names] = counts
        if len(self._counts) > _MAX_MODEL_COUNT:
            del self._counts[next(iter(self._counts))]

    def plan_budget(self, feature_names: frozenset[str], max_slot_count: int, is_limited: bool) -> SlotBudget | None:
        """`max_slot_count` follows from the columns' types. With `is_limited`, the budget may have a lower limit."""
        if (counts := self._counts.get(feature_names)) is None:
            return None
        limit = max(counts) + math.ceil(len(feature_names) / MIN_PANEL_COUNT)  # At least one more panel.
        return SlotBudget(min(counts[-1], max_slot_count), limit if is_limited and limit < max_slot_count else None)
