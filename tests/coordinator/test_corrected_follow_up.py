"""A correction that arrives during a follow-up for other change times."""

from msgspec.structs import replace

from detnewton.nodes.coordinator.file_watcher import list_retrain_files
from tests.coordinator.idle_leader import run_idle_leader, submit_snapshot
from tests.coordinator.test_repeated_requests import write_hour


async def test_corrected_files_need_only_the_minimum_coverage(deployment, tmp_path):
    deployment.write_snapshot("hour-1")
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await submit_snapshot(term, deployment, "hour-1")
        retrain = replace(term.queue.submitted_inputs[retrain_id], keeps_coverage=True)
        listed, _ = await list_retrain_files(term, deployment.config.snapshots, retrain, trusts_cache=False)
        assert listed.keeps_coverage
        write_hour(tmp_path / "data", 1, seed=9)
        listed, _ = await list_retrain_files(term, deployment.config.snapshots, retrain, trusts_cache=False)
        assert not listed.keeps_coverage
