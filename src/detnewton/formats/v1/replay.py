"""Offline verification of one version 1 round record against P1, P3 and P5."""

import math
from collections.abc import Callable
from operator import itemgetter
from typing import Any

import msgspec
import numpy as np

from detnewton.errors import AuditError, InputError
from detnewton.formats.codec import compute_digest, decode_value, encode_value
from detnewton.formats.v1.anchors import apply_exclusion
from detnewton.formats.v1.checkpoint import Checkpoint
from detnewton.formats.v1.messages import Reference, Scalar, compute_expected_layout, count_hessian_values
from detnewton.formats.v1.records import RoundRecord, combine_round
from detnewton.formats.v1.request import build_request, build_task
from detnewton.formats.v1.settings import RetrainSpec, compute_coverage

_MINIMUM_COVERAGE = 0.9
_MAX_MAGNITUDE = 1e150
_STEP_TOLERANCE = 1e-9
# Diagnostics that shape no step, and that a plain BLAS call computes.
_FIELD_TOLERANCES = dict.fromkeys(("standard_errors", "intercept_standard_error", "gap_estimates", "gap_bound"), 1e-3)


class VerifiedRound(msgspec.Struct, frozen=True, kw_only=True):
    model: dict[str, Any]
    summary: dict[str, Any]
    """`model` and `summary` have exactly the record's keys."""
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
        record_blob = read_verified_blob(record_digest)
        record, verified = decode_value(record_blob, RoundRecord), decode_value(record_blob, VerifiedRound)
        spec_blob = read_verified_blob(record.spec_digest)
        spec = decode_value(spec_blob, RetrainSpec)
        parent = decode_value(read_verified_blob(record.parent_checkpoint_digest), Checkpoint)
        digest = parent.reference_digest
        reference = decode_value(read_verified_blob(digest), Reference) if digest else None
        result = decode_value(read_verified_blob(record.checkpoint_digest), Checkpoint)
    except msgspec.DecodeError as error:
        raise AuditError(f"record {record_digest} or a blob that it names is malformed: {error}") from error
    _verify_admission(record, parent, reference)
    _require(_compute_retrain_id(spec_blob) == record.summary.retrain_id, "P3: the manifest is not this retrain's")
    _verify_coverage(record, spec)
    _verify_step(record, parent, reference, result)
    return verified if parent.round_count else msgspec.structs.replace(verified, parent_checkpoint_digest=None)


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise AuditError(message)


def _compute_retrain_id(spec_blob: bytes) -> str:
    spec = decode_value(spec_blob, dict[str, Any])
    content = [spec.pop("snapshot", None), sorted(spec.pop("manifest"), key=itemgetter("shard")), spec.pop("settings")]
    # What remains is `model` and `publish`, which are stored only for a named model or a candidate.
    return compute_digest(encode_value([*content, spec] if spec else content))[:24]


def _verify_admission(record: RoundRecord, parent: Checkpoint, reference: Reference | None) -> None:
    inputs = record.inputs
    opening = apply_exclusion(parent, inputs.excluded_shards)
    task = build_task(opening, reference)
    request = build_request(opening, task, record.summary.epoch)
    _require(encode_value(request) == encode_value(inputs.request), "P1: the request does not follow from the parent")
    hessian_length = count_hessian_values(request.dimension) if request.is_pooled else None
    for batch in inputs.submissions:
        _require(batch.tag == request.tag, "P1: a submission has another tag")
        length = None if batch.hessian is None else len(batch.hessian)
        _require(length == hessian_length, f"P1: a submission's Hessian has length {length}, expected {hessian_length}")
        _require(batch.hessian is None or _is_bounded(batch.hessian), "P1: a submission's Hessian is not finite")
        _require(bool(batch.contributions), "P1: a submission has no contribution")
    contributions = [item for batch in inputs.submissions for item in batch.contributions]
    weight_sums = {info.shard: info.training_weight_sum for info in inputs.shards}
    for item in contributions:
        arrays = item.scalars, item.gradients, item.steps, item.scores
        _require(
            item.shard in weight_sums
            and item.shard not in inputs.excluded_shards
            and tuple((len(array), array.itemsize) for array in arrays) == compute_expected_layout(task, item.shard)
            and _is_bounded(np.concatenate(arrays))
            and math.isclose(item.scalars[Scalar.WEIGHT_SUM], weight_sums[item.shard], rel_tol=1e-9)
            and 0 < item.scalars[Scalar.SAMPLING_RATE] <= 1,
            f"P1: the contribution of shard {item.shard!r} is inadmissible",
        )
    _require(len({item.worker for item in contributions}) == len(contributions), "P1: a worker is counted twice")
    shards = sorted(item.shard for item in contributions)
    _require(
        shards == sorted(set(record.summary.shards)), "P1: the contributions are not those of the summary, once each"
    )


def _is_bounded(values: np.ndarray) -> bool:
    return float(np.abs(values).max()) < _MAX_MAGNITUDE


def _verify_coverage(record: RoundRecord, spec: RetrainSpec) -> None:
    manifest = {entry.shard: entry for entry in spec.manifest}
    table = record.inputs.shards
    _require([info.shard for info in table] == sorted(manifest), "P3: the shard table is not the manifest's")
    for info in table:
        entry = manifest[info.shard]
        is_replaced_bound = entry.is_upper_bound and info.click_weight_sum is not None
        is_equal = (info.row_count, info.weight_sum) == (entry.row_count, entry.weight_sum)
        _require(is_replaced_bound or is_equal, f"P3: the size of shard {info.shard!r} is not the manifest's")
    coverage = compute_coverage(table, set(record.summary.shards))
    minimum = max(_MINIMUM_COVERAGE, spec.settings.minimum_coverage)
    _require(coverage >= minimum, f"P3: coverage {coverage:.6f} is below {minimum}")
    _require(math.isclose(coverage, record.summary.coverage), f"P3: the summary misstates coverage {coverage:.6f}")


def _verify_step(record: RoundRecord, parent: Checkpoint, reference: Reference | None, result: Checkpoint) -> None:
    try:
        update, model, outcome = combine_round(parent, reference, record.inputs, record.summary.version)
    except InputError as error:
        raise AuditError(f"P5: the round cannot be recomputed: {error}") from error
    _compare_values("origin", record.origin, update.point.coordinates, 0.0)
    _compare_values("step", record.step, update.step, _STEP_TOLERANCE)
    _compare_values("checkpoint", result, update.checkpoint, _STEP_TOLERANCE)
    _compare_values("model", record.model, model, _STEP_TOLERANCE)
    _compare_values("outcome", record.outcome, outcome, 0.0)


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
