"""A payload: immutable bytes with a digest, which are transferred in chunks of a fixed size."""

import hashlib
from collections.abc import Callable
from typing import Annotated, Self

import msgspec
import numpy as np
import xxhash

CHUNK_BYTES = 256 << 10
_SHA256_DIGEST_LENGTH = 64

Buffer = bytes | memoryview


class PayloadId(msgspec.Struct, frozen=True, array_like=True):
    digest: str
    """SHA-256 for a vector or a reference, which any hub may serve. XXH3-128 for the messages of one sender."""
    byte_count: Annotated[int, msgspec.Meta(ge=0)]
    serial_number: int = 0
    """Distinguishes equal messages on one connection."""

    @property
    def chunk_count(self) -> int:
        return -(-self.byte_count // CHUNK_BYTES)


class Payload:
    """The chunks of one payload that a node has. A relay serves them while it still receives others."""

    def __init__(self, payload_id: PayloadId, data: Buffer | None = None) -> None:
        """Without `data`, every chunk is missing."""
        self.id = payload_id
        self.data = b"" if data is None else data
        self.has_chunk = np.full(payload_id.chunk_count, data is not None)
        self.missing_count = payload_id.chunk_count if data is None else 0
        self.is_verified = data is not None
        """Whether `data` is complete and matches the digest."""
        self.chunk_listeners: set[Callable[[], None]] = set()
        """Called whenever a chunk has been written."""

    @classmethod
    def from_message(cls, data: bytes, serial_number: int = 0) -> Self:
        return cls(PayloadId(xxhash.xxh3_128_hexdigest(data), len(data), serial_number), data)

    @classmethod
    def from_blob(cls, digest: str, blob: bytes) -> Self:
        """`digest` is the SHA-256 of `blob`."""
        return cls(PayloadId(digest, len(blob)), blob)

    def read_chunk(self, index: int) -> memoryview:
        assert self.has_chunk[index], f"chunk {index} of {self.id} is missing"
        return memoryview(self.data)[index * CHUNK_BYTES : (index + 1) * CHUNK_BYTES]

    def write_chunk(self, index: int, chunk: bytes | memoryview) -> bool:
        """Return False for a duplicate. Raise ValueError if the payload has no chunk of that index and length."""
        start, byte_count = index * CHUNK_BYTES, self.id.byte_count
        if not 0 <= start < byte_count or len(chunk) != min(CHUNK_BYTES, byte_count - start):
            raise ValueError(f"a payload of {byte_count} bytes has no chunk {index} of {len(chunk)} bytes")
        if self.has_chunk[index]:
            return False
        if not len(self.data):
            self.data = np.empty(byte_count, np.uint8).data  # It takes memory only as the chunks arrive, in huge pages.
        assert not isinstance(self.data, bytes)
        self.data[start : start + len(chunk)] = chunk
        self.has_chunk[index] = True
        self.missing_count -= 1
        for notify_listener in self.chunk_listeners:
            notify_listener()
        return True

    def discard_chunks(self) -> None:
        self.data, self.missing_count = b"", self.id.chunk_count
        self.has_chunk[:] = False

    def encode_missing_chunks(self) -> bytes:
        """Return a bitmap for `decode_chunk_bitmap`."""
        return np.packbits(~self.has_chunk).tobytes()

    def verify_digest(self) -> bool:
        """Return whether the complete payload matches its digest. A vector or a reference is converted to `bytes`."""
        if len(self.id.digest) != _SHA256_DIGEST_LENGTH:
            return xxhash.xxh3_128_hexdigest(self.data) == self.id.digest
        self.data = bytes(self.data)
        return hashlib.sha256(self.data).hexdigest() == self.id.digest


def decode_chunk_bitmap(bitmap: bytes, payload_id: PayloadId) -> np.ndarray:
    """Return one boolean for each chunk. Surplus bits are ignored, and absent ones are False."""
    bits = np.unpackbits(np.frombuffer(bitmap + b"\0", np.uint8), count=payload_id.chunk_count)
    return bits.view(bool)
