"""Explains why no worker reads a split, with the remedy."""

from collections.abc import Callable

from detnewton.formats.splits import Split
from detnewton.training.scheduler.workers import Worker

_MANIFEST_REMEDY = "run `detnewton manifest --write` and put that _manifest.json in the replicas' snapshots.root"


def find_rejection(workers: list[Worker], age: int, split: Split) -> str | None:
    """Return why the first worker with a rejected file of `split` may not load it."""
    for holding in (worker.holdings[age] for worker in workers if worker.has_unusable_files):
        for file in split.files if holding.rejections else ():
            if cause := holding.rejections.get(holding.files.path_indices[file.path]):
                return cause
    return None


def describe_absence(
    workers: list[Worker], age: int, shard: str, split: Split | None, is_reader: Callable[[Worker], bool]
) -> str | None:
    """`split` is None if the shard has no files. Return None if no worker's state explains anything."""
    own_workers = [worker for worker in workers if worker.shard is not None and shard in worker.shard_names]
    designated = [worker for worker in own_workers if worker.is_designated and worker.is_connected]
    if len(designated) > 1:
        first, second = sorted(worker.name for worker in designated)[:2]
        return (
            f"shard {shard!r}: workers {first!r} and {second!r} are both designated: stop one, or replace its "
            "credential by one with `--role standby`"
        )
    if split is None:
        return _describe_unlisted_shard(workers, own_workers, designated, age, shard)
    if not (split.file.version or split.file.fingerprint or split.file.metadata):
        return (
            f"file {split.file.path} was deleted from the disk of its designated worker: restore it, or to train "
            "without it, submit the snapshot again"
        )
    for worker in own_workers:
        if worker.inventory is None or worker.has_pending_copies:
            continue
        if error := worker.error or worker.inventory.error:
            return error
        if len(worker.holdings[age].unhashed_indices) and not designated:
            return (
                f"shard {shard!r}: its designated worker has not reported its files' hashes, so the copies of worker "
                f"{worker.name!r} cannot be verified: start the former, or {_MANIFEST_REMEDY}"
            )
        if not (is_reader(worker) or len(worker.holdings[age].unhashed_indices)):
            file = f"{split.file.path} with {split.file.byte_count} bytes"
            return f"shard {shard!r}: the files have changed or are incomplete: worker {worker.name!r} has no {file}"
    return None


def _describe_unlisted_shard(
    workers: list[Worker], own_workers: list[Worker], designated: list[Worker], age: int, shard: str
) -> str | None:
    subject = f"shard {shard!r}"
    for worker in designated:
        if worker.inventory is None:
            return (
                f"{subject}: its designated worker {worker.name!r} has not listed its files yet; if its disk hangs, "
                "replace it, or run `detnewton manifest --write` so that hashes verify a standby's copies"
            )
        if worker.holdings[age].file_count and not worker.holdings[age].is_marked:
            return f"{subject}: worker {worker.name!r} found no _SUCCESS marker, so it may lack files"
        if worker.has_pending_copies:
            return None
    holders = [w for w in workers if w.has_unusable_files and shard in w.holdings[age].unlisted_shards]
    if any(worker.is_standby for worker in holders):
        return (
            f"{subject}: its designated worker has not listed its files since the request, so the copies may precede a "
            f"correction: start that worker with the files, see `detnewton credential worker --role designated`, or "
            f"{_MANIFEST_REMEDY}"
        )
    if any(worker.shard is None for worker in holders):
        return f"{subject}: no manifest has a hash of every byte, so a pool's copy may be stale: {_MANIFEST_REMEDY}"
    for worker in own_workers:
        if worker.inventory and worker.holdings[age].is_empty:
            return worker.error or worker.inventory.error or f"{subject}: worker {worker.name!r} has none of its files"
    return None
