"""Verifies reads of a file against one CRC-32 for each of its equal chunks."""

import zlib
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

import numpy as np

from detnewton.errors import InputError

CHECKSUM_BYTES = 4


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
            offsets = range(0, length, self.chunk_bytes)
            actual = [zlib.crc32(content[offset : offset + self.chunk_bytes]) for offset in offsets]
            if actual != expected[: len(actual)].tolist():
                raise InputError(self.mismatch_message)
            if verified := content[:length][max(start - position, 0) : stop - position]:
                yield verified
            position, pending, expected = position + length, bytes(content[length:]), expected[len(actual) :]
