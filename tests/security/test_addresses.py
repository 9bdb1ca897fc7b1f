"""Connections to a host whose name no longer resolves. DNS is a stub, and the only server is on loopback."""

import asyncio
import secrets
import socket
import threading

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from detnewton.client.endpoint import Endpoint
from detnewton.concurrency import addresses
from detnewton.concurrency.addresses import resolve_host
from detnewton.security.http import create_connector
from testing.waiting import wait_until


class NameServer:
    """Resolves one name to `ip`, or fails if that is None. A lookup waits while `is_answering` is clear."""

    def __init__(self, host):
        self.host, self.ip = host, "127.0.0.1"
        self.lookup_count = 0
        self.is_answering = threading.Event()
        self.is_answering.set()
        self._getaddrinfo = socket.getaddrinfo

    def getaddrinfo(self, host, port, family=0, type=0, proto=0, flags=0):
        if host == self.host and not flags & socket.AI_NUMERICHOST:
            self.lookup_count += 1
            self.is_answering.wait()
            if self.ip is None:
                raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
            host = self.ip
        return self._getaddrinfo(host, port, family, type, proto, flags | socket.AI_NUMERICHOST)


@pytest.fixture
def name_server(monkeypatch):
    server = NameServer(f"{secrets.token_hex(4)}.invalid")
    monkeypatch.setattr(socket, "getaddrinfo", server.getaddrinfo)
    monkeypatch.setattr(addresses, "_last_addresses", {})
    monkeypatch.setattr(addresses, "_lookups", {})  # An earlier test's failing lookup may be unfinished.
    yield server
    server.is_answering.set()


def list_ips(name_server, timeout_seconds=None):
    return [address.ip for address in resolve_host(name_server.host, timeout_seconds)]


def test_failed_lookup_gives_the_last_address_and_a_later_one_replaces_it(name_server):
    assert list_ips(name_server) == ["127.0.0.1"]
    name_server.ip = None
    assert list_ips(name_server) == ["127.0.0.1"]
    name_server.ip = "127.0.0.2"
    wait_until(lambda: list_ips(name_server) == ["127.0.0.2"])


def test_callers_share_one_unanswered_lookup_and_do_not_wait_for_it(name_server):
    assert list_ips(name_server) == ["127.0.0.1"]
    name_server.is_answering.clear()
    assert [list_ips(name_server) for _ in range(100)] == [["127.0.0.1"]] * 100
    wait_until(lambda: name_server.lookup_count >= 2)
    assert name_server.lookup_count == 2


def test_name_that_has_never_resolved_is_an_error(name_server):
    name_server.ip = None
    with pytest.raises(socket.gaierror):
        list_ips(name_server)
    name_server.is_answering.clear()
    with pytest.raises(TimeoutError, match=name_server.host):
        list_ips(name_server, timeout_seconds=0.01)


@pytest.mark.parametrize("fault", ["failure", "silence"])
async def test_nodes_and_clients_open_new_connections_during_an_outage(name_server, fault):
    async def answer_request(_request):
        return web.Response(text="answer")

    name_server.host = "localhost"  # The only name to which a client sends its token without TLS.
    application = web.Application()
    application.router.add_get("/", answer_request)
    async with TestServer(application, host="127.0.0.1") as server:
        url = f"http://localhost:{server.port}"
        for _ in range(2):
            async with aiohttp.ClientSession(connector=create_connector(True)) as session, session.get(url) as reply:
                assert await reply.text() == "answer"
            send_request = Endpoint(url, "token", None).send_request
            response = await asyncio.to_thread(send_request, "GET", "/", None, connect_seconds=60, response_seconds=60)
            assert response.body == b"answer"
            name_server.ip = None
            if fault == "silence":
                name_server.is_answering.clear()
