"""Loopback ports that stay reserved while the nodes that listen on them start, die and restart."""

import contextlib
import errno
import random
import socket

from detnewton.errors import DetnewtonError

HOST = "127.0.0.1"
PORT_RANGE = range(10_000, 32_000)
"""Below Linux's ephemeral range, so that no outgoing connection takes a stopped cluster's ports."""


class PortReservations(contextlib.ExitStack):
    """Holds each port with a socket that is bound but does not listen.

    Linux lets a second socket bind and listen there only if both have SO_REUSEADDR, which the nodes set. The search
    for a free port binds without it, and therefore skips the ports of other clusters.
    """

    def reserve_free_port(self) -> int:
        for port in random.SystemRandom().choices(PORT_RANGE, k=200):
            if self._bind_port(port, is_shared=False):
                return port
        raise DetnewtonError(f"no free port between {PORT_RANGE.start} and {PORT_RANGE.stop} on {HOST}")

    def reserve_port(self, port: int) -> None:
        """Reserve the port of an earlier run, whose connections may still be in TIME_WAIT."""
        if not self._bind_port(port, is_shared=True):
            raise DetnewtonError(f"port {port} on {HOST} is in use; is a node of this cluster still running?")

    def _bind_port(self, port: int, *, is_shared: bool) -> bool:
        holder = self.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, is_shared)
        try:
            holder.bind((HOST, port))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            return False
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        return True
