"""What the API reads from the version log about copies of models and about expired retrains."""

from email.utils import formatdate

import pytest

from detnewton.control.state import ClusterState
from detnewton.nodes.coordinator.reporting.retrain_lookup import find_retrain
from detnewton.nodes.coordinator.reporting.versions import TrainingDateCache, describe_version
from tests.storage.conftest import start_replicas
from tests.storage.replicas import FENCE, PUBLISHED, flip_byte, publish_versions

__all__ = ["start_replicas"]


@pytest.mark.parametrize(
    ("source_versions", "damaged_versions", "dating_version"),
    [([2], [2], 1), ([1], [1], 2), ([3], [2, 3], 1), ([2], [1, 2], 3), ([1], [1, 2, 3], 4), ([2, 4], [2], 1)],
)
async def test_copy_of_a_damaged_version_is_described_with_the_nearest_commit_time(
    start_replicas, source_versions, damaged_versions, dating_version
):
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 3)
    for version in source_versions:
        await replica.log.republish_version(version, FENCE)
    await replica.stop()
    for version in damaged_versions:
        flip_byte(replica.index.get_entry_path(version))
    await replica.start()
    expected_time, copy = (
        (await replica.log.read_version(dating_version)).committed_at,
        await replica.log.confirm_head(),
    )
    overview = await describe_version(replica.log, copy)
    assert (overview.source_version, overview.trained_at) == (source_versions[-1], expected_time)
    assert await TrainingDateCache(replica.log).read_date(copy.version) == formatdate(expected_time, usegmt=True)


async def test_expired_imported_retrain_is_found_by_its_converted_id(start_replicas):
    (replica,) = await start_replicas(1)
    for retrain_id in ("imported", "other"):
        await replica.append_commit(state=PUBLISHED, retrain_id=retrain_id)
    await replica.log.confirm_head()
    state = ClusterState(aliases={"other": "unrelated", "imported": "converted"})
    assert (await find_retrain(state, replica.log, "converted")).attempt.version == 1
