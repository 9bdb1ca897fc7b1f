"""A sweep over penalties: consecutive candidates on one snapshot, compared on the same held-out rows."""

import math
import statistics
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import msgspec

from detnewton.cluster.training import TrainingResult
from detnewton.errors import DetnewtonError, InputError, format_names
from detnewton.formats.reports import Evaluation
from detnewton.model import Model
from detnewton.model.encoding import list_id_columns

DEFAULT_L2_VALUES = (1e-1, 1e-2, 1e-3, 1e-4, 1e-5, 1e-6, 1e-7, 1e-8)
DEFAULT_HOLDOUT_FRACTION = 0.1


class Penalties(NamedTuple):
    l2: float
    l1: float
    id_l2: float | None = None

    def get_fields(self) -> dict[str, float]:
        return {name: value for name, value in self._asdict().items() if value is not None}


class Candidate(msgspec.Struct, frozen=True, kw_only=True):
    l2: float
    l1: float
    id_l2: float | msgspec.UnsetType = msgspec.UNSET
    version: int
    retrain_id: str
    converged: bool
    reason: str
    round_count: int
    nonzero_count: int
    held_out: Evaluation | None
    """None unless it converged."""
    suspended_sites: list[str] = []
    """Neither the model nor `held_out` counts their rows."""


class SweepReport(msgspec.Struct, frozen=True):
    candidates: list[Candidate]
    best: Candidate


def order_grid(
    l2_values: Iterable[float],
    l1_values: Iterable[float],
    start: Model | None = None,
    id_l2_values: Iterable[float] = (),
) -> list[Penalties]:
    """Return every pair, so that consecutive pairs are adjacent in the grid and the first is the corner near `start`.

    A cold start is nearest to the strongest penalties.
    """

    def order_values(values: set[float], start_value: float) -> list[float]:
        return sorted(values, reverse=start_value >= statistics.median(values))

    l2_order, grid = order_values(set(l2_values), start.l2 if start else math.inf), []
    for l1 in order_values(set(l1_values), start.l1 if start else math.inf):
        grid += [Penalties(l2, l1) for l2 in l2_order]
        l2_order.reverse()
    id_order = sorted(set(id_l2_values), reverse=True)
    return [
        item._replace(id_l2=value) for index, value in enumerate(id_order) for item in grid[:: (-1) ** index]
    ] or grid


def train_candidates(
    grid: list[Penalties], run_retrain: Callable[..., TrainingResult], initial_model: Model | None
) -> Iterator[TrainingResult]:
    """Start each candidate from the last one that converged. `run_retrain` takes the fields of a request.

    Raise `DetnewtonError` after the last candidate if the snapshot, its window or its features have changed.
    """
    files_digests, windows, columns = set(), list[set[str]](), list[set[str]]()
    for penalties in grid:
        # Held-out rows are scored by the workers that answer a round, so a comparison needs all of them in each.
        fields = {**penalties.get_fields(), "minimum_coverage": 1.0, "initial_model": initial_model}
        result = run_retrain(**fields)
        files_digests.add(result.files_digest)
        windows.append(set(result.model.older_snapshots))
        id_names = {column.name for column in list_id_columns(result.model.id_fields)}
        columns.append(id_names.union(*result.model.list_input_columns()))
        if result.model.converged:
            if result.held_out is None:
                raise InputError("no row with a positive sample weight is held out: raise --holdout-fraction")
            initial_model = result.model
        yield result
    if names := sorted(set.union(*windows) - set.intersection(*windows)):
        raise DetnewtonError(
            f"only some candidates' windows have {format_names(names)}, so their held-out rows differ: correct or "
            "delete those snapshots, or lower --window, and repeat the sweep"
        )
    if len(files_digests) > 1:
        raise DetnewtonError("the snapshot's data has changed since the first candidate: repeat the sweep")
    if names := sorted(set.union(*columns) - set.intersection(*columns)):
        raise DetnewtonError(
            f"only some candidates have the features {format_names(names)}, as when a column is reserved as a label "
            "during the sweep: repeat it"
        )


def summarize_candidate(result: TrainingResult) -> Candidate:
    model = result.model
    return Candidate(
        l2=model.l2,
        l1=model.l1,
        id_l2=model.ids.l2 if model.ids else msgspec.UNSET,
        version=model.version,
        retrain_id=model.retrain_id,
        converged=model.converged,
        reason=result.reason,
        round_count=model.round_count,
        nonzero_count=sum(coefficient != 0 for coefficient in model.coefficients),
        held_out=result.held_out,
        suspended_sites=list(model.suspended_sites or ()),
    )


def select_best(results: list[TrainingResult]) -> TrainingResult:
    """Return the converged result with the lowest held-out log-loss; of equal ones, the first."""
    scored = [(result.held_out, result) for result in results if result.held_out]
    if not scored:
        raise DetnewtonError(f"no candidate converged; the last one ended with: {results[-1].reason}")
    if len({(held_out.row_count, result.model.row_count) for held_out, result in scored}) > 1:
        raise DetnewtonError("the candidates have different row counts, so the data has changed: repeat the sweep")
    return min(scored, key=lambda item: item[0].log_loss)[1]
