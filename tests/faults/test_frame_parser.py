"""The fault harness reads the transport's frames as their receiver does."""

import msgspec

from tests.faults.harness.worker_links import _encode_frame, _FrameParser


def test_cancelled_message_is_not_joined_with_the_next_one():
    message = msgspec.msgpack.encode({"blob": bytes(200_000)})
    cancelled = b"\x81\x06200000" + _encode_frame(bytes(16_000)) + b"\x81\x09cancelled"
    frames = list(_FrameParser().parse_frames(cancelled + _encode_frame(message)))
    assert frames == [(cancelled, []), (_encode_frame(message), [message])]
