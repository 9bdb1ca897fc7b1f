"""Detects a client that pulls a vector or a reference far more slowly than the others of its site."""

from collections import OrderedDict, defaultdict
from statistics import median_low

from detnewton.transfer.payloads import PayloadId
from detnewton.transfer.receiver import RATE_WINDOW_SECONDS, SLOW_FACTOR

_REMEMBERED_PAYLOAD_COUNT = 64


class DownloadTimes:
    def __init__(self) -> None:
        self._seconds: OrderedDict[PayloadId, dict[str, list[float]]] = OrderedDict()
        """By payload and site: how long each completed download has taken."""

    def add_download(self, payload_id: PayloadId, site: str, seconds: float) -> None:
        self._seconds.setdefault(payload_id, defaultdict(list))[site].append(seconds)
        if len(self._seconds) > _REMEMBERED_PAYLOAD_COUNT:
            self._seconds.popitem(last=False)

    def is_slow(self, payload_id: PayloadId, site: str, elapsed_seconds: float) -> bool:
        """Return whether an unfinished download has taken too long. If all of a site's are slow, none is."""
        seconds = self._seconds.get(payload_id, {}).get(site)
        return bool(seconds) and elapsed_seconds > max(RATE_WINDOW_SECONDS, SLOW_FACTOR * median_low(seconds or ()))
