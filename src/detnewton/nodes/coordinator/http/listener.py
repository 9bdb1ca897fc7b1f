"""Accepts connections at the rate at which the event loop completes them.

When a replica stops, thousands of readers connect to the others at once. Their TLS handshakes, accepted together,
would block the loop for seconds and all time out. See journal/decisions/many-readers.md.
"""

import asyncio
import resource
import select
import socket
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial
from http import HTTPStatus
from ssl import SSLContext

from aiohttp import web

from detnewton.concurrency.tasks import run_in_background, run_periodically, start_task
from detnewton.errors import InputError
from detnewton.nodes.coordinator.http.connections import CONNECTION_LIMITER, ConnectionLimiter
from detnewton.security.http import create_runner

LISTEN_BACKLOG = 4096
SHUTDOWN_SECONDS = 0.05
"""How long requests in progress may delay the exit. Most are long polls, which another replica can answer."""
_ACCEPT_BATCH_SIZE = 8
_ACCEPT_RETRY_SECONDS = 0.1


@asynccontextmanager
async def serve_http(
    application: web.Application, host: str, port: int, ssl_context: SSLContext | None
) -> AsyncIterator[None]:
    limiter = application[CONNECTION_LIMITER] = ConnectionLimiter(resource.getrlimit(resource.RLIMIT_NOFILE)[0])

    async def protect_websocket(request: web.Request, response: web.StreamResponse) -> None:
        """Only an authenticated worker or relay gets one."""
        if response.status == HTTPStatus.SWITCHING_PROTOCOLS:
            limiter.protect_connection(request)

    application.on_response_prepare.append(protect_websocket)
    runner = create_runner(application, SHUTDOWN_SECONDS)
    await runner.setup()
    async with AsyncExitStack() as stack:
        stack.push_async_callback(runner.cleanup)
        assert runner.server is not None
        try:
            addresses = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
            for family, _, _, _, address in set(addresses):
                listener = stack.enter_context(socket.create_server(address, family=family, backlog=LISTEN_BACKLOG))
                listener.setblocking(False)
                accept = partial(_accept_connections, listener, runner.server, ssl_context, limiter)
                await stack.enter_async_context(
                    run_in_background(run_periodically("accepting a connection", accept, _ACCEPT_RETRY_SECONDS))
                )
        except OSError as error:
            raise InputError(f"cannot listen on {host}:{port}: {error}") from error
        yield


async def _accept_connections(
    listener: socket.socket, server: web.Server, ssl_context: SSLContext | None, limiter: ConnectionLimiter
) -> None:
    while True:
        for _ in range(_ACCEPT_BATCH_SIZE):
            try:
                connection, _ = listener.accept()
            except BlockingIOError:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            if ssl_context is not None and _is_closed_by_peer(connection):
                connection.close()
            else:
                limiter.add_connection(connection)
                start_task(_start_connection(connection, server, ssl_context))
        await asyncio.sleep(0)


def _is_closed_by_peer(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


async def _start_connection(connection: socket.socket, server: web.Server, ssl_context: SSLContext | None) -> None:
    with suppress(OSError):  # The handshake has failed, and the loop has closed the socket.
        await asyncio.get_running_loop().connect_accepted_socket(server, connection, ssl=ssl_context)
