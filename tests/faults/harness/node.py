"""One node's process, through its kills and restarts."""

import contextlib
import multiprocessing
import resource
import signal

import psutil

from acceptance.processes import is_running, is_stopped, send_signal
from tests.faults.harness import launcher
from tests.faults.harness.waiting import wait_until

CONTEXT = multiprocessing.get_context("forkserver")
CONTEXT.set_forkserver_preload([launcher.__name__])


class NodeProcess:
    def __init__(self, name, node, config, log_connection, install_defect):
        self.name = name
        self.control = CONTEXT.RawValue(launcher.Control)
        self.listeners = []
        """The proxies in front of the node. They refuse connections while it is not running."""
        self.is_paused = False
        self.install_patch = install_defect
        """Called in the node's process at each start."""
        self.config = config
        self._node, self._arguments = node, (self.control, log_connection)
        self._child = None

    @property
    def exit_code(self):
        """Not None if the process has exited by itself."""
        return self._child and self._child.exitcode

    async def start(self, armed_stage=0):
        self.control.armed_stage = armed_stage
        self._child = CONTEXT.Process(
            target=launcher.run_node, args=(self._node, self.config, *self._arguments, self.install_patch), daemon=True
        )
        self._child.start()
        for listener in self.listeners:
            await listener.open()

    async def kill(self):
        """Send SIGKILL, and wait until the node and its etcd member have exited."""
        if self._child is None:
            return
        processes = self.list_processes()
        child, self._child, self.is_paused = self._child, None, False
        child.kill()
        for listener in self.listeners:
            listener.close()
        await wait_until(lambda: child.exitcode is not None, f"{self.name} exits")
        await wait_until(lambda: not any(map(is_running, processes)), f"the etcd member of {self.name} exits")
        child.close()

    def list_processes(self):
        """Return the node's process, then its etcd member if one is running."""
        with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
            if self._child is not None:
                pid = self._child.pid
                with open(f"/proc/{pid}/task/{pid}/children") as children:
                    return [psutil.Process(int(item)) for item in (pid, *children.read().split())]
        return []

    def terminate(self):
        send_signal(self.list_processes()[:1], signal.SIGTERM)

    def dump_stacks(self):
        send_signal(self.list_processes()[:1], signal.SIGUSR1)

    def pause(self):
        self.is_paused = True
        send_signal(self.list_processes()[:1], signal.SIGSTOP)

    def resume(self):
        self.is_paused = False
        send_signal(self.list_processes()[:1], signal.SIGCONT)

    def signal_member(self, signal_number):
        send_signal(self.list_processes()[1:], signal_number)

    def limit_file_size(self, byte_count):
        for process in self.list_processes():
            with contextlib.suppress(psutil.NoSuchProcess):
                process.rlimit(resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))

    def is_stopped(self):
        return any(map(is_stopped, self.list_processes()[:1]))
