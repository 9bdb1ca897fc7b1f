"""The server side of worker and relay connections. Every replica and every relay mounts one hub."""

import contextlib
import logging
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass, field
from typing import Protocol

import msgspec
from aiohttp import web

from detnewton.formats.codec import encode_value
from detnewton.nodes.transport.answers import AnswerIntake, DeliveryPolicy
from detnewton.nodes.transport.channel import MAX_FRAME_BYTES, FrameError, Heartbeat, MessageChannel, check_payload_size
from detnewton.nodes.transport.deliveries import DeliveryTracker
from detnewton.nodes.transport.download_times import DownloadTimes
from detnewton.nodes.transport.frames import (
    AGE_PARAMETER,
    CONNECTION_ID_HEADER,
    CONTROL_PARAMETER,
    GENERATION_PARAMETER,
    MAX_ID_SUM_BYTES,
    WORKER_COUNT_HEADER,
    AnswerOffered,
    AssignmentCleared,
    DownloadAdvancing,
    EpochStarted,
    PathMessage,
    PathProbe,
    PathSlow,
    PathStalled,
    Preload,
    PullProposed,
    ReferenceOffered,
    ReplicaUrls,
    RequestCleared,
    Subscribe,
    Unsubscribe,
    UpstreamMessage,
    UpstreamStalled,
    WorkerJoined,
    WorkerLeft,
    WorkerLiveness,
    WorkerReplaced,
    compute_upstream_limit,
    needs_reference,
)
from detnewton.nodes.transport.negotiation import CONNECT_ROUTE, PROTOCOL_VERSION
from detnewton.nodes.transport.puller import Puller
from detnewton.nodes.transport.references import ReferenceCache
from detnewton.nodes.transport.registry import ConnectedWorker, Connection, Registry
from detnewton.nodes.transport.transfers import MAX_CHUNK_FRAME_BYTES, PayloadOffer, Transfers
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
    TransferStatus,
    WorkerIdentity,
    WorkerMessage,
    list_senders,
    reject_contribution,
)
from detnewton.training.scheduler.messages import Allocation
from detnewton.transfer.payloads import Payload, PayloadId

logger = logging.getLogger(__name__)

_WARNING_INTERVAL_SECONDS = 5.0
_MAX_GENERATION_DIGITS = 12


class HubListener(Protocol):
    """Called on the event loop; the methods must not block."""

    def handle_connect(self, worker: ConnectedWorker) -> None:
        """The worker's first connection opened, directly or through a relay."""

    def handle_disconnect(self, worker: ConnectedWorker) -> None:
        """The worker's last connection closed."""

    def handle_message(self, message: WorkerMessage) -> Iterable[Rejection]:
        """Handle a message whose workers match the sender's credentials. Rejections go to the sender."""


class RelayUpstream(DeliveryPolicy, Protocol):
    """What the hub of a relay needs from the relay's uplink."""

    def announce_worker(self, worker: str) -> None:
        """Send `get_join_message(worker)` to the replicas."""

    def report_liveness(self, message: WorkerLiveness) -> None:
        """Send `message` to the replicas."""

    def send_path_message(self, message: PathMessage) -> bool:
        """Return False if no leader is being followed."""

    def find_payload(self, payload_id: PayloadId) -> Payload | None:
        """Return a vector or a reference that the relay has, or is pulling."""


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
    has_id_task: bool = False
    vectors: dict[str, bytes] = field(default_factory=dict)
    """By digest: those of the request. A relay's uplink holds them instead."""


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
        """Refusals by the hub itself: UNAUTHORIZED, OVERSIZED, MALFORMED, DUPLICATE_WORKER and late offers."""
        self.on_transfer: Callable[[list[str]], None] = lambda _workers: None
        """Called repeatedly with the workers that wait for a vector, a reference or a long message that advances."""
        self.on_transfer_status: Callable[[TransferStatus], None] = lambda _status: None
        """Called repeatedly while parts are in transit to this replica, and once more afterwards."""
        self.on_id_rounds: Callable[[bool], None] = lambda _is_running: None
        """Called at each request and each end of an assignment, with whether any slot runs an id model's rounds."""
        self._verifier = verifier
        self._listener = listener
        self._upstream = upstream
        self._heartbeat = heartbeat or Heartbeat()
        self._registry = Registry(listener.handle_connect, listener.handle_disconnect, self._record_conflict)
        self._puller = Puller()
        self._puller.on_check = self._report_long_messages
        self.answers = AnswerIntake(self._puller, self._registry.get_site, self._dispatch_message)
        self._deliveries = DeliveryTracker(self.answers, self._puller, lambda status: self.on_transfer_status(status))
        self._deliveries.on_rejection = lambda reason: self.refusal_counts.update([reason])
        self._download_times = DownloadTimes()
        self._control_connections: dict[str, tuple[str, Transfers]] = {}
        """By `CONNECTION_ID_HEADER`: the token and the transfers of each."""
        self._replica_urls: bytes | None = None
        self._preload: bytes | None = None
        self._slots: dict[str, _Slot] = defaultdict(_Slot)
        self._epoch: int | None = None
        self._references = ReferenceCache()
        self._unsynchronized_workers: set[str] = set()
        """On a relay: new subscribers, whose request is withheld until the leader has sent their allocation."""
        self._largest_dimension = self._id_sum_limit = 0
        self._next_warning_times: dict[RejectionReason, float] = {}

    def add_routes(self, application: web.Application) -> None:
        """Serve connections on `application`, and close them when it shuts down."""

        async def close_on_shutdown(_application: web.Application) -> None:
            self.close_connections()

        application.router.add_get(CONNECT_ROUTE, self._handle_upgrade, allow_head=False)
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
        previous = self._slots.pop(slot, _Slot())
        if not self._slots:
            self._unsynchronized_workers.clear()
        self._references.set_requested_digest(None, slot)
        if assignment:
            self._slots[slot].assignment = data = encode_value(assignment)
            self._preload = None
        else:
            data = self._encode_remaining_slots()
        if data != previous.assignment:  # A relay repeats its assignment after a change of path.
            self.answers.set_round(slot, None)
            self._report_id_rounds()
        for connection in self._registry.get_subscribers():
            connection.channel.discard((RoundRequest, slot))
            for worker in connection.authorized_workers:
                connection.channel.discard((Allocation, slot, worker))
            connection.channel.send(data, (Assignment, slot))
        if assignment is not None and assignment.epoch != self._epoch:
            self._epoch = assignment.epoch
            self._puller.receiver.suspicion_factor = assignment.suspicion_factor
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
        """Replace the request of its slot, or clear that of `slot`. Clients pull the vectors and blob they lack.

        The blob of a starting round may instead be given later, to `set_reference`.
        """
        slot = request.slot if request else slot
        state = self._slots[slot]
        self._references.set_requested_digest(request.reference_digest if request else None, slot)
        self.answers.set_round(slot, request.tag if request else None)
        if request is None:
            state.request, state.vectors = None, {}
            self._broadcast_message(encode_value(RequestCleared(slot)), (RoundRequest, slot))
            return
        if self._upstream is None:
            request = self._store_payloads(state, request, reference_blob)
        state.request, state.has_id_task = encode_value(request), bool(request.id_task)
        self._report_id_rounds()
        if request.id_task:
            self._id_sum_limit = MAX_ID_SUM_BYTES
        self._largest_dimension = max(self._largest_dimension, request.dimension)
        for connection in self._registry.get_subscribers():
            connection.channel.cancel_long_message((RoundRequest, slot))
            self._send_requests(connection, [slot])

    def is_sending_vectors(self, slot: str) -> bool:
        """Return whether a client is pulling a vector of the slot's request."""
        vectors = self._slots[slot].vectors if slot in self._slots else {}
        transfers = (connection.channel.transfers for connection in self._registry.connections)
        return any(payload_id.digest in vectors for item in transfers for payload_id in item.request_times)

    def set_reference(self, digest: str, blob: bytes) -> None:
        """Offer a blob to the clients, and to those that connect while there is no assignment."""
        self._references.add_blob(digest, blob)
        for connection in self._registry.get_subscribers():
            self._offer_reference(connection, digest, may_push=False)

    def clear_references(self) -> None:
        """Call it when a term ends, so that a follower distributes no outdated blobs."""
        self._references.clear()

    def send_acknowledgement(self, acknowledgement: Acknowledgement) -> None:
        """Deliver `acknowledgement` to the worker that it names, over the path of that worker's latest submission."""
        self.answers.record_reply(acknowledgement)
        self._registry.send_reply(acknowledgement)

    def send_rejection(self, rejection: Rejection) -> None:
        """Deliver a rejection that was not returned by `handle_message`, like an acknowledgement."""
        self.answers.record_reply(rejection)
        self._registry.send_reply(rejection)

    def send_listing_request(self, request: ListingRequest) -> None:
        """Deliver `request` once, like an acknowledgement."""
        self._registry.send_reply(request)

    def announce_upstream_stall(self) -> None:
        for connection in self._registry.connections:
            connection.channel.send(encode_value(UpstreamStalled()), UpstreamStalled)

    def announce_slow_upstream(self) -> None:
        for connection in self._registry.connections:
            connection.channel.send(encode_value(PathSlow()), PathSlow)

    def announce_delayed_chunks(self) -> None:
        """On a relay: tell the workers that wait for chunks that the relay's own pull advances."""
        for connection in self._registry.connections:
            connection.channel.transfers.announce_delayed_chunks()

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

    def _report_id_rounds(self) -> None:
        self.on_id_rounds(any(state.has_id_task for state in self._slots.values()))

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
                self._offer_reference(connection, digest, may_push=False)

    def _encode_remaining_slots(self) -> bytes:
        return encode_value(AssignmentCleared([slot for slot, state in self._slots.items() if state.assignment]))

    def _send_allocations(self, connection: Connection, worker: str, slots: Iterable[str]) -> None:
        for slot in () if worker in self._unsynchronized_workers else slots:
            if data := self._slots[slot].allocations.get(worker):
                connection.channel.send(data, (Allocation, slot, worker), keeps_position=True)

    def _send_requests(self, connection: Connection, slots: Iterable[str]) -> None:
        for slot in () if connection.client in self._unsynchronized_workers else slots:
            if data := self._slots[slot].request:
                connection.channel.send(data, (RoundRequest, slot))

    def _store_payloads(self, state: _Slot, request: RoundRequest, reference_blob: bytes | None) -> RoundRequest:
        """Return `request` with the sizes of its vectors and its reference, and without their bytes."""
        digest = request.reference_digest
        if digest is not None and digest not in self._references:
            if reference_blob is not None:
                self._references.add_blob(digest, reference_blob)
                # A reference that first appears within a retrain has just been computed, so no client can have it.
                for connection in self._registry.get_subscribers() if state.request else ():
                    self._offer_reference(connection, digest, may_push=True)
            elif needs_reference(request):
                raise ValueError(f"reference_blob is required for reference_digest {digest}")
        state.vectors = request.vectors
        sizes = {name: len(blob) for name, blob in request.vectors.items()}
        if digest is not None and digest in self._references:
            sizes[digest] = len(self._references[digest])
        return msgspec.structs.replace(request.strip_vectors(), payload_sizes=sizes)

    def _offer_reference(self, connection: Connection, digest: str, *, may_push: bool) -> None:
        payload = Payload.from_blob(digest, self._references[digest])
        offer = connection.channel.transfers.push_payload(payload) if may_push else PayloadOffer(payload.id)
        connection.channel.send(encode_value(ReferenceOffered(offer)), (ReferenceOffered, offer))

    def _find_payload(self, payload_id: PayloadId) -> Payload | None:
        for blobs in (self._references, *(state.vectors for state in self._slots.values())):
            if payload_id.digest in blobs:
                return Payload.from_blob(payload_id.digest, blobs[payload_id.digest])
        return self._upstream.find_payload(payload_id) if self._upstream else None

    def _handle_stall(self, connection: Connection) -> None:
        """The client cannot detect the loss of a message that it never received, so it is told over a standby path."""
        if not connection.is_subscribed:
            return
        if connection.is_relay:
            self._registry.announce_relay_stall(connection)
        for worker in connection.authorized_workers:
            self._registry.announce_worker_stall(worker)
            routes = self._registry.get_subscribed_routes(worker)
            if self._upstream and all(route.channel.is_stalled for route in routes):
                self._upstream.send_path_message(PathStalled(worker))

    def _handle_download(self, connection: Connection, message: DownloadAdvancing) -> None:
        """A slow download does not excuse its worker's lateness."""
        site, now = self._registry.get_site(connection), time.monotonic()
        factor, request_times = self._puller.receiver.suspicion_factor, connection.channel.transfers.request_times
        if any(self._download_times.is_slow(key, site, (now - start) / factor) for key, start in request_times.items()):
            connection.channel.send(encode_value(PathSlow()), PathSlow)
        elif message.is_blocking:
            self._report_blocked_workers(connection)

    def _report_long_messages(self) -> None:
        for connection in self._registry.connections:
            if connection.channel.is_receiving_message:
                self._report_blocked_workers(connection)

    def _report_blocked_workers(self, connection: Connection) -> None:
        if self._upstream:
            self._upstream.report_liveness(WorkerLiveness(connection.client, is_silent=False, is_blocked=True))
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

    async def _refuse_release(self, request: web.Request, version: int) -> web.StreamResponse:
        """Send the cause in a rejection, since clients log that but not the body of a failed handshake."""
        if (claims := self._verifier.verify_token(get_bearer_token(request))) is None:
            raise self._refuse_token(request)
        detail = (
            f"{claims.name!r} runs another release: it uses protocol version {version}, and this node uses version "
            f"{PROTOCOL_VERSION}; all nodes must run the same release"
        )
        self._record_refusal(RejectionReason.MALFORMED, detail)
        websocket = web.WebSocketResponse(compress=False, max_msg_size=MAX_FRAME_BYTES, timeout=1.0)
        with contextlib.suppress(ConnectionError):
            await websocket.prepare(request)
            await websocket.send_bytes(
                encode_value(Rejection(reason=RejectionReason.MALFORMED, worker="", detail=detail))
            )
            await websocket.close()
        return websocket

    async def _serve_data_connection(self, request: web.Request) -> web.StreamResponse:
        """It needs the id of an open control connection, and the same token."""
        generation = request.query.get(GENERATION_PARAMETER, "")
        token, transfers = self._control_connections.get(request.query[CONTROL_PARAMETER], ("", None))
        if transfers is None or not (generation.isdecimal() and len(generation) <= _MAX_GENERATION_DIGITS):
            raise web.HTTPGone()
        if not secrets.compare_digest(token.encode(), get_bearer_token(request).encode(errors="replace")):
            raise self._refuse_token(request)
        websocket = web.WebSocketResponse(autoping=False, compress=False, max_msg_size=MAX_CHUNK_FRAME_BYTES)
        try:
            await websocket.prepare(request)
        except ConnectionError:
            return web.Response()
        if request.transport is not None:
            await transfers.serve_connection(websocket, request.transport, int(generation))
        return websocket

    async def _handle_upgrade(self, request: web.Request) -> web.StreamResponse:
        if (version := int(request.match_info["version"])) != PROTOCOL_VERSION:
            return await self._refuse_release(request, version)
        if CONTROL_PARAMETER in request.query:
            return await self._serve_data_connection(request)
        worker, site, process_id = (request.query.get(key, "") for key in ("worker", "site", "process"))
        age = request.query.get(AGE_PARAMETER, "")
        join = WorkerJoined(
            get_bearer_token(request), worker, site, process_id, float(age) / 1000 if age.isdecimal() else 0.0
        )
        claims = self._verifier.verify_token(join.token)
        identity = _identify_worker(claims, join)
        is_relay = isinstance(claims, RelayClaims) and not worker and self._upstream is None
        if claims is None or not (identity or is_relay):
            raise self._refuse_token(request)
        websocket = web.WebSocketResponse(autoping=False, compress=False, max_msg_size=MAX_FRAME_BYTES)
        websocket.headers[CONNECTION_ID_HEADER] = connection_id = secrets.token_hex(16)
        websocket.headers[WORKER_COUNT_HEADER] = str(self._registry.count_workers())
        try:
            await websocket.prepare(request)
        except ConnectionError:
            return web.Response()
        if request.transport is None:
            return websocket
        connection = Connection(
            MessageChannel(websocket, request.transport, UpstreamMessage, self._heartbeat, self._puller),
            client=identity.name if identity else claims.name,
            is_relay=is_relay,
            is_subscribed="standby" not in request.query,
        )
        connection.channel.on_stall = lambda: self._handle_stall(connection)
        connection.channel.on_liveness = lambda: self._report_liveness(connection.client)
        connection.channel.on_download = lambda payload_id, seconds: self._download_times.add_download(
            payload_id, self._registry.get_site(connection), seconds
        )
        connection.channel.transfers.find_payload = self._find_payload
        self._control_connections[connection_id] = join.token, connection.channel.transfers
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
            del self._control_connections[connection_id]
        return websocket

    async def _serve_connection(self, connection: Connection) -> None:
        if connection.is_subscribed:
            self._send_state(connection)
        self._send_epoch(connection)
        if self._replica_urls is not None:
            connection.channel.send(self._replica_urls, ReplicaUrls)

        def dispatch_messages(messages: list[UpstreamMessage]) -> None:
            for message in messages:
                self._dispatch_message(connection, message)

        await connection.channel.receive_messages(dispatch_messages, lambda: self._compute_size_limit(connection))

    def _compute_size_limit(self, connection: Connection) -> int:
        worker_count = len(connection.authorized_workers)
        return compute_upstream_limit(self._largest_dimension, worker_count) + self._id_sum_limit

    def _dispatch_message(self, connection: Connection, message: UpstreamMessage) -> None:
        if isinstance(message, WorkerMessage):
            for rejection in self._check_identities(connection, message) or self._listener.handle_message(message):
                self.answers.record_reply(rejection)
                connection.send_reply(rejection)
            if isinstance(message, Submission) and not connection.authorized_workers.issuperset(list_senders(message)):
                for key in message.list_part_keys():
                    self.answers.release_part(message.tag, key)
        elif isinstance(message, AnswerOffered):
            self._handle_offer(connection, message)
        elif isinstance(message, DownloadAdvancing):
            self._handle_download(connection, message)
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
                if message.is_blocked:
                    self.on_transfer([message.worker])
        elif isinstance(message, TransferStatus):
            self._deliveries.handle_relay_status(connection, message)
        elif isinstance(message, PullProposed):
            if message.key[0] in connection.authorized_workers:
                self._deliveries.handle_proposal(connection, message)
        elif isinstance(message, PathStalled):
            self._registry.announce_worker_stall(message.worker, connection)
        else:
            self._admit_relayed_worker(connection, message)

    def _handle_offer(self, connection: Connection, message: AnswerOffered) -> None:
        check_payload_size(message.offer.id, self._compute_size_limit(connection))
        if not connection.is_relay and len(message.parts) != 1:
            raise FrameError(RejectionReason.MALFORMED, f"expected 1 part from a worker, got {len(message.parts)}")
        workers = connection.authorized_workers
        if unauthorized_count := sum(part.worker not in workers for part in message.parts):
            self._record_unauthorized(f"{connection.client!r} named another worker", unauthorized_count)
            connection.channel.transfers.decline_offer(message.offer)
            for part in message.parts:
                reason = RejectionReason.OVERLAPPING_SUM if part.worker in workers else RejectionReason.UNAUTHORIZED
                connection.send_reply(part.build_rejection(message.tag, reason))
        else:
            self.answers.add_offer(connection, message, self._upstream or self._deliveries)

    def _change_subscription(self, connection: Connection, message: Subscribe | Unsubscribe) -> None:
        connection.is_subscribed = isinstance(message, Subscribe)
        if self._upstream and connection in self._registry.get_connections(connection.client):
            self._upstream.announce_worker(connection.client)
        if isinstance(message, Subscribe):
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
