"""Which snapshots of a window have its retrain's `negative_sampling_rate`. The files do not reveal their own."""

import asyncio
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import groupby

from detnewton.formats.gate_baseline import decode_sampling_rate
from detnewton.formats.settings import DEFAULT_MODEL, RetrainSpec
from detnewton.model import Model
from detnewton.nodes.coordinator.records import RetrainRecord, Sampling
from detnewton.nodes.coordinator.snapshot_order import get_form, get_sort_key
from detnewton.storage.archive.entry import Channel
from detnewton.storage.archive.log import VersionLog
from detnewton.verdicts.baseline import decode_baseline

_MAX_REMEMBERED_COUNT = 2000
"""It exceeds the number of snapshots that the largest window looks back."""


def decode_published_rates(published_model: Model | None, checkpoint: bytes | None) -> dict[str, float]:
    """Return the rates that a model's publication has recorded. `checkpoint` is that of `published_model`."""
    rates = decode_baseline(checkpoint).sampling_rates.copy()
    if model := published_model:
        if (rate := model.negative_sampling_rate) == 1:  # A model of release 0.2.0 or earlier does not state it.
            rate = decode_sampling_rate(checkpoint or b"") or rate
        rates |= dict.fromkeys([model.snapshot, *model.older_snapshots], rate)
    return rates


async def read_other_published_rates(log: VersionLog, spec: RetrainSpec) -> dict[str, dict[str, float]]:
    """Return `decode_published_rates` of each other model whose rates refer to the columns of `spec`."""
    head, rates = log.get_channel(Channel.HEAD), {}
    for name in sorted(head.models.keys() - {spec.model}) if head else ():
        if (entry := log.get_channel(Channel.PUBLISHED, name)) is None:
            continue
        model, reference = entry.decode_model(), entry.get_state(name).published_checkpoint
        if (model.label, model.weight_column, model.offset_column) == Sampling.from_settings(spec.settings).columns:
            blobs = await log.read_blobs([reference.digest] if reference else []) or {}
            rates[name] = await asyncio.to_thread(decode_published_rates, model, next(iter(blobs.values()), None))
    return rates


def collect_sampling_rates(
    spec: RetrainSpec,
    published_model: Model | None,
    checkpoint: bytes | None,
    records: Iterable[RetrainRecord],
    other_published_rates: Mapping[str, dict[str, float]] = {},
) -> dict[str, float]:
    """Return the rate that was last stated for each snapshot, oldest first. `checkpoint` is that of the model."""
    rates = decode_published_rates(published_model, checkpoint)
    other_models = defaultdict(dict, {name: item.copy() for name, item in other_published_rates.items()})
    for record in sorted(records, key=lambda item: item.submitted_at):
        if record.publish and record.round_count and (sampling := record.get_sampling()):
            if record.model == spec.model:
                rates[record.snapshot] = sampling.rate
            elif sampling.columns == Sampling.from_settings(spec.settings).columns:
                other_models[record.model][record.snapshot] = sampling.rate
    rates[spec.snapshot] = spec.settings.negative_sampling_rate
    rates = _select_ordered_rates(rates, spec.snapshot)
    for name in sorted(other_models, key=lambda name: (name != DEFAULT_MODEL, name)):
        other_rates = _select_ordered_rates(other_models[name], spec.snapshot)
        # A named model does not inherit the deployment's rate, so a constant 1 may only mean that it was never set.
        is_stated = name == DEFAULT_MODEL or any(rate != 1 for rate in other_rates.values())
        if is_stated and not (_has_contradiction(rates, other_rates) or _has_contradiction(other_rates, rates)):
            rates = _select_ordered_rates(other_rates | rates, spec.snapshot)
    return rates


def _select_ordered_rates(rates: Mapping[str, float], snapshot: str) -> dict[str, float]:
    """Return the rates of the names that have the form of `snapshot`, oldest first."""
    names = (name for name in rates if get_form(name) == get_form(snapshot))
    return {name: rates[name] for name in sorted(names, key=get_sort_key)}


def _has_contradiction(rates: Mapping[str, float], other_rates: Mapping[str, float]) -> bool:
    """Return whether `other_rates` has another rate for a snapshot of the ordered `rates`, or inside a run of them."""
    values, keys = list(rates.values()), list(map(get_sort_key, rates))
    for name, rate in other_rates.items():
        index = bisect_left(keys, get_sort_key(name))
        is_inside_run = 0 < index < len(keys) and values[index - 1] == values[index]
        if (name in rates or is_inside_run) and values[index] != rate:
            return True
    return False


def compress_sampling_rates(rates: Mapping[str, float]) -> dict[str, float]:
    """Keep only the first and the last snapshot of each run of one rate."""
    runs = [list(names) for _, names in groupby(rates, rates.__getitem__)]
    return {name: rates[name] for run in runs[-_MAX_REMEMBERED_COUNT:] for name in (run[0], run[-1])}


def find_rate_conflicts(
    spec: RetrainSpec, older_snapshots: Iterable[str], rates: Mapping[str, float]
) -> dict[str, str]:
    """Return the cause for each snapshot of another rate. One without a stated rate may have either neighbour's."""
    rate, causes = spec.settings.negative_sampling_rate, {}
    names, keys = list(rates), list(map(get_sort_key, rates))
    for snapshot in older_snapshots:
        index = bisect_left(keys, get_sort_key(snapshot))
        neighbors = [snapshot] if snapshot in rates else names[max(0, index - 1) : index + 1]
        if other := next((name for name in neighbors if rates[name] != rate), None):
            subject = "it has" if other == snapshot else f"its rate is unknown, and {other!r} has"
            causes[snapshot] = f"{subject} negative_sampling_rate = {rates[other]}, whereas this retrain has {rate}"
    return causes
