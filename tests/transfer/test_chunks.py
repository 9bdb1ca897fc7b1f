"""Chunks from a sender's queue rebuild a payload in any order."""

import hashlib
import random

import numpy as np
import pytest

from detnewton.transfer.payloads import CHUNK_BYTES, Payload, decode_chunk_bitmap
from detnewton.transfer.sender import ChunkQueue


def request_missing_chunks(queue, source, copy):
    queue.add_request(source, decode_chunk_bitmap(copy.encode_missing_chunks(), source.id))


@pytest.mark.parametrize("seed", range(8))
def test_lost_reordered_and_duplicated_chunks_are_requested_until_the_digest_matches(seed):
    generator = random.Random(seed)
    data = generator.randbytes(generator.choice([1, CHUNK_BYTES, 3 * CHUNK_BYTES + 1, 17 * CHUNK_BYTES - 1]))
    source = Payload.from_blob(hashlib.sha256(data).hexdigest(), data) if seed % 2 else Payload.from_message(data)
    copy, queue, written_count = Payload(source.id), ChunkQueue(lambda: None), 0
    while copy.missing_count:
        request_missing_chunks(queue, source, copy)
        indices = [index for _, index in iter(queue.take_chunk, None)]
        assert indices == np.flatnonzero(~copy.has_chunk).tolist()
        for index in generator.choices(indices, k=len(indices)):
            written_count += copy.write_chunk(index, source.read_chunk(index))
    assert written_count == source.id.chunk_count and copy.verify_digest() and bytes(copy.data) == data


def test_changed_byte_fails_the_digest():
    copy = Payload(Payload.from_message(b"answer").id)
    copy.write_chunk(0, b"Answer")
    assert not copy.verify_digest()


@pytest.mark.parametrize(("index", "byte_count"), [(-1, CHUNK_BYTES), (0, 1), (1, 2), (2, 0)])
def test_chunk_outside_the_payload_is_refused(index, byte_count):
    with pytest.raises(ValueError, match=f"no chunk {index} of {byte_count} bytes"):
        Payload(Payload.from_message(bytes(CHUNK_BYTES + 1)).id).write_chunk(index, bytes(byte_count))


def test_short_payload_does_not_wait_for_a_long_one():
    queue, payloads = ChunkQueue(lambda: None), [Payload.from_message(bytes(size)) for size in (9 * CHUNK_BYTES, 1)]
    for payload in payloads:
        request_missing_chunks(queue, payload, Payload(payload.id))
    assert [queue.take_chunk()[0] for _ in range(3)] == [*payloads, payloads[0]]


def test_relay_serves_each_chunk_as_it_arrives():
    source, notifications = Payload.from_message(bytes(2 * CHUNK_BYTES)), []
    relayed, queue = Payload(source.id), ChunkQueue(lambda: notifications.append(None))
    request_missing_chunks(queue, relayed, Payload(source.id))
    assert queue.take_chunk() is None and queue.has_unavailable_chunks()
    relayed.write_chunk(1, source.read_chunk(1))
    assert (len(notifications), queue.take_chunk(), queue.take_chunk()) == (2, (relayed, 1), None)
