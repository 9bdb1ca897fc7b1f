"""A `World` whose snapshots have windows and change times, and change without the leader listing them."""

import pytest
from msgspec.structs import replace

from detnewton.control import commands
from detnewton.control.planning import Activity, list_partial_retrains, list_queue
from detnewton.control.state import FileSet
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DEFAULT_MODEL
from tests.control.world import CONFIG, World

PUBLISHED, REJECTED, FAILED = RetrainState.PUBLISHED, RetrainState.REJECTED, RetrainState.FAILED
FILE_CHANGES = {
    "none": {},
    "change time": {"change_time": 1},
    "older snapshot": {"window": {0: "corrected"}},
    "newest snapshot": {"key": "corrected"},
}
for_each_file_change = pytest.mark.parametrize("change", FILE_CHANGES.values(), ids=list(FILE_CHANGES))


class StorageWorld(World):
    """Every snapshot is complete until `remove_marker`."""

    def __init__(self):
        super().__init__()
        self.listings = {}

    def list_files(self, name):
        return self.listings.get(name) or self.set_files(name)

    def set_files(self, name, key="original", window=None, change_time=0, skipped_hours=(), stated_time=None):
        """`window` has the key of each older snapshot, by its hour."""
        window_keys = {f"hour-{hour}": item for hour, item in (window or {0: "original"}).items()}
        files = FileSet(
            snapshot_key=f"{name}/{key}",
            digest=repr((name, key, window_keys, change_time, skipped_hours)),
            window_keys=window_keys,
            stated_time=stated_time,
            skipped_snapshots={f"hour-{hour}": "unusable" for hour in skipped_hours},
        )
        self.listings = self.listings | {name: files}
        return files

    def remove_marker(self, *names):
        self.listings = self.listings | dict.fromkeys(names, "it has no marker")

    def run_retrain(self, name, state=PUBLISHED, coverage=1.0, **options):
        retrain_id = self.submit(name, **options)
        assert self.get_running_id() == retrain_id, self.refusal
        self.finish(state, coverage)
        return retrain_id

    def delay_submission(self, name, **options):
        """Send a request that stays in the network, and return its index for `deliver`."""
        self.submit(name, is_delayed=True, **options)
        return len(self.network) - 1

    def delay_cancellation(self, retrain_id):
        self.cancel_retrain(retrain_id, is_delayed=True)
        return len(self.network) - 1

    def cancel_retrain(self, retrain_id, **options):
        return self.send(commands.CancelRetrain(self.state.retrains[retrain_id]), **options)

    def fire_schedule(self, name, **fields):
        request = self.build_request(name, **fields)
        self.set_schedule(True)
        self.apply(commands.FireSchedule(request, self.list_files(name), self.now))
        return request.compute_id()

    def yield_running_retrain(self):
        self.now += 1
        self.apply(activities={self.get_running_id(): Activity("no worker", 1000.0)})

    def commit_round(self, overview):
        attempt, self.version = self.get_attempt(retrain_id := self.get_running_id()), self.version + 1
        overview = replace(overview, version=self.version)
        self.apply(commands.CommitRound(retrain_id, attempt.number, overview, previous_version=attempt.version))

    def get_running_id(self):
        return next((retrain.id for retrain in self.state.list_running()), None)

    def list_queued_ids(self):
        return [retrain.id for retrain in list_queue(self.state, self.config)]

    def list_partial_ids(self, delay_seconds=0.0):
        return [retrain.id for retrain in list_partial_retrains(self.state, CONFIG, self.now + delay_seconds)]

    def get_reported_outcome(self):
        model = self.state.get_model(DEFAULT_MODEL)
        return model.last_retrain_id, model.last_outcome


def publish_hours(*hours, coverage=1.0):
    """Return a world in which `hours` were published in that order, and the id of the last retrain."""
    world = StorageWorld()
    retrain_ids = [world.run_retrain(f"hour-{hour}", coverage=coverage) for hour in hours]
    return world, retrain_ids[-1]
