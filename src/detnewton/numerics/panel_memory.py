"""The memory of the float64 panels in which Hessians are summed, for all threads of the process together."""

import math
import threading
from collections.abc import Iterator
from contextlib import contextmanager

_MIN_ROW_COUNT, _MAX_ROW_COUNT = 528, 4112
_PANEL_BYTES = 2**21
"""Between those row counts, a panel has about this size."""
_THREAD_PANEL_COUNT = 3
"""The gathered rows, the transformed ones, and the previous panel."""


def count_panel_rows(dimension: int) -> int:
    return min(max(_PANEL_BYTES // (8 * dimension), _MIN_ROW_COUNT), _MAX_ROW_COUNT)


def count_thread_bytes(dimension: int) -> int:
    """Return the memory of one thread's panels, and of their product."""
    return 8 * dimension * (_THREAD_PANEL_COUNT * count_panel_rows(dimension) + dimension)


class PanelMemory:
    def __init__(self) -> None:
        self.max_byte_count = math.inf
        self._byte_count, self._condition = 0, threading.Condition()

    @contextmanager
    def reserve_panels(self, dimension: int) -> Iterator[None]:
        """Wait until one thread's panels fit. A sole thread is always admitted, and must wait for nothing else."""
        byte_count = count_thread_bytes(dimension)
        with self._condition:
            self._condition.wait_for(
                lambda: not self._byte_count or self._byte_count + byte_count <= self.max_byte_count
            )
            self._byte_count += byte_count
        try:
            yield
        finally:
            with self._condition:
                self._byte_count -= byte_count
                self._condition.notify_all()


PANEL_MEMORY = PanelMemory()
