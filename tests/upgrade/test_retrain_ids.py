from msgspec.structs import replace

from detnewton.control.state import LogicalTime, SnapshotId, TrainingRequest
from detnewton.formats.settings import TrainingSettings

RELEASE_0_5_ID = "056bc13729cb8727d32cdf83"


def test_id_of_a_request_is_stable_across_releases():
    snapshot, settings = SnapshotId("hour-1", LogicalTime("hour-%N", 1)), TrainingSettings(features=("x*",))
    request = TrainingRequest(snapshot=snapshot, settings=settings)
    assert request.compute_id() == RELEASE_0_5_ID
    changes = [{"settings": replace(settings, l1=1.0)}, {"model": "other"}, {"publish": False}]
    assert len({RELEASE_0_5_ID, *(replace(request, **change).compute_id() for change in changes)}) == 4
