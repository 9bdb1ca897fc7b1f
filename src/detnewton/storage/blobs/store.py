"""One replica's content-addressed blob files. All methods block and are thread-safe."""

import errno
import hashlib
import os
import re
import shutil
import threading
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from detnewton.files import sync_path
from detnewton.formats.codec import compute_digest
from detnewton.storage.blobs.files import (
    DIGEST_PATTERN,
    Buffer,
    check_digest,
    convert_read_error,
    read_file,
    write_temporary_file,
)
from detnewton.storage.errors import CorruptFileError

_SYNC_THREAD_COUNT = 16


def verify_chunks(chunks: Iterable[Buffer], expected_digest: str, source: object) -> Iterator[Buffer]:
    """Yield `chunks`, then raise `CorruptFileError` if they do not have `expected_digest`."""
    checksum = hashlib.sha256()
    for chunk in chunks:
        checksum.update(chunk)
        yield chunk
    check_digest(checksum.hexdigest(), expected_digest, source)


class BlobDirectory:
    def __init__(self, path: Path, temporary_directory: Path) -> None:
        self.path = path
        self._temporary_directory = temporary_directory
        self._lock = threading.Lock()
        self._recently_written: set[str] = set()

    def get_path(self, digest: str) -> Path:
        return self.path / digest

    def has_blob(self, digest: str) -> bool:
        return self.get_path(digest).is_file()

    def select_absent(self, digests: Iterable[str]) -> set[str]:
        return {digest for digest in digests if not self.has_blob(digest)}

    def list_digests(self) -> set[str]:
        return {name for name in os.listdir(self.path) if re.fullmatch(DIGEST_PATTERN, name)}

    def get_size(self, digest: str) -> int:
        """Return the size of a blob in bytes, or 0 if it is absent."""
        try:
            return self.get_path(digest).stat().st_size
        except FileNotFoundError:
            return 0

    def check_free_space(self, required_bytes: int) -> None:
        free_bytes = shutil.disk_usage(self.path).free
        if free_bytes < required_bytes:
            raise OSError(errno.ENOSPC, f"the disk is full: {free_bytes} bytes are free, {required_bytes} are required")

    def check_writable(self, required_bytes: int) -> None:
        self.check_free_space(required_bytes)
        with write_temporary_file(self._temporary_directory, [b"\0"]):
            sync_path(self.path)

    def read_blob(self, digest: str) -> bytes:
        data = read_file(self.get_path(digest))
        check_digest(compute_digest(data), digest, self.get_path(digest))
        return data

    def read_intact_blobs(self, digests: Iterable[str]) -> dict[str, bytes]:
        blobs = {}
        for digest in digests:
            with suppress(CorruptFileError):
                blobs[digest] = self.read_blob(digest)
        return blobs

    def verify_blob(self, digest: str) -> None:
        """Check a blob in constant memory. An absent blob passes: retention may have deleted it."""
        path = self.get_path(digest)
        try:
            with path.open("rb") as file:
                check_digest(hashlib.file_digest(file, "sha256").hexdigest(), digest, path)
        except FileNotFoundError:
            return
        except OSError as error:
            raise convert_read_error(path, error) from error

    def retain_intact_blobs(self, digests: Iterable[str]) -> set[str]:
        """Return those of `digests` that are present and intact. A collection treats them as just written."""
        with self._lock:
            present_digests = set(filter(self.has_blob, digests))
            self._recently_written |= present_digests
        intact_digests = set()
        for digest in present_digests:
            with suppress(CorruptFileError):
                self.verify_blob(digest)
                intact_digests.add(digest)
        return intact_digests

    def write_blobs(
        self, chunks_by_digest: Mapping[str, Iterable[Buffer]], retained_digests: Set[str] = frozenset()
    ) -> None:
        """Store blobs durably, without hashing them. An existing copy is replaced, except of `retained_digests`.

        The chunks are consumed in order. The fsyncs run concurrently, so that a further small blob adds no latency.
        """
        with ExitStack() as files, ThreadPoolExecutor(_SYNC_THREAD_COUNT) as executor:
            installations = []
            for digest, chunks in chunks_by_digest.items():
                if digest in retained_digests:
                    deque(chunks, maxlen=0)
                    continue
                path = files.enter_context(write_temporary_file(self._temporary_directory, chunks, is_synced=False))
                installations.append(executor.submit(self._install_file, path, digest))
            for installation in installations:
                installation.result()
        sync_path(self.path)

    def _install_file(self, temporary_path: Path, digest: str) -> None:
        sync_path(temporary_path)
        with self._lock:
            temporary_path.replace(self.get_path(digest))
            self._recently_written.add(digest)

    def begin_collection(self) -> set[str]:
        """Return the blobs that were not written since the previous call."""
        digests = self.list_digests()
        with self._lock:
            recently_written, self._recently_written = self._recently_written, set()
        return digests - recently_written

    def collect_blobs(self, digests: Iterable[str]) -> None:
        """Delete `digests`, except those written since `begin_collection`."""
        for digest in digests:
            with self._lock:
                if digest not in self._recently_written:
                    self.get_path(digest).unlink(missing_ok=True)
