"""The release gate's state in checkpoints of formats 1 to 4. It is only read."""

import zlib
from collections import Counter
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from detnewton.formats.codec import decode_value
from detnewton.formats.split_table import StoredSplitTable


class GateBaseline(msgspec.Struct, frozen=True, kw_only=True):
    """Click rates and the entropy are those of the rows before their non-clicks were sampled."""

    click_rate: float
    site_click_rates: dict[str, float]
    normalized_entropy: float | None
    effective_click_count: float | None = None
    """The volume of the training rows; None in format version 1."""
    before_override: "GateBaseline | None" = None
    """Set if the gate had rejected this hour. The next hour may resemble either."""


class _Settings(msgspec.Struct):
    negative_sampling_rate: float = 1.0
    label: str | None = None


class _LegacyCheckpoint(msgspec.Struct):
    gate_baseline: GateBaseline | None
    settings: _Settings = msgspec.field(default_factory=_Settings)
    """Only in format version 1, whose baseline describes the sampled rows."""


class _SettingsHolder(msgspec.Struct):
    """A checkpoint has its settings in `optimizer`, or at the top level in format version 1."""

    settings: _Settings | None = None
    optimizer: "_SettingsHolder | None" = None


class _Shard(msgspec.Struct):
    training_row_count: int
    site: str = ""


class _LegacyRows(_SettingsHolder):
    shards: list[_Shard] = []
    """Only in format version 1, which has none of the following."""
    split_table: bytes = b""
    included_splits: list[int] = []


class LegacyWindow(NamedTuple):
    """What a checkpoint with a `GateBaseline` was trained on."""

    label: str | None
    site_row_counts: Counter[str]
    """Of the newest snapshot."""


def decode_legacy_window(checkpoint_blob: bytes) -> LegacyWindow:
    """Raise `msgspec.DecodeError` or `zlib.error` if the checkpoint is malformed."""
    checkpoint = decode_value(checkpoint_blob, _LegacyRows)
    settings = (checkpoint.optimizer or checkpoint).settings
    window = LegacyWindow(settings.label if settings else None, Counter())
    for shard in checkpoint.shards:
        window.site_row_counts[shard.site] += shard.training_row_count
    if checkpoint.split_table:
        table = decode_value(zlib.decompress(checkpoint.split_table), StoredSplitTable)
        for record in (table.splits[index] for index in checkpoint.included_splits):
            if summary := record.summary:
                age = table.shards[record.shard_index].age
                window.site_row_counts[record.site] += summary.training_row_count * (age == 0)
    return window


def decode_sampling_rate(checkpoint_blob: bytes) -> float | None:
    """Return the `negative_sampling_rate` of a checkpoint of any release, or None if it cannot be read."""
    try:
        checkpoint = decode_value(checkpoint_blob, _SettingsHolder)
    except msgspec.DecodeError:
        return None
    settings = (checkpoint.optimizer or checkpoint).settings
    return settings.negative_sampling_rate if settings else None


def remove_sampling(click_rate: float, negative_sampling_rate: float) -> float:
    """Return the click rate before only the share `negative_sampling_rate` of the non-clicks was kept."""
    return click_rate / (click_rate + (1 - click_rate) / negative_sampling_rate)


def decode_gate_baseline(checkpoint_blob: bytes) -> GateBaseline | None:
    """Raise `msgspec.DecodeError` if the checkpoint is malformed."""
    checkpoint = decode_value(checkpoint_blob, _LegacyCheckpoint)
    baseline, rate = checkpoint.gate_baseline, checkpoint.settings.negative_sampling_rate
    if baseline is None or rate == 1:
        return baseline
    return replace(
        baseline,
        click_rate=remove_sampling(baseline.click_rate, rate),
        site_click_rates={site: remove_sampling(value, rate) for site, value in baseline.site_click_rates.items()},
        normalized_entropy=None,
        before_override=None,
    )


class _Omission(msgspec.Struct, array_like=True):
    columns: list[str]
    loss_increase: float | None
    added_features: list[str] = []
    has_offset: bool = False
    added_offset_coefficient: float | None = None


class _ReviewPath(msgspec.Struct):
    """Any level of `review.baseline.served.omission`."""

    review: "_ReviewPath | None" = None
    baseline: "_ReviewPath | None" = None
    served: "_ReviewPath | None" = None
    omission: _Omission | None = None
    measures_offset: bool = False


def decode_offset_request(checkpoint_blob: bytes) -> tuple[bool, float | None]:
    """Return whether a retrain of format 4 scored its rows without the gate, and `AddedOffset.current_coefficient`."""
    review = decode_value(checkpoint_blob, _ReviewPath).review or _ReviewPath()
    omission = review.baseline.served.omission if review.baseline and review.baseline.served else None
    return review.measures_offset, omission.added_offset_coefficient if omission else None
