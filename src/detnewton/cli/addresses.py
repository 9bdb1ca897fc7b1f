"""Node addresses on the command line, and the replica URLs that follow from them."""

import argparse
from typing import NamedTuple
from urllib.parse import urlsplit

from detnewton.config.coordinator import CoordinatorConfig

REPLICA_PORT = 7400
RELAY_PORT = 7410


class Address(NamedTuple):
    host: str
    port: int

    def get_api_url(self) -> str:
        return self._format_url(self.port)

    def get_etcd_url(self) -> str:
        return self._format_url(self.port + 1)

    def _format_url(self, port: int) -> str:
        return f"https://[{self.host}]:{port}" if ":" in self.host else f"https://{self.host}:{port}"


def parse_address(text: str, default_port: int = REPLICA_PORT) -> Address:
    error = argparse.ArgumentTypeError(f"expected HOST or HOST:PORT, got {text!r}")
    try:
        parts = urlsplit(f"//{text}")
        port = parts.port
    except ValueError:
        raise error from None
    if not parts.hostname or parts.netloc != text or "@" in text or port in (0, 65535):
        raise error
    return Address(parts.hostname, port or default_port)


def get_certificate_hosts(coordinator: CoordinatorConfig) -> list[str]:
    return [str(urlsplit(url).hostname) for url in (coordinator.url, coordinator.etcd_peer_url) if url]
