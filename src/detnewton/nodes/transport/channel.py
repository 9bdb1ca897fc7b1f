"""One WebSocket connection: a send queue that never blocks its caller, bounded messages, and liveness.

A message is MessagePack: one tagged value, or an array of them. Up to 128 KiB it is one binary frame. A longer
one is a text frame with its length in decimal, followed by binary chunks. The receiver can thus refuse a message
before buffering it. A text frame in place of a chunk cancels the message. A heartbeat is an unsolicited pong frame.
Its payload is the number of message bytes received, so it is also the receipt by which a sender detects a stall.
A transfer is the time during which a chunked message is incomplete or unconfirmed, in either direction.
"""

import asyncio
import math
import mmap
import socket
import sys
import time
from collections import OrderedDict
from collections.abc import Callable, Hashable
from contextlib import ExitStack
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec
from aiohttp import ClientWebSocketResponse, WebSocketError, WSCloseCode, WSMessage, WSMsgType, web

from detnewton.concurrency.tasks import wait_for_event
from detnewton.formats.codec import decode_value, encode_value
from detnewton.nodes.transport.arrivals import observe_arrivals
from detnewton.nodes.transport.negotiation import MIN_PROTOCOL_VERSION, TRANSFER_CONTROL_VERSION
from detnewton.nodes.transport.receive_budget import ReceiveBudget, compute_size_class
from detnewton.nodes.transport.throughput import ThroughputWindow
from detnewton.numerics.tile_memory import create_mapping
from detnewton.training.retrain.messages import RejectionReason

MessageT = TypeVar("MessageT")

_SINGLE_FRAME_BYTES = 128 << 10
MAX_FRAME_BYTES = _SINGLE_FRAME_BYTES + 1024
_CHUNK_BYTES = 16_000
"""Fits in one TLS record."""
_LONG_MESSAGE_BYTES = 4 << 20
"""The chunks of a longer message have `_SINGLE_FRAME_BYTES`, which saves CPU time."""
_MAX_CONTROL_FRAME_BYTES = 131
_MAX_WAITING_RECEIPT_BYTES = 16
"""A receipt that advances by no more is that of a message that waits for the peer's `ReceiveBudget`."""
_CANCELLATION_TEXT = "cancelled"
_BYTES_PER_YIELD = 8 * _CHUNK_BYTES
"""A broadcast to peers that read fast would otherwise block the event loop until it ends."""
_MAX_BATCH_LENGTH = 128
_MAX_LENGTH_DIGITS = 12
_UNREACHABLE_TIMEOUT_SECONDS = 5
_BULK_UNREACHABLE_TIMEOUT_SECONDS = 3600
"""The kernel also applies it to a closed receive window, as of a message that waits for the `ReceiveBudget`."""
_BULK_PERIOD_SECONDS = 60
_TRANSFER_GRACE_SECONDS = 2.0
_KEEPALIVE_IDLE_SECONDS = 2
_RECEIPT_INTERVAL_SECONDS = 0.25
_STALL_INTERVAL_COUNT = 4
"""Silent receipt intervals, with a message unconfirmed, until a stall is reported.

See journal/decisions/standby-paths.md.
"""


class Heartbeat(NamedTuple):
    """Detects a stopped process. The kernel detects an unreachable host sooner; see journal/decisions/liveness.md."""

    interval_seconds: float = 5.0
    """Time between checks; a heartbeat is sent at each."""
    max_silent_intervals: int = 4
    """Silence is counted in checks, not in seconds, so that a pause of this process does not expire its peers."""


class FrameError(Exception):
    """The peer violated the framing, the schema or a size limit. The connection must be closed."""

    def __init__(self, reason: RejectionReason, detail: str) -> None:
        super().__init__(detail)
        self.reason = reason


class MessageChannel(Generic[MessageT]):
    def __init__(
        self,
        websocket: web.WebSocketResponse | ClientWebSocketResponse,
        transport: asyncio.Transport,
        message_type: Any,
        heartbeat: Heartbeat,
        budget: ReceiveBudget | None = None,
    ) -> None:
        """`websocket` must be opened with `autoping=False`, no compression and `max_msg_size=MAX_FRAME_BYTES`."""
        self._websocket = websocket
        self._transport = transport
        self._payload_type = message_type | list[message_type]
        self._heartbeat = heartbeat
        self._budget = budget
        self._is_admitted = asyncio.Event()
        self._queue: OrderedDict[Hashable, bytes] = OrderedDict()
        self._has_output = asyncio.Event()
        self._silent_interval_count = 0
        self._loop = asyncio.get_running_loop()
        self.contact_time = time.monotonic()
        """When the last bytes arrived."""
        self.sent_byte_count = 0
        self.received_byte_count = 0
        self.protocol_version = MIN_PROTOCOL_VERSION
        """As negotiated in the handshake."""
        self.on_stall: Callable[[], None] = lambda: None
        """Called repeatedly while the peer is silent and has not confirmed a message. The connection stays open."""
        self.on_liveness: Callable[[], None] = lambda: None
        """Called at each check that finds a missed heartbeat, and at the first bytes after that or a stall."""
        self.on_transfer: Callable[[], None] = lambda: None
        """Called at each receipt interval in which an unfinished transfer has advanced."""
        self.on_slow_transfer: Callable[[], None] = lambda: None
        """Called for each `ThroughputWindow` of a transfer that has a low rate."""
        self._throughput = ThroughputWindow(self.contact_time)
        self.get_suspicion_factor: Callable[[], float] = lambda: 1.0
        self.get_peer_site: Callable[[], str] = lambda: ""
        self._confirmed_byte_count = 0
        self._unconfirmed_interval_count = 0
        self._is_receipt_due = self._is_heartbeat_due = self._is_writing = False
        self._receipt_timer: asyncio.TimerHandle | None = None
        self._bulk_end_time: float | None = None
        self.writing_key: Hashable | None = None
        """That of the chunked message that is being written."""
        self._chunked_end_byte_count = 0
        """`sent_byte_count` after the last chunked message."""
        self._incoming_size = self._incoming_byte_count = 0
        """Of the chunked message that is being received: its length, and the bytes that have arrived."""
        self._transfer_start_time = self._transfer_progress_time = -math.inf
        self._longest_transfer_seconds = 0.0
        """Of the bulk period. It extends a transfer's stall timeout, because a change of path discards that work."""
        self._has_transfer_advanced = False
        observe_arrivals(transport, self._handle_arrival)
        _set_unreachable_timeout(transport, _UNREACHABLE_TIMEOUT_SECONDS)
        self._timer = self._loop.call_later(heartbeat.interval_seconds, self._check_liveness)
        self._sender = self._loop.create_task(self._run_sender())

    @property
    def queue_length(self) -> int:
        return len(self._queue)

    @property
    def is_writing(self) -> bool:
        """Whether a message is queued or partly written."""
        return self._is_writing or bool(self._queue)

    @property
    def is_stalled(self) -> bool:
        return self._unconfirmed_interval_count >= self._count_stall_intervals()

    @property
    def has_missed_heartbeat(self) -> bool:
        """Two checks can fall between two punctual heartbeats, so the count alone does not show it."""
        stall_seconds = _STALL_INTERVAL_COUNT * self.get_suspicion_factor() * _RECEIPT_INTERVAL_SECONDS
        timeout_seconds = max(1.5 * self._heartbeat.interval_seconds, stall_seconds)
        return self._silent_interval_count > 1 and time.monotonic() - self.contact_time > timeout_seconds

    @property
    def has_active_transfer(self) -> bool:
        """Whether a transfer advances, or has just ended. Other messages and their replies wait behind it."""
        timeout_seconds = _TRANSFER_GRACE_SECONDS + self._get_extension_seconds()
        return not self.is_stalled and time.monotonic() < self._transfer_progress_time + timeout_seconds

    @property
    def _is_transferring(self) -> bool:
        return self._incoming_size > 0 or self._confirmed_byte_count < self._chunked_end_byte_count

    def _get_extension_seconds(self) -> float:
        return self._longest_transfer_seconds if self._is_transferring else 0.0

    def _count_stall_intervals(self) -> int:
        extension_count = self._get_extension_seconds() / _RECEIPT_INTERVAL_SECONDS
        return round(_STALL_INTERVAL_COUNT * self.get_suspicion_factor() + extension_count)

    def send(self, data: bytes, key: Hashable | None = None, *, keeps_position: bool = False) -> None:
        """Queue an encoded message last. It replaces an unsent one with that `key`; in place if `keeps_position`."""
        if key is None:
            key = object()
        self._queue[key] = data
        if not keeps_position:
            self._queue.move_to_end(key)
        self._has_output.set()

    def discard(self, key: Hashable) -> None:
        self._queue.pop(key, None)

    def cancel_chunked_messages(self, is_abandoned: Callable[[Hashable], bool]) -> None:
        """Drop those whose keys `is_abandoned` selects, also one that is partly written if the peer supports that."""
        for key in [key for key, data in self._queue.items() if len(data) > _SINGLE_FRAME_BYTES and is_abandoned(key)]:
            del self._queue[key]
        if self.protocol_version >= TRANSFER_CONTROL_VERSION and is_abandoned(self.writing_key):
            self.writing_key = None

    def abort(self) -> None:
        """Close without waiting for the peer. A pending `receive` returns None."""
        self._is_admitted.set()
        self._timer.cancel()
        self._sender.cancel()
        self._transport.abort()

    async def release(self) -> None:
        """Abort, and free aiohttp's connection object."""
        self.abort()
        await self._websocket.close()

    async def close_with(self, data: bytes) -> None:
        """Send one last message and close, waiting at most one heartbeat interval for the peer."""
        self._sender.cancel()
        try:
            async with asyncio.timeout(self._heartbeat.interval_seconds):
                await self._websocket.send_bytes(data)
                await self._websocket.close()
        except (OSError, RuntimeError):
            self.abort()

    async def receive(self, get_size_limit: Callable[[], int]) -> list[MessageT] | None:
        """Return the next messages, or None once the connection is closed. Raise `FrameError` on a violation."""
        frame = await self._receive_frame()
        if frame is None:
            return None
        if frame.type is WSMsgType.BINARY:
            return self._decode_messages(frame.data)
        size = _parse_message_size(frame.data, get_size_limit())
        self._start_transfer()
        self._incoming_size, self._is_admitted = size, asyncio.Event()
        try:
            with ExitStack() as stack:
                if self._budget is not None:
                    group = self.get_peer_site(), compute_size_class(size)
                    stack.enter_context(self._budget.reserve_bytes(size, self._is_admitted, group))
                    await self._wait_for_admission()
                return await self._receive_chunks(size)
        finally:
            self._incoming_size = self._incoming_byte_count = 0

    def _decode_messages(self, data: bytes | bytearray | mmap.mmap) -> list[MessageT]:
        self.received_byte_count += len(data)
        try:
            payload = decode_value(data, self._payload_type)
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise FrameError(RejectionReason.MALFORMED, f"cannot decode a message: {error!s:.200}") from error
        return payload if isinstance(payload, list) else [payload]

    async def _wait_for_admission(self) -> None:
        """This end causes the wait, so each interval counts as the arrival of a byte, for both ends' timeouts."""
        while not (self._is_admitted.is_set() or self._transport.is_closing()):
            self._handle_arrival(1)
            await wait_for_event(self._is_admitted, _RECEIPT_INTERVAL_SECONDS)

    def _handle_arrival(self, byte_count: int) -> None:
        was_silent = self.has_missed_heartbeat or (self._unconfirmed_interval_count > 0 and self.is_stalled)
        self._silent_interval_count = self._unconfirmed_interval_count = 0
        self.contact_time = time.monotonic()
        if was_silent:
            self.on_liveness()
        if self._incoming_size:
            self._incoming_byte_count = min(self._incoming_byte_count + byte_count, self._incoming_size - 1)
            self._record_transfer_progress(byte_count)
        elif byte_count >= _CHUNK_BYTES and not self._is_receipt_due:
            self._send_heartbeat()  # On a slow link, the first TLS record has used much of the sender's stall timeout.
        if self._incoming_size or byte_count > _MAX_CONTROL_FRAME_BYTES:  # A receipt is not answered by a receipt.
            self._is_receipt_due = True
            self._start_receipt_timer()

    def _handle_receipt(self, byte_count: int) -> None:
        has_advanced = byte_count > self._confirmed_byte_count or self.protocol_version < TRANSFER_CONTROL_VERSION
        if has_advanced and self._confirmed_byte_count < self._chunked_end_byte_count:
            if byte_count - self._confirmed_byte_count <= _MAX_WAITING_RECEIPT_BYTES:
                self._throughput.restart_measurement(time.monotonic())
            self._record_transfer_progress(byte_count - self._confirmed_byte_count)
        self._confirmed_byte_count = byte_count

    def _start_transfer(self) -> None:
        if not self._is_transferring:
            self._transfer_start_time = self._transfer_progress_time = time.monotonic()
            self._throughput.restart_measurement(self._transfer_start_time)
        self._record_bulk_transfer()

    def _record_transfer_progress(self, byte_count: int) -> None:
        now = self._transfer_progress_time = time.monotonic()
        self._longest_transfer_seconds = max(self._longest_transfer_seconds, now - self._transfer_start_time)
        self._has_transfer_advanced = True
        self._record_bulk_transfer()
        if self._throughput.add_sample(byte_count, now):
            self.on_slow_transfer()

    async def _receive_frame(self) -> WSMessage | None:
        while True:
            frame = await self._websocket.receive()
            if frame.type is WSMsgType.BINARY or frame.type is WSMsgType.TEXT:
                self._is_receipt_due = True
                self._start_receipt_timer()
                return frame
            if frame.type is WSMsgType.ERROR and isinstance(frame.data, WebSocketError):
                is_oversized = frame.data.code == WSCloseCode.MESSAGE_TOO_BIG
                reason = RejectionReason.OVERSIZED if is_oversized else RejectionReason.MALFORMED
                raise FrameError(reason, str(frame.data))
            if frame.type is WSMsgType.PONG:
                self._handle_receipt(int.from_bytes(frame.data))
            elif frame.type is not WSMsgType.PING:
                return None

    async def _receive_chunks(self, remaining: int) -> list[MessageT] | None:
        try:  # A mapping takes memory only as the chunks arrive, and in huge pages.
            message = create_mapping(remaining) if remaining > _LONG_MESSAGE_BYTES else bytearray()
        except OSError as error:
            raise FrameError(
                RejectionReason.OVERSIZED, f"cannot map a message of {remaining} bytes: {error}"
            ) from error
        position, chunk_bytes = 0, _choose_chunk_bytes(remaining)
        while remaining:
            frame = await self._receive_frame()
            if frame is None:
                return None
            if frame.type is WSMsgType.TEXT and frame.data == _CANCELLATION_TEXT:
                self.received_byte_count += position
                return []
            expected_size = min(remaining, chunk_bytes)
            if frame.type is not WSMsgType.BINARY or len(frame.data) != expected_size:
                raise FrameError(RejectionReason.MALFORMED, f"expected a binary chunk of {expected_size} bytes")
            message[position : position + expected_size] = frame.data
            position, remaining = position + expected_size, remaining - expected_size
        return self._decode_messages(message)

    def _record_bulk_transfer(self) -> None:
        """Leave liveness to the heartbeats: bulk transfers congest a link, and TCP then stalls for seconds."""
        if self._bulk_end_time is None:
            _set_unreachable_timeout(self._transport, _BULK_UNREACHABLE_TIMEOUT_SECONDS)
        self._bulk_end_time = self._loop.time() + _BULK_PERIOD_SECONDS

    def _check_liveness(self) -> None:
        if self._bulk_end_time is not None and self._loop.time() > self._bulk_end_time:
            self._bulk_end_time, self._longest_transfer_seconds = None, 0.0
            _set_unreachable_timeout(self._transport, _UNREACHABLE_TIMEOUT_SECONDS)
        self._silent_interval_count += 1
        if self._silent_interval_count > self._heartbeat.max_silent_intervals and self.has_missed_heartbeat:
            self.abort()
            return
        if self.has_missed_heartbeat:
            self.on_liveness()
        self._send_heartbeat()
        self._timer = self._loop.call_later(self._heartbeat.interval_seconds, self._check_liveness)

    def _send_heartbeat(self) -> None:
        self._is_heartbeat_due, self._is_receipt_due = True, False
        self._has_output.set()

    def _start_receipt_timer(self) -> None:
        if self._receipt_timer is None:
            self._receipt_timer = self._loop.call_later(_RECEIPT_INTERVAL_SECONDS, self._check_receipts)

    def _check_receipts(self) -> None:
        """The timer runs only while a message in either direction is unconfirmed."""
        self._receipt_timer = None
        if self._sender.done():
            return
        if self._is_receipt_due:
            self._send_heartbeat()
        if self._has_transfer_advanced and self._is_transferring:
            self.on_transfer()
        self._has_transfer_advanced = False
        if self._confirmed_byte_count < self.sent_byte_count:
            self._start_receipt_timer()
            self._unconfirmed_interval_count += 1
            if self._unconfirmed_interval_count % self._count_stall_intervals() == 0:
                self.on_stall()

    async def _run_sender(self) -> None:
        try:
            while True:
                await self._has_output.wait()
                self._has_output.clear()
                self._is_writing = True
                while self._queue:
                    await self._write_message(next(iter(self._queue)), self._pop_batch())
                self._is_writing = False
                await self._write_due_heartbeat()
        except (OSError, RuntimeError):  # uvloop raises RuntimeError for a write to a closed transport.
            self.abort()

    def _pop_batch(self) -> bytes:
        """Remove as many queued messages as fit in one frame, and at least one."""
        batch = [self._queue.popitem(last=False)[1]]
        size = len(batch[0])
        while self._queue and len(batch) < _MAX_BATCH_LENGTH:
            size += len(next(iter(self._queue.values())))
            if size > _SINGLE_FRAME_BYTES:
                break
            batch.append(self._queue.popitem(last=False)[1])
        return batch[0] if len(batch) == 1 else encode_value([msgspec.Raw(data) for data in batch])

    async def _write_due_heartbeat(self) -> None:
        if self._is_heartbeat_due:
            self._is_heartbeat_due = False
            await self._websocket.pong((self.received_byte_count + self._incoming_byte_count).to_bytes(8))

    async def _write_message(self, key: Hashable, data: bytes) -> None:
        self.sent_byte_count += len(data)
        self._start_receipt_timer()
        if len(data) <= _SINGLE_FRAME_BYTES:
            await self._websocket.send_bytes(data)
            return
        self._start_transfer()
        self.writing_key, self._chunked_end_byte_count = key, self.sent_byte_count
        await self._websocket.send_str(str(len(data)))
        chunk_bytes = _choose_chunk_bytes(len(data))
        for index, start in enumerate(range(0, len(data), chunk_bytes), 1):
            if self.writing_key is None:
                self._chunked_end_byte_count = self.sent_byte_count = self.sent_byte_count - (len(data) - start)
                await self._websocket.send_str(_CANCELLATION_TEXT)
                return
            await self._websocket.send_bytes(data[start : start + chunk_bytes])
            if index % max(_BYTES_PER_YIELD // chunk_bytes, 1) == 0:
                await self._write_due_heartbeat()
                await asyncio.sleep(0)
        self.writing_key = None


def _parse_message_size(header: str, size_limit: int) -> int:
    if not header.isdecimal() or len(header) > _MAX_LENGTH_DIGITS:
        raise FrameError(RejectionReason.MALFORMED, f"expected a message length, got {header[:40]!r}")
    if (size := int(header)) > size_limit:
        raise FrameError(RejectionReason.OVERSIZED, f"message of {size} bytes exceeds the limit {size_limit}")
    return size


def _choose_chunk_bytes(message_bytes: int) -> int:
    return _SINGLE_FRAME_BYTES if message_bytes > _LONG_MESSAGE_BYTES else _CHUNK_BYTES


def _set_unreachable_timeout(transport: asyncio.Transport, timeout_seconds: int) -> None:
    """Let the kernel close the connection when the peer's kernel stops acknowledging, however busy its process is."""
    if sys.platform == "linux" and not transport.is_closing():
        tcp_socket = transport.get_extra_info("socket")
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_IDLE_SECONDS)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * timeout_seconds)
