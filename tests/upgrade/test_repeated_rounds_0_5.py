"""Release 0.5.0 could commit a retrain's rounds as 1, 1, 2, 2, 3."""

import re
import tarfile

import pytest

from testing.cluster import run_cluster
from testing.commands import run_command
from testing.retrains import retrain_hour
from tests.upgrade.stored_clusters import restore_backup
from tests.upgrade.write_repeated_rounds_0_5 import FIXTURE_PATH, OPTIONS, write_hour

STORED_ROUND_COUNT = 22
UNORDERED_VERSIONS = [9, 10, 11, 15, 16, 17]
"""The rounds 2, 2 and 3 of hour-1 and of hour-2. Each follows a round of the other runner."""


def count_replayed_rounds(directory):
    result = run_command("audit", "--state-directory", directory)
    assert result.returncode == 1
    assert list(map(int, re.findall(r"version (\d+)", result.stderr))) == UNORDERED_VERSIONS
    return int(re.search(r"Every other check has passed: \d+ versions, (\d+) rounds replayed", result.stderr)[1])


@pytest.mark.parametrize("source", ["state", "backup"])
def test_history_continues_and_the_audit_reports_only_the_repeated_rounds(tmp_path, source):
    with tarfile.open(FIXTURE_PATH) as archive:
        archive.extractall(tmp_path, filter="data")
    assert count_replayed_rounds(tmp_path / source) == STORED_ROUND_COUNT
    state_directory = tmp_path / ("state" if source == "state" else "restored")
    if source == "backup":
        restore_backup(tmp_path, state_directory)
    write_hour(tmp_path / "data", 4)
    with run_cluster(tmp_path / "data", state_directory, *OPTIONS, replica_count=1) as cluster:
        assert cluster.client.get_model().snapshot == "hour-3"
        status = retrain_hour(cluster, 4)
    assert status.state == "published"
    assert count_replayed_rounds(state_directory) >= STORED_ROUND_COUNT + status.round_count
