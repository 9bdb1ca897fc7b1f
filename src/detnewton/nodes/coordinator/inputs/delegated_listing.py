"""Lets the workers list a large window again, in parallel. See journal/decisions/leader-cost.md.

A worker's listing can only show that a snapshot is unchanged. The leader lists every other snapshot itself.
"""

import asyncio
import random
import uuid
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from itertools import cycle

from detnewton.concurrency.tasks import wait_for_event
from detnewton.datasets.listing import DataLocation
from detnewton.formats.catalog import Catalog
from detnewton.nodes.coordinator.inputs.marker_check import MarkerCheck
from detnewton.nodes.coordinator.inputs.snapshots import Snapshot
from detnewton.nodes.transport.hub import Hub
from detnewton.training.retrain.messages import ListingReport, ListingRequest

MIN_DELEGATED_FILE_COUNT = 10_000
"""The leader lists fewer files within a wide-area round trip."""
_SECONDS_PER_FILE = 4e-5
_SLACK_SECONDS = 0.5
"""The leader waits for twice the listing time of the largest snapshot. Later reports still shorten its own listing."""


@dataclass
class _PendingReports:
    expected_digests: dict[tuple[str, str | None], dict[str, str]]
    """By snapshot and `ListingRequest.site`: those that no report has matched."""
    suspended_sites: tuple[str, ...]
    awaited_count: int = 0
    is_complete: asyncio.Event = field(default_factory=asyncio.Event)


class ListingDelegator:
    def __init__(self, hub: Hub) -> None:
        self.markers = MarkerCheck(hub)
        self._hub = hub
        self._pending: dict[str, _PendingReports] = {}
        """By `ListingRequest.check_id`."""

    def add_report(self, report: ListingReport) -> None:
        if (pending := self._pending.get(report.check_id)) is None:
            self.markers.add_report(report)
            return
        key = report.snapshot, report.site
        digests = {
            site: item for site, item in (report.change_digests or {}).items() if site not in pending.suspended_sites
        }
        if report.change_digests is not None and pending.expected_digests.get(key) == digests:
            del pending.expected_digests[key]
        pending.awaited_count -= 1
        if pending.awaited_count == 0:
            pending.is_complete.set()

    @asynccontextmanager
    async def check_snapshots(
        self, location: DataLocation, snapshots: list[Snapshot]
    ) -> AsyncIterator[Callable[[Catalog], bool]]:
        """Yield a thread-safe predicate: whether listings that began after this call have found a catalog's files."""
        file_counts = [len(snapshot.files.entries) for snapshot in snapshots]
        if sum(file_counts) < MIN_DELEGATED_FILE_COUNT:
            yield lambda catalog: False
            return
        catalogs = {item.catalog.snapshot: item.catalog for item in snapshots if item.files.entries}
        sites: list[str | None] = [*location.site_roots] or [None]
        pending = self._pending[check_id := uuid.uuid4().hex] = _PendingReports(
            {
                (name, site): {key: digest for key, digest in catalog.change_digests.items() if site in (None, key)}
                for name, catalog in catalogs.items()
                for site in sites
            },
            location.suspended_sites,
        )

        def is_unchanged(catalog: Catalog) -> bool:
            name = catalog.snapshot
            is_checked = name in catalogs and catalogs[name].change_digests == catalog.change_digests
            return is_checked and not any((name, site) in pending.expected_digests for site in sites)

        try:
            for site in sites:
                for worker, names in self._distribute_snapshots(reversed(catalogs), site, location).items():
                    request = ListingRequest(worker, check_id, names, site, location.markers)
                    self._hub.send_listing_request(request)
                    pending.awaited_count += len(names)
            if pending.awaited_count:
                await wait_for_event(pending.is_complete, _SLACK_SECONDS + _SECONDS_PER_FILE * max(file_counts))
            yield is_unchanged
        finally:
            del self._pending[check_id]

    def _distribute_snapshots(
        self, names: Iterable[str], site: str | None, location: DataLocation
    ) -> dict[str, list[str]]:
        """Return the snapshots by worker. The choice is random, so that a faulty worker does not delay every check."""
        identities = (
            worker.identity
            for worker in self._hub.get_workers()
            if worker.identity.site not in location.suspended_sites
        )
        workers = [identity.name for identity in identities if identity.shard is None and site in (None, identity.site)]
        random.shuffle(workers)
        snapshots = defaultdict(list)
        for worker, name in zip(cycle(workers), names):
            snapshots[worker].append(name)
        return snapshots
