"""The script behind `make demo`."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import psutil

from acceptance.processes import is_running

DEMO_COMMAND = [sys.executable, Path(__file__).parents[2] / "scripts" / "demo.py"]


def test_demo_passes_its_audit():
    result = subprocess.run(DEMO_COMMAND, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert "converged=True" in result.stdout
    assert "audit passed" in result.stdout


def test_ctrl_c_leaves_no_process_and_no_file(tmp_path):
    environment = os.environ | {"TMPDIR": str(tmp_path)}
    with subprocess.Popen(DEMO_COMMAND, stderr=subprocess.PIPE, text=True, env=environment, process_group=0) as process:
        assert any(line.startswith("ready:") for line in process.stderr)
        descendants = psutil.Process(process.pid).children(recursive=True)
        os.killpg(process.pid, signal.SIGINT)
        assert process.stderr.read().endswith("demo interrupted\n")
    assert len(descendants) >= 3 + 3 + 8
    assert not any(map(is_running, descendants))
    assert not list(tmp_path.iterdir())
