"""Between retrains, a worker reads its summarized splits again, so that they are exact at the model in service."""

import logging
import threading
from collections import deque
from contextlib import suppress

import numpy as np

from detnewton.data.pipeline import Scan, ScanAbortedError, SplitPipeline
from detnewton.data.scans import MemoryPolicy

logger = logging.getLogger(__name__)


class SummaryRefresh:
    """It follows a renewal, whose request has given the pipeline `point` as its anchor."""

    def __init__(self, pipeline: SplitPipeline, point: np.ndarray, window: int) -> None:
        self._pipeline, self._point = pipeline, point
        self._max_age = window - 2
        """An older snapshot is not in the next window."""
        self._lock = threading.Lock()
        self._scan: Scan | None = None
        self._is_started = self._is_stopped = False

    def refresh_splits(self) -> None:
        """Read one split at a time, the stalest first. A failed read ends it, since it has cost a summary."""
        pipeline, split_count, first_byte_count = self._pipeline, 0, self._pipeline.read_byte_count
        with self._lock:
            if self._is_started:
                return
            self._is_started = True
        with suppress(ScanAbortedError):
            for index in pipeline.list_stale_splits(self._point, self._max_age):
                with self._lock:
                    if self._is_stopped:
                        break
                    scan = self._scan = pipeline.start_scan([index], MemoryPolicy.RESUMMARIZE)
                deque(pipeline.read_scan(scan), maxlen=0)
                if not scan.indices:
                    break
                split_count += 1
        if split_count:
            byte_count = pipeline.read_byte_count - first_byte_count
            logger.info("refreshed summaries", extra={"split_count": split_count, "byte_count": byte_count})

    def stop_refresh(self) -> None:
        with self._lock:
            self._is_stopped = True
            if self._scan:
                self._pipeline.stop_scan(self._scan)
