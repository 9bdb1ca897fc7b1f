"""Which snapshots of a window have its retrain's `negative_sampling_rate`. The files do not reveal their own."""

import asyncio
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from itertools import groupby

from detnewton.formats.gate_baseline import decode_sampling_rate
from detnewton.formats.settings import DEFAULT_MODEL, RetrainSpec
from detnewton.model import Model
from detnewton.nodes.coordinator.publications import PublicationCache
from detnewton.nodes.coordinator.records import ModelRecord, RetrainRecord, Sampling
from detnewton.nodes.coordinator.snapshot_order import get_form, get_sort_key, is_older
from detnewton.storage.archive.entry import Channel
from detnewton.storage.archive.errors import HistoryUnavailableError
from detnewton.storage.archive.log import VersionLog

_MAX_REMEMBERED_COUNT = 2000
"""It exceeds the number of snapshots that the largest window looks back."""

RateSource = tuple[str, tuple[str | None, ...]]
"""The name of a model, and its `Sampling.columns`."""


def decode_published_rates(published_model: Model | None, checkpoint: bytes | None) -> dict[str, float]:
    """Return the rates that a model's publication has recorded. `checkpoint` is that of `published_model`."""
    rates = dict[str, float]()
    if model := published_model:
        if (rate := model.negative_sampling_rate) == 1:  # A model of release 0.2.0 or earlier does not state it.
            rate = decode_sampling_rate(checkpoint or b"") or rate
        rates |= dict.fromkeys([model.snapshot, *model.older_snapshots], rate)
    return rates


async def read_other_published_rates(log: VersionLog, spec: RetrainSpec) -> dict[RateSource, dict[str, float]]:
    """Return `decode_published_rates` of each other model that has the label of `spec`."""
    head, rates = log.get_channel(Channel.HEAD), dict[RateSource, dict[str, float]]()
    for name in sorted(head.models.keys() - {spec.model}) if head else ():
        if (entry := log.get_channel(Channel.PUBLISHED, name)) is None:
            continue
        model, reference = entry.decode_model(), entry.get_state(name).published_checkpoint
        if model.label == spec.settings.label:
            source = name, (model.label, model.weight_column, model.offset_column)
            blobs = await log.read_blobs([reference.digest] if reference else []) or {}
            rates[source] = await asyncio.to_thread(decode_published_rates, model, next(iter(blobs.values()), None))
    return rates


async def expand_published_rates(
    publications: PublicationCache, model_name: str, rates: Mapping[str, float], oldest_snapshot: str
) -> dict[str, float]:
    """Add the snapshots inside the runs of `rates` that the model has published, back to `oldest_snapshot`.

    `rates` is the result of `decode_published_rates`. An unreadable entry ends the search.
    """
    names: list[str] = []
    with suppress(HistoryUnavailableError):
        async for publication in publications.iterate_publications(model_name):
            names.append(publication.snapshot)
            is_passed = not publication.is_copy and is_older(publication.snapshot, oldest_snapshot)
            if is_passed or len(names) >= _MAX_REMEMBERED_COUNT:
                break
    names = [name for name in names if get_form(name) == get_form(oldest_snapshot)]
    return _find_run_rates(_select_ordered_rates(rates, oldest_snapshot), names) | dict(rates)


def collect_sampling_rates(
    spec: RetrainSpec,
    published_model: Model | None,
    checkpoint: bytes | None,
    records: Iterable[RetrainRecord],
    models: Mapping[str, ModelRecord] = {},
    other_published_rates: Mapping[RateSource, dict[str, float]] = {},
) -> dict[str, float]:
    """Return the rate that was last stated for each snapshot, oldest first. `checkpoint` is that of the model.

    `records` are the unfinished retrains. The rates of the finished ones are in `models`.
    """
    rates = decode_published_rates(published_model, checkpoint)
    other_models = defaultdict(dict, {source: item.copy() for source, item in other_published_rates.items()})
    statements = [(name, model.rate_columns, model.stated_rates) for name, model in models.items()]
    for record in sorted(records, key=lambda item: item.submitted_at):
        if record.publish and record.round_count and (sampling := record.get_sampling()):
            statements.append((record.model, sampling.columns, {record.snapshot: sampling.rate}))
    for name, columns, stated_rates in statements:
        if name == spec.model:
            rates |= stated_rates
        elif columns[:1] == (spec.settings.label,):
            other_models[name, columns] |= stated_rates
    own = Sampling.from_settings(spec.settings)
    rates = _select_ordered_rates(rates | {spec.snapshot: own.rate}, spec.snapshot)
    for name, columns in sorted(
        other_models, key=lambda item: (item[1] != own.columns, item[0] != DEFAULT_MODEL, item[0])
    ):
        other_rates = _select_ordered_rates(other_models[name, columns], spec.snapshot)
        # A named model does not inherit the deployment's rate, so a constant 1 may only mean that it was never set.
        # With other columns, it may mean that a weight or an offset corrects for the sampling.
        is_stated = any(rate != 1 for rate in other_rates.values())
        is_stated = (is_stated or name == DEFAULT_MODEL) if columns == own.columns else (is_stated and own.rate != 1)
        if is_stated and not _has_contradiction(rates, other_rates):
            # A checkpoint keeps only the ends of a run, so the model may have stated the run's rate for this snapshot.
            other_rates |= _find_run_rates(rates, [key for key, rate in other_rates.items() if rate == own.rate])
            rates = _select_ordered_rates(other_rates | rates, spec.snapshot)
    return rates


def _select_ordered_rates(rates: Mapping[str, float], snapshot: str) -> dict[str, float]:
    """Return the rates of the names that have the form of `snapshot`, oldest first."""
    names = (name for name in rates if get_form(name) == get_form(snapshot))
    return {name: rates[name] for name in sorted(names, key=get_sort_key)}


def _find_run_rates(rates: Mapping[str, float], names: Iterable[str]) -> dict[str, float]:
    """Return the rate for each of `names` that lies between two neighbours of one rate in the ordered `rates`."""
    values, keys = list(rates.values()), list(map(get_sort_key, rates))
    indices = {name: bisect_left(keys, get_sort_key(name)) for name in names}
    return {name: values[i] for name, i in indices.items() if 0 < i < len(keys) and values[i - 1] == values[i]}


def _has_contradiction(rates: Mapping[str, float], other_rates: Mapping[str, float]) -> bool:
    """Return whether `other_rates` has another rate for a snapshot of the ordered `rates`.

    The rate may change between two of those, unless `other_rates` are all 1, and so may never have been set.
    """
    is_unset = all(rate == 1 for rate in other_rates.values())
    own_rates = _find_run_rates(rates, other_rates if is_unset else ()) | dict(rates)
    return any(own_rates.get(name, rate) != rate for name, rate in other_rates.items())


def compress_sampling_rates(rates: Mapping[str, float]) -> dict[str, float]:
    """Keep only the first and the last snapshot of each run of one rate."""
    runs = [list(names) for _, names in groupby(rates, rates.__getitem__)]
    return {name: rates[name] for run in runs[-_MAX_REMEMBERED_COUNT:] for name in (run[0], run[-1])}


def compress_other_forms(rates: Mapping[str, float], snapshot: str) -> dict[str, float]:
    """Return `compress_sampling_rates` for each form of name but that of `snapshot`. The last forms have precedence."""
    forms: dict[tuple[str, ...], list[str]] = defaultdict(list)
    for name in rates:
        forms[get_form(name)].append(name)
    forms.pop(get_form(snapshot), None)
    ordered = ({name: rates[name] for name in sorted(names, key=get_sort_key)} for names in forms.values())
    pairs = [pair for item in ordered for pair in compress_sampling_rates(item).items()]
    return dict(pairs[-_MAX_REMEMBERED_COUNT:])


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
