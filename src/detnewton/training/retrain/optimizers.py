"""What a round needs from the optimizer, for a dense model and for one with ids."""

from collections.abc import Mapping
from typing import NamedTuple, Protocol

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from detnewton.formats.codec import encode_value
from detnewton.id_optimizer.result import extract_id_coefficients
from detnewton.id_optimizer.state import IdState
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.task import build_id_task
from detnewton.id_optimizer.update import IdStepRecord, apply_id_round
from detnewton.id_optimizer.vectors import Vectors
from detnewton.model import Model
from detnewton.optimizer.reference import Reference
from detnewton.optimizer.request import build_task
from detnewton.optimizer.responses import RoundInputs
from detnewton.optimizer.state import OptimizerState
from detnewton.optimizer.task import RoundTask
from detnewton.optimizer.update import Update, apply_round
from detnewton.training.retrain.messages import RoundRequest


class RoundResult(NamedTuple):
    update: Update
    """For an id model, its dense part, as the release gate and the summary read it."""
    ids: IdState | UnsetType = UNSET
    id_step: IdStepRecord | UnsetType = UNSET
    vectors: Mapping[str, bytes] = {}
    """Those that `ids` names, and its parent does not."""


class RoundOptimizer(Protocol):
    """The optimizer at the start of one round."""

    state: OptimizerState
    task: RoundTask

    def extend_request(self, request: RoundRequest) -> RoundRequest: ...

    def apply_round(self, inputs: RoundInputs, id_sums: IdSums | None, thread_count: int) -> RoundResult: ...


class DenseOptimizer:
    def __init__(self, state: OptimizerState, reference: Reference | None) -> None:
        self.state = state
        self.task = build_task(state)
        self._reference = reference

    def extend_request(self, request: RoundRequest) -> RoundRequest:
        return request

    def apply_round(self, inputs: RoundInputs, id_sums: IdSums | None, thread_count: int) -> RoundResult:
        return RoundResult(apply_round(self.state, self._reference, inputs))


class IdOptimizer:
    def __init__(self, ids: IdState, vectors: Vectors) -> None:
        """`vectors` may be empty for a caller that needs only the request's digests."""
        self.ids = ids
        self.state = ids.dense
        self._id_task = build_id_task(ids)
        self.task = self._id_task.dense
        self._vectors = vectors

    def extend_request(self, request: RoundRequest) -> RoundRequest:
        task = self._id_task
        vectors = {digest: self._vectors[digest] if self._vectors else b"" for digest in task.list_vector_digests()}
        return replace(request, id_task=encode_value(task), vectors=vectors)

    def apply_round(self, inputs: RoundInputs, id_sums: IdSums | None, thread_count: int) -> RoundResult:
        assert id_sums is not None
        update = apply_id_round(self.ids, self._vectors, inputs, id_sums, thread_count)
        return RoundResult(update.dense, update.state, update.step, update.vectors)


def add_id_coefficients(model: Model, ids: IdState, vectors: Vectors) -> Model:
    """Return `model` with the ids of the accepted point."""
    return model.add_ids(
        extract_id_coefficients(ids, vectors),
        l2=ids.id_l2,
        dropped_id_count=ids.dropped_id_count,
        dropped_row_count=ids.dropped_row_count,
    )
