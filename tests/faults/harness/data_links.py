"""Reassembles the payloads on data connections, and cuts, stalls, duplicates and corrupts their chunks."""

import contextlib
import enum
from collections import defaultdict

import msgspec

from detnewton.nodes.transport import outbox, transfers
from detnewton.transfer import payloads
from tests.faults.harness.websocket_frames import BINARY_FRAME, FrameParser, UpgradeResponse, encode_frame

CHUNK_BYTES = 4096


class TransferFault(enum.StrEnum):
    """Each is drawn for each chunk."""

    CUT_TRANSFER = enum.auto()
    """The connection closes in the middle of the chunk."""
    STALL_TRANSFER = enum.auto()
    """The connection stays open, but carries nothing more in either direction."""
    DUPLICATE_CHUNK = enum.auto()
    CORRUPT_CHUNK = enum.auto()
    """One bit is inverted."""


def transfer_every_answer():
    """Patch a node, so that the suite's small answers become payloads of several chunks. The shortest are pushed."""
    outbox.MAX_INLINE_ANSWER_BYTES = 0
    payloads.CHUNK_BYTES = CHUNK_BYTES
    transfers.STANDING_CREDIT_BYTES = 2 * CHUNK_BYTES


class PayloadAssembler:
    """Collects chunks as they were sent, before any fault, across all of a node's connections."""

    def __init__(self):
        self._chunks = defaultdict(dict)

    def add_chunk(self, source, payload_id, index, data):
        """Return the payload's bytes if it is now complete."""
        key, (_, byte_count, _) = (source, payload_id), payload_id
        chunks = self._chunks[key]
        chunks[index] = data
        if sum(map(len, chunks.values())) < byte_count:
            return None
        del self._chunks[key]
        return b"".join(chunks[index] for index in range(len(chunks)))


class DataLink:
    def __init__(self, links, source, write_upstream, write_downstream):
        self._links = links
        self._source = source
        self._write_upstream = write_upstream
        self._write_downstream = write_downstream
        self._response = UpgradeResponse()
        self._upstream, self._downstream = FrameParser(), FrameParser()
        self._is_stalled = False

    def forward_upstream(self, data):
        if not self._response.is_complete:
            self._write_upstream(data)
            return
        for frame in self._upstream.parse_frames(data):
            if frame.kind == BINARY_FRAME:
                payload_id, index, _, chunk = msgspec.msgpack.decode(frame.payload)
                self._links.record_chunk(self._source, tuple(payload_id), index, chunk)
            self._forward_frame(frame, self._write_upstream, is_upstream=True)

    def forward_downstream(self, data):
        response, frames = self._response.split_data(data)
        self._write_downstream(response)
        for frame in self._downstream.parse_frames(frames):
            self._forward_frame(frame, self._write_downstream, is_upstream=False)

    def _forward_frame(self, frame, write, is_upstream):
        if self._is_stalled:
            return
        faults, data = self._links.draw_transfer_faults() if frame.kind == BINARY_FRAME else (), frame.raw_bytes
        if TransferFault.CORRUPT_CHUNK in faults:
            data = encode_frame(frame.payload[:-1] + bytes([frame.payload[-1] ^ 1]), is_masked=is_upstream)
        if TransferFault.CUT_TRANSFER in faults or TransferFault.STALL_TRANSFER in faults:
            data, self._is_stalled = data[: len(data) // 2], True
        elif TransferFault.DUPLICATE_CHUNK in faults:
            data *= 2
        with contextlib.suppress(RuntimeError):  # uvloop raises it for a write to a closed transport.
            write(data)
        if TransferFault.CUT_TRANSFER in faults:
            raise ConnectionResetError("a transfer is cut")
