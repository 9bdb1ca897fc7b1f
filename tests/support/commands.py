"""Running the real command."""

import json
import os
import subprocess
import sys

import psutil

from tests.support.waiting import wait_until

COMMAND = [sys.executable, "-m", "detnewton"]


def run_command(*arguments, env=None, cwd=None):
    """Run `detnewton` to completion. `env` is added to the current environment."""
    result = subprocess.run(
        [*COMMAND, *map(str, arguments)], capture_output=True, text=True, env=os.environ | (env or {}), cwd=cwd
    )
    assert "Traceback" not in result.stderr, result.stderr
    return result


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


def run_audit(directory):
    return json.loads(run_successfully("audit", "--state-directory", directory, "--json"))


def run_successfully(*arguments):
    """Assert that the command succeeds, and return its standard output."""
    result = run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout
