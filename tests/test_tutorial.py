"""Runs the commands of docs/tutorial.md in one shell."""

import os
import re
import subprocess
import sys
from pathlib import Path

TUTORIAL = (Path(__file__).parent.parent / "docs" / "tutorial.md").read_text()
WAIT_UNTIL_READY = "until [ -e state/cluster.json ]; do kill -0 $! || exit; sleep 0.1; done"


def test_tutorial_publishes_three_hours_and_rejects_the_fourth(tmp_path):
    (tmp_path / "read_model.py").write_text(re.search(r"```python\n(.*?)```", TUTORIAL, re.DOTALL)[1])
    commands = re.findall(r"^\$ (.*)", TUTORIAL, re.MULTILINE)
    lines = [
        f"{command}\n{WAIT_UNTIL_READY}" if command.endswith("&") else f"{command} || echo {index} $? >> failures"
        for index, command in enumerate(commands)
    ]
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    script = "\n".join([*lines, "wait"])
    result = subprocess.run(["bash", "-c", script], cwd=tmp_path, env=environment, capture_output=True, text=True)

    assert result.returncode == 0, result.stderr
    rejected_index = commands.index("detnewton retrain hour-3 --wait --state-directory state")
    assert (tmp_path / "failures").read_text() == f"{rejected_index} 1\n", result.stderr
    assert re.findall(r"^\d+ (hour-\d) \[", result.stdout, re.MULTILINE) == ["hour-1", "hour-2"]
    for text in ("3 of 4 workers respond", "clicks are missing", "audit passed"):
        assert text in TUTORIAL and text in result.stdout + result.stderr
