"""What this replica's mount shows of the files that the leader waits for, so that replicas can find a stale mount.

A view identifies what a leader with that mount would train on, and is empty if there is nothing. It has no modification
time, so mirrors of the same files have equal views. Views have no order, because files are also deleted.
"""

import asyncio
import os
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

from detnewton.concurrency.tasks import run_in_daemon_thread, start_task
from detnewton.config.deployment import DeploymentConfig
from detnewton.control import schedule
from detnewton.control.state import ClusterState, ModelRecord
from detnewton.datasets.listing import DataLocation, has_marker, list_snapshot_files
from detnewton.datasets.table_logs.roots import open_table_log
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.formats.snapshot_pattern import get_time_scale
from detnewton.nodes.coordinator.inputs.discovery import find_newest_snapshot
from detnewton.nodes.coordinator.inputs.snapshots import create_location
from detnewton.readers.names import SUCCESS_MARKER

REUSE_SECONDS = 4.0
_TAIL_BYTE_COUNT = 4096


class MountProbe:
    """At most one measurement is in progress, and no caller waits for it."""

    def __init__(self) -> None:
        self._views: dict[str, str] = {}
        self._task: asyncio.Task[None] | None = None
        self._start_time = self._views_time = 0.0

    def probe_views(self, state: ClusterState, config: DeploymentConfig) -> dict[str, str]:
        """Return a recent view of each awaited snapshot or series, by a key that is equal on all replicas."""
        measurements, now = dict(_iterate_measurements(state, config)), time.monotonic()
        if measurements and (self._task is None or (self._task.done() and now >= self._start_time + REUSE_SECONDS)):
            self._task, self._start_time = start_task(self._measure_views(measurements)), now
        is_recent = now < self._views_time + 3 * REUSE_SECONDS
        return {key: view for key, view in self._views.items() if key in measurements and is_recent}

    async def _measure_views(self, measurements: dict[str, Callable[[], str]]) -> None:
        views = {}
        for key, measure_view in measurements.items():
            with suppress(DetnewtonError, OSError):  # An unreadable root is not stale; see `RootProbe`.
                views[key] = await run_in_daemon_thread(measure_view)
        self._views, self._views_time = views, self._start_time


def _iterate_measurements(state: ClusterState, config: DeploymentConfig) -> Iterator[tuple[str, Callable[[], str]]]:
    """An object store shows every replica the same files, so it needs none."""
    location = create_location(config.snapshots, suspended_sites=state.suspended_sites)
    if not (location.list_roots() and location.is_local):
        return
    for request in (retrain.request for retrain in state.list_unfinished() if not retrain.is_runnable):
        name, marker = request.snapshot.name, request.settings.label_marker or request.markers[-1]
        yield f"snapshot/{name}/{marker}", partial(_measure_snapshot, location, name, marker)
    for model_name in {DEFAULT_MODEL, *config.models, *state.models}:
        settings, now = schedule.get_settings(state, config, model_name), time.time()
        if not settings.enabled or schedule.name_due_snapshot(settings, now):
            continue
        pattern = schedule.get_followed_pattern(state, settings, model_name)
        if pattern and schedule.find_unfired_time(state, settings, model_name, now) is not None:
            marker = config.get_training(model_name).label_marker or settings.marker
            measure_view = partial(_measure_series, location, pattern, marker, state.get_model(model_name))
            yield f"series/{model_name}/{pattern}/{marker}", measure_view


def _measure_series(location: DataLocation, pattern: str, marker: str, model: ModelRecord) -> str:
    """Return the newest complete snapshot that has had no retrain, if it is newer than the one in service."""
    served_time = model.publication.snapshot.time if model.publication else None
    above = served_time.value if served_time and served_time.scale == get_time_scale(pattern) else None
    newest = find_newest_snapshot(location, marker, pattern, above, model.snapshots)
    return newest[0] if newest else ""


def _measure_snapshot(location: DataLocation, name: str, marker: str) -> str:
    """Return a digest of the snapshot's files. `marker` is empty if the request requires none."""
    with suppress(DetnewtonError):  # The snapshot is absent or empty.
        if log := open_table_log(location.root):
            paths = sorted(file.path for file in log.select_files(name, None)[1])
            return compute_digest(encode_value(paths)) if paths else ""
        is_marked = has_marker(location, name, marker or SUCCESS_MARKER)
        if (is_marked or not marker) and (files := list_snapshot_files(location, name)):
            sizes = [(entry.path, entry.byte_count) for entry in files]
            return compute_digest(encode_value((is_marked, sizes, _read_tail(files[max(files)].path))))
    return ""


def _read_tail(path: str) -> bytes:
    """It distinguishes a rewrite that has kept all names and sizes."""
    with open(path, "rb") as file:
        file.seek(max(0, file.seek(0, os.SEEK_END) - _TAIL_BYTE_COUNT))
        return file.read(_TAIL_BYTE_COUNT)
