"""The list of retrains while they change."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

from detnewton.nodes.coordinator.reporting import status
from tests.control.world import CONFIG, World


async def test_list_has_one_entry_for_a_retrain_whose_files_have_changed():
    world = World()
    retrain_id = world.submit("hour-1")
    assert world.write_files("hour-1") and world.finish()
    replica = SimpleNamespace(
        config=CONFIG, read_state=AsyncMock(return_value=world.state), fetch_live_state=AsyncMock()
    )
    assert [(item.id, item.attempt) for item in await status.read_recent_retrains(replica, 9)] == [(retrain_id, 2)]
