"""Open bugs of the archive."""

import asyncio
import shutil
from contextlib import suppress

from detnewton.storage.backup.operations import create_backup
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.replica_list import ReplicaList
from testing.known_issues import check_expectation, expect_known_issue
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


@expect_known_issue("the former disks equal those of a stopped deployment")
async def test_former_disks_of_all_replicas_are_no_source_while_no_successor_is_ready(start_replicas, tmp_path):
    leader, *_ = replicas = await start_replicas()
    urls = {replica.name: replica.url for replica in replicas}
    await publish_versions(leader, 1)
    for replica in replicas:
        await replica.wait_until_complete(1)
        replica.index.write_replica_list(ReplicaList(urls=urls, ca_certificate=None, own_name=replica.name))
    for replica in replicas:
        await replica.stop()
    shutil.copytree(tmp_path / "cluster", tmp_path / "former")
    await asyncio.gather(*(replica.start() for replica in replicas))
    await publish_versions(leader, 1)
    for replica in replicas:
        await replica.stop()
    version = None
    with suppress(HistoryUnavailableError):
        version = (await asyncio.to_thread(create_backup, tmp_path / "former", tmp_path / "backup")).version
    check_expectation(version is None, version)
