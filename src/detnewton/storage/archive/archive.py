"""Verified reads that fall back to the peers and repair the local copy."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import TypeVar

from detnewton.concurrency.tasks import start_task
from detnewton.config.consensus import compute_majority
from detnewton.storage.archive.entry import EncodedEntry
from detnewton.storage.archive.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.archive.local import LocalArchive
from detnewton.storage.archive.peer import PeerArchive
from detnewton.storage.archive.schedules import ScheduleCopy

logger = logging.getLogger(__name__)

T = TypeVar("T")

_DOWNLOAD_COUNT = 16
"""Each blob costs a round trip. See journal/wide-area-latency.md."""


class Archive:
    def __init__(self, local: LocalArchive, peers: Sequence[PeerArchive]) -> None:
        self.local = local
        self.index = local.index
        self.peers = peers
        self.repaired_count = 0
        """Blobs and entries that were copied from a peer because the local file was absent or corrupt."""

    def get_peer_expired_version(self, peer_count: int) -> int:
        """Return the highest version whose records at least `peer_count` peers have reported as expired, or 0."""
        versions = sorted((peer.state.expired_version for peer in self.peers if peer.state), reverse=True)
        return versions[peer_count - 1] if len(versions) >= peer_count else 0

    def get_majority_expired_version(self) -> int:
        """No minority, whatever its clocks or settings, can raise the result."""
        return self.get_peer_expired_version(compute_majority(len(self.peers) + 1))

    async def read_blob(self, digest: str) -> bytes | None:
        """Return a blob, or None if a majority of replicas has no valid copy and no other replica sent one."""
        data = await self.local.read_blob(digest)
        if data is None:
            data = await self._fetch_blob(digest)
            if data is not None:
                with suppress(HistoryUnavailableError):
                    await self.store_fetched_blob(digest, data)
        return data

    async def repair_blob(self, digest: str) -> bool:
        """Replace the local blob with a peer's copy. Return whether there was one."""
        if self.local.disk_problem is not None:
            raise HistoryUnavailableError(self.local.disk_problem)
        data = await self._fetch_blob(digest)
        if data is not None:
            await self.store_fetched_blob(digest, data)
        return data is not None

    async def read_entry(self, version: int) -> EncodedEntry:
        """Return the entry of a version that the index covers."""
        try:
            return await asyncio.to_thread(self.index.read_entry, version)
        except CorruptFileError as error:
            encoded = await self._fetch_indexed_entry(version)
            if encoded is None:
                raise HistoryUnavailableError(f"{error}, and no peer has version {version}") from error
            logger.warning("repairing from a peer: %s", error)
        with suppress(HistoryUnavailableError):
            await self.local.run_write(partial(self.index.repair_entry, encoded))
            self.repaired_count += 1
        return encoded

    async def read_resolved_entry(self, version: int) -> EncodedEntry:
        """As `read_entry`, with the state of every model."""
        with suppress(CorruptFileError):
            return await asyncio.to_thread(self.index.read_resolved_entry, version)
        encoded = await self.read_entry(version)
        while encoded.entry.is_partial:
            version -= 1
            encoded = encoded.merge_parent((await self.read_entry(version)).entry)
        return encoded

    async def find_entry(self, version: int, digest: str) -> EncodedEntry:
        """Return a committed entry that the index does not cover yet. A majority stored it as a blob."""
        data = await self.local.read_blob(digest) or await self._query_peers(
            lambda peer: peer.fetch_entry(version, digest)
        )
        if data is None:
            raise HistoryUnavailableError(f"no reachable replica has the entry of version {version}")
        return EncodedEntry.decode_bytes(data, f"the entry of version {version}")

    async def copy_entries(self, peer: PeerArchive, *, is_catch_up: bool = False) -> None:
        """Extend the index with every entry that `peer` has indexed, and adopt its schedules if they are newer.

        In a catch-up, those of a peer that is ahead are newer: the local `save_count` may precede a restore.
        """
        while True:
            state = self.index.state
            page, schedules = await peer.fetch_page(state.version + 1)
            if schedules is not None and (
                page[0].entry.parent_digest == state.digest if page else await self._is_comparable(peer, schedules)
            ):
                await self.local.run_write(partial(self.index.adopt_schedules, schedules, is_catch_up and bool(page)))
            if not page:
                return
            await self.local.run_write(partial(self.index.append_entries, page))

    async def _is_comparable(self, peer: PeerArchive, schedules: ScheduleCopy) -> bool:
        """The peer's head must be on this chain. If it is behind, its `save_count` may precede a restore."""
        state, local = await peer.fetch_state(), self.index.schedules
        if state.version < self.index.state.version and local is not None and schedules.revision <= local.revision:
            return False
        return await asyncio.to_thread(self.index.find_known_digest, state.version) == (state.version, state.digest)

    async def copy_blobs(self, peer: PeerArchive, digests: set[str]) -> None:
        """Store those of `digests` that are absent here and intact on `peer`."""
        missing_digests = iter(await asyncio.to_thread(self.index.blobs.select_absent, digests))

        async def download_blobs() -> None:
            for digest in missing_digests:
                if (data := await peer.fetch_blob(digest)) is not None:
                    await self.store_fetched_blob(digest, data)

        downloads = [start_task(download_blobs()) for _ in range(_DOWNLOAD_COUNT)]
        try:
            await asyncio.gather(*downloads)
        finally:
            for task in downloads:
                task.cancel()

    async def store_fetched_blob(self, digest: str, data: bytes) -> None:
        await self.local.store_blobs({digest: data}, is_upload=False)
        self.repaired_count += 1

    async def _fetch_indexed_entry(self, version: int) -> EncodedEntry | None:
        """A peer's disk may precede a restore, so its chain must have a digest that is known here."""
        known_version, known_digest = await asyncio.to_thread(self.index.find_known_digest, version)

        async def fetch_from_same_history(peer: PeerArchive) -> EncodedEntry | None:
            entries: dict[int, EncodedEntry] = {}
            for first_version in sorted({version, known_version, known_version + 1}):
                if first_version not in entries:
                    entries |= {item.entry.version: item for item in (await peer.fetch_page(first_version))[0]}
                if version not in entries:
                    return None
                if any(known_digest in (item.digest, item.entry.parent_digest) for item in entries.values()):
                    return entries[version]
            return None

        return await self._query_peers(fetch_from_same_history)

    async def _fetch_blob(self, digest: str) -> bytes | None:
        """Download from the first peer that reports the blob, and from the next only if that download fails."""
        download_lock = asyncio.Lock()
        data: bytes | None = None

        async def download_blob(peer: PeerArchive) -> bytes | None:
            nonlocal data
            if await peer.has_blob(digest):
                async with download_lock:
                    data = data or await peer.fetch_blob(digest)
            return data

        return await self._query_peers(download_blob)

    async def _query_peers(self, query: Callable[[PeerArchive], Awaitable[T | None]]) -> T | None:
        """Query all peers at once and return the first value. None requires a negative answer from a majority."""
        tasks = [asyncio.ensure_future(query(peer)) for peer in self.peers]
        failures: list[str] = []
        try:
            for answer in asyncio.as_completed(tasks):
                try:
                    if (value := await answer) is not None:
                        return value
                except HistoryUnavailableError as error:
                    failures.append(str(error))
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
        replica_count = len(self.peers) + 1
        if replica_count - len(failures) < compute_majority(replica_count):
            raise HistoryUnavailableError("; ".join(failures))
        return None
