"""P5 for id models: the recomputation of a step from the parent state, the sums and the recorded decision alone."""

import numpy as np

from detnewton.errors import AuditError
from detnewton.formats.codec import encode_value
from detnewton.id_optimizer.state import IdState, StepKind
from detnewton.id_optimizer.step import IdStep
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.task import build_id_task
from detnewton.id_optimizer.update import IdStepRecord
from detnewton.id_optimizer.vectors import Vectors, VectorStore
from detnewton.optimizer.responses import RoundInputs


def verify_id_step(
    parent: IdState,
    vectors: Vectors,
    inputs: RoundInputs,
    sums: IdSums,
    step: IdStepRecord,
    result: IdState,
    thread_count: int = 1,
) -> None:
    """Raise AuditError unless the point of `result`, and all that later steps use, follow bit for bit."""
    if not sums.is_well_formed(build_id_task(parent)):
        raise AuditError("P5: the id sums do not fit the round's task")
    decision = step.decision
    point_count = len(parent.history) + decision.is_accepted
    is_start = decision.kind is StepKind.START
    if (point_count > 0) if is_start else (parent.point is None or not 0 <= decision.pair_count < point_count):
        raise AuditError(f"P5: the decision does not fit the round: {decision}")
    with np.errstate(all="ignore"):
        replayed = IdStep(parent, VectorStore(vectors), inputs, sums, thread_count)
        if decision.is_accepted:
            replayed.accept_point()
        replayed.take_step(decision)
    for name in ("id_l2", "layout", "history", "hierarchy", "preconditioner", "point"):
        if encode_value(getattr(replayed.state, name)) != encode_value(getattr(result, name)):
            raise AuditError(f"P5: the checkpoint's {name} differs from its recomputation")
