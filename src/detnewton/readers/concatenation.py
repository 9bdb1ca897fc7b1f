"""Parquet or Arrow files that were joined byte by byte. The last footer then describes only the first file's rows."""

import itertools
import re

import pyarrow.parquet as pq

from detnewton.errors import InputError
from detnewton.readers.stores.data_file import DataFile

_MIN_FILE_BYTES = 16
_PARQUET_TRAILER_BYTES = 8
_VARINT = rb"[\x80-\xff]{0,9}[\x00-\x7f]"
_CHUNK_FIELDS = rb"\x15V\x16V\x16V\x16(V)(?:\x26|\x19[\x00\x0c]\x16)(V)(?:(?:\x16V\x16|\x26)(V))?"
_CHUNK_PATTERN = _CHUNK_FIELDS.replace(b"V", _VARINT)
"""Thrift's `ColumnMetaData` from `codec` on. The groups are the chunk's size, and its data and dictionary offsets.

fastparquet writes an empty list before the offsets. Without a match, the whole file is searched.
"""


def check_single_file(file: DataFile, tail: bytes, magic: bytes, gap_bytes: int, min_file_bytes: int = 0) -> None:
    """Raise `InputError` if `file` starts with another file of at least `min_file_bytes`.

    Such a file adds its size to `gap_bytes`, the distance from where the footer says that the rows end to the footer.
    So it ends within that many bytes. Indexes and Bloom filters are in the gap too. `tail` has the file's last bytes.
    """
    start, stop = max(min_file_bytes, _MIN_FILE_BYTES) - len(magic), min(gap_bytes + len(magic), file.size)
    if stop - start < 2 * len(magic):
        return
    content, buffer = b"", tail if len(tail) == file.size else file.head
    for block in [buffer[start:stop]] if len(buffer) >= stop else file.read_blocks(start, stop):
        content = content[-2 * len(magic) :] + block
        if 2 * magic in content:
            raise InputError("it consists of several files that were concatenated: keep them apart, in one directory")


def check_single_parquet_file(file: DataFile, tail: bytes, metadata: pq.FileMetaData) -> None:
    """The footer is searched: Arrow's accessors abort on corrupt statistics, and a replica loads no kernel to parse it.

    A first file that ends before the first column chunk of the last row group fails to decode instead.
    """
    footer_bytes = metadata.serialized_size + _PARQUET_TRAILER_BYTES
    footer = tail[-footer_bytes:]
    first_end = _find_chunk_end(re.search(_CHUNK_PATTERN, footer))
    last_end = _find_chunk_end(re.match(rb"(?s:.*)" + _CHUNK_PATTERN, footer))
    group_bytes = metadata.row_group(metadata.num_row_groups - 1).total_byte_size if metadata.num_row_groups else 0
    check_single_file(file, tail, b"PAR1", file.size - footer_bytes - last_end, max(first_end, last_end - group_bytes))


def find_row_group_ends(footer: bytes, column_count: int) -> list[int]:
    """Return the offset after each row group's last chunk. The search may miss chunks of an unusual writer."""
    matches = re.finditer(_CHUNK_PATTERN, footer)
    return list(map(_find_chunk_end, itertools.islice(matches, column_count - 1, None, column_count)))


def _find_chunk_end(match: re.Match[bytes] | None) -> int:
    if match is None:
        return 0
    # These are zigzag varints that are not negative.
    size, *offsets = (sum((byte & 127) << 7 * i for i, byte in enumerate(item)) // 2 for item in match.groups(b""))
    return min(filter(None, offsets), default=0) + size
