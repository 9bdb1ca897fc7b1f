"""The server side of worker and relay connections. Every replica and every relay mounts one hub."""

import logging
import time
from collections import Counter
from collections.abc import Iterable
from typing import Protocol

import msgspec
from aiohttp import web

from detnewton.formats.codec import encode_value
from detnewton.nodes.transport.channel import MAX_FRAME_BYTES, Channel, FrameError, Heartbeat
from detnewton.nodes.transport.frames import (
    CONNECT_PATH,
    MAX_SITE_LENGTH,
    AssignmentCleared,
    Preload,
    Reference,
    ReferenceHeld,
    ReferenceMissing,
    RequestCleared,
    UpstreamMessage,
    WorkerJoined,
    WorkerLeft,
    WorkerMessage,
    compute_upstream_limit,
)
from detnewton.nodes.transport.registry import ConnectedWorker, Connection, Registry
from detnewton.retrain.messages import (
    Assignment,
    Rejection,
    RejectionReason,
    RoundRequest,
    Submission,
    reject_contribution,
)
from detnewton.security.http import build_unauthorized_error, get_bearer_token
from detnewton.security.tokens import Claims, RelayClaims, TokenVerifier, WorkerClaims

logger = logging.getLogger(__name__)

_WARNING_INTERVAL_SECONDS = 5.0


class HubListener(Protocol):
    """Called on the event loop; the methods must not block."""

    def handle_connect(self, worker: ConnectedWorker) -> None:
        """The worker's first connection opened, directly or through a relay."""

    def handle_disconnect(self, worker: ConnectedWorker) -> None:
        """The worker's last connection closed."""

    def handle_message(self, message: WorkerMessage) -> Iterable[Rejection]:
        """Handle a message whose shards and workers match the sender's credentials. Rejections go to the sender."""


class Hub:
    """Distributes the current assignment and request, also to later connections. No method blocks."""

    def __init__(
        self,
        verifier: TokenVerifier,
        listener: HubListener,
        *,
        accepts_relays: bool = True,
        heartbeat: Heartbeat | None = None,
    ) -> None:
        self.refusal_counts: Counter[RejectionReason] = Counter()
        """Refusals by the hub itself: UNAUTHORIZED, OVERSIZED and MALFORMED."""
        self._verifier = verifier
        self._listener = listener
        self._accepts_relays = accepts_relays
        self._heartbeat = heartbeat or Heartbeat()
        self._registry = Registry(listener.handle_connect, listener.handle_disconnect)
        self._preload: bytes | None = None
        self._assignment: bytes | None = None
        self._request: bytes | None = None
        self._reference: tuple[str, bytes] | None = None
        self._request_needs_reference = False
        self._largest_dimension = 0
        self._next_warning_time = 0.0

    def add_routes(self, application: web.Application) -> None:
        """Serve connections on `application`, and close them when it shuts down."""

        async def close_on_shutdown(_application: web.Application) -> None:
            self.close_connections()

        application.router.add_get(CONNECT_PATH, self._handle_upgrade, allow_head=False)
        application.on_shutdown.append(close_on_shutdown)

    def close_connections(self) -> None:
        for connection in self._registry.connections:
            connection.channel.abort()

    def get_workers(self) -> list[ConnectedWorker]:
        return self._registry.get_workers()

    def get_worker_token(self, worker: ConnectedWorker) -> str:
        """Return the token of a directly connected worker, for a relay to present upstream."""
        return self._registry.get_connections(worker.shard, worker.worker)[-1].token

    def get_byte_counts(self) -> tuple[int, int]:
        """Return the message bytes sent and received since the hub was created."""
        return self._registry.get_byte_counts()

    def set_preload(self, preload: Preload | None) -> None:
        """Ask idle workers to load a snapshot. The next assignment cancels the hint."""
        self._preload = None if preload is None else encode_value(preload)
        if self._preload is not None:
            self._broadcast_message(self._preload, Preload)

    def set_assignment(self, assignment: Assignment | None) -> None:
        """Replace or clear the assignment, and clear the request. Every worker announces itself again."""
        self._assignment = None if assignment is None else encode_value(assignment)
        self._request = None
        self._preload = None if assignment else self._preload
        data = self._assignment or encode_value(AssignmentCleared())
        for connection in self._registry.connections:
            connection.channel.discard(RoundRequest)
            connection.channel.send(data, Assignment)

    def set_request(self, request: RoundRequest | None, reference_blob: bytes | None = None) -> None:
        """Replace or clear the request. `reference_blob` is the one it names, and goes only to clients that lack it."""
        if request is None:
            self._request = None
            self._broadcast_message(encode_value(RequestCleared()), RoundRequest)
            return
        digest = request.reference_digest
        if digest is not None and (self._reference is None or self._reference[0] != digest):
            if reference_blob is None:
                raise ValueError(f"reference_blob is required for reference_digest {digest}")
            self._reference = (digest, encode_value(Reference(reference_blob)))
        self._request = encode_value(request)
        self._request_needs_reference = digest is not None
        self._largest_dimension = max(self._largest_dimension, request.dimension)
        for connection in self._registry.connections:
            self._send_request(connection)

    def send_rejection(self, rejection: Rejection) -> None:
        """Deliver a rejection that was not returned by `handle_message` to the worker that it names."""
        for connection in self._registry.get_connections(rejection.shard, rejection.worker):
            connection.send_rejection(rejection)

    def _broadcast_message(self, data: bytes, key: type) -> None:
        for connection in self._registry.connections:
            connection.channel.send(data, key)

    def _send_request(self, connection: Connection) -> None:
        if self._request is None:
            return
        if self._request_needs_reference and self._reference and connection.reference_digest != self._reference[0]:
            connection.reference_digest, data = self._reference
            connection.channel.send(data, Reference)
        connection.channel.send(self._request, RoundRequest)

    def _authenticate_request(self, request: web.Request) -> Claims:
        claims = self._verifier.verify_token(get_bearer_token(request))
        if claims is None or (isinstance(claims, RelayClaims) and not self._accepts_relays):
            self._record_unauthorized(f"the token sent from {request.remote} is missing, invalid or revoked")
            raise build_unauthorized_error()
        return claims

    def _record_unauthorized(self, cause: str, count: int = 1) -> None:
        """Count every refusal, but limit the log's rate: a client with a wrong token retries for ever."""
        self.refusal_counts[RejectionReason.UNAUTHORIZED] += count
        if time.monotonic() >= self._next_warning_time:
            self._next_warning_time = time.monotonic() + _WARNING_INTERVAL_SECONDS
            logger.warning("refused as unauthorized: %s", cause)

    async def _handle_upgrade(self, request: web.Request) -> web.StreamResponse:
        claims = self._authenticate_request(request)
        websocket = web.WebSocketResponse(autoping=False, compress=False, max_msg_size=MAX_FRAME_BYTES)
        try:
            await websocket.prepare(request)
        except ConnectionError:
            return web.Response()
        if request.transport is None:
            return websocket
        connection = Connection(
            Channel(websocket, request.transport, UpstreamMessage, self._heartbeat),
            token=get_bearer_token(request),
            relay=claims.name if isinstance(claims, RelayClaims) else None,
            reference_digest=request.query.get("reference"),
        )
        try:
            self._registry.add_connection(connection)
            if isinstance(claims, WorkerClaims):
                self._registry.add_worker(connection, claims, request.query.get("site", "")[:MAX_SITE_LENGTH])
            await self._serve_connection(connection)
        except FrameError as error:
            logger.warning("closing the connection of %r: %s", claims.name, error)
            self.refusal_counts[error.reason] += 1
            shard, worker = (claims.shard, claims.worker) if isinstance(claims, WorkerClaims) else ("", "")
            rejection = Rejection(reason=error.reason, shard=shard, worker=worker, detail=str(error))
            await connection.channel.close_with(encode_value(rejection))
        finally:
            connection.channel.abort()
            self._registry.remove_connection(connection)
        return websocket

    async def _serve_connection(self, connection: Connection) -> None:
        if self._assignment is not None:
            connection.channel.send(self._assignment, Assignment)
            self._send_request(connection)
        if self._preload is not None:
            connection.channel.send(self._preload, Preload)

        def get_size_limit() -> int:
            return compute_upstream_limit(self._largest_dimension, len(connection.authorized_workers))

        while (messages := await connection.channel.receive(get_size_limit)) is not None:
            for message in messages:
                self._dispatch_message(connection, message)

    def _dispatch_message(self, connection: Connection, message: UpstreamMessage) -> None:
        if isinstance(message, WorkerMessage):
            for rejection in self._check_identities(connection, message) or self._listener.handle_message(message):
                connection.send_rejection(rejection)
        elif isinstance(message, ReferenceHeld):
            connection.reference_digest = message.digest
        elif isinstance(message, ReferenceMissing):
            connection.reference_digest = None
            self._send_request(connection)
        elif connection.relay is None:
            raise FrameError(RejectionReason.UNAUTHORIZED, f"only a relay may send {type(message).__name__}")
        elif isinstance(message, WorkerLeft):
            self._registry.remove_worker(connection, message.shard, message.worker)
        else:
            self._admit_relayed_worker(connection, message)

    def _admit_relayed_worker(self, connection: Connection, message: WorkerJoined) -> None:
        claims = self._verifier.verify_token(message.token)
        if isinstance(claims, WorkerClaims):
            self._registry.add_worker(connection, claims, message.site[:MAX_SITE_LENGTH])
        else:
            self._record_unauthorized(f"relay {connection.relay!r} presented an invalid or revoked worker token")

    def _check_identities(self, connection: Connection, message: WorkerMessage) -> list[Rejection]:
        """Return the rejections of a message that names a worker for which the connection cannot speak."""
        tag = message.tag if isinstance(message, Submission) else None
        senders = message.contributions if isinstance(message, Submission) else [message]
        if connection.relay is None and len(senders) != 1:
            raise FrameError(RejectionReason.MALFORMED, f"expected 1 contribution from a worker, got {len(senders)}")
        authorized = [sender for sender in senders if (sender.shard, sender.worker) in connection.authorized_workers]
        if len(authorized) == len(senders):
            return []
        sender_name = connection.relay or min(connection.authorized_workers)[1]
        self._record_unauthorized(f"{sender_name!r} named another worker or shard", len(senders) - len(authorized))
        rejections = [
            Rejection(reason=RejectionReason.UNAUTHORIZED, shard=sender.shard, worker=sender.worker, tag=tag)
            for sender in senders
            if (sender.shard, sender.worker) not in connection.authorized_workers
        ]
        if isinstance(message, Submission) and authorized:
            rejections += self._handle_authorized_part(connection, message)
        return rejections

    def _handle_authorized_part(self, connection: Connection, submission: Submission) -> Iterable[Rejection]:
        """Pass on the authorized contributions, unless a Hessian sum ties them to the others."""
        authorized = [
            item for item in submission.contributions if (item.shard, item.worker) in connection.authorized_workers
        ]
        if submission.hessian is None:
            return self._listener.handle_message(msgspec.structs.replace(submission, contributions=authorized))
        return [reject_contribution(item, submission.tag, RejectionReason.OVERLAPPING_SUM) for item in authorized]
