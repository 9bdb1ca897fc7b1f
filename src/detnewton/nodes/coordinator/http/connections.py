"""Keeps readers from using the descriptors that a replica needs for its files, its peers and its workers.

All callers share one port, and a caller is known only after its handshake. So every connection is accepted, and counts
as a reader's until it shows another credential. At the limit, the readers' oldest connections are closed. Those readers
reconnect, to this replica or another, so each still gets every new model.
"""

import itertools
import logging
import socket
import time
from contextlib import suppress

from aiohttp import web

logger = logging.getLogger(__name__)

_CONNECTION_SHARE = 3 / 4
"""The share of the limit on file descriptors that accepted connections may use."""
_MIN_READER_SHARE = 1 / 16
"""The share that readers keep however many other connections exist. Each of those starts as a reader's."""
_BATCH_SHARE = 1 / 128
"""The share that is closed at a time, because finding the connections that have ended takes a scan of all."""
_WARNING_INTERVAL_SECONDS = 60.0


class ConnectionLimiter:
    def __init__(self, descriptor_limit: int) -> None:
        self._descriptor_limit = descriptor_limit
        self._max_count = int(_CONNECTION_SHARE * descriptor_limit)
        self._min_reader_count = int(_MIN_READER_SHARE * descriptor_limit)
        self._batch_count = int(_BATCH_SHARE * descriptor_limit) + 1
        self._readers: dict[int, socket.socket] = {}
        """By descriptor, oldest first. Like `_protected`, it includes sockets that have been closed since a scan."""
        self._protected: dict[int, socket.socket] = {}
        self._next_warning_time = 0.0

    def add_connection(self, connection: socket.socket) -> None:
        descriptor = connection.fileno()
        self._readers.pop(descriptor, None)
        self._protected.pop(descriptor, None)
        if len(self._readers) >= self._compute_reader_limit():
            self._close_oldest_readers()
        self._readers[descriptor] = connection

    def protect_connection(self, request: web.BaseRequest) -> None:
        """Never close the connection of `request`, which is an operator's or a node's."""
        if connection := request.get_extra_info("socket"):
            descriptor = connection.fileno()
            if descriptor in self._readers:
                self._protected[descriptor] = self._readers.pop(descriptor)

    def _compute_reader_limit(self) -> int:
        return max(self._max_count - len(self._protected), self._min_reader_count)

    def _close_oldest_readers(self) -> None:
        self._readers = _select_open_sockets(self._readers)
        self._protected = _select_open_sockets(self._protected)
        surplus_count = len(self._readers) + self._batch_count - self._compute_reader_limit()
        for descriptor in list(itertools.islice(self._readers, max(surplus_count, 0))):
            with suppress(OSError):  # The event loop owns the descriptor, and closes it at the end of the stream.
                self._readers.pop(descriptor).shutdown(socket.SHUT_RDWR)
        if surplus_count > 0 and time.monotonic() >= self._next_warning_time:
            self._next_warning_time = time.monotonic() + _WARNING_INTERVAL_SECONDS
            logger.warning(
                "closing the oldest connections of readers, to stay below %d connections: "
                "raise the hard limit on descriptors above %d, or add replicas",
                self._max_count,
                self._descriptor_limit,
            )


def _select_open_sockets(sockets: dict[int, socket.socket]) -> dict[int, socket.socket]:
    return {descriptor: item for descriptor, item in sockets.items() if item.fileno() == descriptor}


CONNECTION_LIMITER = web.AppKey("connection_limiter", ConnectionLimiter)
