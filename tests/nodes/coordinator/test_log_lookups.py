"""What the API reads from the version log about copies of models and about expired retrains."""

from email.utils import formatdate

from detnewton.control.state import ClusterState
from detnewton.nodes.coordinator.reporting.retrain_lookup import find_retrain
from detnewton.nodes.coordinator.reporting.versions import TrainingDateCache, describe_version
from tests.storage.conftest import start_replicas
from tests.storage.replicas import FENCE, PUBLISHED, flip_byte, publish_versions

__all__ = ["start_replicas"]


async def test_copy_of_a_damaged_version_is_described_with_the_preceding_commit_time(start_replicas):
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 3)
    await replica.log.republish_version(2, FENCE)
    await replica.stop()
    flip_byte(replica.index.get_entry_path(2))
    await replica.start()
    expected_time = (await replica.log.read_version(1)).committed_at
    overview = await describe_version(replica.log, await replica.log.read_version(4))
    assert (overview.source_version, overview.trained_at) == (2, expected_time)
    assert await TrainingDateCache(replica.log).read_date(4) == formatdate(expected_time, usegmt=True)


async def test_expired_imported_retrain_is_found_by_its_converted_id(start_replicas):
    (replica,) = await start_replicas(1)
    for retrain_id in ("imported", "other"):
        await replica.append_commit(state=PUBLISHED, retrain_id=retrain_id)
    await replica.log.confirm_head()
    state = ClusterState(aliases={"other": "unrelated", "imported": "converted"})
    assert (await find_retrain(state, replica.log, "converted")).attempt.version == 1
