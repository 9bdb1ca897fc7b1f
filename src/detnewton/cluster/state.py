"""The state directory of a local cluster."""

import contextlib
import fcntl
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from detnewton.cluster.description import DESCRIPTION_FILE_NAME
from detnewton.errors import InputError
from detnewton.readers.names import is_hidden

LOCK_TIMEOUT_SECONDS = 5.0
"""The nodes of a killed run hold the lock while they stop."""


@dataclass(frozen=True)
class StateDirectory:
    """The file names differ from those of `detnewton init`, so that neither can overwrite the other's."""

    path: Path
    is_temporary: bool
    lock_descriptor: int

    @property
    def config_path(self) -> Path:
        return self.path / "local-cluster.toml"

    @property
    def credential_directory(self) -> Path:
        return self.path / "local-credentials"

    @property
    def bootstrap_marker_path(self) -> Path:
        """Exists from the creation of the directory's credentials until that of its history."""
        return self.path / "local-bootstrap-pending"

    @property
    def description_path(self) -> Path:
        return self.path / DESCRIPTION_FILE_NAME

    @property
    def scratch_directory(self) -> Path:
        """Empty at the start of each run."""
        return self.path / "local-scratch"

    @property
    def log_path(self) -> Path:
        return self.path / "nodes.log"


def check_separation(data_path: Path, state_directory: Path | None) -> None:
    """Refuse a state directory whose files would be read as shards."""
    if state_directory is None or not state_directory.resolve().is_relative_to(data_path.resolve()):
        return
    parts = state_directory.resolve().relative_to(data_path.resolve()).parts
    if not any(map(is_hidden, parts)):
        raise InputError(
            f"the state directory {state_directory} is inside the data directory {data_path}: "
            "move it, or start its name with '_'"
        )


@contextlib.contextmanager
def open_state_directory(path: Path | None) -> Iterator[StateDirectory]:
    """Create and lock `path`. If it is None, use a temporary directory, which is removed afterwards."""
    with contextlib.ExitStack() as stack:
        is_temporary = path is None
        if path is None:
            path = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="detnewton-")))
        try:
            path.mkdir(mode=0o700, parents=True, exist_ok=True)
            descriptor = os.open(path / "cluster.lock", os.O_RDWR | os.O_CREAT, 0o600)
        except OSError as error:
            raise InputError(f"cannot use {path} as the state directory: {error.strerror}") from error
        stack.callback(os.close, descriptor)
        _acquire_lock(descriptor, path)
        state = StateDirectory(path.absolute(), is_temporary, descriptor)
        _remove_transient_files(state)  # Those of a run that was killed.
        stack.callback(_remove_transient_files, state)
        state.scratch_directory.mkdir()
        yield state


def _remove_transient_files(state: StateDirectory) -> None:
    state.description_path.unlink(missing_ok=True)
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(state.scratch_directory)


def _acquire_lock(descriptor: int, path: Path) -> None:
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while True:
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return
        if time.monotonic() > deadline:
            raise InputError(f"the state directory {path} is in use by another `train` or `cluster up`")
        time.sleep(0.02)
