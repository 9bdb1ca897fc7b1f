"""A restore from a backup that has skipped the entry of the last publication."""

import pytest

from detnewton.control.commands import RestoreCluster
from tests.control.world import World


def restore_version(world, index):
    world.version += 1
    world.apply(RestoreCluster(f"cluster-{world.step}", {world.version: world.trained[index]}))


@pytest.mark.parametrize("is_reverted", [False, True])
@pytest.mark.parametrize("is_lost", [False, True])
def test_correction_is_trained_again_only_if_its_publication_is_lost(is_lost, is_reverted):
    world = World()
    assert world.submit("hour-1") and world.finish()
    assert world.write_files("hour-1") and world.submit("hour-1") and world.finish()
    assert not is_reverted or world.republish(1)
    for _ in range(2):
        restore_version(world, 0 if is_lost else 1)
    assert world.submit("hour-1", allows_older=True)
    assert bool(world.state.list_running()) == is_lost
