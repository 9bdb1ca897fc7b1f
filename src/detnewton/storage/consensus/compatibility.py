"""Keeps replicas of incompatible releases apart.

`COMPATIBILITY_NUMBER` is in the path of every consensus and archive request, so replicas with different numbers
execute none of each other's. `CLUSTER_VERSION` is in every commit, so an earlier release refuses the stored data.
"""

from http import HTTPStatus

from aiohttp import web

CLUSTER_VERSION = 3
"""Every commit stores it in the head, and a higher one is refused. Increment it in a release that changes a format."""

COMPATIBILITY_NUMBER = 9
"""Increment it in a release that changes a message between replicas, or `CLUSTER_VERSION`."""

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
