"""What this replica's mount shows of the files that the leader waits for, so that replicas can find a stale mount."""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from detnewton.concurrency.tasks import run_in_daemon_thread, start_task
from detnewton.config.deployment import DeploymentConfig
from detnewton.control import schedule
from detnewton.control.state import ClusterState
from detnewton.datasets.listing import DataLocation, list_snapshot_files
from detnewton.datasets.table_logs.roots import detect_table_format
from detnewton.errors import DetnewtonError
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator.inputs.discovery import find_newest_snapshot
from detnewton.nodes.coordinator.inputs.snapshots import create_location
from detnewton.readers.names import SUCCESS_MARKER
from detnewton.readers.stores.locations import resolve_uri

REUSE_SECONDS = 4.0
_LOG_DIRECTORIES = {"delta": "_delta_log", "iceberg": "metadata"}


class MountView(NamedTuple):
    """A later state of the same files has a greater view. The time comes first, because a rewrite deletes files."""

    modification_time_ns: int = 0
    has_marker: bool = False
    file_count: int = 0
    newest_name: str = ""
    """Of a series."""

    def is_later_than(self, other: "MountView") -> bool:
        """Mirrors of one series may differ in their times, although they end with the same snapshot."""
        return self > other and not (self.newest_name and self.newest_name == other.newest_name)


class MountProbe:
    """At most one measurement is in progress, and no caller waits for it."""

    def __init__(self) -> None:
        self._views: dict[str, MountView] = {}
        self._task: asyncio.Task[None] | None = None
        self._start_time = self._views_time = 0.0

    def probe_views(self, state: ClusterState, config: DeploymentConfig) -> dict[str, MountView]:
        """Return a recent view of each awaited snapshot or series, by a key that is equal on all replicas."""
        measurements, now = dict(_iterate_measurements(state, config)), time.monotonic()
        if measurements and (self._task is None or (self._task.done() and now >= self._start_time + REUSE_SECONDS)):
            self._task, self._start_time = start_task(self._measure_views(measurements)), now
        is_recent = now < self._views_time + 3 * REUSE_SECONDS
        return {key: view for key, view in self._views.items() if key in measurements and is_recent}

    async def _measure_views(self, measurements: dict[str, Callable[[], MountView]]) -> None:
        views = {}
        for key, measure_view in measurements.items():
            with suppress(DetnewtonError, OSError):  # An unreadable root is not stale; see `RootProbe`.
                views[key] = await run_in_daemon_thread(measure_view)
        self._views, self._views_time = views, self._start_time


def _iterate_measurements(
    state: ClusterState, config: DeploymentConfig
) -> Iterator[tuple[str, Callable[[], MountView]]]:
    """An object store shows every replica the same files, so it needs none."""
    location = create_location(config.snapshots, suspended_sites=state.suspended_sites)
    if not (location.list_roots() and location.is_local):
        return
    for request in (retrain.request for retrain in state.list_unfinished() if not retrain.is_runnable):
        name, marker = request.snapshot.name, request.settings.label_marker or request.markers[-1] or SUCCESS_MARKER
        yield f"snapshot/{name}/{marker}", partial(_measure_snapshot, location, name, marker)
    for model_name in {DEFAULT_MODEL, *config.models, *state.models}:
        settings, now = schedule.get_settings(state, config, model_name), time.time()
        if not settings.enabled or schedule.name_due_snapshot(settings, now):
            continue
        pattern = schedule.get_followed_pattern(state, settings, model_name)
        if pattern and schedule.find_unfired_time(state, settings, model_name, now) is not None:
            marker = config.get_training(model_name).label_marker or settings.marker
            yield f"series/{pattern}/{marker}", partial(_measure_series, location, pattern, marker)


def _measure_table(location: DataLocation) -> MountView | None:
    """Return None unless the root is a table. Each commit adds a file to the directory of its log."""
    if (table_format := detect_table_format(location.root)) is None:
        return None
    return MountView(Path(str(location.root), _LOG_DIRECTORIES[table_format]).stat().st_mtime_ns)


def _measure_series(location: DataLocation, pattern: str, marker: str) -> MountView:
    if view := _measure_table(location):
        return view
    newest = find_newest_snapshot(location, marker, pattern, None)
    return _measure_snapshot(location, newest[0], marker)._replace(newest_name=newest[0]) if newest else MountView()


def _measure_snapshot(location: DataLocation, name: str, marker: str) -> MountView:
    """The files are listed only while a root lacks `marker`."""
    if view := _measure_table(location):
        return view
    directories = [Path(resolve_uri(uri)[1]) for uri in location.get_snapshot_uris(name).values()]
    if all((directory / marker).is_file() for directory in directories):
        return MountView(max((directory / marker).stat().st_mtime_ns for directory in directories), True)
    try:
        files = list_snapshot_files(location, name).values()
    except DetnewtonError:  # The snapshot is absent or empty.
        return MountView()
    return MountView(max((file.modification_time_ns or 0 for file in files), default=0), False, len(files))
