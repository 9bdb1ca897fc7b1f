"""Running the real command."""

import json
import os
import subprocess
import sys

COMMAND = [sys.executable, "-m", "detnewton"]


def run_command(*arguments, env=None, cwd=None):
    """Run `detnewton` to completion. `env` is added to the current environment."""
    result = subprocess.run(
        [*COMMAND, *map(str, arguments)], capture_output=True, text=True, env=os.environ | (env or {}), cwd=cwd
    )
    assert "Traceback" not in result.stderr, result.stderr
    return result


def run_audit(directory):
    return json.loads(run_successfully("audit", "--state-directory", directory, "--json"))


def run_successfully(*arguments):
    """Assert that the command succeeds, and return its standard output."""
    result = run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout
