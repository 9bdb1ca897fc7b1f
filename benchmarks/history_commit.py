"""Time the durable commit of one version on replica processes with TLS, and check that a majority holds its blobs.

The store is SQLite, so the figure is the archive's round trip plus one local transaction.
Run from the repository root: python -m benchmarks.history_commit --record-mib 10
"""

import argparse
import asyncio
import multiprocessing
import os
import socket
import statistics
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path

import uvloop
from aiohttp import web

from detnewton.config.history import HistoryConfig
from detnewton.config.security import SecurityConfig
from detnewton.security.authority import create_credentials
from detnewton.security.credentials import load_replica_credentials
from detnewton.security.http import create_peer_session
from detnewton.security.tls import create_server_context
from detnewton.storage.consensus.sqlite_store import open_sqlite_store
from detnewton.storage.consensus.store import Put
from detnewton.storage.log.entry import Channel
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.log.service import History
from tests.storage.replicas import FENCE, build_commit


async def start_replica(stack, directory, name, listeners):
    credentials = load_replica_credentials(SecurityConfig(directory=str(directory / "credentials")), name)
    urls = {
        peer: f"https://127.0.0.1:{listener.getsockname()[1]}" for peer, listener in listeners.items() if peer != name
    }
    session = await stack.enter_async_context(create_peer_session(credentials, urls.values()))
    history = History(directory / name, urls, session, HistoryConfig())
    application = web.Application()
    application.add_routes(history.get_routes())
    runner = web.AppRunner(application, access_log=None)
    await runner.setup()
    stack.push_async_callback(runner.cleanup)
    await web.SockSite(runner, listeners[name], ssl_context=create_server_context(credentials.tls, "127.0.0.1")).start()
    return history


async def serve_peer(directory, name, listeners):
    async with AsyncExitStack() as stack:
        await start_replica(stack, directory, name, listeners)
        await asyncio.Event().wait()


def time_raw_write(directory, data):
    start = time.perf_counter()
    with tempfile.TemporaryFile(dir=directory) as file:
        file.write(data)
        file.flush()
        os.fsync(file.fileno())
        return time.perf_counter() - start


async def measure_commits(directory, listeners, record_bytes, commit_count):
    seconds = {"one write and fsync": [], "commit": [], "commit until readable": []}
    async with AsyncExitStack() as stack:
        history = await start_replica(stack, directory, "replica-0", listeners)
        await history.catch_up()
        store = await stack.enter_async_context(open_sqlite_store(directory))
        await store.transact([], [Put(FENCE.key, FENCE.value)])
        log = await stack.enter_async_context(history.open_log(store))
        for version in range(1, commit_count + 2):
            commit = await asyncio.to_thread(build_commit, version, record_bytes=record_bytes, reference=b"reference")
            record = commit.blobs[commit.record_digest]
            seconds["one write and fsync"].append(await asyncio.to_thread(time_raw_write, directory, record))
            start = time.perf_counter()
            await log.append_commit(commit, FENCE)
            seconds["commit"].append(time.perf_counter() - start)
            assert (await log.read_channel(Channel.LATEST)).decode_model() == commit.model
            seconds["commit until readable"].append(time.perf_counter() - start)
            replicas = [VersionIndex(directory / name).blobs for name in listeners]
            holders = [blobs for blobs in replicas if blobs.has_blob(commit.record_digest)]
            assert len(holders) > len(listeners) / 2
            assert await asyncio.to_thread(holders[-1].read_blob, commit.record_digest) == record
    for name, (_warm_up, *values) in seconds.items():
        print(f"{name}: median {statistics.median(values) * 1000:.1f} ms, slowest {max(values) * 1000:.1f} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--record-mib", type=float, default=10)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--commits", type=int, default=20)
    arguments = parser.parse_args()
    listeners = {f"replica-{index}": socket.create_server(("127.0.0.1", 0)) for index in range(arguments.replicas)}
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory)
        create_credentials(directory / "credentials", replicas={name: ["127.0.0.1"] for name in listeners})
        peers = [
            multiprocessing.get_context("fork").Process(
                target=lambda name=name: uvloop.run(serve_peer(directory, name, listeners)), daemon=True
            )
            for name in list(listeners)[1:]
        ]
        for peer in peers:
            peer.start()
        try:
            uvloop.run(measure_commits(directory, listeners, int(arguments.record_mib * 2**20), arguments.commits))
        finally:
            for peer in peers:
                peer.kill()
                peer.join()


if __name__ == "__main__":
    main()
