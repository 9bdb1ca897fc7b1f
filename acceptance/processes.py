"""Process faults. The fault suite injects them through this module too."""

import contextlib
import signal
import time
from collections.abc import Callable, Iterable, Iterator

import psutil


def wait_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    """Return whether `condition` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def is_running(process: psutil.Process) -> bool:
    """A zombie whose other threads have not exited still holds its files and sockets."""
    try:
        return process.is_running() and (process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1)
    except psutil.NoSuchProcess:
        return False


def is_stopped(process: psutil.Process) -> bool:
    try:
        return process.status() == psutil.STATUS_STOPPED
    except psutil.NoSuchProcess:
        return False


def list_descendants(process: psutil.Process) -> list[psutil.Process]:
    try:
        return process.children(recursive=True)
    except psutil.NoSuchProcess:
        return []


def send_signal(processes: Iterable[psutil.Process], signal_number: int) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def kill_processes(processes: list[psutil.Process]) -> None:
    send_signal(processes, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, processes)), 30)


@contextlib.contextmanager
def pause_processes(processes: list[psutil.Process]) -> Iterator[None]:
    send_signal(processes, signal.SIGSTOP)
    wait_until(lambda: all(is_stopped(process) or not is_running(process) for process in processes), 10)
    try:
        yield
    finally:
        send_signal(processes, signal.SIGCONT)
