"""Combines the stored state and the leader's live state into the API's views."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from detnewton.api import (
    Action,
    ClusterStatus,
    ConnectionState,
    ErrorCode,
    Health,
    ModelStatus,
    Problem,
    ReplicaStatus,
    RetrainStatus,
    RoundOverview,
    ScheduleStatus,
    SiteStatus,
    SlowestWorker,
    VersionOverview,
    WorkerStatus,
)
from detnewton.config.deployment import DeploymentConfig, reserve_columns
from detnewton.control.admission import get_served_label
from detnewton.control.attempts import is_in_service
from detnewton.control.errors import ApiError
from detnewton.control.planning import list_queue
from detnewton.control.schedule import compute_due_time, get_settings, is_plain_pause
from detnewton.control.state import Attempt, ClusterState, Interruption, Retrain
from detnewton.control.workers import merge_workers
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator.leadership.expected_workers import describe_connections
from detnewton.nodes.coordinator.leadership.leader import LiveState
from detnewton.nodes.coordinator.leadership.term import UNAVAILABLE_ERRORS
from detnewton.nodes.coordinator.replica import Replica
from detnewton.nodes.coordinator.reporting.problems import (
    describe_lost_coefficients,
    describe_resubmission,
    list_feature_problems,
    list_problems,
)
from detnewton.nodes.coordinator.reporting.retrain_lookup import find_retrain
from detnewton.nodes.coordinator.reporting.versions import describe_version
from detnewton.storage.log.entry import Channel, Entry

_UNPUBLISHED_STATES = (RetrainState.REJECTED, RetrainState.FAILED)
_CANCELLATIONS = (Interruption.CANCELLED, Interruption.PAUSED)
_MAX_SETTINGS_BYTES = 4096


def describe_retrain(
    replica: Replica, control: ClusterState, retrain: Retrain, live: LiveState | None
) -> RetrainStatus:
    request, attempt = retrain.request, retrain.attempt
    state, reason = _derive_state(replica, retrain, live)
    publication, replaced_by = control.get_model(request.model).publication, None
    if state is RetrainState.PUBLISHED and not is_in_service(control, retrain, attempt):
        replaced_by = publication.version if publication else 0
    is_active = live is not None and retrain.id in live.running and not retrain.is_finished
    has_settings = retrain.id in control.retrains and len(encode_value(request.settings)) <= _MAX_SETTINGS_BYTES
    return RetrainStatus(
        id=retrain.id,
        snapshot=request.snapshot.name,
        state=state,
        reason=reason,
        round_count=attempt.rounds[-1].round_number if attempt.rounds else 0,
        rounds=attempt.rounds,
        version=attempt.version,
        is_input_error=attempt.is_input_error,
        gate=attempt.gate,
        served_evaluation=attempt.served_evaluation,
        shard_errors=attempt.shard_errors,
        skipped_snapshots=attempt.files.skipped_snapshots if attempt.files else {},
        settings=reserve_columns(request.settings, set(attempt.reserved_columns)) if has_settings else None,
        attempt=retrain.attempt_ordinal,
        submitted_at=attempt.submitted_at,
        finished_at=attempt.finished_at,
        age_seconds=max(0.0, (attempt.finished_at or time.time()) - attempt.submitted_at),
        deadline_seconds=replica.config.timing.deadline_seconds,
        progress=live.running[retrain.id] if live and is_active else None,
        cursor=compute_digest(encode_value((retrain.id, attempt.number, attempt.version, state, reason)))[:16],
        model=request.model,
        publish=request.publish,
        replaced_by=replaced_by,
        follow_up_id=retrain.id if attempt.is_follow_up else None,
        slowest_worker=_find_slowest_worker(attempt.rounds),
        files_digest=_compute_files_digest(attempt),
        logical_time=request.snapshot.time.value if request.snapshot.time else None,
        suspended_sites=list(attempt.files.suspended_sites) if attempt.files else [],
        is_cancelled=attempt.interruption in _CANCELLATIONS,
        is_expired=retrain.id not in control.retrains,
    )


def describe_schedule(config: DeploymentConfig, control: ClusterState, model_name: str) -> ScheduleStatus:
    settings, state = get_settings(control, config, model_name), control.get_model(model_name).schedule
    now = time.time()
    has_fired = compute_due_time(settings, now) in state.fired_due_times
    return ScheduleStatus(
        settings=settings,
        last_snapshot=state.last_snapshot,
        last_retrain_id=state.last_retrain_id,
        last_due_at=state.fired_due_times[-1] if state.fired_due_times else None,
        next_due_at=compute_due_time(settings, now, int(has_fired)) if settings.enabled else None,
        preloaded_snapshot=control.preloaded_snapshot if model_name == DEFAULT_MODEL else None,
        is_paused=state.is_paused,
        pause_cause=state.pause_cause,
    )


def _find_slowest_worker(rounds: list[RoundOverview]) -> SlowestWorker | None:
    lags: dict[str, float] = defaultdict(float)
    for item in rounds:
        if item.slowest_worker and item.slowest_worker_seconds and item.worker_count > 1 and "median" in item.timings:
            lags[item.slowest_worker] += max(0.0, item.slowest_worker_seconds - item.timings["median"])
    worker = max(lags, key=lags.__getitem__, default=None)
    return None if worker is None else SlowestWorker(worker=worker, lag_seconds=lags[worker])


def _derive_state(replica: Replica, retrain: Retrain, live: LiveState | None) -> tuple[RetrainState, str]:
    attempt = retrain.attempt
    if retrain.is_finished:
        return attempt.state, attempt.reason
    if live is None:
        problem = replica.leader.get_commit_problem() or replica.history.problem
        return RetrainState.DELAYED, "no leader is answering" + (f"; {problem}" if problem else "")
    if retrain.id not in live.running:
        return RetrainState.PENDING if attempt.yielded_at is None else RetrainState.DELAYED, attempt.reason
    if problem := live.commit_delays.get(retrain.id, live.commit_problem):
        return RetrainState.DELAYED, f"retrying after a failed write: {problem}"
    if (progress := live.running[retrain.id]) is None:
        return RetrainState.RUNNING, "waiting for the leader's report" if live.is_inferred else "starting"
    return progress.state, progress.reason


async def read_retrain_status(replica: Replica, retrain_id: str) -> RetrainStatus:
    control = await replica.read_state()
    retrain = await find_retrain(control, replica.require_log(), retrain_id)
    live = None if retrain.is_finished else await replica.fetch_live_state()
    if live is not None and retrain.id not in live.running:  # It may have finished since the first read.
        retrain = await find_retrain(control := await replica.read_state(), replica.require_log(), retrain_id)
    return describe_retrain(replica, control, retrain, live)


async def read_recent_retrains(replica: Replica, limit: int, model_name: str | None = None) -> list[RetrainStatus]:
    control, live = await asyncio.gather(replica.read_state(), replica.fetch_live_state())
    retrains = [retrain for retrain in control.retrains.values() if model_name in (None, retrain.request.model)]
    retrains.sort(key=lambda retrain: retrain.attempt.queue_position, reverse=True)
    # `limit` omits finished retrains only.
    listed = [retrain for index, retrain in enumerate(retrains) if index < limit or not retrain.is_finished]
    return [describe_retrain(replica, control, retrain, live) for retrain in listed]


@dataclass
class StoredView:
    """Empty where the replica could not confirm the stored state."""

    is_complete: bool = False
    control: ClusterState | None = None
    current: Retrain | None = None
    yielded: Retrain | None = None
    """The first retrain after `current` that has yielded because of a delay."""
    oldest: list[Retrain] = field(default_factory=list)
    """Each model's unfinished retrain with the earliest submission."""
    head: Entry | None = None
    latest: dict[str, Entry | None] = field(default_factory=dict)
    published: dict[str, Entry | None] = field(default_factory=dict)
    """`latest` and `published` have a key for every model that is configured or has been used."""
    publications: dict[str, VersionOverview] = field(default_factory=dict)
    last_outcomes: dict[str, RetrainState | None] = field(default_factory=dict)
    """By model: the state of its last publishing retrain. Here and in `unpublished`, no cancelled one counts."""
    unpublished: dict[str, tuple[Retrain, Action]] = field(default_factory=dict)
    """By model: its last publishing retrain, if that was rejected or has failed, and how to submit it again."""
    mismatched_labels: dict[str, tuple[str, str]] = field(default_factory=dict)
    """By model: the label in service and the configured one, if they differ."""
    latest_retrain: Retrain | None = None
    """The retrain of the newest round of `default`."""


@dataclass
class ClusterView:
    health: Health
    peers: dict[str, Health | None]
    live: LiveState | None
    stored: StoredView
    workers: list[WorkerStatus]
    """Every expected worker, as the leader sees it, or as this replica does if the leader did not answer."""


async def read_cluster_view(replica: Replica) -> ClusterView:
    """Collect whatever can be had within the read timeout. It never raises for an unavailable store or peer."""
    names = list(replica.consensus.peer_urls)
    health, peers, live, stored = await asyncio.gather(
        replica.confirm_health(),
        asyncio.gather(*map(replica.fetch_peer_health, names)),
        replica.fetch_live_state(includes_workers=True),
        _read_stored_view(replica),
    )
    workers = live.workers if live else None
    if workers is None:
        connected = describe_connections(replica.leader.hub.get_workers())
        workers = [worker.status for worker in merge_workers(replica.get_state(), connected, time.time()).values()]
    return ClusterView(health, dict(zip(names, peers, strict=True)), live, stored, workers)


async def _read_stored_view(replica: Replica) -> StoredView:
    view, log, config = StoredView(), replica.log, replica.config
    if log is None:
        return view
    with suppress(*UNAVAILABLE_ERRORS):
        control = view.control = await replica.read_state()
        view.head = log.get_channel(Channel.HEAD)
        for name in sorted({DEFAULT_MODEL, *config.models, *control.models}):
            view.latest[name] = log.get_channel(Channel.LATEST, name)
            view.published[name] = log.get_channel(Channel.PUBLISHED, name)
        for name, model in control.models.items():
            if (label := get_served_label(model)) and label != (configured_label := config.get_training(name).label):
                view.mismatched_labels[name] = label, configured_label
            last, view.last_outcomes[name] = _find_last_outcome(control, name, view.published[name])
            if last and view.last_outcomes[name] in _UNPUBLISHED_STATES and last.attempt.state in _UNPUBLISHED_STATES:
                view.unpublished[name] = last, describe_resubmission(config, model, last)
        if latest := view.latest[DEFAULT_MODEL]:
            view.latest_retrain = control.retrains.get(latest.retrain_id)
        queue = list_queue(control, config)
        view.current = queue[0] if queue else None
        if view.current and not view.current.is_runnable:  # All wait for a snapshot, and a target's newest counts.
            view.current = max(reversed(queue), key=lambda retrain: config.get_priority(*retrain.target))
        view.yielded = next((retrain for retrain in queue[1:] if retrain.attempt.yielded_at), None)
        view.oldest = list({retrain.request.model: retrain for retrain in reversed(control.list_unfinished())}.values())
        for name, entry in view.published.items():
            if entry is not None:
                view.publications[name] = await describe_version(log, entry)
        view.is_complete = True
    return view


def _find_last_paused(control: ClusterState, name: str) -> Retrain | None:
    """Return the last publishing retrain of model `name` that a pause has ended."""
    retrains = (item for item in control.retrains.values() if item.target == (name, True))
    matches = (item for item in retrains if item.attempt.interruption is Interruption.PAUSED)
    return max(matches, key=_get_finish_time, default=None)


def _list_own_outcomes(control: ClusterState, name: str) -> Iterator[Retrain]:
    """Yield each publishing retrain of model `name`, with the last attempt that `has_own_outcome` as its `attempt`."""
    for retrain in control.retrains.values():
        attempts = (retrain.attempt, retrain.failure, retrain.result) if retrain.target == (name, True) else ()
        if attempt := next((item for item in attempts if item and item.has_own_outcome), None):
            yield replace(retrain, attempt=attempt)


def _get_finish_time(retrain: Retrain) -> float:
    return retrain.attempt.finished_at or 0.0


def _find_last_outcome(
    control: ClusterState, name: str, published: Entry | None
) -> tuple[Retrain | None, RetrainState | None]:
    """Return the model's last finished retrain and its outcome. A cancellation is no failure, and hides none."""
    model = control.get_model(name)
    last = control.retrains.get(model.last_retrain_id)
    is_resumed = last and last.cancelled_revision and not last.is_finished and model.last_outcome is RetrainState.FAILED
    if last is None or not (is_resumed or last.attempt.interruption in _CANCELLATIONS):
        return last, model.last_outcome
    earlier = max(_list_own_outcomes(control, name), key=_get_finish_time, default=None)
    if earlier and _get_finish_time(earlier) > (published.committed_at if published else 0.0):
        return earlier if control.retrains[earlier.id].is_finished else None, earlier.attempt.state
    return None, RetrainState.PUBLISHED if published else None


async def read_cluster_status(replica: Replica) -> ClusterStatus:
    view = await read_cluster_view(replica)
    stored, control = view.stored, view.stored.control
    last_seen_leader = replica.consensus.election.leader
    leader_name = last_seen_leader.name if last_seen_leader and control is not None else None
    healths = view.peers | {replica.identity.name: view.health}
    urls = {**replica.consensus.peer_urls, replica.identity.name: replica.identity.url}
    unfinished_ids = [retrain.id for retrain in list_queue(control, replica.config)] if control else []
    describe = partial(describe_retrain, replica, control or ClusterState(), live=view.live)
    status = ClusterStatus(
        replica=replica.identity.name,
        leader=leader_name,
        is_ready=view.health.is_ready,
        reason=view.health.reason,
        replicas=[
            _describe_replica(name, urls[name], healths[name], leader_name) for name in sorted(healths.keys() & urls)
        ],
        workers=[worker for worker in view.workers if worker.state is not ConnectionState.DISCONNECTED],
        disconnected_workers=[worker for worker in view.workers if worker.state is ConnectionState.DISCONNECTED],
        sites=_summarize_sites(replica.config, view.workers),
        suspended_sites=list(control.suspended_sites) if control else [],
        latest_version=max((state.get_newest_version() for state in stored.head.models.values()), default=None)
        if stored.head
        else None,
        published_version=_get_version(stored.published.get(DEFAULT_MODEL)),
        retrain=describe(stored.current) if stored.current else None,
        queued_retrain_ids=[other for other in unfinished_ids if not stored.current or other != stored.current.id],
        schedule=describe_schedule(replica.config, control, DEFAULT_MODEL) if control else None,
        models=_describe_models(replica, stored, view.live),
        running_retrain_ids=[key for key in unfinished_ids if view.live and key in view.live.running],
    )
    yielded = describe(stored.yielded) if stored.yielded else None
    schedule_problems = view.live.schedule_problems if view.live else {}
    others = [record for record in stored.oldest if record not in (stored.current, stored.yielded)]
    queued = [describe(record) for record in others]
    late = [retrain for retrain in queued if retrain.age_seconds > retrain.deadline_seconds]
    reported_ids = {retrain.id for retrain in (status.retrain, yielded, *late) if retrain}
    late += [retrain for retrain in list_delayed_retrains(replica, view) if retrain.id not in reported_ids]
    problems = await _list_coefficient_problems(replica, stored)
    problems += list_problems(status, yielded, stored.unpublished, stored.mismatched_labels, schedule_problems, late)
    problems += list_feature_problems(control) if control else []
    return replace(status, problems=problems)


def list_delayed_retrains(replica: Replica, view: ClusterView) -> list[RetrainStatus]:
    """Return the delayed ones among the retrains that the leader runs, and those that have yielded."""
    if (control := view.stored.control) is None or view.live is None:
        return []
    started = (item for item in control.list_unfinished() if item.id in view.live.running or item.attempt.yielded_at)
    statuses = (describe_retrain(replica, control, retrain, view.live) for retrain in started)
    return [status for status in statuses if status.state is RetrainState.DELAYED]


async def _list_coefficient_problems(replica: Replica, stored: StoredView) -> list[Problem]:
    async def is_lost(entry: Entry) -> bool:
        digest = entry.coefficient_digest
        return digest is not None and await replica.require_log().coefficients.is_file_lost(digest)

    entries = [entry for entry in stored.published.values() if entry]
    results = zip(entries, await asyncio.gather(*map(is_lost, entries)), strict=True)
    return [describe_lost_coefficients(entry.model_name, entry.version) for entry, result in results if result]


def _get_version(entry: Entry | None) -> int | None:
    return entry.version if entry else None


def compute_max_age_seconds(config: DeploymentConfig, control: ClusterState, name: str) -> float | None:
    """Return the age at which model `name` is stale, or None if it is neither configured nor scheduled."""
    state, configured = control.get_model(name).schedule, config.get_schedule(name)
    schedule = state.override or configured
    interval_seconds = schedule.interval_seconds
    if is_plain_pause(schedule):
        interval_seconds = state.stated_interval_seconds or configured.interval_seconds
    is_scheduled = schedule.enabled or state.stated_interval_seconds is not None
    is_periodic = is_scheduled or name in (DEFAULT_MODEL, *config.models)
    return interval_seconds + config.timing.deadline_seconds if is_periodic else None


async def read_models(replica: Replica) -> list[ModelStatus]:
    stored, live = await asyncio.gather(_read_stored_view(replica), replica.fetch_live_state())
    if not stored.is_complete:
        raise ApiError(ErrorCode.UNAVAILABLE, f"replica {replica.identity.name} cannot confirm the list of models")
    return _describe_models(replica, stored, live)


def _describe_models(replica: Replica, stored: StoredView, live: LiveState | None) -> list[ModelStatus]:
    if (control := stored.control) is None:
        return []
    first_retrains = {retrain.target: retrain for retrain in reversed(list_queue(control, replica.config))}
    models = []
    for name in stored.published:
        model = _describe_model(replica, stored, control, name)
        reported = control.retrains.get(control.get_model(name).last_retrain_id)
        finished = filter(None, (reported, _find_last_paused(control, name)))
        if retrain := first_retrains.get((name, True)) or max(finished, key=_get_finish_time, default=None):
            state, is_cancelled = (
                _derive_state(replica, retrain, live)[0],
                retrain.attempt.interruption in _CANCELLATIONS,
            )
            model = replace(model, retrain_id=retrain.id, retrain_state=state, is_retrain_cancelled=is_cancelled)
        last = stored.unpublished[name][0] if name in stored.unpublished else None
        if last and last.attempt.interruption is not Interruption.SUPERSEDED:
            model = replace(model, unpublished_retrain_id=last.id, unpublished_retrain_state=last.attempt.state)
        models.append(model)
    return models


def _describe_model(replica: Replica, stored: StoredView, control: ClusterState, name: str) -> ModelStatus:
    published, now = stored.publications.get(name), time.time()
    schedule = describe_schedule(replica.config, control, name)
    max_age_seconds = compute_max_age_seconds(replica.config, control, name) or math.inf
    return ModelStatus(
        name=name,
        latest_version=_get_version(stored.latest[name]),
        published_version=_get_version(stored.published[name]),
        published_snapshot=published.snapshot if published else None,
        schedule=schedule,
        published=published,
        is_stale=published is not None and now - (published.trained_at or now) > max_age_seconds,
        priority=replica.config.get_priority(name, publish=True),
        is_deleted=name in control.deletion_revisions
        and published is None
        and all(retrain.request.model != name for retrain in control.retrains.values()),
    )


def _describe_replica(name: str, url: str, health: Health | None, leader_name: str | None) -> ReplicaStatus:
    return ReplicaStatus(
        name=name,
        url=url,
        is_leader=name == leader_name,
        is_reachable=health is not None,
        is_ready=health is not None and health.is_ready,
        reason=health.reason if health else "the replica does not answer",
        latest_version=health.latest_version if health else None,
    )


def _summarize_sites(config: DeploymentConfig, workers: list[WorkerStatus]) -> list[SiteStatus]:
    configured_sites = [*config.snapshots.site_roots, *(relay.site for relay in config.relays)]
    workers_by_site: dict[str, list[WorkerStatus]] = {site: [] for site in configured_sites}
    for worker in workers:
        workers_by_site.setdefault(worker.site, []).append(worker)
    return [_summarize_site(site, site_workers) for site, site_workers in sorted(workers_by_site.items())]


def _summarize_site(site: str, workers: list[WorkerStatus]) -> SiteStatus:
    connected = [worker for worker in workers if worker.state is not ConnectionState.DISCONNECTED]
    return SiteStatus(
        site=site,
        worker_count=len(connected),
        shard_count=len({worker.shard for worker in connected} - {None}),
        expected_worker_count=len(workers),
        unresponsive_worker_count=sum(worker.state is ConnectionState.UNRESPONSIVE for worker in workers),
    )


def _compute_files_digest(attempt: Attempt) -> str | None:
    """It covers the content that only workers have stated."""
    digest = attempt.files.digest if attempt.files else ""
    if digest and attempt.content_digest:
        digest = compute_digest(f"{digest}:{attempt.content_digest}".encode())[:32]
    return digest or None
