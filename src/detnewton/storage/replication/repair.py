"""Background repair of missing and corrupt files from the peers."""

import asyncio
import logging
from contextlib import suppress
from functools import partial

from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.log.retention import RetainedVersion, collect_digests, scan_versions
from detnewton.storage.replication.archive import Archive

logger = logging.getLogger(__name__)

_BATCH_LENGTH = 100
_BULK_BLOB_COUNT = 32
"""More blobs are requested from each peer in turn, which saves a query for each blob but may cost a timeout."""


class Repairer:
    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._index = archive.index
        self._corrupt_versions: set[int] = set()
        self._lock = asyncio.Lock()

    async def repair_recent_versions(self) -> None:
        """Fetch the blobs of the versions that were committed without this replica's acknowledgement."""
        await self._fetch_missing_blobs(self._index.state.complete_version + 1)

    async def repair_all_files(self) -> None:
        """Replace the files that a scrub found corrupt, and fetch every missing blob of a retained version."""
        await self._archive.local.run_write(self._index.repair_metadata)
        if not await self._repair_entries():
            await self._find_corrupt_entries()
            await self._repair_entries()
        for digest in sorted(self._archive.corrupt_digests):
            is_present = await asyncio.to_thread(self._index.blobs.has_blob, digest)
            if not is_present or await self._archive.repair_blob(digest):
                self._archive.corrupt_digests.discard(digest)
        try:
            await self._fetch_missing_documents()
            await self._fetch_missing_coefficients()
        except Exception:  # With `finally`, an error of the next call would replace a cancellation.
            await self._fetch_missing_blobs(1)
            raise
        await self._fetch_missing_blobs(1)

    async def _repair_entries(self) -> bool:
        """Replace the corrupt entries, and then the files derived from them. Return False if it meets a further one."""
        for version in sorted(self._corrupt_versions):
            try:
                await self._archive.read_resolved_entry(version)  # The corrupt file may be that of a parent.
                self._corrupt_versions.discard(version)
            except HistoryUnavailableError as error:
                logger.error("%s", error)
        try:
            await self._archive.local.run_write(
                partial(self._index.outcomes.repair_files, bool(self._corrupt_versions))
            )
        except HistoryUnavailableError as error:
            logger.error("%s", error)
            return False
        return True

    async def _fetch_missing_documents(self) -> None:
        digests = (await self._archive.read_root(self._index.state.head)).documents.values()
        await self._archive.read_document_blobs(await asyncio.to_thread(self._index.blobs.select_absent, digests))

    async def _fetch_missing_coefficients(self) -> None:
        """Newest first. They outlive the records of their versions."""
        state = self._index.state
        versions, lost_digests = state.coefficient_versions, state.lost_digests
        digests = await asyncio.to_thread(self._index.blobs.select_absent, versions.keys() - lost_digests)
        for digest in sorted(digests, key=versions.__getitem__, reverse=True):
            if not await self._archive.repair_blob(digest) and digest in self._index.state.coefficient_versions:
                logger.error("no reachable replica has the coefficient file of version %d", versions[digest])
        await self._archive.local.run_write(partial(self._index.clear_deferred_version, state.deferred_version))

    async def scrub_files(self) -> None:
        """Verify every checksum, then repair. A corrupt file stays in place until it is replaced, for the audit."""
        await self._find_corrupt_entries()
        await self._repair_entries()
        for digest in await asyncio.to_thread(self._index.blobs.list_digests):
            try:
                await asyncio.to_thread(self._index.blobs.verify_blob, digest)
            except CorruptFileError as error:
                logger.error("%s", error)
                self._archive.corrupt_digests.add(digest)
        if self._archive.corrupt_digests or self._corrupt_versions:
            await self.repair_all_files()

    async def _find_corrupt_entries(self) -> None:
        versions = range(1, self._index.state.version + 1)
        for start in range(0, len(versions), _BATCH_LENGTH):
            batch = versions[start : start + _BATCH_LENGTH]
            self._corrupt_versions |= await self._archive.local.run_write(partial(self._scrub_entries, batch))

    def _scrub_entries(self, versions: range) -> set[int]:
        corrupt_versions = set()
        for version in versions:
            try:
                self._index.outcomes.record_entries([self._index.read_entry(version).entry])
            except CorruptFileError:
                corrupt_versions.add(version)
        return corrupt_versions

    async def _fetch_missing_blobs(self, first_version: int) -> None:
        """A version with a blob that no peer supplies is skipped if a peer has expired it, and expires if most have.

        One peer's clock or settings may be wrong, so its word must neither delete records nor count as a second vote.
        """
        async with self._lock:
            last_version, run_write = self._index.state.version, self._archive.local.run_write
            skipped_version = min(self._index.state.skipped_version, first_version - 1)
            incomplete_versions: list[int] = []
            while (first_version := max(first_version, self._index.state.expired_version + 1)) <= last_version:
                versions = range(first_version, min(first_version + _BATCH_LENGTH, last_version + 1))
                retained = await asyncio.to_thread(scan_versions, self._index, versions)
                self._corrupt_versions.update(retained.unreadable_versions)
                lacking_versions = await self._complete_versions(retained.versions)
                expired_version = min(self._archive.get_majority_expired_version(), last_version - 1)
                if expirable := [version for version in lacking_versions if version <= expired_version]:
                    await run_write(partial(self._index.expire_records, max(expirable)))
                    continue
                skippable_version = min(self._get_skippable_version(), last_version - 1)
                skipped_version = max([skipped_version, *(v for v in lacking_versions if v <= skippable_version)])
                if skipped_version > self._index.state.skipped_version:
                    await run_write(partial(self._index.update_state, skipped_version=skipped_version))
                incomplete_versions += retained.unreadable_versions
                incomplete_versions += [version for version in lacking_versions if version > skippable_version]
                complete_version = min(incomplete_versions, default=versions.stop) - 1
                await run_write(partial(self._index.mark_complete, complete_version))
                first_version = versions.stop
            if incomplete_versions:
                raise HistoryUnavailableError(
                    f"no reachable replica has all the files of version {min(incomplete_versions)}"
                )
            await run_write(partial(self._index.update_state, skipped_version=skipped_version))

    def _get_skippable_version(self) -> int:
        states = [self._archive.local.get_state(), *(peer.state for peer in self._archive.peers if peer.state)]
        return max(max(state.expired_version, state.skipped_version) for state in states)

    async def _complete_versions(self, versions: list[RetainedVersion]) -> list[int]:
        """Return those of `versions` that still lack a blob. Those that every reachable peer has expired stay so."""
        archive, select_absent = self._archive, self._index.blobs.select_absent
        expired_version = min((peer.state.expired_version for peer in archive.peers if peer.state), default=0)
        absent_digests = await asyncio.to_thread(
            select_absent, collect_digests(versions) - self._index.state.lost_digests
        )
        digests = absent_digests & collect_digests(item for item in versions if item.version > expired_version)
        for peer in archive.peers:
            if len(digests) > _BULK_BLOB_COUNT and peer.state and archive.local.disk_problem is None:
                with suppress(HistoryUnavailableError):
                    await archive.copy_blobs(peer, digests)
                digests = await asyncio.to_thread(select_absent, digests)
        for digest in digests:
            await archive.repair_blob(digest)
        digests = await asyncio.to_thread(select_absent, absent_digests)
        return [retained.version for retained in versions if retained.blob_digests & digests]
