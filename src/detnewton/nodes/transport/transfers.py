"""The payloads of one control connection, in both directions, and the data connections that carry their chunks.

The client dials every data connection. A receiver requests all missing chunks of a payload at once, on the control
connection, and the sender spreads them over the data connections. When one of those closes or stalls, neither end knows
which chunks were lost. So both start a new *generation*: they close all data connections, and request again what they
lack. Within a generation no chunk is requested twice.
"""

import asyncio
import contextlib
import logging
import socket
import sys
import time
from collections.abc import Callable

import msgspec
import numpy as np
from aiohttp import ClientWebSocketResponse, WSMsgType, web

from detnewton.concurrency.notification import ChangeNotifier
from detnewton.concurrency.tasks import run_until_first_exit
from detnewton.formats.codec import decode_value, encode_value
from detnewton.nodes.transport.arrivals import observe_arrivals
from detnewton.nodes.transport.puller import ObservedPull
from detnewton.transfer.payloads import CHUNK_BYTES, Payload, PayloadId, decode_chunk_bitmap
from detnewton.transfer.receiver import Pull
from detnewton.transfer.sender import ChunkQueue

logger = logging.getLogger(__name__)

WebSocket = web.WebSocketResponse | ClientWebSocketResponse

MAX_CHUNK_FRAME_BYTES = CHUNK_BYTES + 1024
MAX_DATA_CONNECTION_COUNT = 8
STANDING_CREDIT_BYTES = 4 << 20
"""A sender may push this many bytes without a request, so that a dense round's Hessian costs no further round trip."""
_BYTES_PER_CONNECTION = 2 << 20
"""About what one connection carries in a round trip."""
_KEEPALIVE_IDLE_SECONDS = 10


class PayloadOffer(msgspec.Struct, frozen=True, array_like=True):
    id: PayloadId
    push_generation: int | None = None
    """If set, the chunks follow without a request, in this generation."""


class PayloadChunk(msgspec.Struct, frozen=True, array_like=True):
    """The only message of a data connection."""

    payload_id: PayloadId
    index: int
    is_pushed: bool
    data: memoryview


class ChunksRequested(msgspec.Struct, frozen=True, tag=True):
    payload_id: PayloadId
    generation: int
    bitmap: bytes


class PullEnded(msgspec.Struct, frozen=True, tag=True):
    """The receiver needs no more chunks of the payload for now. This returns any standing credit."""

    payload_id: PayloadId
    is_complete: bool


class PayloadWithdrawn(msgspec.Struct, frozen=True, tag=True):
    """The sender no longer has the payload."""

    payload_id: PayloadId


class ChunksDelayed(msgspec.Struct, frozen=True, tag=True):
    """From a relay, repeatedly: it has yet to receive the requested chunks itself, and its own pull advances."""


class GenerationStarted(msgspec.Struct, frozen=True, tag=True):
    generation: int


TransferMessage = ChunksRequested | PullEnded | PayloadWithdrawn | ChunksDelayed | GenerationStarted


class Transfers:
    """The `Peer` of this node's pulls over one control connection, and the sender for the other end's."""

    def __init__(self, send_message: Callable[[TransferMessage], None]) -> None:
        self.find_payload: Callable[[PayloadId], Payload | None] = lambda _payload_id: None
        """Finds a requested payload that was not offered on this connection."""
        self.on_pull_ended: Callable[[PullEnded, float], None] = lambda _message, _seconds: None
        """Called with the seconds since the other end first requested the payload."""
        self.on_activity: Callable[[bool], None] = lambda _is_arrival: None
        """Called whenever bytes arrive on a data connection, or a chunk has been written to one."""
        self.is_open = True
        self.arrived_byte_count = 0
        self.contact_count = 0
        """The control connection increments it whenever bytes arrive there."""
        self.sent_byte_count = 0
        self.received_byte_count = 0
        """`sent_byte_count` and `received_byte_count` are those of whole chunks."""
        self.generation = 0
        self.required_connection_count = 0
        """How many data connections the transfers of this generation can use."""
        self.requirement_changes = ChangeNotifier()
        self.request_times: dict[PayloadId, float] = {}
        """When each payload that the other end is pulling was first requested or pushed."""
        self._send_message = send_message
        self._transports: set[asyncio.Transport] = set()
        self._has_chunks = asyncio.Event()
        self._queue = ChunkQueue(self._has_chunks.set)
        self._offered_payloads: dict[PayloadId, Payload] = {}
        self._pushed_ids: set[PayloadId] = set()
        """The payloads that hold standing credit."""
        self._pulls: dict[PayloadId, ObservedPull] = {}
        self._early_chunks: dict[PayloadId, dict[int, PayloadChunk]] = {}
        """Pushed chunks that have overtaken their offer, by payload and index."""

    def close(self) -> None:
        self.is_open = False
        self._close_connections()
        self._offered_payloads.clear()

    def require_connections(self, byte_count: int) -> None:
        count = min(1 + byte_count // _BYTES_PER_CONNECTION, MAX_DATA_CONNECTION_COUNT)
        if count > self.required_connection_count:
            self.required_connection_count = count
            self.requirement_changes.notify_waiters()

    def handle_message(self, message: TransferMessage) -> None:
        match message:
            case ChunksRequested():
                self._handle_request(message)
            case PullEnded():
                self._end_sending(message.payload_id)
                now = time.monotonic()
                self.on_pull_ended(message, now - self.request_times.pop(message.payload_id, now))
            case PayloadWithdrawn():
                if pull := self._pulls.get(message.payload_id):
                    pull.puller.fail_pull(pull)
            case ChunksDelayed():
                self.arrived_byte_count += 1
            case GenerationStarted():
                self._start_generation(message.generation)

    # The sending side.

    def offer_payload(self, payload: Payload, *, may_push: bool) -> PayloadOffer:
        """Serve `payload` until `withdraw_payload`. The caller sends the result on the control connection."""
        self._offered_payloads[payload.id] = payload
        return self.push_payload(payload) if may_push else PayloadOffer(payload.id)

    def push_payload(self, payload: Payload) -> PayloadOffer:
        """Start sending `payload` if the standing credit covers it."""
        if payload.id.byte_count + sum(item.byte_count for item in self._pushed_ids) > STANDING_CREDIT_BYTES:
            return PayloadOffer(payload.id)
        self._pushed_ids.add(payload.id)
        self.request_times.setdefault(payload.id, time.monotonic())
        self._queue.add_request(payload, np.ones(payload.id.chunk_count, bool))
        self.require_connections(payload.id.byte_count)
        return PayloadOffer(payload.id, self.generation)

    def forget_payload(self, payload_id: PayloadId) -> None:
        """Stop serving an offered payload whose pull has ended."""
        self._offered_payloads.pop(payload_id, None)

    def withdraw_payload(self, payload_id: PayloadId) -> None:
        if self._offered_payloads.pop(payload_id, None) is not None:
            if self.request_times.pop(payload_id, None) is not None:
                self._send_message(PayloadWithdrawn(payload_id))
            self._end_sending(payload_id)

    def announce_delayed_chunks(self) -> None:
        if self._queue.has_unavailable_chunks():
            self._send_message(ChunksDelayed())

    def _handle_request(self, request: ChunksRequested) -> None:
        payload_id = request.payload_id
        self._start_generation(request.generation)
        if request.generation < self.generation:  # The other end asks again when it learns of the new generation.
            return
        payload = self._offered_payloads.get(payload_id) or self.find_payload(payload_id)
        if payload is None or payload.id != payload_id:
            self._send_message(PayloadWithdrawn(payload_id))
            return
        self.request_times.setdefault(payload_id, time.monotonic())
        self._queue.add_request(payload, decode_chunk_bitmap(request.bitmap, payload_id))
        self.require_connections(payload_id.byte_count)

    def _end_sending(self, payload_id: PayloadId) -> None:
        self._queue.remove_request(payload_id)
        self._pushed_ids.discard(payload_id)

    async def _send_chunks(self, websocket: WebSocket, generation: int) -> None:
        """A connection of an earlier generation must take no chunk, because nobody would request that again."""
        with contextlib.suppress(OSError, RuntimeError):  # uvloop raises RuntimeError for a closed transport.
            while generation == self.generation:
                if (item := self._queue.take_chunk()) is None:
                    self._has_chunks.clear()
                    await self._has_chunks.wait()
                    continue
                payload, index = item
                frame = encode_value(
                    PayloadChunk(payload.id, index, payload.id in self._pushed_ids, payload.read_chunk(index))
                )
                del item, payload  # An idle connection must not keep a payload in memory.
                self.sent_byte_count += len(frame)
                await websocket.send_bytes(frame)
                self.on_activity(False)
                await asyncio.sleep(0)  # A peer that reads fast must not block the event loop.

    # The receiving side.

    def request_chunks(self, pull: Pull) -> None:
        assert isinstance(pull, ObservedPull)
        payload = pull.payload
        self._pulls[payload.id] = pull
        self.require_connections(payload.id.byte_count)
        is_pushed, pull.push_generation = pull.push_generation == self.generation, None
        if is_pushed:
            for chunk in self._early_chunks.pop(payload.id, {}).values():
                with contextlib.suppress(ValueError):  # The pull stalls, and requests the chunk.
                    payload.write_chunk(chunk.index, chunk.data)
        else:
            self._send_message(ChunksRequested(payload.id, self.generation, payload.encode_missing_chunks()))

    def end_pull(self, pull: Pull) -> None:
        if self._pulls.get(pull.payload.id) is pull:
            del self._pulls[pull.payload.id]
            self._send_message(PullEnded(pull.payload.id, not pull.payload.missing_count))

    def decline_offer(self, offer: PayloadOffer) -> None:
        """Stop a push that no pull will receive."""
        if offer.push_generation is not None and offer.id not in self._pulls:
            self._early_chunks.pop(offer.id, None)
            self._send_message(PullEnded(offer.id, False))

    async def _receive_chunks(self, websocket: WebSocket) -> None:
        while (frame := await websocket.receive()).type is WSMsgType.BINARY:
            self.received_byte_count += len(frame.data)
            try:
                self._store_chunk(decode_value(frame.data, PayloadChunk))
            except (msgspec.DecodeError, ValueError, MemoryError) as error:
                logger.warning("closing a data connection: cannot store a chunk: %.200s", error)
                return

    def _store_chunk(self, chunk: PayloadChunk) -> None:
        if pull := self._pulls.get(chunk.payload_id):
            pull.payload.write_chunk(chunk.index, chunk.data)
            pull.puller.complete_if_received(pull)
        elif chunk.is_pushed and 0 < chunk.payload_id.byte_count <= STANDING_CREDIT_BYTES:
            if not 0 <= chunk.index < chunk.payload_id.chunk_count:
                raise ValueError(f"{chunk.payload_id} has no chunk {chunk.index}")
            self._early_chunks.setdefault(chunk.payload_id, {})[chunk.index] = chunk
            # The chunks of a push that was declined while they were in flight are the oldest.
            while sum(item.byte_count for item in self._early_chunks) > STANDING_CREDIT_BYTES:
                del self._early_chunks[next(iter(self._early_chunks))]

    # The data connections.

    async def serve_connection(self, websocket: WebSocket, transport: asyncio.Transport, generation: int) -> None:
        """Carry chunks over a new data connection until it closes. `generation` is the one in its handshake."""
        self._start_generation(generation)
        if not self.is_open or generation < self.generation or len(self._transports) == MAX_DATA_CONNECTION_COUNT:
            transport.abort()
            return
        self._transports.add(transport)
        try:
            observe_arrivals(transport, self._record_arrival)
            _configure_socket(transport)
            await run_until_first_exit(self._send_chunks(websocket, generation), self._receive_chunks(websocket))
        finally:
            if generation == self.generation:
                self.reset_connections()

    def reset_connections(self) -> None:
        self._start_generation(self.generation + 1)

    def _start_generation(self, generation: int) -> None:
        if generation > self.generation and self.is_open:
            self.generation = generation
            self._close_connections()
            self._send_message(GenerationStarted(generation))
            for pull in self._pulls.values():
                self.request_chunks(pull)

    def _close_connections(self) -> None:
        for transport in self._transports:
            transport.abort()
        self._transports.clear()
        self._queue.clear_requests()
        self._pushed_ids.clear()
        self._early_chunks.clear()
        self.required_connection_count = 0

    def _record_arrival(self, byte_count: int) -> None:
        self.arrived_byte_count += byte_count
        self.on_activity(True)


def _configure_socket(transport: asyncio.Transport) -> None:
    """Chunks wait in the `ChunkQueue`, where any connection can take them, and not in one socket's buffer."""
    if sys.platform == "linux" and not transport.is_closing():
        tcp_socket = transport.get_extra_info("socket")
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 2 * CHUNK_BYTES)
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_IDLE_SECONDS)
