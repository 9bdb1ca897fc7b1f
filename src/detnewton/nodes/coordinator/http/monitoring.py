"""Handlers for status, health and metrics. They answer while the replica recovers or has no quorum."""

import shutil
import time
from collections import Counter

from aiohttp import web

from detnewton.api import ErrorCode, ModelList, SuspendedSites, WorkerList
from detnewton.config.deployment import DeploymentConfig
from detnewton.control.commands import SetSiteSuspension
from detnewton.control.errors import ApiError
from detnewton.control.state import ClusterState
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.nodes.coordinator.http.call import Call, create_json_response
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.nodes.coordinator.replica import Replica
from detnewton.nodes.coordinator.reporting.status import (
    ClusterView,
    StoredView,
    compute_max_age_seconds,
    describe_retrain,
    list_delayed_retrains,
    read_cluster_status,
    read_cluster_view,
    read_models,
)
from detnewton.observability.metrics import METRICS_CONTENT_TYPE, ModelMetrics, ReplicaReadings


async def get_status(call: Call) -> web.Response:
    return create_json_response(await read_cluster_status(call.replica))


async def list_models(call: Call) -> web.Response:
    return create_json_response(ModelList(await read_models(call.replica)))


async def forget_workers(call: Call, term: LeaderTerm) -> web.Response:
    workers = call.replica.leader.expected_workers
    assert workers is not None
    forgotten = await workers.forget_workers(call.body, call.query.revision)
    return create_json_response(WorkerList(forgotten))


async def suspend_site(call: Call, term: LeaderTerm) -> web.Response:
    return await _set_site_suspension(call, term, is_suspended=True)


async def resume_site(call: Call, term: LeaderTerm) -> web.Response:
    return await _set_site_suspension(call, term, is_suspended=False)


async def _set_site_suspension(call: Call, term: LeaderTerm, is_suspended: bool) -> web.Response:
    state = await term.execute_command(SetSiteSuspension(call.body.site, is_suspended, revision=call.query.revision))
    return create_json_response(SuspendedSites(list(state.suspended_sites)))


async def get_liveness(call: Call) -> web.Response:
    return create_json_response(call.replica.get_health())


async def get_readiness(call: Call) -> web.Response:
    health = await call.replica.confirm_health()
    return create_json_response(health, 200 if health.is_ready else 503)


async def get_live_state(call: Call) -> web.Response:
    """Peers only."""
    live = call.replica.leader.get_live_state("workers" in call.request.query)
    if live is None:
        raise ApiError(ErrorCode.UNAVAILABLE, f"replica {call.replica.identity.name} is not the leader")
    return create_json_response(live)


def _measure_model(config: DeploymentConfig, stored: StoredView, control: ClusterState, name: str) -> ModelMetrics:
    published = stored.publications.get(name)
    return ModelMetrics(
        name=name,
        published_version=published.version if published else None,
        trained_time=published.trained_at if published else None,
        published_coverage=published.coverage if published else None,
        max_age_seconds=compute_max_age_seconds(config, control, name),
        suspended_site_count=len(published.suspended_sites) if published else None,
        last_outcome=stored.last_outcomes.get(name),
        served_evaluation=control.get_model(name).served_evaluation,
    )


def _is_commit_delayed(replica: Replica, view: ClusterView) -> bool:
    """Return whether a failed write of this replica delays a retrain. The replica may have resigned."""
    if view.live and view.live.commit_delays and view.health.is_leader:
        return True
    if view.stored.control is None or view.stored.current is None or not replica.leader.get_commit_problem():
        return False
    return describe_retrain(replica, view.stored.control, view.stored.current, view.live).state == RetrainState.DELAYED


async def get_metrics(call: Call) -> web.Response:
    replica = call.replica
    view = await read_cluster_view(replica)
    stored, disk = view.stored, shutil.disk_usage(replica.identity.data_directory)
    for reason in list(replica.leader.hub.refusal_counts):
        for _ in range(replica.leader.hub.refusal_counts.pop(reason)):
            replica.metrics.record_rejection(reason)
    latest, published = stored.latest.get(DEFAULT_MODEL), stored.published.get(DEFAULT_MODEL)
    control, publication = stored.control or ClusterState(), stored.publications.get(DEFAULT_MODEL)
    is_ready = view.health.is_ready and stored.control is not None
    has_leader_workers = view.live is not None and view.live.workers is not None
    rounds = stored.latest_retrain.attempt.rounds if stored.latest_retrain else []
    state = ReplicaReadings(
        is_leader=view.health.is_leader,
        is_ready=is_ready,
        replica_count=len(replica.consensus.peer_urls) + 1,
        live_replica_count=sum(bool(health and health.is_ready) for health in (view.health, *view.peers.values())),
        worker_counts=Counter(worker.identity.site for worker in replica.leader.hub.get_workers()),
        expected_worker_counts=Counter(worker.site for worker in view.workers) if has_leader_workers else None,
        failed_worker_counts=Counter(worker.site for worker in view.workers if worker.error),
        latest_version=view.health.latest_version if is_ready else None,
        latest_round=latest.decode_summary() if latest else None,
        weights=next((item.weights for item in reversed(rounds) if item.weights), None),
        published_model=published.decode_model() if published else None,
        trained_time=publication.trained_at if publication else None,
        last_outcome=stored.last_outcomes.get(DEFAULT_MODEL),
        models=[_measure_model(replica.config, stored, control, name) for name in stored.published],
        progress=view.live.progress if view.live and view.health.is_leader else None,
        has_yielded_retrain=stored.yielded is not None and view.health.is_leader,
        has_delayed_retrain=view.health.is_leader and bool(list_delayed_retrains(replica, view)),
        has_delayed_commit=_is_commit_delayed(replica, view),
        retrain_age_seconds=max((time.time() - item.attempt.submitted_at for item in stored.oldest), default=None),
        deadline_seconds=replica.config.timing.deadline_seconds,
        disk_free_bytes=disk.free,
        disk_size_bytes=disk.total,
    )
    return web.Response(body=replica.metrics.render_text(state), headers={"Content-Type": METRICS_CONTENT_TYPE})


async def get_reachability(call: Call) -> web.Response:
    if not (health := call.replica.get_health()).is_ready:
        raise ApiError(ErrorCode.UNAVAILABLE, health.reason)
    return create_json_response(await call.replica.measure_reachability("roots" in call.request.query))
