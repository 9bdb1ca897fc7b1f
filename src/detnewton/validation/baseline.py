"""What a model remembers of its accepted snapshots. It is in the version's entry, so a revert restores it."""

import math
import zlib
from collections.abc import Collection, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.formats.codec import decode_value, encode_value
from detnewton.model import Model
from detnewton.validation.named_table import NamedTable
from detnewton.validation.snapshot_statistics import RECENT_SNAPSHOT_COUNT, SnapshotStatistics, collect_site_shares
from detnewton.validation.units import ColumnScales

_SAMPLED_SNAPSHOT_STRIDE = 7
_SAMPLED_SNAPSHOT_COUNT = 100
"""Before the recent snapshots, every seventh is kept: each hour of the day, over a month. A sale can be that long."""


class TrainedSnapshot(msgspec.Struct, frozen=True, array_like=True):
    """A snapshot in the window of the model in service. Nothing here depends on its files."""

    logical_time: int | None = None
    """See `Review.logical_times`."""
    class_weights: tuple[float, float] | None = None
    """The weight sums of its training rows and of their clicks. They change if other rows are held out."""
    means: NamedTable | None = None
    """See `summarize_means`. Only the newest snapshot has them."""


class ServedFit(msgspec.Struct, frozen=True, kw_only=True, eq=False, omit_defaults=True):
    """How the model in service was fitted."""

    optimism: float | None = None
    """Of its log-loss, over the variance of its labels. None if it was not scored."""
    copy_factor: float | None = None
    """Its clicks over its distinct clicks. None if that was not measured."""
    dispersion: float = 1.0
    """See `LossComparison.dispersion`."""
    keys: list[str] = []
    """Of the snapshots of its window."""
    newest_content: str = ""
    """`Review.newest_content`"""
    snapshots: dict[str, TrainedSnapshot] = {}
    """The same snapshots, by name."""
    row_count: int | None = None
    """Of its window. It stands in for its volume if `Baseline.is_lost`."""
    total_weights: tuple[float, float] | None = None
    """The weight sums of its window's rows and of their clicks, held-out ones included."""
    mean_terms: np.ndarray | None = None
    """Each feature's coefficient times its mean on the training rows, by sorted name."""
    mean_offset: float | None = None
    """Of its offset column."""


class SiteSuspension(msgspec.Struct, frozen=True, array_like=True):
    """What a suspension has removed from `Baseline.traffic`. It expires only after the site is resumed."""

    shares: list[float]
    """The site's recent `SnapshotStatistics.site_shares` at the start of the suspension."""
    is_resumed: bool = False
    resumption_number: int = 0
    """The last `SnapshotStatistics.number` before the resumption."""


class Baseline(msgspec.Struct, frozen=True, kw_only=True, eq=False, omit_defaults=True):
    label: str | None = None
    configured_sites: list[str] = []
    traffic: list[SnapshotStatistics] = []
    """In the order of acceptance."""
    site_suspensions: dict[str, SiteSuspension] = {}
    accepted_keys: list[str] = []
    """Of the snapshots whose traffic is accepted with all of their rows; see `compute_content_key`."""
    effective_click_counts: list[float] = []
    """The volumes that the recent published models were trained on."""
    feature_names: list[str] = []
    """The columns of `scales`."""
    scales: list[ColumnScales] = []
    """The units in use, then those that they replaced, newest first."""
    are_scales_stale: bool = False
    """The model in service has a window of one, which measures no units and may have changed them."""
    provisional_columns: list[str] = []
    """Those whose units in use have been measured only in snapshots with excluded splits."""
    column_digest: str = ""
    compatible_keys: list[str] = []
    """Of the snapshots that have the input columns of `column_digest`, in the units in use."""
    served: ServedFit = ServedFit()
    is_lost: bool = False
    """A model is in service, but its accepted snapshots are unknown. Its own predictions replace them."""
    segments: NamedTable | None = None
    """See `accept_segments`."""
    profiles: NamedTable | None = None
    """See `accept_profiles`."""
    id_profiles: NamedTable | None = None
    """The same for the id fields."""
    id_gains: NamedTable | None = None
    """See `accept_fields`."""
    ranges: NamedTable | None = None
    """See `accept_ranges`."""

    def retire_sites(self, sites: Collection[str | None]) -> "Baseline":
        return replace(
            self,
            traffic=[item.retire_sites(sites) for item in self.traffic],
            site_suspensions={site: item for site, item in self.site_suspensions.items() if site not in sites},
        )

    def apply_suspensions(self, suspended_sites: Collection[str]) -> "Baseline":
        """Move the shares of `suspended_sites` from `traffic` to `site_suspensions`, and resume the other sites."""
        number, suspensions = self.traffic[-1].number if self.traffic else 0, {}
        for site, item in self.site_suspensions.items():
            if not item.is_resumed:
                suspensions[site] = SiteSuspension(item.shares, is_resumed=True, resumption_number=number)
            elif number - item.resumption_number < RECENT_SNAPSHOT_COUNT:
                suspensions[site] = item
        earlier_shares = {site: item.shares for site, item in suspensions.items()}
        for site, shares in collect_site_shares(self.traffic[-RECENT_SNAPSHOT_COUNT:], earlier_shares).items():
            if site in suspended_sites:
                suspensions[site] = SiteSuspension(shares[-RECENT_SNAPSHOT_COUNT:])
        return replace(self.retire_sites(suspended_sites), site_suspensions=dict(sorted(suspensions.items())))

    def get_resumed_shares(self) -> dict[str, list[float]]:
        return {site: item.shares for site, item in self.site_suspensions.items() if item.is_resumed}

    def encode_blob(self) -> bytes:
        return zlib.compress(encode_value(self))

    @classmethod
    def decode_blob(cls, blob: bytes) -> "Baseline":
        return decode_value(zlib.decompress(blob), cls)


def build_unknown_baseline(model: Model) -> Baseline:
    """Return the baseline of a model in service that has no stored one."""
    return Baseline(label=model.label, served=ServedFit(row_count=model.row_count), is_lost=True)


def add_snapshot_names(baseline: Baseline, model: Model) -> Baseline:
    """Up to release 0.5.0, only the model names the snapshots of its window."""
    snapshots = dict.fromkeys([model.snapshot, *model.older_snapshots], TrainedSnapshot())
    return replace(baseline, served=replace(baseline.served, snapshots=baseline.served.snapshots or snapshots))


def has_same_rows(accepted: SnapshotStatistics, added: SnapshotStatistics) -> bool:
    """Other files have the same rows if the bounds of the click rate are equal, which also depend on the volume."""
    if accepted.snapshot != added.snapshot:
        return False
    return accepted.key == added.key != "" or all(map(math.isclose, accepted.click_rate, added.click_rate))


def append_statistics(accepted: Sequence[SnapshotStatistics], added: SnapshotStatistics) -> list[SnapshotStatistics]:
    """A snapshot that is judged again, as one with excluded splits is in each window, keeps its position."""
    number = accepted[-1].number + 1 if accepted else 0
    for index, item in enumerate(accepted):
        if has_same_rows(item, added):
            return [*accepted[:index], replace(added, number=item.number), *accepted[index + 1 :]]
    traffic = [*accepted, replace(added, number=number)]
    sampled = [item for item in traffic[:-RECENT_SNAPSHOT_COUNT] if item.number % _SAMPLED_SNAPSHOT_STRIDE == 0]
    return sampled[-_SAMPLED_SNAPSHOT_COUNT:] + traffic[-RECENT_SNAPSHOT_COUNT:]
