"""The dashboard's HTTP routes. They need no token, because the files hold no data."""

from functools import partial
from importlib.resources import files
from pathlib import PurePath

from aiohttp import web

_CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
# Trusted Types make the browser refuse every assignment of a string to an HTML sink such as innerHTML.
_CONTENT_SECURITY_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
)
_HEADERS = {
    "Content-Security-Policy": _CONTENT_SECURITY_POLICY,
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


async def _serve_file(content: bytes, content_type: str, _request: web.Request) -> web.Response:
    return web.Response(body=content, content_type=content_type, charset="utf-8", headers=_HEADERS)


def get_dashboard_routes() -> list[web.RouteDef]:
    """Return one route for each file, so that no part of a request ever becomes a file path."""
    routes = []
    for file in files("detnewton.nodes.dashboard").joinpath("static").iterdir():
        if content_type := _CONTENT_TYPES.get(PurePath(file.name).suffix):
            handler = partial(_serve_file, file.read_bytes(), content_type)
            routes.append(web.get("/" if file.name == "index.html" else f"/dashboard/{file.name}", handler))
    return routes
