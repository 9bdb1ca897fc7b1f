"""Reading of local files past the page cache.

A worker keeps the rows itself, and filling the page cache with a second copy costs as much processor time as decoding
them. See journal/decisions/split-loading.md.
"""

import os
import random
from functools import partial

import msgspec
import pyarrow as pa

from detnewton.numerics.buffers import allocate_buffer
from detnewton.readers.stores.data_file import DataFile, LocalInput

_ALIGNMENT_BYTES = 4096
_MIN_FILE_BYTES = 8 * 2**20
_PROBE_COUNT = 3


class _DirectFile(DataFile, frozen=True):
    @property
    def has_read_ahead(self) -> bool:
        return False

    def open_input(self) -> pa.NativeFile:
        return pa.PythonFile(self.open_local_input(), "r")

    def open_local_input(self) -> LocalInput:
        return _DirectInput(self, os.O_DIRECT)


class _DirectInput(LocalInput):
    alignment_bytes = _ALIGNMENT_BYTES

    def _read_unobserved_range(self, start: int, stop: int) -> memoryview:
        """The offset, the length and the memory must all be aligned."""
        skipped_count = start % _ALIGNMENT_BYTES
        buffer = allocate_buffer(-(-(skipped_count + stop - start) // _ALIGNMENT_BYTES) * _ALIGNMENT_BYTES)
        return self._fill_buffer(buffer.data, start - skipped_count)[skipped_count:][: stop - start]


def bypass_page_cache(file: DataFile) -> DataFile:
    """Return `file` with direct reads, unless it is small or cached, or its file system does not support them."""
    if not file.is_local or file.size < _MIN_FILE_BYTES:
        return file
    try:
        if file.observer.run_call(partial(_is_cached, file)):
            return file
        with _DirectInput(file.hash_reads(None), os.O_DIRECT) as source:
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
