"""Connects the set of replicas with the archive, with backups, and with relays and workers."""

from collections.abc import Callable, Coroutine
from typing import Any

from detnewton.concurrency.tasks import start_task
from detnewton.config.consensus import compute_majority
from detnewton.config.deployment import DeploymentConfig
from detnewton.nodes.coordinator.replica import Replica
from detnewton.nodes.transport.frames import ReplicaUrls
from detnewton.security.predecessors import read_predecessors, read_replaced_names
from detnewton.storage.consensus.membership import FIRST_GENERATION, Membership
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.log.offline import has_history_files


def check_empty_start(membership: Membership, predecessors: set[str], replaced_names: set[str]) -> None:
    """Empty disks start a new history only if they include those of all `predecessors`, which may hold one.

    A majority must also be on its first machine: the disk of a moved or replaced replica is empty in any deployment.
    """
    if membership.generation >= FIRST_GENERATION:
        return
    if absent_names := predecessors - set(membership.list_names()):
        raise HistoryUnavailableError(
            f"no data found, and this deployment's history may be on {', '.join(sorted(absent_names))}: run "
            "`detnewton replica apply` with the URL of a running replica, or restore a backup. For a new deployment, "
            "run `detnewton init`"
        )
    moved_names = [item.name for item in membership.replicas if item.move_count or item.name in replaced_names]
    if len(moved_names) >= compute_majority(len(membership.replicas)):
        raise HistoryUnavailableError(
            f"no data found, and this deployment's history may be on the former machine of {', '.join(moved_names)}: "
            "copy the data directory from there while the replica is stopped, or restore a backup. If this "
            "deployment has never been started, pass --force-recovery once"
        )


def describe_absent_predecessors(membership: Membership, predecessors: set[str]) -> str | None:
    """Neither a copy of the archive nor a failed one shows the set of replicas, which may include `predecessors`."""
    if membership.generation < FIRST_GENERATION and (absent_names := predecessors - set(membership.list_names())):
        return (
            f"the set of replicas is unknown, and {', '.join(sorted(absent_names))} may still belong to it: start "
            "those replicas, and run `detnewton replica apply` with the URL of one. Only if their disks are lost, "
            "pass --force-recovery to each replica that reports this"
        )
    return None


def check_single_start(config: DeploymentConfig, name: str) -> None:
    """Apply `check_empty_start` to a single replica. It creates no file, so that `restore` accepts the directory."""
    index, directory = VersionIndex(config.get_coordinator(name).data_directory), config.security.directory
    if not has_history_files(index):
        membership = Membership(config.get_consensus_config().replicas)
        check_empty_start(membership, read_predecessors(directory, name), read_replaced_names(directory, name))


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
