"""Lists a published retrain's window once more, so that a correction that its seal has missed gets a follow-up."""

import asyncio
import math
import time

from detnewton.control.planning import Observations, is_correction, list_correctable_retrains
from detnewton.control.shard_seals import build_content_command
from detnewton.control.state import FileSet, Retrain
from detnewton.formats.shard_listings import has_new_files
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.nodes.coordinator.inputs.listing import identify_files
from detnewton.nodes.coordinator.inputs.window import WindowListing
from detnewton.nodes.coordinator.leadership.term import LeaderTerm

STABLE_SECONDS = 1.0
"""A correction counts once two listings at this interval agree, because its writer may have kept the marker."""
_DELAY_SECONDS_PER_FILE = 1e-4
_MAX_DELAY_SECONDS = 2.0
"""A large listing holds the GIL for long, so it waits until the clients have read the new model."""
_PAUSE_FACTOR = 20
"""While a snapshot is being rewritten, listing it takes at most a twentieth of the leader's time."""
_MAX_PAUSE_SECONDS = 10.0
"""Between two listings of the designated workers, whose duration may be that of a timeout."""


async def watch_corrections(term: LeaderTerm) -> None:
    """Runs until the term ends."""
    term_start_time = time.time()
    checked_keys: set[tuple[str, int]] = set()

    def list_unchecked_keys() -> set[tuple[str, int]]:
        checked_keys.intersection_update((item.id, item.attempt.number) for item in term.state.retrains.values())
        return _index_retrains(term).keys() - checked_keys

    async def check_attempt(key: tuple[str, int]) -> None:
        if files := await _wait_for_correction(term, key, term_start_time):
            await term.execute_plan(Observations(corrections={key: files}))
        if await _wait_for_new_shard_files(term, key):
            await term.execute_plan(Observations(resealed_keys={key}))
        if key in _index_retrains(term):  # Otherwise a pause or a queued retrain may have interrupted the check.
            checked_keys.add(key)

    await term.run_for_each(list_unchecked_keys, check_attempt)


def _index_retrains(term: LeaderTerm) -> dict[tuple[str, int], Retrain]:
    """Return the retrains that may get a follow-up, by id and attempt number.

    Releases up to 0.5.1 stored no seal. They listed before each publication, and their digests are not comparable.
    """
    retrains = list_correctable_retrains(term.state, term.config, time.time())
    return {(retrain.id, retrain.attempt.number): retrain for retrain in retrains if _has_seal(retrain)}


def _has_seal(retrain: Retrain) -> bool:
    """An attempt that has failed for its coverage may have saved no round, so its retrain's result counts too."""
    return any(attempt and attempt.seal_digest for attempt in (retrain.attempt, retrain.result))


async def _wait_for_correction(term: LeaderTerm, key: tuple[str, int], term_start_time: float) -> FileSet | None:
    """Return the changed files, or None once they are unchanged or the attempt can no longer get a follow-up.

    A window that lacks a sealed file or snapshot may be in the middle of a rewrite, so it is listed again.
    """
    previous: FileSet | None = None
    pause_seconds: float | None = None
    while retrain := _index_retrains(term).get(key):
        sealed = retrain.attempt.files
        assert sealed is not None
        if pause_seconds is None:
            pause_seconds = min(
                _DELAY_SECONDS_PER_FILE * (sealed.file_count + sealed.older_file_count), _MAX_DELAY_SECONDS
            )
        await asyncio.sleep(pause_seconds)
        start_time = time.monotonic()
        listing = await _list_files(term, retrain)
        files = identify_files(listing) if listing else None
        pause_seconds = max(STABLE_SECONDS, _PAUSE_FACTOR * (time.monotonic() - start_time))
        if listing and files:
            # The root of an earlier leader may be a mirror, whose files have other change times.
            is_inherited = (retrain.attempt.finished_at or 0.0) < term_start_time
            if files.digest == sealed.digest or (is_inherited and files.has_same_keys(sealed)):
                return None
            if previous is not None and previous.digest == files.digest and is_correction(sealed, files):
                if (seal := await term.lister.find_seal(term.state, retrain)) is None:
                    return files
                if is_inherited and _predates_seal(listing, seal):
                    return None
                if not _lacks_sealed_snapshot(listing, seal):
                    return files
        previous = files
    return None


def _lacks_sealed_snapshot(listing: WindowListing, seal: WindowListing) -> bool:
    """Return whether an older snapshot has left the window, although no newer one has displaced it."""
    times = {manifest.snapshot: listing.logical_times[manifest.snapshot] for manifest in listing.snapshots[1:]}
    absent_names = (manifest.snapshot for manifest in seal.snapshots[1:] if manifest.snapshot not in times)
    return any(seal.logical_times[name] > min(times.values(), default=-math.inf) for name in absent_names)


def _predates_seal(listing: WindowListing, seal: WindowListing) -> bool:
    """Return whether a changed snapshot of `listing` was last written before the sealed one, as in a lagging mirror."""
    sealed_manifests = {manifest.snapshot: manifest for manifest in seal.snapshots}
    return any(
        sealed.site_digests != manifest.site_digests and _find_last_change(manifest) < _find_last_change(sealed)
        for manifest in listing.snapshots
        if (sealed := sealed_manifests.get(manifest.snapshot))
    )


def _find_last_change(manifest: SnapshotManifest) -> int:
    """Return the latest change time of any file in nanoseconds. It is 0 for an object store."""
    return max(manifest.file_columns.change_times_ns, default=0)


async def _wait_for_new_shard_files(term: LeaderTerm, key: tuple[str, int]) -> bool:
    """Return whether designated workers have files that the attempt's seal lacks.

    They are asked again until every source has listed once: its disk may be in the middle of a rewrite, or it may not
    have connected to a new leader yet. They are also asked while a follow-up's seal is unpublished, because the shard
    without which it was abandoned may return.
    """
    listed_shards: set[str] = set()
    absent_workers: set[str] = set()  # Nobody is asked until one of these sources is connected.
    while (retrain := _index_retrains(term).get(key)) and (seal := term.state.shard_seals.get(retrain.id)):
        if absent_workers and not any(map(term.shard_lister.is_connected, absent_workers)):
            await asyncio.sleep(STABLE_SECONDS)
            continue
        if (listing := await term.lister.find_seal(term.state, retrain)) is None:
            return False
        catalogs, sites = listing.snapshots, term.state.suspended_sites
        start_time = time.monotonic()
        fresh = await term.shard_lister.list_shards(catalogs, sites, seal)
        if any(has_new_files(seal.listings.get(item.digest, {}), fresh[item.snapshot]) for item in catalogs):
            return True
        listed_shards.update(fresh[catalogs[0].snapshot])
        sealed = seal.listings.get(catalogs[0].digest, {})
        silent_workers = {item.worker for shard, item in sealed.items() if item.worker and shard not in listed_shards}
        is_published = (
            build_content_command(retrain.id, catalogs, seal).content_digest == retrain.attempt.content_digest
        )
        if is_published and not silent_workers:
            return False
        absent_workers = silent_workers if is_published else set()
        await asyncio.sleep(
            max(STABLE_SECONDS, min(_PAUSE_FACTOR * (time.monotonic() - start_time), _MAX_PAUSE_SECONDS))
        )
    return False


async def _list_files(term: LeaderTerm, retrain: Retrain) -> WindowListing | None:
    """Return None while the snapshot is incomplete or invalid, or the storage fails."""
    try:
        return await term.lister.list_files(term.state, retrain.request, retrain.attempt, trusts_cache=False)
    except Exception:  # Whatever the files contain, it must not end the term.
        return None
