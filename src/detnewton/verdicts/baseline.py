"""What a model remembers of its accepted snapshots. It is in the version's entry, so a revert restores it."""

import zlib
from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from detnewton.formats.codec import decode_value, encode_value
from detnewton.model import Model
from detnewton.verdicts.traffic import RECENT_SNAPSHOT_COUNT, Traffic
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
    """`Model.row_count`, which stands in for its volume if `Baseline.is_lost`."""
    constant_offset: ConstantOffset | None = None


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
    is_lost: bool = False
    """A model is in service, but its accepted snapshots are unknown. Its own predictions replace them."""

    def encode_blob(self) -> bytes:
        return zlib.compress(encode_value(self))

    @classmethod
    def decode_blob(cls, blob: bytes) -> "Baseline":
        return decode_value(zlib.decompress(blob), cls)


def build_unknown_baseline(model: Model) -> Baseline:
    """Return the baseline of a model in service that has no stored one."""
    return Baseline(label=model.label, served=ServedFit(row_count=model.row_count), is_lost=True)


def append_traffic(accepted: Sequence[Traffic], added: Traffic) -> list[Traffic]:
    """A snapshot that is judged again, as one with excluded splits is in each window, keeps its position."""
    number = accepted[-1].number + 1 if accepted else 0
    for index, item in enumerate(accepted):
        is_same_content = item.key == added.key if item.key else item.click_rate == added.click_rate
        if item.snapshot == added.snapshot and is_same_content:
            return [*accepted[:index], replace(added, number=item.number), *accepted[index + 1 :]]
    traffic = [*accepted, replace(added, number=number)]
    sampled = [item for item in traffic[:-RECENT_SNAPSHOT_COUNT] if item.number % _SAMPLED_SNAPSHOT_STRIDE == 0]
    return sampled[-_SAMPLED_SNAPSHOT_COUNT:] + traffic[-RECENT_SNAPSHOT_COUNT:]
