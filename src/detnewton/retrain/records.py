"""Round records, and the one function that derives a version from a round's inputs (P5)."""

from typing import TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.errors import DetnewtonError
from detnewton.formats.codec import FORMAT_VERSION, decode_value
from detnewton.formats.reports import Outcome, RetrainState, RoundSummary
from detnewton.formats.settings import Curvature
from detnewton.model import Model
from detnewton.retrain.coverage import ShardInfo, compute_table_coverage
from detnewton.retrain.gate import evaluate_gate
from detnewton.retrain.messages import RoundRequest, Submission
from detnewton.retrain.optimizer.anchors import apply_exclusion
from detnewton.retrain.optimizer.checkpoint import Checkpoint
from detnewton.retrain.optimizer.convergence import GAP_TOLERANCE, MINIMUM_LOSS
from detnewton.retrain.optimizer.responses import Responses
from detnewton.retrain.optimizer.update import RoundUpdater, Update
from detnewton.retrain.task import Reference, RoundTask
from detnewton.retrain.worker_reference import factor_reference

T = TypeVar("T")


class RoundInputs(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """Everything besides the parent checkpoint and its reference that shapes a step."""

    excluded_shards: list[str]
    request: RoundRequest
    submissions: list[Submission]
    shards: list[ShardInfo]
    column_ranges: np.ndarray
    """`shards` and `column_ranges` include the announcements that arrived since the parent checkpoint."""


class RoundRecord(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    format_version: int
    spec_digest: str
    parent_checkpoint_digest: str
    checkpoint_digest: str
    inputs: RoundInputs
    origin: np.ndarray
    step: np.ndarray
    """The model, in the basis, is `origin - step`."""
    model: Model
    summary: RoundSummary
    outcome: Outcome | None


class _Header(msgspec.Struct):
    format_version: int


def decode_stored(blob: bytes, expected_type: type[T]) -> T:
    """Decode a record, a checkpoint or a reference."""
    format_version = decode_value(blob, _Header).format_version
    if format_version != FORMAT_VERSION:
        raise DetnewtonError(
            f"stored {expected_type.__name__} has format version {format_version}; this release reads {FORMAT_VERSION}"
        )
    return decode_value(blob, expected_type)


def combine_round(
    parent: Checkpoint, reference: Reference | None, inputs: RoundInputs, version: int
) -> tuple[Update, Model, Outcome | None]:
    """Raise InputError if the objective has no unique optimum."""
    opening = apply_exclusion(parent, inputs.excluded_shards)
    closing = replace(opening, shards=inputs.shards, column_ranges=inputs.column_ranges)
    responses = Responses(decode_value(inputs.request.task, RoundTask), inputs.submissions)
    updater = RoundUpdater(closing, reference, responses, opening.compute_declared_weight())
    update = updater.compute_update(inputs.request.tag.request_digest)
    checkpoint, outcome = update.checkpoint, None
    if checkpoint.gap_bound is not None:
        report, baseline = evaluate_gate(checkpoint)
        update = replace(update, checkpoint=replace(checkpoint, gate_baseline=baseline))
        if report and report.violations:
            outcome = Outcome(state=RetrainState.REJECTED, reason="; ".join(report.violations), gate=report)
        else:
            reason = f"converged in {checkpoint.round_count} rounds"
            outcome = Outcome(state=RetrainState.PUBLISHED, reason=reason, gate=report)
    elif update.point.is_anchor and update.point.loss < MINIMUM_LOSS:
        reason = f"not converged: the data is separable and the loss tends to 0; raise l2 from {parent.settings.l2}"
        outcome = Outcome(state=RetrainState.FAILED, reason=reason)
    elif checkpoint.round_count >= checkpoint.settings.max_rounds:
        outcome = Outcome(state=RetrainState.FAILED, reason=_explain_round_limit(update))
    return update, build_model(update.checkpoint, update.reference, version), outcome


def build_model(checkpoint: Checkpoint, reference: Reference | None, version: int) -> Model:
    positions = {name: index for index, name in enumerate(sorted(checkpoint.feature_names))}
    file_order = [positions[name] for name in checkpoint.feature_names]
    coefficients, intercept = checkpoint.basis.convert_to_raw(checkpoint.plan.candidates[0])
    declared_shards = {info.shard for info in checkpoint.get_declared_shards()}
    model = Model(
        version=version,
        snapshot=checkpoint.snapshot,
        feature_names=checkpoint.feature_names,
        coefficients=coefficients[file_order].tolist(),
        intercept=intercept,
        l2=checkpoint.settings.l2,
        converged=checkpoint.gap_bound is not None,
        coverage=compute_table_coverage(checkpoint.shards, declared_shards),
        missing_shards=checkpoint.excluded_shards,
        round_count=checkpoint.round_count,
        pooled_round_count=checkpoint.pooled_round_count,
        retrain_id=checkpoint.retrain_id,
        offset_column=checkpoint.settings.offset,
        gap_bound=checkpoint.gap_bound,
    )
    if not (model.converged and checkpoint.settings.standard_errors and reference):
        return model
    inverse_factor = factor_reference(reference, checkpoint.compute_penalty()).inverse_factor
    covariance_root = inverse_factor / np.sqrt(checkpoint.compute_declared_weight())
    errors, intercept_error = checkpoint.basis.convert_standard_errors(covariance_root)
    return replace(model, standard_errors=errors[file_order].tolist(), intercept_standard_error=intercept_error)


def _explain_round_limit(update: Update) -> str:
    checkpoint, weights = update.checkpoint, update.weights
    settings = checkpoint.settings
    reason = f"not converged after max_rounds = {settings.max_rounds}"
    if weights and weights.exponent < 0.2 and settings.curvature is not Curvature.AUTO:
        spread = f"log-determinants {weights.log_determinant_range:.0f} apart"
        return f"{reason}: the shards' Hessians differ ({spread}); use curvature 'auto'"
    if settings.l2 == 0:
        return f"{reason}: with l2 = 0, separable or collinear data has no unique optimum; set l2 above 0"
    if update.reference and min(checkpoint.gap_estimates, default=1.0) < GAP_TOLERANCE:
        solver = factor_reference(update.reference, checkpoint.compute_penalty())
        sensitivities = solver.compute_sensitivities(checkpoint.column_ranges)[:-1]
        if sensitivities.max(initial=0.0) > 1 / GAP_TOLERANCE:
            name = sorted(checkpoint.feature_names)[sensitivities.argmax()]
            return f"{reason}: column {name!r} has values too extreme for the gap to be verified; clip it or raise l2"
    return reason
