"""Connects the set of replicas with the archive, with backups, and with relays and workers."""

from collections.abc import Callable, Coroutine
from typing import Any

from detnewton.concurrency.tasks import start_task
from detnewton.nodes.coordinator.replica import Replica
from detnewton.nodes.transport.frames import ReplicaUrls
from detnewton.storage.consensus.membership import FIRST_GENERATION, Membership
from detnewton.storage.errors import HistoryUnavailableError


def check_empty_start(membership: Membership, predecessors: set[str]) -> None:
    """Empty disks start a new history only if they include those of all `predecessors`, which may hold one."""
    if membership.generation < FIRST_GENERATION and (absent_names := predecessors - set(membership.list_names())):
        raise HistoryUnavailableError(
            f"no data found, and this deployment's history may be on {', '.join(sorted(absent_names))}: run "
            "`detnewton replica apply` with the URL of a running replica, or restore a backup. For a new deployment, "
            "run `detnewton init`"
        )


def follow_replica_set(replica: Replica, store_replica_list: Callable[[], Coroutine[Any, Any, None]]) -> None:
    if replica.consensus.reconfiguration is None:
        return
    membership = replica.consensus.reconfiguration.membership

    def announce_urls() -> None:
        urls, current = {**replica.consensus.peer_urls, replica.identity.name: replica.identity.url}, membership.current
        if current.generation > FIRST_GENERATION:  # Until then, every node's configuration has them.
            replica.leader.hub.set_replica_urls(
                ReplicaUrls(current.generation, [urls[n] for n in current.list_names()])
            )

    def apply_change() -> None:
        replica.history.update_peers()
        announce_urls()
        start_task(store_replica_list())

    membership.listeners.append(apply_change)
    apply_change()
