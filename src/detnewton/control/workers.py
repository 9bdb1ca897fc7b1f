"""The workers that the cluster expects: those that have connected to a leader, and were not replaced or forgotten."""

from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from detnewton.api import ConnectionState, ErrorCode, WorkerStatus
from detnewton.control.commands import ForgetWorkers, UpdateWorkers
from detnewton.control.draft import StateDraft
from detnewton.control.errors import ApiError
from detnewton.control.state import ClusterState, ExpectedWorker


def merge_workers(state: ClusterState, connected: Iterable[WorkerStatus], now: float) -> dict[str, ExpectedWorker]:
    """Return the expected and the `connected` workers, sorted by name. A new disconnection has the next revision.

    A pool's worker may restart under a new name, so each new name replaces a disconnected worker of its site's pool.
    """
    workers = {status.worker: ExpectedWorker(status) for status in connected}
    added = (worker.status for name, worker in workers.items() if name not in state.workers)
    new_counts = Counter(status.site for status in added if status.shard is None)
    absent = [worker for name, worker in state.workers.items() if name not in workers]
    for worker in sorted(absent, key=lambda item: item.status.disconnected_at or now, reverse=True):
        status = worker.status
        if status.shard is None and new_counts[status.site]:
            new_counts[status.site] -= 1
        elif status.state is ConnectionState.DISCONNECTED:
            workers[status.worker] = worker
        else:
            status = replace(status, state=ConnectionState.DISCONNECTED, disconnected_at=now)
            workers[status.worker] = ExpectedWorker(status, state.revision + 1)
    return dict(sorted(workers.items()))


def update_workers(draft: StateDraft, command: UpdateWorkers) -> None:
    workers = merge_workers(draft.state, command.connected, draft.now)
    if workers != draft.state.workers:
        revision = max([draft.state.revision, *(worker.disconnect_revision for worker in workers.values())])
        draft.update_cluster(workers=workers, revision=revision)


def forget_workers(draft: StateDraft, command: ForgetWorkers) -> None:
    selection, remaining = command.selection, draft.state.workers.copy()
    names = set(selection.workers or ())
    for name, worker in draft.state.workers.items():
        is_disconnected = worker.status.state is ConnectionState.DISCONNECTED
        if name in names and not is_disconnected:
            raise ApiError(ErrorCode.CONFLICT, f"worker {name!r} is connected; stop it first")
        is_selected = (selection.workers is None or name in names) and selection.site in (None, worker.status.site)
        if is_selected and is_disconnected:
            del remaining[name]
    draft.update_cluster(workers=remaining)
