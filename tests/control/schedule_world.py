"""A `World` with a clock in hours, and a schedule whose due times name its snapshots."""

from detnewton.config.coordinator import ScheduleSettings
from detnewton.control import commands
from detnewton.control.order import resolve_snapshot
from detnewton.control.planning import DueListing
from detnewton.control.schedule import find_due_retrain, list_schedules
from detnewton.control.state import TrainingRequest
from detnewton.formats.settings import DEFAULT_MODEL
from tests.control.world import CONFIG, World

MIDNIGHT = 20_000 * 86400
"""Of Friday, 4 October 2024."""


def compute_unix_time(hour):
    return MIDNIGHT + round(3600 * hour)


def format_hour(hour):
    return f"hour-{hour % 24:02}"


class ScheduleWorld(World):
    """Its own methods raise `ApiError` for a refusal."""

    def __init__(self, pattern="hour-%H", **settings):
        super().__init__(hours=())
        self.configure_schedule(pattern, **settings)

    def _check_publication(self, *_):
        """The invariants of `World` read each name as a counter."""

    _raise_watermark = _check_publication

    def write_files(self, name, time=None):
        """The manifest states `time`, by default that of the name's last request."""
        retrains = [item for item in self.state.retrains.values() if item.request.snapshot.name == name]
        if time is None and retrains:
            requested_time = max(retrains, key=lambda item: item.request_revision).request.snapshot.time
            time = requested_time and requested_time.value
        return super().write_files(name, time)

    def configure_schedule(self, pattern, lag_hours=0, **fields):
        fields |= {"snapshot_pattern": pattern, "snapshot_lag_seconds": 3600 * lag_hours}
        settings = ScheduleSettings(enabled=True, **fields) if pattern else None
        self.apply(commands.SetSchedule(DEFAULT_MODEL, settings, revision=self.state.revision))

    def fire_due_time(self, hour, writes_files=True, delay_seconds=0, listing_seconds=0):
        """Return the id of the retrain that is due at `hour`."""
        self.now = compute_unix_time(hour) + delay_seconds
        request = find_due_retrain(self.state, CONFIG, DEFAULT_MODEL, None, self.now).request
        if writes_files:
            self.write_files(request.snapshot.name, request.snapshot.time.value)
        listed = DueListing(request.compute_id(), self.list_files(request.snapshot.name), started_at=self.now)
        self.now += listing_seconds
        self.apply(due_listings={DEFAULT_MODEL: listed})
        return listed.retrain_id

    def publish_due_time(self, hour):
        self.fire_due_time(hour)
        assert self.finish()
        return self.get_served_snapshot()

    def request_name(self, name, hour=None, pattern=None, writes_files=True, publish=True, **options):
        """`hour` is the declared logical time. Return the retrain's id."""
        model, time = self.state.get_model(DEFAULT_MODEL), None if hour is None else compute_unix_time(hour)
        patterns = [settings.snapshot_pattern for settings in list_schedules(CONFIG, model, DEFAULT_MODEL)]
        snapshot, pattern = resolve_snapshot(model, name, patterns, pattern, time)
        request = TrainingRequest(
            snapshot=snapshot, settings=CONFIG.get_training(DEFAULT_MODEL), pattern=pattern, publish=publish
        )
        if writes_files:
            self.write_files(name, snapshot.time and snapshot.time.value)
        options = {"revision": self.state.revision} | options
        self.apply(commands.SubmitRetrain(request, self.list_files(name), **options))
        return request.compute_id()

    def request_hour(self, hour, **options):
        return self.request_name(format_hour(hour), hour, **options)

    def cancel_retrain(self, retrain_id):
        self.apply(commands.CancelRetrain(self.state.retrains[retrain_id], revision=self.state.revision))

    def is_finished(self, retrain_id):
        return self.state.retrains[retrain_id].is_finished
