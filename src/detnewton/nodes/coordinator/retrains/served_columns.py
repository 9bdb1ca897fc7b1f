"""Finds the columns of the model in service that only files outside the sample of schemas have."""

import dataclasses

from msgspec.structs import replace

from detnewton.concurrency.tasks import run_in_daemon_thread
from detnewton.loading.schema_search import find_unsampled_names
from detnewton.nodes.coordinator.retrains.file_watcher import FileWatcher
from detnewton.training.retrain.machine import RetrainStart


async def add_unsampled_columns(start: RetrainStart, files: FileWatcher) -> RetrainStart:
    """Add them to `Window.unselected_names`. If the leader has read no schema, the workers look for them."""
    window, spec, searched_names = start.window, start.spec, start.list_optional_served_names()
    if not (searched_names and files.listing and window.feature_names and window.unselected_names is not None):
        return start
    data_files = (files.locate_file(spec.snapshot, entry) for entry in files.listing.snapshots[0].listed_files)
    sampled_names = [*window.feature_names, *window.unselected_names]
    arguments = data_files, spec.settings.get_data_settings(), searched_names, sampled_names
    names = await run_in_daemon_thread(find_unsampled_names, *arguments)
    return dataclasses.replace(start, window=replace(window, unselected_names=window.unselected_names + names))
