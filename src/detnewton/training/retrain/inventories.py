"""The start of a retrain: when enough inventories have arrived to plan the splits, and which features they show."""

import math
from collections import Counter
from collections.abc import Collection
from itertools import groupby

import numpy as np

from detnewton.errors import InputError
from detnewton.formats.settings import TimingSettings
from detnewton.formats.snapshot_manifest import Window
from detnewton.model.id_types import StoredIdColumn
from detnewton.objective.column_patterns import merge_columns
from detnewton.training.retrain.coverage import Coverage
from detnewton.training.scheduler.readers import Readers
from detnewton.training.scheduler.workers import Worker

_MOST_OUTSTANDING_SECONDS = 2.5
_STRAGGLER_SHARE = 0.05
_STRAGGLER_QUIET_SHARE = 0.2
"""Of the grace period, once every site has answered but for `_STRAGGLER_SHARE`: no round trip is left to wait for."""


class InventoryWait:
    """A plan that lacks an inventory may read cached splits again, so it waits while they keep arriving."""

    def __init__(self, timing: TimingSettings, now: float) -> None:
        self._timing = timing
        self._awaited_workers: set[Worker] = set()
        self._first_time = self._inventory_time = now
        self._connection_time = -math.inf

    def record_connection(self, worker: Worker, is_late: bool, now: float) -> None:
        """If a pool's worker connects after the retrain's start, others are probably starting too."""
        self._awaited_workers.add(worker)
        if is_late and worker.shard is None:
            self._connection_time = now

    def record_inventory(self, worker: Worker, now: float) -> bool:
        """Return whether it was the last that was outstanding."""
        self._first_time, self._inventory_time = min(self._first_time, now), now
        self._awaited_workers.discard(worker)
        return not self._awaited_workers

    def is_over(self, workers: Collection[Worker], knows_files: bool, now: float) -> bool:
        """Unless `knows_files`, files are packed and divided by their holders, so a late inventory costs more."""
        counts = Counter(worker.site for worker in self._awaited_workers if worker.is_connected)
        share, site_sizes = counts.total() / max(len(workers), 1), Counter(worker.site for worker in workers)
        grace = self._timing.straggler_grace_seconds
        quiet_seconds = _MOST_OUTSTANDING_SECONDS if share > 0.5 else grace * (share > 0) * (1 if knows_files else 2)
        if knows_files and all(count <= _STRAGGLER_SHARE * site_sizes[site] for site, count in counts.items()):
            quiet_seconds *= _STRAGGLER_QUIET_SHARE
        end_time = max(self._inventory_time + quiet_seconds, self._connection_time + grace)
        if now < min(end_time, self._first_time + max(grace, self._timing.disconnect_grace_seconds)):
            return False
        self._first_time = math.inf
        return True


def check_inventory_errors(workers: Collection[Worker], readers: Readers, coverage: Coverage) -> None:
    """Raise `InputError` if no worker has valid columns, and the data of those with an input error is indispensable.

    If that data has no bound, or other workers may read it, a majority of the connected workers must have one.
    """
    table, connected = readers.table, [worker for worker in workers if worker.is_connected]
    inventories = {worker: worker.inventory for worker in connected if not worker.has_unusable_files}
    errors = {worker: item.error for worker, item in inventories.items() if item and item.is_input_error}
    if not errors or any(_get_verified_names(worker) for worker in connected if worker not in errors):
        return
    has_majority = 2 * len(errors) > len(connected)
    shard_names = {name for worker in errors for name in worker.shard_names}
    is_lost = np.array([shard.shard in shard_names for shard in table.shards], bool)[table.shard_indices]
    if has_majority:
        volumes = {volume for index in range(len(table)) for volume in readers.get_volumes(index)}
        for volume in (volume for volume in volumes if not errors.keys().isdisjoint(volume.workers)):
            is_lost[volume.indices] = True
    if not is_lost.any():  # The errors have prevented the listings, so their extent is unknown.
        is_fatal = len(errors) == len(connected)
    else:
        is_short = coverage.compute_attainable_share(is_lost) < table.settings.minimum_coverage
        is_fatal = is_short and (has_majority or bool(np.isfinite(coverage.bound_size(is_lost)).all()))
    if is_fatal:
        raise InputError(next(iter(errors.values())))


def choose_feature_names(workers: Collection[Worker], readers: Readers) -> list[str] | None:
    """Return the names that most bytes have, in their most common order; None until half of the data has a reader.

    With the setting `missing`, the other workers' names follow.
    """
    table = readers.table
    weights = np.nan_to_num(table.declared_sizes[0]) + table.name_counts
    if 2 * weights[~table.find_shards(~readers.find_unheld_splits())].sum() > weights.sum():
        return None
    byte_counts: Counter[tuple[str, ...]] = Counter()
    set_byte_counts: Counter[frozenset[str]] = Counter()
    ordered = sorted((worker for worker in workers if worker.is_connected), key=lambda worker: worker.name)
    for names, group in groupby(ordered, _get_verified_names):
        if names is not None:
            sizes = (1 + worker.holdings[0].count_bytes() for worker in group)
            byte_count = sum(sizes) * bool(names)
            byte_counts[tuple(names)] += byte_count
            set_byte_counts[frozenset(names)] += byte_count
    best = max(byte_counts, key=lambda names: (set_byte_counts[frozenset(names)], byte_counts[names]), default=None)
    return None if best is None else merge_columns(list(best), byte_counts if table.settings.missing else ())


def find_unselected_names(window: Window, workers: Collection[Worker]) -> set[str] | None:
    """Return the newest snapshot's columns that are no features, or None if no node has reported a schema."""
    if window.unselected_names is not None:
        return set(window.unselected_names)
    inventories = [worker.inventory for worker in workers if worker.inventory and _get_verified_names(worker)]
    return {name for inventory in inventories for name in inventory.unselected_names} if inventories else None


def find_stored_id_columns(window: Window, workers: Collection[Worker]) -> list[StoredIdColumn]:
    if window.stored_id_columns is not None:
        return window.stored_id_columns
    inventories = [worker.inventory for worker in workers if worker.inventory and _get_verified_names(worker)]
    return list(dict.fromkeys(column for inventory in inventories for column in inventory.stored_id_columns))


def _get_verified_names(worker: Worker) -> list[str] | None:
    if worker.inventory is None:
        return None
    is_verified = not worker.has_unusable_files or worker.holdings[0].has_any_path(worker.inventory.schema_paths)
    return worker.inventory.feature_names if is_verified else None
