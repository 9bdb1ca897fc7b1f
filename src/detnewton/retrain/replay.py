"""Offline verification of one round record against P1, P3 and P5."""

import math
from collections.abc import Callable

import msgspec
import numpy as np

from detnewton.errors import AuditError, InputError
from detnewton.formats.codec import compute_digest, decode_value, encode_value
from detnewton.formats.reports import RoundSummary
from detnewton.formats.settings import MINIMUM_COVERAGE, RetrainSpec
from detnewton.model import Model
from detnewton.retrain.collector import Collector
from detnewton.retrain.coverage import compute_table_coverage
from detnewton.retrain.messages import RejectionReason
from detnewton.retrain.optimizer.anchors import apply_exclusion
from detnewton.retrain.optimizer.checkpoint import Checkpoint
from detnewton.retrain.optimizer.request import build_request, build_task
from detnewton.retrain.records import RoundRecord, combine_round, decode_stored
from detnewton.retrain.round import Parent

STEP_TOLERANCE = 1e-9
# Diagnostics that shape no step, and that a plain BLAS call computes.
_FIELD_TOLERANCES = {
    "standard_errors": 1e-3,
    "intercept_standard_error": 1e-3,
    "gap_estimates": 1e-3,
    "gap_bound": 1e-3,
}


class VerifiedRound(msgspec.Struct, frozen=True, kw_only=True):
    model: Model
    summary: RoundSummary
    checkpoint_digest: str
    parent_checkpoint_digest: str | None
    """None in a retrain's first round."""


def verify_record(record_digest: str, read_blob: Callable[[str], bytes]) -> VerifiedRound:
    """Raise AuditError on the first violation."""

    def read_verified_blob(digest: str) -> bytes:
        blob = read_blob(digest)
        _require(compute_digest(blob) == digest, f"blob {digest} does not match its checksum")
        return blob

    try:
        record = decode_stored(read_verified_blob(record_digest), RoundRecord)
        spec = decode_value(read_verified_blob(record.spec_digest), RetrainSpec)
        parent_blob = read_verified_blob(record.parent_checkpoint_digest)
        reference_digest = decode_stored(parent_blob, Checkpoint).reference_digest
        parent = Parent.load(parent_blob, read_verified_blob(reference_digest) if reference_digest else None)
        result = decode_stored(read_verified_blob(record.checkpoint_digest), Checkpoint)
    except msgspec.DecodeError as error:
        raise AuditError(f"record {record_digest} or a blob that it names is malformed: {error}") from error
    _verify_admission(record, parent)
    _verify_coverage(record, spec)
    _verify_step(record, parent, result)
    return VerifiedRound(
        model=record.model,
        summary=record.summary,
        checkpoint_digest=record.checkpoint_digest,
        parent_checkpoint_digest=record.parent_checkpoint_digest if parent.checkpoint.round_count else None,
    )


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise AuditError(message)


def _verify_admission(record: RoundRecord, parent: Parent) -> None:
    inputs, summary = record.inputs, record.summary
    opening = apply_exclusion(parent.checkpoint, inputs.excluded_shards)
    task = build_task(opening, parent.reference)
    request = build_request(opening, task, summary.epoch)
    _require(encode_value(request) == encode_value(inputs.request), "P1: the request does not follow from the parent")
    collector = Collector(request, task, inputs.excluded_shards)
    weight_sums = {info.shard: info.training_weight_sum for info in inputs.shards}
    for submission in inputs.submissions:
        announced = [weight_sums.get(item.shard, RejectionReason.UNKNOWN_SHARD) for item in submission.contributions]
        for rejection in collector.add_submission(submission, announced):
            raise AuditError(f"P1: the contribution of shard {rejection.shard!r} is inadmissible: {rejection.reason}")
    # Checked again without the collector, so that a defect there cannot hide itself.
    contributions = [item for submission in inputs.submissions for item in submission.contributions]
    _require(all(batch.tag == request.tag for batch in inputs.submissions), "P1: a submission has another tag")
    _require(len({item.worker for item in contributions}) == len(contributions), "P1: a worker is counted twice")
    shards = sorted(item.shard for item in contributions)
    _require(shards == sorted(set(summary.shards)), "P1: the contributions are not those of the summary, once each")


def _verify_coverage(record: RoundRecord, spec: RetrainSpec) -> None:
    _require(spec.compute_id() == record.summary.retrain_id, "P3: the manifest is not this retrain's")
    manifest = {entry.shard: entry for entry in spec.manifest}
    table = record.inputs.shards
    _require([info.shard for info in table] == sorted(manifest), "P3: the shard table is not the manifest's")
    for info in table:
        entry = manifest[info.shard]
        is_replaced_bound = entry.is_upper_bound and info.click_weight_sum is not None
        is_equal = (info.row_count, info.weight_sum) == (entry.row_count, entry.weight_sum)
        _require(is_replaced_bound or is_equal, f"P3: the size of shard {info.shard!r} is not the manifest's")
    coverage = compute_table_coverage(table, set(record.summary.shards))
    minimum = max(MINIMUM_COVERAGE, spec.settings.minimum_coverage)
    _require(coverage >= minimum, f"P3: coverage {coverage:.6f} is below {minimum}")
    _require(math.isclose(coverage, record.summary.coverage), f"P3: the summary misstates coverage {coverage:.6f}")


def _verify_step(record: RoundRecord, parent: Parent, result: Checkpoint) -> None:
    try:
        update, model, outcome = combine_round(
            parent.checkpoint, parent.reference, record.inputs, record.summary.version
        )
    except InputError as error:
        raise AuditError(f"P5: the round cannot be recomputed: {error}") from error
    _compare_values("origin", record.origin, update.point.coordinates, 0.0)
    _compare_values("step", record.step, update.step, STEP_TOLERANCE)
    _compare_values("checkpoint", result, update.checkpoint, STEP_TOLERANCE)
    _compare_values("model", record.model, model, STEP_TOLERANCE)
    _compare_values("outcome", record.outcome and record.outcome.state, outcome and outcome.state, 0.0)


def _compare_values(path: str, recorded: object, recomputed: object, tolerance: float) -> None:
    """Compare structures recursively. Numbers and vectors may differ by `tolerance`, relative to their norm."""
    if isinstance(recorded, msgspec.Struct) and isinstance(recomputed, msgspec.Struct):
        # A reason is text for people, with rounded numbers in it.
        for field in (name for name in recorded.__struct_fields__ if name != "reason"):
            values = getattr(recorded, field), getattr(recomputed, field)
            _compare_values(f"{path}.{field}", *values, _FIELD_TOLERANCES.get(field, tolerance))
    elif isinstance(recorded, dict) and isinstance(recomputed, dict) and recorded.keys() == recomputed.keys():
        for key, value in recorded.items():
            _compare_values(f"{path}[{key!r}]", value, recomputed[key], tolerance)
    elif _is_numeric(recorded) and _is_numeric(recomputed):
        expected, actual = np.asarray(recomputed), np.asarray(recorded)
        _require(actual.shape == expected.shape, f"P5: {path} has shape {actual.shape}, expected {expected.shape}")
        error, norm = float(np.linalg.norm(actual - expected)), float(np.linalg.norm(expected))
        _require(
            error <= tolerance * norm, f"P5: {path} differs from its recomputation by {error:.3g} (norm {norm:.3g})"
        )
    elif isinstance(recorded, list) and isinstance(recomputed, list) and len(recorded) == len(recomputed):
        if recorded and isinstance(recorded[0], str | msgspec.Struct) and recorded == recomputed:
            return
        for index, values in enumerate(zip(recorded, recomputed, strict=True)):
            _compare_values(f"{path}[{index}]", *values, tolerance)
    else:
        _require(encode_value(recorded) == encode_value(recomputed), f"P5: {path} differs from its recomputation")


def _is_numeric(value: object) -> bool:
    return isinstance(value, float | np.ndarray) or (
        isinstance(value, list) and bool(value) and isinstance(value[0], float)
    )
