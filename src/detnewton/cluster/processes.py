"""The parent's side of the launchers: starting nodes, learning of their exits and stopping them."""

import contextlib
import fcntl
import functools
import math
import os
import signal
import sys
import threading
from collections.abc import Iterator, Sequence
from typing import IO, NoReturn

import msgspec

from detnewton.cluster.launcher import LAUNCHER_NAME, LauncherSettings, NodeEvent, run_launcher
from detnewton.cluster.nodes import Node
from detnewton.cluster.state import StateDirectory
from detnewton.concurrency.resources import count_cores
from detnewton.errors import DetnewtonError

REPLICA_GRACE_SECONDS = 3.0
EXIT_TIMEOUT_SECONDS = 30.0
LOG_TAIL_BYTES = 2**20
NODES_PER_LAUNCHER = 128
"""One process forks only about 100 nodes a second."""
NODE_ENVIRONMENT = {
    # A machine full of processes has no use for the libraries' thread pools.
    "OPENBLAS_NUM_THREADS": "1",
    "UV_THREADPOOL_SIZE": "1",
    # Arrow's default allocator clears several huge pages in every worker, however small its shard.
    "ARROW_DEFAULT_MEMORY_POOL": "system",
}


class _LogRecord(msgspec.Struct):
    node: str
    level: str
    message: str


class _LauncherProcess:
    def __init__(self, settings: LauncherSettings, log_file: IO[bytes], lock_descriptor: int) -> None:
        """The launcher and its nodes inherit `lock_descriptor`, so the lock is held until the last one has exited."""
        (request_reader, request_writer), (event_reader, event_writer) = os.pipe(), os.pipe()
        self._pid = os.fork()
        if self._pid == 0:
            _become_launcher(settings, [request_reader, event_writer, log_file.fileno(), lock_descriptor])
        os.close(request_reader)
        os.close(event_writer)
        os.set_blocking(event_reader, False)
        self._requests, self._events = os.fdopen(request_writer, "wb"), os.fdopen(event_reader, "rb", buffering=0)
        self._has_nodes = False

    def start_nodes(self, nodes: Sequence[Node]) -> None:
        self._has_nodes = True
        with contextlib.suppress(BrokenPipeError):  # `NodeGroup.describe_exits` reports the failure.
            self._requests.write(msgspec.json.encode(nodes) + b"\n")
            self._requests.flush()

    def read_events(self) -> list[NodeEvent]:
        """Return the new events without blocking. Each is short enough to be written atomically."""
        return [msgspec.json.decode(line, type=NodeEvent) for line in (self._events.read() or b"").splitlines()]

    def get_exit_code(self) -> int | None:
        status = os.waitid(os.P_PID, self._pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return None if status is None else status.si_status * (1 if status.si_code == os.CLD_EXITED else -1)

    def request_stop(self) -> None:
        if not self._has_nodes:
            os.kill(self._pid, signal.SIGKILL)  # It may still be importing.
        self._events.close()
        with contextlib.suppress(BrokenPipeError):
            self._requests.close()

    def wait_until_stopped(self) -> None:
        timer = threading.Timer(EXIT_TIMEOUT_SECONDS, os.kill, [self._pid, signal.SIGKILL])
        timer.start()
        try:
            os.waitpid(self._pid, 0)
        finally:
            timer.cancel()


def _become_launcher(settings: LauncherSettings, descriptors: list[int]) -> NoReturn:
    """Run in a forked process, in which only `descriptors` stay open, numbered from 0."""
    try:
        os.setpgid(0, 0)  # Ctrl-C reaches only the parent, which stops the nodes in order.
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, signal.SIG_DFL)
        copies = [fcntl.fcntl(descriptor, fcntl.F_DUPFD, len(descriptors)) for descriptor in descriptors]
        for number, copy in enumerate(copies):
            os.dup2(copy, number)
        os.closerange(len(descriptors), max(map(int, os.listdir("/proc/self/fd"))) + 1)
        os.environ.update(NODE_ENVIRONMENT)
        # A loaded library ignores `NODE_ENVIRONMENT`, and has lost its threads. Otherwise the imports so far are kept.
        if "numpy" in sys.modules:
            os.execl(sys.executable, sys.executable, "-P", "-m", run_launcher.__module__, msgspec.json.encode(settings))
        run_launcher(settings)
    finally:
        os._exit(1)


class NodeGroup:
    """Nodes that need the same libraries. The first launcher starts at once, and more are added for many nodes."""

    def __init__(self, settings: LauncherSettings, log_file: IO[bytes], lock_descriptor: int) -> None:
        self._log_file = log_file
        self._log_offset = log_file.tell()
        self._node_count = 0
        self._events: dict[str, NodeEvent] = {}
        self._exit_messages: dict[str, str] = {}
        self._start_launcher = functools.partial(_LauncherProcess, settings, log_file, lock_descriptor)
        self.launchers = [self._start_launcher()]

    def add_launchers(self, node_count: int) -> None:
        launcher_count = min(math.ceil(node_count / NODES_PER_LAUNCHER), count_cores())
        while len(self.launchers) < launcher_count:
            self.launchers.append(self._start_launcher())

    def start_nodes(self, nodes: Sequence[Node]) -> None:
        self._node_count += len(nodes)
        for index, launcher in enumerate(self.launchers):
            launcher.start_nodes(nodes[index :: len(self.launchers)])

    def has_started_all(self) -> bool:
        return len(self._update_events()) == self._node_count

    def _update_events(self) -> dict[str, NodeEvent]:
        self._events.update((event.name, event) for launcher in self.launchers for event in launcher.read_events())
        return self._events

    def get_pid(self, name: str) -> int:
        return self._update_events()[name].pid

    def describe_exits(self) -> list[str]:
        """Return a sentence for each node that has exited. Raise `DetnewtonError` if a launcher has."""
        for launcher in self.launchers:
            if (exit_code := launcher.get_exit_code()) is not None:
                cause = self._read_fatal_errors().get(LAUNCHER_NAME, "")
                raise DetnewtonError(f"the process that starts the nodes {_describe_exit_code(exit_code)}{cause}")
        exit_codes = {
            name: event.exit_code
            for name, event in self._update_events().items()
            if event.exit_code is not None and name not in self._exit_messages
        }
        causes = self._read_fatal_errors() if exit_codes else {}
        for name, code in exit_codes.items():
            self._exit_messages[name] = f"{name} {_describe_exit_code(code)}{causes.get(name, '')}"
        return list(self._exit_messages.values())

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
def open_node_groups(state: StateDirectory) -> Iterator[tuple[NodeGroup, NodeGroup]]:
    """Yield the group of the workers and that of the replicas and relays. They import their libraries in parallel.

    Workers are killed at once, because they write their state atomically. So are replicas whose state is temporary.
    """
    worker_settings = LauncherSettings(config_path=str(state.config_path), runs_workers=True)
    server_settings = LauncherSettings(
        config_path=str(state.config_path),
        runs_workers=False,
        is_state_temporary=state.is_temporary,
        grace_seconds=0.0 if state.is_temporary else REPLICA_GRACE_SECONDS,
        cleanup_path=str(state.path if state.is_temporary else state.description_path),
    )
    groups: list[NodeGroup] = []
    with state.log_path.open("a+b") as log_file:
        try:
            for settings in (worker_settings, server_settings):
                groups.append(NodeGroup(settings, log_file, state.lock_descriptor))
            yield groups[0], groups[1]
        finally:
            launchers = [launcher for group in groups for launcher in group.launchers]
            for launcher in launchers:
                launcher.request_stop()
            for launcher in launchers:
                launcher.wait_until_stopped()
