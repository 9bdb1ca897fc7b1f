"""The entry point of a worker process."""

import asyncio
import logging
import os
import random
import signal
from collections.abc import Sequence
from typing import NoReturn

from detnewton.cache.split_cache import limit_heap_arenas
from detnewton.concurrency.resources import count_cores
from detnewton.concurrency.tasks import run_until_first_exit
from detnewton.config.security import SecurityConfig
from detnewton.config.worker import WorkerConfig, parse_byte_count
from detnewton.datasets.listing import DataLocation
from detnewton.nodes.transport.dialer import Dialer, HandshakeRequest
from detnewton.nodes.transport.frames import Preload
from detnewton.nodes.transport.runtime import run_until_signal
from detnewton.nodes.worker.inventory import Storage
from detnewton.nodes.worker.service import WorkerService
from detnewton.readers.names import SUCCESS_MARKER
from detnewton.readers.system_memory import find_default_memory_limit
from detnewton.security.credentials import load_worker_credentials
from detnewton.security.http import create_session


def run_worker(
    config: WorkerConfig,
    security: SecurityConfig,
    *,
    name: str,
    shard: str | None = None,
    site: str | None = None,
    worker_name: str | None = None,
    location: DataLocation,
    marker: str = SUCCESS_MARKER,
    is_private: bool = False,
    replica_urls: Sequence[str],
    relay_urls: Sequence[str] = (),
    preload: Preload | None = None,
) -> NoReturn:
    """Serve under the credential `name` until SIGINT or SIGTERM ends the process. `relay_urls` are its site's."""
    limit_heap_arenas()
    credentials = load_worker_credentials(security, name, shard, worker_name=worker_name, site=site)
    identity = credentials.identity
    thread_count = config.thread_count or count_cores()
    memory_limit = parse_byte_count(config.memory_limit) if config.memory_limit else find_default_memory_limit()
    # A stable order for each worker spreads a site's workers evenly over its relays.
    ordered_relay_urls = random.Random(identity.name).sample(list(relay_urls), len(relay_urls))

    async def serve_leader() -> None:
        worker = WorkerService(Storage(location, identity, marker, is_private), memory_limit, thread_count, preload)
        urls = [*replica_urls, *relay_urls]
        async with create_session(
            credentials.token, credentials.ca_certificate_path, urls, HandshakeRequest
        ) as session:
            dialer = Dialer(session, worker.uplink, identity)
            if relay_urls:
                dialing = dialer.connect_relays(ordered_relay_urls, replica_urls if config.direct_fallback else ())
            else:
                dialing = dialer.connect_replicas(replica_urls)
            await run_until_first_exit(worker.run(), dialing, _drain_on_sigterm(worker, config.notice_seconds))

    run_until_signal(serve_leader())
    # The interpreter's own exit would wait for a stalled read, and can abort while Arrow's threads call into Python.
    logging.shutdown()
    os._exit(0)


async def _drain_on_sigterm(worker: WorkerService, notice_seconds: float) -> None:
    has_signal = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, has_signal.set)
    await has_signal.wait()
    await worker.drain_session(notice_seconds)
