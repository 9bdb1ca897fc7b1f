"""Runs a write on the leader, whichever replica received it."""

import asyncio
from collections.abc import Awaitable, Callable
from http import HTTPStatus

import aiohttp
from aiohttp import hdrs, web

from detnewton.api import EPOCH_HEADER, ErrorCode
from detnewton.concurrency.tasks import run_until_first_exit, wait_for_event
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.http.call import Call, create_json_response
from detnewton.nodes.coordinator.leadership.term import UNAVAILABLE_ERRORS, LeaderTerm
from detnewton.security.http import describe_request_error
from detnewton.storage.consensus.election import LeaderRecord

WriteHandler = Callable[[Call, LeaderTerm], Awaitable[web.Response]]

LEADER_WAIT_SECONDS = 10.0
RETRY_SECONDS = 0.02
FORWARD_TIMEOUT = aiohttp.ClientTimeout(total=120.0, connect=2.0)


async def run_on_leader(call: Call, handler: WriteHandler) -> web.Response:
    """Run `handler` here or forward the request, waiting up to `LEADER_WAIT_SECONDS` for a leader that can write."""
    replica, loop = call.replica, asyncio.get_running_loop()
    if (epoch := call.request.headers.get(EPOCH_HEADER)) is not None:
        # A forwarded request that lay in a paused leader's socket is refused by any later term.
        if replica.leader.term is None or str(replica.leader.term.epoch) != epoch:
            raise ApiError(ErrorCode.UNAVAILABLE, f"replica {replica.identity.name} does not lead epoch {epoch[:20]}")
        return await _run_handler(call, handler, replica.leader.term)
    deadline = loop.time() + LEADER_WAIT_SECONDS
    while True:
        if call.query.revision is None:
            await _refuse_if_abandoned(call)
        term_started = replica.leader.term_starts.get_next_change()
        try:
            return await _try_write(call, handler)
        except (*UNAVAILABLE_ERRORS, _LeaderUnavailableError) as error:
            if loop.time() >= deadline:
                raise ApiError(ErrorCode.UNAVAILABLE, f"no leader accepted the request: {error}") from error
        await wait_for_event(term_started, RETRY_SECONDS)


async def _refuse_if_abandoned(call: Call) -> None:
    """A request that lay in a paused replica's socket is followed there by the end of its connection."""
    await asyncio.sleep(RETRY_SECONDS)
    if call.request.transport is None:
        raise ApiError(ErrorCode.UNAVAILABLE, "the client has closed the connection")


async def _run_handler(call: Call, handler: WriteHandler, term: LeaderTerm) -> web.Response:
    """A refusal that follows from the term's state is valid only if no later term has changed that state."""
    try:
        return await handler(call, term)
    except ApiError as error:
        if error.code in (ErrorCode.CONFLICT, ErrorCode.NOT_FOUND):
            await term.confirm_leadership()
        raise


class _LeaderUnavailableError(Exception):
    pass


async def _try_write(call: Call, handler: WriteHandler) -> web.Response:
    replica = call.replica
    if replica.leader.term is not None:
        return await _run_handler(call, handler, replica.leader.term)
    leader = replica.consensus.election.leader
    if leader is None or leader.name not in replica.consensus.peer_urls:
        raise _LeaderUnavailableError(replica.get_health().reason or "an election is in progress")
    return await run_until_first_exit(_forward_request(call, leader), _raise_when_replaced(call, leader))


async def _forward_request(call: Call, leader: LeaderRecord) -> web.Response:
    request, url = call.request, call.replica.consensus.peer_urls[leader.name]
    headers = {hdrs.AUTHORIZATION: request.headers[hdrs.AUTHORIZATION], EPOCH_HEADER: str(leader.epoch)}
    try:
        async with call.replica.peer_session.request(
            request.method, url + request.path_qs, data=await request.read(), headers=headers, timeout=FORWARD_TIMEOUT
        ) as response:
            body = await response.read()
    except (aiohttp.ClientError, TimeoutError) as error:
        cause = describe_request_error(error)
        raise _LeaderUnavailableError(f"the leader {leader.name} does not answer: {cause}") from error
    if response.status == HTTPStatus.SERVICE_UNAVAILABLE:
        raise _LeaderUnavailableError(body.decode(errors="replace"))
    return create_json_response(body, response.status)


async def _raise_when_replaced(call: Call, leader: LeaderRecord) -> web.Response:
    while call.replica.consensus.election.leader == leader:
        await asyncio.sleep(RETRY_SECONDS)
    raise _LeaderUnavailableError(f"{leader.name} is no longer the leader")
