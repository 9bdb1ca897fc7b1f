"""Observes the data root for each model's schedule. `control.schedule` decides what is due."""

import asyncio
import logging
import math
import time
from collections.abc import Container
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings
from detnewton.control import schedule
from detnewton.control.admission import describe_rollback
from detnewton.control.commands import PreloadSnapshot
from detnewton.control.order import parse_snapshot
from detnewton.control.planning import DueListing, Observations
from detnewton.control.schedule import Discovery, compute_due_time
from detnewton.datasets.listing import DataLocation, has_marker
from detnewton.datasets.table_logs.roots import detect_table_format
from detnewton.errors import DetnewtonError
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator.inputs.discovery import discover_pattern, find_newest_snapshot
from detnewton.nodes.coordinator.inputs.ignored_series import find_ignored_snapshot
from detnewton.nodes.coordinator.inputs.snapshot_watch import observe_listing
from detnewton.nodes.coordinator.inputs.snapshots import apply_label_marker, create_location
from detnewton.nodes.coordinator.inputs.storage_timeout import StorageTimeout
from detnewton.nodes.coordinator.leadership.clocks import compute_clock_tolerance
from detnewton.nodes.coordinator.leadership.term import UNAVAILABLE_ERRORS, LeaderTerm, TermEndedError

logger = logging.getLogger(__name__)

MAX_POLL_SECONDS = 1.0
IDLE_SEARCH_COUNT = 20
"""The searches of the root in an interval whose due time has fired."""


async def run_schedules(term: LeaderTerm, problems: dict[str, str]) -> None:
    """Run every model's schedule in its own task, so that none waits for another's files, until the term ends.

    Meanwhile, `problems` has the cause for each model whose schedule has failed in its latest step.
    """
    try:
        await term.run_for_each(
            lambda: {DEFAULT_MODEL, *term.config.models, *term.state.models},
            lambda name: ScheduleRunner(term, name, problems).run(),
        )
    finally:
        problems.clear()


class ScheduleRunner:
    def __init__(self, term: LeaderTerm, model_name: str, problems: dict[str, str]) -> None:
        self._term = term
        self._model_name = model_name
        self._problems = problems
        self._search_timeout = StorageTimeout("the search for the newest snapshot in the data root")
        self._marker_timeout = StorageTimeout("the check of the next snapshot's marker in the data root")
        self._discovery: Discovery | None = None
        self._skip_reason = ""
        """Why the last search has left out a snapshot that has had no retrain."""
        self._search_time = -math.inf
        self._is_blocked = False
        """`is_blocking_snapshot` held for the newest snapshot of the last search."""
        self._series_timeout = StorageTimeout("the search for another series in the data root")
        self._ignored_snapshot: str | None = None
        self._ignored_search: tuple[float, Discovery] | None = None
        """The due time and the newest snapshot for which `_ignored_snapshot` was searched."""

    @property
    def _location(self) -> DataLocation:
        config = apply_label_marker(self._term.config.snapshots, self._term.config.get_training(self._model_name))
        return create_location(config, suspended_sites=self._term.state.suspended_sites)

    def _find_newest_snapshot(
        self, marker: str, pattern: str, above: int | None = None, excluded_names: Container[str] = ()
    ) -> tuple[str, int] | None:
        """This blocks."""
        is_label_marker = bool(self._term.config.get_training(self._model_name).label_marker)
        return find_newest_snapshot(
            self._location, marker, pattern, above, excluded_names, is_label_marker=is_label_marker
        )

    async def run(self) -> None:
        """Runs until it is cancelled."""
        term = self._term
        while True:
            changed = term.changes.get_next_change()
            settings = schedule.get_settings(term.state, term.config, self._model_name)
            if not settings.enabled:
                self._problems.pop(self._model_name, None)
                term.searching_models.discard(self._model_name)
                self._discovery = None
                await changed.wait()
                continue
            await self.run_step(settings, now := time.time())
            await asyncio.sleep(max(0.001, min(MAX_POLL_SECONDS, compute_due_time(settings, now, 1) - time.time())))

    async def run_step(self, settings: ScheduleSettings, now: float) -> None:
        term, name, next_due_time = self._term, self._model_name, compute_due_time(settings, now, 1)
        settings = replace(settings, marker=term.config.get_training(name).label_marker or settings.marker)
        self._check_clock(settings)
        try:
            if (next_snapshot := schedule.name_due_snapshot(settings, next_due_time)) is None:
                await self._discover_snapshot(settings, now)
            if due := schedule.find_due_retrain(term.state, term.config, name, self._discovery, now):
                listing = await observe_listing(term, due.request)
                listed = DueListing(due.request.compute_id(), listing, self._discovery, now)
                await term.execute_plan(Observations(due_listings={name: listed}), (name, True))
                if term.state.get_model(name).schedule.last_retrain_id == listed.retrain_id:
                    fields = {"retrain": listed.retrain_id, "snapshot": due.request.snapshot.name}
                    logger.info("scheduled retrain submitted", extra=fields)
            upcoming = next_snapshot or self._discovery
            if upcoming and self._is_preload_due(settings, now):
                await self._preload_snapshot(settings, upcoming.name)
            if next_snapshot is None:
                if self._skip_reason:
                    raise DetnewtonError(self._skip_reason)
                await self._check_ignored_series(settings, now)
            self._problems.pop(name, None)
        except UNAVAILABLE_ERRORS:
            raise
        except Exception as error:  # An unreadable data root or a refusal is retried at the next step.
            if (problem := str(error) or repr(error)) != self._problems.get(name):
                logger.warning("the schedule cannot proceed", extra={"model": name, "reason": repr(error)})
            self._problems[name] = problem

    def _check_clock(self, settings: ScheduleSettings) -> None:
        """Raise `TermEndedError` if a majority has another time than this replica."""
        tolerance_seconds = compute_clock_tolerance(settings)
        if offset_seconds := self._term.peer_clocks.find_offset(tolerance_seconds):
            raise TermEndedError(
                f"this replica's clock is {abs(offset_seconds):.0f} s {'ahead of' if offset_seconds > 0 else 'behind'} "
                f"those of a majority, so it cannot run the schedule of model {self._model_name!r}; synchronize it"
            )

    def _is_preload_due(self, settings: ScheduleSettings, now: float) -> bool:
        remaining_seconds = compute_due_time(settings, now, 1) - now
        return self._model_name == DEFAULT_MODEL and remaining_seconds <= settings.preload_seconds

    async def _discover_snapshot(self, settings: ScheduleSettings, now: float) -> None:
        state = self._term.state
        is_due = schedule.find_unfired_time(state, settings, self._model_name, now) is not None
        is_recent = 0 <= now - self._search_time < settings.interval_seconds / IDLE_SEARCH_COUNT
        if not self._term.config.snapshots.has_root or (
            is_recent and not is_due and not self._is_preload_due(settings, now)
        ):
            return
        pattern, self._search_time = schedule.get_followed_pattern(state, settings, self._model_name), now

        def search_root() -> Discovery | None:
            """A series that was not declared is followed for as long as the root has a snapshot of it."""
            if pattern and (newest := self._find_newest_snapshot(settings.marker, pattern)):
                return Discovery(newest[0], pattern, now)
            other = None if settings.snapshot_pattern else discover_pattern(self._location, settings.marker)
            newest = self._find_newest_snapshot(settings.marker, other) if other else None
            return Discovery(newest[0], other, now) if other and newest else None

        self._term.searching_models.add(self._model_name)
        if found := await self._search_timeout.run_call(search_root, settings.interval_seconds):
            self._term.searching_models.discard(self._model_name)
        self._skip_reason = ""
        is_blocked = found is not None and schedule.is_blocking_snapshot(state, self._model_name, found)
        if found and is_blocked and (lower := await self._find_lower_snapshot(settings, found)):
            # One that the first such search finds was skipped by an earlier due time, so it is overdue.
            found = lower if self._is_blocked else lower._replace(found_at=-math.inf)
        self._is_blocked = is_blocked
        if not (found and self._discovery and found._replace(found_at=self._discovery.found_at) == self._discovery):
            self._discovery = found

    async def _find_lower_snapshot(self, settings: ScheduleSettings, newest: Discovery) -> Discovery | None:
        """Return the newest snapshot below `newest` that has had no retrain, and may replace the model in service."""
        model = self._term.state.get_model(self._model_name)
        served_time = model.publication.snapshot.time if model.publication else None
        above = served_time.value if served_time else None
        search = partial(self._find_newest_snapshot, settings.marker, newest.pattern, above, model.snapshots)
        if (lower := await self._search_timeout.run_call(search, settings.interval_seconds)) is None:
            return None
        if describe_rollback(model, parse_snapshot(newest.pattern, lower[0])) is None:
            return newest._replace(name=lower[0], is_below_newest=True)
        self._skip_reason = (
            f"snapshot {lower[0]!r} is skipped, because {newest.name!r} is newer, although it is not in service; "
            f"request a retrain of it, or if {newest.name!r} is misnamed, delete that and run "
            "`detnewton model reset-watermark`"
        )
        return None

    async def _check_ignored_series(self, settings: ScheduleSettings, now: float) -> None:
        """The schedule follows no renamed series, because a backfill looks the same. It searches once a due time."""
        state, newest, due_time = self._term.state, self._discovery, compute_due_time(settings, now)
        fired_times = state.get_model(self._model_name).schedule.fired_due_times
        is_idle = {due_time, compute_due_time(settings, now, -1)}.isdisjoint(fired_times)
        if newest is None or settings.snapshot_pattern or not is_idle:
            return
        if self._ignored_search != (due_time, newest):
            patterns = {model.pattern for name, model in state.models.items() if name != self._model_name}
            search = partial(find_ignored_snapshot, self._location, settings.marker, newest.pattern, patterns)
            self._ignored_search, self._ignored_snapshot = (due_time, newest), None
            with suppress(DetnewtonError):  # The schedule does not depend on the other directories being readable.
                self._ignored_snapshot = await self._series_timeout.run_call(search, settings.interval_seconds)
        if self._ignored_snapshot:
            raise DetnewtonError(
                f"no complete snapshot follows {newest.name!r}, and {self._ignored_snapshot!r} is ignored, because it "
                f"does not match {newest.pattern!r}; if the series has been renamed, retrain it with --allow-older, "
                "and set snapshot_pattern"
            )

    async def _preload_snapshot(self, settings: ScheduleSettings, snapshot: str) -> None:
        state = self._term.state
        model = state.get_model(self._model_name)
        served_snapshot = model.publication.snapshot.name if model.publication else None
        if snapshot in (state.preloaded_snapshot, model.schedule.last_snapshot, served_snapshot):
            return
        if self._discovery and snapshot in model.snapshots:
            return

        def check_marker() -> bool:
            """Workers preload only files that they list themselves, which excludes those of a table."""
            location = self._location
            return not detect_table_format(location.root) and has_marker(location, snapshot, settings.marker)

        if not settings.marker or await self._marker_timeout.run_call(check_marker, settings.interval_seconds):
            await self._term.execute_command(PreloadSnapshot(snapshot))
