"""A long upload takes several connections."""

import random
from contextlib import asynccontextmanager

import aiohttp
import pytest

from detnewton.config.history import HistoryConfig
from detnewton.formats.codec import compute_digest
from detnewton.storage.errors import HistoryUnavailableError, UploadTooLargeError
from detnewton.storage.replication import wire
from detnewton.storage.replication.peer import PeerArchive
from testing.waiting import wait_until_async
from tests.network_faults.tcp_proxy import TcpProxy

SIZES = [0, 1, wire.CHUNK_BYTES, 3 * wire.CHUNK_BYTES + 1, wire.MIN_STRIPED_BYTES + 5]
BLOBS = {compute_digest(blob): blob for blob in map(random.Random(0).randbytes, SIZES)}


@asynccontextmanager
async def connect_peer(replica, **settings):
    async with TcpProxy(f"http://127.0.0.1:{replica.port}") as proxy, aiohttp.ClientSession() as session:
        yield (
            proxy,
            PeerArchive(replica.name, {replica.name: proxy.url}, session, HistoryConfig(**settings), replica.index),
        )


async def test_blobs_of_any_size_arrive_intact_over_all_stripes(start_replicas):
    (replica,) = await start_replicas(1)
    async with connect_peer(replica) as (proxy, peer):
        await peer.start_upload(BLOBS)
        assert proxy.count_connections() == wire.STRIPE_COUNT
    assert {digest: replica.index.blobs.read_blob(digest) for digest in BLOBS} == BLOBS


async def test_upload_with_a_lost_stripe_is_repeated(start_replicas):
    (replica,) = await start_replicas(1)
    async with connect_peer(replica) as (proxy, peer):
        proxy.stall_traffic()
        upload = peer.start_upload(BLOBS)
        await wait_until_async(lambda: proxy.count_connections() == wire.STRIPE_COUNT)
        proxy.cut_newest_connection()
        proxy.restore_traffic()
        await upload
    assert {digest: replica.index.blobs.read_blob(digest) for digest in BLOBS} == BLOBS


async def test_stalled_stripe_fails_the_upload(start_replicas):
    (replica,) = await start_replicas(1, transfer_timeout_seconds=1)
    async with connect_peer(replica) as (proxy, peer):
        proxy.stall_traffic()
        upload = peer.start_upload(BLOBS)
        await wait_until_async(lambda: proxy.count_connections() == wire.STRIPE_COUNT)
        proxy.restore_traffic()
        proxy.stall_newest_connection()
        with pytest.raises(HistoryUnavailableError):
            await upload
    assert not replica.index.blobs.has_blob(list(BLOBS)[-1])


async def test_refusal_keeps_its_type(start_replicas, monkeypatch):
    (replica,) = await start_replicas(1)

    async def refuse_upload(*_arguments, **_options):
        raise UploadTooLargeError("no room")

    monkeypatch.setattr("detnewton.storage.replication.local.LocalArchive.store_chunks", refuse_upload)
    async with connect_peer(replica) as (_, peer):
        with pytest.raises(UploadTooLargeError, match="no room"):
            await peer.start_upload(BLOBS)
