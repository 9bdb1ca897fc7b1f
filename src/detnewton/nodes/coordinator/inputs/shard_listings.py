"""Asks the designated workers for the files of the shards that neither the root nor a producer's hashes describe."""

import asyncio
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from detnewton.concurrency.tasks import wait_for_event
from detnewton.formats.settings import TimingSettings
from detnewton.formats.shard_listings import ShardListing, ShardSeal, has_new_files, select_stable_listings
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.training.retrain.messages import ListingReport, ListingRequest, WorkerIdentity

_FIRST_TIMEOUT_SECONDS = 2.5
"""The timeout for a worker that is not a source yet. A slow worker's inventory causes a reseal, which awaits it."""
_POLL_SECONDS = 0.1
_REPETITION_SECONDS = 1.0
"""A request is lost if its worker changes its path."""

FreshListings = dict[str, dict[str, ShardListing]]
"""By snapshot and shard. A shard is absent if its worker is down, has not answered, or has found no marker."""


@dataclass
class _Exchange:
    awaited_names: set[str]
    reports: dict[str, ListingReport] = field(default_factory=dict)
    """By worker."""
    is_complete: asyncio.Event = field(default_factory=asyncio.Event)


class ShardLister:
    def __init__(
        self,
        list_workers: Callable[[], Iterable[WorkerIdentity]],
        send_request: Callable[[ListingRequest], None],
        timing: TimingSettings,
    ) -> None:
        """`list_workers` returns the connected workers."""
        self._list_workers = list_workers
        self._send_request = send_request
        self._timing = timing
        self._exchanges: dict[str, _Exchange] = {}
        """By `listing_id`."""

    def handle_report(self, report: ListingReport) -> None:
        if (exchange := self._exchanges.get(report.listing_id)) and report.worker in exchange.awaited_names:
            exchange.awaited_names.remove(report.worker)
            exchange.reports[report.worker] = report
            if not exchange.awaited_names:
                exchange.is_complete.set()

    def is_connected(self, name: str) -> bool:
        return any(identity.name == name for identity in self._list_workers())

    async def list_shards(
        self,
        catalogs: Sequence[SnapshotManifest],
        suspended_sites: Collection[str],
        seal: ShardSeal | None,
        unsealed_names: Collection[str] = (),
    ) -> FreshListings:
        """Return listings that began after this call. If they add anything to `seal`, they all held at one moment.

        The workers `unsealed_names` are known to have new files, so they are awaited longest.
        """
        shards = {catalog.snapshot: set(catalog.worker_shards) for catalog in catalogs}
        identities = [item for item in self._list_workers() if item.is_designated and item.site not in suspended_sites]
        identities = [i for i in identities if any(not names.isdisjoint(i.shard_names) for names in shards.values())]
        sealed = seal.listings if seal else {}
        source_names = {listing.worker for listings in sealed.values() for listing in listings.values()}
        timeouts = {item.name: self._choose_timeout(item.name, source_names, unsealed_names) for item in identities}
        reports = await self._exchange_listings(shards, timeouts)
        fresh = collect_listings(shards, identities, reports)
        # Rows that move between two shards while those are listed would be in both listings, or in neither.
        unstable = [
            catalog.snapshot
            for catalog in catalogs
            if len(fresh[catalog.snapshot]) > 1 and not catalog.has_exact_sizes
            if has_new_files(sealed.get(catalog.digest, {}), fresh[catalog.snapshot])
        ]
        if unstable:
            shards = {snapshot: shards[snapshot] for snapshot in unstable}
            timeouts = {name: self._choose_timeout(name, reports, unsealed_names) for name in reports}
            second = collect_listings(shards, identities, await self._exchange_listings(shards, timeouts))
            fresh |= {snapshot: select_stable_listings(fresh[snapshot], second[snapshot]) for snapshot in unstable}
        return fresh

    def _choose_timeout(self, name: str, source_names: Collection[str], unsealed_names: Collection[str]) -> float:
        if name in unsealed_names:
            return self._timing.straggler_timeout_seconds
        timeout_seconds = self._timing.minor_timeout_seconds
        return timeout_seconds if name in source_names else min(timeout_seconds, _FIRST_TIMEOUT_SECONDS)

    async def _exchange_listings(
        self, shards: Mapping[str, set[str]], timeouts: Mapping[str, float]
    ) -> dict[str, ListingReport]:
        """Return once each worker of `timeouts` has answered, disconnected, or exceeded its timeout in seconds."""
        listing_id, snapshots = uuid.uuid4().hex, [snapshot for snapshot, names in shards.items() if names]
        exchange = self._exchanges[listing_id] = _Exchange(set(timeouts))
        start_time, request_seconds = time.monotonic(), 0.0
        try:
            while True:
                elapsed_seconds = time.monotonic() - start_time
                names = exchange.awaited_names.intersection(identity.name for identity in self._list_workers())
                if all(elapsed_seconds >= timeouts[name] for name in names):
                    return exchange.reports
                if elapsed_seconds >= request_seconds:
                    request_seconds = elapsed_seconds + _REPETITION_SECONDS
                    for name in names:
                        self._send_request(ListingRequest(name, listing_id, snapshots))
                await wait_for_event(exchange.is_complete, _POLL_SECONDS)
        finally:
            del self._exchanges[listing_id]


def collect_listings(
    shards: Mapping[str, set[str]], identities: list[WorkerIdentity], reports: Mapping[str, ListingReport]
) -> FreshListings:
    """`shards` are by snapshot. A worker can list only the shard of its credential."""
    designated: dict[str, list[str]] = defaultdict(list)
    for identity in identities:
        for shard in identity.shard_names:
            designated[shard].append(identity.name)
    fresh: FreshListings = {snapshot: {} for snapshot in shards}
    for snapshot, names in shards.items():
        for shard in sorted(names & designated.keys()):
            worker, *other_workers = designated[shard]
            if other_workers:
                fresh[snapshot][shard] = ShardListing("", [])
            elif worker in reports and (files := reports[worker].files.get(snapshot)) is not None:
                own_files = (file for file in files if file.shard == shard and not (file.fingerprint or file.metadata))
                fresh[snapshot][shard] = ShardListing(worker, sorted(own_files))
    return fresh
