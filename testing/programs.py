"""Optional programs of the tests. `.ci/run` installs them, and sets `CI` so that no test is skipped for one."""

import os

import pytest


def require_program(name, is_installed):
    if not is_installed:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"{name} is not installed")
