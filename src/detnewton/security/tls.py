"""TLS contexts, and the rule that plaintext stays on loopback."""

import ipaddress
import ssl
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from detnewton.errors import InputError


class TlsFiles(NamedTuple):
    """PEM files. A replica's certificate is valid for server and client authentication, as etcd requires."""

    ca_certificate_path: Path
    certificate_path: Path
    key_path: Path


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def create_server_context(tls: TlsFiles | None, listen_host: str) -> ssl.SSLContext | None:
    """Return the context for a listener, or None for plaintext, which is refused beyond loopback."""
    if tls is None:
        if not is_loopback_host(listen_host):
            raise InputError(f"refusing to listen on {listen_host!r} without TLS: set security.tls = true")
        return None
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    context.num_tickets = 0  # Clients do not resume sessions.
    try:
        context.load_cert_chain(tls.certificate_path, tls.key_path)
    except OSError as error:
        raise InputError(f"cannot load certificate {tls.certificate_path} with key {tls.key_path}: {error}") from error
    return context


def create_client_context(ca_certificate_path: Path) -> ssl.SSLContext:
    """Return a context that trusts only the deployment's certificate authority."""
    try:
        return ssl.create_default_context(cafile=ca_certificate_path)
    except OSError as error:
        raise InputError(f"cannot load CA certificate {ca_certificate_path}: {error}") from error


def validate_token_destination(url: str) -> None:
    """Raise `InputError` unless a token sent to `url` is encrypted or stays on loopback."""
    try:
        parts = urlsplit(url)
    except ValueError as error:
        raise InputError(f"invalid URL {url!r}: {error}") from error
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise InputError(f"invalid URL {url!r}: expected http://HOST:PORT or https://HOST:PORT")
    if parts.scheme == "http" and not is_loopback_host(parts.hostname):
        raise InputError(f"refusing to send a token to {url} without TLS: use https")
