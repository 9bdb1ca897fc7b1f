"""Looks up host names, and keeps each host's last addresses for as long as DNS fails or is slow.

Every connection between the nodes, and of the client, uses this. An outdated address is harmless, because TLS
verifies the host's name. See journal/decisions/dns-outages-and-descriptors.md.
"""

import os
import socket
import threading
import time
from concurrent.futures import Future, wait
from contextlib import suppress
from typing import NamedTuple

LOOKUP_GRACE_SECONDS = 0.2
"""How long a lookup may delay the connections to a host whose last addresses are known."""


class HostAddress(NamedTuple):
    family: socket.AddressFamily
    ip: str


class _Lookup(NamedTuple):
    result: Future[list[HostAddress]]
    start_time: float


_last_addresses: dict[str, list[HostAddress]] = {}
_lookups: dict[str, _Lookup] = {}
"""By host: the newest lookup. Callers share an unfinished one, so an outage blocks one thread for each host."""
os.register_at_fork(after_in_child=_lookups.clear)


def resolve_host(host: str, timeout_seconds: float | None = None) -> list[HostAddress]:
    """Raise `OSError` if no lookup of `host` has ever succeeded, and this one fails or exceeds `timeout_seconds`."""
    with suppress(socket.gaierror):
        return _query_addresses(host, socket.AI_NUMERICHOST)
    lookup = _lookups.get(host)
    if lookup is None or lookup.result.done():
        lookup = _start_lookup(host)
    if host in _last_addresses:
        wait([lookup.result], max(0.0, lookup.start_time + LOOKUP_GRACE_SECONDS - time.monotonic()))
        return _last_addresses[host]
    if not wait([lookup.result], timeout_seconds).done:
        raise TimeoutError(f"the lookup of {host} took over {timeout_seconds:g} s")
    return lookup.result.result()


def open_connection(address: tuple[str, int], timeout_seconds: float, _source_address: None = None) -> socket.socket:
    """As `socket.create_connection`, with the addresses of `resolve_host`."""
    host, port = address
    *first_addresses, last_address = resolve_host(host, timeout_seconds)
    for item in first_addresses:
        with suppress(OSError):
            return socket.create_connection((item.ip, port), timeout_seconds)
    return socket.create_connection((last_address.ip, port), timeout_seconds)


def _start_lookup(host: str) -> _Lookup:
    lookup = _Lookup(Future(), time.monotonic())

    def run_lookup() -> None:
        try:
            _last_addresses[host] = _query_addresses(host)
            lookup.result.set_result(_last_addresses[host])
        except Exception as error:
            lookup.result.set_exception(error)

    threading.Thread(target=run_lookup, daemon=True).start()
    _lookups[host] = lookup
    return lookup


def _query_addresses(host: str, flags: int = 0) -> list[HostAddress]:
    results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM, flags=flags)
    return [HostAddress(family, str(address[0])) for family, _, _, _, address in results]
