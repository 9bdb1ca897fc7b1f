"""The entry point of a relay process."""

import asyncio
from collections.abc import Sequence

from aiohttp import web
from aiohttp.typedefs import Handler

from detnewton.config.relay import RelayConfig
from detnewton.config.security import SecurityConfig
from detnewton.errors import DetnewtonError
from detnewton.nodes.relay.leader_probe import monitor_leader_link
from detnewton.nodes.relay.service import UNAVAILABLE_MESSAGE, Relay
from detnewton.nodes.transport.dialer import Dialer
from detnewton.nodes.transport.frames import LAST_RESORT_PARAMETER
from detnewton.nodes.transport.heap import HeapRetention
from detnewton.nodes.transport.runtime import raise_descriptor_limit, run_until_signal
from detnewton.security.credentials import load_relay_credentials
from detnewton.security.http import create_peer_session, create_runner
from detnewton.security.tls import create_server_context

_LISTEN_BACKLOG = 4096


def run_relay(config: RelayConfig, security: SecurityConfig, *, replica_urls: Sequence[str]) -> None:
    """Serve the workers of one site until SIGINT or SIGTERM."""
    raise_descriptor_limit()
    run_until_signal(serve_relay(config, security, replica_urls, HeapRetention()))


async def serve_relay(
    config: RelayConfig, security: SecurityConfig, replica_urls: Sequence[str], heap: HeapRetention | None = None
) -> None:
    credentials = load_relay_credentials(security, config.name)
    listen_host = config.listen_host or config.host
    context = create_server_context(credentials.tls, listen_host)
    relay = Relay(credentials.verifier, len(replica_urls))
    if heap is not None:
        relay.hub.on_id_rounds = heap.set_needed
    runner = create_runner(_build_application(relay), shutdown_seconds=1.0)
    async with create_peer_session(credentials, replica_urls) as session:
        await runner.setup()
        try:
            await _start_site(
                web.TCPSite(runner, listen_host, config.port, ssl_context=context, backlog=_LISTEN_BACKLOG)
            )
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(relay.run())
                tasks.create_task(relay.repeat_notices())
                tasks.create_task(monitor_leader_link(relay, session))
                tasks.create_task(Dialer(session, relay.uplink, None).connect_replicas(replica_urls))
        finally:
            await runner.cleanup()


async def _start_site(site: web.TCPSite) -> None:
    try:
        await site.start()
    except OSError as error:
        raise DetnewtonError(f"cannot listen on {site.name}: {error}") from error


def _build_application(relay: Relay) -> web.Application:
    @web.middleware
    async def require_availability(request: web.Request, handler: Handler) -> web.StreamResponse:
        is_last_resort = LAST_RESORT_PARAMETER in request.query and relay.has_majority()
        if request.path != "/healthz" and not (relay.is_available() or is_last_resort):
            return web.json_response({"error": "unavailable", "message": UNAVAILABLE_MESSAGE}, status=503)
        return await handler(request)

    async def report_health(_request: web.Request) -> web.Response:
        return web.json_response({"status": "ok"})

    application = web.Application(middlewares=[require_availability])
    application.add_routes([web.get("/healthz", report_health), web.get("/readyz", report_health)])
    relay.hub.add_routes(application)
    return application
