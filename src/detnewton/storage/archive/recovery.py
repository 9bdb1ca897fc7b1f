"""What a starting replica copies from its peers before it votes. Its disk may be empty or old."""

import asyncio
from collections.abc import Iterator

from detnewton.concurrency.tasks import start_task
from detnewton.storage.archive.archive import Archive
from detnewton.storage.archive.errors import HistoryUnavailableError
from detnewton.storage.archive.peer import PeerArchive

_SURPLUS_PEER_TIMEOUT_SECONDS = 1.0
_DOWNLOAD_COUNT = 16
"""Each blob costs a round trip. See journal/wide-area-latency.md."""


async def copy_from_peers(archive: Archive, required_peer_count: int) -> None:
    """Copy every entry and every blob, committed or not, from all peers that answer.

    Raises `HistoryUnavailableError` unless at least `required_peer_count` peers were copied completely.
    """
    failures: list[str] = []
    inventories = await _fetch_inventories(archive, required_peer_count, failures)
    copied_count = 0
    for peer, digests in inventories.items():
        try:
            await _copy_blobs(archive, peer, digests)
            # After the blobs: an entry that left the peer's blob directory in the meantime is now in its index.
            await archive.copy_entries(peer)
            copied_count += 1
        except HistoryUnavailableError as error:
            failures.append(str(error))
    if copied_count < required_peer_count:
        raise HistoryUnavailableError(
            f"waiting to copy the archive from {required_peer_count} of {len(archive.peers)} peers: "
            + "; ".join(failures)
        )


async def _fetch_inventories(
    archive: Archive, required_peer_count: int, failures: list[str]
) -> dict[PeerArchive, set[str]]:
    """Wait for the required peers, and briefly for the others, in case a required one has lost its disk too."""
    peers = {start_task(peer.fetch_inventory(archive.local.process_id)): peer for peer in archive.peers}
    inventories: dict[PeerArchive, set[str]] = {}
    pending = set(peers)
    try:
        while pending:
            timeout = _SURPLUS_PEER_TIMEOUT_SECONDS if len(inventories) >= max(required_peer_count, 1) else None
            done, pending = await asyncio.wait(pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            if not done:
                break
            for task in done:
                try:
                    inventories[peers[task]] = task.result()
                except HistoryUnavailableError as error:
                    failures.append(str(error))
    finally:
        for task in pending:
            task.cancel()
    return inventories


async def _copy_blobs(archive: Archive, peer: PeerArchive, digests: set[str]) -> None:
    async def download_blobs(missing_digests: Iterator[str]) -> None:
        for digest in missing_digests:
            if (data := await peer.fetch_blob(digest)) is not None:
                await archive.store_fetched_blob(digest, data)

    shared_iterator = iter(digests - await asyncio.to_thread(archive.index.blobs.list_digests))
    downloads = [start_task(download_blobs(shared_iterator)) for _ in range(_DOWNLOAD_COUNT)]
    try:
        await asyncio.gather(*downloads)
    finally:
        for task in downloads:
            task.cancel()
