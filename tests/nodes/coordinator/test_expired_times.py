"""A version's entry keeps its snapshot's logical time after its retrain has expired."""

from msgspec.structs import replace

from detnewton.control import outcomes
from detnewton.control.commands import SubmitRetrain
from detnewton.control.state import LogicalTime, SnapshotId
from detnewton.nodes.coordinator.leadership import operations
from testing.shards import build_columns, write_columns
from testing.snapshot_files import write_stated_time
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import build_request, publish_active_retrain, run_idle_leader


async def test_revert_restores_the_time_of_an_expired_retrain(deployment, tmp_path, monkeypatch):
    async def submit_time(term, time):
        request = replace(build_request(term.state, "latest"), snapshot=SnapshotId("latest", LogicalTime("", time)))
        return await operations.submit_retrain(term, SubmitRetrain(request, "", revision=term.state.revision))

    monkeypatch.setattr(outcomes, "RETAINED_RETRAIN_COUNT", 1)
    deployment.write_snapshot("latest")
    retrain_ids, versions = [], []
    async with run_idle_leader(deployment.config) as term:
        for hour in (1, 2, 3):
            write_columns(tmp_path / "data/latest/part.parquet", build_columns(row_count=10 * hour))
            write_stated_time(tmp_path / "data/latest", 3600 * hour)
            retrain_ids.append(await submit_time(term, 3600 * hour))
            await wait_until_async(lambda: term.state.list_running())
            versions.append(await publish_active_retrain(term))
        due_id = await submit_time(term, 3600 * 4)
        assert retrain_ids[0] not in term.state.retrains

        await operations.revert_model(term, versions[0], term.state.revision)

        assert term.state.get_model("default").publication.snapshot == SnapshotId("latest", LogicalTime("", 3600))
        assert not term.state.retrains[due_id].is_finished
