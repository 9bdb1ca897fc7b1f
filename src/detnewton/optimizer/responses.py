"""One round's accepted contributions as arrays, ordered by site and worker, so that arrival cannot matter."""

import math
from collections import defaultdict
from functools import cached_property

import msgspec
import numpy as np

from detnewton.formats.reports import RoundKind
from detnewton.numerics.moments import ColumnMoments, combine_stacked_moments
from detnewton.numerics.summation import sum_rows
from detnewton.optimizer.pooling_criteria import SiteSamples, summarize_site
from detnewton.optimizer.task import (
    MOMENT_VECTOR_COUNT,
    Contribution,
    ContributionLayout,
    CurvatureField,
    Frame,
    RoundTask,
    Term,
)


class Response(msgspec.Struct, frozen=True, eq=False, array_like=True):
    site: str
    splits: list[int]
    contribution: Contribution


class RoundInputs(msgspec.Struct, frozen=True, eq=False):
    responses: list[Response]
    hessian_sums: dict[str, np.ndarray]
    """By site: the packed sum of the Hessians that were sent."""
    absent_splits: list[int]
    """Included in the objective, but covered by no response."""
    absent_weights: dict[str, float]
    """By site: an estimate of their training weight. It affects only speculation."""
    row_count: int = 0
    """The training rows that have been loaded. It affects the line search, but not the step."""
    squared_weight_sum: float = 0.0
    """Of those rows, after decay; 0 if unknown. It affects the allowance for rounding errors."""
    squared_impression_weight_sum: float | msgspec.UnsetType = msgspec.UNSET
    """The same with a row for each impression, if a snapshot has impression counts. It affects the default `id_l2`."""


def get_part_key(response: Response) -> tuple[str, int]:
    return response.contribution.worker, response.contribution.part_number


def add_terms(terms: np.ndarray) -> np.ndarray:
    """Combine rows of `Term` values."""
    total = sum_rows(terms)
    total[Term.MOVEMENT] = terms[:, Term.MOVEMENT].max()
    return total


class Responses:
    """Arrays have one row for each part of positive sample weight; the other parts add nothing."""

    def __init__(self, task: RoundTask, inputs: RoundInputs) -> None:
        self.task = task
        self.inputs = inputs
        weighted = (response for response in inputs.responses if response.contribution.terms[Term.WEIGHT] > 0)
        self._responses = sorted(weighted, key=lambda response: (response.site, *get_part_key(response)))
        self._contributions = [response.contribution for response in self._responses]
        self.workers = [contribution.worker for contribution in self._contributions]
        self.sites = np.array([response.site for response in self._responses], object)
        self.weights = np.array([contribution.terms[Term.WEIGHT] for contribution in self._contributions])
        self._group_sums: dict[tuple[int, tuple[str, ...]], dict[str, np.ndarray]] = {}

    @cached_property
    def _terms(self) -> np.ndarray:
        """By reporter, point of the task and `Term`."""
        shape = len(self.task.points), Term.GRADIENT + self.task.dimension
        terms = np.array([item.terms[: shape[0] * shape[1]] for item in self._contributions]).reshape(-1, *shape)
        terms.flags.writeable = False
        return terms

    @cached_property
    def _moments(self) -> tuple[np.ndarray, np.ndarray]:
        """The stacked scalars and vectors of the parts that have moments."""
        count = self.task.dimension - 1
        values = np.array([item.moments for item in self._contributions if len(item.moments)])
        values = values.reshape(-1, 3 + MOMENT_VECTOR_COUNT * count)
        return values[:, :3], values[:, 3:].reshape(len(values), MOMENT_VECTOR_COUNT, count)

    @cached_property
    def _steps(self) -> np.ndarray:
        return np.array([item.steps for item in self._contributions])

    @cached_property
    def _site_masks(self) -> dict[str, np.ndarray]:
        return {site: self.sites == site for site in sorted(set(self.sites))}

    @property
    def with_curvature(self) -> "Responses":
        """The parts that have whatever steps, Hessians and curvature floors the task asks for."""
        return self._curvature_subset or self

    @cached_property
    def _curvature_subset(self) -> "Responses | None":
        selected = [item for item in self._responses if self.task.needs_curvature(item.contribution.is_supplement)]
        if len(selected) == len(self._responses):
            return None
        return Responses(self.task, msgspec.structs.replace(self.inputs, responses=selected))

    @property
    def pools_every_split(self) -> bool:
        return self.task.kind is RoundKind.POOLED and not self.inputs.absent_splits

    @property
    def pools_every_row(self) -> bool:
        return self.pools_every_split and self.stack_curvatures()[:, CurvatureField.FLOOR].min() == 1

    @cached_property
    def effective_row_count(self) -> float:
        """The number of rows of equal weight over which independent errors would average as well."""
        weight_sum, squared_sum = sum(self.sum_site_weights().values()), self.inputs.squared_weight_sum
        return max(1.0, min(self.inputs.row_count, weight_sum / squared_sum * weight_sum if squared_sum else math.inf))

    @property
    def effective_impression_count(self) -> float:
        """The number of impressions of equal weight that would be as informative."""
        if (squared_sum := self.inputs.squared_impression_weight_sum) is msgspec.UNSET:
            return self.effective_row_count
        return sum(self.sum_site_weights().values()) ** 2 / squared_sum

    def combine_moments(self) -> ColumnMoments | None:
        return combine_stacked_moments(*self._moments) if len(self._moments[0]) else None

    def summarize_sites(self) -> list[SiteSamples]:
        """Only a starting round has the moments of every part."""
        (scalars, vectors), workers, samples = self._moments, np.array(self.workers), []
        for indices in map(np.flatnonzero, self._site_masks.values()):
            rows = slice(indices[0], indices[-1] + 1)
            samples.append(summarize_site(scalars[rows], vectors[rows], np.unique(workers[rows], return_index=True)[1]))
        return samples

    def sum_site_weights(self) -> dict[str, float]:
        """Return each site's weight, the absent splits' included."""
        weights = defaultdict(float, self.inputs.absent_weights)
        for site, mask in self._site_masks.items():
            weights[site] += math.fsum(self.weights[mask].tolist())
        return {site: weight for site, weight in sorted(weights.items()) if weight > 0}

    def find_groups(self, frame: Frame) -> dict[str, np.ndarray]:
        """Return a mask of the reporters for each group that has any."""
        masks: dict[str, np.ndarray] = {}
        for site, mask in self._site_masks.items():
            group = frame.get_group(site)
            masks[group] = masks.get(group, mask) | mask
        return dict(sorted(masks.items()))

    def stack_terms(self, frame: Frame, index: int) -> np.ndarray:
        """Return the reporters' terms at `task.points[index]`."""
        terms = self._terms[:, index]
        if self.task.frame is None:
            terms, own_origins = terms.copy(), np.clip(0.0, self._moments[1][:, -2], self._moments[1][:, -1])
            terms[:, Term.GRADIENT : -1] += (own_origins - frame.basis.origins) * terms[:, -1:]
        return terms

    def sum_group_terms(self, frame: Frame, index: int) -> dict[str, np.ndarray]:
        """Return each group's terms at `task.points[index]`. Every candidate asks for those of the base."""
        key = index, tuple(frame.group_shares)
        if key not in self._group_sums or self.task.frame is None:
            terms = self.stack_terms(frame, index)
            self._group_sums[key] = {group: add_terms(terms[mask]) for group, mask in self.find_groups(frame).items()}
        return self._group_sums[key]

    def collect_pending_terms(self, frame: Frame) -> list[dict[str, list[np.ndarray]]]:
        """Return, for each pending point and group, the terms of the reporters whose splits it lacked."""
        layout = ContributionLayout(self.task)
        pending_terms: list[dict[str, list[np.ndarray]]] = [defaultdict(list) for _ in self.task.pending]
        for response in self._responses if self.task.pending else ():
            rows = response.contribution.terms.reshape(-1, Term.GRADIENT + self.task.dimension)[len(self.task.points) :]
            for index, row in zip(layout.find_pending_points(response.splits), rows, strict=True):
                pending_terms[index][frame.get_group(response.site)].append(row)
        return list(map(dict, pending_terms))

    def stack_curvatures(self) -> np.ndarray:
        return np.array([item.curvature for item in self._contributions])

    def stack_log_determinants(self) -> np.ndarray:
        return self._steps[:, -1]

    def stack_steps(self, index: int) -> np.ndarray:
        dimension = self.task.dimension
        return self._steps[:, index * dimension : (index + 1) * dimension]

    def average_hessians(self, frame: Frame) -> dict[str, np.ndarray]:
        """Return the packed mean of the Hessians that each group sent."""
        is_sender = np.array([self.task.expects_hessian(c.worker, c.is_supplement) for c in self._contributions], bool)
        means = {}
        for group, mask in self.find_groups(frame).items():
            sums = [total for site, total in sorted(self.inputs.hessian_sums.items()) if frame.get_group(site) == group]
            if sums and (mask & is_sender).any():
                means[group] = sum(sums[1:], sums[0].astype(np.float64)) / math.fsum(self.weights[mask & is_sender])
        return means

    def sum_scores(self, index: int) -> dict[str, np.ndarray]:
        """Return each site's validation statistics of one candidate, then of the model in service."""
        if self.task.score_center is None:
            return {}
        selected = [index, -1] if self.task.current_point is not None else [index]
        width = self.task.score_bins.statistic_count
        scores = np.array([item.scores for item in self._contributions]).reshape(len(self.workers), -1, width)
        scores = scores[:, selected].astype(float)
        scores[:, :, 1:] *= self.task.held_out_unit or self.weights[:, None, None]
        return {site: scores[mask].sum(axis=0).ravel() for site, mask in self._site_masks.items()}
