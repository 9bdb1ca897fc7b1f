"""Between retrains, a worker reads its summarized splits again, so that they are exact at the model in service."""

import logging
import threading
from collections import deque
from contextlib import suppress

import numpy as np

from detnewton.cache.pipeline import Scan, ScanAbortedError, SplitPipeline
from detnewton.cache.scans import MemoryPolicy
from detnewton.numerics.parallel import map_in_threads

logger = logging.getLogger(__name__)


class SummaryRefresh:
    """It follows the renewals, whose requests have given the pipeline their points as anchors."""

    def __init__(self, pipeline: SplitPipeline, points: dict[str, tuple[np.ndarray, int]]) -> None:
        """`points` has each slot's anchor and window length."""
        self._pipeline = pipeline
        self._points = {slot: (point, window - 2) for slot, (point, window) in points.items()}
        """A snapshot above that age is not in the next window."""
        self._lock = threading.Lock()
        self._scans: list[Scan] = []
        self._is_stopped = False

    def refresh_splits(self) -> None:
        """Read one split at a time, the stalest first. A failed read ends it, since it has cost a summary."""
        pipeline, split_count, first_byte_count = self._pipeline, 0, self._pipeline.read_byte_count
        with suppress(ScanAbortedError):
            for indices in pipeline.list_stale_splits(self._points):
                with self._lock, pipeline.start_scans_together():
                    if self._is_stopped:
                        break
                    policy = MemoryPolicy.RESUMMARIZE
                    self._scans = [pipeline.start_scan([index], policy, slot) for slot, index in indices.items()]
                list(map_in_threads(lambda scan: deque(pipeline.read_scan(scan), 0), self._scans, len(self._scans)))
                if not all(scan.indices for scan in self._scans):
                    break
                split_count += 1
        if split_count:
            byte_count = pipeline.read_byte_count - first_byte_count
            logger.info("refreshed summaries", extra={"split_count": split_count, "byte_count": byte_count})

    def stop_refresh(self) -> None:
        with self._lock:
            self._is_stopped = True
            for scan in self._scans:
                self._pipeline.stop_scan(scan)
