"""The `.NAME.crc` files that Hadoop and Spark write beside local files. They show that a CSV file was cut."""

import errno
import math
import posixpath
import struct
import zlib

from detnewton.errors import InputError
from detnewton.readers.stores.data_file import DataFile

_HEADER = struct.Struct(">4sI")
"""The magic number, and the number of bytes that each checksum covers."""
_MAGIC = b"crc\0"
_CHECKSUM_BYTES = 4
_MAX_KEY_BYTES = 1024
"""Of an object in S3, Google Cloud Storage and Azure."""


def check_file_end(file: DataFile) -> None:
    """Raise `InputError` if the file's checksums, where it has any, are those of a file that ends elsewhere.

    A lookup in an object store costs a request, so there it is made only for the names that Hadoop gives its output.
    A file whose checksums can never be read has none. An I/O error is raised, because a later attempt may read them.
    """
    directory, name = posixpath.split(file.path)
    path = posixpath.join(directory, f".{name}.crc")
    if not (file.is_local or (name.startswith("part-") and len(path.partition("/")[2].encode()) <= _MAX_KEY_BYTES)):
        return
    try:
        checksums = file.store.find_file(path)
        if checksums is None or checksums.size < _HEADER.size:
            return
        magic, chunk_bytes = _HEADER.unpack(_read_range(checksums, 0, _HEADER.size))
    except OSError as error:
        # The credentials may be limited to the data files, and the longer name may exceed the file system's limit.
        if isinstance(error, PermissionError) or error.errno in (errno.ENAMETOOLONG, errno.ELOOP):
            return
        raise
    if magic != _MAGIC or not chunk_bytes:
        return
    chunk_count = math.ceil(file.size / chunk_bytes)
    is_complete = checksums.size == _HEADER.size + _CHECKSUM_BYTES * chunk_count
    if is_complete and chunk_count:
        expected = int.from_bytes(_read_range(checksums, checksums.size - _CHECKSUM_BYTES, checksums.size))
        is_complete = zlib.crc32(_read_range(file, (chunk_count - 1) * chunk_bytes, file.size)) == expected
    if not is_complete:
        raise InputError(
            f"its {file.size} bytes do not match Hadoop's checksums in .{name}.crc, so it was truncated or changed: "
            "restore it or, if the change is intended, delete that file"
        )


def _read_range(file: DataFile, start: int, stop: int) -> bytes:
    return b"".join(map(bytes, file.read_blocks(start, stop)))
