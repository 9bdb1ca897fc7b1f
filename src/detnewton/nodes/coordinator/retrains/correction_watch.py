"""Lists a published retrain's window once more, so that a correction that its seal has missed gets a follow-up."""

import asyncio
import time

from detnewton.control.planning import Observations, list_correctable_retrains
from detnewton.control.shard_seals import build_content_command
from detnewton.control.state import FileSet, Retrain
from detnewton.formats.shard_listings import has_new_files
from detnewton.nodes.coordinator.inputs.listing import identify_files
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
        checked_keys.add(key)

    await term.run_for_each(list_unchecked_keys, check_attempt)


def _index_retrains(term: LeaderTerm) -> dict[tuple[str, int], Retrain]:
    """Return the retrains that may get a follow-up, by id and attempt number."""
    retrains = list_correctable_retrains(term.state, term.config, time.time())
    return {(retrain.id, retrain.attempt.number): retrain for retrain in retrains}


async def _wait_for_correction(term: LeaderTerm, key: tuple[str, int], term_start_time: float) -> FileSet | None:
    """Return the changed files, or None once they are unchanged or the attempt can no longer get a follow-up."""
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
        files = await _list_files(term, retrain)
        pause_seconds = max(STABLE_SECONDS, _PAUSE_FACTOR * (time.monotonic() - start_time))
        if files is not None:
            # The root of an earlier leader may be a mirror, whose files have other change times.
            is_inherited = (retrain.attempt.finished_at or 0.0) < term_start_time
            if files.digest == sealed.digest or (is_inherited and files.has_same_keys(sealed)):
                return None
            if previous is not None and previous.digest == files.digest:
                return files
        previous = files
    return None


async def _wait_for_new_shard_files(term: LeaderTerm, key: tuple[str, int]) -> bool:
    """Return whether designated workers have files that the attempt's seal lacks.

    They are asked again while a connected source lists nothing, because its disk may be in the middle of a rewrite, and
    while a follow-up's seal is unpublished, because the shard without which it was abandoned may return.
    """
    while (retrain := _index_retrains(term).get(key)) and (seal := term.state.shard_seals.get(retrain.id)):
        if (listing := await term.lister.find_seal(term.state, retrain)) is None:
            return False
        catalogs, sites = listing.snapshots, term.state.suspended_sites
        start_time = time.monotonic()
        fresh = await term.shard_lister.list_shards(catalogs, sites, seal)
        if any(has_new_files(seal.listings.get(item.digest, {}), fresh[item.snapshot]) for item in catalogs):
            return True
        sealed, listed = seal.listings.get(catalogs[0].digest, {}), fresh[catalogs[0].snapshot]
        has_silent_source = any(
            shard not in listed and term.shard_lister.is_connected(item.worker) for shard, item in sealed.items()
        )
        is_published = (
            build_content_command(retrain.id, catalogs, seal).content_digest == retrain.attempt.content_digest
        )
        if is_published and not has_silent_source:
            return False
        await asyncio.sleep(
            max(STABLE_SECONDS, min(_PAUSE_FACTOR * (time.monotonic() - start_time), _MAX_PAUSE_SECONDS))
        )
    return False


async def _list_files(term: LeaderTerm, retrain: Retrain) -> FileSet | None:
    """Return None while the snapshot is incomplete or invalid, or the storage fails."""
    try:
        listing = await term.lister.list_files(term.state, retrain.request, retrain.attempt, trusts_cache=False)
    except Exception:  # Whatever the files contain, it must not end the term.
        return None
    return identify_files(listing)
