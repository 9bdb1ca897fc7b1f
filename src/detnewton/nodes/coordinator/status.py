"""Combines the stored state and the leader's live state into the API's views."""

import asyncio
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field

from detnewton.api import ClusterStatus, Health, ModelStatus, ReplicaStatus, RetrainStatus, SiteStatus, WorkerStatus
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator.leader import LiveState
from detnewton.nodes.coordinator.records import ControlState, RetrainRecord
from detnewton.nodes.coordinator.replica import Replica
from detnewton.nodes.coordinator.schedule import describe_schedule
from detnewton.nodes.coordinator.stored_state import read_control, read_record, read_records
from detnewton.nodes.coordinator.term import UNAVAILABLE_ERRORS
from detnewton.storage.archive.entry import Channel, Entry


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
    )


def _derive_state(replica: Replica, record: RetrainRecord, live: LiveState | None) -> tuple[RetrainState, str]:
    if record.is_finished:
        return record.state, record.reason
    if live is None:
        problem = replica.leader.get_commit_problem() or replica.history.problem
        return RetrainState.DELAYED, "no leader is answering" + (f"; {problem}" if problem else "")
    if live.retrain_id != record.id:
        return record.state, record.reason
    if live.commit_problem:
        return RetrainState.DELAYED, f"retrying after a failed write: {live.commit_problem}"
    if live.progress is None:
        return RetrainState.RUNNING, "starting"
    return live.progress.state, live.progress.reason


async def read_retrain_status(replica: Replica, retrain_id: str) -> RetrainStatus:
    store, log = replica.consensus.store, replica.require_log()
    record = await read_record(store, log, retrain_id)
    live = None if record.is_finished else await replica.fetch_live_state()
    if live is not None and live.retrain_id != record.id:
        record = await read_record(store, log, retrain_id)  # It may have finished since the first read.
    if record.state == RetrainState.PUBLISHED:
        await log.confirm_head()
    return describe_retrain(replica, record, live)


async def read_recent_retrains(replica: Replica, limit: int, model_name: str | None = None) -> list[RetrainStatus]:
    log = replica.require_log()
    control, live = await asyncio.gather(read_control(replica.consensus.store), replica.fetch_live_state())
    # At most every second finished record is an alias.
    retrain_ids = control.runnable_ids + control.waiting_ids + control.finished_ids[0 if model_name else -2 * limit :]
    records = await read_records(replica.consensus.store, retrain_ids)
    records = [record for record in records if not record.resolved_id and model_name in (None, record.model)]
    await log.confirm_head()
    records.sort(key=lambda record: record.submitted_at, reverse=True)
    return [describe_retrain(replica, record, live) for record in records[:limit]]


@dataclass
class StoredView:
    """Empty where the replica could not confirm the stored state."""

    control: ControlState | None = None
    current: RetrainRecord | None = None
    head: Entry | None = None
    latest: dict[str, Entry | None] = field(default_factory=dict)
    published: dict[str, Entry | None] = field(default_factory=dict)
    """`latest` and `published` have a key for every model that is configured or has been used."""


@dataclass
class ClusterView:
    health: Health
    peers: dict[str, Health | None]
    live: LiveState | None
    stored: StoredView = field(default_factory=StoredView)


async def read_cluster_view(replica: Replica, *, includes_workers: bool) -> ClusterView:
    """Collect whatever can be had within the read timeout. It never raises for an unavailable store or peer."""
    names = list(replica.consensus.peer_urls)
    health, peers, live, stored = await asyncio.gather(
        replica.confirm_health(),
        asyncio.gather(*map(replica.fetch_peer_health, names)),
        replica.fetch_live_state(includes_workers=includes_workers),
        _read_stored_view(replica),
    )
    return ClusterView(health, dict(zip(names, peers, strict=True)), live, stored)


async def _read_stored_view(replica: Replica) -> StoredView:
    view, store = StoredView(), replica.consensus.store
    if replica.log is None:
        return view
    with suppress(*UNAVAILABLE_ERRORS):
        view.control, view.head = await asyncio.gather(read_control(store), replica.log.confirm_head())
        names = {DEFAULT_MODEL, *replica.config.models, *view.control.models, *view.control.named_schedules}
        for name in sorted(names.union(view.head.models if view.head else ())):
            view.latest[name] = replica.log.get_channel(Channel.LATEST, name)
            view.published[name] = replica.log.get_channel(Channel.PUBLISHED, name)
        current_ids = (view.control.runnable_ids + view.control.waiting_ids[::-1])[:1]
        view.current = next(iter(await read_records(store, current_ids)), None)
        if view.current and view.current.is_finished:
            await replica.log.confirm_head()
    return view


async def read_cluster_status(replica: Replica) -> ClusterStatus:
    view = await read_cluster_view(replica, includes_workers=True)
    stored, control = view.stored, view.stored.control
    last_seen_leader = replica.consensus.election.leader
    leader_name = last_seen_leader.name if last_seen_leader and control is not None else None
    healths = view.peers | {replica.identity.name: view.health}
    urls = {**replica.consensus.peer_urls, replica.identity.name: replica.identity.url}
    workers = sorted(view.live.workers if view.live else replica.leader.list_workers(), key=lambda w: w.worker)
    unfinished_ids = control.runnable_ids + control.waiting_ids if control else []
    return ClusterStatus(
        replica=replica.identity.name,
        leader=leader_name,
        is_ready=view.health.is_ready,
        reason=view.health.reason,
        replicas=[_describe_replica(name, urls[name], healths[name], leader_name) for name in sorted(healths)],
        workers=workers,
        sites=_summarize_sites(workers),
        latest_version=max(state.get_newest_version() for state in stored.head.models.values())
        if stored.head
        else None,
        published_version=_get_version(stored.published.get(DEFAULT_MODEL)),
        retrain=describe_retrain(replica, stored.current, view.live) if stored.current else None,
        queued_retrain_ids=[other for other in unfinished_ids if not stored.current or other != stored.current.id],
        schedule=describe_schedule(replica.config.schedule, control.schedule, time.time()) if control else None,
        models=[_describe_model(replica, stored, control, name) for name in stored.published] if control else [],
    )


def _get_version(entry: Entry | None) -> int | None:
    return entry.version if entry else None


def _describe_model(replica: Replica, stored: StoredView, control: ControlState, name: str) -> ModelStatus:
    published = stored.published[name]
    return ModelStatus(
        name=name,
        latest_version=_get_version(stored.latest[name]),
        published_version=_get_version(published),
        published_snapshot=published.decode_model().snapshot if published else None,
        schedule=describe_schedule(replica.config.get_schedule(name), control.get_schedule(name), time.time()),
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


def _summarize_sites(workers: list[WorkerStatus]) -> list[SiteStatus]:
    shards_by_site = defaultdict(list)
    for worker in workers:
        shards_by_site[worker.site].append(worker.shard)
    return [
        SiteStatus(site=site, worker_count=len(shards), shard_count=len(set(shards) - {None}))
        for site, shards in sorted(shards_by_site.items())
    ]
