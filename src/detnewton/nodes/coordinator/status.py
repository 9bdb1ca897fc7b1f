"""Combines the stored state and the leader's live state into the API's views."""

import asyncio
import math
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from detnewton.api import (
    Action,
    ClusterStatus,
    ConnectionState,
    Health,
    ModelStatus,
    ReplicaStatus,
    RetrainStatus,
    RoundOverview,
    SiteStatus,
    SlowestWorker,
    VersionOverview,
    WorkerStatus,
)
from detnewton.config.deployment import DeploymentConfig
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator.expected_workers import merge_workers
from detnewton.nodes.coordinator.leader import LiveState
from detnewton.nodes.coordinator.problems import describe_resubmission, get_inherited_settings, list_problems
from detnewton.nodes.coordinator.records import ControlState, RetrainRecord, is_plain_pause
from detnewton.nodes.coordinator.replica import Replica
from detnewton.nodes.coordinator.schedule import describe_schedule
from detnewton.nodes.coordinator.stored_state import DocumentReader, read_control, read_input, read_record, read_records
from detnewton.nodes.coordinator.term import UNAVAILABLE_ERRORS
from detnewton.nodes.coordinator.versions import describe_version
from detnewton.storage.archive.entry import Channel, Entry

_UNPUBLISHED_STATES = (RetrainState.REJECTED, RetrainState.FAILED)


def describe_retrain(replica: Replica, record: RetrainRecord, live: LiveState | None) -> RetrainStatus:
    """If `record` is published, the head must have been confirmed after it was read."""
    state, reason = _derive_state(replica, record, live)
    published, replaced_by = replica.require_log().get_channel(Channel.PUBLISHED, record.model), None
    if state == RetrainState.PUBLISHED and published is not None and published.retrain_id != record.id:
        replaced_by = published.version
    is_active = live is not None and live.retrain_id == record.id and not record.is_finished
    return RetrainStatus(
        id=record.id,
        snapshot=record.snapshot,
        state=state,
        reason=reason,
        round_count=record.round_count,
        rounds=record.rounds,
        version=record.version,
        is_input_error=record.is_input_error,
        gate=record.gate,
        shard_errors=record.shard_errors,
        skipped_snapshots=record.skipped_snapshots,
        settings=record.settings,
        attempt=record.attempt,
        submitted_at=record.submitted_at,
        finished_at=record.finished_at,
        age_seconds=max(0.0, (record.finished_at or time.time()) - record.submitted_at),
        deadline_seconds=replica.config.timing.deadline_seconds,
        progress=live.progress if live and is_active else None,
        cursor=compute_digest(encode_value((record.id, record.attempt, record.version, state, reason)))[:16],
        model=record.model,
        publish=record.publish,
        replaced_by=replaced_by,
        follow_up_id=record.follow_up_id,
        slowest_worker=_find_slowest_worker(record.rounds),
    )


def _find_slowest_worker(rounds: list[RoundOverview]) -> SlowestWorker | None:
    lags: dict[str, float] = defaultdict(float)
    for item in rounds:
        if item.slowest_worker and item.slowest_worker_seconds and item.worker_count > 1 and "median" in item.timings:
            lags[item.slowest_worker] += max(0.0, item.slowest_worker_seconds - item.timings["median"])
    worker = max(lags, key=lags.__getitem__, default=None)
    return None if worker is None else SlowestWorker(worker=worker, lag_seconds=lags[worker])


def _derive_state(replica: Replica, record: RetrainRecord, live: LiveState | None) -> tuple[RetrainState, str]:
    if record.is_finished:
        return record.state, record.reason
    if live is None:
        problem = replica.leader.get_commit_problem() or replica.history.problem
        return RetrainState.DELAYED, "no leader is answering" + (f"; {problem}" if problem else "")
    if live.retrain_id != record.id:
        return record.state if record.yielded_at is None else RetrainState.DELAYED, record.reason
    if live.commit_problem:
        return RetrainState.DELAYED, f"retrying after a failed write: {live.commit_problem}"
    if live.progress is None:
        return RetrainState.RUNNING, "waiting for the leader's report" if live.is_inferred else "starting"
    return live.progress.state, live.progress.reason


async def read_retrain_status(replica: Replica, retrain_id: str) -> RetrainStatus:
    store, log = DocumentReader(replica.require_log()), replica.require_log()
    record = await read_record(store, log, retrain_id)
    live = None if record.is_finished else await replica.fetch_live_state()
    if live is not None and live.retrain_id != record.id:
        record = await read_record(store, log, retrain_id)  # It may have finished since the first read.
    if record.state == RetrainState.PUBLISHED:
        await log.confirm_head()
    return describe_retrain(replica, record, live)


async def _read_current_records(replica: Replica) -> list[RetrainRecord]:
    """Return all records but the aliases. Read again if an unfinished retrain changes its id between the two reads."""
    while True:
        control = await read_control(DocumentReader(replica.require_log()))
        unfinished_ids = control.runnable_ids + control.waiting_ids
        records = await read_records(DocumentReader(replica.require_log()), unfinished_ids + control.finished_ids)
        records = [record for record in records if not record.resolved_id]
        is_complete = {record.id for record in records}.issuperset(unfinished_ids)
        if is_complete or await read_control(DocumentReader(replica.require_log())) == control:
            return records


async def read_recent_retrains(replica: Replica, limit: int, model_name: str | None = None) -> list[RetrainStatus]:
    log = replica.require_log()
    records, live = await asyncio.gather(_read_current_records(replica), replica.fetch_live_state())
    records = [record for record in records if model_name in (None, record.model)]
    await log.confirm_head()
    records.sort(key=lambda record: record.submitted_at, reverse=True)
    # `limit` omits finished retrains only.
    listed = [record for index, record in enumerate(records) if index < limit or not record.is_finished]
    return [describe_retrain(replica, record, live) for record in listed]


@dataclass
class StoredView:
    """Empty where the replica could not confirm the stored state."""

    control: ControlState | None = None
    current: RetrainRecord | None = None
    yielded: RetrainRecord | None = None
    """The first retrain after `current` that has yielded because of a delay."""
    oldest: list[RetrainRecord] = field(default_factory=list)
    """Each model's unfinished retrain with the earliest submission."""
    head: Entry | None = None
    latest: dict[str, Entry | None] = field(default_factory=dict)
    published: dict[str, Entry | None] = field(default_factory=dict)
    """`latest` and `published` have a key for every model that is configured or has been used."""
    publications: dict[str, VersionOverview] = field(default_factory=dict)
    unpublished: dict[str, tuple[RetrainRecord, Action]] = field(default_factory=dict)
    """By model: its last publishing retrain, if that was rejected or has failed, and how to submit it again."""
    mismatched_labels: dict[str, tuple[str, str]] = field(default_factory=dict)
    """By model: the label in service and the configured one, if they differ."""
    latest_record: RetrainRecord | None = None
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
        workers = merge_workers(replica.stored_workers, replica.leader.hub.get_workers(), time.time())
    return ClusterView(health, dict(zip(names, peers, strict=True)), live, stored, workers)


async def _read_stored_view(replica: Replica) -> StoredView:
    view, store = StoredView(), replica.consensus.store
    if replica.log is None:
        return view
    with suppress(*UNAVAILABLE_ERRORS):
        view.control, view.head = await asyncio.gather(
            read_control(DocumentReader(replica.log)), replica.log.confirm_head()
        )
        names = {DEFAULT_MODEL, *replica.config.models, *view.control.models, *view.control.named_schedules}
        for name in sorted(names.union(view.head.models if view.head else ())):
            view.latest[name] = replica.log.get_channel(Channel.LATEST, name)
            view.published[name] = replica.log.get_channel(Channel.PUBLISHED, name)
        for name, entry in view.published.items():
            if entry is not None:
                view.publications[name] = await describe_version(replica.log, entry)
        for name, model in view.control.models.items():
            if model.label and model.label != (configured_label := replica.config.get_training(name).label):
                view.mismatched_labels[name] = model.label, configured_label
        models = view.control.models.values()
        last_ids = [model.last_retrain_id for model in models if model.last_outcome in _UNPUBLISHED_STATES]
        records = [record for record in await read_records(store, last_ids) if record.state in _UNPUBLISHED_STATES]
        inputs = await asyncio.gather(*(read_input(store, record.id) for record in records))
        for record, retrain in zip(records, inputs, strict=True):
            configured = get_inherited_settings(replica.config, retrain) if retrain else replica.config.training
            view.unpublished[record.model] = record, describe_resubmission(retrain, configured)
        if latest := view.latest[DEFAULT_MODEL]:
            view.latest_record = next(iter(await read_records(store, [latest.retrain_id])), None)
        records = await read_records(store, view.control.runnable_ids + view.control.waiting_ids[::-1])
        view.current = next(iter(records), None)
        view.yielded = next((record for record in records[1:] if record.yielded_at and not record.is_finished), None)
        unfinished = [record for record in records if not (record.is_finished or record.resolved_id)]
        unfinished.sort(key=lambda record: record.submitted_at, reverse=True)
        view.oldest = list({record.model: record for record in unfinished}.values())
        if view.current and view.current.is_finished:
            await replica.log.confirm_head()
    return view


async def read_cluster_status(replica: Replica) -> ClusterStatus:
    view = await read_cluster_view(replica)
    stored, control = view.stored, view.stored.control
    last_seen_leader = replica.consensus.election.leader
    leader_name = last_seen_leader.name if last_seen_leader and control is not None else None
    healths = view.peers | {replica.identity.name: view.health}
    urls = {**replica.consensus.peer_urls, replica.identity.name: replica.identity.url}
    unfinished_ids = control.runnable_ids + control.waiting_ids if control else []
    status = ClusterStatus(
        replica=replica.identity.name,
        leader=leader_name,
        is_ready=view.health.is_ready,
        reason=view.health.reason,
        replicas=[_describe_replica(name, urls[name], healths[name], leader_name) for name in sorted(healths)],
        workers=[worker for worker in view.workers if worker.state is not ConnectionState.DISCONNECTED],
        disconnected_workers=[worker for worker in view.workers if worker.state is ConnectionState.DISCONNECTED],
        sites=_summarize_sites(replica.config, view.workers),
        latest_version=max(state.get_newest_version() for state in stored.head.models.values())
        if stored.head
        else None,
        published_version=_get_version(stored.published.get(DEFAULT_MODEL)),
        retrain=describe_retrain(replica, stored.current, view.live) if stored.current else None,
        queued_retrain_ids=[other for other in unfinished_ids if not stored.current or other != stored.current.id],
        schedule=describe_schedule(replica.config.schedule, control.schedule, time.time()) if control else None,
        models=[_describe_model(replica, stored, control, name) for name in stored.published] if control else [],
    )
    yielded = describe_retrain(replica, stored.yielded, view.live) if stored.yielded else None
    schedule_problems = view.live.schedule_problems if view.live else {}
    others = [record for record in stored.oldest if record not in (stored.current, stored.yielded)]
    queued = [describe_retrain(replica, record, view.live) for record in others]
    late = [retrain for retrain in queued if retrain.age_seconds > retrain.deadline_seconds]
    problems = list_problems(status, yielded, stored.unpublished, stored.mismatched_labels, schedule_problems, late)
    return replace(status, problems=problems)


def _get_version(entry: Entry | None) -> int | None:
    return entry.version if entry else None


def compute_max_age_seconds(config: DeploymentConfig, control: ControlState, name: str) -> float | None:
    """Return the age at which model `name` is stale, or None if it is neither configured nor scheduled."""
    state, configured = control.get_schedule(name), config.get_schedule(name)
    schedule = state.override or configured
    interval_seconds = schedule.interval_seconds
    if is_plain_pause(schedule):
        interval_seconds = state.stated_interval_seconds or configured.interval_seconds
    is_periodic = schedule.enabled or name in (DEFAULT_MODEL, *config.models)
    return interval_seconds + config.timing.deadline_seconds if is_periodic else None


def _describe_model(replica: Replica, stored: StoredView, control: ControlState, name: str) -> ModelStatus:
    published, now = stored.publications.get(name), time.time()
    schedule = describe_schedule(replica.config.get_schedule(name), control.get_schedule(name), now)
    max_age_seconds = compute_max_age_seconds(replica.config, control, name) or math.inf
    return ModelStatus(
        name=name,
        latest_version=_get_version(stored.latest[name]),
        published_version=_get_version(stored.published[name]),
        published_snapshot=published.snapshot if published else None,
        schedule=schedule,
        published=published,
        is_stale=published is not None and now - (published.trained_at or now) > max_age_seconds,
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
