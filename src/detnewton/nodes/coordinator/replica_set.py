"""Connects the set of replicas with the archive, with backups, and with relays and workers."""

from collections.abc import Callable, Coroutine
from typing import Any

from detnewton.concurrency.tasks import start_task
from detnewton.nodes.coordinator.replica import Replica
from detnewton.nodes.transport.frames import ReplicaUrls
from detnewton.storage.consensus.membership import FIRST_GENERATION


def list_replica_urls(replica: Replica) -> list[str]:
    urls = {**replica.consensus.peer_urls, replica.identity.name: replica.identity.url}
    reconfiguration = replica.consensus.reconfiguration
    return [urls[name] for name in (reconfiguration.membership.current.list_names() if reconfiguration else urls)]


def follow_replica_set(replica: Replica, store_replica_list: Callable[[], Coroutine[Any, Any, None]]) -> None:
    if replica.consensus.reconfiguration is None:
        return
    membership = replica.consensus.reconfiguration.membership

    def announce_urls() -> None:
        generation = membership.current.generation
        if generation > FIRST_GENERATION:  # Until then, every node's configuration has them.
            replica.leader.hub.set_replica_urls(ReplicaUrls(generation, list_replica_urls(replica)))

    def apply_change() -> None:
        replica.history.update_peers()
        announce_urls()
        start_task(store_replica_list())

    membership.listeners.append(apply_change)
    apply_change()
