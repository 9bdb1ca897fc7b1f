"""Background repair of missing and corrupt files from the peers."""

import asyncio
import logging
from functools import partial

from detnewton.storage.archive.archive import Archive
from detnewton.storage.archive.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.archive.retention import RetainedVersion, scan_versions

logger = logging.getLogger(__name__)

_SCRUB_BATCH_LENGTH = 100


class Repairer:
    def __init__(self, archive: Archive) -> None:
        self._archive = archive
        self._index = archive.index
        self._corrupt_digests: set[str] = set()
        self._corrupt_versions: set[int] = set()

    async def repair_recent_versions(self) -> None:
        """Fetch the blobs of the versions that were committed without this replica's acknowledgement."""
        await self._fetch_missing_blobs(range(self._index.state.complete_version + 1, self._index.state.version + 1))

    async def repair_all_files(self) -> None:
        """Replace the files that a scrub found corrupt, and fetch every missing blob of a retained version."""
        for version in sorted(self._corrupt_versions):
            try:
                await self._archive.read_entry(version)
                self._corrupt_versions.discard(version)
            except HistoryUnavailableError as error:
                logger.error("%s", error)
        for digest in sorted(self._corrupt_digests):
            is_present = await asyncio.to_thread(self._index.blobs.has_blob, digest)
            if not is_present or await self._archive.repair_blob(digest):
                self._corrupt_digests.discard(digest)
        await self._fetch_missing_blobs(self._index.state.get_retained_versions())

    async def scrub_files(self) -> None:
        """Verify every checksum, then repair. A corrupt file stays in place until it is replaced, for the audit."""
        versions = range(1, self._index.state.version + 1)
        for start in range(0, len(versions), _SCRUB_BATCH_LENGTH):
            batch = versions[start : start + _SCRUB_BATCH_LENGTH]
            self._corrupt_versions |= await self._archive.local.run_write(partial(self._scrub_entries, batch))
        for digest in await asyncio.to_thread(self._index.blobs.list_digests):
            try:
                await asyncio.to_thread(self._index.blobs.verify_blob, digest)
            except CorruptFileError as error:
                logger.error("%s", error)
                self._corrupt_digests.add(digest)
        if self._corrupt_digests or self._corrupt_versions:
            await self.repair_all_files()

    def _scrub_entries(self, versions: range) -> set[int]:
        corrupt_versions = set()
        for version in versions:
            try:
                self._index.record_outcome(self._index.read_entry(version).entry)
            except CorruptFileError:
                corrupt_versions.add(version)
        return corrupt_versions

    async def _fetch_missing_blobs(self, versions: range) -> None:
        retained = await asyncio.to_thread(scan_versions, self._index, versions)
        self._corrupt_versions.update(retained.unreadable_versions)
        incomplete_versions = list(retained.unreadable_versions)
        present_digests = await asyncio.to_thread(self._index.blobs.list_digests)
        for retained_version in retained.versions:
            if not await self._complete_version(retained_version, present_digests):
                incomplete_versions.append(retained_version.version)
        complete_version = min(incomplete_versions, default=versions.stop) - 1
        await self._archive.local.run_write(partial(self._index.mark_complete, complete_version))
        if incomplete_versions:
            raise HistoryUnavailableError(f"no reachable replica has all the files of version {complete_version + 1}")

    async def _complete_version(self, retained: RetainedVersion, present_digests: set[str]) -> bool:
        """Return whether the version's blobs are now present or expired."""
        for digest in retained.blob_digests - present_digests:
            if retained.version <= self._index.state.expired_version:
                break
            if await self._archive.repair_blob(digest):
                present_digests.add(digest)
            elif any(peer.state and peer.state.expired_version >= retained.version for peer in self._archive.peers):
                await self._archive.local.run_write(partial(self._index.expire_records, retained.version))
                return retained.version <= self._index.state.expired_version
            else:
                return False
        return True
