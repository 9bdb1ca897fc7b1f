"""WebSocket frames (RFC 6455, section 5.2), read and written without the product's code."""

import struct
from typing import NamedTuple

BINARY_FRAME = 0x82
PONG_FRAME = 0x8A


class Frame(NamedTuple):
    raw_bytes: bytes
    payload: bytes

    @property
    def kind(self):
        return self.raw_bytes[0]


class FrameParser:
    """Splits one direction of a connection into frames."""

    def __init__(self):
        self._buffer = b""

    def parse_frames(self, data):
        self._buffer += data
        while frame := self._take_frame():
            yield frame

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
        return Frame(buffer[: start + length], payload.to_bytes(length))


class UpgradeResponse:
    """Finds the end of a server's handshake. A refused upgrade is repeated on the same connection."""

    def __init__(self):
        self.is_complete = False
        self._responses = b""

    def split_data(self, data):
        """Return the bytes of `data` that belong to HTTP responses, and those that belong to frames."""
        if self.is_complete:
            return b"", data
        self._responses += data
        _, separator, frames = self._responses.partition(b"HTTP/1.1 101")[2].partition(b"\r\n\r\n")
        self.is_complete = bool(separator)
        return data[: len(data) - len(frames)], frames


def encode_frame(payload, is_masked=True):
    """Return a binary frame. A client's has the mask 0, and a server's has none."""
    return struct.pack("!BBQ", BINARY_FRAME, 0x80 * is_masked | 127, len(payload)) + bytes(4 * is_masked) + payload
