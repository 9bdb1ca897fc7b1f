"""Expiry of old records, and deletion of the blobs that no retained version needs."""

import asyncio
import time
from functools import partial

import msgspec

from detnewton.config.history import HistoryConfig
from detnewton.consensus.store import Store
from detnewton.history.archive import Archive
from detnewton.history.follower import Follower
from detnewton.history.head import replace_head
from detnewton.history.retention import collect_digests, find_expired_version, scan_versions


class Collector:
    """Deletes without relying on a clock to tell an orphan from a blob whose commit is still in flight.

    A pass lists the blobs, then increments the head's `collection_count`. A commit that sent a listed blob earlier
    is either in the chain up to that head, or fails and sends its blobs again. A blob sent again is not deleted.
    """

    def __init__(self, store: Store, archive: Archive, follower: Follower, config: HistoryConfig) -> None:
        self.record_bytes = 0
        """The size of the blobs on disk after the last pass."""
        self._store = store
        self._local = archive.local
        self._index = archive.index
        self._follower = follower
        self._config = config

    async def collect_garbage(self) -> None:
        await self._follower.confirm_head()
        blobs = self._index.blobs
        candidates = await asyncio.to_thread(blobs.begin_collection)
        await self._expire_records()
        if await self._select_unreferenced(candidates) and await self._fail_commits_in_flight():
            await self._local.run_write(partial(blobs.collect_blobs, await self._select_unreferenced(candidates)))
        self.record_bytes = await asyncio.to_thread(lambda: sum(map(blobs.get_size, blobs.list_digests())))

    async def _expire_records(self) -> None:
        def expire_versions() -> None:
            retained = scan_versions(self._index, self._index.state.get_retained_versions())
            self._index.expire_records(
                find_expired_version(retained.versions, self._index.blobs, self._config, time.time())
            )

        await self._local.run_write(expire_versions)

    async def _select_unreferenced(self, digests: set[str]) -> set[str]:
        retained = await asyncio.to_thread(scan_versions, self._index, self._index.state.get_retained_versions())
        return set() if retained.unreadable_versions else digests - collect_digests(retained.versions)

    async def _fail_commits_in_flight(self) -> bool:
        """Return whether the head was replaced. If so, the index covers every version up to it."""
        head = self._follower.head
        new_head = msgspec.structs.replace(head, collection_count=head.collection_count + 1)
        return await replace_head(self._store, head, new_head)
