"""The handler that changes the set of replicas."""

import time

from aiohttp import web

from detnewton.api import ReplicaSetRequest, ReplicaSetStatus
from detnewton.config.consensus import ConsensusConfig
from detnewton.control.draft import StateDraft
from detnewton.control.transitions import check_minimum_revision
from detnewton.errors import InputError
from detnewton.nodes.coordinator.http.call import Call, create_json_response
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.nodes.coordinator.replica import Replica
from detnewton.security.tls import validate_token_destination
from detnewton.storage.consensus.recovery.reconfiguration import MIN_REPLICA_COUNT, ChangeDelayedError, Reconfiguration


async def change_replicas(call: Call, term: LeaderTerm) -> web.Response:
    """Make at most one change, so that a delayed copy of the request finds another `generation`."""
    reconfiguration = call.replica.consensus.reconfiguration
    if reconfiguration is None or len(call.body.replicas) < MIN_REPLICA_COUNT:
        raise InputError("to change from or to a single replica, restore a backup into new data directories")
    _validate_request(call.body, "https" if call.replica.config.security.tls else "http")
    # A restore resets `generation`. Outside the lock, a follower can report a revision before `term.state` has it.
    async with term.lock_writes():
        check_minimum_revision(StateDraft(term.state, term.config, time.time()), call.query.revision)
    try:
        reason = await _make_change(call.replica, term, reconfiguration, call.body)
    except ChangeDelayedError as error:
        reason = str(error)
    current = reconfiguration.membership.current
    return create_json_response(ReplicaSetStatus(current.list_names(), current.generation, reason))


def _validate_request(request: ReplicaSetRequest, scheme: str) -> None:
    try:
        ConsensusConfig(tuple(request.replicas))
    except ValueError as error:
        raise InputError(str(error)) from error
    for replica in request.replicas:
        if not replica.url.startswith(f"{scheme}://"):
            raise InputError(f"the url {replica.url!r} of replica {replica.name} must use {scheme}://")
        validate_token_destination(replica.url)
        if replica.name in request.stopped_names:
            raise InputError(f"replica {replica.name} is declared as stopped: remove it from the configuration")


async def _make_change(
    replica: Replica, term: LeaderTerm, reconfiguration: Reconfiguration, request: ReplicaSetRequest
) -> str:
    """Return what the request still waits for, or "" if it is in effect."""
    if (membership := await reconfiguration.plan_change(request.replicas, request.stopped_names)) is None:
        return ""
    if request.generation != membership.generation - 1:
        return "the next change needs the current generation"
    names = membership.list_names()
    if replica.identity.name not in names:
        replica.consensus.election.successor = next(item.name for item in request.replicas if item.name in names)
        term.end("this replica is being removed")
        return f"replica {replica.identity.name} is handing over its leadership"

    async def require_copies() -> None:
        if lagging_names := await replica.history.wait_for_majority(names, replica.identity.name):
            raise ChangeDelayedError(f"too few replicas hold every record yet: not {', '.join(lagging_names)}")

    await require_copies()  # A long copy then delays no commit.
    await reconfiguration.confirm_voters()
    async with term.lock_writes():
        await require_copies()
        if request.generation == reconfiguration.membership.current.generation:
            try:
                await reconfiguration.commit_change(membership, term.fence)
            except BaseException as error:
                term.end(f"a change of the replicas may or may not be saved: {error!r}")
                raise
    return "the replicas are adopting the change"
