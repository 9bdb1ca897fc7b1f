"""Records the permanent facts that earlier releases only derived from what had not expired."""

from collections.abc import Iterator

from detnewton.config.deployment import DeploymentConfig
from detnewton.control.draft import StateDraft
from detnewton.control.labels import reserve_labels
from detnewton.control.outcomes import record_attempt_sampling
from detnewton.control.site_rows import record_published_sites
from detnewton.control.state import ClusterState, Retrain, Sampling, TrainingRequest
from detnewton.formats.reports import RetrainState


def upgrade_state(state: ClusterState, config: DeploymentConfig, now: float) -> ClusterState:
    """Return `state` itself if it has them all. A state of release 0.5.0 or an earlier one lacks some."""
    draft = StateDraft(state, config, now)
    if not state.has_all_labels:
        reserve_labels(draft, _iterate_labels(state, config))
        draft.update_cluster(has_all_labels=True)
    for retrain in (item for item in state.retrains.values() if _has_current_time(state, item.request)):
        for attempt in filter(None, (retrain.result, retrain.attempt)):
            if attempt.state is RetrainState.PUBLISHED and (files := attempt.files):
                request = retrain.request
                record_published_sites(draft, request.model, request.snapshot, files, files.suspended_sites)
    for retrain in sorted(state.retrains.values(), key=lambda item: -(item.attempt.version or 0)):
        _identify_sampling(draft, retrain)
    return draft.state


def _identify_sampling(draft: StateDraft, retrain: Retrain) -> None:
    """If a snapshot's recorded rate names no files, and `retrain` has stated that rate, it is for those files."""
    request, attempt = retrain.request, retrain.attempt if retrain.is_finished else retrain.result
    record = draft.state.get_model(request.model).snapshots.get(request.snapshot.name)
    is_unidentified = record and not record.sampling_key and record.sampling == Sampling.from_settings(request.settings)
    if is_unidentified and request.publish and attempt and attempt.files and attempt.rounds:
        record_attempt_sampling(draft, request, attempt)


def _has_current_time(state: ClusterState, request: TrainingRequest) -> bool:
    """Of a name that has recurred, the time in service counts, or else the recorded one."""
    model, snapshot = state.get_model(request.model), request.snapshot
    if model.publication and model.publication.snapshot.name == snapshot.name:
        return model.publication.snapshot == snapshot
    return snapshot.name in model.snapshots and model.snapshots[snapshot.name].time == snapshot.time


def _iterate_labels(state: ClusterState, config: DeploymentConfig) -> Iterator[str | None]:
    yield from state.reserved_labels.values()
    for model in state.models.values():
        yield model.label
        yield from (record.sampling.columns[0] for record in model.snapshots.values() if record.sampling)
    for retrain in state.retrains.values():
        yield retrain.request.settings.label
        for attempt in filter(None, (retrain.attempt, retrain.result)):
            yield from (name for name in attempt.reserved_columns if name != config.training.offset)
