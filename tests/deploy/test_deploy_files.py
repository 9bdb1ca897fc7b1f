"""The alert rules, the Prometheus configuration and the systemd units, checked by their own tools."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from testing.programs import require_program

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


def run_checker(*arguments):
    require_program(arguments[0], shutil.which(arguments[0]))
    result = subprocess.run(arguments, capture_output=True, text=True, cwd=DEPLOY_DIRECTORY)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stderr


def test_alert_rules_pass_their_unit_tests():
    run_checker("promtool", "test", "rules", "alerts.test.yml")


def test_prometheus_configuration_is_valid():
    run_checker("promtool", "check", "config", "--syntax-only", "prometheus.yml")


def test_every_alert_has_a_unit_test_and_a_runbook_section():
    def find_names(pattern, path):
        return set(re.findall(pattern, (DEPLOY_DIRECTORY / path).read_text()))

    alerts = find_names(r"alert: (\w+)", "alerts.yml")
    assert alerts == find_names(r"alertname: (\w+)", "alerts.test.yml")
    assert alerts == find_names(r"### (Detnewton\w+)", "../docs/operations.md")


@pytest.mark.parametrize("role", ["coordinator", "pool", "relay", "worker"])
def test_systemd_accepts_the_unit(tmp_path, role):
    text = (DEPLOY_DIRECTORY / "systemd" / f"detnewton-{role}@.service").read_text()
    path = tmp_path / f"detnewton-{role}@.service"
    path.write_text(text.replace("/opt/detnewton/bin/detnewton", f'"{sys.executable}"'))
    assert path.name.partition("@")[0] not in run_checker("systemd-analyze", "verify", path)
