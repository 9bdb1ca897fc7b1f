"""Which workers are connected to a hub, and through which connections."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from detnewton.formats.codec import encode_value
from detnewton.nodes.transport.channel import MessageChannel
from detnewton.nodes.transport.dialer import RELAY_HEARTBEAT
from detnewton.nodes.transport.frames import (
    PathMessage,
    PathStalled,
    UpstreamMessage,
    WorkerJoined,
    WorkerLiveness,
    WorkerReplaced,
)
from detnewton.training.retrain.messages import Acknowledgement, ListingRequest, Rejection, WorkerIdentity

_START_TIME_TOLERANCE_SECONDS = 1.0
_MAX_CONNECTIONS_PER_CLIENT = 4
_MAX_QUEUED_REPLIES_PER_WORKER = 1024
_SILENCE_REPORT_SECONDS = RELAY_HEARTBEAT.interval_seconds * (RELAY_HEARTBEAT.max_silent_intervals + 1)
"""A running relay reports a silent worker within this time."""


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
    is_subscribed: bool
    """False on a standby connection, which carries no broadcasts."""
    authorized_workers: set[str] = field(default_factory=set)
    """Workers whose tokens were presented here. One that left stays, since its contribution may follow in a batch."""
    silent_workers: set[str] = field(default_factory=set)
    contact_times: dict[str, float] = field(default_factory=dict)
    """`silent_workers` and `contact_times` are what a relay has reported with `WorkerLiveness`."""

    def record_liveness(self, message: WorkerLiveness) -> None:
        if message.is_silent:
            self.silent_workers.add(message.worker)
        else:
            self.silent_workers.discard(message.worker)
            self.contact_times[message.worker] = time.monotonic()

    def get_contact_time(self, worker: str) -> float:
        """A relay reports only changes, so its own frames also show that a worker was not silent shortly before."""
        if not self.is_relay:
            return self.channel.contact_time
        inferred_time = -math.inf if worker in self.silent_workers else self.channel.contact_time
        return max(self.contact_times.get(worker, -math.inf), inferred_time - _SILENCE_REPORT_SECONDS)

    def send_reply(self, reply: Acknowledgement | Rejection | ListingRequest) -> None:
        """Queue `reply`, unless the client has stopped reading."""
        if self.channel.queue_length < _MAX_QUEUED_REPLIES_PER_WORKER * (1 + len(self.authorized_workers)):
            self.channel.send(encode_value(reply))

    def send_path_message(self, message: PathMessage) -> None:
        self.channel.send(encode_value(message), message)

    def refuse_process(self, message: WorkerReplaced) -> None:
        self.authorized_workers.discard(message.worker)
        self.channel.send(encode_value(message), (WorkerReplaced, message.worker))


@dataclass
class _Process:
    join: WorkerJoined = field(repr=False)
    start_time: float
    """By this hub's monotonic clock."""
    routes: dict[Connection, ConnectedWorker] = field(default_factory=dict)
    standby_relays: set[Connection] = field(default_factory=set)
    """The routes through relays at which the worker is not subscribed."""
    last_route: Connection | None = None
    """The source of its latest submission."""

    def is_later_than(self, other: "_Process") -> bool:
        """Hubs could disagree on start times that differ by less than a message's delay, so wall clocks order those.

        They do not if they contradict that closeness, because one of them is then wrong.
        """
        difference, wall_difference = self.start_time - other.start_time, self.wall_time - other.wall_time
        if max(abs(difference), abs(wall_difference) / 2) > _START_TIME_TOLERANCE_SECONDS:
            return difference > 0
        return self.join.process_id > other.join.process_id

    @property
    def wall_time(self) -> float:
        """Of the start, by the worker's clock. `process_id` begins with it, in nanoseconds."""
        digits = self.join.process_id[:20]
        return int(digits) / 1e9 if digits.isdecimal() else 0.0

    def get_subscribed_routes(self) -> list[Connection]:
        return [route for route in self.routes if route.is_subscribed and route not in self.standby_relays]

    def get_worker(self) -> ConnectedWorker:
        return self.routes[self.get_newest_route()]

    def get_newest_route(self) -> Connection:
        """Prefer a subscribed one."""
        if len(self.routes) == 1:
            return next(iter(self.routes))
        return (self.get_subscribed_routes() or list(self.routes))[-1]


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
        return [process.get_worker() for process in self._processes.values()]

    def count_workers(self) -> int:
        return len(self._processes)

    def get_connections(self, worker: str) -> list[Connection]:
        return list(self._processes[worker].routes) if worker in self._processes else []

    def get_site(self, connection: Connection) -> str:
        """Return the site of the first worker that is connected through `connection`, or "" if there is none."""
        processes = (self._processes.get(worker) for worker in sorted(connection.authorized_workers))
        return next(
            (item.routes[connection].identity.site for item in processes if item and connection in item.routes), ""
        )

    def get_join_message(self, worker: str) -> WorkerJoined:
        process = self._processes[worker]
        age_seconds = time.monotonic() - process.start_time
        is_standby = not process.get_subscribed_routes()
        return msgspec.structs.replace(process.join, is_standby=is_standby, age_seconds=age_seconds)

    def get_subscribed_routes(self, worker: str) -> list[Connection]:
        return self._processes[worker].get_subscribed_routes() if worker in self._processes else []

    def get_subscribers(self) -> list[Connection]:
        return [connection for connection in self.connections if connection.is_subscribed]

    def record_route(self, worker: str, connection: Connection) -> None:
        if process := self._processes.get(worker):
            process.last_route = connection

    def send_reply(self, reply: Acknowledgement | Rejection | ListingRequest) -> None:
        if process := self._processes.get(reply.worker):
            route = process.last_route
            (route if route in process.routes else process.get_newest_route()).send_reply(reply)

    def announce_relay_stall(self, stalled: Connection) -> None:
        for connection in self._connections_by_client.get((True, stalled.client), []):
            if not connection.is_subscribed:
                connection.send_path_message(PathStalled(""))

    def announce_worker_stall(self, worker: str, stalled: Connection | None = None) -> None:
        """Notify `worker` over its standby paths, unless it has a working subscribed route other than `stalled`."""
        routes = self.get_subscribed_routes(worker)
        if all(route is stalled or route.channel.is_stalled for route in routes):
            for route in self.get_connections(worker):
                if route not in routes and (route.is_subscribed or not route.is_relay):
                    route.send_path_message(PathStalled(worker))

    def announce_worker_stalls(self) -> None:
        for worker in self._processes:
            self.announce_worker_stall(worker)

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
        joining = _Process(join, time.monotonic() - join.age_seconds)
        if holder is not None and holder.join.process_id != join.process_id:
            self._on_conflict(name)
            if holder.is_later_than(joining):
                connection.refuse_process(WorkerReplaced(name, join.process_id))
                return False
            self.evict_process(WorkerReplaced(name, holder.join.process_id))
        is_first = name not in self._processes
        worker = ConnectedWorker(identity, connection.client if connection.is_relay else None)
        connection.authorized_workers.add(name)
        process = self._processes.setdefault(name, joining)
        process.start_time = min(process.start_time, joining.start_time)  # A delayed message overstates it.
        process.routes[connection] = worker
        (process.standby_relays.add if join.is_standby else process.standby_relays.discard)(connection)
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
        process = self._processes.get(worker)
        if process is None or connection not in process.routes:
            return
        removed = process.routes.pop(connection)
        connection.silent_workers.discard(worker)
        connection.contact_times.pop(worker, None)
        process.standby_relays.discard(connection)
        if not process.routes:
            del self._processes[worker]
            self._on_disconnect(removed)
        else:
            self.announce_worker_stall(worker)

    def forget_departed_workers(self) -> None:
        """Bound a relay connection's state: every restart of a pool worker brings a new name."""
        for connection in self.connections:
            connection.authorized_workers = {
                worker for worker in connection.authorized_workers if connection in self.get_connections(worker)
            }
