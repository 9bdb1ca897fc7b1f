"""How long listings usually take, which tells one that hangs from one of a large window."""

import time
from collections.abc import Callable
from typing import TypeVar

from detnewton.formats.settings import RetrainSpec

T = TypeVar("T")

_SLACK_FACTOR = 2


class ListingDurations:
    """The duration of the latest listing that has succeeded, for each model, with and without cached snapshots."""

    def __init__(self) -> None:
        self._measurements: dict[tuple[str, bool, bool], tuple[float, float]] = {}
        """The monotonic start time and the seconds."""

    def measure_listing(self, spec: RetrainSpec, trusts_cache: bool, list_files: Callable[[], T]) -> T:
        """This blocks. A listing counts even if nobody awaits it any more, so that the next one gets enough time."""
        key, start_time = (spec.model, spec.publish, trusts_cache), time.monotonic()
        result = list_files()
        measurement = start_time, time.monotonic() - start_time
        self._measurements[key] = max(measurement, self._measurements.get(key, measurement))
        return result

    def compute_timeout(self, spec: RetrainSpec, trusts_cache: bool, minimum_seconds: float) -> float:
        _, seconds = self._measurements.get((spec.model, spec.publish, trusts_cache), (0.0, 0.0))
        return max(minimum_seconds, _SLACK_FACTOR * seconds)
