import asyncio
from contextlib import AsyncExitStack

import pytest

from detnewton.storage.consensus.sqlite_store import open_sqlite_store
from tests.storage.replicas import create_replicas


@pytest.fixture
async def start_replicas(tmp_path):
    """Start a deployment with a new store under `tmp_path / name`."""
    async with AsyncExitStack() as stack:

        async def start_deployment(replica_count=3, name="cluster", **config):
            store_directory = tmp_path / f"{name}-store"
            store_directory.mkdir()
            store = await stack.enter_async_context(open_sqlite_store(store_directory))
            replicas = await create_replicas(tmp_path / name, store, replica_count, **config)
            for replica in replicas:
                stack.push_async_callback(replica.close)
            await asyncio.gather(*(replica.start() for replica in replicas))
            return replicas

        yield start_deployment
