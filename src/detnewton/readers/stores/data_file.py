"""One version of one file, and the interface of the stores that hold files."""

import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from typing import cast

import msgspec
import pyarrow as pa

from detnewton.errors import InputError
from detnewton.formats.splits import FileMetadata
from detnewton.numerics.buffers import allocate_buffer
from detnewton.readers.errors import FILE_CHANGED_MESSAGE, DataUnavailableError
from detnewton.readers.names import FileFormat, get_codec
from detnewton.readers.stores.chunk_checksums import ChunkChecksums
from detnewton.readers.stores.downloads import ByteRange, PositionedInput, PrefixInput, ReadAhead, download_range
from detnewton.readers.stores.etag_checks import verify_sequential_reads
from detnewton.readers.stores.page_hashes import PageHashes, ReadObserver
from detnewton.readers.stores.read_timeouts import ReadTimer, release_pages

Directory = dict[str, "DataFile | None"]
"""The entries of a directory by name, in any order. None stands for a subdirectory."""

_HEAD_BYTES = 2**21 + 2**16
"""Covers the sample from which a CSV header is detected, also in UTF-16."""
_ARROW_TAIL_BYTES = 2**20
_METADATA_REQUEST_BYTES = 2**14
_MAX_CALL_BYTES = 8 * 2**20
"""Of one local system call, so that its timeout measures progress."""
_NO_OBSERVER = ReadObserver()
_UNCHECKED_OBSERVER = ReadObserver(may_have_checksums=False)


class FileStore(ABC):
    """A file system or a bucket. Any thread may call it, and a failure raises `OSError`."""

    is_local = False
    has_md5_etags = True
    """False once an object's content has not matched an ETag of that form in two equal reads."""

    @abstractmethod
    def find_file(self, path: str) -> "DataFile | None":
        """Return None if `path` is absent or a directory."""

    def may_have_prefix(self, prefix: str) -> bool:
        """Return False only if a request of the last minute has shown that no path starts with `prefix`."""
        return True

    @abstractmethod
    def list_directory(self, path: str) -> Directory:
        """Raise `FileNotFoundError` or `NotADirectoryError` unless `path` is a directory."""

    @abstractmethod
    def list_tree(self, path: str) -> Callable[[str], Directory]:
        """Return a `list_directory` for `path` and the directories below it, which may share one recursive listing."""

    @abstractmethod
    def read_blocks(self, file: "DataFile", start: int, stop: int) -> Iterator[memoryview]:
        """Yield the bytes in `range(start, stop)` as they arrive."""

    @abstractmethod
    def write_file(self, path: str, content: bytes) -> None:
        """Create or replace `path` atomically."""


class DataFile(msgspec.Struct, frozen=True, gc=False):
    store: FileStore
    path: str
    size: int
    modification_time_ns: int | None
    """None for a dangling symbolic link, and for a file that was described by its ETag."""
    format: FileFormat
    version: str
    """With `size`, the file's identity: its ETag in quotes if the store gives one, or else `modification_time_ns`."""
    head: bytes = b""
    tail: bytes = b""
    """The first and the last bytes, if `buffer_ends` has fetched them."""
    change_time_ns: int = 0
    inode: int = 0
    """Both are 0 if unknown. Unlike `version`, they differ in a copy of a local file, and after every rewrite."""
    observer: ReadObserver = _NO_OBSERVER
    metadata: FileMetadata | None = None

    @property
    def is_local(self) -> bool:
        return self.store.is_local

    @property
    def has_etag(self) -> bool:
        return self.version.endswith('"')

    @property
    def is_splittable(self) -> bool:
        """A range of its rows can be read without reading the rows before it."""
        return self.format is FileFormat.PARQUET

    @property
    def has_read_ahead(self) -> bool:
        """Whether many small reads cost no more than one large read."""
        return True

    def count_reads(self, count_bytes: Callable[[int], object] | None) -> "DataFile":
        """Return an equal file that passes the size of each read to `count_bytes`."""
        return msgspec.structs.replace(self, observer=replace(self.observer, count_bytes=count_bytes))

    def hash_reads(self, page_hashes: PageHashes | None) -> "DataFile":
        """Return an equal file that passes each buffer that it reads to `page_hashes`."""
        return msgspec.structs.replace(self, observer=replace(self.observer, page_hashes=page_hashes))

    def verify_reads(self, checksums: ChunkChecksums) -> "DataFile":
        """Return an equal file whose reads raise `InputError` unless they match `checksums`."""
        return msgspec.structs.replace(self, observer=replace(self.observer, checksums=checksums))

    def omit_checksum_lookup(self) -> "DataFile":
        """Return an equal file of which a listing has shown that no `.NAME.crc` is beside it."""
        is_plain = self.observer is _NO_OBSERVER  # `replace` takes microseconds, and a listing has many files.
        observer = _UNCHECKED_OBSERVER if is_plain else replace(self.observer, may_have_checksums=False)
        return msgspec.structs.replace(self, observer=observer)

    def allow_cancellation(self, check_needed: Callable[[], object]) -> "DataFile":
        """Return an equal file: see `ReadObserver.check_needed`. Local reads wait for no request rate."""
        if self.is_local:
            return self
        return msgspec.structs.replace(self, observer=replace(self.observer, check_needed=check_needed))

    def limit_read_time(self, timer: ReadTimer) -> "DataFile":
        """Return an equal file whose system calls run under `timer`. An object store has its own timeouts."""
        return msgspec.structs.replace(self, observer=replace(self.observer, timer=timer)) if self.is_local else self

    def buffer_ends(self) -> "DataFile":
        """Return an equivalent file whose CSV or Arrow schema can be read repeatedly without a request."""
        if self.is_local or self.head:
            return self
        head = download_range(self, 0, min(self.size, _HEAD_BYTES))
        tail_byte_count = min(self.size - len(head), _ARROW_TAIL_BYTES) if self.format is FileFormat.ARROW else 0
        tail = download_range(self, self.size - tail_byte_count, self.size)
        return msgspec.structs.replace(self, head=head, tail=tail)

    def read_blocks(self, start: int, stop: int) -> Iterator[memoryview]:
        """Yield the bytes in the non-empty `range(start, stop)`, with one request."""
        if checksums := self.observer.checksums:
            blocks = checksums.verify_blocks(
                self._read_stored_blocks(*checksums.expand_range(start, stop)), start, stop
            )
        else:
            blocks = self._read_stored_blocks(start, stop)
        for block in blocks:
            self.observer.record_read(start, block)
            start += len(block)
            yield block

    def read_into(self, content: memoryview) -> None:
        """Fill `content`, which has the file's size, with one request or system call."""
        if self.is_local:
            with self.open_local_input() as source:
                byte_count = source.read_into(content)
        else:
            byte_count = 0
            for block in self.read_blocks(0, self.size):
                content[byte_count : byte_count + len(block)] = block
                byte_count += len(block)
        if byte_count < self.size:
            raise DataUnavailableError(FILE_CHANGED_MESSAGE)

    def _read_stored_blocks(self, start: int, stop: int) -> Iterator[memoryview]:
        blocks = self.store.read_blocks(self, start, stop)
        while (block := self.observer.run_call(partial(next, blocks, None))) is not None:
            yield block

    def open_input(self) -> pa.NativeFile:
        """A remote file is prefetched from start to end. Use `read_blocks` for a part of it."""
        if self.is_local:
            return pa.PythonFile(self.open_local_input(), "r") if self.observer.is_active else pa.OSFile(self.path)
        read_prefix = ReadAhead(self, [(0, self.size)], self.head, self.tail).read_prefix
        return pa.PythonFile(PrefixInput(self.size, verify_sequential_reads(self, read_prefix)), "r")

    def open_local_input(self) -> "LocalInput":
        return LocalInput(self)

    def open_metadata_input(self) -> pa.NativeFile:
        """Return an input for small reads at scattered offsets. Only adjacent ones share a request."""
        if self.is_local:
            return self.open_input()
        return ReadAhead(self, [], self.head, self.tail, _METADATA_REQUEST_BYTES).open_input()

    def open_ranges(self, ranges: Sequence[ByteRange]) -> pa.NativeFile:
        """Return an input that requests the `ranges` of a remote file concurrently."""
        return ReadAhead(self, ranges, self.head, self.tail).open_input()

    def open_stream(self) -> pa.NativeFile:
        """Return the content, decompressed if the name ends in a codec's suffix."""
        return pa.input_stream(self.open_input(), compression=get_codec(self.path))

    def check_unchanged(self) -> None:
        """Raise `DataUnavailableError` unless every read so far returned the listed version.

        The reads of a file with an ETag are conditional, and raise that error themselves.
        """
        if self.has_etag or self.metadata:  # A table never rewrites a file.
            return
        current = self.observer.run_call(partial(self.store.find_file, self.path))
        if current is None and self.is_local:
            _reject_dangling_link(self.path)
        # An object store may list milliseconds, but it states whole seconds for one object.
        resolution_ns = 1 if self.is_local else 10**9
        if (
            current is None
            or current.size != self.size
            or abs((current.modification_time_ns or 0) - (self.modification_time_ns or 0)) >= resolution_ns
            or self.change_time_ns not in (0, current.change_time_ns)
            or self.inode not in (0, current.inode)
        ):
            raise DataUnavailableError(FILE_CHANGED_MESSAGE)


class MemoryFile(DataFile, frozen=True):
    """No store holds its bytes. They are all in `tail`, so a reader treats it as a remote file that has arrived."""

    @classmethod
    def from_content(cls, model: DataFile, content: memoryview) -> "MemoryFile":
        """Return a file with the path, the format and the metadata of `model`."""
        tail = cast(bytes, content)
        return cls(model.store, model.path, len(tail), None, model.format, "", tail=tail, metadata=model.metadata)

    @property
    def is_local(self) -> bool:
        return False

    def _read_stored_blocks(self, start: int, stop: int) -> Iterator[memoryview]:
        yield memoryview(self.tail)[start:stop]


class LocalInput(PositionedInput):
    """`read_range` takes one system call, whereas each call through Arrow also releases the GIL."""

    alignment_bytes = 1

    def __init__(self, file: DataFile, flags: int = 0) -> None:
        super().__init__(file.size)
        self._file, self._descriptor = file, -1
        open_file = partial(os.open, file.path.encode(), os.O_RDONLY | flags)
        try:
            self._descriptor = file.observer.run_call(open_file, os.close)
        except FileNotFoundError:
            _reject_dangling_link(file.path)
            raise

    def close(self) -> None:
        descriptor, self._descriptor = self._descriptor, -1
        super().close()
        if descriptor >= 0:
            os.close(descriptor)

    def read_range(self, start: int, stop: int) -> memoryview:
        """The result is shorter if the file has been truncated."""
        if (checksums := self._file.observer.checksums) and start < stop:
            content = self._read_unobserved_range(*checksums.expand_range(start, stop))
            content = next(checksums.verify_blocks([content], start, stop), content[:0])
        else:
            content = self._read_unobserved_range(start, stop)
        self._file.observer.record_read(start, content)
        return content

    def read_into(self, content: memoryview) -> int:
        """Read the whole file into `content`, and return the byte count. It is lower if the file has been truncated."""
        content = self._fill_buffer(content, 0)
        if (checksums := self._file.observer.checksums) and len(content) == self._file.size:
            list(checksums.verify_blocks([content], 0, len(content)))
        self._file.observer.record_read(0, content)
        return len(content)

    def _read_unobserved_range(self, start: int, stop: int) -> memoryview:
        """Parquet pages are released once they are decoded, so their buffers are pooled."""
        is_pooled = self._file.format is FileFormat.PARQUET
        content = allocate_buffer(stop - start).data if is_pooled else memoryview(pa.allocate_buffer(stop - start))
        return self._fill_buffer(content, start)

    def _fill_buffer(self, content: memoryview, start: int) -> memoryview:
        """Return the part of `content` that the file has filled from the offset `start`."""
        total_count = 0
        while total_count < len(content) and not total_count % self.alignment_bytes:
            read_block = partial(
                os.preadv, self._descriptor, [content[total_count:][:_MAX_CALL_BYTES]], start + total_count
            )
            try:
                read_count = self._file.observer.run_call(read_block)
            except TimeoutError:
                release_pages(content)
                raise
            if not read_count:
                break
            total_count += read_count
        return content[:total_count]


def _reject_dangling_link(missing_path: str) -> None:
    if os.path.islink(missing_path.encode()):
        raise DataUnavailableError("it is a symbolic link whose target does not exist")


def build_tree(root: str, entries: Iterable[tuple[str, DataFile | None]]) -> dict[str, Directory]:
    """Return the directories by path, given an object store's listing below `root`, with None for a directory.

    An empty object is only a marker if a directory has the same path.
    """
    tree: dict[str, Directory] = {root: {}}

    def add_entry(path: str, file: DataFile | None) -> None:
        parent, _, name = path.rpartition("/")
        if parent not in tree:
            add_entry(parent, None)
        if (previous := tree[parent].setdefault(name, file)) is not file:
            if any(other and other.size for other in (previous, file)):
                raise InputError(f"{path} is both an object and a directory: rename or delete one of them")
            tree[parent][name] = file = None
        if file is None:
            tree.setdefault(path, {})

    for path, file in entries:
        if path != root:
            add_entry(path, file)
    for directory in tree.values():
        for name, file in directory.items():
            if file and f".{name}.crc" not in directory:
                directory[name] = file.omit_checksum_lookup()
    return tree
