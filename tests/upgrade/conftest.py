import subprocess
from pathlib import Path

import pytest

FIXTURE_DIRECTORY = Path(__file__).parent / "release_0_1"


@pytest.fixture
def extract_fixture(tmp_path):
    """Return a function that extracts one archive of release 0.1.0 and returns its directory."""

    def extract_fixture(name):
        subprocess.run(
            ["tar", "--no-same-owner", "-xJf", FIXTURE_DIRECTORY / f"{name}.tar.xz"], cwd=tmp_path, check=True
        )
        return tmp_path / name

    return extract_fixture
