import subprocess
from pathlib import Path

import pytest


@pytest.fixture
def release():
    """The directory of the archives. A test of another release overrides it with a parameter."""
    return "release_0_1"


@pytest.fixture
def extract_fixture(tmp_path, release):
    """Return a function that extracts one archive of `release` and returns its directory."""

    def extract_fixture(name):
        archive_path = Path(__file__).parent / release / f"{name}.tar.xz"
        subprocess.run(["tar", "--no-same-owner", "-xJf", archive_path], cwd=tmp_path, check=True)
        return tmp_path / name

    return extract_fixture
