"""Open bugs of the archive."""

import shutil
import subprocess
from contextlib import suppress

from detnewton.storage.backup.operations import create_backup
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.index import VersionIndex
from testing.known_issues import check_expectation, expect_known_issue
from testing.retrains import publish_snapshot
from testing.snapshot_files import write_snapshots
from testing.waiting import wait_until
from tests.storage.clusters import get_data_directory
from tests.storage.replicas import publish_versions


@expect_known_issue("the catch-up copies every entry")
async def test_work_before_an_emptied_replica_is_ready_does_not_grow_with_the_history(start_replicas):
    leader, other, emptied = await start_replicas()
    copied_counts = {}
    for version_count in (5, 50):
        await publish_versions(leader, version_count - leader.history.get_statistics().version)
        for replica in (other, emptied):
            await replica.wait_until_complete(version_count)
        await emptied.stop()
        shutil.rmtree(emptied.data_directory)
        await emptied.serve_routes()
        await emptied.history.catch_up()
        copied_counts[version_count] = len(list(emptied.index.versions_path.iterdir()))
        await emptied.open_log()
    check_expectation(copied_counts[50] <= 2 * copied_counts[5], copied_counts)


@expect_known_issue("a disk for every name and address needs no other proof")
def test_former_disks_of_all_replicas_are_no_source_while_their_successors_run(start_cluster, tmp_path):
    cluster = start_cluster(write_snapshots(tmp_path / "data", 2))
    directories = {name: get_data_directory(cluster, name) for name in ("replica-0", "replica-1", "replica-2")}
    version = publish_snapshot(cluster, "hour-0").version
    for directory in directories.values():  # The renewal is the last version.
        wait_until(lambda directory=directory: VersionIndex(directory).read_state().complete_version > version)
    for name in directories:
        cluster.kill_node(name)
    (former := tmp_path / "former").mkdir()
    subprocess.run(["cp", "--archive", "--sparse=always", *directories.values(), former], check=True)
    assert create_backup(former, tmp_path / "current").omissions == []
    for name in directories:
        cluster.restart_node(name)
    version = publish_snapshot(cluster, "hour-1").version
    with suppress(HistoryUnavailableError):
        report = create_backup(former, tmp_path / "stale")
        check_expectation(report.version >= version, report)
