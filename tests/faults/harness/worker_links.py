"""Records the WebSocket messages of workers and relays, and duplicates, delays, reorders and replays submissions."""

import asyncio
import contextlib
import enum
import random
import struct
from collections import defaultdict
from functools import partial

import msgspec

from detnewton.nodes.transport.negotiation import CONNECT_PATH
from tests.faults.harness.decoding import decode_plain

UPGRADE_PREFIX = f"GET {CONNECT_PATH}".encode()
_BINARY_FRAME = 0x82
_TEXT_FRAME = 0x81
_PONG_FRAME = 0x8A
_SINGLE_FRAME_BYTES, _CHUNK_BYTES = 128 << 10, 16_000
_MAX_DELAY_SECONDS = 1.0


class MessageFault(enum.StrEnum):
    DUPLICATE = enum.auto()
    DELAY = enum.auto()
    REORDER = enum.auto()
    """A submission is held until the sender's next one, which may belong to another round, retrain or leader."""
    REPLAY = enum.auto()
    """Earlier submissions of the sender precede the current one."""


class WorkerLinks:
    def __init__(self, history, seed):
        self.probabilities = {}
        """By `MessageFault`."""
        self._history = history
        self._random = random.Random(seed)
        self._sent = defaultdict(list)
        self._held = defaultdict(list)
        self._assignments = defaultdict(dict)
        """The current ones, by node name and slot."""
        self._hold_predicates = []
        self._withheld = []
        """(node name, message, function that delivers it), in the order of sending."""

    def open_link(self, source, write_upstream, write_downstream):
        return _Link(self, self._history, source, write_upstream, write_downstream)

    @contextlib.contextmanager
    def hold_messages(self, predicate):
        """Withhold the submissions and the leader's messages for which `predicate(node_name, message)` holds."""
        self._hold_predicates.append(predicate)
        try:
            yield
        finally:
            self._hold_predicates.remove(predicate)
            self.release_messages(lambda *item: not self.is_withheld(*item))

    def record_assignment(self, node_name, message):
        """Return whether `message` changes the node's assignment. A standby connection repeats the current one."""
        previous = dict(assignments := self._assignments[node_name])
        if message["type"] == "Assignment":
            assignments[message["slot"]] = message
        elif message["type"] == "AssignmentCleared":
            for slot in previous.keys() - set(message.get("remaining_slots", ())):
                del assignments[slot]
        return assignments != previous

    def is_withheld(self, node_name, message):
        return any(predicate(node_name, message) for predicate in self._hold_predicates)

    def deliver_message(self, node_name, message, deliver):
        if self.is_withheld(node_name, message):
            self._history.disturbance_counts[f"withheld {message['type'].lower()}"] += 1
            self._withheld.append((node_name, message, deliver))
        else:
            deliver()

    def release_messages(self, predicate):
        withheld, self._withheld = self._withheld, []
        for node_name, message, deliver in withheld:
            if predicate(node_name, message):
                deliver()
            else:
                self._withheld.append((node_name, message, deliver))

    def clear_fault(self, fault):
        del self.probabilities[fault]
        if fault is MessageFault.REORDER:
            for source in list(self._held):
                for link, data in self._held.pop(source):
                    link.send_upstream(data)

    def deliver_submission(self, link, data, tag):
        faults = {fault for fault, probability in self.probabilities.items() if self._random.random() < probability}
        self._history.disturbance_counts.update(faults)
        messages = [data] * (1 + (MessageFault.DUPLICATE in faults))
        if MessageFault.REPLAY in faults:
            messages[:0] = self._choose_earlier_submissions(link.source, tag)
        self._sent[link.source].append((tag, data))
        if MessageFault.REORDER in faults:
            self._held[link.source] += [(link, message) for message in messages]
            return
        messages += [message for _, message in self._held.pop(link.source, [])]
        if MessageFault.DELAY in faults:
            delay_seconds = self._random.uniform(0, _MAX_DELAY_SECONDS)
            asyncio.get_running_loop().call_later(delay_seconds, link.send_upstream, *messages)
        else:
            link.send_upstream(*messages)

    def _choose_earlier_submissions(self, source, tag):
        """Return the previous one, the last with the same round number, the last of another epoch, and any one."""
        sent = self._sent[source]
        if not sent:
            return []
        same_round = next((item for item in reversed(sent) if item[0][1] == tag[1]), sent[-1])
        other_epoch = next((item for item in reversed(sent) if item[0][2] != tag[2]), sent[-1])
        return [data for _, data in (sent[-1], same_round, other_epoch, self._random.choice(sent))]


class _Link:
    def __init__(self, links, history, source, write_upstream, write_downstream):
        self.source = source
        self._links = links
        self._history = history
        self._write_upstream = write_upstream
        self._write_downstream = write_downstream
        self._upstream, self._downstream = _FrameParser(), _FrameParser()
        self.is_open = True
        self._assignments = defaultdict(dict)
        """By slot."""
        self._forwarded_byte_count = 0
        """Differs from what the client sent, so the byte counts in the hub's receipts are translated."""
        self._responses = b""
        """The HTTP responses so far, or None after the upgrade. A refused upgrade is repeated on the connection."""

    def __reduce__(self):
        """A submission names its link. Saved traffic keeps the link's identity, without its sockets."""
        return str, (f"{self.source}/{id(self):x}",)

    def close(self):
        self.is_open = False

    def send_upstream(self, *messages):
        self._forwarded_byte_count += sum(map(len, messages))
        with contextlib.suppress(RuntimeError):
            if self.is_open:
                self._write_upstream(b"".join(map(_encode_frame, messages)))

    def forward_upstream(self, data):
        if self._responses is not None:
            self._write_upstream(data)
            return
        for raw_bytes, messages in self._upstream.parse_frames(data):
            if not messages:
                self._write_upstream(raw_bytes)
            for encoded in messages:
                message = decode_plain(encoded)
                if message["type"] == "Submission":
                    message["link"] = self
                    (message["id_sums"] or {}).pop("sample", None)  # It is large, and no check reads it.
                    self._history.record_submission(self.source, message)
                    deliver = partial(self._links.deliver_submission, self, encoded, message["tag"])
                    self._links.deliver_message(self.source, message, deliver)
                else:
                    self.send_upstream(encoded)

    def forward_downstream(self, data):
        frames = data
        if self._responses is not None:
            responses = self._responses + data
            _, is_upgraded, frames = responses.partition(b"HTTP/1.1 101")[2].partition(b"\r\n\r\n")
            self._responses = None if is_upgraded else responses
            self._write_downstream(data[: len(data) - len(frames)])
        for raw_bytes, encoded_messages in self._downstream.parse_frames(frames):
            self._forward_frame(raw_bytes, encoded_messages)

    def _forward_frame(self, raw_bytes, encoded_messages):
        if raw_bytes[0] == _PONG_FRAME:
            byte_count = int.from_bytes(raw_bytes[2:]) + self._upstream.message_byte_count - self._forwarded_byte_count
            raw_bytes = raw_bytes[:2] + max(byte_count, 0).to_bytes(8)
        messages = list(map(decode_plain, encoded_messages))
        if [message for message in messages if self._links.record_assignment(self.source, message)]:
            # The leader's messages stay in order across assignments, as they do on any connection.
            self._links.release_messages(lambda node, message: node == self.source and "contributions" not in message)
        if not any(self._links.is_withheld(self.source, message) for message in messages):
            self._send_downstream(messages, raw_bytes)
            return
        for message, encoded in zip(messages, encoded_messages, strict=True):
            deliver = partial(self._send_downstream, [message], _encode_frame(encoded, is_masked=False))
            self._links.deliver_message(self.source, message, deliver)

    def _send_downstream(self, messages, frame):
        with contextlib.suppress(RuntimeError):
            if self.is_open:
                for message in messages:
                    if message["type"] == "Assignment":
                        self._assignments[message["slot"]] = message
                    self._history.record_received(self.source, message, self._assignments[message.get("slot")])
                self._write_downstream(frame)


class _FrameParser:
    """Splits one direction of a connection into WebSocket frames (RFC 6455, section 5.2)."""

    def __init__(self):
        self._buffer = b""
        self._chunks = []
        """The frames of a long message so far: its length, then its chunks."""
        self.message_byte_count = 0

    def parse_frames(self, data):
        """Yield the bytes of each complete frame or long message, with the encoded messages that it holds."""
        self._buffer += data
        while frame := self._take_frame():
            raw_bytes, payload = frame
            is_message = raw_bytes[0] == _BINARY_FRAME
            if raw_bytes[0] == _TEXT_FRAME or (is_message and self._chunks):
                self._chunks.append(frame)
                raw_chunks, (header, *payloads) = zip(*self._chunks, strict=True)
                if payloads and raw_bytes[0] == _TEXT_FRAME:  # The sender has cancelled the message.
                    self._chunks = []
                    yield b"".join(raw_chunks), []
                    continue
                if sum(map(len, payloads)) < int(header):
                    continue
                raw_bytes, payload, self._chunks = b"".join(raw_chunks), b"".join(payloads), []
            self.message_byte_count += len(payload) if is_message else 0
            yield raw_bytes, _split_batch(payload) if is_message else []

    def _take_frame(self):
        buffer = self._buffer
        if len(buffer) < 2:
            return None
        length_bytes = {126: 2, 127: 8}.get(buffer[1] & 0x7F, 0)
        length = int.from_bytes(buffer[2 : 2 + length_bytes]) if length_bytes else buffer[1] & 0x7F
        start = 2 + length_bytes + 4 * (buffer[1] >> 7)
        if len(buffer) < start + length:
            return None
        self._buffer = buffer[start + length :]
        mask = (buffer[2 + length_bytes : start] * length)[:length]
        payload = int.from_bytes(buffer[start : start + length]) ^ int.from_bytes(mask)
        return buffer[: start + length], payload.to_bytes(length)


def _split_batch(payload):
    is_array = payload[0] >> 4 == 0x9 or payload[0] == 0xDC
    return list(map(bytes, msgspec.msgpack.decode(payload, type=list[msgspec.Raw]))) if is_array else [payload]


def _encode_frame(payload, is_masked=True):
    """Return a binary frame, or the frames of a long message. A client's have the mask 0, and a server's have none."""
    frames = [(_BINARY_FRAME, payload)]
    if len(payload) > _SINGLE_FRAME_BYTES:
        chunks = (payload[start : start + _CHUNK_BYTES] for start in range(0, len(payload), _CHUNK_BYTES))
        frames = [(_TEXT_FRAME, b"%d" % len(payload)), *((_BINARY_FRAME, chunk) for chunk in chunks)]
    return b"".join(
        struct.pack("!BBQ", kind, 0x80 * is_masked | 127, len(data)) + bytes(4 * is_masked) + data
        for kind, data in frames
    )
