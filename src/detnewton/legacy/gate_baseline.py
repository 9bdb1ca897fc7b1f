"""The baseline of a version whose entry has none. Releases up to 0.4.0 stored it only in the checkpoint."""

import math
import zlib
from contextlib import suppress

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.formats.codec import decode_value
from detnewton.formats.gate_baseline import (
    GateBaseline,
    decode_gate_baseline,
    decode_legacy_window,
    decode_sampling_rate,
)
from detnewton.model import Model
from detnewton.storage.log.entry import Channel, Entry
from detnewton.storage.log.version_log import VersionLog
from detnewton.validation.baseline import Baseline, ServedFit
from detnewton.validation.snapshot_statistics import Bounds, SnapshotStatistics, bound_click_rate


class _PartialReview(msgspec.Struct):
    baseline: Baseline
    keys: list[str] = []


class _PartialMoments(msgspec.Struct):
    means: np.ndarray
    offset_mean: float


class _PartialOptimizer(msgspec.Struct):
    moments: _PartialMoments | None = None


class _PartialBasis(msgspec.Struct):
    centers: np.ndarray


class _PartialCheckpoint(msgspec.Struct):
    review: _PartialReview | None = None
    optimizer: _PartialOptimizer | None = None
    basis: _PartialBasis | None = None
    """Only in format 1, which has no mean offset."""


async def read_checkpoint_baseline(log: VersionLog, published: Entry) -> Baseline | None:
    """Return None unless a checkpoint of the round that computed `published`, or of its renewal, is retained."""
    trained, name, model = published, published.model_name, published.decode_model()
    while trained.source_version is not None and (source := await log.read_version(trained.source_version)):
        trained = source
    own_versions = {trained.version, trained.source_version} if model.converged else set()
    for entry in (log.get_channel(Channel.HEAD) or published, published):
        if (reference := entry.get_state(name).published_checkpoint) is None:
            continue
        saved = await log.read_version(reference.version)
        version = saved.get_state(name).published_version if saved and saved.is_renewal else reference.version
        blobs = await log.read_blobs([reference.digest]) if version in own_versions else None
        if blobs and (baseline := convert_checkpoint(blobs[reference.digest])):
            return replace(baseline, served=_add_means(baseline.served, model, blobs[reference.digest]))
    return None


def _add_means(fit: ServedFit, model: Model, checkpoint_blob: bytes) -> ServedFit:
    checkpoint, fit = decode_value(checkpoint_blob, _PartialCheckpoint), replace(fit, row_count=model.row_count)
    if fit.mean_terms is not None:  # A renewal of format 5 stands for a lost entry.
        return fit
    coefficients = np.array([value for _, value in sorted(zip(model.feature_names, model.coefficients, strict=True))])
    if checkpoint.optimizer and (moments := checkpoint.optimizer.moments):
        mean_offset = moments.offset_mean + math.log(decode_sampling_rate(checkpoint_blob) or 1.0)
        return replace(fit, mean_terms=coefficients * moments.means, mean_offset=mean_offset)
    return replace(fit, mean_terms=coefficients * checkpoint.basis.centers) if checkpoint.basis else fit


def convert_checkpoint(checkpoint_blob: bytes) -> Baseline | None:
    """Return the baseline in a converged checkpoint, or None if it has none or is malformed."""
    with suppress(msgspec.DecodeError, zlib.error):
        if review := decode_value(checkpoint_blob, _PartialCheckpoint).review:
            return replace(review.baseline, served=replace(review.baseline.served, keys=review.keys))
        if stored := decode_gate_baseline(checkpoint_blob):
            return _convert_baseline(stored, checkpoint_blob)
    return None


def _convert_baseline(stored: GateBaseline, checkpoint_blob: bytes) -> Baseline:
    label, row_counts = decode_legacy_window(checkpoint_blob)
    *older, newest = (_convert_hour(hour) for hour in (stored.before_override, stored) if hour)
    shares = {site: row_counts[site] / row_counts.total() for site in newest.site_click_rates if row_counts[site]}
    return Baseline(
        label=label,
        traffic=[*older, replace(newest, site_shares=shares)],
        effective_click_counts=list(filter(None, [stored.effective_click_count])),
    )


def _convert_hour(hour: GateBaseline) -> SnapshotStatistics:
    click_count, information = hour.effective_click_count or math.inf, None

    def bound_rate(click_rate: float, site_count: int) -> Bounds:
        return bound_click_rate(click_rate, click_count / (hour.click_rate or 1.0) / site_count)

    if hour.normalized_entropy is not None:
        root, margin = math.sqrt(max(0.0, 1 - hour.normalized_entropy)), 1.5 / math.sqrt(click_count)
        information = max(0.0, root - margin) ** 2, (root + margin) ** 2
    site_rates = {site: bound_rate(rate, len(hour.site_click_rates)) for site, rate in hour.site_click_rates.items()}
    return SnapshotStatistics(
        "", bound_rate(hour.click_rate, 1), site_rates if len(site_rates) > 1 else {}, {}, information
    )
