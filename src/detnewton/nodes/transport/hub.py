"""The server side of worker and relay connections. Every replica and every relay mounts one hub."""

import contextlib
import logging
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass, field
from typing import Protocol

import msgspec
from aiohttp import web

from detnewton.formats.codec import encode_value
from detnewton.nodes.transport import negotiation
from detnewton.nodes.transport.channel import MAX_FRAME_BYTES, FrameError, Heartbeat, MessageChannel
from detnewton.nodes.transport.frames import (
    AGE_PARAMETER,
    MAX_ID_SUM_BYTES,
    WORKER_COUNT_HEADER,
    AssignmentCleared,
    EpochStarted,
    PathMessage,
    PathProbe,
    PathStalled,
    Preload,
    ReferenceBlob,
    ReferenceHeld,
    ReferenceMissing,
    ReplicaUrls,
    RequestCleared,
    Subscribe,
    Unsubscribe,
    UploadPending,
    UpstreamBusy,
    UpstreamMessage,
    UpstreamStalled,
    VectorBlob,
    VectorsMissing,
    WorkerJoined,
    WorkerLeft,
    WorkerLiveness,
    WorkerReplaced,
    compute_upstream_limit,
    needs_reference,
)
from detnewton.nodes.transport.receive_budget import MAX_RECEIVING_BYTES, ReceiveBudget
from detnewton.nodes.transport.references import ReferenceCache
from detnewton.nodes.transport.registry import ConnectedWorker, Connection, Registry
from detnewton.security.http import build_unauthorized_error, get_bearer_token
from detnewton.security.tokens import MAX_NAME_LENGTH, Claims, PoolClaims, RelayClaims, TokenVerifier, WorkerClaims
from detnewton.training.retrain.messages import (
    Acknowledgement,
    Assignment,
    ListingRequest,
    Rejection,
    RejectionReason,
    RoundRequest,
    Submission,
    WorkerIdentity,
    WorkerMessage,
    list_senders,
    reject_contribution,
)
from detnewton.training.scheduler.messages import Allocation

logger = logging.getLogger(__name__)

_WARNING_INTERVAL_SECONDS = 5.0
MAX_FALLBACK_TRANSFER_COUNT = 16
"""Of reference blobs at one time. A site that leaves its relay only briefly then does not congest its link."""


class HubListener(Protocol):
    """Called on the event loop; the methods must not block."""

    def handle_connect(self, worker: ConnectedWorker) -> None:
        """The worker's first connection opened, directly or through a relay."""

    def handle_disconnect(self, worker: ConnectedWorker) -> None:
        """The worker's last connection closed."""

    def handle_message(self, message: WorkerMessage) -> Iterable[Rejection]:
        """Handle a message whose workers match the sender's credentials. Rejections go to the sender."""


class RelayUpstream(Protocol):
    """What the hub of a relay needs from the relay's uplink."""

    def announce_worker(self, worker: str) -> None:
        """Send `get_join_message(worker)` to the replicas."""

    def report_liveness(self, message: WorkerLiveness) -> None:
        """Send `message` to the replicas."""

    def send_path_message(self, message: PathMessage) -> bool:
        """Return False if no leader is being followed."""


def _identify_worker(claims: Claims | None, join: WorkerJoined) -> WorkerIdentity | None:
    """Return the identity that `claims` permit, or None if they permit no worker of that name."""
    if isinstance(claims, WorkerClaims):
        return WorkerIdentity(claims.worker, join.site[:MAX_NAME_LENGTH], claims.shard, claims.has_designation)
    if isinstance(claims, PoolClaims) and join.worker.startswith(claims.worker_prefix):
        is_valid = len(join.worker) - len(claims.worker_prefix) <= MAX_NAME_LENGTH and join.worker.isprintable()
        return WorkerIdentity(join.worker, claims.site) if is_valid else None
    return None


@dataclass
class _Slot:
    """The encoded messages of one retrain."""

    assignment: bytes | None = None
    allocations: dict[str, bytes] = field(default_factory=dict)
    request: bytes | None = None
    needs_reference: bool = False
    vector_digests: frozenset[str] = frozenset()


class Hub:
    """Distributes each slot's assignment, allocations and request, also to later connections. No method blocks."""

    def __init__(
        self,
        verifier: TokenVerifier,
        listener: HubListener,
        *,
        upstream: RelayUpstream | None = None,
        heartbeat: Heartbeat | None = None,
    ) -> None:
        self.refusal_counts: Counter[RejectionReason] = Counter()
        """Refusals by the hub itself: UNAUTHORIZED, OVERSIZED, MALFORMED and DUPLICATE_WORKER."""
        self.on_transfer: Callable[[list[str]], None] = lambda _workers: None
        """Called repeatedly with the workers whose messages wait behind a transfer that advances."""
        self._budget = ReceiveBudget(MAX_RECEIVING_BYTES)
        self._verifier = verifier
        self._listener = listener
        self._upstream = upstream
        self._heartbeat = heartbeat or Heartbeat()
        self._registry = Registry(listener.handle_connect, listener.handle_disconnect, self._record_conflict)
        self._replica_urls: bytes | None = None
        self._preload: bytes | None = None
        self._slots: dict[str, _Slot] = defaultdict(_Slot)
        self._epoch: int | None = None
        self._suspicion_factor = 1.0
        self._references = ReferenceCache()
        self._vectors: dict[str, bytes] = {}
        """By digest: the encoded `VectorBlob` messages of the requests."""
        self._unsynchronized_workers: set[str] = set()
        """On a relay: new subscribers, whose request is withheld until the leader has sent their allocation."""
        self._fallback_transfers: set[Connection] = set()
        self._deferred_transfers: dict[Connection, set[str]] = {}
        self._largest_dimension = self._id_sum_limit = 0
        self._next_warning_times: dict[RejectionReason, float] = {}

    def add_routes(self, application: web.Application) -> None:
        """Serve connections on `application`, and close them when it shuts down."""

        async def close_on_shutdown(_application: web.Application) -> None:
            self.close_connections()

        application.router.add_get(negotiation.CONNECT_ROUTE, self._handle_upgrade, allow_head=False)
        application.on_shutdown.append(close_on_shutdown)

    def close_connections(self) -> None:
        for connection in self._registry.connections:
            connection.channel.abort()

    def get_workers(self) -> list[ConnectedWorker]:
        return self._registry.get_workers()

    def is_silent(self, worker: str) -> bool:
        """Return whether a heartbeat is missing on every route of `worker`. True if it is disconnected."""
        routes = self._registry.get_connections(worker)
        return all(route.channel.has_missed_heartbeat or worker in route.silent_workers for route in routes)

    def has_contact_since(self, worker: str, monotonic_time: float) -> bool:
        return any(route.get_contact_time(worker) > monotonic_time for route in self._registry.get_connections(worker))

    def is_subscribed(self, worker: str) -> bool:
        """Return False if this hub is at most on a standby path of `worker`."""
        return bool(self._registry.get_subscribed_routes(worker))

    def get_join_message(self, worker: str) -> WorkerJoined:
        """Return what a connected worker presented, for a relay to pass upstream."""
        return self._registry.get_join_message(worker)

    def evict_process(self, message: WorkerReplaced) -> None:
        """Disconnect a worker that an upstream hub has refused."""
        self._registry.evict_process(message)

    def get_byte_counts(self) -> tuple[int, int]:
        """Return the message bytes sent and received since the hub was created."""
        return self._registry.get_byte_counts()

    def set_replica_urls(self, message: ReplicaUrls) -> None:
        self._replica_urls = encode_value(message)
        for connection in self._registry.connections:
            connection.channel.send(self._replica_urls, ReplicaUrls)

    def set_preload(self, preload: Preload | None) -> None:
        """Ask idle workers to load a snapshot. The next assignment cancels the hint."""
        self._preload = None if preload is None else encode_value(preload)
        if self._preload is not None:
            self._broadcast_message(self._preload, Preload)

    def set_assignment(self, assignment: Assignment | None, slot: str = "") -> None:
        """Replace the assignment of its slot, or clear `slot`. Its allocations and its request are cleared too."""
        slot = assignment.slot if assignment else slot
        self._slots.pop(slot, None)
        if not self._slots:
            self._unsynchronized_workers.clear()
        self._references.set_requested_digest(None, slot)
        self._update_vectors({})
        if assignment:
            self._slots[slot].assignment = data = encode_value(assignment)
            self._preload = None
        else:
            data = self._encode_remaining_slots()
        for connection in self._registry.get_subscribers():
            connection.channel.discard((RoundRequest, slot))
            for worker in connection.authorized_workers:
                connection.channel.discard((Allocation, slot, worker))
            connection.channel.send(data, (Assignment, slot))
        if assignment is not None and assignment.epoch != self._epoch:
            self._epoch, self._suspicion_factor = assignment.epoch, assignment.suspicion_factor
            for connection in self._registry.connections:
                self._send_epoch(connection)
        self._registry.forget_departed_workers()
        if assignment is not None and self._upstream is None:
            self._registry.announce_worker_stalls()

    def send_allocation(self, allocation: Allocation) -> None:
        """Deliver `allocation` to its worker, and again whenever that reconnects.

        The allocations that are sent in one turn of the event loop reach a relay in shared frames.
        """
        self._slots[allocation.slot].allocations[allocation.worker] = encode_value(allocation)
        for connection in self._registry.get_subscribed_routes(allocation.worker):
            self._send_allocations(connection, allocation.worker, [allocation.slot])

    def discard_allocations(self, worker: str) -> None:
        for state in self._slots.values():
            state.allocations.pop(worker, None)

    def set_request(self, request: RoundRequest | None, reference_blob: bytes | None = None, slot: str = "") -> None:
        """Replace the request of its slot, or clear that of `slot`. `reference_blob` goes only to clients that lack it.

        The blob of a starting round may instead be given later, to `set_reference`.
        """
        digest = request.reference_digest if request else None
        state = self._slots[slot := request.slot if request else slot]
        self._references.set_requested_digest(digest, slot)
        state.vector_digests = frozenset(request.vectors if request else ())
        self._update_vectors(request.vectors if request else {})
        if request is None:
            state.request = None
            self._broadcast_message(encode_value(RequestCleared(slot)), (RoundRequest, slot))
            return
        is_needed = needs_reference(request)
        if digest is not None and digest not in self._references:
            if reference_blob is not None:
                self._store_reference(digest, reference_blob)
            elif is_needed:
                raise ValueError(f"reference_blob is required for reference_digest {digest}")
        state.request, state.needs_reference = encode_value(request.strip_vectors()), is_needed
        if request.id_task:
            self._id_sum_limit = MAX_ID_SUM_BYTES
        self._largest_dimension = max(self._largest_dimension, request.dimension)
        for connection in self._registry.get_subscribers():
            self._send_requests(connection, [slot])

    def set_reference(self, digest: str, blob: bytes) -> None:
        """Deliver a blob to the clients that lack it, and to those that connect while there is no assignment."""
        self._store_reference(digest, blob)
        for connection in self._registry.get_subscribers():
            self._send_reference(connection, digest)

    def clear_references(self) -> None:
        """Call it when a term ends, so that a follower distributes no outdated blobs."""
        self._references.clear()

    def send_acknowledgement(self, acknowledgement: Acknowledgement) -> None:
        """Deliver `acknowledgement` to the worker that it names, over the path of that worker's latest submission."""
        self._registry.send_reply(acknowledgement)

    def send_rejection(self, rejection: Rejection) -> None:
        """Deliver a rejection that was not returned by `handle_message`, like an acknowledgement."""
        self._registry.send_reply(rejection)

    def send_listing_request(self, request: ListingRequest) -> None:
        """Deliver `request` once, like an acknowledgement."""
        self._registry.send_reply(request)

    def announce_upstream_stall(self) -> None:
        for connection in self._registry.connections:
            connection.channel.send(encode_value(UpstreamStalled()), UpstreamStalled)

    def announce_pending_upload(self, worker: str) -> None:
        for connection in self._registry.get_connections(worker):
            if connection.channel.protocol_version >= negotiation.TRANSFER_CONTROL_VERSION:
                connection.channel.send(encode_value(UploadPending()), UploadPending)

    def announce_upstream_transfer(self, is_slow: bool) -> None:
        """Notify the workers that use this relay as a standby and, if `is_slow`, its subscribers too."""
        data = encode_value(UpstreamBusy(is_slow))
        for connection in self._registry.connections:
            is_supported = connection.channel.protocol_version >= negotiation.TRANSFER_CONTROL_VERSION
            if is_supported and (is_slow or not connection.is_subscribed):
                connection.channel.send(data, (UpstreamBusy, is_slow))

    def repeat_probes(self) -> None:
        """On a relay: a probe or its echo is lost at any change of the upstream path."""
        self._unsynchronized_workers = set(filter(self.is_subscribed, self._unsynchronized_workers))
        for worker in self._unsynchronized_workers:
            assert self._upstream is not None
            self._upstream.send_path_message(PathProbe(worker))

    def forward_path_message(self, message: PathMessage) -> None:
        """On a relay: deliver the leader's `message` to the worker that it names."""
        if isinstance(message, PathProbe) and message.worker in self._unsynchronized_workers:
            self._unsynchronized_workers.remove(message.worker)
            for connection in self._registry.get_subscribed_routes(message.worker):
                self._send_allocations(connection, message.worker, self._slots)
                self._send_requests(connection, self._slots)
        for connection in self._registry.get_connections(message.worker):
            connection.send_path_message(message)

    def _broadcast_message(self, data: bytes, key: Hashable) -> None:
        for connection in self._registry.get_subscribers():
            connection.channel.send(data, key)

    def _send_epoch(self, connection: Connection) -> None:
        if self._epoch is not None:
            connection.channel.send(encode_value(EpochStarted(self._epoch)), EpochStarted)

    def _send_state(self, connection: Connection) -> None:
        """Bring a new subscriber up to date."""
        if self._upstream and self._upstream.send_path_message(PathProbe(connection.client)):
            self._unsynchronized_workers.add(connection.client)
        for slot, state in self._slots.items():
            if state.assignment is not None:
                connection.channel.send(state.assignment, (Assignment, slot))
        for worker in connection.authorized_workers:
            for slot in self._slots:
                connection.channel.discard((Allocation, slot, worker))  # An unsent one would precede the assignment.
            if connection in self._registry.get_subscribed_routes(worker):
                self._send_allocations(connection, worker, self._slots)
        self._send_requests(connection, self._slots)
        if self._preload is not None:
            connection.channel.send(self._preload, Preload)
        if not any(state.assignment for state in self._slots.values()):
            for digest in self._references:
                self._send_reference(connection, digest)

    def _encode_remaining_slots(self) -> bytes:
        return encode_value(AssignmentCleared([slot for slot, state in self._slots.items() if state.assignment]))

    def _send_allocations(self, connection: Connection, worker: str, slots: Iterable[str]) -> None:
        for slot in () if worker in self._unsynchronized_workers else slots:
            if data := self._slots[slot].allocations.get(worker):
                connection.channel.send(data, (Allocation, slot, worker), keeps_position=True)

    def _send_requests(self, connection: Connection, slots: Iterable[str]) -> None:
        for slot in () if connection.client in self._unsynchronized_workers else slots:
            state, digest = self._slots[slot], self._references.requested_digests.get(slot)
            if state.request is None:
                continue
            if state.needs_reference:
                self._send_reference(connection, digest)
                if digest not in connection.reference_digests:
                    continue
            connection.channel.send(state.request, (RoundRequest, slot))
            self._send_reference(connection, digest)

    def _update_vectors(self, vectors: dict[str, bytes]) -> None:
        """Add `vectors`, and drop those that no request names."""
        for digest in set(self._vectors).difference(*(state.vector_digests for state in self._slots.values())):
            del self._vectors[digest]
            for connection in self._registry.connections:
                connection.channel.discard((VectorBlob, digest))
        for digest in vectors.keys() - self._vectors.keys():
            self._vectors[digest] = encode_value(VectorBlob(digest, vectors[digest]))

    def _store_reference(self, digest: str, blob: bytes) -> None:
        if evicted_digest := self._references.add_blob(digest, encode_value(ReferenceBlob(blob))):
            for connection in self._registry.connections:
                connection.channel.discard((ReferenceBlob, evicted_digest))
                connection.reference_digests.discard(evicted_digest)

    def _send_reference(self, connection: Connection, digest: str | None) -> None:
        if digest is None or digest not in self._references or digest in connection.reference_digests:
            return
        if connection.is_fallback and connection not in self._fallback_transfers:
            if len(self._fallback_transfers) >= MAX_FALLBACK_TRANSFER_COUNT:
                self._deferred_transfers.setdefault(connection, set()).add(digest)
                return
            self._fallback_transfers.add(connection)
        connection.reference_digests.add(digest)
        connection.channel.send(self._references[digest], (ReferenceBlob, digest))

    def _end_fallback_transfer(self, ended: Connection) -> None:
        self._fallback_transfers.discard(ended)
        while self._deferred_transfers and len(self._fallback_transfers) < MAX_FALLBACK_TRANSFER_COUNT:
            connection = next(iter(self._deferred_transfers))
            digests = self._deferred_transfers.pop(connection)
            if connection.is_subscribed and connection in self._registry.connections:
                self._send_requests(connection, [slot for slot, state in self._slots.items() if state.needs_reference])
                for digest in digests:
                    self._send_reference(connection, digest)

    def _handle_stall(self, connection: Connection) -> None:
        """The client cannot detect the loss of a message that it never received, so it is told over a standby path."""
        self._end_fallback_transfer(connection)
        if not connection.is_subscribed:
            return
        if connection.is_relay:
            self._registry.announce_relay_stall(connection)
        for worker in connection.authorized_workers:
            self._registry.announce_worker_stall(worker)
            routes = self._registry.get_subscribed_routes(worker)
            if self._upstream and all(route.channel.is_stalled for route in routes):
                self._upstream.send_path_message(PathStalled(worker))

    def _handle_transfer(self, connection: Connection) -> None:
        if self._upstream:
            self._report_liveness(connection.client)
        elif not connection.is_relay:
            self.on_transfer([connection.client])
        else:
            workers = connection.authorized_workers - connection.silent_workers
            self.on_transfer([name for name in workers if connection in self._registry.get_subscribed_routes(name)])

    def _report_liveness(self, worker: str) -> None:
        if self._upstream:
            self._upstream.report_liveness(WorkerLiveness(worker, self.is_silent(worker)))

    def _record_refusal(self, reason: RejectionReason, cause: str, count: int = 1) -> None:
        """Count every refusal, but limit the log's rate: a refused client retries indefinitely."""
        self.refusal_counts[reason] += count
        if time.monotonic() >= self._next_warning_times.get(reason, 0.0):
            self._next_warning_times[reason] = time.monotonic() + _WARNING_INTERVAL_SECONDS
            logger.warning("refused as %s: %s", reason, cause)

    def _record_unauthorized(self, cause: str, count: int = 1) -> None:
        self._record_refusal(RejectionReason.UNAUTHORIZED, cause, count)

    def _record_conflict(self, worker: str) -> None:
        cause = f"two processes are connected as {worker!r}; the one that started later keeps the name"
        self._record_refusal(RejectionReason.DUPLICATE_WORKER, cause)

    def _refuse_token(self, request: web.Request) -> web.HTTPUnauthorized:
        self._record_unauthorized(f"the token sent from {request.remote} is missing, invalid, revoked or not its own")
        return build_unauthorized_error()

    async def _refuse_release(self, request: web.Request, offered_versions: range) -> web.StreamResponse:
        """Send the cause in a rejection, since release 0.1.0 logs that but not the body of a failed handshake."""
        if (claims := self._verifier.verify_token(get_bearer_token(request))) is None:
            raise self._refuse_token(request)
        detail = (
            f"{claims.name!r} runs another release: it uses protocol {negotiation.describe_versions(offered_versions)}"
            f", and this node uses {negotiation.describe_versions(negotiation.get_supported_versions())}; "
            "upgrade the older node"
        )
        self._record_refusal(RejectionReason.MALFORMED, detail)
        fields = msgspec.to_builtins(Rejection(reason=RejectionReason.MALFORMED, worker="", detail=detail))
        del fields["slot"]
        websocket = web.WebSocketResponse(compress=False, max_msg_size=MAX_FRAME_BYTES, timeout=1.0)
        with contextlib.suppress(ConnectionError):
            await websocket.prepare(request)
            await websocket.send_bytes(encode_value({**fields, "shard": ""}))
            await websocket.close()
        return websocket

    async def _handle_upgrade(self, request: web.Request) -> web.StreamResponse:
        offered_versions = negotiation.parse_offered_versions(request.match_info["version"], request.query)
        if (version := negotiation.select_version(offered_versions)) is None:
            return await self._refuse_release(request, offered_versions)
        worker, site, process_id = (request.query.get(key, "") for key in ("worker", "site", "process"))
        age = request.query.get(AGE_PARAMETER, "")
        age_seconds = float(age) / 1000 if age.isdecimal() else None
        join = WorkerJoined(get_bearer_token(request), worker, site, process_id, age_seconds=age_seconds)
        claims = self._verifier.verify_token(join.token)
        identity = _identify_worker(claims, join)
        is_relay = isinstance(claims, RelayClaims) and not worker and self._upstream is None
        if claims is None or not (identity or is_relay):
            raise self._refuse_token(request)
        websocket = web.WebSocketResponse(autoping=False, compress=False, max_msg_size=MAX_FRAME_BYTES)
        websocket.headers[negotiation.VERSION_HEADER] = str(version)
        websocket.headers[WORKER_COUNT_HEADER] = str(self._registry.count_workers())
        try:
            await websocket.prepare(request)
        except ConnectionError:
            return web.Response()
        if request.transport is None:
            return websocket
        connection = Connection(
            MessageChannel(websocket, request.transport, UpstreamMessage, self._heartbeat, self._budget),
            client=identity.name if identity else claims.name,
            is_relay=is_relay,
            is_fallback=identity is not None and "standby" in request.query,
            is_subscribed="standby" not in request.query,
            reference_digests=set(request.query.get("references", "").split()),
        )
        connection.channel.protocol_version = version
        connection.channel.on_stall = lambda: self._handle_stall(connection)
        connection.channel.on_liveness = lambda: self._report_liveness(connection.client)
        connection.channel.on_transfer = lambda: self._handle_transfer(connection)
        connection.channel.get_peer_site = lambda: self._registry.get_site(connection)
        connection.channel.get_suspicion_factor = lambda: self._suspicion_factor
        try:
            self._registry.add_connection(connection)
            if identity is not None and not self._registry.add_worker(connection, identity, join):
                await connection.channel.close_with(encode_value(WorkerReplaced(identity.name, process_id)))
                return websocket
            await self._serve_connection(connection)
        except FrameError as error:
            logger.warning("closing the connection of %r: %s", connection.client, error)
            self.refusal_counts[error.reason] += 1
            rejection = Rejection(reason=error.reason, worker=identity.name if identity else "", detail=str(error))
            await connection.channel.close_with(encode_value(rejection))
        finally:
            connection.channel.abort()
            self._registry.remove_connection(connection)
            self._end_fallback_transfer(connection)
        return websocket

    async def _serve_connection(self, connection: Connection) -> None:
        if connection.is_subscribed:
            self._send_state(connection)
        self._send_epoch(connection)
        if self._replica_urls is not None:
            connection.channel.send(self._replica_urls, ReplicaUrls)

        def get_size_limit() -> int:
            worker_count = len(connection.authorized_workers)
            return compute_upstream_limit(self._largest_dimension, worker_count) + self._id_sum_limit

        while (messages := await connection.channel.receive(get_size_limit)) is not None:
            for message in messages:
                self._dispatch_message(connection, message)

    def _dispatch_message(self, connection: Connection, message: UpstreamMessage) -> None:
        if isinstance(message, WorkerMessage):
            for rejection in self._check_identities(connection, message) or self._listener.handle_message(message):
                connection.send_reply(rejection)
        elif isinstance(message, ReferenceHeld):
            if len(connection.reference_digests) < 2 * self._references.capacity:
                connection.reference_digests.add(message.digest)
            self._end_fallback_transfer(connection)
        elif isinstance(message, ReferenceMissing):
            connection.reference_digests.discard(message.digest)
            digests = self._references.requested_digests
            self._send_requests(connection, [slot for slot in self._slots if digests.get(slot) == message.digest])
        elif isinstance(message, VectorsMissing):
            for digest in self._vectors.keys() & message.digests:
                connection.channel.send(self._vectors[digest], (VectorBlob, digest), keeps_position=True)
        elif isinstance(message, Subscribe | Unsubscribe):
            self._change_subscription(connection, message)
        elif isinstance(message, PathProbe):
            if message.worker in connection.authorized_workers and not (
                self._upstream and self._upstream.send_path_message(message)
            ):
                connection.send_path_message(message)
        elif not connection.is_relay:
            raise FrameError(RejectionReason.UNAUTHORIZED, f"only a relay may send {type(message).__name__}")
        elif isinstance(message, WorkerLeft):
            self._registry.remove_worker(connection, message.worker)
        elif isinstance(message, WorkerLiveness):
            if connection in self._registry.get_connections(message.worker):
                connection.record_liveness(message)
                if not message.is_silent:
                    self.on_transfer([message.worker])
        elif isinstance(message, PathStalled):
            self._registry.announce_worker_stall(message.worker, connection)
        else:
            self._admit_relayed_worker(connection, message)

    def _change_subscription(self, connection: Connection, message: Subscribe | Unsubscribe) -> None:
        connection.is_subscribed = isinstance(message, Subscribe)
        if self._upstream and connection in self._registry.get_connections(connection.client):
            self._upstream.announce_worker(connection.client)
        if isinstance(message, Subscribe):
            connection.reference_digests = set(message.reference_digests)
            connection.channel.send(self._encode_remaining_slots(), AssignmentCleared)
            self._send_state(connection)

    def _admit_relayed_worker(self, connection: Connection, join: WorkerJoined) -> None:
        identity = _identify_worker(self._verifier.verify_token(join.token), join)
        if identity is None:
            self._record_unauthorized(f"relay {connection.client!r} presented an invalid or revoked worker token")
        elif self._registry.add_worker(connection, identity, join) and connection.is_subscribed and not join.is_standby:
            self._send_allocations(connection, identity.name, self._slots)

    def _check_identities(self, connection: Connection, message: WorkerMessage) -> list[Rejection]:
        """Return the rejections of a message that names a worker for which the connection cannot speak."""
        tag = message.tag if isinstance(message, Submission) else None
        workers = list_senders(message)
        if not connection.is_relay and len(workers) != 1:
            raise FrameError(RejectionReason.MALFORMED, f"expected 1 contribution from a worker, got {len(workers)}")
        if tag is not None:
            for worker in workers:
                self._registry.record_route(worker, connection)
        rejections = [
            Rejection(reason=RejectionReason.UNAUTHORIZED, worker=worker, tag=tag)
            for worker in workers
            if worker not in connection.authorized_workers
        ]
        if rejections:
            self._record_unauthorized(f"{connection.client!r} named another worker", len(rejections))
            if isinstance(message, Submission) and len(rejections) < len(workers):
                rejections += self._handle_authorized_part(connection, message)
        return rejections

    def _handle_authorized_part(self, connection: Connection, submission: Submission) -> Iterable[Rejection]:
        """Pass on the authorized contributions, unless a sum ties them to the others."""
        authorized = [item for item in submission.contributions if item.worker in connection.authorized_workers]
        if not submission.is_atomic:
            pairs = zip(submission.contributions, submission.parts, strict=True)
            parts = [part for item, part in pairs if item.worker in connection.authorized_workers]
            submission = msgspec.structs.replace(submission, contributions=authorized, parts=parts)
            return self._listener.handle_message(submission)
        return [reject_contribution(item, submission.tag, RejectionReason.OVERLAPPING_SUM) for item in authorized]
