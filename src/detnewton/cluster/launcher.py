"""A process that imports the nodes' libraries once and then forks each node on request.

A forked worker shares the libraries' memory and starts in milliseconds instead of a second. Forking is safe here
because no other thread runs by then, whatever the parent does. Requests arrive on standard input and events leave
on standard output, one JSON value a line. At the end of the input, which also comes when the parent is killed, it
stops every node and exits.
"""

import contextlib
import ctypes
import gc
import logging
import os
import select
import shutil
import signal
import sys
import time
from pathlib import Path
from typing import NoReturn

import msgspec

from detnewton import files
from detnewton.cluster.nodes import Node, get_node_name, preload_libraries
from detnewton.config.deployment import DeploymentConfig, load_config
from detnewton.errors import DetnewtonError
from detnewton.observability.logs import configure_logging

LAUNCHER_NAME = "(launcher)"
"""Its name in the log, which no node can have."""
PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
STDIN, STDOUT = 0, 1

logger = logging.getLogger(__name__)
_prctl = ctypes.CDLL(None).prctl


class LauncherSettings(msgspec.Struct, frozen=True, kw_only=True):
    config_path: str
    """Read at each request, so the file need not exist when the launcher starts."""
    is_state_temporary: bool = False
    runs_workers: bool
    """Otherwise it runs replicas and relays."""
    grace_seconds: float = 0.0
    """The time between SIGTERM and SIGKILL when the nodes are stopped."""
    cleanup_path: str | None = None
    """Removed after the nodes have stopped, even if the parent was killed."""


class NodeEvent(msgspec.Struct, frozen=True):
    name: str
    pid: int
    exit_code: int | None = None
    """None when the node has started; negative if a signal ended it."""


class Launcher:
    """Each node leads a process group, so that its etcd member is stopped with it."""

    def __init__(self, settings: LauncherSettings) -> None:
        self._settings = settings
        self._node_names: dict[int, str] = {}
        self._wakeup_reader, wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.set_wakeup_fd(wakeup_writer, warn_on_full_buffer=False)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        _prctl(PR_SET_CHILD_SUBREAPER, 1)

    def serve_requests(self) -> None:
        """Return at the end of the input."""
        pending = b""
        while True:
            if STDIN in self._wait_for_event([STDIN], None):
                if not (chunk := os.read(STDIN, 1 << 20)):
                    return
                *lines, pending = (pending + chunk).split(b"\n")
                for line in lines:
                    self._start_nodes(msgspec.json.decode(line, type=list[Node]))

    def stop_nodes(self) -> None:
        deadline = time.monotonic() + self._settings.grace_seconds
        if self._settings.grace_seconds:
            for pid in self._node_names:
                os.kill(pid, signal.SIGTERM)
                os.killpg(pid, signal.SIGCONT)
        while self._node_names and (remaining_seconds := deadline - time.monotonic()) > 0:
            self._wait_for_event([], remaining_seconds)
        for pid in self._node_names:
            os.killpg(pid, signal.SIGKILL)
        with contextlib.suppress(ChildProcessError):
            while True:
                os.wait()

    def _start_nodes(self, nodes: list[Node]) -> None:
        config = load_config(Path(self._settings.config_path))
        launcher_pid = os.getpid()
        # Frozen objects are never visited by a child's garbage collector, so their pages stay shared.
        gc.freeze()
        for node in nodes:
            if (pid := os.fork()) == 0:
                _run_forked_node(node, config, launcher_pid)
            os.setpgid(pid, pid)
            self._node_names[pid] = get_node_name(node)
            _send_event(NodeEvent(get_node_name(node), pid))

    def _wait_for_event(self, descriptors: list[int], timeout_seconds: float | None) -> list[int]:
        """Wait for input or for a child's exit, reap exited children, and return the readable descriptors."""
        readable, _, _ = select.select([self._wakeup_reader, *descriptors], [], [], timeout_seconds)
        if self._wakeup_reader in readable:
            os.read(self._wakeup_reader, 1 << 16)
            self._reap_children()
        return readable

    def _reap_children(self) -> None:
        with contextlib.suppress(ChildProcessError):
            # WNOWAIT keeps the pid, which is also the group's id, from being reused before the group is killed.
            while child := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                if name := self._node_names.pop(child.si_pid, None):
                    os.killpg(child.si_pid, signal.SIGKILL)
                exit_code = os.waitstatus_to_exitcode(os.waitpid(child.si_pid, 0)[1])
                if name:
                    _send_event(NodeEvent(name, child.si_pid, exit_code))


def _send_event(event: NodeEvent) -> None:
    with contextlib.suppress(BrokenPipeError):
        os.write(STDOUT, msgspec.json.encode(event) + b"\n")


def _run_forked_node(node: Node, config: DeploymentConfig, launcher_pid: int) -> NoReturn:
    exit_code = 1
    try:
        _prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() == launcher_pid:
            os.setpgid(0, 0)
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            null_descriptor = os.open(os.devnull, os.O_RDWR)
            os.dup2(null_descriptor, STDIN)
            os.dup2(null_descriptor, STDOUT)
            gc.enable()
            configure_logging(get_node_name(node))
            node.run(config)
            exit_code = 0
    except Exception as error:
        _log_fatal_error(error)
    finally:
        os._exit(exit_code)


def _log_fatal_error(error: Exception) -> None:
    """The parent quotes this record when it reports the exit."""
    if isinstance(error, DetnewtonError):
        logger.critical(str(error))
    else:
        logger.critical(repr(error), exc_info=True)


def _remove_path(path: Path) -> None:
    if path.is_dir():
        shutil.rmtree(path, ignore_errors=True)
    else:
        path.unlink(missing_ok=True)


def run_launcher(settings: LauncherSettings) -> NoReturn:
    from detnewton.nodes.transport.runtime import raise_descriptor_limit

    gc.disable()  # Imports allocate many objects and free few.
    files.is_sync_enabled = not settings.is_state_temporary
    raise_descriptor_limit()
    launcher = Launcher(settings)
    configure_logging(LAUNCHER_NAME)
    exit_code = 0
    try:
        preload_libraries(for_workers=settings.runs_workers)
        launcher.serve_requests()
    except Exception as error:
        _log_fatal_error(error)
        exit_code = 1
    launcher.stop_nodes()
    if settings.cleanup_path:
        _remove_path(Path(settings.cleanup_path))
    os._exit(exit_code)  # Finalising the imported libraries would only delay the parent.


if __name__ == "__main__":
    run_launcher(msgspec.json.decode(sys.argv[1], type=LauncherSettings))
