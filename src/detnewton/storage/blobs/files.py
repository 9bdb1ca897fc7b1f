"""Durable file writes, checksummed files and format versions. All functions block."""

import errno
import os
import uuid
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec

from detnewton.files import sync_path
from detnewton.formats.codec import compute_digest
from detnewton.storage.blobs.bulk_sync import sync_files
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError, UnsupportedFormatError

FORMAT_VERSION = 1
DIGEST_PATTERN = "[0-9a-f]{64}"

Digest = Annotated[str, msgspec.Meta(pattern=rf"\A{DIGEST_PATTERN}\Z")]
Buffer = bytes | memoryview


class Document(msgspec.Struct, frozen=True, kw_only=True):
    """A stored JSON object."""

    format_version: int = FORMAT_VERSION


DocumentT = TypeVar("DocumentT", bound=Document)


def decode_document(
    data: bytes, document_type: type[DocumentT], source: object, max_format_version: int = FORMAT_VERSION
) -> DocumentT:
    """Decode `data`, naming `source` in errors."""
    try:
        format_version = msgspec.json.decode(data, type=Document).format_version
        if not 1 <= format_version <= max_format_version:
            raise UnsupportedFormatError(
                f"{source} has format version {format_version}; this release reads none above {max_format_version}"
            )
        return msgspec.json.decode(data, type=document_type)
    except msgspec.DecodeError as error:
        raise CorruptFileError(f"{source} is malformed: {error}") from error


@contextmanager
def write_temporary_file(directory: Path, chunks: Iterable[Buffer], *, is_synced: bool = True) -> Iterator[Path]:
    """Yield a file in `directory` that holds `chunks`. It is removed on exit unless it was renamed."""
    path = directory / uuid.uuid4().hex
    try:
        with path.open("xb") as file:
            file.writelines(chunks)
        if is_synced:
            sync_path(path)
        yield path
    finally:
        path.unlink(missing_ok=True)


def convert_read_error(path: Path, error: OSError) -> CorruptFileError | HistoryUnavailableError:
    """A process that lacks descriptors or memory learns nothing about the file."""
    is_transient = error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
    return (HistoryUnavailableError if is_transient else CorruptFileError)(f"{path} cannot be read: {error.strerror}")


def read_file(path: Path) -> bytes:
    try:
        with path.open("rb", buffering=0) as file:
            return file.readall()
    except OSError as error:
        raise convert_read_error(path, error) from error


def check_digest(actual_digest: str, expected_digest: str, source: object) -> None:
    if actual_digest != expected_digest:
        raise CorruptFileError(f"{source} is altered or truncated: its SHA-256 digest is {actual_digest}")


def write_checksummed_file(path: Path, data: bytes, temporary_directory: Path) -> None:
    """Atomically replace `path` with a line holding the digest of `data`, then `data`. The caller syncs the parent."""
    with write_temporary_file(temporary_directory, [f"{compute_digest(data)}\n".encode(), data]) as temporary_path:
        temporary_path.replace(path)


def write_checksummed_files(
    directory: Path, contents: Mapping[str, tuple[str, bytes]], temporary_directory: Path
) -> None:
    """Durably replace files of `directory`, each atomically. `contents` has the digest and the data by file name."""
    prefix = f"{temporary_directory}/{uuid.uuid4().hex}-"
    try:
        for name, (digest, data) in contents.items():
            Path(prefix + name).write_bytes(f"{digest}\n".encode() + data)
        sync_files([prefix + name for name in contents])
        for name in contents:
            os.replace(prefix + name, f"{directory}/{name}")
    except OSError:
        for name in contents:
            Path(prefix + name).unlink(missing_ok=True)
        raise
    sync_path(directory)


def read_checksummed_file(path: Path) -> bytes:
    return verify_content(read_file(path), path)


def verify_content(content: bytes, path: Path) -> bytes:
    """Return the data in the content of a checksummed file."""
    digest_line, _, data = content.partition(b"\n")
    check_digest(compute_digest(data), digest_line.decode("latin-1"), path)
    return data
