"""Reads of local files in a child process. Unlike a thread, it can be killed if a read hangs."""

import json
import select
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress

from detnewton.readers.stores.data_file import DataFile
from detnewton.readers.stores.downloads import ByteRange

PROCESS_PROBE_STALL_COUNT = 128
"""Once this many threads of one kind of reader hang, it probes each further file in a process first."""
MAX_PROBE_PROCESS_COUNT = 8
"""Of one kind of reader, at once."""
PROBE_TIMEOUT_SECONDS = 5.0
_START_TIMEOUT_SECONDS = 60.0
_MAX_UNKILLABLE_COUNT = 32
"""A process survives SIGKILL during an uninterruptible wait, and keeps about 3 MB."""
_PROGRAM = """
import json, os, signal, sys
def report_progress():
    signal.setitimer(signal.ITIMER_REAL, float(sys.argv[1]))  # It also applies if the parent has exited.
    os.write(1, b".")
files = json.load(sys.stdin)
report_progress()
for path, ranges in files:
    try:
        os.stat(path.encode())
        with open(path.encode(), "rb", buffering=0) as source:
            for start, stop in ranges:
                for offset in range(start, stop, 2**18):
                    os.pread(source.fileno(), min(2**18, stop - offset), offset)
                    report_progress()
    except BrokenPipeError:
        break
    except OSError:
        pass
"""
_killed_processes: list[subprocess.Popen[bytes]] = []
_lock = threading.Lock()


class ProbeTimeoutError(Exception):
    """A file hangs. Nothing waits for it, so its reader must probe it again later."""


def probe_in_process(
    files: Sequence[tuple[DataFile, Sequence[ByteRange]]], report_progress: Callable[[], None]
) -> None:
    """Raise `ProbeTimeoutError` if a read of the ranges hangs. The reader reports all other errors.

    If no process can be started, or killed ones do not end, the files pass and so hang in the reader's thread.
    """
    with _lock:
        _killed_processes[:] = [process for process in _killed_processes if process.poll() is None]
        if not files or len(_killed_processes) >= _MAX_UNKILLABLE_COUNT:
            return
    with suppress(OSError):
        command = [sys.executable, "-I", "-S", "-c", _PROGRAM, str(PROBE_TIMEOUT_SECONDS)]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert process.stdin and process.stdout
        try:
            with process.stdin:
                process.stdin.write(json.dumps([(file.path, ranges) for file, ranges in files]).encode())
            poller, timeout_seconds = select.poll(), _START_TIMEOUT_SECONDS
            poller.register(process.stdout, select.POLLIN)
            while poller.poll(1000 * timeout_seconds):
                if not process.stdout.read1():  # type: ignore[attr-defined]
                    if process.wait() == -signal.SIGALRM:
                        break
                    return
                timeout_seconds = PROBE_TIMEOUT_SECONDS
                report_progress()
            raise ProbeTimeoutError(f"its storage has not answered for {timeout_seconds:g} s")
        finally:
            process.stdout.close()
            process.kill()
            with _lock:
                _killed_processes.append(process)
