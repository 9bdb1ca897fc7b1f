"""What the recorded verdicts and sampling rates say about the older snapshots of a window."""

from bisect import bisect_left
from collections.abc import Collection, Iterable, Mapping

from detnewton.control.state import ClusterState, ModelRecord, Sampling, TrainingRequest
from detnewton.formats.catalog import Catalog
from detnewton.formats.settings import DEFAULT_MODEL, TrainingSettings
from detnewton.formats.snapshot_pattern import is_wrapping, matches_pattern, parse_logical_time
from detnewton.validation.ledger import ValidationResult, has_content_key


def _get_verdict(model: ModelRecord, catalog: Catalog, settings: TrainingSettings) -> ValidationResult | None:
    verdict = record.verdict if (record := model.snapshots.get(catalog.snapshot)) else None
    return verdict if verdict and verdict.applies_to(catalog, settings) else None


def find_verdict(
    model: ModelRecord, attempt_verdicts: Mapping[str, ValidationResult], settings: TrainingSettings, catalog: Catalog
) -> ValidationResult | None:
    """Return why a window skips `catalog` in advance. A recorded verdict counts only if its key covers the rows."""
    if (verdict := _get_verdict(model, catalog, settings)) and not verdict.is_failure and has_content_key(catalog):
        return verdict
    verdict = attempt_verdicts.get(catalog.snapshot)
    return verdict if verdict and verdict.applies_to(catalog, settings) else None


def find_failures(
    model: ModelRecord, settings: TrainingSettings, catalogs: Iterable[Catalog]
) -> dict[str, ValidationResult]:
    """Return the verdicts of the snapshots whose own retrains failed on the same files and settings."""
    verdicts = {catalog.snapshot: _get_verdict(model, catalog, settings) for catalog in catalogs}
    return {name: verdict for name, verdict in verdicts.items() if verdict and verdict.is_failure}


def find_rate_conflicts(state: ClusterState, request: TrainingRequest, times: Mapping[str, int]) -> dict[str, str]:
    """Return the cause for each older snapshot in `times` that may be sampled at another rate.

    The files do not reveal their rate. One for which none was stated may have that of either neighbour.
    """
    rate, rates = request.settings.negative_sampling_rate, _collect_rates(state, request)
    causes = _find_omitted_corrections(state, request, times)
    if set(rates.values()) == {rate}:
        return causes
    for name, neighbors in _find_neighbors(state, request, rates, times).items():
        if other := next((other for other in neighbors if rates[other] != rate), None):
            subject = "it has" if other == name else f"its rate is unknown, and {other!r} has"
            causes[name] = f"{subject} negative_sampling_rate = {rates[other]}, whereas this retrain has {rate}"
    return causes


def _find_omitted_corrections(
    state: ClusterState, request: TrainingRequest, times: Mapping[str, int]
) -> dict[str, str]:
    """A weight or an offset with which the model has trained on a snapshot may have corrected for its sampling."""
    own_columns = Sampling.from_settings(request.settings).columns
    omitted_columns: dict[str, list[str]] = {
        name: [
            column for column, own in zip(item.columns[1:], own_columns[1:], strict=True) if column and column != own
        ]
        for name, record in state.get_model(request.model).snapshots.items()
        if (item := record.sampling)
    }
    omitted_columns[request.snapshot.name], causes = [], {}
    if not any(omitted_columns.values()):
        return {}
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
    if not (matches_pattern(request.pattern, name) and is_wrapping(request.pattern)):
        return parse_logical_time(request.pattern, name)
    record = request.snapshot if name == request.snapshot.name else state.get_model(request.model).snapshots.get(name)
    return record.time.value if record and record.time else None


def _collect_rates(state: ClusterState, request: TrainingRequest) -> dict[str, float]:
    """Return the model's own statements, and those of each model of the same label that does not contradict them."""
    own = Sampling.from_settings(request.settings)
    records = state.get_model(request.model).snapshots
    rates = {name: record.sampling.rate for name, record in records.items() if record.sampling}
    rates[request.snapshot.name] = own.rate
    for model_name in sorted(state.models.keys() - {request.model}, key=lambda name: (name != DEFAULT_MODEL, name)):
        samplings = ((name, record.sampling) for name, record in state.models[model_name].snapshots.items())
        stated = {name: item for name, item in samplings if item and item.columns[0] == own.columns[0]}
        # A named model does not inherit the deployment's rate, so a constant 1 may only mean that it was never set.
        # With other columns, it may mean that a weight or an offset corrects for the sampling.
        is_set = any(item.rate != 1 for item in stated.values())
        has_same_columns = all(item.columns == own.columns for item in stated.values())
        is_comparable = (is_set or model_name == DEFAULT_MODEL) if has_same_columns else (is_set and own.rate != 1)
        is_comparable = is_comparable and (is_set or not _interrupts_rate(state, request, rates, stated))
        if is_comparable and all(rates.get(name, item.rate) == item.rate for name, item in stated.items()):
            rates |= {name: item.rate for name, item in stated.items()}
    return rates
