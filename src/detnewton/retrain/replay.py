"""Offline verification of one round record against P1, P3 and P5, independently of the collector."""

import math
from collections.abc import Callable

import msgspec
import numpy as np
from msgspec.structs import replace

from detnewton.errors import AuditError
from detnewton.formats.codec import compute_digest, decode_value, encode_value
from detnewton.formats.reports import RetrainState, RoundKind, RoundSummary
from detnewton.formats.settings import MINIMUM_COVERAGE, RetrainSpec
from detnewton.formats.splits import SplitSize
from detnewton.model import Model
from detnewton.optimizer.convergence import GAP_TOLERANCE
from detnewton.optimizer.replay import verify_step
from detnewton.optimizer.request import build_task
from detnewton.optimizer.start import plan_renewal
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.task import ContributionLayout
from detnewton.retrain.coverage import Coverage
from detnewton.retrain.records import Checkpoint, Parent, RoundRecord, decode_stored, find_file_order
from detnewton.retrain.split_table import SplitTable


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

    def read_checkpoint(digest: str) -> Parent:
        blob = read_verified_blob(digest)
        reference_digest = decode_stored(blob, Checkpoint).optimizer.reference_digest
        return Parent.load(blob, read_verified_blob(reference_digest) if reference_digest else None)

    try:
        record = decode_stored(read_verified_blob(record_digest), RoundRecord)
        spec = decode_value(read_verified_blob(record.spec_digest), RetrainSpec)
        parent, result = read_checkpoint(record.parent_checkpoint_digest), read_checkpoint(record.checkpoint_digest)
        parent_table, table = parent.checkpoint.decode_table(), result.checkpoint.decode_table()
    except msgspec.DecodeError as error:
        raise AuditError(f"record {record_digest} or a blob that it names is malformed: {error}") from error
    included_splits = result.checkpoint.included_splits
    state = parent.derive_state(included_splits)
    if record.summary.kind is RoundKind.RENEWAL:
        state = plan_renewal(state) or state
    _verify_table(spec, parent_table, table)
    _verify_admission(record, parent, state, table, included_splits)
    _verify_coverage(record, spec, table, included_splits)
    _verify_model(record, parent, state, result)
    return VerifiedRound(
        model=record.model,
        summary=record.summary,
        checkpoint_digest=record.checkpoint_digest,
        parent_checkpoint_digest=record.parent_checkpoint_digest if parent.checkpoint.optimizer.round_count else None,
    )


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise AuditError(message)


def _verify_table(spec: RetrainSpec, parent_table: SplitTable, table: SplitTable) -> None:
    _require(table.settings == spec.settings, "P3: the checkpoint's settings are not the retrain's")
    old_shards, shards = ([replace(shard, lister="") for shard in item.shards] for item in (parent_table, table))
    _require(old_shards == shards, "P3: the shards are not those of the parent checkpoint")
    for entry in (entry for entry in spec.manifest if not entry.is_upper_bound):
        index = table.shard_indices.get((0, entry.shard))
        is_equal = index is not None and shards[index].size == SplitSize(entry.row_count, entry.weight_sum)
        _require(is_equal, f"P3: the size of shard {entry.shard!r} is not the manifest's")
    _require(len(table) >= len(parent_table), "P1: the split table has lost splits")
    for index, (old, new) in enumerate(zip(parent_table.records, table.records, strict=False)):
        is_same = (old.shard_index, old.split) == (new.shard_index, new.split) and old.summary in (None, new.summary)
        _require(is_same, f"P1: split {index} is not the parent checkpoint's")
    parts: dict[tuple[int, str], list[tuple[int, int]]] = {}
    for record in table.records:
        if record.split and not record.is_retired:
            key = (record.split.file.age, record.split.file.path)
            parts.setdefault(key, []).append((record.split.part, record.split.part_count))
    for (_, path), found in parts.items():
        is_partition = sorted(found) == [(part, len(found)) for part in range(len(found))]
        _require(is_partition, f"P1: the splits of {path} do not have each of its rows once")


def _verify_admission(
    record: RoundRecord, parent: Parent, state: OptimizerState, table: SplitTable, included_splits: list[int]
) -> None:
    summary, responses, task = record.summary, record.inputs.responses, build_task(state)
    request = parent.build_request(state, task, summary.epoch, summary.reopen_count)
    _require(encode_value(request) == encode_value(record.request), "P1: the request does not follow from the parent")
    is_same_round = (summary.retrain_id, summary.round_number) == (request.tag.retrain_id, request.tag.round_number)
    _require(is_same_round and summary.kind is task.kind, "P1: the summary is another round's")
    _require(len({r.contribution.worker for r in responses}) == len(responses), "P1: a worker is counted twice")
    _require(record.response_tags == [request.tag] * len(responses), "P1: a contribution has another tag")
    splits = [index for response in responses for index in response.splits]
    _require(len(set(splits)) == len(splits), "P1: a split is counted twice")
    is_partition = sorted(splits + record.inputs.absent_splits) == included_splits
    _require(is_partition, "P1: the covered and the absent splits are not the included ones, once each")
    is_active = table.columns.is_active
    _require(all(0 <= i < len(table) and is_active[i] for i in included_splits), "P1: an included split does not exist")
    layout = ContributionLayout(task)
    for response in responses:
        weight_sum = math.fsum(table.columns.training_weights[response.splits].tolist())
        is_consistent = layout.is_well_formed(response.contribution, response.splits, weight_sum)
        _require(is_consistent, f"P1: the contribution of {response.contribution.worker!r} is not of its splits")


def _verify_coverage(record: RoundRecord, spec: RetrainSpec, table: SplitTable, included_splits: list[int]) -> None:
    coverage, is_included = Coverage(table), table.build_mask(included_splits)
    is_covered = table.build_mask(index for response in record.inputs.responses for index in response.splits)
    share, minimum = coverage.compute_share(is_covered), max(MINIMUM_COVERAGE, spec.settings.minimum_coverage)
    _require(share >= minimum, f"P3: coverage {share:.6f} is below {minimum}")
    _require(math.isclose(share, record.summary.coverage), f"P3: the summary misstates coverage {share:.6f}")
    shards = table.get_shard_names(~table.find_shards(table.columns.is_active & ~is_covered))
    _require(shards == record.summary.shards, "P3: the summary misstates which shards are counted")
    missing_shards = list(table.group_by_name(table.columns.is_active & ~is_included))
    is_declared = math.isclose(coverage.compute_share(is_included), record.model.coverage)
    _require(is_declared and missing_shards == record.model.missing_shards, "P3: the model misstates what it includes")


def _verify_model(record: RoundRecord, parent: Parent, state: OptimizerState, result: Parent) -> None:
    model = record.model
    _require(model.feature_names == parent.checkpoint.feature_names, "P5: the model's features are not the retrain's")
    _require(model.encoding == parent.checkpoint.encoding, "P5: the model's encoding is not the retrain's")
    coefficients = np.zeros(len(model.coefficients))
    coefficients[find_file_order(model.feature_names)] = model.coefficients
    verify_step(state, parent.reference, record.inputs, record.step, coefficients, model.intercept, result.reference)
    accepted = result.checkpoint.optimizer.accepted
    is_accepted = accepted is not None and np.array_equal(accepted.coefficients, [*coefficients, model.intercept])
    is_verified = is_accepted and model.gap_bound is not None and model.gap_bound <= GAP_TOLERANCE
    _require(model.converged == is_verified, "P5: the model is converged without a bound at an accepted point")
    is_released = record.outcome is not None and record.outcome.state is not RetrainState.FAILED
    _require(
        model.converged == (is_released or record.summary.kind is RoundKind.RENEWAL),
        "P5: the outcome is not the model's",
    )
