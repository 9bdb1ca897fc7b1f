"""Verifies reads of a file against one CRC-32 for each of its equal chunks."""

import zlib
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from detnewton.errors import InputError

CHECKSUM_BYTES = 4
_GROUP_SIZE = 64
"""How many checksums are combined by one lookup table."""
_MAX_GROUP_BYTES = 2**21


@dataclass(frozen=True)
class ChunkChecksums:
    byte_count: int
    """Of the file."""
    chunk_bytes: int
    read_range: Callable[[int, int], bytes]
    """Returns a byte range of the big-endian checksums."""
    mismatch_message: str

    def expand_range(self, start: int, stop: int) -> tuple[int, int]:
        """Return the bounds of the chunks that `range(start, stop)` overlaps."""
        return start - start % self.chunk_bytes, min(stop + -stop % self.chunk_bytes, self.byte_count)

    def verify_blocks(self, blocks: Iterable[memoryview], start: int, stop: int) -> Iterator[memoryview]:
        """Yield the bytes of `range(start, stop)` once they match. `blocks` are those of `expand_range`."""
        position, end = self.expand_range(start, stop)
        first_index, stop_index = position // self.chunk_bytes, -(-end // self.chunk_bytes)
        expected = np.frombuffer(self.read_range(CHECKSUM_BYTES * first_index, CHECKSUM_BYTES * stop_index), ">u4")
        pending = b""
        for block in blocks:
            content = memoryview(pending + block) if pending else block.cast("B")
            length = len(content) - (position + len(content) < end) * (len(content) % self.chunk_bytes)
            whole_count = length // self.chunk_bytes
            whole_bytes = whole_count * self.chunk_bytes
            is_matching = _match_chunks(content[:whole_bytes], self.chunk_bytes, expected[:whole_count])
            if length > whole_bytes:  # The file's last chunk is shorter.
                is_matching &= [zlib.crc32(content[whole_bytes:length])] == expected[whole_count:].tolist()
            if not is_matching:
                raise InputError(self.mismatch_message)
            if verified := content[:length][max(start - position, 0) : stop - position]:
                yield verified
            position, pending, expected = position + length, bytes(content[length:]), expected[whole_count:]


def _match_chunks(content: memoryview, chunk_bytes: int, expected: np.ndarray) -> bool:
    """Return whether the whole chunks of `content` have the checksums `expected`.

    Hadoop's chunks have 512 bytes, and a call of zlib for each would hold the GIL throughout. The checksums of
    consecutive chunks determine that of their concatenation, so one call verifies up to `_MAX_GROUP_BYTES`.
    """
    if len(content) != chunk_bytes * len(expected):
        return False
    while len(expected) > 1 and chunk_bytes * _GROUP_SIZE <= _MAX_GROUP_BYTES:
        # The first group is padded with empty chunks, whose checksum is 0.
        padded = np.concatenate([np.zeros(-len(expected) % _GROUP_SIZE, "<u4"), expected], dtype="<u4")
        digits = padded.view(np.uint8).reshape(-1, _GROUP_SIZE * CHECKSUM_BYTES)
        terms = _build_group_table(chunk_bytes).take(digits + 256 * np.arange(digits.shape[1]))
        expected = np.bitwise_xor.reduce(terms, axis=1)
        chunk_bytes *= _GROUP_SIZE
    stops = range(len(content), 0, -chunk_bytes)[::-1]
    return bool([zlib.crc32(content[max(stop - chunk_bytes, 0) : stop]) for stop in stops] == expected.tolist())


@lru_cache(maxsize=4)
def _build_group_table(chunk_bytes: int) -> np.ndarray:
    """Return what each byte of each chunk's checksum adds to that of its group, by chunk, byte index and byte value.

    crc(A + B) = crc(B) ^ shift(crc(A)), where shift is linear over GF(2) and depends only on the length of B.
    """
    zeros = bytes(chunk_bytes)
    has_bit = (np.arange(256)[:, None] >> np.arange(8) & 1).astype(np.uint32)
    shifted_bits = np.array([zlib.crc32(zeros, 1 << bit) ^ zlib.crc32(zeros) for bit in range(32)], np.uint32)
    shift = np.bitwise_xor.reduce(shifted_bits.reshape(CHECKSUM_BYTES, 1, 8) * has_bit, axis=2)
    tables = [np.arange(256, dtype=np.uint32) << np.arange(0, 32, 8, dtype=np.uint32)[:, None]]
    while len(tables) < _GROUP_SIZE:
        terms = [shift[index, tables[-1] >> 8 * index & 255] for index in range(CHECKSUM_BYTES)]
        tables.append(np.bitwise_xor.reduce(terms))
    return np.array(tables[::-1])
