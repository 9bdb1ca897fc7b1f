"""The OpenAPI description, generated from `api.routes.ROUTES` and the body types in `api`."""

from importlib.metadata import version
from typing import Any

import msgspec

from detnewton.api import HTTP_STATUS, ErrorBody, ErrorCode, Health
from detnewton.api.routes import ROUTES, Access, Route, VersionQuery

_PATH_PARAMETERS = {
    "version": {"type": "integer", "minimum": 1},
    "id": {"type": "string"},
    "digest": {"type": "string"},
}
_ERROR_DESCRIPTIONS = {
    ErrorCode.INVALID_REQUEST: "The query or the body is invalid.",
    ErrorCode.UNAUTHENTICATED: "The bearer token is missing or unknown.",
    ErrorCode.FORBIDDEN: "The token's role does not allow this operation.",
    ErrorCode.NOT_FOUND: "There is no such object yet.",
    ErrorCode.CONFLICT: "The object's state does not allow this operation.",
    ErrorCode.TOO_LARGE: "The body exceeds the size limit.",
    ErrorCode.UNAVAILABLE: "The replica cannot confirm that it is current. Try another one.",
}

JsonObject = dict[str, Any]


def _describe_json(schema: JsonObject) -> JsonObject:
    return {"content": {"application/json": {"schema": schema}}}


def _list_parameters(route: Route) -> list[JsonObject]:
    parameters = [
        {"name": name, "in": "path", "required": True, "schema": schema}
        for name, schema in _PATH_PARAMETERS.items()
        if f"{{{name}}}" in route.path
    ]
    _, components = msgspec.json.schema_components([route.query_type])
    for name, schema in components[route.query_type.__name__]["properties"].items():
        # A query cannot express null: an optional parameter is omitted instead.
        parameters.append({"name": name, "in": "query", "schema": schema.get("anyOf", [schema])[0]})
    return parameters


def _list_error_codes(route: Route) -> list[ErrorCode]:
    if route.access == Access.PUBLIC:
        return []
    conditions = {
        ErrorCode.NOT_FOUND: "{" in route.path or route.path.startswith(("/v1/models/", "/v1/schedule/")),
        ErrorCode.CONFLICT: route.access == Access.OPERATOR,
        ErrorCode.TOO_LARGE: route.request_type is not None,
    }
    return [code for code in _ERROR_DESCRIPTIONS if conditions.get(code, True)]


def _describe_responses(route: Route, schemas: dict[type, JsonObject]) -> JsonObject:
    text_body = {"content": {"text/plain": {"schema": {"type": "string"}}}}
    body = _describe_json(schemas[route.response_type]) if route.response_type else text_body
    if route.response_type is bytes:
        body = {"content": {"application/octet-stream": {}}}
    responses: JsonObject = {"200": {"description": "Success.", **body}}
    if issubclass(route.query_type, VersionQuery):
        responses["204"] = {"description": "No version above `after` appeared within `wait` seconds."}
    if route.response_type is Health and route.path == "/readyz":
        responses["503"] = {"description": "The replica is not ready; `reason` says why.", **body}
    for code in _list_error_codes(route):
        responses[str(HTTP_STATUS[code])] = {"$ref": f"#/components/responses/{code}"}
    return responses


def _describe_operation(route: Route, schemas: dict[type, JsonObject]) -> JsonObject:
    operation = {
        "operationId": route.operation,
        "summary": route.summary,
        "tags": [route.access.value],
        "security": [] if route.access == Access.PUBLIC else [{"token": []}],
        "parameters": _list_parameters(route),
        "responses": _describe_responses(route, schemas),
    }
    if route.request_type:
        operation["requestBody"] = {"required": True, **_describe_json(schemas[route.request_type])}
    return operation


def build_openapi_document() -> JsonObject:
    """Return the OpenAPI 3.1 description of the HTTP API."""
    route_types = (body_type for route in ROUTES for body_type in (route.request_type, route.response_type))
    body_types = list(dict.fromkeys([ErrorBody, *filter(None, route_types)]))
    references, components = msgspec.json.schema_components(body_types, ref_template="#/components/schemas/{name}")
    schemas = dict(zip(body_types, references, strict=True))
    paths: JsonObject = {}
    for route in ROUTES:
        paths.setdefault(route.path, {})[route.method.lower()] = _describe_operation(route, schemas)
    return {
        "openapi": "3.1.0",
        "info": {"title": "detnewton", "version": version("detnewton"), "description": "Served by every replica."},
        "tags": [
            {"name": Access.PUBLIC.value, "description": "Needs no token."},
            {"name": Access.READER.value, "description": "Needs a reader token or an operator token."},
            {"name": Access.OPERATOR.value, "description": "Needs an operator token."},
        ],
        "paths": paths,
        "components": {
            "schemas": components,
            "responses": {
                code.value: {"description": description, **_describe_json(schemas[ErrorBody])}
                for code, description in _ERROR_DESCRIPTIONS.items()
            },
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }
