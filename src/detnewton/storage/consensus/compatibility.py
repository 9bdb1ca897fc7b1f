"""Keeps replicas of incompatible releases apart.

Replicas can share a cluster if each supports the `cluster_version` in its head. Releases before 0.5.0 have no such
field. They use another number in the path of every consensus and archive request, so they execute none of them.
"""

from http import HTTPStatus

from aiohttp import web

MIN_CLUSTER_VERSION = 1
"""That of a new cluster, whose replicas may run different releases."""
CLUSTER_VERSION = 2
"""The highest `cluster_version` that this release supports.

A release that changes a peer message or a stored format increments this, and keeps writing those of the head's
`cluster_version`. The `Appender` raises that once every replica reports support for the new one.
"""
ID_TYPES_CLUSTER_VERSION = 2
"""From this one on, a model may have format version 6."""
REQUESTS_CLUSTER_VERSION = 2
"""From this one on, a stored request may have any `where` and `initial_model` that this release reads."""

COMPATIBILITY_NUMBER = 8
"""Constant since release 0.5.0: increment `CLUSTER_VERSION` instead. Release 0.1.0 has 1."""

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
