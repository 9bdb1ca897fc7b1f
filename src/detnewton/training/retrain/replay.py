"""Offline verification of one round record against P1, P3 and P5, independently of the collector."""

import math
from collections.abc import Callable

import msgspec
import numpy as np

from detnewton.errors import AuditError
from detnewton.formats.codec import compute_digest, decode_value, encode_value
from detnewton.formats.reports import RetrainState, RoundKind, RoundSummary
from detnewton.formats.settings import MINIMUM_COVERAGE, RetrainSpec
from detnewton.formats.splits import SplitSize
from detnewton.id_optimizer.certificate import ID_GAP_TOLERANCE
from detnewton.id_optimizer.replay import verify_id_step
from detnewton.id_optimizer.state import IdState
from detnewton.id_optimizer.sums import IdSums
from detnewton.model import Model
from detnewton.objective.origins import compute_origin_terms
from detnewton.optimizer.accuracy.convergence import GAP_TOLERANCE
from detnewton.optimizer.replay import verify_step
from detnewton.optimizer.responses import get_part_key
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.task import ContributionLayout, RoundTask
from detnewton.training.retrain.coverage import Coverage
from detnewton.training.retrain.messages import RoundRequest
from detnewton.training.retrain.optimizers import IdOptimizer, add_id_coefficients
from detnewton.training.retrain.records import Checkpoint, Parent, RoundRecord, decode_stored
from detnewton.training.scheduler.split_table import SplitTable


class VerifiedRound(msgspec.Struct, frozen=True, kw_only=True):
    model: Model
    summary: RoundSummary
    checkpoint_digest: str
    parent_checkpoint_digest: str | None
    """None in a retrain's first round."""


def verify_record(record_digest: str, read_blob: Callable[[str], bytes], has_vectors: bool = True) -> VerifiedRound:
    """Raise AuditError on the first violation. Unless `has_vectors`, the step of an id model is not replayed."""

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
        checkpoint, table = result.checkpoint, result.checkpoint.decode_table(read_verified_blob)
        if parent.checkpoint.split_table or parent.checkpoint.table_digests:
            is_same_layout = parent.checkpoint.layout_id == checkpoint.layout_id
            _verify_continuity(parent.checkpoint.decode_table(read_verified_blob), table, is_same_layout)
    except msgspec.DecodeError as error:
        raise AuditError(f"record {record_digest} or a blob that it names is malformed: {error}") from error
    is_excluded = table.build_mask(checkpoint.excluded_splits)
    included_splits = checkpoint.included_splits or np.flatnonzero(~is_excluded).tolist()
    summary, is_renewal = record.summary, record.summary.kind is RoundKind.RENEWAL
    optimizer, request = parent.plan_round(checkpoint, is_renewal, summary.epoch, summary.reopen_count)
    _verify_table(spec, table)
    _verify_admission(record, request, optimizer.task, table, included_splits)
    _verify_coverage(record, spec, table, included_splits)
    _verify_model(record, parent, optimizer.state, result)
    if isinstance(optimizer, IdOptimizer) and has_vectors:
        _verify_ids(record, optimizer.ids, checkpoint, read_verified_blob)
    return VerifiedRound(
        model=record.model,
        summary=record.summary,
        checkpoint_digest=record.checkpoint_digest,
        parent_checkpoint_digest=record.parent_checkpoint_digest if parent.checkpoint.optimizer.round_count else None,
    )


def _require(condition: bool, message: str) -> None:
    if not condition:
        raise AuditError(message)


def _verify_continuity(parent_table: SplitTable, table: SplitTable, is_same_layout: bool) -> None:
    old_names, names = (item.list_shard_names(np.ones(len(item.shards), bool)) for item in (parent_table, table))
    old_sizes, sizes = (item.declared_sizes for item in (parent_table, table))
    is_same = old_names == names and np.allclose(np.nansum(old_sizes, 1), np.nansum(sizes, 1), rtol=1e-12, atol=0)
    _require(is_same, "P3: the shards are not those of the parent checkpoint")
    if not is_same_layout:
        return
    _require(np.array_equal(old_sizes, sizes, equal_nan=True), "P3: the shards are not those of the parent checkpoint")
    _require(len(table) >= len(parent_table), "P1: the split table has lost splits")
    for index, (old, new) in enumerate(zip(parent_table.records, table.records, strict=False)):
        is_same = (old.shard_index, old.split) == (new.shard_index, new.split) and old.summary in (None, new.summary)
        _require(is_same, f"P1: split {index} is not the parent checkpoint's")


def _verify_table(spec: RetrainSpec, table: SplitTable) -> None:
    _require(table.settings == spec.settings, "P3: the checkpoint's settings are not the retrain's")
    _require(table.snapshot_ages == spec.snapshot_ages, "P3: the checkpoint's snapshot ages are not the retrain's")
    entries = {entry.shard: entry for entry in spec.manifest if not entry.is_upper_bound}
    for shard in (shard for shard, age in zip(table.shards, table.ages, strict=True) if age == 0):
        if items := [entries.pop(name) for name in shard.names if name in entries]:
            size = SplitSize(sum(entry.row_count for entry in items), math.fsum(entry.weight_sum for entry in items))
            _require(shard.size == size, f"P3: the size of shard {shard.shard!r} is not the manifest's")
    _require(not entries, f"P3: the split table lacks shard {next(iter(entries), '')!r} of the manifest")
    parts: dict[tuple[int, str], list[tuple[int, int]]] = {}
    for record, age in zip(table.records, table.ages[table.shard_indices].tolist(), strict=True):
        if record.split and not record.is_retired:
            for file in record.split.files:
                parts.setdefault((age, file.path), []).append((record.split.part, record.split.part_count))
    for (_, path), found in parts.items():
        is_partition = sorted(found) == [(part, len(found)) for part in range(len(found))]
        _require(is_partition, f"P1: the splits of {path} do not have each of its rows once")


def _verify_admission(
    record: RoundRecord, request: RoundRequest, task: RoundTask, table: SplitTable, included_splits: list[int]
) -> None:
    summary, responses = record.summary, record.inputs.responses
    _require(encode_value(request) == encode_value(record.request), "P1: the request does not follow from the parent")
    is_same_round = (summary.retrain_id, summary.round_number) == (request.tag.retrain_id, request.tag.round_number)
    _require(is_same_round and summary.kind is task.kind, "P1: the summary is another round's")
    workers = [response.contribution.worker for response in responses if not response.contribution.is_supplement]
    is_once = len(set(workers)) == len(workers) and len(set(map(get_part_key, responses))) == len(responses)
    _require(is_once, "P1: a worker is counted twice")
    _require(record.response_tags == [request.tag] * len(responses), "P1: a contribution has another tag")
    splits = [index for response in responses for index in response.splits]
    _require(len(set(splits)) == len(splits), "P1: a split is counted twice")
    is_partition = sorted(splits + record.inputs.absent_splits) == included_splits
    _require(is_partition, "P1: the covered and the absent splits are not the included ones, once each")
    is_active = table.is_active
    _require(all(0 <= i < len(table) and is_active[i] for i in included_splits), "P1: an included split does not exist")
    layout = ContributionLayout(task)
    for response in responses:
        weight_sum = math.fsum(table.training_weights[response.splits].tolist())
        is_consistent = layout.is_well_formed(response.contribution, response.splits, weight_sum)
        _require(is_consistent, f"P1: the contribution of {response.contribution.worker!r} is not of its splits")


def _verify_coverage(record: RoundRecord, spec: RetrainSpec, table: SplitTable, included_splits: list[int]) -> None:
    coverage, is_included = Coverage(table), table.build_mask(included_splits)
    is_covered = table.build_mask(index for response in record.inputs.responses for index in response.splits)
    share, minimum = coverage.compute_share(is_covered), max(MINIMUM_COVERAGE, spec.settings.minimum_coverage)
    _require(share >= minimum, f"P3: coverage {share:.6f} is below {minimum}")
    _require(math.isclose(share, record.summary.coverage), f"P3: the summary misstates coverage {share:.6f}")
    is_counted, listed = ~table.find_shards(table.is_active & ~is_covered), record.summary.shards
    is_complete = len(listed) + record.summary.unlisted_shard_count == table.name_counts[is_counted].sum()
    _require(
        is_complete and listed == table.list_shard_names(is_counted, len(listed)),
        "P3: the summary misstates which shards are counted",
    )
    missing_shards = list(table.group_by_name(table.is_active & ~is_included))
    is_declared = math.isclose(coverage.compute_share(is_included), record.model.coverage)
    is_declared &= tuple(record.model.suspended_sites or ()) == spec.suspended_sites
    _require(is_declared and missing_shards == record.model.missing_shards, "P3: the model misstates what it includes")


def _verify_ids(record: RoundRecord, parent: IdState, result: Checkpoint, read_blob: Callable[[str], bytes]) -> None:
    if not (result.ids and record.id_step and record.id_sums_digest) or record.inputs.absent_splits:
        raise AuditError("P5: the record of an id model lacks its state, its step or the sums of a split")
    vectors = {digest: read_blob(digest) for digest in {*parent.list_vector_digests(), *result.list_vector_digests()}}
    sums = decode_value(read_blob(record.id_sums_digest), IdSums)
    verify_id_step(parent, vectors, record.inputs, sums, record.id_step, result.ids)
    if accepted := result.optimizer.accepted:
        is_same = any(np.array_equal(accepted.coefficients, item.point.dense) for item in result.ids.history[-1:])
        _require(is_same, "P5: the dense coefficients are not those of the accepted point")
    expected_ids = add_id_coefficients(record.model, result.ids, vectors).ids if record.outcome else msgspec.UNSET
    _require(record.model.ids == expected_ids, "P5: the coefficient file is not that of the accepted point")


def _verify_model(record: RoundRecord, parent: Parent, state: OptimizerState, result: Parent) -> None:
    model = record.model
    _require(model.feature_names == parent.checkpoint.feature_names, "P5: the model's features are not the retrain's")
    _require(model.encoding == parent.checkpoint.encoding, "P5: the model's encoding is not the retrain's")
    coefficients = np.array([value for _, value in sorted(zip(model.feature_names, model.coefficients, strict=True))])
    if not parent.checkpoint.ids:
        verify_step(
            state,
            parent.reference,
            record.inputs,
            record.step,
            coefficients,
            model.intercept,
            result.reference,
            record.format_version,
            model.encoding,
        )
    is_accepted = False
    if accepted := result.checkpoint.optimizer.accepted:
        origin_terms = compute_origin_terms(accepted.coefficients, state.feature_names, model.encoding)
        is_accepted = np.array_equal(accepted.coefficients + origin_terms, [*coefficients, model.intercept])
    tolerance = ID_GAP_TOLERANCE if parent.checkpoint.ids else GAP_TOLERANCE
    is_verified = is_accepted and model.gap_bound is not None and model.gap_bound <= tolerance
    _require(model.converged == is_verified, "P5: the model is converged without a bound at an accepted point")
    is_released = record.outcome is not None and record.outcome.state is not RetrainState.FAILED
    _require(
        model.converged == (is_released or record.summary.kind is RoundKind.RENEWAL),
        "P5: the outcome is not the model's",
    )
