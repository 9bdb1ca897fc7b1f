"""A listing of versions waits behind others for as long as its client is connected."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from detnewton.api.routes import VersionListQuery
from detnewton.nodes.coordinator.http.models import list_versions
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log import version_log
from testing.waiting import wait_until_async
from tests.storage.conftest import start_replicas
from tests.storage.replicas import publish_versions

__all__ = ["start_replicas"]


@pytest.mark.parametrize("is_connected", [True, False])
async def test_listing_stays_queued_only_while_its_client_is_connected(start_replicas, monkeypatch, is_connected):
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 2)
    log, read_page, calls = replica.log, replica.log.read_page, []
    monkeypatch.setattr(version_log, "PAGE_QUEUE_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(log, "_page_semaphore", semaphore := asyncio.Semaphore(0))
    monkeypatch.setattr(log, "read_page", lambda *arguments: calls.append(arguments) or read_page(*arguments))
    request = SimpleNamespace(transport=object())
    call = SimpleNamespace(replica=SimpleNamespace(require_log=lambda: log), request=request, query=VersionListQuery())
    listing = asyncio.create_task(list_versions(call))
    await wait_until_async(lambda: len(calls) >= 3 or listing.done())
    assert not listing.done()
    if is_connected:
        semaphore.release()
        response = await asyncio.wait_for(listing, 30)
        assert [item["version"] for item in json.loads(response.body)["versions"]] == [2, 1]
    else:
        request.transport = None
        with pytest.raises(HistoryUnavailableError, match="too many concurrent listings"):
            await asyncio.wait_for(listing, 30)
