"""Checkpoints and round records, and what follows from them for both the leader and the audit.

They contain the optimizer's state, so they cannot be defined in `formats`, which lies below the optimizer.
"""

import math
from collections.abc import Callable
from functools import partial
from typing import Self, TypeVar

import msgspec

from detnewton.errors import DetnewtonError
from detnewton.formats.codec import FORMAT_VERSION, compute_digest, decode_value, encode_value, read_format_version
from detnewton.formats.gate_baseline import decode_offset_request
from detnewton.formats.reports import Outcome, RoundSummary
from detnewton.id_optimizer.start import restart_id_state
from detnewton.id_optimizer.state import IdState
from detnewton.id_optimizer.update import IdStepRecord
from detnewton.id_optimizer.vectors import Vectors
from detnewton.model import Model
from detnewton.model.encoding import Encoding
from detnewton.objective.corrections import Correction, list_id_digests
from detnewton.optimizer.reference import Reference
from detnewton.optimizer.responses import RoundInputs
from detnewton.optimizer.start import change_splits, plan_renewal, restart_on_other_rows
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.statistics.snapshot_sums import AddedOffset
from detnewton.optimizer.step import StepRecord
from detnewton.training.retrain.messages import RoundRequest, RoundTag
from detnewton.training.retrain.optimizers import DenseOptimizer, IdOptimizer, RoundOptimizer
from detnewton.training.scheduler.snapshot_table import SnapshotTable
from detnewton.training.scheduler.split_table import SplitTable
from detnewton.validation.review import Review

T = TypeVar("T")

_LAST_OFFSET_REQUEST_FORMAT_VERSION = 4


class Checkpoint(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """A retrain's state after a round: enough for another leader to continue it."""

    format_version: int = FORMAT_VERSION
    retrain_id: str
    snapshots: list[str]
    feature_names: list[str]
    """In file order. The optimizer's are sorted."""
    optimizer: OptimizerState
    split_table: bytes = b""
    included_splits: list[int] = []
    """A checkpoint has `split_table` and `included_splits`, or else the next three fields."""
    table_digests: list[str] = []
    """Of the `SnapshotTable` of each snapshot."""
    layout_id: str = ""
    """Split indices keep their meaning while this does not change."""
    excluded_splits: list[int] = []
    """Those that the objective omits in that round."""
    split_errors: dict[int, str] = {}
    """The cause for each split whose content was refused."""
    worker_count: int = 0
    review: Review | None = None
    """None in release 0.2.0."""
    attempt: int = 1
    """Through the request digest, it separates the tags of attempts."""
    encoding: Encoding | None = None
    corrections: tuple[Correction, ...] = ()
    """Of the margins at `optimizer.current_point`."""
    ids: IdState | msgspec.UnsetType = msgspec.UNSET
    """Of an id model. `optimizer` is then its dense part."""

    def list_vector_digests(self) -> list[str]:
        return list_id_digests(self.corrections) + (self.ids.list_vector_digests() if self.ids else [])

    def decode_table(self, read_blob: Callable[[str], bytes]) -> SplitTable:
        settings, blobs = self.optimizer.settings, list(map(read_blob, self.table_digests)) or [self.split_table]
        decode_blob = partial(SnapshotTable.decode_blob, is_weighted=settings.weight is not None)
        snapshot_ages = self.review.snapshot_ages if self.review else ()
        return SplitTable(list(map(decode_blob, self.snapshots, blobs)), self.snapshots, settings, snapshot_ages)


class RoundRecord(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """The round's split table and included splits are in the checkpoint that it produced."""

    format_version: int = FORMAT_VERSION
    spec_digest: str
    parent_checkpoint_digest: str
    checkpoint_digest: str
    request: RoundRequest
    inputs: RoundInputs
    response_tags: list[RoundTag]
    """The tag under which each of `inputs.responses` was submitted."""
    step: StepRecord
    model: Model
    summary: RoundSummary
    outcome: Outcome | None
    id_step: IdStepRecord | msgspec.UnsetType = msgspec.UNSET
    id_sums_digest: str | msgspec.UnsetType = msgspec.UNSET
    """Of the `IdSums` of exactly the parts in `inputs.responses`, unless the leader stores no vectors."""


class Parent(msgspec.Struct, frozen=True, eq=False):
    """The committed state that a round starts from, both encoded and decoded."""

    checkpoint: Checkpoint
    checkpoint_blob: bytes
    checkpoint_digest: str
    reference: Reference | None
    reference_blob: bytes | None
    vectors: Vectors = {}
    """Those that the checkpoint names. The audit checks P1 and P3 without them."""
    table_blobs: dict[str, bytes] = {}
    """Those that the checkpoint names, by digest, if this process has built it."""

    @classmethod
    def load(cls, checkpoint_blob: bytes, reference_blob: bytes | None) -> Self:
        """`reference_blob` is ignored if the checkpoint names no reference."""
        checkpoint, digest = decode_stored(checkpoint_blob, Checkpoint), compute_digest(checkpoint_blob)
        if (reference_digest := checkpoint.optimizer.reference_digest) is None:
            return cls(checkpoint, checkpoint_blob, digest, None, None)
        if reference_blob is None or compute_digest(reference_blob) != reference_digest:
            raise DetnewtonError(f"the checkpoint's reference {reference_digest} is missing or corrupt")
        return cls(checkpoint, checkpoint_blob, digest, decode_value(reference_blob, Reference), reference_blob)

    def add_vectors(self, blobs: Vectors) -> Self:
        """Raise `KeyError` unless `blobs` has each one that the checkpoint names."""
        vectors = {digest: blobs[digest] for digest in self.checkpoint.list_vector_digests()}
        return msgspec.structs.replace(self, vectors=vectors)

    def plan_round(
        self, result: Checkpoint, is_renewal: bool, epoch: int, reopen_count: int
    ) -> tuple[RoundOptimizer, RoundRequest]:
        """Return the optimizer and the request of a round whose objective has the splits of `result`."""
        optimizer = self._derive_optimizer(result, is_renewal)
        state, task = optimizer.state, optimizer.task
        # A struct's map header counts its unset fields too, and widens at 16, which would change the earlier rounds.
        fields = msgspec.structs.asdict(task)
        encoded_task = encode_value({name: value for name, value in fields.items() if value is not msgspec.UNSET})
        digest = compute_digest(encode_value((self.checkpoint_digest + result.layout_id, reopen_count, encoded_task)))
        request = RoundRequest(
            tag=RoundTag(self.checkpoint.retrain_id, state.round_count + 1, epoch, digest[:32]),
            dimension=task.dimension,
            reference_digest=state.reference_digest,
            task=encoded_task,
            layout_id=result.layout_id,
        )
        return optimizer, optimizer.extend_request(request)

    def _derive_optimizer(self, result: Checkpoint, is_renewal: bool) -> RoundOptimizer:
        old, state = self.checkpoint, self.checkpoint.optimizer
        if result.review and not state.snapshot_query:
            query, ranges = result.review.build_query(state.settings), result.review.build_accepted_ranges(state)
            state = msgspec.structs.replace(state, snapshot_query=query, accepted_ranges=ranges)
            if old.format_version <= _LAST_OFFSET_REQUEST_FORMAT_VERSION:
                state = _restore_offset_request(state, self.checkpoint_blob)
        if old.ids:
            ids = msgspec.structs.replace(old.ids, dense=state)
            if state.frame and (result.layout_id, result.excluded_splits) != (old.layout_id, old.excluded_splits):
                ids = restart_id_state(ids, "the included splits have changed, so the workers count the ids again")
            return IdOptimizer(ids, self.vectors)
        state = self._change_splits(state, result)
        return DenseOptimizer((plan_renewal(state) if is_renewal else None) or state, self.reference)

    def _change_splits(self, state: OptimizerState, result: Checkpoint) -> OptimizerState:
        old = self.checkpoint
        if result.layout_id != old.layout_id and state.frame is not None:
            return restart_on_other_rows(state, "the files have changed")

        def list_added(before: Checkpoint, after: Checkpoint) -> list[int]:
            readmitted = set(before.excluded_splits).difference(after.excluded_splits)
            return sorted(readmitted | set(after.included_splits).difference(before.included_splits))

        return change_splits(state, list_added(old, result), list_added(result, old))


def _restore_offset_request(state: OptimizerState, checkpoint_blob: bytes) -> OptimizerState:
    """Add what only requests of format 4 had, because the audit derives each request again."""
    (measures_offset, coefficient), query = decode_offset_request(checkpoint_blob), state.snapshot_query
    if query and measures_offset and not state.settings.gate:
        state = msgspec.structs.replace(state, snapshot_query=msgspec.structs.replace(query, score_ages=[0]))
    if coefficient is None:
        return state
    added_offset = AddedOffset(coefficient, -math.log(state.settings.negative_sampling_rate))
    return msgspec.structs.replace(state, added_offset=added_offset)


def decode_stored(blob: bytes, expected_type: type[T]) -> T:
    """Decode a record or a checkpoint."""
    format_version = read_format_version(blob)
    if format_version not in range(2, FORMAT_VERSION + 1):
        raise DetnewtonError(
            f"stored {expected_type.__name__} has format version {format_version}; expected 2 to {FORMAT_VERSION}"
        )
    return decode_value(blob, expected_type)
