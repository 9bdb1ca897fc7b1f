"""What the recorded verdicts and sampling rates say about the older snapshots of a window."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping

from detnewton.control.state import ClusterState, ModelRecord, Sampling, SnapshotRecord, TrainingRequest
from detnewton.errors import InputError
from detnewton.formats.codec import compute_digest
from detnewton.formats.settings import DEFAULT_MODEL, TrainingSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.snapshot_pattern import is_wrapping, matches_pattern, parse_logical_time
from detnewton.model import Model
from detnewton.model.cell_text import fold_name
from detnewton.validation.ledger import ValidationResult, has_content_key


def _get_verdict(model: ModelRecord, catalog: SnapshotManifest, settings: TrainingSettings) -> ValidationResult | None:
    verdict = record.verdict if (record := model.snapshots.get(catalog.snapshot)) else None
    return verdict if verdict and verdict.applies_to(catalog, settings) else None


def find_verdict(
    model: ModelRecord,
    attempt_verdicts: Mapping[str, ValidationResult],
    settings: TrainingSettings,
    catalog: SnapshotManifest,
) -> ValidationResult | None:
    """Return why a window skips `catalog` in advance. A recorded verdict counts only if its key covers the rows."""
    if (verdict := _get_verdict(model, catalog, settings)) and not verdict.is_failure and has_content_key(catalog):
        return verdict
    verdict = attempt_verdicts.get(catalog.snapshot)
    return verdict if verdict and verdict.applies_to(catalog, settings) else None


def find_failures(
    model: ModelRecord, settings: TrainingSettings, catalogs: Iterable[SnapshotManifest]
) -> dict[str, ValidationResult]:
    """Return the verdicts of the snapshots whose own retrains failed on the same files and settings."""
    verdicts = {catalog.snapshot: _get_verdict(model, catalog, settings) for catalog in catalogs}
    return {name: verdict for name, verdict in verdicts.items() if verdict and verdict.is_failure}


def find_rate_conflicts(
    state: ClusterState,
    request: TrainingRequest,
    times: Mapping[str, int],
    absent_columns: Mapping[str, frozenset[str]] = {},
) -> dict[str, str]:
    """Return the cause for each older snapshot in `times` that may be sampled at another rate.

    The files do not reveal their rate. One for which none was stated may have that of either neighbour.
    `absent_columns` has, by snapshot, the `list_unconfirmed_columns` that its files are known to lack.
    """
    rate, rates = request.settings.negative_sampling_rate, _collect_rates(state, request)
    causes, groups = dict[str, str](), defaultdict[frozenset[str], dict[str, int]](dict)
    for name, time in times.items():
        groups[absent_columns.get(name, frozenset())][name] = time
    for columns, group in groups.items():
        causes |= _find_omitted_corrections(state, request, group, columns)
    if set(rates.values()) == {rate}:
        return causes
    for name, neighbors in _find_neighbors(state, request, rates, times).items():
        if other := next((other for other in neighbors if rates[other] != rate), None):
            subject = "it has" if other == name else f"its rate is unknown, and {other!r} has"
            causes[name] = f"{subject} negative_sampling_rate = {rates[other]}, whereas this retrain has {rate}"
    return causes


def compute_condition_key(settings: TrainingSettings) -> str:
    """It is empty without `where`."""
    return compute_digest(settings.where.encode())[:16] if settings.where else ""


def list_omitted_columns(record: SnapshotRecord, settings: TrainingSettings) -> list[str]:
    """Return each weight and offset that counts for a snapshot, unless `settings` have the same."""
    own_columns = Sampling.from_settings(settings).columns[1:]
    pairs = (pair for columns in _list_stated_columns(record) for pair in zip(columns[1:], own_columns, strict=True))
    return list(dict.fromkeys(column for column, own in pairs if column and fold_name(column) != fold_name(own or "")))


def _list_stated_columns(record: SnapshotRecord) -> tuple[tuple[str | None, ...], ...]:
    """Those of a rejected or failed attempt do not count."""
    if record.sampling is None:
        return ()
    return (record.sampling.columns,) if record.interrupted_columns is None else record.interrupted_columns


def list_unconfirmed_columns(state: ClusterState, request: TrainingRequest) -> set[str]:
    """Return the weights and offsets of interrupted attempts that `request` omits. The files may not have them."""
    records = (item for item in state.get_model(request.model).snapshots.values() if item.is_sampling_unpublished)
    return {column for record in records for column in list_omitted_columns(record, request.settings)}


def _find_omitted_corrections(
    state: ClusterState, request: TrainingRequest, times: Mapping[str, int], absent_columns: frozenset[str]
) -> dict[str, str]:
    """A weight or an offset with which the model has trained on a snapshot may have corrected for its sampling.

    An interrupted attempt says nothing about the snapshots in `times` if it has named only `absent_columns`.
    """
    omitted_columns = {}
    for name, record in state.get_model(request.model).snapshots.items():
        columns = list_omitted_columns(record, request.settings)
        possible = [item for item in columns if not (record.is_sampling_unpublished and item in absent_columns)]
        if possible or (not columns and _list_stated_columns(record)):
            omitted_columns[name] = possible
    omitted_columns.setdefault(request.snapshot.name, [])
    if not any(omitted_columns.values()):
        return {}
    causes = {}
    for name, neighbors in _find_neighbors(state, request, omitted_columns, times).items():
        if other := next(filter(omitted_columns.get, neighbors), None):
            subject = "it was" if other == name else f"its sampling is unknown, and {other!r} was"
            causes[name] = (
                f"{subject} trained with the weight or offset {omitted_columns[other]}, which this retrain omits"
            )
    return causes


def _find_neighbors(
    state: ClusterState, request: TrainingRequest, stated_names: Collection[str], times: Mapping[str, int]
) -> dict[str, list[str]]:
    """Return for each snapshot in `times` its own name if it is among `stated_names`, else the adjacent ones."""
    stated_times = ((times.get(name, _find_series_time(state, request, name)), name) for name in stated_names)
    stated, neighbors = sorted((time, name) for time, name in stated_times if time is not None), {}
    for name, time in times.items():
        index = bisect_left(stated, (time, name))
        adjacent_names = [other for _, other in stated[max(0, index - 1) : index + 1]]
        neighbors[name] = [name] if name in stated_names else adjacent_names
    return neighbors


def _interrupts_rate(
    state: ClusterState, request: TrainingRequest, rates: Mapping[str, float], names: Iterable[str]
) -> bool:
    """Return whether one of `names` lies between two snapshots that have the same rate, other than 1."""
    times = {name: time for name in names if (time := _find_series_time(state, request, name)) is not None}
    pairs = _find_neighbors(state, request, rates, times).values()
    return any(len(pair) == 2 and rates[pair[0]] == rates[pair[1]] != 1 for pair in pairs)


def _find_series_time(state: ClusterState, request: TrainingRequest, name: str) -> int | None:
    if not _is_recurring(request, name):
        return parse_logical_time(request.pattern, name)
    own, deleted = state.get_model(request.model).snapshots, state.deleted_samplings.get(request.model, {})
    record = request.snapshot if name == request.snapshot.name else own.get(name, deleted.get(name))
    return record.time.value if record and record.time else None


def _collect_rates(state: ClusterState, request: TrainingRequest) -> dict[str, float]:
    """Return the model's own statements, and those of each model of the same label that does not contradict them."""
    own = Sampling.from_settings(request.settings)
    rates = {name: item.rate for name, item in _get_samplings(_get_own_records(state, request)).items()}
    rates[request.snapshot.name] = own.rate
    for model_name, samplings in _iterate_other_samplings(state, request):
        stated = {name: item for name, item in samplings.items() if item.columns[0] == own.columns[0]}
        # A named model does not inherit the deployment's rate, so a constant 1 may only mean that it was never set.
        # With other columns, it may mean that a weight or an offset corrects for the sampling.
        is_set = any(item.rate != 1 for item in stated.values())
        has_same_columns = all(item.columns == own.columns for item in stated.values())
        is_trusted = is_set or model_name in (DEFAULT_MODEL, request.model)
        is_comparable = is_trusted if has_same_columns else (is_set and own.rate != 1)
        is_comparable = is_comparable and (is_set or not _interrupts_rate(state, request, rates, stated))
        if is_comparable and all(rates.get(name, item.rate) == item.rate for name, item in stated.items()):
            rates |= {name: item.rate for name, item in stated.items()}
    return rates


def _is_recurring(request: TrainingRequest, name: str) -> bool:
    return is_wrapping(request.pattern) and matches_pattern(request.pattern, name)


def _get_own_records(state: ClusterState, request: TrainingRequest) -> Mapping[str, SnapshotRecord]:
    """A recreated model continues the deleted one's records of recurring names, whose times identify their cycles."""
    deleted = {
        name: record
        for name, record in state.deleted_samplings.get(request.model, {}).items()
        if record.sampling and record.sampling.columns[0] == request.settings.label and _is_recurring(request, name)
    }
    return deleted | state.get_model(request.model).snapshots


def _get_samplings(records: Mapping[str, SnapshotRecord]) -> dict[str, Sampling]:
    return {name: record.sampling for name, record in records.items() if record.sampling}


def _iterate_other_samplings(
    state: ClusterState, request: TrainingRequest
) -> Iterator[tuple[str, dict[str, Sampling]]]:
    """Yield the statements of the other models, and then of a deleted one of the same name, by precedence."""
    for model_name in sorted(state.models.keys() - {request.model}, key=lambda name: (name != DEFAULT_MODEL, name)):
        yield model_name, _get_samplings(state.models[model_name].snapshots)
    samplings = _get_samplings(state.deleted_samplings.get(request.model, {}))
    yield request.model, {name: item for name, item in samplings.items() if not _is_recurring(request, name)}


def select_backtest_rate(state: ClusterState, request: TrainingRequest, baseline: Model | None) -> float:
    """Return the rate of a backtest's candidate, whose settings are the same for snapshots of different rates.

    Raise `InputError` if the rate is unknown, or if the client has given one rate across a recorded change.
    """
    name, rate = request.snapshot.name, request.settings.negative_sampling_rate
    rates = _find_recorded_rates(state, request, request.model)
    if "negative_sampling_rate" in request.option_names:
        earlier_name = baseline.snapshot if baseline and baseline.negative_sampling_rate == rate else name
        if name in rates and (earlier_rate := rates.get(earlier_name, rates[name])) != rates[name]:
            raise InputError(
                f"the recorded negative_sampling_rate is {earlier_rate} for {earlier_name!r} and {rates[name]} for "
                f"{name!r}: omit negative_sampling_rate to use those, or give each rate with its own range of snapshots"
            )
        return rate
    if name in rates:
        return rates[name]
    possible_rates = _list_possible_rates(state, request, rates)
    if deleted_rates := _find_deleted_rates(state, request):  # It may have been deleted because of a wrong rate.
        possible_rates |= _list_possible_rates(state, request, deleted_rates | rates)
    for model_name in state.models:  # Another model's statement may be a mistake, so it can only refute a rate.
        other_rate = _find_recorded_rates(state, request, model_name).get(name)
        if other_rate and (other_rate != 1 or model_name == DEFAULT_MODEL):
            possible_rates.add(other_rate)
    record = state.get_model(request.model).snapshots.get(name, SnapshotRecord())
    is_current = not _is_recurring(request, name) or record.time == request.snapshot.time
    if (
        rates
        and is_current
        and record.sampling_condition
        and record.sampling
        and _is_relevant(record.sampling, request)
    ):
        possible_rates.add(record.sampling.rate)  # It may describe the files, or the other `where`.
    if len(possible_rates) > 1:
        raise InputError(
            f"no retrain of model {request.model!r} has stated the sampling rate of {name!r}, which may be any of "
            f"{sorted(possible_rates)}: give negative_sampling_rate with a range of snapshots that have the same rate"
        )
    return possible_rates.pop()


def _list_possible_rates(state: ClusterState, request: TrainingRequest, rates: Mapping[str, float]) -> set[float]:
    """Return the snapshot's entry of `rates`, or else its neighbours'. After the newest, the configured one follows."""
    name, rate = request.snapshot.name, request.settings.negative_sampling_rate
    if name in rates or (time := _find_series_time(state, request, name)) is None:
        return {rates.get(name, rate)}
    neighbors = _find_neighbors(state, request, rates, {name: time})[name]
    is_newest = all((_find_series_time(state, request, other) or 0) < time for other in neighbors)
    return {rates[other] for other in neighbors} | ({rate} if is_newest else set())


def _is_relevant(sampling: Sampling, request: TrainingRequest) -> bool:
    """A rate refers to one label. With another weight or offset, 1 may mean that this corrects for the sampling."""
    columns = Sampling.from_settings(request.settings).columns
    return sampling.columns == columns or (sampling.columns[0] == columns[0] and sampling.rate != 1)


def _find_deleted_rates(state: ClusterState, request: TrainingRequest) -> dict[str, float]:
    """Return the statements of a deleted model of the same name, except for the names that have recurred since."""
    records = state.deleted_samplings.get(request.model, {})
    times = {name: record.time.value for name, record in records.items() if record.time}
    return {
        name: sampling.rate
        for name, sampling in _get_samplings(records).items()
        if _is_relevant(sampling, request)
        if not _is_recurring(request, name) or times.get(name) == _find_series_time(state, request, name)
    }


def _find_recorded_rates(state: ClusterState, request: TrainingRequest, model_name: str) -> dict[str, float]:
    """Return the model's statements with the label, weight and offset of `request`.

    One with another `where` does not count, because its rate may describe that condition instead of the files.
    """
    model, columns = state.get_model(model_name), Sampling.from_settings(request.settings).columns
    served = state.retrains.get(model.publication.retrain_id) if model.publication else None
    if served is None:
        return {}
    conditions = "", compute_condition_key(request.settings)
    has_recorded_conditions = any(record.sampling_condition for record in model.snapshots.values())
    if compute_condition_key(served.request.settings) not in conditions and not has_recorded_conditions:
        return {}
    return {
        name: record.sampling.rate
        for name, record in model.snapshots.items()
        if record.sampling and record.sampling.columns == columns and record.sampling_condition in conditions
        if name != request.snapshot.name or not _is_recurring(request, name) or record.time == request.snapshot.time
    }
