"""Which workers are silent, stalled or late in one request. Each is judged against the others of its site."""

import math
from collections import defaultdict
from collections.abc import Collection
from statistics import median_low

from detnewton.training.scheduler.workers import Worker

SPECULATION_DELAY_SECONDS = 0.4
_SPECULATION_DELAY_SHARE = 0.1
"""A worker is late if it needs `SPECULATION_DELAY_SECONDS`, and this share, more than its site's median worker."""
_FAR_BEHIND_FACTOR = 2
_SLOW_FACTOR = 3
"""Of the median worker's time for the same load. A healthy worker reaches this when it loads into new pages."""
_LAG_FACTOR = 2 * _SLOW_FACTOR
_SILENT_REPORT_COUNT = 5
_STALL_FACTOR = 5
"""Of the timeout, for weaker evidence: reports without progress, or the silence of a whole site."""


class RequestClock:
    def __init__(self, report_seconds: float, suspicion_factor: float, now: float) -> None:
        self.timeout = _SILENT_REPORT_COUNT * report_seconds
        self.speculation_delay = suspicion_factor * SPECULATION_DELAY_SECONDS
        self._silently_late_workers: set[Worker] = set()
        """They were silent when their lateness was last judged, which then says nothing about their speed."""
        self.start_request(now)

    def start_request(self, now: float) -> None:
        self.start_time = now
        self.median_time = math.inf
        """When half of the responsive workers had answered."""
        self._response_times: dict[str, float] = {}
        """By site: the first sign that the request has arrived there."""
        self._check_time, self._resume_time = now, -math.inf

    def record_response(self, worker: Worker, now: float) -> None:
        self._response_times.setdefault(worker.site, now)

    def has_reported(self, site: str, now: float) -> bool:
        """Return whether each sound worker of `site` has had the time to report on the request."""
        return now > self._response_times.get(site, math.inf) + self.speculation_delay

    def classify_workers(self, workers: Collection[Worker], now: float) -> None:
        if now - self._check_time > self.timeout / 2:
            self._resume_time = now  # The leader itself was paused or busy, and has messages to read.
        self._check_time = now
        median_times = self._find_median_times(workers)
        median_start_times = self._find_median_start_times(workers)
        self._find_lagging_workers(workers)
        median_load = median_low([w.load / w.thread_count for w in workers if w.primaries] or [1.0])
        long_timeout = _STALL_FACTOR * self.timeout
        for worker in workers:
            if not (worker.is_connected and (worker.has_work or worker.inventory is None)):
                worker.is_stalled = False
                if worker.has_pending_copies and now > max(worker.contact_time, self._resume_time) + long_timeout:
                    worker.is_silent = True
                if worker in self._silently_late_workers or not worker.is_connected:
                    self._silently_late_workers.discard(worker)
                    worker.is_late = worker.is_slow = worker.is_far_behind = False
                continue
            response_time = self._response_times.get(worker.site, math.inf)
            contact_time, progress_time = (
                max(t, self._resume_time) for t in (worker.contact_time, worker.progress_time)
            )
            if now > min(max(contact_time, response_time) + self.timeout, contact_time + long_timeout):
                worker.is_silent = True
            worker.is_stalled = now > max(progress_time, worker.transfer_time) + long_timeout
            (self._silently_late_workers.add if worker.is_silent else self._silently_late_workers.discard)(worker)
            if worker.has_open_primaries and not worker.is_superseded:
                # A worker that got the request's vectors later than its peers has that much longer.
                lag_seconds = max(worker.unblocked_time - median_start_times.get(worker.site, self.start_time), 0.0)
                # A site of one worker, or of slow ones, is compared with the others.
                fallback_time = max(self.median_time, response_time, worker.unblocked_time)
                fallback_time += self.median_time - self.start_time
                median_time = min(median_times.get(worker.site, math.inf) + lag_seconds, fallback_time)
                self._validate_lateness(worker, median_time, worker.load / worker.thread_count / median_load, now)

    def _find_lagging_workers(self, workers: Collection[Worker]) -> None:
        sites: dict[str, dict[Worker, float]] = defaultdict(dict)
        for worker in (worker for worker in workers if worker.primaries):
            sites[worker.site][worker] = (worker.load - worker.outstanding_byte_count) / worker.thread_count
        for byte_counts in sites.values():
            limit = median_low(byte_counts.values()) / _LAG_FACTOR
            for worker, byte_count in byte_counts.items() if limit else ():
                worker.is_lagging = byte_count < limit

    def _find_median_start_times(self, workers: Collection[Worker]) -> dict[str, float]:
        """Return, by site, when the median worker could begin to compute. Empty if none has waited for a transfer."""
        times = defaultdict(list)
        if any(worker.unblocked_time > self.start_time for worker in workers):
            for worker in (worker for worker in workers if worker.primaries):
                times[worker.site].append(max(worker.unblocked_time, self.start_time))
        return {site: median_low(items) for site, items in times.items()}

    def _find_median_times(self, workers: Collection[Worker]) -> dict[str, float]:
        times = defaultdict(list)
        for worker in workers:
            if worker.answer_time < math.inf or (worker.has_open_primaries and worker.is_responsive):
                times[worker.site].append(worker.answer_time)
        self.median_time = median_low([time for items in times.values() for time in items] or [math.inf])
        return {site: median_low(items) for site, items in times.items()}

    def _validate_lateness(self, worker: Worker, median_time: float, relative_load: float, now: float) -> None:
        duration, remaining_seconds = median_time - self.start_time, worker.estimate_remaining_seconds()
        delay = self.speculation_delay + _SPECULATION_DELAY_SHARE * duration
        progress_time = max(worker.progress_time, self._resume_time)
        if now < median_time:
            remaining_seconds = 0.0
        elif remaining_seconds is None:
            remaining_seconds = math.inf if now > max(median_time, progress_time) + delay else 0.0
        elif now > progress_time + max(self.timeout, delay) and (remaining_seconds or now > median_time + delay):
            remaining_seconds = math.inf
        worker.is_late, worker.is_far_behind = remaining_seconds > delay, remaining_seconds > _FAR_BEHIND_FACTOR * delay
        total_seconds = now + remaining_seconds - max(self.start_time, worker.connection_time)
        worker.is_slow = worker.is_late and total_seconds > _SLOW_FACTOR * relative_load * duration
