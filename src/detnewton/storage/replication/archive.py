"""Verified reads that fall back to the peers and repair the local copy."""

import asyncio
import itertools
import logging
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import AsyncExitStack, suppress
from functools import partial
from typing import TypeVar

from detnewton.concurrency.tasks import start_task
from detnewton.config.consensus import compute_majority
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.log.documents import Root, decode_root
from detnewton.storage.log.entry import EncodedEntry
from detnewton.storage.log.head import Head
from detnewton.storage.replication.entry_copy import copy_entries
from detnewton.storage.replication.local import STORE_RESERVE_BYTES, LocalArchive
from detnewton.storage.replication.peer import PeerArchive
from detnewton.storage.replication.spare_documents import SpareDocuments

logger = logging.getLogger(__name__)

T = TypeVar("T")

_DOWNLOAD_COUNT = 16
"""Each blob costs a round trip. See journal/measurements/wide-area-latency.md."""
_DOWNLOAD_DELAY_SECONDS = 10.0
"""A download times out only without progress. So after each such delay, a further peer's download runs beside it."""


class Archive:
    def __init__(self, local: LocalArchive, peers: Sequence[PeerArchive]) -> None:
        self.local = local
        self.index = local.index
        self.peers = peers
        self.corrupt_digests: set[str] = set()
        """The local blobs that a scrub has found corrupt, until they are replaced or deleted."""
        self.repaired_count = 0
        """Blobs and entries that were copied from a peer because the local file was absent or corrupt."""
        self.document_blobs: Mapping[str, bytes] = {}
        """The root and the documents that the follower holds, from which even a single replica repairs its files."""
        self._spare_documents = SpareDocuments(self.index.spare_blobs)
        self._spare_lock = asyncio.Lock()

    async def store_spare_blobs(self, blobs: Mapping[str, bytes]) -> None:
        """Call before the commit of a root and its documents, so that a power loss leaves two copies of each."""
        if not self.peers:
            await self.local.run_write(partial(self._spare_documents.add_blobs, blobs))

    async def hold_document_blobs(self, blobs: Mapping[str, bytes]) -> None:
        async with self._spare_lock:
            if not self.peers:
                written_digests = set(self.document_blobs)
                await self.local.run_write(partial(self._spare_documents.replace_blobs, blobs, written_digests))
            self.document_blobs = blobs

    async def repair_spare_blobs(self) -> None:
        """Write the second copies for which the disk had no room. They leave the space that a commit needs."""
        async with self._spare_lock:
            if self.document_blobs and not self.peers:
                add_blobs = self._spare_documents.add_absent_blobs
                await self.local.run_write(partial(add_blobs, self.document_blobs, STORE_RESERVE_BYTES))

    def get_majority_expired_version(self) -> int:
        """No minority, whatever its clocks or settings, can raise the result."""
        versions = sorted((peer.state.expired_version for peer in self.peers if peer.state), reverse=True)
        majority = compute_majority(len(self.peers) + 1)
        return versions[majority - 1] if len(versions) >= majority else 0

    def has_only_unhealthy_disks(self) -> bool:
        """Return whether a majority has a `disk_problem`, and no reachable replica is without one."""
        states = [self.local.get_state(), *(peer.state for peer in self.peers if peer.state)]
        return len(states) >= compute_majority(len(self.peers) + 1) and all(item.has_disk_problem for item in states)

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
            return await asyncio.to_thread(self.index.read_linked_entry, version)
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

    async def read_root(self, head: Head) -> Root:
        if head.root_digest is None:
            return Root()
        return decode_root((await self.read_document_blobs({head.root_digest}))[head.root_digest])

    async def read_document_blobs(self, digests: set[str]) -> dict[str, bytes]:
        """Return roots or documents by digest, once each is intact on the local disk."""
        blobs = await asyncio.to_thread(self.index.blobs.read_intact_blobs, digests) if digests else {}
        missing_digests = sorted(digests - blobs.keys())
        for start in range(0, len(missing_digests), _DOWNLOAD_COUNT):
            batch = missing_digests[start : start + _DOWNLOAD_COUNT]
            results = await asyncio.gather(*map(self._fetch_blob, batch))
            if fetched := {digest: data for digest, data in zip(batch, results, strict=True) if data is not None}:
                await self.local.store_blobs(fetched, is_upload=False, uses_reserve=True)
            blobs |= fetched
            if lost_digests := set(batch) - fetched.keys():
                raise HistoryUnavailableError(
                    f"{self.index.blobs.get_path(min(lost_digests))}, a part of the control state, is missing or "
                    "altered, and no reachable replica has it. If none has, rebuild from `backup --skip-damaged`"
                )
        return blobs

    async def copy_history(self, peer: PeerArchive, cluster_id: str | None) -> None:
        """Copy the entries, the head and the documents of `peer`, if it is of `cluster_id`."""
        state, own_head = await peer.fetch_state(), self.index.state.head
        if state.head.is_foreign_to(cluster_id):
            return
        is_ahead = state.head.sequence_number > own_head.sequence_number
        has_documents = own_head.root_digest is not None
        if is_ahead:
            digests = set((await self.read_root(state.head)).documents.values())
            await self.read_document_blobs(await asyncio.to_thread(self.index.blobs.select_absent, digests))
            has_documents = bool(digests)
        if not has_documents and state.head.sequence_number >= max(own_head.sequence_number, 1):
            await self._copy_legacy_schedules(peer, replaces_own=is_ahead)
        head = state.head if is_ahead else None
        await copy_entries(self.local, peer, state.version, head)
        if is_ahead:
            await self.local.run_write(partial(self.index.append_entries, [], head))

    async def _copy_legacy_schedules(self, peer: PeerArchive, replaces_own: bool) -> None:
        is_required = replaces_own or await asyncio.to_thread(self.index.read_legacy_schedules) is None
        if is_required and (data := await peer.fetch_legacy_schedules()):
            await self.local.run_write(partial(self.index.write_legacy_schedules, data))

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
        """The peer's chain must have a digest that is known here: restores before release 0.5.0 kept `cluster_id`."""
        known_digests = await asyncio.to_thread(lambda: dict(self.index.iterate_linked_digests(version)))

        async def fetch_from_same_history(peer: PeerArchive) -> EncodedEntry | None:
            entries: dict[int, EncodedEntry] = {}
            for first_version in sorted({version, *known_digests, *(known + 1 for known in known_digests)}):
                if first_version not in entries:
                    entries |= {item.entry.version: item for item in await peer.fetch_page(first_version)}
                digests = {number: item.digest for number, item in entries.items()}
                links = digests | {number - 1: item.entry.parent_digest for number, item in entries.items()}
                if version not in entries or links[version] != digests[version]:
                    return None
                if links.items() & known_digests.items():
                    return entries[version]
            return None

        return await self._query_peers(fetch_from_same_history)

    async def _fetch_blob(self, digest: str) -> bytes | None:
        """Download from the first peer that reports the blob, and from the next if that download fails or is slow."""
        if digest in self.document_blobs:
            return self.document_blobs[digest]
        if not self.peers:
            return await asyncio.to_thread(self._spare_documents.read_blob, digest)
        download_lock, holder_numbers = asyncio.Lock(), itertools.count()
        data: bytes | None = None

        async def download_blob(peer: PeerArchive) -> bytes | None:
            nonlocal data
            if await peer.has_blob(digest):
                async with AsyncExitStack() as stack:
                    with suppress(TimeoutError):
                        async with asyncio.timeout(next(holder_numbers) * _DOWNLOAD_DELAY_SECONDS):
                            await stack.enter_async_context(download_lock)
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
