"""One control connection: a send queue that never blocks its caller, messages in order, and liveness.

A message is MessagePack. One binary WebSocket frame holds a tagged value, or an array of them, of up to 128 KiB. A
longer message is offered as a payload, which the other end pulls over the data connections of `Transfers`. The messages
that follow the offer are delivered after it. A heartbeat is an unsolicited pong frame. Its payload is the number of
frame bytes received, so it is also the receipt by which a sender detects a stall.
"""

import asyncio
import itertools
import socket
import sys
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from typing import Any, Generic, NamedTuple, TypeVar, cast

import msgspec
from aiohttp import WebSocketError, WSCloseCode, WSMsgType

from detnewton.concurrency.tasks import run_until_first_exit
from detnewton.formats.codec import decode_value, encode_value
from detnewton.nodes.transport.arrivals import observe_arrivals
from detnewton.nodes.transport.puller import ObservedPull, Puller, process_bytes
from detnewton.nodes.transport.transfers import PayloadOffer, PullEnded, TransferMessage, Transfers, WebSocket
from detnewton.training.retrain.messages import RejectionReason
from detnewton.transfer.payloads import Buffer, Payload, PayloadId
from detnewton.transfer.receiver import PullState

MessageT = TypeVar("MessageT")
T = TypeVar("T")

MAX_INLINE_BYTES = 128 << 10
MAX_FRAME_BYTES = MAX_INLINE_BYTES + 1024
_TLS_RECORD_BYTES = 16_000
_MAX_CONTROL_FRAME_BYTES = 131
_MAX_BATCH_LENGTH = 128
_MAX_MESSAGE_STALL_COUNT = 6
"""Timeouts of a long message until its connection is closed. All later messages wait for that one."""
_UNREACHABLE_TIMEOUT_SECONDS = 5
_BULK_UNREACHABLE_TIMEOUT_SECONDS = 3600
_BULK_PERIOD_SECONDS = 60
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


class MessageOffered(msgspec.Struct, frozen=True, tag=True):
    """Stands in for a message of more than `MAX_INLINE_BYTES`."""

    offer: PayloadOffer


class MessageSuperseded(msgspec.Struct, frozen=True, tag=True):
    """The sender has released an offered message, because a later one replaces it."""

    payload_id: PayloadId


@dataclass(eq=False)
class _LongMessage:
    pull: ObservedPull
    has_ended: asyncio.Event = field(default_factory=asyncio.Event)
    stall_count: int = 0
    is_superseded: bool = False


def decode_message(data: Buffer, message_type: type[T]) -> T:
    try:
        return decode_value(data, message_type)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise FrameError(RejectionReason.MALFORMED, f"cannot decode a message: {error!s:.200}") from error


def check_payload_size(payload_id: PayloadId, size_limit: int) -> None:
    if payload_id.byte_count > size_limit:
        detail = f"message of {payload_id.byte_count} bytes exceeds the limit {size_limit}"
        raise FrameError(RejectionReason.OVERSIZED, detail)


class MessageChannel(Generic[MessageT]):
    def __init__(
        self,
        websocket: WebSocket,
        transport: asyncio.Transport,
        message_type: Any,
        heartbeat: Heartbeat,
        puller: Puller,
    ) -> None:
        """`websocket` must be opened with `autoping=False`, no compression and `max_msg_size=MAX_FRAME_BYTES`."""
        self._websocket = websocket
        self._transport = transport
        self._message_type = message_type
        item_type = message_type | TransferMessage | MessageOffered | MessageSuperseded
        self._frame_type = item_type | list[item_type]  # type: ignore[valid-type]
        self._heartbeat = heartbeat
        self._puller = puller
        self._loop = asyncio.get_running_loop()
        self.transfers = Transfers(lambda message: self.send(encode_value(message)))
        self.transfers.on_activity = self._record_transfer
        self.transfers.on_pull_ended = self._handle_ended_pull
        self.contact_time = time.monotonic()
        """When the last bytes arrived."""
        self.on_stall: Callable[[], None] = lambda: None
        """Called repeatedly while the peer is silent and has not confirmed a message. The connection stays open."""
        self.on_liveness: Callable[[], None] = lambda: None
        """Called at each check that finds a missed heartbeat, and at the first bytes after that or a stall."""
        self.on_download: Callable[[PayloadId, float], None] = lambda _payload_id, _seconds: None
        """Called when the peer has received a payload, with the seconds since it first requested it."""
        self._queue: OrderedDict[Hashable, bytes] = OrderedDict()
        self._has_output = asyncio.Event()
        self._serial_numbers = itertools.count(1)
        self._offered_messages: dict[Hashable, PayloadId] = {}
        """By key: the last long message, until the peer has received it."""
        self._held_messages: deque[MessageT | _LongMessage] = deque()
        """A long message that is being received, and all that have followed it."""
        self._has_held_messages = asyncio.Event()
        self._closing_error: FrameError | None = None
        self._sent_frame_byte_count = 0
        self._received_frame_byte_count = 0
        self._confirmed_byte_count = 0
        self._silent_interval_count = 0
        self._unconfirmed_interval_count = 0
        self._is_receipt_due = False
        self._is_heartbeat_due = False
        self._receipt_timer: asyncio.TimerHandle | None = None
        self._bulk_end_time: float | None = None
        observe_arrivals(transport, self._handle_arrival)
        _set_unreachable_timeout(transport, _UNREACHABLE_TIMEOUT_SECONDS)
        self._timer = self._loop.call_later(heartbeat.interval_seconds, self._check_liveness)
        self._sender = self._loop.create_task(self._run_sender())

    @property
    def sent_byte_count(self) -> int:
        """Of the control connection and its data connections, before TLS. So is `received_byte_count`."""
        return self._sent_frame_byte_count + self.transfers.sent_byte_count

    @property
    def received_byte_count(self) -> int:
        return self._received_frame_byte_count + self.transfers.received_byte_count

    @property
    def queue_length(self) -> int:
        return len(self._queue)

    @property
    def is_stalled(self) -> bool:
        return self._unconfirmed_interval_count >= self._count_stall_intervals()

    @property
    def has_missed_heartbeat(self) -> bool:
        """Two checks can fall between two punctual heartbeats, so the count alone does not show it."""
        stall_seconds = self._count_stall_intervals() * _RECEIPT_INTERVAL_SECONDS
        timeout_seconds = max(1.5 * self._heartbeat.interval_seconds, stall_seconds)
        return self._silent_interval_count > 1 and time.monotonic() - self.contact_time > timeout_seconds

    @property
    def is_receiving_message(self) -> bool:
        """Whether messages wait for a long one whose transfer advances."""
        first = self._held_messages[0] if self._held_messages else None
        return isinstance(first, _LongMessage) and first.pull.state is not PullState.STALLED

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

    def cancel_long_message(self, key: Hashable) -> None:
        """Withdraw the last message of `key` if the peer is still pulling it. The peer then skips it."""
        if payload_id := self._offered_messages.pop(key, None):
            self.send(encode_value(MessageSuperseded(payload_id)))
            self.transfers.withdraw_payload(payload_id)

    def abort(self) -> None:
        """Close without waiting for the peer. A running `receive_messages` returns."""
        self._timer.cancel()
        self._sender.cancel()
        self._transport.abort()
        self.transfers.close()

    async def release(self) -> None:
        """Abort, and free aiohttp's connection object."""
        self.abort()
        await self._websocket.close()

    def close_with_error(self, error: FrameError) -> None:
        """Make `receive_messages` raise `error`."""
        self._closing_error = error
        self._has_held_messages.set()

    async def close_with(self, data: bytes) -> None:
        """Send one last message and close, waiting at most one heartbeat interval for the peer."""
        self._sender.cancel()
        try:
            async with asyncio.timeout(self._heartbeat.interval_seconds):
                await self._websocket.send_bytes(data)
                await self._websocket.close()
        except (OSError, RuntimeError):
            self.abort()

    async def receive_messages(
        self, handle_messages: Callable[[list[MessageT]], None], get_size_limit: Callable[[], int]
    ) -> None:
        """Pass on the messages in order until the connection closes. Raise `FrameError` on a violation."""
        try:
            await run_until_first_exit(
                self._read_frames(handle_messages, get_size_limit), self._deliver_held_messages(handle_messages)
            )
        finally:
            for item in self._held_messages:
                if isinstance(item, _LongMessage):
                    self._puller.remove_pull(item.pull)
            self._held_messages.clear()

    async def _read_frames(
        self, handle_messages: Callable[[list[MessageT]], None], get_size_limit: Callable[[], int]
    ) -> None:
        while (data := await self._receive_frame()) is not None:
            self._received_frame_byte_count += len(data)
            content = decode_message(data, self._frame_type)
            messages: list[MessageT] = []
            for message in content if isinstance(content, list) else [content]:
                if not isinstance(message, TransferMessage | MessageOffered | MessageSuperseded):
                    (self._held_messages if self._held_messages else messages).append(message)
                    continue
                if messages:  # An earlier message may start the pull that this one refers to.
                    handle_messages(messages)
                    messages = []
                if isinstance(message, MessageOffered):
                    check_payload_size(message.offer.id, get_size_limit())
                    self._pull_message(message.offer)
                elif isinstance(message, MessageSuperseded):
                    self._skip_message(message.payload_id)
                else:
                    self.transfers.handle_message(message)
            if messages:
                handle_messages(messages)

    async def _receive_frame(self) -> bytes | None:
        while True:
            frame = await self._websocket.receive()
            if frame.type is WSMsgType.BINARY:
                self._is_receipt_due = True
                self._start_receipt_timer()
                return cast(bytes, frame.data)
            if frame.type is WSMsgType.TEXT:
                raise FrameError(RejectionReason.MALFORMED, "expected a binary frame, got a text frame")
            if frame.type is WSMsgType.ERROR and isinstance(frame.data, WebSocketError):
                is_oversized = frame.data.code == WSCloseCode.MESSAGE_TOO_BIG
                reason = RejectionReason.OVERSIZED if is_oversized else RejectionReason.MALFORMED
                raise FrameError(reason, str(frame.data))
            if frame.type is WSMsgType.PONG:
                self._confirmed_byte_count = int.from_bytes(frame.data)
            elif frame.type is not WSMsgType.PING:
                return None

    def _pull_message(self, offer: PayloadOffer) -> None:
        def count_stall() -> None:
            message.stall_count += 1
            if message.stall_count == _MAX_MESSAGE_STALL_COUNT:
                self.abort()

        has_ended = asyncio.Event()
        pull = ObservedPull(
            Payload(offer.id),
            self.transfers,
            puller=self._puller,
            on_verified=has_ended.set,
            on_failure=has_ended.set,
            on_stall=count_stall,
            push_generation=offer.push_generation,
        )
        message = _LongMessage(pull, has_ended)
        self._held_messages.append(message)
        self._has_held_messages.set()
        self._puller.start_pull(pull)

    def _skip_message(self, payload_id: PayloadId) -> None:
        for item in self._held_messages:
            if isinstance(item, _LongMessage) and item.pull.payload.id == payload_id and not item.has_ended.is_set():
                item.is_superseded = True
                self._puller.fail_pull(item.pull)

    async def _deliver_held_messages(self, handle_messages: Callable[[list[MessageT]], None]) -> None:
        held = self._held_messages
        while True:
            await self._has_held_messages.wait()
            self._has_held_messages.clear()
            if self._closing_error:
                raise self._closing_error
            while held:
                assert isinstance(held[0], _LongMessage)
                messages = await self._decode_long_message(held[0])
                held.popleft()
                while held and not isinstance(held[0], _LongMessage):
                    messages.append(held.popleft())
                handle_messages(messages)
                del messages

    async def _decode_long_message(self, message: _LongMessage) -> list[MessageT]:
        await message.has_ended.wait()
        payload = message.pull.payload
        self._puller.remove_pull(message.pull)
        if message.is_superseded:
            return []
        if not payload.is_verified:
            raise FrameError(
                RejectionReason.MALFORMED, f"a message of {payload.id.byte_count} bytes did not arrive intact"
            )
        return [await process_bytes(payload.id.byte_count, decode_message, payload.data, self._message_type)]

    def _handle_ended_pull(self, message: PullEnded, seconds: float) -> None:
        if message.payload_id.serial_number:
            self.transfers.forget_payload(message.payload_id)
            offered = self._offered_messages.items()
            self._offered_messages = {key: item for key, item in offered if item != message.payload_id}
        elif message.is_complete:
            self.on_download(message.payload_id, seconds)

    def _count_stall_intervals(self) -> int:
        return round(_STALL_INTERVAL_COUNT * self._puller.receiver.suspicion_factor)

    def _handle_arrival(self, byte_count: int) -> None:
        self._record_contact()
        self.transfers.contact_count += 1
        if byte_count >= _TLS_RECORD_BYTES and not self._is_receipt_due:
            self._send_heartbeat()  # On a slow link, the first TLS record has used much of the sender's stall timeout.
        if byte_count > _MAX_CONTROL_FRAME_BYTES:  # A receipt is not answered by a receipt.
            self._is_receipt_due = True
            self._start_receipt_timer()

    def _record_contact(self) -> None:
        was_silent = self.has_missed_heartbeat or (self._unconfirmed_interval_count > 0 and self.is_stalled)
        self._silent_interval_count = self._unconfirmed_interval_count = 0
        self.contact_time = time.monotonic()
        if was_silent:
            self.on_liveness()

    def _record_transfer(self, is_arrival: bool) -> None:
        """Chunks can congest a link and delay the receipts by seconds. While they pass, the path has not stalled."""
        if is_arrival:
            self._record_contact()
        elif not self.is_stalled:
            self._unconfirmed_interval_count = 0
        if self._bulk_end_time is None:
            _set_unreachable_timeout(self._transport, _BULK_UNREACHABLE_TIMEOUT_SECONDS)
        self._bulk_end_time = self._loop.time() + _BULK_PERIOD_SECONDS

    def _check_liveness(self) -> None:
        if self._bulk_end_time is not None and self._loop.time() > self._bulk_end_time:
            self._bulk_end_time = None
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
        if self._confirmed_byte_count < self._sent_frame_byte_count:
            self._start_receipt_timer()
            self._unconfirmed_interval_count += 1
            if self._unconfirmed_interval_count % self._count_stall_intervals() == 0:
                self.on_stall()

    async def _run_sender(self) -> None:
        try:
            while True:
                await self._has_output.wait()
                self._has_output.clear()
                while self._queue:
                    await self._write_frame(self._pop_batch())
                if self._is_heartbeat_due:
                    self._is_heartbeat_due = False
                    await self._websocket.pong(self._received_frame_byte_count.to_bytes(8))
        except (OSError, RuntimeError):  # uvloop raises RuntimeError for a write to a closed transport.
            self.abort()

    def _pop_batch(self) -> bytes:
        """Remove as many queued messages as fit in one frame, and at least one."""
        batch: list[bytes] = []
        size = 0
        while self._queue and len(batch) < _MAX_BATCH_LENGTH:
            key, data = next(iter(self._queue.items()))
            if batch and size + len(data) > MAX_INLINE_BYTES:
                break
            del self._queue[key]
            batch.append(data if len(data) <= MAX_INLINE_BYTES else self._offer_message(key, data))
            size += len(batch[-1])
        return batch[0] if len(batch) == 1 else encode_value([msgspec.Raw(data) for data in batch])

    def _offer_message(self, key: Hashable, data: bytes) -> bytes:
        payload = Payload.from_message(data, next(self._serial_numbers))
        self._offered_messages[key] = payload.id
        return encode_value(MessageOffered(self.transfers.offer_payload(payload, may_push=True)))

    async def _write_frame(self, data: bytes) -> None:
        self._sent_frame_byte_count += len(data)
        self._start_receipt_timer()
        await self._websocket.send_bytes(data)


def _set_unreachable_timeout(transport: asyncio.Transport, timeout_seconds: int) -> None:
    """Let the kernel close the connection when the peer's kernel stops acknowledging, however busy its process is."""
    if sys.platform == "linux" and not transport.is_closing():
        tcp_socket = transport.get_extra_info("socket")
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_IDLE_SECONDS)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * timeout_seconds)
