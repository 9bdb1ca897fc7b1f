"""What a model remembers of its accepted snapshots. It is in the published checkpoint, so a revert restores it."""

import math
import zlib
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from detnewton.formats.codec import decode_value
from detnewton.formats.gate_baseline import GateBaseline, decode_gate_baseline, decode_legacy_window
from detnewton.verdicts.named_table import NamedTable
from detnewton.verdicts.traffic import RECENT_SNAPSHOT_COUNT, Bounds, Traffic, bound_click_rate
from detnewton.verdicts.units import ColumnScales

_SAMPLED_SNAPSHOT_STRIDE = 7
_SAMPLED_SNAPSHOT_COUNT = 100
"""Before the recent snapshots, every seventh is kept: each hour of the day, over a month. A sale can be that long."""


class Omission(msgspec.Struct, frozen=True, array_like=True):
    """How the model in service differs from the substitute that workers score for it."""

    columns: list[str]
    """The input columns of the model in service that the present retrain's settings do not select, if any."""
    loss_increase: float | None
    """What the substitute adds to the training loss, over the entropy of the click rate, if that is known."""
    added_features: list[str] = []
    """Unused. It keeps the positions of the fields in stored checkpoints."""
    has_offset: bool = False
    """`columns` include an offset whose cost is not in `loss_increase`. Only the lost information shows that cost."""
    added_offset_coefficient: float | None = None
    """If the retrain has a new offset column: its coefficient in the substitute, which may be 0."""
    parameter_share: float = 0.0
    """The share of the optimism of the model in service that the substitute lacks."""
    is_bounded: bool = False
    """The substitute is worse by at most `loss_increase`, so its loss can show that the candidate is better."""
    click_logit: float | None = None
    """If the retrain has a new offset column: the log-odds of a click in the rows of the model in service."""

    @property
    def changes_inputs(self) -> bool:
        """False if the substitute only merges rare categories."""
        return bool(self.columns) or self.added_offset_coefficient is not None or not self.is_bounded


class ConstantOffset(msgspec.Struct, frozen=True, array_like=True):
    """The constant that best replaces the offsets of a model's training rows, with their correction for sampling."""

    value: float
    loss_increase: float
    """Relative to the entropy of the click rate."""


class ServedFit(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """How the model in service was fitted."""

    optimism: float | None = None
    """Of its log-loss, over the variance of its labels. None if it was not scored."""
    copy_factor: float | None = None
    """Its clicks over its distinct clicks. None if that was not measured."""
    keys: list[str] = []
    """Of the snapshots of its window."""
    omission: Omission | None = None
    row_count: int | None = None
    """`Model.row_count`, which stands in for its volume after its checkpoint has expired."""
    constant_offset: ConstantOffset | None = None


class Widening(msgspec.Struct, frozen=True, eq=False, array_like=True):
    """The last change of a column's deviation that entered `Baseline.scales` without passing the gate."""

    version: int
    """See `Traffic.version`."""
    scales: list[ColumnScales] | None
    """The units in use before it. None if they are unknown."""
    previous_version: int = 0
    """That of the widening before it."""


class WithdrawnSnapshots(msgspec.Struct, frozen=True):
    """How the model in service differs from the other model whose checkpoint is the published one."""

    served_version: int
    """That of the round that computed the model in service."""
    indices: frozenset[int]
    """The items of `Baseline.traffic` that the model in service may not have accepted."""


class Baseline(msgspec.Struct, frozen=True, kw_only=True, eq=False, omit_defaults=True):
    label: str | None = None
    configured_sites: list[str] = []
    traffic: list[Traffic] = []
    """In the order of acceptance."""
    accepted_keys: list[str] = []
    """Of the snapshots whose traffic is accepted with all of their rows; see `compute_snapshot_key`."""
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
    sampling_rates: dict[str, float] = {}
    """The negative sampling rate of the first and the last snapshot of each run of snapshots that share one."""
    legacy_sizes: dict[str, tuple[float, float]] = {}
    """`LegacyWindow.snapshot_sizes`, which stand in for `accepted_keys` in the first retrain after an upgrade."""
    is_lost: bool = False
    """A model is in service, but its accepted snapshots are unknown."""
    widening: Widening | None = None
    segments: NamedTable | None = None
    """See `accept_segments`."""
    profiles: NamedTable | None = None
    """See `accept_profiles`."""

    def withdraw_snapshots(self, withdrawn: WithdrawnSnapshots) -> "Baseline":
        """Return what also holds for the model in service, whose own baseline has expired.

        If the units have ever been replaced, or were widened twice after that model, nothing shows which it has.
        """
        if not withdrawn.indices:
            return replace(self, effective_click_counts=[], served=ServedFit())
        version, widening, scales = withdrawn.served_version, self.widening, self.scales
        traffic = [
            item.restore_sites(version) for index, item in enumerate(self.traffic) if index not in withdrawn.indices
        ]
        if not traffic or len(scales) > 1:
            return Baseline(is_lost=True)
        if widening and widening.version > version:
            if widening.scales is None or widening.previous_version > version:
                return Baseline(is_lost=True)
            scales, widening = widening.scales, Widening(widening.previous_version, None)
        return Baseline(
            label=self.label,
            configured_sites=self.configured_sites,
            traffic=traffic,
            feature_names=self.feature_names,
            scales=scales,
            widening=widening,
            are_scales_stale=self.are_scales_stale,
            provisional_columns=self.provisional_columns,
        )


def append_traffic(accepted: Sequence[Traffic], added: Traffic, has_passed: bool = True) -> list[Traffic]:
    """A snapshot that is judged again, as one with excluded splits is in each window, keeps its position.

    If it `has_passed` the checks, it also keeps its version, so that a revert does not withdraw it.
    """
    number = accepted[-1].number + 1 if accepted else 0
    for index, item in enumerate(accepted):
        is_same_content = item.key == added.key if item.key else item.click_rate == added.click_rate
        if item.snapshot == added.snapshot and is_same_content:
            version = item.version if has_passed else added.version
            added = replace(added, number=item.number, version=version, retirements=item.retirements)
            return [*accepted[:index], added, *accepted[index + 1 :]]
    traffic = [*accepted, replace(added, number=number)]
    sampled = [item for item in traffic[:-RECENT_SNAPSHOT_COUNT] if item.number % _SAMPLED_SNAPSHOT_STRIDE == 0]
    return sampled[-_SAMPLED_SNAPSHOT_COUNT:] + traffic[-RECENT_SNAPSHOT_COUNT:]


class _PartialReview(msgspec.Struct):
    baseline: Baseline
    keys: list[str] = []


class _PartialCheckpoint(msgspec.Struct):
    review: _PartialReview | None = None


def decode_baseline(checkpoint_blob: bytes | None) -> Baseline:
    """Return the baseline in a published checkpoint of any release, or an empty one if there is no checkpoint."""
    if checkpoint_blob is None:
        return Baseline()
    try:
        if review := decode_value(checkpoint_blob, _PartialCheckpoint).review:
            return replace(review.baseline, served=replace(review.baseline.served, keys=review.keys))
        if stored := decode_gate_baseline(checkpoint_blob):
            return _convert_baseline(stored, checkpoint_blob)
    except (msgspec.DecodeError, zlib.error):
        return Baseline(is_lost=True)
    return Baseline()


def _convert_baseline(stored: GateBaseline, checkpoint_blob: bytes) -> Baseline:
    label, row_counts, sizes = decode_legacy_window(checkpoint_blob)
    *older, newest = (_convert_hour(hour) for hour in (stored.before_override, stored) if hour)
    shares = {site: row_counts[site] / row_counts.total() for site in newest.site_click_rates if row_counts[site]}
    return Baseline(
        label=label,
        traffic=[*older, replace(newest, site_shares=shares)],
        effective_click_counts=list(filter(None, [stored.effective_click_count])),
        legacy_sizes=sizes,
    )


def _convert_hour(hour: GateBaseline) -> Traffic:
    click_count, information = hour.effective_click_count or math.inf, None

    def bound_rate(click_rate: float, site_count: int) -> Bounds:
        return bound_click_rate(click_rate, click_count / (hour.click_rate or 1.0) / site_count)

    if hour.normalized_entropy is not None:
        root, margin = math.sqrt(max(0.0, 1 - hour.normalized_entropy)), 1.5 / math.sqrt(click_count)
        information = max(0.0, root - margin) ** 2, (root + margin) ** 2
    site_rates = {site: bound_rate(rate, len(hour.site_click_rates)) for site, rate in hour.site_click_rates.items()}
    return Traffic("", bound_rate(hour.click_rate, 1), site_rates if len(site_rates) > 1 else {}, {}, information)
