"""Ends a local retrain that its storage stalls. Unlike a deployment, it has no operator who repairs the files."""

import math
import os
from collections.abc import Sequence

from detnewton.api import RetrainStatus
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.reports import SNAPSHOT_WAIT_PREFIX, RetrainState

STALL_TIMEOUT_SECONDS = 30.0
"""It starts when a failure is reported, which for an object store is after the retries of a request."""


class StallDetector:
    def __init__(self, local_paths: Sequence[str]) -> None:
        self._local_paths = local_paths
        self._position: tuple[str, int, float] | None = None
        self._max_completed_byte_count = 0.0
        """At `_position`. It is a maximum because a split that keeps failing repeats its first part."""
        self._first_failure_time = self._last_failure_time = -math.inf

    def check_status(self, status: RetrainStatus, now: float) -> None:
        """Raise an error once reads or listings have failed for `STALL_TIMEOUT_SECONDS` without any progress.

        A local file that cannot be opened is bad input at once. The retrain itself reports invalid content.
        """
        progress = status.progress
        reason = progress.reason if progress else status.reason
        causes = [reason] if reason.startswith(SNAPSHOT_WAIT_PREFIX) else []
        causes += progress.shard_errors.values() if progress else ()
        if progress and progress.state is RetrainState.DELAYED:  # A failed read of a schema belongs to no shard.
            causes += [worker.error for worker in progress.workers if worker.error]
        if not causes:
            return
        position = (status.id, progress.round_number, progress.coverage) if progress else (status.id, 0, 0.0)
        workers = progress.workers if progress else []
        completed_byte_count = sum(worker.completed_share * worker.byte_count for worker in workers)
        has_advanced = position != self._position or completed_byte_count > self._max_completed_byte_count
        if has_advanced or now > self._last_failure_time + STALL_TIMEOUT_SECONDS:
            self._position, self._first_failure_time = position, now
            self._max_completed_byte_count = completed_byte_count
            if any(os.path.lexists(path) and not os.access(path, os.R_OK) for path in self._local_paths):
                raise InputError(causes[-1])
        self._last_failure_time = now
        if now >= self._first_failure_time + STALL_TIMEOUT_SECONDS:
            raise DetnewtonError(f"the data has been unavailable for {STALL_TIMEOUT_SECONDS:g} s: {causes[0]}")
