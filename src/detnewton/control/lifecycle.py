"""Deleting a model, and continuing after a restore.

Both discard history, so they refuse the writes that precede them.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.control.commands import DeleteModel, RestoreCluster, TrainedVersion
from detnewton.control.draft import MAX_MODEL_COUNT, MAX_SNAPSHOT_COUNT, StateDraft
from detnewton.control.errors import ApiError
from detnewton.control.publication import choose_version
from detnewton.control.state import ClusterState, Publication, SnapshotRecord
from detnewton.formats.reports import RetrainState

REVISIONS_PER_SECOND = 1000
"""It exceeds the rate of commits, so the revisions after a restore are above those that the backup has missed."""
RECORDED_DELETION_COUNT = 1000


def delete_model(draft: StateDraft, command: DeleteModel) -> None:
    """A model without a record is deleted too, because its first request may still be on its way."""
    state = draft.state
    if draft.config.get_schedule(command.model).enabled:
        message = f"the configured schedule of model {command.model!r} would train it again: disable that first"
        raise ApiError(ErrorCode.CONFLICT, message)
    retrain_ids = {key for key, retrain in state.retrains.items() if retrain.request.model == command.model}
    models = {name: other for name, other in state.models.items() if name != command.model}
    deletions = state.deletion_revisions | {command.model: draft.advance_revision()}
    if len(deletions) > RECORDED_DELETION_COUNT:
        expired_revision = deletions.pop(min(deletions, key=deletions.__getitem__))
        draft.update_cluster(minimum_revision=max(state.minimum_revision, expired_revision))
    _retain_samplings(draft, command.model, deletions)
    draft.update_cluster(models=models, deletion_revisions=deletions)
    draft.discard_retrains(retrain_ids)


def _retain_samplings(draft: StateDraft, model_name: str, deletion_revisions: Mapping[str, int]) -> None:
    """Those of the last `MAX_MODEL_COUNT` deleted models are kept."""
    model, retained = draft.state.get_model(model_name), draft.state.deleted_samplings
    stated = {
        name: SnapshotRecord(time=record.time, **record.get_sampling_fields())
        for name, record in model.snapshots.items()
        if record.sampling
    }
    if stated:
        earlier = [item for item in retained.get(model_name, {}).items() if item[0] not in stated]
        retained = retained | {model_name: dict([*earlier, *stated.items()][-MAX_SNAPSHOT_COUNT:])}
        names = sorted(retained, key=lambda name: (deletion_revisions.get(name, 0), name))[-MAX_MODEL_COUNT:]
        draft.update_cluster(deleted_samplings={name: retained[name] for name in names})


def restore_cluster(draft: StateDraft, command: RestoreCluster) -> None:
    revision = max(draft.state.revision + 1, int(draft.now * REVISIONS_PER_SECOND))
    draft.update_cluster(cluster_id=command.cluster_id, revision=revision, minimum_revision=revision)
    draft.update_cluster(shard_seals={})  # Corrections may have been sealed since the backup.
    for version, source in command.published.items():
        publication = draft.state.get_model(source.model).publication
        if publication and _is_same_model(draft.state, publication, source):
            draft.update_model(source.model, publication=replace(publication, version=version))
        else:  # The backup has skipped the damaged entry of a later publication.
            choose_version(draft, source, version)
    for name in draft.state.models.keys() - {source.model for source in command.published.values()}:
        draft.update_model(name, publication=None)


def _is_same_model(state: ClusterState, publication: Publication, source: TrainedVersion) -> bool:
    """The attempts of a retrain share its id, so their versions are compared too."""
    if publication.retrain_id not in (source.retrain_id, state.aliases.get(source.retrain_id)):
        return False
    if publication.chosen_version is not None:
        return publication.chosen_version == source.version
    retrain = state.retrains.get(publication.retrain_id)
    attempts = filter(None, (retrain.attempt, retrain.result) if retrain else ())
    return all((item.version or 0) <= source.version for item in attempts if item.state is RetrainState.PUBLISHED)
