"""Reading of local files past the page cache.

A worker keeps the rows itself, and filling the page cache with a second copy costs as much processor time as decoding
them. See journal/split-loading.md.
"""

import os
import random

import msgspec
import pyarrow as pa

from detnewton.data.data_file import DataFile, ObservedInput
from detnewton.numerics.buffers import allocate_buffer

_ALIGNMENT_BYTES = 4096
_MIN_FILE_BYTES = 8 * 2**20
_PROBE_COUNT = 3


class _DirectFile(DataFile, frozen=True):
    @property
    def has_read_ahead(self) -> bool:
        return False

    def open_input(self) -> pa.NativeFile:
        return pa.PythonFile(_DirectInput(self, _open_direct), "r")


class _DirectInput(ObservedInput):
    def read_range(self, position: int, byte_count: int) -> pa.Buffer:
        """The offset, the length and the memory must all be aligned."""
        skipped_count = position % _ALIGNMENT_BYTES
        aligned_count = -(-(skipped_count + byte_count) // _ALIGNMENT_BYTES) * _ALIGNMENT_BYTES
        buffer = allocate_buffer(aligned_count)
        read_count = os.preadv(self.fileno(), [buffer.data], position - skipped_count)
        byte_count = max(min(byte_count, read_count - skipped_count), 0)
        return pa.py_buffer(buffer[skipped_count : skipped_count + byte_count])


def bypass_page_cache(file: DataFile) -> DataFile:
    """Return `file` with direct reads, unless it is small or cached, or its file system does not support them."""
    if not file.is_local or file.size < _MIN_FILE_BYTES:
        return file
    try:
        if _is_cached(file):
            return file
        with _DirectInput(file, _open_direct) as source:
            source.read_range(0, 1)
    except OSError:
        return file
    return _DirectFile(*msgspec.structs.astuple(file))


def _is_cached(file: DataFile) -> bool:
    """The offsets are random because a probe brings its own page into the cache."""
    with open(file.path, "rb", buffering=0) as source:
        os.posix_fadvise(source.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        try:
            for _ in range(_PROBE_COUNT):
                os.preadv(source.fileno(), [bytearray(1)], random.randrange(file.size), os.RWF_NOWAIT)
        except BlockingIOError:
            return False
    return True


def _open_direct(path: str, flags: int) -> int:
    return os.open(path, flags | os.O_DIRECT)
