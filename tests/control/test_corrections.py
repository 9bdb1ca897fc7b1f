"""Requests that correct a running retrain, or that belong to another series."""

from tests.control.storage_world import StorageWorld, for_each_file_change


@for_each_file_change
def test_request_during_a_retrain_publishes_its_own_files(change):
    world = StorageWorld()
    retrain_id = world.submit("hour-2", window=2)
    files = world.set_files("hour-2", **change)
    assert world.submit("hour-2", window=2) == retrain_id
    attempt = world.get_attempt(retrain_id)
    assert (attempt.files, attempt.number) == (files, 2 if change else 1)


def test_late_request_of_an_abandoned_series_is_refused():
    world = StorageWorld()
    world.run_retrain("hour-7")
    world.run_retrain("dt=2027-01-07", allows_older=True)
    world.run_retrain("dt=2027-01-08")
    assert not world.submit("hour-8") and "nothing orders" in world.refusal
    assert world.republish(1)
    assert not world.submit("hour-8")
