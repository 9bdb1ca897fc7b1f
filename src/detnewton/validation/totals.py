"""The summed load reports of a window's splits."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from detnewton.formats.settings import compute_decay
from detnewton.formats.splits import SplitSummary


class Totals(NamedTuple):
    """Of training rows, as they are in the files."""

    row_count: float = 0.0
    weight_sum: float = 0.0
    click_weight_sum: float = 0.0
    squared_weight_sum: float = 0.0
    """A counted impression has the weight 1."""

    @property
    def click_rate(self) -> float:
        return min(1.0, self.click_weight_sum / self.weight_sum)

    @property
    def effective_size(self) -> float:
        """The number of equally weighted rows that would be as informative."""
        return self.weight_sum / self.squared_weight_sum * self.weight_sum if self.squared_weight_sum else 1.0

    @property
    def effective_click_count(self) -> float:
        return self.effective_size * min(self.click_rate, 1 - self.click_rate)


class SplitReport(NamedTuple):
    age: int
    sites: frozenset[str] | None
    """Those that have the split. Empty if any site may read it, and None if no worker has reported a copy."""
    byte_count: float
    summary: SplitSummary | None
    """None if the model excludes the split."""
    holders: frozenset[tuple[str, str]] = frozenset()
    """The site and the name of each worker whose own disk has a copy, or is known to have no file of the snapshot."""


@dataclass(frozen=True)
class SnapshotTotals:
    overall: Totals
    sites: dict[str, Totals]
    """Of the rows that only one site can read. The others follow the allocation, so they describe no site."""
    shared_row_counts: dict[str, float]
    """By site: the rows of which it and another site have copies."""
    holder_counts: dict[str, int]
    """By site: the workers whose own disks have a file of the snapshot, or are known to have none."""
    excluded_sites: frozenset[str]
    """The sites of the excluded splits."""
    unknown_share: float | None
    """Of the bytes: that of the excluded splits whose site is unknown, if there are any."""
    responsive_sites: frozenset[str]
    """Those with a worker that has reported which files it has."""
    is_complete: bool
    """No split that may have rows is excluded."""


def add_totals(parts: Iterable[Totals]) -> Totals:
    return Totals(*map(math.fsum, zip(*parts, strict=True)))


def sum_snapshots(reports: Iterable[SplitReport], responsive_sites: frozenset[str]) -> dict[int, SnapshotTotals]:
    """Return, by age, the totals of each snapshot that has a training row of positive weight."""
    reports_by_age = defaultdict(list)
    for report in reports:
        reports_by_age[report.age].append(report)
    snapshots = {age: _sum_snapshot(items, responsive_sites) for age, items in sorted(reports_by_age.items())}
    return {age: totals for age, totals in snapshots.items() if totals.overall.weight_sum > 0}


def _sum_snapshot(reports: list[SplitReport], responsive_sites: frozenset[str]) -> SnapshotTotals:
    parts, shared_row_counts = defaultdict(list), Counter[str]()
    has_impression_counts = any(report.summary and report.summary.has_impression_counts for report in reports)
    for _, sites, _, item, _ in reports:
        if item and item.training_weight_sum > 0:
            squared_weight_sum = item.training_weight_sum if has_impression_counts else item.squared_weight_sum
            weight_sums = item.training_weight_sum, item.click_weight_sum, squared_weight_sum
            parts[min(sites) if sites and len(sites) == 1 else ""].append(Totals(item.training_row_count, *weight_sums))
            if sites and len(sites) > 1:
                shared_row_counts.update(dict.fromkeys(sites, item.training_row_count))
    totals = {site: add_totals(items) for site, items in sorted(parts.items())}
    excluded = [report for report in reports if report.summary is None]
    unknown_byte_counts = [report.byte_count for report in excluded if report.sites is None]
    byte_count = max(sum(report.byte_count for report in reports), 1.0)
    holders = {holder for report in reports for holder in report.holders}
    return SnapshotTotals(
        overall=add_totals(totals.values()),
        sites={site: item for site, item in totals.items() if site},
        shared_row_counts=dict(shared_row_counts),
        holder_counts=dict(Counter(site for site, _ in holders)),
        excluded_sites=frozenset(site for report in excluded for site in report.sites or ()),
        unknown_share=sum(unknown_byte_counts) / byte_count if unknown_byte_counts else None,
        responsive_sites=responsive_sites,
        is_complete=not excluded,
    )


def sum_window(snapshots: dict[int, SnapshotTotals], half_life: float | None, snapshot_ages: Sequence[int]) -> Totals:
    def apply_decay(totals: Totals, decay: float) -> Totals:
        row_count, weight_sum, click_weight_sum, squared_weight_sum = totals
        return Totals(row_count, decay * weight_sum, decay * click_weight_sum, decay**2 * squared_weight_sum)

    return add_totals(
        apply_decay(totals.overall, compute_decay(age, half_life, snapshot_ages)) for age, totals in snapshots.items()
    )
