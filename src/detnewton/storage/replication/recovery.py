"""What a starting replica copies from its peers before it votes. Its disk may be empty or old."""

import asyncio
import random
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from functools import partial

from detnewton.concurrency.tasks import start_task
from detnewton.config.consensus import compute_majority
from detnewton.storage.consensus.directory import ForeignDiskError
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.retention import select_obsolete_digests
from detnewton.storage.replication.archive import Archive
from detnewton.storage.replication.peer import PeerArchive
from detnewton.storage.replication.wire import BlobInventory, ReplicaState

_SURPLUS_PEER_TIMEOUT_SECONDS = 1.0
_MIN_BATCH_LENGTH = 256
_MAX_BATCH_COUNT = 16


def has_every_version(replica_count: int, caught_up_flags: Collection[bool]) -> bool:
    """Whether this replica and the peers that it has copied, one for each flag, hold every saved version.

    A version was stored on a majority, of which all disks but one may since have become old or empty. Only a peer that
    has caught up is known to hold what it acknowledged. So all peers are needed, or a majority that has caught up.
    """
    return len(caught_up_flags) == replica_count - 1 or sum(caught_up_flags) >= compute_majority(replica_count)


def select_dispensable_names(
    replica_count: int, proven_ids: Mapping[str, int], recorded_ids: Iterable[Mapping[str, int]]
) -> set[str]:
    """Return the evicted replicas if they hold no blob that all others may lack: see `replication`.

    `proven_ids` are the evictions that are in force, and `recorded_ids` has those that each copied disk records.
    """
    holder_count = sum(proven_ids.items() <= ids.items() for ids in recorded_ids)
    return set(proven_ids) if holder_count >= compute_majority(replica_count) else set()


async def copy_from_peers(
    archive: Archive, report_start: Callable[[], None], eviction_ids: Mapping[str, int], *, is_forced: bool
) -> None:
    """Copy every entry, and every blob that is not on a majority of the replicas, and mark the archive as caught up.

    A blob that a majority lists is as safe as after its commit, so the repairer fetches it later. If one of those
    replicas then loses it, that replica's own catch-up copies it. Blobs are treated alike, committed or not.
    Only those that an outdated disk still has of expired versions and pruned files are omitted.
    Unless `is_forced`, raises `HistoryUnavailableError` if the peers that were copied may lack a saved version.
    `report_start` is called once enough peers have answered. `eviction_ids` are the evictions proven to be in force.
    """
    failures: list[str] = []
    replica_count = len(archive.peers) + 1
    inventories = await _fetch_inventories(archive, eviction_ids, is_forced, failures)

    def check_sources(caught_up_flags: Mapping[PeerArchive, bool]) -> None:
        if not is_forced and not _has_enough_sources(archive, eviction_ids, inventories, caught_up_flags):
            raise HistoryUnavailableError(
                f"waiting to copy the archive from all peers, or from {compute_majority(replica_count)} that have "
                f"caught up: {'; '.join(failures) or 'a peer has restarted'}"
            )

    # Too few inventories would also make every blob appear to be on a minority.
    check_sources(_get_caught_up_flags(inventories))
    cluster_id = _choose_cluster_id(archive, inventories)
    sources = _select_cluster_inventories(inventories, cluster_id)
    sources = _select_store_inventories(sources, await archive.local.read_store_id(), replica_count)
    report_start()
    lost_digests = archive.index.state.lost_digests.union(*(item.lost_digests for item in sources.values()))
    deferred_digests = _select_majority_digests(sources.values(), replica_count) - lost_digests

    async def copy_required_blobs(peer: PeerArchive, digests: set[str]) -> None:
        """Replicas that catch up together share the work: each takes its own order, and omits what the others add."""
        remaining = list(await asyncio.to_thread(archive.index.blobs.select_absent, digests - deferred_digests))
        if remaining:
            remaining = list(set(remaining) - await _find_obsolete_digests(archive, peer))
        random.shuffle(remaining)
        batch_length = max(_MIN_BATCH_LENGTH, len(remaining) // _MAX_BATCH_COUNT + 1)
        while remaining:
            await archive.copy_blobs(peer, set(remaining[:batch_length]))
            if len(remaining) > batch_length:
                new_inventories = _select_cluster_inventories(
                    await _fetch_inventories(archive, eviction_ids, is_forced, []), cluster_id
                ).values()
                deferred_digests.update(_select_majority_digests(new_inventories, replica_count) - lost_digests)
            remaining = [digest for digest in remaining[batch_length:] if digest not in deferred_digests]

    # A disk of another cluster counts as an empty one.
    caught_up_flags = dict.fromkeys(inventories.keys() - sources.keys(), False)
    # Newest first, because its entries show which blobs of an outdated disk are obsolete.
    for peer, inventory in sorted(sources.items(), key=lambda item: -item[1].head.sequence_number):
        try:
            await copy_required_blobs(peer, inventory.digests)
            # After the blobs: an entry that left the peer's blob directory in the meantime is now in its index.
            await archive.copy_history(peer, cluster_id)
            # A peer that has restarted since its inventory may have answered from another disk.
            catch_up_id, state = inventory.catch_up_id, await peer.fetch_state()
            if archive.index.state.is_authoritative:
                await _check_same_history(archive, peer.name, state)
            caught_up_flags[peer] = catch_up_id is not None and catch_up_id == state.catch_up_id
        except HistoryUnavailableError as error:
            failures.append(str(error))
    check_sources(caught_up_flags)
    lost_digests = frozenset(await asyncio.to_thread(archive.index.blobs.select_absent, lost_digests))
    await archive.local.run_write(partial(archive.index.update_state, lost_digests=lost_digests))
    archive.local.catch_up_id = archive.local.process_id


async def _find_obsolete_digests(archive: Archive, peer: PeerArchive) -> set[str]:
    """Only an outdated disk has them, so they are on a minority. Copying them could fill this one."""
    state, own_state = await peer.fetch_state(), archive.index.state
    if state.version >= own_state.version:
        return set()
    expired_version = max(own_state.expired_version, archive.get_majority_expired_version())
    held_versions = range(state.expired_version + 1, state.version + 1)
    return await asyncio.to_thread(select_obsolete_digests, archive.index, held_versions, expired_version)


def _choose_cluster_id(archive: Archive, inventories: dict[PeerArchive, BlobInventory]) -> str | None:
    """Return the only `cluster_id` on the disks, or else that of a majority. None means that all disks are empty."""
    heads = {"this replica": archive.index.state.head} | {peer.name: item.head for peer, item in inventories.items()}
    heads = {name: head for name, head in heads.items() if head.committed_cluster_id}
    final_heads = {head.cluster_id: head for head in heads.values() if head.cluster_id != head.base_cluster_id}
    # A provisional id counts for the only id that extends it, and for none if there are several.
    resolved_heads = []
    for head in heads.values():
        extensions = [final for final in final_heads.values() if not head.is_foreign_to(final.cluster_id)]
        if len(extensions) <= 1:
            resolved_heads += extensions or [head]
    disk_counts = Counter(head.cluster_id for head in resolved_heads)
    for head in resolved_heads:
        if disk_counts[head.cluster_id] >= min(len(heads), compute_majority(len(archive.peers) + 1)):
            try:
                archive.index.check_same_cluster(head)
            except HistoryUnavailableError as error:
                raise ForeignDiskError(str(error)) from error
            return head.cluster_id
    if heads:
        holders = ", ".join(f"{name} has {head.cluster_id}" for name, head in sorted(heads.items()))
        raise HistoryUnavailableError(
            f"no cluster_id is on a majority of the disks ({holders}): start the other replicas, or empty each data "
            "directory that precedes the last restore"
        )
    return None


def _select_cluster_inventories(
    inventories: dict[PeerArchive, BlobInventory], cluster_id: str | None
) -> dict[PeerArchive, BlobInventory]:
    return {peer: item for peer, item in inventories.items() if not item.head.is_foreign_to(cluster_id)}


def _select_store_inventories(
    inventories: dict[PeerArchive, BlobInventory], own_store_id: int | None, replica_count: int
) -> dict[PeerArchive, BlobInventory]:
    """Omit the disks of another etcd cluster. Restores up to release 0.5.0 could give two histories one id."""
    disk_counts = Counter(filter(None, [own_store_id, *(item.store_id for item in inventories.values())]))
    if len(disk_counts) <= 1:
        return inventories
    [(store_id, disk_count)] = disk_counts.most_common(1)
    if disk_count < compute_majority(replica_count):
        raise HistoryUnavailableError(
            "the disks belong to different etcd clusters, and none is on a majority: start the other replicas, or "
            "empty each data directory that precedes the last restore"
        )
    if own_store_id not in (None, store_id):
        raise ForeignDiskError(
            "this disk belongs to another etcd cluster than a majority of the replicas, so it precedes the last "
            "restore: empty its data directory"
        )
    return {peer: item for peer, item in inventories.items() if item.store_id in (None, store_id)}


def _select_majority_digests(inventories: Iterable[BlobInventory], replica_count: int) -> set[str]:
    holder_counts = Counter(digest for inventory in inventories for digest in inventory.digests)
    return {digest for digest, count in holder_counts.items() if count >= compute_majority(replica_count)}


def _get_caught_up_flags(inventories: Mapping[PeerArchive, BlobInventory]) -> dict[PeerArchive, bool]:
    return {peer: inventory.catch_up_id is not None for peer, inventory in inventories.items()}


def _has_enough_sources(
    archive: Archive,
    eviction_ids: Mapping[str, int],
    inventories: Mapping[PeerArchive, BlobInventory],
    caught_up_flags: Mapping[PeerArchive, bool],
) -> bool:
    """`caught_up_flags` has the copied peers. A dispensable one counts as copied, and as not caught up."""
    recorded_ids = [archive.index.state.eviction_ids, *(inventories[peer].eviction_ids for peer in caught_up_flags)]
    replica_count = len(archive.peers) + 1
    names = select_dispensable_names(replica_count, eviction_ids, recorded_ids)
    flags = {peer: False for peer in archive.peers if peer.name in names} | dict(caught_up_flags)
    return has_every_version(replica_count, [flags[peer] for peer in archive.peers if peer in flags])


async def _check_same_history(archive: Archive, peer_name: str, state: ReplicaState) -> None:
    """A longer history that diverges is found when its entries are copied."""
    if (
        0 < state.version <= archive.index.state.version
        and (await archive.read_entry(state.version)).digest != state.digest
    ):
        raise HistoryUnavailableError(
            f"the restored history differs from that of replica {peer_name} at version {state.version}; "
            "to join a running deployment, start with an empty data directory"
        )


async def _fetch_inventories(
    archive: Archive, eviction_ids: Mapping[str, int], is_forced: bool, failures: list[str]
) -> dict[PeerArchive, BlobInventory]:
    """Wait for enough peers, and briefly for the others, in case one of the first fails or has a corrupt file."""
    peers = {start_task(peer.fetch_inventory(archive.local.process_id)): peer for peer in archive.peers}
    inventories: dict[PeerArchive, BlobInventory] = {}
    pending = set(peers)
    try:
        while pending:
            flags = _get_caught_up_flags(inventories)
            has_enough = bool(flags) if is_forced else _has_enough_sources(archive, eviction_ids, inventories, flags)
            if has_enough and not is_forced and all(peers[task].name in eviction_ids for task in pending):
                break
            timeout = _SURPLUS_PEER_TIMEOUT_SECONDS if has_enough else None
            done, pending = await asyncio.wait(pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
            if not done:
                break
            for task in done:
                try:
                    inventories[peers[task]] = task.result()
                except HistoryUnavailableError as error:
                    failures.append(str(error))
    finally:
        for task in pending:
            task.cancel()
    return inventories
