"""One `[[relays]]` entry."""

from typing import Annotated

import msgspec
from msgspec import Meta


class RelayConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    site: str
    host: str = "127.0.0.1"
    """The name or address that workers connect to."""
    port: Annotated[int, Meta(ge=1, le=65535)]
    listen_host: str | None = None
    """The address to bind, if it differs from `host`."""

    def get_url(self, tls: bool) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{'https' if tls else 'http'}://{host}:{self.port}"
