"""The entry point of every node's process. It wraps functions, then runs the unmodified product.

The fork server imports this module once, so a node starts without importing or compiling anything.
"""

import asyncio
import ctypes
import faulthandler
import gc
import multiprocessing
import os
import resource
import shutil
import signal
import sys
import threading
import time

from detnewton.cluster.nodes import preload_libraries
from tests.faults.harness.stages import install_breakpoints, install_inventory_barrier, install_transaction_shield

preload_libraries(for_workers=True)
preload_libraries(for_workers=False)


class Control(ctypes.Structure):
    """Memory that a node shares with the harness."""

    _fields_ = (
        ("armed_stage", ctypes.c_int),
        ("shielded_transaction", ctypes.c_int),
        ("awaits_every_inventory", ctypes.c_bool),
        ("wall_clock_offset", ctypes.c_double),
        ("monotonic_clock_offset", ctypes.c_double),
    )


def run_node(node, config, control, log_connection, install_defect):
    os.setsid()  # Job control must not signal a stopped node.
    os.dup2(log_connection.fileno(), 2)
    threading.Thread(target=_exit_with_harness, daemon=True).start()
    _install_clock_offsets(control)
    _install_disk_usage()
    _install_stack_dump()
    if install_defect:
        install_defect()
    install_transaction_shield(control)
    install_inventory_barrier(control)
    install_breakpoints(control)
    node.run(config)


def _install_stack_dump():
    """SIGUSR1 writes the stack of every thread to the log, and then, unless the main thread hangs, of every task."""

    def print_tasks(*_):
        for task in [item for item in gc.get_objects() if type(item) is asyncio.Task and not item.done()]:
            locations, coroutine = [], task.get_coro()
            while frame := getattr(coroutine, "cr_frame", None):
                locations.append(f"{frame.f_code.co_qualname}:{frame.f_lineno}")
                coroutine = coroutine.cr_await
            sys.stderr.write(f"task of process {os.getpid()}: {' > '.join(locations)}\n")

    signal.signal(signal.SIGUSR1, print_tasks)
    faulthandler.register(signal.SIGUSR1, chain=True)


def _exit_with_harness():
    multiprocessing.parent_process().join()
    os._exit(1)


def _install_clock_offsets(control):
    read_wall_clock, read_monotonic_clock = time.time, time.monotonic
    time.time = lambda: read_wall_clock() + control.wall_clock_offset
    time.time_ns = lambda: int(time.time() * 1e9)
    time.monotonic = lambda: read_monotonic_clock() + control.monotonic_clock_offset


def _install_disk_usage():
    """A full disk is a file size limit of 0, which fails every write in the kernel. Report it as no free space too."""
    read_usage = shutil.disk_usage

    def read_limited_usage(path):
        is_full = resource.getrlimit(resource.RLIMIT_FSIZE)[0] == 0
        return read_usage(path)._replace(free=0) if is_full else read_usage(path)

    shutil.disk_usage = read_limited_usage
