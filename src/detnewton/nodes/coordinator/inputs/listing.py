"""Lists the window of a request without blocking the event loop, and identifies its files."""

import asyncio
import math
import os
import time
from collections.abc import Callable, Mapping
from functools import partial
from itertools import filterfalse
from typing import NamedTuple

from msgspec.structs import replace

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.config.deployment import DeploymentConfig, reserve_columns
from detnewton.control.snapshots import find_verdict
from detnewton.control.state import (
    Attempt,
    ClusterState,
    FileSet,
    ModelRecord,
    Retrain,
    TrainingRequest,
)
from detnewton.datasets.listing import DataLocation
from detnewton.datasets.table_logs.roots import is_metadata_uri
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import RetrainSpec
from detnewton.formats.snapshot_manifest import ShardSource, SnapshotManifest
from detnewton.nodes.coordinator.inputs.listing_durations import ListingDurations
from detnewton.nodes.coordinator.inputs.snapshots import (
    IncompleteSnapshotError,
    create_location,
)
from detnewton.nodes.coordinator.inputs.stored_seals import SealCodec
from detnewton.nodes.coordinator.inputs.window import CatalogCache, WindowListing, list_window, select_snapshot_ages
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores.locations import resolve_uri
from detnewton.storage.log.version_log import VersionLog
from detnewton.validation.ledger import ValidationResult, compute_snapshot_key

MAX_CAUSE_LENGTH = 500
MIN_ANNOUNCED_FILE_COUNT = 1000
"""From this size of a model's last snapshot, a seal takes long enough for the workers to start before it."""
SLOW_LISTING_SECONDS = 5.0
"""A listing that takes longer delays its retrain, which then yields to a queued one."""
LISTING_TIMEOUT_SECONDS = 120.0
"""A listing that takes longer is abandoned. `ListingDurations` extends both limits for a large window."""


def build_spec(request: TrainingRequest) -> RetrainSpec:
    return RetrainSpec(
        snapshot=request.snapshot.name,
        manifest=request.manifest,
        settings=request.settings,
        model=request.model,
        publish=request.publish,
        snapshot_pattern=request.pattern,
        logical_time=request.snapshot.time.value if request.snapshot.time else None,
    )


def build_attempt_spec(retrain: Retrain, listing: WindowListing) -> RetrainSpec:
    settings = reserve_columns(retrain.request.settings, set(retrain.attempt.reserved_columns))
    ages = select_snapshot_ages(listing.ages, settings.half_life)
    spec = replace(
        build_spec(retrain.request),
        suspended_sites=listing.spec.suspended_sites,
        table_version=listing.spec.table_version,
    )
    return replace(spec, settings=settings, snapshot_ages=ages, implied_columns=retrain.list_implied_columns())


def identify_files(listing: WindowListing, verdicts: Mapping[str, ValidationResult] = {}) -> FileSet:
    """Return the files of `listing`, without the older snapshots in `verdicts`."""
    settings, newest = listing.spec.settings, listing.snapshots[0]
    catalogs = dict(zip(listing.ages, listing.snapshots, strict=True))
    catalogs = {age: catalog for age, catalog in catalogs.items() if catalog.snapshot not in verdicts}
    contents = [
        (catalog.digest, [] if catalog.table_version else sorted(catalog.change_digests.items()))
        for catalog in catalogs.values()
    ]
    causes = listing.skipped_snapshots | {name: verdict.cause for name, verdict in verdicts.items()}
    site_digests = newest.site_digests
    older = {name: item for name, item in listing.reusable_snapshots.items() if name != newest.snapshot}
    return FileSet(
        snapshot_key=compute_snapshot_key(newest, settings),
        digest=compute_digest(encode_value((contents, select_snapshot_ages(list(catalogs), settings.half_life))))[:32],
        file_count=newest.listed_file_count,
        older_file_count=sum(snapshot.listed_file_count for snapshot in older.values()),
        window_keys={name: compute_snapshot_key(snapshot, settings) for name, snapshot in older.items()},
        stated_time=newest.stated_time,
        skipped_snapshots={name: cause[:MAX_CAUSE_LENGTH] for name, cause in causes.items()},
        suspended_sites=listing.spec.suspended_sites,
        site_keys={site: digest[:16] for site, digest in site_digests.items()} if any(site_digests) else {},
        table_version=listing.spec.table_version,
        is_unidentified=any(map(_is_unidentified, catalogs.values())),
    )


def _is_unidentified(catalog: SnapshotManifest) -> bool:
    sources = set(catalog.shard_columns.sources)
    return ShardSource.ROOT not in sources and ShardSource.UNLISTED in sources


class _RequestListing(NamedTuple):
    request: TrainingRequest
    verdicts: Mapping[str, ValidationResult]
    listing: WindowListing


class WindowLister:
    """One leader term's listings."""

    def __init__(self, config: DeploymentConfig, log: VersionLog) -> None:
        self.durations = ListingDurations()
        self.on_announcement: Callable[[TrainingRequest], None] = lambda request: None
        """Receives a new request whose large snapshot has its marker, while that snapshot is being sealed."""
        self.codec = SealCodec(config.snapshots)
        self._config = config
        self._pending_count, self._failure_time = 0, -math.inf
        self._submissions: dict[bytes, asyncio.Future[WindowListing | None]] = {}
        """By encoded request: the listings of `list_new_request` in progress."""
        self._log = log
        self._catalogs = CatalogCache()
        self._restored_digests: set[str] = set()
        """The stored seals that `_restore_window` has read, or failed to read."""
        self._last_listings: dict[tuple[str, bool], _RequestListing] = {}
        """By `Retrain.target`."""

    @property
    def is_failing(self) -> bool:
        """Whether a listing has not returned yet, or one has failed recently."""
        return self._pending_count > 0 or time.monotonic() < self._failure_time + SLOW_LISTING_SECONDS

    async def find_seal(self, state: ClusterState, retrain: Retrain) -> WindowListing | None:
        """Return the listing that has fixed the files of the retrain's attempt, from memory or from a saved round."""
        last, attempt = self._last_listings.get(retrain.target), retrain.attempt
        assert attempt.files is not None
        if last and (last.request, last.verdicts) == (retrain.request, attempt.verdicts):
            is_same_version = last.listing.spec.table_version == attempt.files.table_version
            if is_same_version and identify_files(last.listing).digest == attempt.files.digest:
                return last.listing
        listing = await self._read_seal(state, retrain.request, attempt)
        return listing if listing and identify_files(listing).digest == attempt.files.digest else None

    async def list_new_request(self, state: ClusterState, request: TrainingRequest) -> WindowListing:
        """A client repeats a request whose listing outlasts its timeout. Both use that listing, unless it fails."""
        if (pending := self._submissions.get(key := encode_value(request))) is not None:
            return await asyncio.shield(pending) or await self.list_files(state, request, trusts_cache=True)
        listing, self._submissions[key] = None, asyncio.Future()
        try:
            listing = await self.list_files(state, request, trusts_cache=True)
        finally:
            self._submissions.pop(key).set_result(listing)
        return listing

    async def list_files(
        self,
        state: ClusterState,
        request: TrainingRequest,
        attempt: Attempt | None = None,
        *,
        trusts_cache: bool,
        table_version: str | None = None,
    ) -> WindowListing:
        """Return the current window, or raise `DataUnavailableError` or `InputError`.

        The verdicts of `attempt` apply while its newest snapshot is unchanged.
        """
        verdicts = attempt.verdicts if attempt else {}
        trusts_cache = trusts_cache and request.publish  # No follow-up corrects a candidate.
        errors = []
        for marker in [request.settings.label_marker] if request.settings.label_marker else request.markers:
            try:
                listing = await self._list_window(state, request, verdicts, marker, trusts_cache, table_version)
                break
            except IncompleteSnapshotError as error:
                errors.append(error)
        else:
            raise errors[0]
        key = compute_snapshot_key(listing.snapshots[0], request.settings)
        if verdicts and attempt and attempt.files and key != attempt.files.snapshot_key:
            return await self.list_files(state, request, trusts_cache=trusts_cache)
        if not (attempt and attempt.finished_at):  # A listing after a publication must not displace the next seal.
            self._last_listings[request.model, request.publish] = _RequestListing(request, verdicts, listing)
        return listing

    async def _list_window(
        self,
        state: ClusterState,
        request: TrainingRequest,
        verdicts: Mapping[str, ValidationResult],
        marker: str,
        trusts_cache: bool,
        table_version: str | None,
    ) -> WindowListing:
        config, spec = self._config.snapshots, replace(build_spec(request), suspended_sites=state.suspended_sites)
        model = ModelRecord() if config.independent_windows else state.get_model(request.model)
        markers = self._list_markers(state)
        loop, last_file_count = (
            asyncio.get_running_loop(),
            self._catalogs.count_newest_files((spec.model, spec.publish)),
        )

        def announce_snapshot(name: str) -> None:
            """The listing's thread calls this."""
            if trusts_cache and name == spec.snapshot and last_file_count >= MIN_ANNOUNCED_FILE_COUNT:
                loop.call_soon_threadsafe(self.on_announcement, request)

        judge = partial(find_verdict, model, verdicts, spec.settings)
        timeout_seconds = self.durations.compute_timeout(spec, trusts_cache, LISTING_TIMEOUT_SECONDS)
        listing: WindowListing
        has_failed = True
        self._pending_count += 1
        try:
            async with asyncio.timeout(timeout_seconds):
                if trusts_cache and spec.settings.window > 1 and not config.trust_listing:
                    await self._restore_window(state, request.model)
                cached = self._catalogs.get_snapshots(spec, marker)
                location = create_location(config, (markers | {marker}) - {""}, spec.suspended_sites)
                try:
                    arguments = config, spec, marker, judge, cached, trusts_cache, markers, table_version, request.files
                    list_files = partial(list_window, *arguments, list(model.snapshots), announce_snapshot)
                    listing = await run_in_daemon_thread(self.durations.measure_listing, spec, trusts_cache, list_files)
                except IncompleteSnapshotError as error:
                    if path := await run_in_daemon_thread(_find_absent_root, location):
                        raise type(error)(f"the data root {path} does not exist on the leading replica") from error
                    raise
        except TimeoutError:
            raise DataUnavailableError(f"its listing has not returned within {timeout_seconds:.0f} s") from None
        else:
            has_failed = False
        finally:
            self._pending_count -= 1
            self._failure_time = time.monotonic() if has_failed else self._failure_time
        self._catalogs.add_listing(listing, marker)
        return listing

    def _list_markers(self, state: ClusterState) -> frozenset[str]:
        """Return the names of the files that are no data, because a schedule or a model takes them for a marker."""
        overrides = (model.schedule.override for model in state.models.values())
        return self._config.list_markers() | {override.marker for override in overrides if override}

    async def _restore_window(self, state: ClusterState, model_name: str) -> None:
        """Add the window of the model in service to the cache, if an earlier leader has listed it."""
        publication = state.get_model(model_name).publication
        served = state.retrains.get(publication.retrain_id) if publication else None
        if served is None or self._catalogs.has_listing(served.target) or (attempt := served.converged_attempt) is None:
            return
        if attempt.seal_digest not in self._restored_digests:
            self._restored_digests.add(attempt.seal_digest)
            await self._read_seal(state, served.request, attempt)

    async def _read_seal(self, state: ClusterState, request: TrainingRequest, attempt: Attempt) -> WindowListing | None:
        if not (attempt.seal_digest and attempt.files):
            return None
        sites = attempt.files.suspended_sites
        spec = replace(build_spec(request), suspended_sites=sites, table_version=attempt.files.table_version)
        markers = self._list_markers(state) | {request.settings.label_marker or "", *request.markers}
        location = create_location(self._config.snapshots, markers - {""}, sites)
        if listing := await self.codec.read_seal(self._log, attempt.seal_digest, spec, location):
            self._catalogs.add_listing(listing, listing.marker)
        return listing


def _find_absent_root(location: DataLocation) -> str | None:
    """Return the path of a local root that is not a directory."""
    for store, path in map(resolve_uri, filterfalse(is_metadata_uri, location.list_roots())):
        if store.is_local and not os.path.isdir(path):
            return path
    return None
