"""Copies a run of entries from a peer in bulk. See journal/decisions/bulk-catch-up.md."""

import asyncio
from functools import partial

from detnewton.concurrency.tasks import start_task
from detnewton.storage.log.entry import EncodedEntry
from detnewton.storage.log.head import Head
from detnewton.storage.replication.local import LocalArchive
from detnewton.storage.replication.peer import PeerArchive

_MAX_BATCH_BYTES = 64 * 2**20
_MIN_PACKED_COUNT = 1000


async def copy_entries(local: LocalArchive, peer: PeerArchive, last_version: int, head: Head | None) -> None:
    """Append the entries that `peer` can read, up to `last_version`, and `head` once they reach it.

    The pages that arrive during one write form the next, so a slower disk gets fewer and larger syncs.
    """
    write: asyncio.Task[None] | None = None
    version, has_more = 0, True
    append_entries = partial(
        local.index.append_entries, head=head, is_packed=last_version - local.index.state.version >= _MIN_PACKED_COUNT
    )
    try:
        while has_more or write:
            batch: list[EncodedEntry] = []
            byte_count = 0
            while has_more and (not batch or (write and not write.done() and byte_count < _MAX_BATCH_BYTES)):
                version = max(version, local.index.state.version)
                page = (await peer.fetch_page(version + 1))[: last_version - version] if version < last_version else []
                batch += page
                byte_count += sum(len(encoded.data) for encoded in page)
                version, has_more = version + len(page), bool(page)
            if write:
                await write
            write = start_task(local.run_write(partial(append_entries, batch))) if batch else None
    finally:
        if write:
            write.cancel()
