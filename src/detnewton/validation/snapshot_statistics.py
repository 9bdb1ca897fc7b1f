"""Compares a snapshot's sites, click rates and information with those of accepted snapshots."""

import dataclasses
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from statistics import median_high, median_low
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from detnewton.formats.gate_baseline import remove_sampling
from detnewton.formats.reports import FailedCheck, GateMeasure
from detnewton.numerics.metrics import compute_logit
from detnewton.validation.information import Information
from detnewton.validation.offsets import OffsetFit, OffsetLevel, build_median_level
from detnewton.validation.segments import Segments
from detnewton.validation.totals import SnapshotTotals, Totals

RECENT_SNAPSHOT_COUNT = 24
_MAX_CLICK_RATIO = 4.0
_MIN_INFORMATION_RATIO = 0.4
_MIN_EXPECTED_INFORMATION_RATIO = 0.1
"""The model in service excuses a fall to this share at most: it expects no information from constant features."""
_REQUIRED_SITE_SHARE = 0.1
_MIN_EXPECTED_SITE_ROW_COUNT = 20
_MIN_SITE_SHARE_RATIO = 0.05
"""A site counts as absent below this part of its lowest recent share."""
_MIN_UNATTRIBUTED_SHARE_RATIO = 0.25
"""Rows without a single known site may be those of a site if they are at least this part of its lowest share."""

Bounds = tuple[float, float]
"""A confidence interval of about 3 standard deviations on each side."""


class SnapshotStatistics(msgspec.Struct, frozen=True, array_like=True):
    """What is remembered of an accepted snapshot. It describes the rows before their non-clicks were sampled."""

    snapshot: str
    click_rate: Bounds
    site_click_rates: dict[str, Bounds]
    site_shares: dict[str, float]
    """Of the rows. Both mappings are empty for a snapshot of one site, which may have read every site's files."""
    information: Bounds | None
    number: int = 0
    """Counts the model's accepted snapshots."""
    key: str = ""
    """Of `Review.keys`. Empty in the traffic of release 0.3.0."""
    replicated_sites: list[str] = []
    """Those of which most rows had a copy in another site, so that their loss would not show."""
    holder_counts: dict[str, int] = {}
    """`SnapshotTotals.holder_counts` of the sites that shared rows with another."""
    offset: OffsetLevel | None = None
    """Checkpoints of format 4 have two more items, which decoding ignores."""

    def retire_sites(self, sites: Collection[str | None]) -> "SnapshotStatistics":
        return replace(
            self,
            site_shares={site: share for site, share in self.site_shares.items() if site not in sites},
            holder_counts={site: count for site, count in self.holder_counts.items() if site not in sites},
        )


def collect_site_shares(
    accepted: Sequence[SnapshotStatistics], earlier_shares: Mapping[str, list[float]]
) -> dict[str, list[float]]:
    """Return each site's `earlier_shares`, followed by its shares in `accepted`."""
    shares = {site: list(values) for site, values in earlier_shares.items()}
    for item in accepted:
        for site, share in item.site_shares.items():
            shares.setdefault(site, []).append(share)
    return shares


def build_absence_prefix(site: str) -> str:
    """Return the start of the `SITE_SHARE` message for a site without rows. Nothing else shows it in a verdict."""
    return f"site {site!r} has no rows"


class Replication(NamedTuple):
    """What the recent accepted snapshots show about copies across sites."""

    sites: frozenset[str]
    """Those that were replicated in the last snapshot that measured them."""
    holder_counts: Counter[str]
    """The maximum of each site's `SnapshotStatistics.holder_counts`."""


def find_replication(accepted: Sequence[SnapshotStatistics]) -> Replication:
    sites, holder_counts = frozenset[str](), Counter[str]()
    for item in accepted[-RECENT_SNAPSHOT_COUNT:]:
        sites = sites.difference(item.site_shares).union(item.replicated_sites)
        holder_counts |= Counter(item.holder_counts)
    return Replication(sites, holder_counts)


@dataclass(frozen=True, kw_only=True)
class Observation:
    """One snapshot, as a retrain has measured it."""

    snapshot: str
    key: str
    totals: SnapshotTotals
    sampling_rate: float
    predicted_rates: dict[str | None, float]
    """The click rates in the files that the model in service predicts: by site, and under None for all sites."""
    offset_means: dict[str | None, float]
    """With the keys of `predicted_rates`."""
    information: Information | None
    offset: OffsetFit | None = None
    segments: Segments | None = None
    segment_check: FailedCheck | None = None
    size_ratio: float = 1.0
    """The effective size for its click rate over Kish's, which assumes that the weights ignore the label."""
    replication: Replication

    def summarize_statistics(self) -> SnapshotStatistics:
        overall, owners, shared_counts = self.totals.overall, self._select_owners(), self.totals.shared_row_counts
        sites = owners if len(self.totals.sites) > 1 else {}
        replicated_sites = [s for s, count in shared_counts.items() if count > owners.get(s, Totals()).row_count]
        return SnapshotStatistics(
            self.snapshot,
            self._bound_click_rate(overall),
            {site: self._bound_click_rate(totals) for site, totals in sites.items()},
            {site: totals.row_count / overall.row_count for site, totals in sites.items()},
            self.information.bounds if self.information else None,
            key=self.key,
            replicated_sites=sorted(replicated_sites),
            holder_counts={site: self.totals.holder_counts.get(site, 0) for site in sorted(shared_counts)},
            offset=self.offset.level if self.offset else None,
        )

    def predict_statistics(self, served_optimism: float) -> SnapshotStatistics:
        """Return what the model in service expects of these rows. `served_optimism` is relative to the log-loss."""
        rate, information = remove_sampling(self.predicted_rates[None], self.sampling_rate), None
        if self.information and self.information.expected is not None:
            level = max(0.0, self.information.expected - served_optimism)
            information = level, level
        return SnapshotStatistics("", (rate, rate), {}, {}, information)

    def predict_end_of_sampling(self, latest: SnapshotStatistics, min_click_ratio: float) -> list[SnapshotStatistics]:
        """Return the click rates that `latest` had before sampling, if its offset may have corrected for that.

        These rows have no offset. Their rate must be near that one, so that dropping another kind excuses little.
        """
        if latest.offset is None or latest.offset.mean <= 0:
            return []
        sampling_rate = math.exp(-latest.offset.mean)

        def convert_bounds(bounds: Bounds) -> Bounds:
            return remove_sampling(bounds[0], sampling_rate), remove_sampling(bounds[1], sampling_rate)

        bounds = convert_bounds(latest.click_rate)
        site_bounds = {site: convert_bounds(item) for site, item in latest.site_click_rates.items()}
        is_near = min_click_ratio * self._bound_click_rate(self.totals.overall)[0] < bounds[1]
        return [SnapshotStatistics("", bounds, site_bounds, {}, None)] if is_near else []

    def list_failed_checks(
        self,
        accepted: Sequence[SnapshotStatistics],
        newer_snapshots: Collection[str],
        min_click_ratio: float,
        newest_level: OffsetLevel | None,
        resumed_shares: Mapping[str, list[float]],
    ) -> list[FailedCheck]:
        """`accepted` is in the order of acceptance. A site that only `newer_snapshots` have is not required.

        `newest_level` is the offset level of the window's newest snapshot, which counts as accepted for an older one.
        `resumed_shares` are those that resumed sites had before their suspension, which count as recent.
        """
        recent = [item for item in accepted[-RECENT_SNAPSHOT_COUNT:] if item.snapshot not in newer_snapshots]
        return [
            *self._check_sites(recent, resumed_shares),
            *self._check_information(accepted),
            *(list(self._check_click_rates(accepted, min_click_ratio)) or filter(None, [self.segment_check])),
            *filter(
                None, [self.offset and self.offset.find_change([newest_level, *(item.offset for item in accepted)])]
            ),
        ]

    def _select_owners(self) -> dict[str, Totals]:
        """Return the sites' own rows. While a holder of copies is absent, a replicated site only appears to own any."""
        is_holder_absent = bool(self.replication.holder_counts - Counter(self.totals.holder_counts))
        ignored_sites = self.replication.sites if is_holder_absent else frozenset()
        return {site: totals for site, totals in self.totals.sites.items() if site not in ignored_sites}

    def _bound_click_rate(self, totals: Totals) -> Bounds:
        low, high = bound_click_rate(totals.click_rate, self.size_ratio * totals.effective_size)
        return remove_sampling(low, self.sampling_rate), remove_sampling(high, self.sampling_rate)

    def _check_sites(
        self, recent: Sequence[SnapshotStatistics], resumed_shares: Mapping[str, list[float]]
    ) -> Iterator[FailedCheck]:
        totals = self.totals
        if not totals.sites:
            return
        recent_shares = collect_site_shares(recent, resumed_shares)
        recent_shares = {site: shares for site, shares in recent_shares.items() if site not in totals.excluded_sites}
        row_counts = {site: totals.sites.get(site, Totals()).row_count for site in recent_shares}
        absent_shares = {
            site: shares
            for site, shares in recent_shares.items()
            if row_counts[site] < _MIN_SITE_SHARE_RATIO * min(shares) * totals.overall.row_count
        }
        # The rows of a replicated site that is down are read from their other copies.
        for site in self.replication.sites - totals.responsive_sites:
            absent_shares.pop(site, None)
        unknown_shares = self._distribute_unknown_share(absent_shares)
        for site, shares in sorted(absent_shares.items()):
            unattributed_share = unknown_shares[site] + totals.shared_row_counts.get(site, 0) / totals.overall.row_count
            may_have_rows = unattributed_share >= _MIN_UNATTRIBUTED_SHARE_RATIO * min(shares)
            is_significant = sum(shares) / len(shares) * totals.overall.row_count >= _MIN_EXPECTED_SITE_ROW_COUNT
            if max(shares) > _REQUIRED_SITE_SHARE and is_significant and not may_have_rows:
                share, measure = row_counts[site] / totals.overall.row_count, GateMeasure.SITE_SHARE
                rows = f"site {site!r} has only {row_counts[site]:.0f} of {totals.overall.row_count:.0f} rows"
                prefix = rows if share else build_absence_prefix(site)
                message = f"{prefix}, and had {max(shares):.0%} of those of a recent snapshot"
                yield FailedCheck(measure=measure, value=share, baseline=max(shares), message=message, site=site)

    def _distribute_unknown_share(self, absent_shares: dict[str, list[float]]) -> dict[str, float]:
        """Return the part of `unknown_share` that may be each absent site's. No row counts for two sites.

        Excluded splits of an unknown site are most likely on the disks of a site whose workers are down.
        """
        totals, parts = self.totals, {}
        remainder = surplus = totals.unknown_share or 0.0
        down_sites = absent_shares.keys() - totals.responsive_sites
        for site in sorted(absent_shares, key=lambda site: (site not in down_sites, min(absent_shares[site]), site)):
            parts[site] = max(0.0, remainder if site in down_sites else surplus)
            remainder -= _MIN_UNATTRIBUTED_SHARE_RATIO * min(absent_shares[site])
            surplus -= max(absent_shares[site]) if site in down_sites else min(absent_shares[site])
        return parts

    def _check_information(self, accepted: Sequence[SnapshotStatistics]) -> Iterator[FailedCheck]:
        if self.information is None or not (levels := [item.information for item in accepted if item.information]):
            return
        baseline = required = _find_range(levels)[0]
        if (expected := self.information.expected) is not None:
            required = min(baseline, max(expected, _MIN_EXPECTED_INFORMATION_RATIO * baseline))
        low, high = self.information.bounds
        value = (math.sqrt(low) + math.sqrt(high)) ** 2 / 4 if low else 0.0
        if high < _MIN_INFORMATION_RATIO * required:
            change = f"normalized entropy rose from {1 - baseline:.4f} to {1 - value:.4f}"
            message, measure = f"{change}: the features barely predict the clicks", GateMeasure.NORMALIZED_ENTROPY
            yield FailedCheck(measure=measure, value=1 - value, baseline=1 - baseline, message=message)

    def _check_click_rates(self, accepted: Sequence[SnapshotStatistics], min_ratio: float) -> Iterator[FailedCheck]:
        overall, sites = self.totals.overall, self._select_owners()
        site_rates = {
            site: _find_range(levels)
            for site in sites
            if (levels := [item.site_click_rates[site] for item in accepted if site in item.site_click_rates])
        }
        rates = list(_find_range([item.click_rate for item in accepted]))
        if sites and site_rates.keys() == sites.keys():  # A change of the sites' shares moves the overall rate.
            shares = {site: totals.weight_sum / overall.weight_sum for site, totals in sites.items()}
            for side in (0, 1):
                rates.append(rates[side] + sum(shares[s] * (site_rates[s][side] - rates[side]) for s in sites))
        yield from self._check_click_rate(None, overall, rates, min_ratio)
        for site, bounds in site_rates.items() if len(self.totals.sites) > 1 else ():
            yield from self._check_click_rate(site, sites[site], list(bounds), min_ratio)

    def _check_click_rate(
        self, site: str | None, totals: Totals, expected_rates: list[float], min_ratio: float
    ) -> Iterator[FailedCheck]:
        if site in self.predicted_rates:
            expected_rates = [*expected_rates, remove_sampling(self.predicted_rates[site], self.sampling_rate)]
        rate, (low, high) = remove_sampling(totals.click_rate, self.sampling_rate), self._bound_click_rate(totals)
        lowest, highest = min(expected_rates), max(expected_rates)
        # Sites are many and some are small, so they need stronger evidence.
        if rate < min_ratio * lowest and high < ((1 + min_ratio) / 2 if site is None else min_ratio) * lowest:
            cause, baseline = "missing", lowest
        elif rate > _MAX_CLICK_RATIO * highest and low > (1 + _MAX_CLICK_RATIO) / 2 * highest:
            cause, baseline = "inflated", highest
        elif site is None and self.information and self.information.is_inverted and (low > highest or high < lowest):
            cause, baseline = "inverted", highest if low > highest else lowest
        else:
            return
        subject = "the snapshot" if site is None else f"site {site!r}"
        message = (
            f"clicks are {cause}: the click rate of {subject} is {rate:.3g}, against {baseline:.3g} in recent hours"
        )
        yield FailedCheck(measure=GateMeasure.CLICK_RATE, value=rate, baseline=baseline, message=message, site=site)


def bound_click_rate(click_rate: float, effective_size: float) -> Bounds:
    """The root of a Poisson count has deviation 1/2."""
    root, margin = math.sqrt(click_rate), 1.5 / math.sqrt(effective_size)
    return max(0.0, root - margin) ** 2, min(1.0, math.sqrt(click_rate + 1 / effective_size) + margin) ** 2


def build_median_statistics(peers: Sequence[SnapshotStatistics]) -> SnapshotStatistics:
    """Return the baseline of a model's first window. Ties go to the higher value, since faults mostly lower it."""

    def find_median(levels: list[Bounds]) -> Bounds:
        lows, highs = map(sorted, zip(*levels, strict=True))
        return lows[len(levels) // 2], highs[len(levels) // 2]

    sites = sorted({site for peer in peers for site in peer.site_click_rates})
    information_levels = [peer.information for peer in peers if peer.information]
    return SnapshotStatistics(
        "",
        find_median([peer.click_rate for peer in peers]),
        {site: find_median([p.site_click_rates[site] for p in peers if site in p.site_click_rates]) for site in sites},
        {},
        find_median(information_levels) if information_levels else None,
        offset=build_median_level([peer.offset for peer in peers if peer.offset]),
    )


def predict_rates_from_offsets(observations: dict[int, Observation]) -> dict[int, Observation]:
    """In a first window, predict each click rate from its mean offset and the snapshots' median intercept.

    Of two medians, the one farther from the snapshot's own intercept applies, so that a tie excuses nothing.
    """
    intercepts = defaultdict[str | None, dict[int, float]](dict)
    for age, item in observations.items():
        for site, mean in item.offset_means.items():
            totals = item.totals.overall if site is None else item.totals.sites.get(site)
            if totals and 0 < totals.click_rate < 1:
                intercepts[site][age] = compute_logit(totals.click_rate) - mean
    rates = defaultdict[int, dict[str | None, float]](dict)
    for site, values in intercepts.items():
        low, high = median_low(values.values()), median_high(values.values())
        for age, intercept in values.items():
            margin = observations[age].offset_means[site] + (high if intercept <= low else low)
            rates[age][site] = 1 / (1 + math.exp(-margin))
    return {age: dataclasses.replace(item, predicted_rates=rates[age]) for age, item in observations.items()}


def _find_range(levels: Sequence[Bounds]) -> Bounds:
    """Return the lowest and the highest accepted level. The range contains the intervals' intersection.

    A snapshot extends it only to the nearer end of its interval's middle half, so a small one hardly does.
    """
    roots = [(math.sqrt(low), math.sqrt(high)) for low, high in levels]
    lowest = min(max(low for low, _ in roots), *((low + 3 * high) / 4 for low, high in roots))
    highest = max(min(high for _, high in roots), *((3 * low + high) / 4 for low, high in roots if low), lowest)
    return lowest**2, highest**2
