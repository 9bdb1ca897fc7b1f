"""The pilot: a fit of the rows that are in memory, which chooses where round 1 starts and so anchors the summaries."""

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from detnewton.errors import InputError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.settings import Curvature
from detnewton.numerics.linear_solver import CholeskySolver, pack_symmetric
from detnewton.optimizer.methods import get_method
from detnewton.optimizer.reference import CurvatureModel, Reference
from detnewton.optimizer.responses import RoundInputs
from detnewton.optimizer.state import OptimizerState, SummaryPhase
from detnewton.optimizer.task import RowSource, Term
from detnewton.optimizer.update import apply_round

_MIN_ROWS_PER_FEATURE = 2000
"""In the memory of all workers. With fewer, a read gains no more from summaries than from an ordinary round."""
_MAX_EXCHANGE_COUNT = 20


def may_summarize(state: OptimizerState, memory_row_count: float) -> bool:
    dimension = len(state.feature_names) + 1
    return get_method(state.settings).may_pool and memory_row_count >= _MIN_ROWS_PER_FEATURE * dimension


class Pilot:
    """Each exchange stands by itself, so the workers and their rows may differ from one to the next."""

    def __init__(self, start: OptimizerState, reference: Reference | None, memory_row_count: float) -> None:
        """`start` plans a retrain's first round."""
        self._start, self._start_reference = start, reference
        self._noise = (len(start.feature_names) + 1) / (2 * memory_row_count)
        """The expected excess of the mean loss at the optimum of that many rows."""
        self.reference = reference
        self.is_finished = False
        self.state = replace(
            start,
            settings=replace(start.settings, curvature=Curvature.POOLED, gate=False, holdout_fraction=0, max_rounds=99),
            current_point=None,
            snapshot_query=UNSET,
            summary_phase=SummaryPhase(source=RowSource.PILOT, anchor=start.plan.candidates[0]),
        )
        self._has_converged = self._has_carried_reference = False

    def add_exchange(self, inputs: RoundInputs) -> None:
        if not any(response.contribution.terms[Term.WEIGHT] > 0 for response in inputs.responses):
            self.is_finished = True
            return
        try:
            update = apply_round(self.state, self.reference, inputs)
        except InputError:  # The other rows may have the missing label, or separate the dependent columns.
            self.is_finished = True
            return
        self._has_carried_reference |= self.state.round_count == 0 and update.reference is not None
        has_own_hessian = self.state.plan.is_hessian_new and not self.state.plan.is_coarse
        self.state, self.reference = update.state, update.reference
        decrease = (update.gap_estimate or 0.0) * update.objective_estimate
        is_near = update.gap_estimate is not None and decrease < self._noise / 4
        self._has_converged = is_near and (has_own_hessian or self.state.has_pooled)
        self.is_finished = self._has_converged or bool(update.failure) or self.state.round_count >= _MAX_EXCHANGE_COUNT

    def build_start(self) -> tuple[OptimizerState, Reference | None]:
        """Return the state of the first round, with its reference. After a failed pilot, only summaries are new."""
        start, frame, reference = self._start, self.state.frame, self.reference
        point = start.plan.candidates[0]
        if frame is None or reference is None:
            frame, reference = None, self._start_reference
        elif self._has_converged:
            step = frame.basis.subtract_points(self.state.plan.candidates[0], point)
            if start.is_warm and self.state.is_warm:
                step, reference = self._shrink_step(CurvatureModel(frame, reference), step)
            point = frame.basis.add_step(point, step)
            start = replace(start, is_warm=True, has_carried_state=True)
        return replace(
            start,
            plan=replace(start.plan, candidates=[point]),
            reference_digest=compute_digest(encode_value(reference)) if reference else None,
            summary_phase=SummaryPhase(source=RowSource.SUMMARIES, anchor=point, frame=frame),
        ), reference

    def _shrink_step(self, model: CurvatureModel, step: np.ndarray) -> tuple[np.ndarray, Reference | None]:
        """Return the part of the pilot's `step` from the warm start that is drift, and the reference for round 1.

        As in James and Stein's estimator, drift is what exceeds the pilot's noise. With the last retrain's Hessian as
        the prior, a column that the pilot's rows lack keeps its coefficient and its curvature.
        """
        hessian, move = model.solver.matrix, model.convert_step(step)
        prior = hessian
        if previous := self._start_reference if self._has_carried_reference else None:
            priors = _convert_hessians(previous, model)
            prior = np.sum([share * priors[group] for group, share in model.frame.group_shares.items()], axis=0)
            model = model.replace_hessians({g: pack_symmetric((h + priors[g]) / 2) for g, h in model.hessians.items()})
        drift_share = 1 - self._noise / max(move @ hessian @ move / 2, self._noise)
        solver = CholeskySolver(drift_share * hessian + (1 - drift_share) * (prior + model.penalty))
        return model.restore_step(solver.solve(drift_share * hessian @ move)), model.reference


def _convert_hessians(reference: Reference, model: CurvatureModel) -> dict[str, np.ndarray]:
    """Return the Hessian that `reference` has for each group of `model`, or else its mean, in the basis of `model`."""
    shares = dict.fromkeys(reference.hessians, 1 / len(reference.hessians))
    old = CurvatureModel(replace(model.frame, basis=reference.basis, group_shares=shares), reference)
    conversion = old.restore_gradient(np.eye(model.dimension))
    conversion = model.transform @ model.frame.basis.adopt_gradients(conversion, reference.basis)
    return {group: conversion @ old.hessians.get(group, old.loss_hessian) @ conversion.T for group in model.hessians}
