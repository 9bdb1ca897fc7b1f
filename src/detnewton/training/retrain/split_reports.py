"""Describes a round's splits for the release gate: their load reports, and the sites whose rows they may be."""

from collections import defaultdict

import numpy as np

from detnewton.training.scheduler.readers import Readers
from detnewton.validation.totals import SplitReport


def build_split_reports(readers: Readers, age: int, is_included: np.ndarray) -> list[SplitReport]:
    """Return one report for the splits of snapshot `age` that have equal sites and are all included, or all not."""
    table, offset, groups = readers.table.tables[age], readers.table.offsets[age], defaultdict(list)
    is_partitioned, flags = any(table.site_splits), is_included[offset : offset + len(table.records)].tolist()
    classes, may_have_rows = defaultdict(list), (readers.table.selected_sizes != 0).all(axis=0)
    for index, record in enumerate(table.records, offset):
        if not record.is_retired and may_have_rows[index]:
            origin = record.split and record.split.file.site, record.site, readers.get_volumes(index)
            classes[origin, record.summary is not None and flags[index - offset]].append(index)
    for (_, is_counted), indices in classes.items():
        groups[_find_sites(readers, indices[0], is_partitioned), is_counted].append(indices)
    reports, workers_without_files = [], readers.list_workers_without_files(age)
    for (sites, is_counted), group in groups.items():
        members = np.sort(np.concatenate(group))
        summary = table.sum_summaries(members - offset) if is_counted else None
        volumes = {volume for indices in group for volume in readers.get_volumes(indices[0]) if not volume.is_shared}
        workers = [worker for volume in volumes for worker in volume.workers] + workers_without_files
        holders = frozenset((worker.site, worker.name) for worker in workers)
        reports.append(SplitReport(age, sites, float(readers.table.byte_counts[members].sum()), summary, holders))
    return reports


def _find_sites(readers: Readers, index: int, is_partitioned: bool) -> frozenset[str] | None:
    """Return `SplitReport.sites`. The site that has loaded a split owns it only if no other site could have."""
    record = readers.table.records[index]
    if record.split is None:
        return None
    if record.split.file.site:
        return frozenset([record.split.file.site])
    volumes = readers.get_volumes(index)
    if any(volume.is_shared and (is_partitioned or volume.workers) for volume in volumes):
        return frozenset()
    sites = {record.site, *(worker.site for volume in volumes for worker in volume.workers)}
    return frozenset(filter(None, sites)) or None
