"""Combines the stored state and the leader's live state into the API's views."""

import asyncio
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field

from detnewton.api import ClusterStatus, Health, ReplicaStatus, RetrainStatus, SiteStatus, WorkerStatus
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.leader import LiveState
from detnewton.nodes.coordinator.records import ControlState, RetrainRecord
from detnewton.nodes.coordinator.replica import Replica
from detnewton.nodes.coordinator.schedule import describe_schedule
from detnewton.nodes.coordinator.stored_state import read_control, read_record, read_records
from detnewton.nodes.coordinator.term import UNAVAILABLE_ERRORS
from detnewton.storage.archive.entry import Channel, Entry


def describe_retrain(replica: Replica, record: RetrainRecord, live: LiveState | None) -> RetrainStatus:
    state, reason = _derive_state(replica, record, live)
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
        settings=record.settings,
        attempt=record.attempt,
        submitted_at=record.submitted_at,
        finished_at=record.finished_at,
        age_seconds=max(0.0, (record.finished_at or time.time()) - record.submitted_at),
        deadline_seconds=replica.config.timing.deadline_seconds,
        progress=live.progress if live and is_active else None,
        cursor=compute_digest(encode_value((record.id, record.attempt, record.version, state, reason)))[:16],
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
    return describe_retrain(replica, record, live)


async def read_recent_retrains(replica: Replica, limit: int) -> list[RetrainStatus]:
    replica.require_log()
    control, live = await asyncio.gather(read_control(replica.consensus.store), replica.fetch_live_state())
    # At most every second finished record is an alias.
    retrain_ids = control.runnable_ids + control.waiting_ids + control.finished_ids[-2 * limit :]
    records = [record for record in await read_records(replica.consensus.store, retrain_ids) if not record.resolved_id]
    records.sort(key=lambda record: record.submitted_at, reverse=True)
    return [describe_retrain(replica, record, live) for record in records[:limit]]


@dataclass
class StoredView:
    """Empty where the replica could not confirm the stored state."""

    control: ControlState | None = None
    current: RetrainRecord | None = None
    last_finished: RetrainRecord | None = None
    latest: Entry | None = None
    published: Entry | None = None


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
        view.control, view.published, view.latest = await asyncio.gather(
            read_control(store), replica.log.read_channel(Channel.PUBLISHED), replica.log.confirm_head()
        )
        current_ids = (view.control.runnable_ids + view.control.waiting_ids[::-1])[:1]
        for record in await read_records(store, view.control.finished_ids[-2:] + current_ids):
            if record.id in current_ids:
                view.current = record
            elif record.is_finished:
                view.last_finished = record
    return view


async def read_cluster_status(replica: Replica) -> ClusterStatus:
    view = await read_cluster_view(replica, includes_workers=True)
    stored, control = view.stored, view.stored.control
    last_seen_leader = replica.consensus.election.leader
    leader_name = last_seen_leader.name if last_seen_leader and control is not None else None
    healths = view.peers | {replica.identity.name: view.health}
    urls = {**replica.consensus.peer_urls, replica.identity.name: replica.identity.url}
    workers = sorted(view.live.workers if view.live else replica.leader.list_workers(), key=lambda w: w.shard)
    unfinished_ids = control.runnable_ids + control.waiting_ids if control else []
    return ClusterStatus(
        replica=replica.identity.name,
        leader=leader_name,
        is_ready=view.health.is_ready,
        reason=view.health.reason,
        replicas=[_describe_replica(name, urls[name], healths[name], leader_name) for name in sorted(healths)],
        workers=workers,
        sites=_summarize_sites(workers),
        latest_version=stored.latest.version if stored.latest else None,
        published_version=stored.published.version if stored.published else None,
        retrain=describe_retrain(replica, stored.current, view.live) if stored.current else None,
        queued_retrain_ids=[other for other in unfinished_ids if not stored.current or other != stored.current.id],
        schedule=describe_schedule(replica.config.schedule, control.schedule, time.time()) if control else None,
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
        SiteStatus(site=site, worker_count=len(shards), shard_count=len(set(shards)))
        for site, shards in sorted(shards_by_site.items())
    ]
