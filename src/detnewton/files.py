"""Atomic file replacement, and durable directories."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from detnewton.errors import InputError

is_sync_enabled = True
"""False only in the nodes of a cluster whose state is deleted when it stops.

See journal/decisions/command-start-up.md.
"""


def sync_path(path: Path) -> None:
    """Flush a file's content, or a directory's entries, to the disk."""
    if not is_sync_enabled:
        return
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path) -> None:
    """Create `directory` and its missing ancestors durably."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_path(directory.parent)


@contextmanager
def lock_directory(directory: Path) -> Iterator[bool]:
    """Wait for an exclusive advisory lock, and yield True. Yield False if `directory` cannot be opened or locked."""
    with ExitStack() as stack:
        try:
            stack.callback(os.close, descriptor := os.open(directory, os.O_RDONLY | os.O_DIRECTORY))
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        except OSError:
            is_locked = False
        else:
            is_locked = True
            stack.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)  # A forked child keeps the descriptor open.
        yield is_locked


@contextmanager
def replace_atomically(path: Path, *, is_durable: bool = True, mode: int = 0o666) -> Iterator[Path]:
    """Yield a hidden empty file beside `path`, and rename it to `path` if the block raises no exception.

    Readers see the old content or the new, never a part. With `is_durable`, that also holds after a power loss.
    A symbolic link is kept, and its target is replaced.
    """
    if path.exists() and not path.is_file():
        raise InputError(f"cannot write {path}: it is not a regular file")
    if path.is_symlink():
        path = Path(os.path.realpath(path))
    temporary_path = path.with_name(f".{path.name[:200]}.{os.urandom(6).hex()}.tmp")
    try:
        temporary_path.touch(mode, exist_ok=False)
    except (FileNotFoundError, NotADirectoryError, PermissionError) as error:
        raise InputError(f"cannot write {path}: {error.strerror}") from error
    try:
        yield temporary_path
        if is_durable:
            sync_path(temporary_path)
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    if is_durable:
        sync_path(path.parent)


def write_atomically(path: Path, content: bytes, *, is_durable: bool = True, mode: int = 0o666) -> None:
    with replace_atomically(path, is_durable=is_durable, mode=mode) as temporary_path:
        temporary_path.write_bytes(content)
