"""Keeps replicas of incompatible releases apart.

The compatibility number is part of the path of every consensus and archive request, so a replica of another release
executes none of them, even if it predates this check.
"""

from http import HTTPStatus

from aiohttp import web

COMPATIBILITY_NUMBER = 7
"""Increment this when a replica can no longer share a cluster with the previous release. Release 0.1.0 has 1."""

PEER_PREFIX = f"/peer/v{COMPATIBILITY_NUMBER}"

RECIPIENT_HEADER = "Detnewton-Recipient"
"""Names the replica that a request is for. After a move, another replica may listen at its last known address."""

INCOMPATIBLE_STATUSES = (HTTPStatus.NOT_FOUND, HTTPStatus.CONFLICT)
"""What a replica with another number answers on a route that every replica serves. Release 0.1.0 answers 404."""


def describe_incompatibility(peer_name: str) -> str:
    return (
        f"replica {peer_name} runs an incompatible release of detnewton: "
        "stop all replicas, then start all on the new release"
    )


def build_refusal_route(own_name: str) -> web.RouteDef:
    """Return the route for requests with another number. Release 0.1.0 shows the answer as its readiness reason."""

    async def refuse_request(_request: web.Request) -> web.Response:
        return web.Response(status=HTTPStatus.CONFLICT, text=describe_incompatibility(own_name))

    other_number = f"(?!{COMPATIBILITY_NUMBER}/)[0-9]+"
    return web.route("*", f"/peer/v{{number:{other_number}}}/{{service:consensus|history}}/{{path:.*}}", refuse_request)
