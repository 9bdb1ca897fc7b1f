import contextlib
import subprocess
from pathlib import Path

import pytest

from tests.upgrade.stored_clusters import read_options, reserve_ports, restore_backup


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


@pytest.fixture
def upgrade_cluster(tmp_path, release, start_cluster):
    """Return a function that starts this release on an extracted state directory or backup."""
    with contextlib.ExitStack() as stack:

        def upgrade_cluster(directory, *extra_options):
            replica_count, state_directory = 3 if directory.name == "replicas-3" else 1, directory / "state"
            if directory.name != "backup":
                stack.close()
                stack.enter_context(reserve_ports(state_directory, replica_count, release))
            elif not state_directory.exists():
                restore_backup(directory, state_directory)
            options = [*read_options(directory), *extra_options]
            cluster = start_cluster(
                tmp_path / "data", *options, replica_count=replica_count, state_directory=state_directory
            )
            stack.callback(cluster.stop)
            return cluster

        yield upgrade_cluster
