"""Which workers are connected to a hub, and through which connections."""

from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from detnewton.formats.codec import encode_value
from detnewton.nodes.transport.channel import MessageChannel
from detnewton.nodes.transport.frames import UpstreamMessage, WorkerJoined, WorkerReplaced
from detnewton.retrain.messages import Rejection, WorkerIdentity

_MAX_CONNECTIONS_PER_CLIENT = 4
_MAX_QUEUED_REJECTIONS_PER_WORKER = 16


class ConnectedWorker(msgspec.Struct, frozen=True):
    identity: WorkerIdentity
    relay: str | None
    """The relay's name, or None for a direct connection."""


@dataclass(eq=False)
class Connection:
    channel: MessageChannel[UpstreamMessage]
    client: str
    """The worker's or the relay's name."""
    is_relay: bool
    reference_digest: str | None
    """The blob that the client is known to hold."""
    authorized_workers: set[str] = field(default_factory=set)
    """Workers whose tokens were presented here. One that left stays, since its contribution may follow in a batch."""

    def send_rejection(self, rejection: Rejection) -> None:
        """Queue `rejection`, unless the client has stopped reading."""
        if self.channel.queue_length < _MAX_QUEUED_REJECTIONS_PER_WORKER * (1 + len(self.authorized_workers)):
            self.channel.send(encode_value(rejection))

    def refuse_process(self, message: WorkerReplaced) -> None:
        self.authorized_workers.discard(message.worker)
        self.channel.send(encode_value(message), (WorkerReplaced, message.worker))


@dataclass
class _Process:
    join: WorkerJoined = field(repr=False)
    routes: dict[Connection, ConnectedWorker] = field(default_factory=dict)


class Registry:
    """A worker is connected while it has any connection: a new one often opens before the old one has timed out.

    One process holds a name: the one that started last. Every hub thus picks the same one, and a restarted worker
    need not wait for its predecessor's connections to time out.
    """

    def __init__(
        self,
        on_connect: Callable[[ConnectedWorker], None],
        on_disconnect: Callable[[ConnectedWorker], None],
        on_conflict: Callable[[str], None],
    ) -> None:
        self.connections: set[Connection] = set()
        self._on_connect = on_connect
        self._on_disconnect = on_disconnect
        self._on_conflict = on_conflict
        self._connections_by_client: dict[tuple[bool, str], list[Connection]] = {}
        self._processes: dict[str, _Process] = {}
        self._closed_sent_byte_count = 0
        self._closed_received_byte_count = 0

    def get_workers(self) -> list[ConnectedWorker]:
        return [next(reversed(process.routes.values())) for process in self._processes.values()]

    def get_connections(self, worker: str) -> list[Connection]:
        return list(self._processes[worker].routes) if worker in self._processes else []

    def get_join_message(self, worker: str) -> WorkerJoined:
        return self._processes[worker].join

    def get_byte_counts(self) -> tuple[int, int]:
        channels = [connection.channel for connection in self.connections]
        return (
            self._closed_sent_byte_count + sum(channel.sent_byte_count for channel in channels),
            self._closed_received_byte_count + sum(channel.received_byte_count for channel in channels),
        )

    def add_connection(self, connection: Connection) -> None:
        self.connections.add(connection)
        same_client = self._connections_by_client.setdefault((connection.is_relay, connection.client), [])
        same_client.append(connection)
        for oldest in same_client[:-_MAX_CONNECTIONS_PER_CLIENT]:
            oldest.channel.abort()

    def remove_connection(self, connection: Connection) -> None:
        self.connections.remove(connection)
        key = (connection.is_relay, connection.client)
        self._connections_by_client[key].remove(connection)
        if not self._connections_by_client[key]:
            del self._connections_by_client[key]
        self._closed_sent_byte_count += connection.channel.sent_byte_count
        self._closed_received_byte_count += connection.channel.received_byte_count
        for worker in connection.authorized_workers:
            self.remove_worker(connection, worker)

    def add_worker(self, connection: Connection, identity: WorkerIdentity, join: WorkerJoined) -> bool:
        """Return False if the worker was refused, because a process that started later holds its name."""
        name = identity.name
        holder = self._processes.get(name)
        if holder is not None and holder.join.process_id != join.process_id:
            self._on_conflict(name)
            if holder.join.process_id > join.process_id:
                connection.refuse_process(WorkerReplaced(name, join.process_id))
                return False
            self.evict_process(WorkerReplaced(name, holder.join.process_id))
        is_first = name not in self._processes
        worker = ConnectedWorker(identity, connection.client if connection.is_relay else None)
        connection.authorized_workers.add(name)
        self._processes.setdefault(name, _Process(join)).routes[connection] = worker
        if is_first:
            self._on_connect(worker)
        return True

    def evict_process(self, message: WorkerReplaced) -> None:
        process = self._processes.get(message.worker)
        if process is not None and process.join.process_id == message.process_id:
            for connection in list(process.routes):
                connection.refuse_process(message)
                self.remove_worker(connection, message.worker)

    def remove_worker(self, connection: Connection, worker: str) -> None:
        routes = self._processes[worker].routes if worker in self._processes else {}
        removed = routes.pop(connection, None)
        if removed is not None and not routes:
            del self._processes[worker]
            self._on_disconnect(removed)

    def forget_departed_workers(self) -> None:
        """Bound a relay connection's state: every restart of a pool worker brings a new name."""
        for connection in self.connections:
            connection.authorized_workers = {
                worker for worker in connection.authorized_workers if connection in self.get_connections(worker)
            }
