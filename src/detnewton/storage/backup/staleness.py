"""A backup's check that its source lacks nothing that the deployment has saved.

The disk of a stopped or cut-off replica does not show whether the others have continued, so they are asked.
"""

import asyncio
import ssl
import time
from collections.abc import Mapping, Sequence

import aiohttp
import msgspec

from detnewton.api import Health
from detnewton.config.consensus import compute_majority
from detnewton.storage.consensus.directory import DATABASE_NAME
from detnewton.storage.errors import CorruptFileError, HistoryUnavailableError
from detnewton.storage.log import offline
from detnewton.storage.log.documents import find_heads
from detnewton.storage.log.head import Head
from detnewton.storage.log.index import VersionIndex
from detnewton.storage.log.replica_list import ReplicaList

_TIMEOUT = aiohttp.ClientTimeout(total=15, sock_connect=5)
"""A replica without a quorum takes up to 10 s to answer."""
_POLL_INTERVAL_SECONDS = 0.05
_INDEXING_TIMEOUT_SECONDS = 1.0
_RETRY_INTERVAL_SECONDS = 0.5
_MAX_REPLICA_COUNT = 5


def check_sources_current(sources: Sequence[VersionIndex]) -> None:
    """Raise `HistoryUnavailableError` unless running replicas, or a majority of the disks, prove `sources` current.

    Advances the states of running sources. A backup is no part of a deployment, and needs no proof.
    """
    disks = [source for source in sources if source.replica_list_path.exists() or source.has_store()]
    if not disks:
        return
    lists = _read_replica_lists(disks)
    # A change of the replicas is no commit, so each of the newest disks may have the current list.
    newest_number = max((disk.state.head.sequence_number for disk in lists), default=0)
    newest_lists = {
        frozenset(item.urls.items()): item
        for disk, item in lists.items()
        if disk.state.head.sequence_number == newest_number
    }
    names = {disk: (lists[disk].own_name if disk in lists else None) or disk.path.parent.name for disk in disks}
    for replicas in newest_lists.values() or (None,):
        # A replica that has moved to another address may have left its disk behind.
        current_names = {
            disk: name
            for disk, name in names.items()
            if not (replicas and disk in lists) or lists[disk].urls.get(name) == replicas.urls.get(name)
        }
        # A release that writes `own_name` acknowledges no change before the leader's index has it.
        indexing_names = {lists[x].own_name for x in current_names if x in lists and x.state.head.sequence_number}
        if replicas is None or not replicas.urls.keys() <= indexing_names:
            _check_replica_set(sources, disks, current_names, replicas)
        else:
            _check_successors(sources, replicas)


def _check_successors(sources: Sequence[VersionIndex], replicas: ReplicaList) -> None:
    """A disk of each replica needs no proof, but all of them may have been replaced at the same addresses."""
    for health in asyncio.run(_fetch_healths(replicas, [])):
        if health.is_ready and not any(source.state.head.is_foreign_to(health.cluster_id) for source in sources):
            _wait_for_changes(sources, health)


def _check_replica_set(
    sources: Sequence[VersionIndex],
    disks: Sequence[VersionIndex],
    names: Mapping[VersionIndex, str],
    replicas: ReplicaList | None,
) -> None:
    """`names` has the replica of each of `disks` that counts. A replica counts once, and only if among `replicas`."""
    if replicas:
        replica_count, cause = len(replicas.urls), "no replica answers"
        names = {disk: name for disk, name in names.items() if name in replicas.urls}
    else:
        is_single = any((source.store_path / DATABASE_NAME).exists() for source in sources)
        replica_count = 1 if is_single else _MAX_REPLICA_COUNT
        cause = "no replica can be asked, because history/replicas is missing, as it is before release 0.4.0"
    has_all_disks = replica_count == 1 or len(set(names.values())) >= replica_count
    committed_names = {name for disk, name in names.items() if disk.state.head.sequence_number}
    if has_all_disks and _wait_for_indexing(disks) is None:
        if replicas:
            _check_successors(sources, replicas)
        return
    if replicas and (answers := _collect_answers(replicas)):
        for health in answers[-1:] if answers[-1].is_ready else answers:
            _wait_for_changes(sources, health)
        if answers[-1].is_ready:
            return
    elif not has_all_disks and len(committed_names) < compute_majority(replica_count):
        version = max(source.state.version for source in sources)
        raise HistoryUnavailableError(
            f"{cause}: if one continued after the source had stopped, it has versions above {version} or other changes"
        )
    if (head := _wait_for_indexing(disks)) is not None:
        is_version = head.version > max(disk.state.version for disk in disks)
        raise HistoryUnavailableError(
            f"the source may lack {f'version {head.version}' if is_version else 'a change of the control state'}: "
            f"it holds a part of commit {head.sequence_number}, and only a ready replica shows whether that was saved"
        )


def _wait_for_indexing(disks: Sequence[VersionIndex]) -> Head | None:
    """Return the head of the newest root on `disks`, or None once the state of one of them has reached it.

    A commit leaves its root on a majority of the disks before it is saved, and is indexed only afterwards.
    """
    heads = [head for disk in disks for head in find_heads(disk.blobs)]
    newest = max(heads, key=lambda head: head.sequence_number, default=Head())
    deadline = time.monotonic() + _INDEXING_TIMEOUT_SECONDS
    while all(disk.state.head.sequence_number < newest.sequence_number for disk in disks):
        if time.monotonic() >= deadline:
            return newest
        _reload_states(disks)
    return None


def _reload_states(sources: Sequence[VersionIndex]) -> None:
    time.sleep(_POLL_INTERVAL_SECONDS)
    for source in sources:
        offline.reload_state(source)


def _read_replica_lists(disks: Sequence[VersionIndex]) -> dict[VersionIndex, ReplicaList]:
    """Raise `CorruptFileError` if disks have the file, and none is intact."""
    lists, errors = {}, []
    for disk in disks:
        try:
            if disk.replica_list_path.exists():
                lists[disk] = disk.read_replica_list()
        except CorruptFileError as error:
            errors.append(error)
    if errors and not lists:
        raise errors[-1]
    return lists


def _collect_answers(replicas: ReplicaList) -> list[Health]:
    """Return the answers once one is ready, or all replicas or none answer. An election can delay that."""
    deadline = time.monotonic() + offline.ARRIVAL_TIMEOUT_SECONDS
    while True:
        unverified_names: list[str] = []
        answers = asyncio.run(_fetch_healths(replicas, unverified_names))
        if unverified_names and not answers:
            raise HistoryUnavailableError(
                f"the source may lack versions: {min(unverified_names)} is running, but its certificate has expired "
                "or is not valid under the CA that the source last used"
            )
        silent_names = sorted(replicas.urls.keys() - {health.replica for health in answers})
        if not answers or not silent_names or answers[-1].is_ready:
            return answers
        if time.monotonic() >= deadline:
            raise HistoryUnavailableError(
                f"the source may lack versions that {' or '.join(silent_names)} has saved: no answer came from there, "
                f"and {answers[0].replica} is running but not ready ({answers[0].reason})"
            )
        time.sleep(_RETRY_INTERVAL_SECONDS)


async def _fetch_healths(replicas: ReplicaList, unverified_names: list[str]) -> list[Health]:
    """Return the unready answers of `/readyz`, and then one ready one, which covers all that was saved before."""
    connector = aiohttp.TCPConnector(ssl=ssl.create_default_context(cadata=replicas.ca_certificate))
    answers: list[Health] = []
    async with aiohttp.ClientSession(connector=connector, timeout=_TIMEOUT) as session, asyncio.TaskGroup() as group:
        requests = (_fetch_health(session, name, url, unverified_names) for name, url in replicas.urls.items())
        tasks = [group.create_task(request) for request in requests]
        for answer in asyncio.as_completed(tasks):
            if (health := await answer) is not None:
                answers.append(health)
                if health.is_ready:
                    break
        for task in tasks:
            task.cancel()
    return answers


async def _fetch_health(
    session: aiohttp.ClientSession, name: str, url: str, unverified_names: list[str]
) -> Health | None:
    """Append `name` to `unverified_names` if its certificate is rejected."""
    try:
        async with session.get(url.rstrip("/") + "/readyz", allow_redirects=False) as response:
            health = msgspec.json.decode(await response.read(), type=Health)
            return health if health.replica == name else None
    except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
        if isinstance(error, aiohttp.ClientConnectorCertificateError):
            unverified_names.append(name)
        return None


def _wait_for_changes(sources: Sequence[VersionIndex], health: Health) -> None:
    if any(source.state.head.is_foreign_to(health.cluster_id) for source in sources):
        raise HistoryUnavailableError(
            f"a restore separates the source from {health.replica}, which has cluster_id {health.cluster_id}"
        )
    # The states were read before the answer. Restores up to release 0.5.0 could give two histories one id.
    if health.is_ready and any(source.state.head.sequence_number > health.sequence_number > 0 for source in sources):
        raise HistoryUnavailableError(f"a restore separates the source from {health.replica}, which has fewer commits")
    if any(_has_other_commit(source, health) for source in sources):
        raise HistoryUnavailableError(
            f"a restore separates the source from {health.replica}, which has another commit {health.sequence_number}"
        )
    deadline = time.monotonic() + offline.ARRIVAL_TIMEOUT_SECONDS
    while missing := _describe_missing_changes(sources, health):
        if time.monotonic() >= deadline:
            raise HistoryUnavailableError(
                f"the source lacks {missing}, which {health.replica} has: it is stopped, cut off or still catching up"
            )
        _reload_states(sources)


def _has_other_commit(source: VersionIndex, health: Health) -> bool:
    """Return whether `source` and `health` have the same `sequence_number`, but describe different commits."""
    head = source.state.head
    if head.sequence_number != health.sequence_number or not (health.is_ready or health.root_digest):
        return False
    return head.root_digest != health.root_digest


def _describe_missing_changes(sources: Sequence[VersionIndex], health: Health) -> str | None:
    version = max(source.state.version for source in sources)
    if version < (health.latest_version or 0):
        return f"versions {version + 1} to {health.latest_version}"
    sequence_number = max(source.state.head.sequence_number for source in sources)
    return "a change of the control state" if sequence_number < health.sequence_number else None
