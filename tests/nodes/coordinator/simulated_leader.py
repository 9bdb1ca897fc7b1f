"""The leader's own listings, schedule and control state, without a log or workers."""

from contextlib import suppress
from types import SimpleNamespace
from typing import NamedTuple
from unittest.mock import AsyncMock

from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.control.commands import RecordListing, SubmitRetrain
from detnewton.control.order import resolve_snapshot
from detnewton.control.planning import apply_plan
from detnewton.control.state import TrainingRequest
from detnewton.errors import DetnewtonError
from detnewton.formats.settings import DEFAULT_MODEL, TrainingSettings
from detnewton.formats.snapshot_pattern import format_snapshot_name
from detnewton.nodes.coordinator.inputs.listing import WindowLister, identify_files
from detnewton.nodes.coordinator.inputs.snapshot_watch import observe_listing
from detnewton.nodes.coordinator.leadership.clocks import PeerClocks
from detnewton.nodes.coordinator.leadership.schedule import ScheduleRunner
from detnewton.readers.errors import DataUnavailableError
from tests.control.schedule_world import compute_unix_time
from tests.control.world import CONFIG, World
from tests.nodes.coordinator.simulated_writer import LABEL_MARKER


class Case(NamedTuple):
    root: str
    completion: str
    marker: str
    pattern: str
    is_scheduled: bool


def format_name(pattern, hour):
    return format_snapshot_name(pattern, compute_unix_time(hour)) or f"hour={hour}"


class SimulatedLeader(World):
    """Stands in for the `LeaderTerm`. A retrain publishes as soon as a listing without the cache confirms its files."""

    def __init__(self, case, snapshot_settings):
        super().__init__(hours=())
        labels = {"label_marker": LABEL_MARKER} if case.marker == LABEL_MARKER else {}
        marker = "_SUCCESS" if labels else case.marker
        self.config = replace(
            CONFIG,
            snapshots=SnapshotSettings(completion=case.completion, **snapshot_settings),
            schedule=ScheduleSettings(enabled=case.is_scheduled, snapshot_pattern=case.pattern, marker=marker),
            training=TrainingSettings(window=1 if case.pattern == "latest" else 3, **labels),
        )
        log = SimpleNamespace(load_resume_state=AsyncMock(side_effect=DetnewtonError))
        self.lister = WindowLister(self.config, log)
        self.searching_models, self.problems, self.peer_clocks = set(), {}, PeerClocks()
        self.runner = ScheduleRunner(self, DEFAULT_MODEL, self.problems)

    async def execute_plan(self, observations, _target):
        self.state = apply_plan(self.state, observations, self.config, self.now)

    async def submit_request(self, name, hour, **options):
        pattern, model = self.config.schedule.snapshot_pattern, self.state.get_model(DEFAULT_MODEL)
        time = None if "%N" in pattern else compute_unix_time(hour)
        request = TrainingRequest(
            snapshot=resolve_snapshot(model, name, (), pattern, time)[0],
            settings=self.config.get_training(DEFAULT_MODEL),
            pattern=pattern,
            markers=("", self.config.schedule.marker),
        )
        listing = await observe_listing(self, request)
        self.apply(SubmitRetrain(request, listing, revision=self.state.revision, **options))

    async def publish_windows(self):
        """Return the listings that are published now."""
        if self.config.schedule.enabled:
            await self.runner.run_step(self.config.schedule, self.now)
        for retrain in self.state.list_unfinished():
            if self.state.find_attempt(retrain.id, retrain.attempt.number):
                listing = await observe_listing(self, retrain.request)
                self.apply(RecordListing(retrain.id, retrain.attempt.number, listing))
        for retrain in self.state.list_running():
            with suppress(DataUnavailableError):
                listing = await self.lister.list_files(self.state, retrain.request, trusts_cache=False)
                self.apply(RecordListing(retrain.id, retrain.attempt.number, identify_files(listing)))
                return [listing] if self.finish() else []
        return []
