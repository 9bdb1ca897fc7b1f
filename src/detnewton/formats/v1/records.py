"""Round records, and the function that derives a version from a round's inputs (P5)."""

from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.formats.codec import decode_value
from detnewton.formats.v1.anchors import apply_exclusion
from detnewton.formats.v1.checkpoint import Checkpoint
from detnewton.formats.v1.convergence import MINIMUM_LOSS
from detnewton.formats.v1.gate import evaluate_gate
from detnewton.formats.v1.linear_solver import factor_reference
from detnewton.formats.v1.messages import Reference, RoundRequest, RoundTask, Submission
from detnewton.formats.v1.responses import Responses
from detnewton.formats.v1.settings import ShardInfo, compute_coverage
from detnewton.formats.v1.update import RoundUpdater, Update


class Model(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    snapshot: str
    feature_names: list[str]
    coefficients: list[float]
    intercept: float
    l2: float
    converged: bool
    coverage: float
    missing_shards: list[str]
    round_count: int
    pooled_round_count: int
    retrain_id: str
    offset_column: str | None
    gap_bound: float | None
    standard_errors: list[float | None] | None = None
    intercept_standard_error: float | None = None
    format_version: int = 1


class RoundSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The stored fields that the replay checks. The others are diagnostics."""

    version: int
    retrain_id: str
    epoch: int
    shards: list[str]
    coverage: float


class Outcome(msgspec.Struct, frozen=True):
    state: Literal["published", "rejected", "failed"]


class RoundInputs(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """Everything besides the parent checkpoint and its reference that shapes a step."""

    excluded_shards: list[str]
    request: RoundRequest
    submissions: list[Submission]
    shards: list[ShardInfo]
    column_ranges: np.ndarray
    """`shards` and `column_ranges` include the announcements that arrived since the parent checkpoint."""


class RoundRecord(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    format_version: Literal[1]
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
        is_rejected, baseline = evaluate_gate(checkpoint)
        update = replace(update, checkpoint=replace(checkpoint, gate_baseline=baseline))
        outcome = Outcome("rejected" if is_rejected else "published")
    elif (
        update.point.is_anchor and update.point.loss < MINIMUM_LOSS
    ) or checkpoint.round_count >= checkpoint.settings.max_rounds:
        outcome = Outcome("failed")
    return update, _build_model(update.checkpoint, update.reference, version), outcome


def _build_model(checkpoint: Checkpoint, reference: Reference | None, version: int) -> Model:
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
        coverage=compute_coverage(checkpoint.shards, declared_shards),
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
