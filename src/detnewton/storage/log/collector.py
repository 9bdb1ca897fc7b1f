"""Expiry of old records, and deletion of the blobs that neither the head nor a retained version needs."""

import asyncio
import time
from functools import partial

import msgspec

from detnewton.config.history import HistoryConfig
from detnewton.storage.consensus.store import Store
from detnewton.storage.errors import CorruptFileError
from detnewton.storage.log.documents import collect_document_digests, select_written_until
from detnewton.storage.log.follower import Follower
from detnewton.storage.log.head import Head, replace_head
from detnewton.storage.log.retention import (
    collect_digests,
    find_expired_version,
    scan_versions,
    select_retained_vectors,
)
from detnewton.storage.replication.archive import Archive

_HEAD_ATTEMPT_COUNT = 5
"""Of one pass. During a retrain, a commit often moves the head first."""


class _OrphanObservation(msgspec.Struct, frozen=True):
    """The head's version and the monotonic time at which a blob was first found unreferenced."""

    version: int
    time: float


class GarbageCollector:
    """Deletes safely whatever the clocks say, and however long a commit is delayed.

    A pass lists the blobs, then increments the head's `collection_count`. A commit that sent a listed blob earlier
    is either in the chain up to that head, or fails and sends its blobs again. A blob sent again is not deleted.
    """

    def __init__(self, store: Store, archive: Archive, follower: Follower, config: HistoryConfig) -> None:
        self.record_bytes = 0
        """The size of the blobs on disk after the last pass."""
        self._store = store
        self._archive = archive
        self._local = archive.local
        self._index = archive.index
        self._follower = follower
        self._config = config
        self._expired_version = self._index.state.expired_version
        """As of the last pass. The repairer also expires versions."""
        self._obsolete_times: dict[str, float] = {}
        """When each blob of an expired version, or staged copy of an indexed entry, was last identified as such."""
        self._coefficient_digests: set[str] = set()
        self._orphans: dict[str, _OrphanObservation] = {}
        self._examined_digests: set[str] = set()
        """The corrupt blobs that a pass has had to keep."""
        self._lock = asyncio.Lock()
        self._local.reclaim_space = self._collect_orphans

    async def collect_garbage(self) -> None:
        async with self._lock:
            await self._run_pass()

    async def collect_corrupt_blobs(self) -> None:
        """Delete those that nothing needs as soon as a scrub has found them. No peer may have a copy for the repair."""
        if (digests := set(self._archive.corrupt_digests)) - self._examined_digests:
            async with self._lock:
                if not await self._run_pass():
                    return
        self._examined_digests = digests

    async def collect_superseded_uploads(self) -> None:
        """Delete the blobs of a failed commit once it is retried, so that its retries do not fill the disk."""
        if self._local.get_superseded_digests():
            await self._follower.confirm_head()  # The earlier upload may have been committed.
        digests, latest = self._local.get_superseded_digests(), self._follower.latest
        digests -= collect_document_digests(self._follower.head, self._follower.root)
        digests.difference_update(latest.entry.vector_digests if latest else ())
        # A slow replica can receive the upload of a version after its commit.
        if digests - (
            {latest.digest, latest.entry.record_digest, *latest.entry.get_blob_digests()} if latest else set()
        ):
            async with self._lock:
                for _ in range(2):  # A pass omits the blobs that were written since the previous one.
                    await self._run_pass()
            self._local.forget_superseded_digests(digests)

    async def _collect_orphans(self) -> None:
        """Delete every unreferenced blob that is not of the last upload, without waiting for a timeout."""
        async with self._lock:
            await asyncio.to_thread(self._index.blobs.begin_collection)  # The pass would omit the recent blobs.
            await self._run_pass(is_disk_full=True)

    async def _run_pass(self, is_disk_full: bool = False) -> bool:
        """Return False if commits have moved the head too often for the garbage to be deleted."""
        blobs = self._index.blobs
        candidates = await asyncio.to_thread(blobs.begin_collection)
        await self._follower.confirm_head()
        candidates -= await self._local.run_write(partial(self._delete_superseded_documents, candidates))
        await self._local.run_write(self._expire_records)
        unreferenced, excess_vectors = await self._select_unreferenced(candidates)
        if excess_vectors:  # No version requires them, so the long commits of an id model need not fail.
            await self._local.run_write(partial(self._index.expire_vectors, excess_vectors))
        garbage = self._select_garbage(unreferenced)
        if is_disk_full:
            garbage = unreferenced - self._local.last_upload_digests
        if is_collectable := bool(garbage) and await self._fail_commits_in_flight():
            await self._local.run_write(partial(blobs.collect_blobs, (await self._select_unreferenced(garbage))[0]))
        remaining_digests = await asyncio.to_thread(blobs.list_digests)
        self._forget_obsolete(garbage - remaining_digests)
        self.record_bytes = await asyncio.to_thread(lambda: sum(map(blobs.get_size, remaining_digests)))
        return is_collectable or not garbage

    def _delete_superseded_documents(self, candidates: set[str]) -> set[str]:
        """Return the deleted digests. No commit can write them again, so none that is in flight has to fail."""
        head, blobs = self._index.state.head, self._index.blobs
        digests = select_written_until(blobs, self._exclude_documents(candidates, head), head.sequence_number)
        blobs.collect_blobs(digests)
        return digests

    def _exclude_documents(self, digests: set[str], head: Head) -> set[str]:
        try:
            return digests - self._index.read_document_digests(head)
        except CorruptFileError:
            return set()

    def _expire_records(self) -> None:
        versions = scan_versions(self._index, range(self._expired_version + 1, self._index.state.version + 1)).versions
        own_version = find_expired_version(versions, self._index.blobs, self._config, time.time())
        # The size limit does not count the blobs that a lagging replica has yet to fetch.
        self._index.expire_records(max(own_version, self._archive.get_majority_expired_version()))
        self._expired_version = self._index.state.expired_version
        expired = [item for item in versions if item.version <= self._expired_version]
        digests = collect_digests(expired).union(*(item.vector_digests for item in expired))
        previous_digests, self._coefficient_digests = (
            self._coefficient_digests,
            {*self._index.state.coefficient_versions},
        )
        digests |= previous_digests - self._coefficient_digests
        self._obsolete_times |= dict.fromkeys(digests | {item.entry_digest for item in versions}, time.monotonic())

    def _forget_obsolete(self, deleted_digests: set[str]) -> None:
        """An absent blob is remembered for a while, because an upload to a slow replica can end after the commit."""
        oldest_time = time.monotonic() - self._config.orphan_timeout_seconds
        self._obsolete_times = {
            digest: identified_at
            for digest, identified_at in self._obsolete_times.items()
            if digest not in deleted_digests and identified_at > oldest_time
        }

    async def _select_unreferenced(self, digests: set[str]) -> tuple[set[str], set[str]]:
        """Return those that no retained version names, and the vectors that exceed `max_vector_bytes`."""
        digests = await asyncio.to_thread(self._exclude_documents, digests, self._index.state.head)
        retained = await asyncio.to_thread(scan_versions, self._index, self._index.state.get_retained_versions())
        if retained.unreadable_versions:
            return set(), set()
        digests = digests - self._index.state.coefficient_versions.keys() - collect_digests(retained.versions)
        vectors = {digest for item in retained.versions for digest in item.vector_digests}
        arguments = retained.versions, self._index.blobs, self._config.max_vector_bytes
        retained_vectors = await asyncio.to_thread(select_retained_vectors, *arguments) if vectors else set()
        return digests - vectors, (digests & vectors) - retained_vectors

    def _select_garbage(self, unreferenced: set[str]) -> set[str]:
        """Omit blobs that may belong to the next version. A commit slower than a pass would otherwise never finish."""
        now = _OrphanObservation(self._follower.head.version, time.monotonic())
        obsolete = unreferenced & (self._obsolete_times.keys() | self._local.get_superseded_digests())
        obsolete |= unreferenced & self._archive.corrupt_digests  # No commit can count on such a copy.
        self._orphans = {digest: self._orphans.get(digest, now) for digest in unreferenced - obsolete}
        return obsolete | {
            digest
            for digest, first in self._orphans.items()
            if now.version > first.version or now.time - first.time >= self._config.orphan_timeout_seconds
        }

    async def _fail_commits_in_flight(self) -> bool:
        """Return whether the head was replaced. If so, the index covers every version up to it."""
        for _ in range(_HEAD_ATTEMPT_COUNT):
            head = self._follower.head
            new_head = msgspec.structs.replace(head, collection_count=head.collection_count + 1)
            if await replace_head(self._store, head, new_head):
                return True
            await self._follower.confirm_head()
        return False
