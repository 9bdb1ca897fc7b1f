"""Handlers for the coefficient files of id models."""

from aiohttp import hdrs, web

from detnewton.api import ErrorCode, PruneReport
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator import operations
from detnewton.nodes.coordinator.http.call import Call, create_json_response
from detnewton.nodes.coordinator.term import LeaderTerm

_HEADERS = {hdrs.CONTENT_TYPE: "application/octet-stream", hdrs.CACHE_CONTROL: "max-age=31536000, immutable"}


async def get_coefficients(call: Call) -> web.StreamResponse:
    digest = call.request.match_info["digest"]
    if (path := await call.replica.require_log().coefficients.find_file(digest)) is None:
        raise ApiError(
            ErrorCode.NOT_FOUND,
            f"the coefficient file {digest[:64]!r} was removed by `detnewton model prune`, or belongs to no version",
        )
    return web.FileResponse(path, headers=_HEADERS)


async def prune_coefficients(call: Call, term: LeaderTerm) -> web.Response:
    return create_json_response(
        PruneReport(*await operations.prune_coefficients(term, call.body.before, call.query.revision))
    )
