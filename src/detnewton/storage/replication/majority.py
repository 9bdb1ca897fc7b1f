"""Storing blobs on a majority of replicas.

An acknowledgement is void if its sender then loses its disk and finishes recovery without the blobs. A recovering
replica copies the inventories of enough peers to include another member of every majority, and a peer changes its
inventory token before it lists its blobs. Therefore that other member either lists the blobs, or acknowledges them
with a token that differs from the one known before the blobs were sent. In the second case they are sent again.

An evicted replica's acknowledgement does not count together with one that names it. So once a majority of the
disks records an eviction, every blob is on one of those disks, or was stored by a majority without the evicted replica.
"""

import asyncio
import itertools
from collections.abc import Mapping, Sequence

from detnewton.concurrency.tasks import start_task
from detnewton.config.consensus import compute_majority
from detnewton.storage.errors import HistoryUnavailableError, InvalidCommitError, UploadTooLargeError
from detnewton.storage.replication.local import LocalArchive
from detnewton.storage.replication.peer import PeerArchive
from detnewton.storage.replication.wire import MAX_BLOB_BYTES, ReplicaState

_MAX_ATTEMPT_COUNT = 8


async def replicate_blobs(
    blobs: Mapping[str, bytes], local: LocalArchive, peers: Sequence[PeerArchive], uses_reserve: bool = False
) -> None:
    """Return once a majority has fsynced `blobs`. The uploads to slower peers continue in the background."""
    largest_bytes = max(map(len, blobs.values()))
    if largest_bytes > MAX_BLOB_BYTES:
        raise InvalidCommitError(f"a blob has {largest_bytes} bytes; the limit is {MAX_BLOB_BYTES}")
    # Smallest first, so that the fsyncs of the small blobs overlap with the transfer of the large one.
    ordered_blobs = dict(sorted(blobs.items(), key=lambda item: len(item[1])))
    for _ in range(_MAX_ATTEMPT_COUNT):
        if await _attempt_replication(ordered_blobs, local, peers, uses_reserve):
            return
    raise HistoryUnavailableError(f"replicas kept recovering during {_MAX_ATTEMPT_COUNT} attempts to store the blobs")


async def _attempt_replication(
    blobs: Mapping[str, bytes], local: LocalArchive, peers: Sequence[PeerArchive], uses_reserve: bool
) -> bool:
    """Return False if an inventory token changed. Raise if too many replicas failed.

    The error is an `UploadTooLargeError` if one of the failures is, because another leader would get the same answers.
    """
    local_write = start_task(local.store_blobs(blobs, uses_reserve=uses_reserve))
    uploads = {peer.start_upload(blobs, uses_reserve): peer for peer in peers}
    expected_tokens: dict[asyncio.Task[ReplicaState], str | None] = {local_write: local.inventory_token}
    expected_tokens |= {task: peer.inventory_token for task, peer in uploads.items()}
    majority = compute_majority(len(expected_tokens))
    pending = set(expected_tokens)
    acknowledgements: dict[str | None, ReplicaState] = {}
    too_large_count = 0
    failures: list[str] = []
    # The local write is awaited even after a majority, because the leader indexes the entry next.
    while local_write in pending or not _has_majority(acknowledgements, majority):
        if not pending or len(acknowledgements) + len(pending) < majority:
            evicted_names = {name for state in acknowledgements.values() for name in state.evicted_names}
            failures += [f"replica {name} is evicted" for name in sorted(evicted_names) if name in acknowledgements]
            message = f"{majority} of {len(expected_tokens)} replicas must store the version: {'; '.join(failures)}"
            raise (UploadTooLargeError if too_large_count else HistoryUnavailableError)(message)
        done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        for task in done:
            if task.cancelled() or isinstance(task.exception(), HistoryUnavailableError):
                failures.append("an upload was superseded" if task.cancelled() else str(task.exception()))
                too_large_count += not task.cancelled() and isinstance(task.exception(), UploadTooLargeError)
            elif task.result().inventory_token == expected_tokens[task]:
                acknowledgements[uploads[task].name if task in uploads else None] = task.result()
            else:
                return False
    return True


def _has_majority(acknowledgements: Mapping[str | None, ReplicaState], majority: int) -> bool:
    """The key None is the sender, whose commit fails if it is evicted."""
    return any(
        all(acknowledgements[name].evicted_names.isdisjoint(names) for name in names)
        for names in itertools.combinations(acknowledgements, majority)
    )
