"""The files that consensus keeps in a replica's data directory."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from detnewton.errors import DetnewtonError, InputError
from detnewton.files import create_directory

DATABASE_NAME = "store.sqlite"
MEMBER_DIRECTORY_NAME = "etcd"
MEMBERSHIP_FILE_NAME = "membership"


class ForeignDiskError(DetnewtonError):
    """The data directory has another `cluster_id` than a majority of the replicas."""


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create `directory` for its owner only, and refuse a second user until the block ends or the process exits."""
    create_directory(directory)
    directory.chmod(0o700)
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(f"{directory} is in use by another coordinator") from None
        yield
    finally:
        os.close(descriptor)


def check_store_kind(directory: Path, replica_count: int) -> None:
    """Refuse a directory of the other store, which would otherwise look like an empty one."""
    other_names = [MEMBER_DIRECTORY_NAME, MEMBERSHIP_FILE_NAME] if replica_count == 1 else [DATABASE_NAME]
    if any((directory / name).exists() for name in other_names):
        other_count = "several" if replica_count == 1 else "1"
        raise InputError(
            f"{directory} was created with {other_count} replica(s), but {replica_count} are configured; "
            "to change the replica count, restore a backup into new data directories"
        )
