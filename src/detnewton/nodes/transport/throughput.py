"""Detects a transfer that advances steadily, but at a low rate."""

MIN_BYTES_PER_SECOND = 200_000
_WINDOW_SECONDS = 3.0
_MIN_SAMPLE_COUNT = 8
"""A window with fewer samples shows a pause of the peer, not the rate of the link."""


class ThroughputWindow:
    def __init__(self, start_time: float) -> None:
        self.restart_measurement(start_time)

    def restart_measurement(self, now: float) -> None:
        self._start_time, self._byte_count, self._sample_count = now, 0, 0

    def add_sample(self, byte_count: int, now: float) -> bool:
        """Return whether the sample completes a window whose rate is below `MIN_BYTES_PER_SECOND`."""
        self._byte_count += byte_count
        self._sample_count += 1
        seconds = now - self._start_time
        is_fast = self._byte_count >= MIN_BYTES_PER_SECOND * max(seconds, _WINDOW_SECONDS)
        is_complete = seconds >= _WINDOW_SECONDS and self._sample_count >= _MIN_SAMPLE_COUNT
        if is_fast or is_complete:
            self.restart_measurement(now)
        return is_complete and not is_fast
