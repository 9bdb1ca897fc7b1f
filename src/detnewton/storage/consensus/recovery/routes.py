"""The HTTP routes that a supervisor serves to the other replicas. The coordinator authenticates them."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec
from aiohttp import web

from detnewton.concurrency.tasks import start_task
from detnewton.errors import DetnewtonError
from detnewton.storage.consensus.compatibility import build_refusal_route
from detnewton.storage.consensus.etcd.comparison import DatabaseComparer, WitnessRequest
from detnewton.storage.consensus.membership import FIRST_GENERATION
from detnewton.storage.consensus.recovery.admissions import Admissions
from detnewton.storage.consensus.recovery.evictions import Evictions
from detnewton.storage.consensus.recovery.messages import AdmissionRequest, Caller, LogReport, PromotionRequest, Report
from detnewton.storage.consensus.recovery.peers import ROUTE_PREFIX, Peers

T = TypeVar("T")


def build_routes(
    read_report: Callable[[], Awaitable[Report]],
    read_configured_names: Callable[[], list[str]],
    admissions: Admissions,
    evictions: Evictions,
    comparer: DatabaseComparer,
    peers: Peers,
    timeout_seconds: float,
) -> list[web.RouteDef]:
    moves: dict[str, asyncio.Task[bool]] = {}

    async def exchange_report(caller: Caller) -> Report:
        peers.record_caller(caller)
        peers.check_caller(caller)
        if caller.membership and peers.membership.current.generation < FIRST_GENERATION:
            peers.membership.adopt_membership(caller.membership)
        # Checking the former URL can take longer than the caller waits.
        if peers.urls.get(caller.name, caller.url) != caller.url and caller.name not in moves:
            moves[caller.name] = start_task(peers.follow_move(caller))
            moves[caller.name].add_done_callback(lambda _: moves.pop(caller.name))
        return await read_report()

    async def read_log_report(caller: Caller) -> LogReport:
        peers.check_caller(caller)
        return await evictions.read_log_report()

    async def promote_learner(request: PromotionRequest) -> None:
        await admissions.promote_learner(request.member_id)

    def build_route(method: str, body_type: type[T], handle: Callable[[T], Awaitable[object]]) -> web.RouteDef:
        async def handle_request(request: web.Request) -> web.Response:
            try:
                body = msgspec.json.decode(await request.read(), type=body_type)
                async with asyncio.timeout(timeout_seconds):
                    return web.json_response(body=msgspec.json.encode(await handle(body)))
            except msgspec.DecodeError as error:
                return web.Response(status=400, text=str(error))
            except (DetnewtonError, TimeoutError) as error:
                return web.Response(status=503, text=str(error) or f"no result within {timeout_seconds} s")

        return web.post(ROUTE_PREFIX + method, handle_request)

    return [
        build_route("report", Caller, exchange_report),
        build_route("log", Caller, read_log_report),
        build_route("configuration", Caller, lambda _: asyncio.to_thread(read_configured_names)),
        build_route("admission", AdmissionRequest, admissions.admit_learner),
        build_route("promotion", PromotionRequest, promote_learner),
        build_route("witness", WitnessRequest, comparer.is_witness),
        build_refusal_route(peers.caller.name),
    ]
