"""A transfer between replicas times out only if it makes no progress."""

import asyncio
from contextlib import AsyncExitStack, suppress
from types import SimpleNamespace

import aiohttp
import pytest

from detnewton.config.history import HistoryConfig
from detnewton.formats.codec import compute_digest
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.replication import peer as peer_module
from detnewton.storage.replication import wire
from detnewton.storage.replication.peer import PeerArchive

TIMEOUT_SECONDS = 2.0
STEP_SECONDS = 0.02
STEP_BYTES = 2**18
CONTENT = bytes(160 * STEP_BYTES)
"""Its transfer takes at least 3.2 s. It is much larger than the kernel's socket buffers."""
DIGEST = compute_digest(CONTENT)


@pytest.fixture
async def connect_slowly(start_replicas, monkeypatch):
    """Return a replica, and a client of it behind a link that stalls after `max_step_count` steps."""
    monkeypatch.setattr(peer_module, "_MIN_BYTES_PER_SECOND", 2**40)
    monkeypatch.setattr(wire, "MIN_STRIPED_BYTES", 2**40)  # The link's rate is that of one connection.
    tasks = []

    async def forward_bytes(reader, writer, max_step_count):
        with suppress(OSError):
            for _ in range(max_step_count):
                if not (data := await reader.read(STEP_BYTES)):
                    break
                writer.write(data)
                await asyncio.sleep(STEP_SECONDS * len(data) / STEP_BYTES)

    async with AsyncExitStack() as stack:

        async def connect_slowly(max_step_count=10**6):
            async def open_link(reader, writer):
                upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", replica.port)
                for source, target in [(reader, upstream_writer), (upstream_reader, writer)]:
                    tasks.append(asyncio.create_task(forward_bytes(source, target, max_step_count)))
                    stack.callback(target.transport.abort)
                    stack.callback(tasks[-1].cancel)

            (replica,) = await start_replicas(1, transfer_timeout_seconds=TIMEOUT_SECONDS)
            server = await stack.enter_async_context(await asyncio.start_server(open_link, "127.0.0.1", 0))
            urls = {replica.name: f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"}
            session = await stack.enter_async_context(aiohttp.ClientSession())
            config = HistoryConfig(transfer_timeout_seconds=TIMEOUT_SECONDS)
            return replica, PeerArchive(replica.name, urls, session, config, replica.index)

        yield connect_slowly


@pytest.mark.parametrize("receiver_chunk_bytes", [wire.CHUNK_BYTES, len(CONTENT)])
async def test_upload_that_outlasts_the_timeout_succeeds(connect_slowly, monkeypatch, receiver_chunk_bytes):
    monkeypatch.setattr("detnewton.storage.replication.routes.wire", receiver_wire := SimpleNamespace(**vars(wire)))
    receiver_wire.CHUNK_BYTES = receiver_chunk_bytes
    replica, peer = await connect_slowly()
    await peer.start_upload({DIGEST: CONTENT})
    assert replica.index.blobs.has_blob(DIGEST)


async def test_download_that_outlasts_the_timeout_succeeds(connect_slowly):
    replica, peer = await connect_slowly()
    replica.index.blobs.write_blobs({DIGEST: [CONTENT]})
    assert compute_digest(await peer.fetch_blob(DIGEST)) == DIGEST


async def test_stalled_transfers_time_out(connect_slowly):
    replica, peer = await connect_slowly(max_step_count=10)
    replica.index.blobs.write_blobs({DIGEST: [CONTENT]})
    transfers = peer.fetch_blob(DIGEST), peer.start_upload({DIGEST: CONTENT})
    for result in await asyncio.gather(*transfers, return_exceptions=True):
        assert isinstance(result, HistoryUnavailableError)
        assert "timed out" in str(result)
