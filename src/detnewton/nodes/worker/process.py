"""The entry point of a worker process."""

import asyncio
import os
import random
import sys
from collections.abc import Sequence

from detnewton.config.security import SecurityConfig
from detnewton.config.worker import DEFAULT_SITE, WorkerConfig
from detnewton.errors import InputError
from detnewton.nodes.transport.dialer import Dialer
from detnewton.nodes.transport.frames import MAX_SITE_LENGTH, Preload
from detnewton.nodes.transport.runtime import run_until_signal
from detnewton.nodes.worker.service import Worker
from detnewton.nodes.worker.shard_host import ShardHost
from detnewton.nodes.worker.state import StateStore
from detnewton.security.credentials import load_worker_credentials
from detnewton.security.http import create_session


def run_worker(
    config: WorkerConfig,
    security: SecurityConfig,
    *,
    name: str,
    shard: str | None = None,
    site: str = DEFAULT_SITE,
    data_directory: str,
    replica_urls: Sequence[str],
    relay_urls: Sequence[str] = (),
    preload: Preload | None = None,
) -> None:
    """Serve one shard of the credential `name` until SIGINT or SIGTERM. `relay_urls` are the relays of `site`."""
    if len(site) > MAX_SITE_LENGTH:
        raise InputError(f"site has {len(site)} characters, expected at most {MAX_SITE_LENGTH}")
    credentials = load_worker_credentials(security, name, shard)
    state = StateStore(config.state_directory, credentials.shard, credentials.worker)
    thread_count = config.thread_count or _count_available_cores()
    host = ShardHost(credentials.shard, credentials.worker, data_directory, state, thread_count)
    # A stable order for each worker spreads a site's workers evenly over its relays.
    ordered_relay_urls = random.Random(credentials.worker).sample(list(relay_urls), len(relay_urls))

    async def serve_shard() -> None:
        worker = Worker(host, site, preload)
        urls = [*replica_urls, *relay_urls]
        async with (
            create_session(credentials.token, credentials.ca_certificate_path, urls) as session,
            asyncio.TaskGroup() as tasks,
        ):
            tasks.create_task(worker.run())
            dialer = Dialer(session, worker.uplink, site)
            if relay_urls:
                await dialer.connect_relays(ordered_relay_urls, replica_urls if config.direct_fallback else ())
            else:
                await dialer.connect_replicas(replica_urls)

    run_until_signal(serve_shard())


def _count_available_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
