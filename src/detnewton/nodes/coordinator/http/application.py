"""Builds a replica's one web application: routes, authorization and the translation of errors."""

import logging
from collections.abc import Awaitable, Callable, Iterable
from functools import partial

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from detnewton.api import HTTP_STATUS, MAX_BODY_BYTES, REPLICA_URLS_HEADER, ErrorCode
from detnewton.api.openapi import build_openapi_document
from detnewton.api.routes import ROUTES, Access, Route
from detnewton.control.errors import ApiError
from detnewton.errors import InputError
from detnewton.nodes.coordinator.http import bootstrap, coefficients, models, monitoring, replicas, retrains
from detnewton.nodes.coordinator.http.call import Call, create_error_response, create_json_response, decode_call
from detnewton.nodes.coordinator.http.connections import CONNECTION_LIMITER
from detnewton.nodes.coordinator.http.forwarding import WriteHandler, run_on_leader
from detnewton.nodes.coordinator.leadership.term import UNAVAILABLE_ERRORS
from detnewton.nodes.coordinator.replica import HEALTH_PATH, LIVE_STATE_PATH, REACHABILITY_PATH, Replica
from detnewton.nodes.coordinator.replica_set import list_replica_urls
from detnewton.nodes.dashboard.routes import get_dashboard_routes
from detnewton.security.credentials import ReplicaCredentials
from detnewton.security.http import get_bearer_token
from detnewton.security.tokens import Role
from detnewton.storage.consensus.compatibility import RECIPIENT_HEADER

logger = logging.getLogger(__name__)

ReadHandler = Callable[[Call], Awaitable[web.StreamResponse]]

_PEER_PREFIX = "/peer/"
_ERROR_CODES = {status: code for code, status in HTTP_STATUS.items()}
_ALLOWED_ROLES = {Access.READER: (Role.READER, Role.OPERATOR), Access.OPERATOR: (Role.OPERATOR,)}


async def get_openapi_document(_call: Call) -> web.Response:
    return create_json_response(build_openapi_document())


_READ_HANDLERS: Iterable[ReadHandler] = (
    models.get_published_model,
    models.get_latest_model,
    models.get_model,
    models.get_round,
    coefficients.get_coefficients,
    models.list_versions,
    retrains.get_retrain,
    retrains.list_retrains,
    retrains.list_snapshots,
    retrains.get_schedule,
    monitoring.get_status,
    monitoring.list_models,
    monitoring.get_liveness,
    monitoring.get_readiness,
    monitoring.get_metrics,
    get_openapi_document,
    bootstrap.inspect_replicas,
    bootstrap.create_history,
)
_WRITE_HANDLERS: Iterable[WriteHandler] = (
    models.revert_model,
    models.promote_candidate,
    models.reset_watermark,
    models.delete_model,
    coefficients.prune_coefficients,
    retrains.create_retrain,
    retrains.cancel_retrain,
    retrains.override_gate,
    retrains.set_schedule,
    retrains.reset_schedule,
    retrains.pause_schedule,
    retrains.resume_schedule,
    retrains.preload_snapshot,
    monitoring.forget_workers,
    monitoring.suspend_site,
    monitoring.resume_site,
    replicas.change_replicas,
)
_HANDLERS: dict[str, ReadHandler] = {handler.__name__: handler for handler in _READ_HANDLERS} | {
    handler.__name__: partial(run_on_leader, handler=handler) for handler in _WRITE_HANDLERS
}


def create_application(replica: Replica, credentials: ReplicaCredentials) -> web.Application:
    application = web.Application(
        middlewares=[_create_middleware(replica, credentials)], client_max_size=MAX_BODY_BYTES
    )
    application[coefficients.FILE_SENDER] = coefficients.FileSender()
    application.add_routes(web.route(r.method, r.path, _bind_route(replica, credentials, r)) for r in ROUTES)
    application.router.add_get(LIVE_STATE_PATH, _bind_peer_route(replica, monitoring.get_live_state))
    application.router.add_get(HEALTH_PATH, _bind_peer_route(replica, monitoring.get_liveness))
    application.router.add_get(REACHABILITY_PATH, _bind_peer_route(replica, monitoring.get_reachability))
    application.add_routes([*replica.consensus.routes, *replica.history.get_routes(), *get_dashboard_routes()])
    replica.leader.hub.add_routes(application)
    return application


def _bind_route(replica: Replica, credentials: ReplicaCredentials, route: Route) -> Handler:
    handler = _HANDLERS[route.operation]

    async def handle_request(request: web.Request) -> web.StreamResponse:
        if route.access != Access.PUBLIC:
            _authorize_request(request, credentials, _ALLOWED_ROLES[route.access])
        response = await handler(await decode_call(replica, route, request))
        if route.access != Access.PUBLIC and credentials.tls and not response.prepared:
            response.headers[REPLICA_URLS_HEADER] = " ".join(list_replica_urls(replica))
        return response

    return handle_request


def _bind_peer_route(replica: Replica, handler: ReadHandler) -> Handler:
    async def handle_request(request: web.Request) -> web.StreamResponse:
        return await handler(Call(replica, request, None, None))

    return handle_request


def _authorize_request(request: web.Request, credentials: ReplicaCredentials, allowed_roles: tuple[Role, ...]) -> None:
    role = credentials.identify_role(get_bearer_token(request))
    if role is None:
        raise ApiError(ErrorCode.UNAUTHENTICATED, "the bearer token is missing or invalid")
    if role not in allowed_roles:
        raise ApiError(ErrorCode.FORBIDDEN, f"this request needs the {allowed_roles[0]} token, not the {role} token")
    if role is not Role.READER:
        request.app[CONNECTION_LIMITER].protect_connection(request)


def _create_middleware(replica: Replica, credentials: ReplicaCredentials) -> Middleware:
    @web.middleware
    async def handle_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        resource = request.match_info.route.resource
        pattern = resource.canonical if resource else "unknown"
        is_peer_route = pattern.startswith(_PEER_PREFIX)
        try:
            if is_peer_route:
                _authorize_request(request, credentials, (Role.PEER,))
                if request.headers.get(RECIPIENT_HEADER) not in (None, replica.identity.name):
                    raise web.HTTPMisdirectedRequest(text=f"replica {replica.identity.name} now has this address")
            response = await handler(request)
        except Exception as error:
            if isinstance(error, web.HTTPException) and (is_peer_route or error.status not in _ERROR_CODES):
                raise
            response = _translate_error(request, error)
        if not is_peer_route:
            replica.metrics.record_request(pattern, response.status)
        return response

    return handle_request


def _translate_error(request: web.Request, error: Exception) -> web.Response:
    if isinstance(error, ApiError):
        return create_error_response(error.code, str(error))
    if isinstance(error, InputError):
        return create_error_response(ErrorCode.INVALID_REQUEST, str(error))
    if isinstance(error, (*UNAVAILABLE_ERRORS, ConnectionError)):
        return create_error_response(ErrorCode.UNAVAILABLE, str(error))
    if isinstance(error, web.HTTPRequestEntityTooLarge):
        return create_error_response(ErrorCode.TOO_LARGE, f"the request body exceeds {MAX_BODY_BYTES} bytes")
    if isinstance(error, web.HTTPException):
        response = create_error_response(_ERROR_CODES[error.status], f"{request.method} {request.path}: {error.reason}")
        if "Allow" in error.headers:
            response.headers["Allow"] = error.headers["Allow"]
        return response
    logger.error("request failed", extra={"method": request.method, "path": request.path}, exc_info=error)
    return create_error_response(ErrorCode.INTERNAL, f"internal error: {type(error).__name__}; see the replica's log")
