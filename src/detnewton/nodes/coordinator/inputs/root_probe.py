"""Counts the data roots that this replica can list, without waiting for one that hangs."""

import asyncio
import math
import time
from collections.abc import Iterable

from detnewton.concurrency.tasks import run_in_daemon_thread, start_task
from detnewton.datasets.snapshots import list_snapshots
from detnewton.datasets.table_logs.roots import open_table_log
from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator.inputs.listing import SLOW_LISTING_SECONDS

_REUSE_SECONDS = 3.0
_WAIT_SECONDS = 0.5
"""Below the timeout of a peer's request."""


class RootProbe:
    """Each root has at most one listing in progress."""

    def __init__(self) -> None:
        self._listings: dict[str, tuple[asyncio.Task[None], float]] = {}
        """With their start times."""
        self._results: dict[str, tuple[bool, float]] = {}
        """With their end times."""

    async def probe_roots(self, roots: Iterable[str]) -> list[bool | None]:
        """Return for each root whether it shows a directory, which an unmounted path does not. None if unknown yet."""
        for root in (roots := list(roots)):
            is_recent = time.monotonic() < self._results.get(root, (None, -math.inf))[1] + _REUSE_SECONDS
            if root not in self._listings and not is_recent:
                self._listings[root] = start_task(self._list_root(root)), time.monotonic()
        if tasks := [self._listings[root][0] for root in roots if root in self._listings]:
            await asyncio.wait(tasks, timeout=_WAIT_SECONDS)
        return list(map(self._get_result, roots))

    def _get_result(self, root: str) -> bool | None:
        expiry_time = time.monotonic() - SLOW_LISTING_SECONDS
        result, end_time = self._results.get(root, (None, -math.inf))
        if end_time > expiry_time:
            return result
        return False if root in self._listings and self._listings[root][1] < expiry_time else None

    async def _list_root(self, root: str) -> None:
        """A slow listing fails even if it returns, so that a storage that is slow for all favours no replica."""
        try:
            names = await run_in_daemon_thread(lambda: open_table_log(root) or list_snapshots(root))
            result = bool(names) and time.monotonic() < self._listings[root][1] + SLOW_LISTING_SECONDS
        except DetnewtonError:
            result = False
        finally:
            del self._listings[root]
        self._results[root] = result, time.monotonic()
