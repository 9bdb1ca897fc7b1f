"""The `.NAME.crc` files that Hadoop and Spark write beside local files. They show any change of a file."""

import errno
import math
import posixpath
import struct
from collections.abc import Sequence

from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.readers.stores.chunk_checksums import CHECKSUM_BYTES, ChunkChecksums
from detnewton.readers.stores.data_file import DataFile
from detnewton.readers.stores.downloads import download_range

_HEADER = struct.Struct(">4sI")
"""The magic number, and the number of bytes that each checksum covers."""
_MAGIC = b"crc\0"
_PART_PREFIX = "part-"
_MAX_KEY_BYTES = 1024
"""Of an object in S3, Google Cloud Storage and Azure."""


def rule_out_checksums(files: Sequence[DataFile]) -> list[DataFile]:
    """Return equal files. One request for a remote directory without checksums replaces the lookups of its files."""
    directories = [
        posixpath.dirname(file.path) if not file.is_local and _find_checksum_path(file) else None for file in files
    ]
    unchecked_directories = {
        directory
        for directory in set(filter(None, directories))
        if not files[0].store.may_have_prefix(f"{directory}/.{_PART_PREFIX}")
    }
    return [
        file.omit_checksum_lookup() if directory in unchecked_directories else file
        for file, directory in zip(files, directories, strict=True)
    ]


def _find_checksum_path(file: DataFile) -> str | None:
    """A lookup in an object store costs a request, so there it is made only for files that Hadoop may have named."""
    directory, _, name = file.path.rpartition("/")
    path = f"{directory}/.{name}.crc"
    if file.is_local:
        return path
    is_valid_key = len(path.partition("/")[2].encode()) <= _MAX_KEY_BYTES
    return path if file.observer.may_have_checksums and name.startswith(_PART_PREFIX) and is_valid_key else None


def attach_checksums(file: DataFile) -> DataFile:
    """Return a file whose reads are verified, if it has checksums. Raise `InputError` if they are of another size.

    A file whose checksums can never be read has none. An I/O error is raised, because a later attempt may read them.
    """
    if (path := _find_checksum_path(file)) is None:
        return file
    try:
        checksum_file = file.store.find_file(path)
        if checksum_file is None or checksum_file.size < _HEADER.size:
            return file
        magic, chunk_bytes = _HEADER.unpack(b"".join(checksum_file.read_blocks(0, _HEADER.size)))
    except OSError as error:
        # The credentials may be limited to the data files, and the longer name may exceed the file system's limit.
        if isinstance(error, PermissionError) or error.errno in (errno.ENAMETOOLONG, errno.ELOOP):
            return file
        raise
    if magic != _MAGIC or not chunk_bytes:
        return file
    message = (
        f"its {file.size} bytes do not match Hadoop's checksums in {posixpath.basename(path)}, so it was truncated or "
        "changed: restore it or, if the change is intended, delete that file"
    )
    if checksum_file.size != _HEADER.size + CHECKSUM_BYTES * math.ceil(file.size / chunk_bytes):
        raise InputError(message)

    def read_checksums(start: int, stop: int) -> bytes:
        return download_range(checksum_file, _HEADER.size + start, _HEADER.size + stop)

    checksums = ChunkChecksums(file.size, chunk_bytes, read_checksums, message)
    if head := file.head:
        list(checksums.verify_blocks([memoryview(head)], 0, len(head)))
    file = file.verify_reads(checksums)
    return replace(file, tail=download_range(file, file.size - len(file.tail), file.size))
