"""Which workers are connected to a hub, and through which connections."""

from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from detnewton.formats.codec import encode_value
from detnewton.nodes.transport.channel import Channel
from detnewton.nodes.transport.frames import UpstreamMessage
from detnewton.retrain.messages import Rejection
from detnewton.security.tokens import WorkerClaims

WorkerKey = tuple[str, str]
"""(shard, worker)"""

_MAX_CONNECTIONS_PER_TOKEN = 4
_MAX_QUEUED_REJECTIONS_PER_WORKER = 16


class ConnectedWorker(msgspec.Struct, frozen=True):
    shard: str
    worker: str
    site: str
    relay: str | None
    """The relay's name, or None for a direct connection."""


@dataclass(eq=False)
class Connection:
    channel: Channel[UpstreamMessage]
    token: str = field(repr=False)
    relay: str | None
    reference_digest: str | None
    """The blob that the client is known to hold."""
    authorized_workers: set[WorkerKey] = field(default_factory=set)
    """Workers whose tokens were presented here. One that left stays, since its contribution may follow in a batch."""

    def send_rejection(self, rejection: Rejection) -> None:
        """Queue `rejection`, unless the client has stopped reading."""
        if self.channel.queue_length < _MAX_QUEUED_REJECTIONS_PER_WORKER * (1 + len(self.authorized_workers)):
            self.channel.send(encode_value(rejection))


class Registry:
    """A worker is connected while it has any connection: a new one often opens before the old one has timed out."""

    def __init__(
        self, on_connect: Callable[[ConnectedWorker], None], on_disconnect: Callable[[ConnectedWorker], None]
    ) -> None:
        self.connections: set[Connection] = set()
        self._on_connect = on_connect
        self._on_disconnect = on_disconnect
        self._connections_by_token: dict[str, list[Connection]] = {}
        self._routes: dict[WorkerKey, dict[Connection, ConnectedWorker]] = {}
        self._closed_sent_byte_count = 0
        self._closed_received_byte_count = 0

    def get_workers(self) -> list[ConnectedWorker]:
        return [next(reversed(routes.values())) for routes in self._routes.values()]

    def get_connections(self, shard: str, worker: str) -> list[Connection]:
        return list(self._routes.get((shard, worker), ()))

    def get_byte_counts(self) -> tuple[int, int]:
        channels = [connection.channel for connection in self.connections]
        return (
            self._closed_sent_byte_count + sum(channel.sent_byte_count for channel in channels),
            self._closed_received_byte_count + sum(channel.received_byte_count for channel in channels),
        )

    def add_connection(self, connection: Connection) -> None:
        self.connections.add(connection)
        same_token = self._connections_by_token.setdefault(connection.token, [])
        same_token.append(connection)
        for oldest in same_token[:-_MAX_CONNECTIONS_PER_TOKEN]:
            oldest.channel.abort()

    def remove_connection(self, connection: Connection) -> None:
        self.connections.remove(connection)
        self._connections_by_token[connection.token].remove(connection)
        if not self._connections_by_token[connection.token]:
            del self._connections_by_token[connection.token]
        self._closed_sent_byte_count += connection.channel.sent_byte_count
        self._closed_received_byte_count += connection.channel.received_byte_count
        for shard, worker in connection.authorized_workers:
            self.remove_worker(connection, shard, worker)

    def add_worker(self, connection: Connection, claims: WorkerClaims, site: str) -> None:
        key = (claims.shard, claims.worker)
        connection.authorized_workers.add(key)
        is_first = key not in self._routes
        worker = ConnectedWorker(claims.shard, claims.worker, site, connection.relay)
        self._routes.setdefault(key, {})[connection] = worker
        if is_first:
            self._on_connect(worker)

    def remove_worker(self, connection: Connection, shard: str, worker: str) -> None:
        routes = self._routes.get((shard, worker), {})
        removed = routes.pop(connection, None)
        if removed is not None and not routes:
            del self._routes[shard, worker]
            self._on_disconnect(removed)
