"""Starts, suspends and kills the processes of nodes. The cluster, deployment and replica set fixtures build on it."""

import contextlib
import signal
import subprocess

import psutil

from acceptance.processes import is_running, list_descendants
from testing.waiting import wait_until


@contextlib.contextmanager
def run_process(command, stop_signal=signal.SIGTERM, **popen_options):
    """Yield the `Popen`. On exit, send `stop_signal` and wait for the process."""
    with subprocess.Popen(list(map(str, command)), **popen_options) as process:
        try:
            yield process
        finally:
            process.send_signal(stop_signal)


def kill_processes(processes):
    """Send SIGKILL to each `psutil.Process` but not to its descendants, and wait until those have exited too."""
    descendants = [child for process in processes for child in list_descendants(process)]
    for process in processes:
        process.kill()
    wait_until(lambda: not any(map(is_running, [*processes, *descendants])))


class NodeProcesses(dict):
    """The `Popen` of each node by name, until `kill_nodes` removes it. As a context manager, it kills all on exit."""

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.kill_nodes(list(self))

    def start_node(self, name, command, **popen_options):
        self[name] = subprocess.Popen(command, **popen_options)

    def get_process(self, name):
        return psutil.Process(self[name].pid)

    def kill_nodes(self, names):
        """Signal all of `names` before waiting for any. A node may have exited already."""
        kill_processes([self.get_process(name) for name in names if self[name].poll() is None])
        for name in names:
            self.pop(name).wait()


def suspend_process(process):
    """Send SIGSTOP to a `psutil.Process`, and wait until all its threads have stopped.

    The kernel wakes one thread to handle the signal. The others keep running until that thread is scheduled.
    """

    def is_stopped(thread):
        try:
            return psutil.Process(thread.id).status() in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE)
        except psutil.NoSuchProcess:
            return True

    process.suspend()
    wait_until(lambda: all(map(is_stopped, process.threads())))
