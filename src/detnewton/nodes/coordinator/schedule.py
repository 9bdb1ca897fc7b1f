"""The built-in schedule.

A due time is recorded in the transaction that submits its retrain, so it fires once whichever replica leads.
The record is a set of recent due times rather than the highest one, so that a leader whose clock runs ahead does
not suppress the retrains in between.
"""

import asyncio
import logging
import math
import re
import time
from collections import deque
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from detnewton.api import ScheduleStatus
from detnewton.concurrency.tasks import start_task
from detnewton.config.coordinator import ScheduleSettings
from detnewton.config.deployment import DeploymentConfig
from detnewton.data.listing import has_marker
from detnewton.errors import DetnewtonError
from detnewton.formats.pattern_derivation import derive_pattern
from detnewton.formats.settings import DEFAULT_MODEL, RetrainSpec
from detnewton.formats.snapshot_pattern import format_snapshot_name
from detnewton.nodes.coordinator import operations
from detnewton.nodes.coordinator.discovery import discover_pattern, find_newest_snapshot
from detnewton.nodes.coordinator.identity import reserve_configured_labels
from detnewton.nodes.coordinator.name_cycle import NameCycle
from detnewton.nodes.coordinator.records import RetrainInput, ScheduleState
from detnewton.nodes.coordinator.snapshot_order import is_older
from detnewton.nodes.coordinator.snapshots import create_location
from detnewton.nodes.coordinator.storage_timeout import StorageTimeout
from detnewton.nodes.coordinator.term import UNAVAILABLE_ERRORS, LeaderTerm
from detnewton.storage.archive.entry import Channel
from detnewton.storage.archive.errors import HistoryUnavailableError

logger = logging.getLogger(__name__)

RECORDED_DUE_TIME_COUNT = 100
MAX_POLL_SECONDS = 1.0


def compute_due_time(settings: ScheduleSettings, now: float, interval_count: int = 0) -> float:
    """Return the latest due time at or before `now`, moved forward by `interval_count` intervals."""
    index = math.floor((now - settings.offset_seconds) / settings.interval_seconds) + interval_count
    return index * settings.interval_seconds + settings.offset_seconds


def format_snapshot(settings: ScheduleSettings, due_at: float) -> str | None:
    """Return the name of the snapshot that is due at `due_at`, or None if the schedule discovers snapshots."""
    if settings.snapshot_pattern is None:
        return None
    return format_snapshot_name(settings.snapshot_pattern, math.floor(due_at - settings.snapshot_lag_seconds))


def describe_schedule(configured: ScheduleSettings, state: ScheduleState, now: float) -> ScheduleStatus:
    settings = state.override or configured
    has_fired = compute_due_time(settings, now) in state.fired_due_times
    return ScheduleStatus(
        settings=settings,
        last_snapshot=state.last_snapshot,
        last_retrain_id=state.last_retrain_id,
        last_due_at=state.fired_due_times[-1] if state.fired_due_times else None,
        next_due_at=compute_due_time(settings, now, int(has_fired)) if settings.enabled else None,
        preloaded_snapshot=state.preloaded_snapshot,
    )


def has_ordered_names(pattern: str) -> bool:
    """Return whether later times give newer names. Those of a pattern such as `%H` wrap around."""
    return re.match(r"[^%]*%[YyFs]", pattern) is not None


async def run_schedules(term: LeaderTerm, config: DeploymentConfig, problems: dict[str, str]) -> None:
    """Run every model's schedule in its own task, so that none waits for another's files, until the term ends.

    Meanwhile, `problems` has the cause for each model whose schedule has failed in its latest step.
    """
    tasks: dict[str, asyncio.Task[None]] = {}
    try:
        while True:
            changed = term.changes.get_next_change()
            for name in {DEFAULT_MODEL, *config.models, *term.queue.control.named_schedules} - tasks.keys():
                tasks[name] = start_task(ScheduleRunner(term, config, name, problems).run())
            await changed.wait()
    finally:
        for task in tasks.values():
            task.cancel()
        problems.clear()


class ScheduleRunner:
    def __init__(
        self, term: LeaderTerm, config: DeploymentConfig, model_name: str, problems: dict[str, str] | None = None
    ) -> None:
        self._term = term
        self._config = config
        self._location = create_location(config.snapshots)
        self._model_name = model_name
        self._problems = {} if problems is None else problems
        self._search_timeout = StorageTimeout("the search for the newest snapshot in the data root")
        self._form_timeout = StorageTimeout("the search for snapshots with other names in the data root")
        self._marker_timeout = StorageTimeout("the check of the next snapshot's marker in the data root")
        self._skipped_snapshot: str | None = None
        """The result of the last search, if `_was_in_service` made the schedule skip it."""
        self._blocked_snapshot: tuple[tuple[float, int, str], str | None] | None = None
        """The due time, published version and skipped snapshot of the last `find_blocked_snapshot`, and its result."""
        self._ignored_snapshot: tuple[tuple[float, str], str | None] | None = None
        """The due time and the last snapshot for which `find_ignored_snapshot` was last called, and its result."""
        self._nested_marker: tuple[tuple[float, str], str | None] | None = None
        """The due time and the marker for which `find_nested_marker` was last called, and its result."""
        self._empty_due_times: deque[float] = deque(maxlen=2)
        """The last due times for which discovery found no new snapshot at first."""
        self._midpoint: tuple[float, str | None] | None = None
        """The last due time whose interval is half over, and the new snapshot that was complete at that point."""

    def _get_settings(self) -> ScheduleSettings:
        return self._state.override or self._config.get_schedule(self._model_name)

    @property
    def _state(self) -> ScheduleState:
        return self._term.queue.control.get_schedule(self._model_name)

    async def run(self) -> None:
        """Runs until it is cancelled, or ends the term."""
        try:
            await self._follow_schedule()
        except Exception as error:
            self._term.end(str(error) or repr(error))

    async def _follow_schedule(self) -> None:
        while True:
            changed = self._term.changes.get_next_change()
            settings = self._get_settings()
            if not settings.enabled:
                self._problems.pop(self._model_name, None)
                await changed.wait()
                continue
            now = time.time()
            await self._process_due_times(settings, now)
            midpoint = compute_due_time(settings, now) + settings.interval_seconds / 2
            remaining_seconds = (midpoint if now < midpoint else compute_due_time(settings, now, 1)) - time.time()
            await asyncio.sleep(max(0.001, min(MAX_POLL_SECONDS, remaining_seconds)))

    async def _process_due_times(self, settings: ScheduleSettings, now: float) -> None:
        try:
            due_at, next_due_at = compute_due_time(settings, now), compute_due_time(settings, now, 1)
            if due_at not in self._state.fired_due_times:
                await self._submit_due_retrain(settings, due_at)
            elif settings.snapshot_pattern is None:
                await self._catch_up(settings, now)
            if self._model_name == DEFAULT_MODEL and next_due_at - now <= settings.preload_seconds:
                await self._preload_snapshot(settings, next_due_at)
            self._problems.pop(self._model_name, None)
        except UNAVAILABLE_ERRORS:
            raise
        except Exception as error:  # An unreadable data root or a full queue is retried at the next step.
            if (problem := str(error) or repr(error)) != self._problems.get(self._model_name):
                logger.warning("the schedule cannot proceed", extra={"model": self._model_name, "reason": repr(error)})
            self._problems[self._model_name] = problem

    async def _catch_up(self, settings: ScheduleSettings, now: float) -> None:
        """Keep discovery from staying an interval behind, after a snapshot has used the due time of its successor."""
        due_at, previous_due_at = compute_due_time(settings, now), compute_due_time(settings, now, -1)
        if previous_due_at in self._empty_due_times and previous_due_at not in self._state.fired_due_times:
            await self._submit_due_retrain(settings, previous_due_at)
        elif now >= due_at + settings.interval_seconds / 2 and (self._midpoint is None or self._midpoint[0] != due_at):
            is_punctual = now < due_at + settings.interval_seconds / 2 + 2 * MAX_POLL_SECONDS
            self._midpoint = due_at, await self._find_snapshot(settings, due_at) if is_punctual else None

    async def _find_snapshot(self, settings: ScheduleSettings, due_at: float) -> str | None:
        if (snapshot := format_snapshot(settings, due_at)) or not self._config.snapshots.has_root:
            return snapshot
        known_snapshots = [self._state.last_snapshot, await self._read_published_snapshot()]
        known_snapshots += [record.snapshot for record in self._term.queue.list_queued(self._model_name)]

        def search() -> str | None:
            patterns = [settings.snapshot_pattern, *map(derive_pattern, filter(None, known_snapshots))]
            pattern = next(filter(None, patterns), None) or discover_pattern(self._location, settings.marker)
            newest = find_newest_snapshot(self._location, settings.marker, pattern, None) if pattern else None
            return newest[0] if newest and newest[0] not in known_snapshots else None

        snapshot = await self._search_timeout.run_call(search, settings.interval_seconds)
        # Submitting it again would undo the revert or the request that replaced it.
        self._skipped_snapshot = snapshot if snapshot and await self._was_in_service(snapshot) else None
        return None if self._skipped_snapshot else snapshot

    async def _was_in_service(self, snapshot: str) -> bool:
        newest_snapshot = self._term.queue.control.get_model(self._model_name).newest_snapshot
        if is_older(newest_snapshot, snapshot):
            return False
        if is_older(snapshot, newest_snapshot):
            entry = await self._term.log.read_channel(Channel.PUBLISHED, self._model_name)
            if entry is None or not entry.is_operator_choice:
                return False  # The numbers may have restarted. Admission still refuses to repeat a replaced retrain.
        with suppress(HistoryUnavailableError):  # The submission decides whether it needs the unreadable entry.
            async for publication in self._term.publications.iterate_publications(self._model_name):
                if publication.snapshot == snapshot:
                    return True
        return snapshot == newest_snapshot

    async def _submit_due_retrain(self, settings: ScheduleSettings, due_at: float) -> None:
        snapshot = await self._find_snapshot(settings, due_at)
        if snapshot is None:
            if due_at > max(self._empty_due_times, default=-math.inf):
                self._empty_due_times.append(due_at)
            return
        # A snapshot that has waited for over half an interval belongs to the previous due time.
        is_overdue = self._midpoint is not None and self._midpoint[1] == snapshot != self._state.last_snapshot
        published_snapshot = await self._read_published_snapshot()
        # Due times order names that wrap around, unless this leader's clock is behind an earlier leader's.
        allows_older = settings.snapshot_pattern is not None and not has_ordered_names(settings.snapshot_pattern)
        is_clock_behind = due_at <= max(self._state.fired_due_times, default=-math.inf)
        if is_older(snapshot, published_snapshot) and (is_clock_behind or not allows_older):
            raise DetnewtonError(f"snapshot {snapshot!r} is skipped, because {published_snapshot!r} is published")

        def check_still_due() -> None:
            # The queue's lock, the store or the data root may have blocked for the whole of an outage.
            if self._get_settings() != settings:
                raise DetnewtonError(f"snapshot {snapshot!r} is skipped, because the schedule has been changed")
            if format_snapshot(settings, compute_due_time(settings, time.time())) not in (None, snapshot):
                raise DetnewtonError(f"snapshot {snapshot!r} is skipped, because a later due time has passed")

        def record_firing(retrain_id: str) -> None:
            state = self._term.queue.control.ensure_schedule(self._model_name)
            if not is_overdue:
                state.fired_due_times = [*state.fired_due_times, due_at][-RECORDED_DUE_TIME_COUNT:]
            state.last_snapshot, state.last_retrain_id = snapshot, retrain_id
            state.resolved_retrain_id = retrain_id

        spec = RetrainSpec(
            snapshot=snapshot, manifest=[], settings=self._config.get_training(self._model_name), model=self._model_name
        )
        retrain = RetrainInput(spec=spec, marker=settings.marker, allows_older=allows_older, is_scheduled=True)
        if allows_older and settings.snapshot_pattern:
            named_at = due_at - settings.snapshot_lag_seconds
            retrain = replace(
                retrain, name_cycle=NameCycle(settings.snapshot_pattern, named_at, settings.interval_seconds)
            )
        retrain_id = await operations.submit_retrain(
            self._term,
            self._config.snapshots,
            reserve_configured_labels(self._config, retrain),
            waits_on=Exception,
            before_submit=check_still_due,
            on_submit=record_firing,
        )
        logger.info("scheduled retrain submitted", extra={"retrain": retrain_id, "snapshot": snapshot})

    async def _read_published_snapshot(self) -> str:
        """Return an empty name if no model is published."""
        published = await self._term.log.read_channel(Channel.PUBLISHED, self._model_name)
        return published.decode_model().snapshot if published else ""

    async def _preload_snapshot(self, settings: ScheduleSettings, due_at: float) -> None:
        snapshot = await self._find_snapshot(settings, due_at)
        if snapshot is None or snapshot in (self._state.preloaded_snapshot, self._state.last_snapshot):
            return
        check = partial(has_marker, self._location, snapshot, settings.marker)
        if not settings.marker or await self._marker_timeout.run_call(check, settings.interval_seconds):
            await operations.preload_snapshot(self._term, snapshot)
