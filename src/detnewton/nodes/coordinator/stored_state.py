"""Confirmed reads of the coordinator's stored state, on any replica."""

from collections import Counter
from collections.abc import Sequence

from msgspec import UNSET
from msgspec.structs import asdict, replace

from detnewton.api import ErrorCode
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.publications import Publication
from detnewton.nodes.coordinator.queue import RetrainQueue, apply_outcome, apply_publication, summarize_round
from detnewton.nodes.coordinator.records import (
    CONTROL_KEY,
    INPUT_PREFIX,
    RECORD_PREFIX,
    ControlState,
    RetrainInput,
    RetrainRecord,
    decode_stored,
    get_alias_key,
)
from detnewton.storage.archive.entry import Entry
from detnewton.storage.archive.log import VersionLog
from detnewton.storage.consensus.store import MAX_OPERATION_COUNT, StoreEntry, StoreReader

MAX_VISIT_COUNT = 10
"""Aliases are read one by one, and a retrain may return to an earlier id meanwhile, so an id can occur again."""


class DocumentReader(StoreReader):
    """Reads the version log's documents by key."""

    def __init__(self, log: VersionLog) -> None:
        self._log = log

    async def get_many(self, keys: Sequence[str], *, allow_stale: bool = False) -> list[StoreEntry | None]:
        await (self._log.get_next_version() if allow_stale else self._log.confirm_head())
        documents = self._log.get_documents()
        return [StoreEntry(key, documents[key], 1) if key in documents else None for key in keys]

    async def get_range(self, prefix: str, **options: object) -> list[StoreEntry]:
        raise NotImplementedError


async def read_control(store: StoreReader) -> ControlState:
    entry = await store.get(CONTROL_KEY)
    return decode_stored(entry.value, ControlState) if entry else ControlState()


async def read_records(store: StoreReader, retrain_ids: Sequence[str]) -> list[RetrainRecord]:
    """Return the records that are still stored, in the order of `retrain_ids`."""
    keys = [RECORD_PREFIX + retrain_id for retrain_id in retrain_ids]
    records = []
    for start in range(0, len(keys), MAX_OPERATION_COUNT):
        entries = await store.get_many(keys[start : start + MAX_OPERATION_COUNT])
        records += [decode_stored(entry.value, RetrainRecord) for entry in entries if entry]
    return records


async def read_queue(store: StoreReader) -> RetrainQueue:
    """Only the leader may call this: the two reads are consistent because no other replica writes."""
    control = await read_control(store)
    records = await read_records(store, control.runnable_ids + control.waiting_ids + control.finished_ids)
    return RetrainQueue(control, {record.id: record for record in records})


async def read_input(store: StoreReader, retrain_id: str) -> RetrainInput | None:
    """Return None if the retrain has finished, unless it is its model's last or last published one."""
    entry = await store.get(INPUT_PREFIX + retrain_id)
    return decode_stored(entry.value, RetrainInput) if entry else None


async def read_record(store: StoreReader, log: VersionLog, retrain_id: str) -> RetrainRecord:
    """Return a retrain's record, following an alias, and falling back to the version log for an expired one."""
    visit_counts: Counter[str] = Counter()
    next_id: str | None = retrain_id
    while next_id is not None and visit_counts[next_id] < MAX_VISIT_COUNT:
        visit_counts[next_id] += 1
        records = await read_records(store, [next_id])
        record = records[0] if records else await rebuild_expired_record(log, next_id)
        if record is not None and record.resolved_id is None:
            return record
        next_id = record.resolved_id if record else (await read_aliases(store, next_id)).get(next_id)
    raise ApiError(ErrorCode.NOT_FOUND, f"retrain {retrain_id!r} does not exist")


async def read_aliases(store: StoreReader, retrain_id: str) -> dict[str, str]:
    """Return the resolved id of each alias that shares a key with `retrain_id`, oldest first."""
    entry = await store.get(get_alias_key(retrain_id))
    return dict(decode_stored(entry.value, list[tuple[str, str]])) if entry else {}


async def rebuild_expired_record(
    log: VersionLog, retrain_id: str, *, is_head_current: bool = False
) -> RetrainRecord | None:
    """Rebuild a record from the retrain's last round, which the version log keeps indefinitely."""
    entry = await log.read_outcome(retrain_id, is_head_current=is_head_current)
    return None if entry is None else await rebuild_record(log, entry)


async def rebuild_record(log: VersionLog, entry: Entry) -> RetrainRecord | None:
    """Return the record of the attempt whose last round is `entry`, or None if `entry` has no outcome.

    A copy of a lost round has an outcome too. Its record has no request id, gate report or round.
    """
    if (outcome := entry.outcome) is None:
        return None
    model, summary = entry.decode_model(), entry.decode_summary()
    record = RetrainRecord(
        id=entry.retrain_id,
        snapshot=model.snapshot,
        label=model.label,
        settings=None,
        sampling=Publication.from_entry(entry).sampling,
        submitted_at=entry.committed_at,
        round_count=summary.round_number if summary else model.round_count,
        rounds=[summarize_round(summary, entry.committed_at)] if summary else [],
        version=entry.version,
        model=entry.model_name,
        publish=not entry.is_candidate,
    )
    record = apply_outcome(record, outcome, entry.committed_at)
    if outcome.request is not UNSET:
        record = replace(record, **asdict(outcome.request))
    is_withheld = record.state in (RetrainState.REJECTED, RetrainState.CANDIDATE)
    if is_withheld and (version := await log.read_republished_version(entry.version)):
        return apply_publication(record, version)
    return record
