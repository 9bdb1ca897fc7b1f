"""The state while one command is applied."""

from collections.abc import Set
from typing import Any

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.config.deployment import DeploymentConfig
from detnewton.control.errors import ApiError
from detnewton.control.state import ClusterState, Retrain, SnapshotRecord
from detnewton.formats.settings import DEFAULT_MODEL

MAX_MODEL_COUNT = 100
"""Besides the model `default`."""
MAX_SNAPSHOT_COUNT = 2100
"""For each model. It exceeds the number of snapshots that the largest window looks back."""


def is_confirmed_since(revision: int | None, change_revision: int) -> bool:
    """Return whether a write whose effect is in place was sent before that change, and so has nothing to record.

    Otherwise it counts as a change itself, so that no write that was sent before it can undo what it has confirmed.
    """
    return revision is not None and revision < change_revision


class StateDraft:
    """Each method replaces `state` by a changed copy, so a refused command leaves no trace."""

    def __init__(self, state: ClusterState, config: DeploymentConfig, now: float) -> None:
        self.state = state
        self.config = config
        self.now = now

    def update_cluster(self, **changes: Any) -> None:
        self.state = replace(self.state, **changes)

    def advance_revision(self) -> int:
        self.update_cluster(revision=self.state.revision + 1)
        return self.state.revision

    def update_model(self, name: str, **changes: Any) -> None:
        models = self.state.models
        if name not in models and len({name, *models} - {DEFAULT_MODEL}) > MAX_MODEL_COUNT:
            message = f"model {name!r} would exceed the limit of {MAX_MODEL_COUNT} models besides {DEFAULT_MODEL!r}"
            raise ApiError(ErrorCode.CONFLICT, message)
        if (model := replace(self.state.get_model(name), **changes)) != models.get(name):
            self.update_cluster(models=models | {name: model})

    def update_schedule(self, model_name: str, **changes: Any) -> None:
        self.update_model(model_name, schedule=replace(self.state.get_model(model_name).schedule, **changes))

    def update_snapshot(self, model_name: str, snapshot: str, **changes: Any) -> None:
        records = self.state.get_model(model_name).snapshots.copy()
        records[snapshot] = replace(records.pop(snapshot, SnapshotRecord()), **changes)
        if len(records) > MAX_SNAPSHOT_COUNT:
            del records[next(iter(records))]
        self.update_model(model_name, snapshots=records)

    def put_retrain(self, retrain: Retrain) -> Retrain:
        if retrain != self.state.retrains.get(retrain.id):
            self.update_cluster(retrains=self.state.retrains | {retrain.id: retrain})
        return retrain

    def discard_retrains(self, retrain_ids: Set[str]) -> None:
        """A runner of one of them may outlive it, so no later attempt under the same id gets one of its numbers."""
        state = self.state
        number = max([state.discarded_attempt_number, *(state.retrains[key].attempt_count for key in retrain_ids)])
        retrains = {key: retrain for key, retrain in state.retrains.items() if key not in retrain_ids}
        self.update_cluster(retrains=retrains, discarded_attempt_number=number)

    def update_retrain(self, retrain_id: str, **changes: Any) -> Retrain:
        return self.put_retrain(replace(self.state.retrains[retrain_id], **changes))

    def update_attempt(self, retrain_id: str, **changes: Any) -> Retrain:
        return self.update_retrain(retrain_id, attempt=replace(self.state.retrains[retrain_id].attempt, **changes))

    def restart_attempt(self, retrain_id: str, **changes: Any) -> Retrain:
        """Replace the unfinished attempt by one that starts at round 1, and keeps its position in the queue."""
        number = self.state.retrains[retrain_id].attempt_count + 1
        self.update_retrain(retrain_id, attempt_count=number)
        return self.update_attempt(retrain_id, number=number, rounds=[], version=None, seal_digest="", **changes)
