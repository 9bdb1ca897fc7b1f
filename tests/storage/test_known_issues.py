"""Open bugs of the archive."""

import shutil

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
