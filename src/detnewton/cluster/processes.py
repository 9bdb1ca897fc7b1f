"""The parent's side of the launchers: starting nodes, learning of their exits and stopping them."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator, Sequence
from typing import IO

import msgspec

from detnewton.cluster.launcher_messages import LAUNCHER_NAME, LauncherSettings, NodeEvent
from detnewton.cluster.nodes import Node
from detnewton.cluster.state import StateDirectory
from detnewton.errors import DetnewtonError

REPLICA_GRACE_SECONDS = 3.0
EXIT_TIMEOUT_SECONDS = 30.0
LOG_TAIL_BYTES = 2**20


class _LogRecord(msgspec.Struct):
    node: str
    level: str
    message: str


class LauncherProcess:
    def __init__(self, settings: LauncherSettings, log_file: IO[bytes], lock_descriptor: int) -> None:
        """The launcher and its nodes inherit `lock_descriptor`, so the lock is held until the last one has exited."""
        self._log_file = log_file
        self._log_offset = log_file.tell()
        self._requested_count = 0
        self._events: dict[str, NodeEvent] = {}
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", "detnewton.cluster.launcher", msgspec.json.encode(settings)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log_file,
            pass_fds=[lock_descriptor],
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
            process_group=0,  # Ctrl-C reaches only the parent, which stops the nodes in order.
        )
        assert self._process.stdin and self._process.stdout
        self._requests = self._process.stdin
        threading.Thread(target=self._read_events, args=[self._process.stdout], daemon=True).start()

    def start_nodes(self, nodes: Sequence[Node]) -> None:
        self._requested_count += len(nodes)
        with contextlib.suppress(BrokenPipeError):  # `describe_exits` reports the failure.
            self._requests.write(msgspec.json.encode(nodes) + b"\n")
            self._requests.flush()

    def has_started_all(self) -> bool:
        return len(self._events) == self._requested_count

    def get_pid(self, name: str) -> int:
        return self._events[name].pid

    def describe_exits(self) -> list[str]:
        """Return a sentence for each node that has exited. Raise `DetnewtonError` if the launcher itself has."""
        if (exit_code := self._process.poll()) is not None:
            cause = self._read_fatal_errors().get(LAUNCHER_NAME, "")
            raise DetnewtonError(f"the process that starts the nodes {_describe_exit_code(exit_code)}{cause}")
        exits = [(name, event.exit_code) for name, event in self._events.copy().items() if event.exit_code is not None]
        causes = self._read_fatal_errors() if exits else {}
        return [f"{name} {_describe_exit_code(exit_code)}{causes.get(name, '')}" for name, exit_code in exits]

    def request_stop(self) -> None:
        if not self._requested_count:
            self._process.kill()  # It may still be importing.
        with contextlib.suppress(BrokenPipeError):
            self._requests.close()

    def wait_until_stopped(self) -> None:
        try:
            self._process.wait(EXIT_TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()

    def _read_events(self, stream: IO[bytes]) -> None:
        with stream:
            for line in stream:
                event = msgspec.json.decode(line, type=NodeEvent)
                self._events[event.name] = event

    def _read_fatal_errors(self) -> dict[str, str]:
        causes = {}
        offset = max(self._log_offset, os.fstat(self._log_file.fileno()).st_size - LOG_TAIL_BYTES)
        for line in os.pread(self._log_file.fileno(), LOG_TAIL_BYTES, offset).splitlines():
            with contextlib.suppress(msgspec.DecodeError):
                record = msgspec.json.decode(line, type=_LogRecord)
                if record.level == "critical":
                    causes[record.node] = f": {record.message}"
        return causes


def _describe_exit_code(exit_code: int) -> str:
    if exit_code >= 0:
        return f"exited with status {exit_code}"
    hint = ", as happens when memory runs out" if exit_code == -signal.SIGKILL else ""
    return f"was ended by signal {-exit_code} ({signal.strsignal(-exit_code)}){hint}"


@contextlib.contextmanager
def open_launchers(state: StateDirectory) -> Iterator[tuple[LauncherProcess, LauncherProcess]]:
    """Yield the launcher of the workers and that of the replicas and relays. They import their libraries in parallel.

    Workers are killed at once, because they write their state atomically. So are replicas whose state is temporary.
    """
    worker_settings = LauncherSettings(config_path=str(state.config_path), runs_workers=True)
    server_settings = LauncherSettings(
        config_path=str(state.config_path),
        runs_workers=False,
        grace_seconds=0.0 if state.is_temporary else REPLICA_GRACE_SECONDS,
        cleanup_path=str(state.path if state.is_temporary else state.description_path),
    )
    launchers: list[LauncherProcess] = []
    with state.log_path.open("a+b") as log_file:
        try:
            for settings in (worker_settings, server_settings):
                launchers.append(LauncherProcess(settings, log_file, state.lock_descriptor))
            yield launchers[0], launchers[1]
        finally:
            for launcher in launchers:
                launcher.request_stop()
            for launcher in launchers:
                launcher.wait_until_stopped()
