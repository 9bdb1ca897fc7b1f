"""Repeating a published retrain that left data out, once that data has returned.

The queue fails the follow-up if the partial model leaves service first. See journal/delayed-and-partial-retrains.md.
"""

import logging
import math
import time
from collections.abc import Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from detnewton.api import ErrorCode
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.admission import describe_published_model
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.records import RetrainInput, RetrainRecord
from detnewton.nodes.coordinator.stored_state import read_input
from detnewton.nodes.coordinator.term import LeaderTerm
from detnewton.storage.archive.entry import Channel

logger = logging.getLogger(__name__)

COVERAGE_ADVICE = "repeat the request once the missing data is available"
"""Ends the reason of a retrain that has failed for `RetrainInput.keeps_coverage`."""


@dataclass(frozen=True)
class PartialRetrain:
    record: RetrainRecord
    retrain: RetrainInput
    deadline: float
    """The Unix time at which it stops being eligible."""


async def list_partial_retrains(term: LeaderTerm, deadline_seconds: float) -> list[PartialRetrain]:
    """Return the retrains younger than `deadline_seconds` that `submit_follow_up` would repeat; one at most per model.

    Apart from deadlines, the result changes only with `term.changes`. Call it without the queue's lock.
    """
    async with term.lock_queue() as queue:
        await term.read_head_version()
        records = [queue.records.get(model.published_retrain_id) for model in queue.control.models.values()]
        eligible = [
            (record, deadline)
            for record in records
            if record and _is_eligible(term, record)
            if time.time() < (deadline := _find_request_time(queue.records, record) + deadline_seconds)
        ]
    return [
        PartialRetrain(record, retrain, deadline)
        for record, deadline in eligible
        if (retrain := await read_input(term.store, record.id))
    ]


async def submit_follow_up(term: LeaderTerm, retrain_id: str) -> str | None:
    """Queue the follow-up of `retrain_id` and return its id, or None if that retrain is not eligible any more."""
    async with term.lock_queue() as queue:
        head_version, record = await term.read_head_version(), queue.records.get(retrain_id)
        if record is None or not _is_eligible(term, record):
            return None
        if (retrain := await read_input(term.store, retrain_id)) is None:
            return None
        # The partial model is the start even if the original request had another, or `warm_start` false.
        partial = term.log.get_channel(Channel.PUBLISHED, record.model)
        start = partial.decode_model() if partial and not retrain.spec.settings.warm_start else None
        retrain = replace(retrain, initial_model=start, is_automatic_follow_up=True, keeps_coverage=True)
        try:
            follow_up_id = queue.submit_follow_up(record, retrain, time.time(), head_version)
            await term.save_changes()
        except ApiError as error:
            logger.warning("the follow-up cannot be queued", extra={"retrain": retrain_id, "reason": str(error)})
            if error.code is ErrorCode.TOO_LARGE:
                term.refused_follow_up_ids.add(retrain_id)
            return None
    return follow_up_id


def _find_request_time(records: Mapping[str, RetrainRecord], record: RetrainRecord) -> float:
    """Automatic follow-ups share the deadline of the last request, which ends their chain."""
    predecessors = {item.resolved_id or item.follow_up_id: item for item in records.values()}
    while record.is_automatic_follow_up and record.repeated_at is None:
        if record.id not in predecessors:
            return -math.inf
        record = predecessors.pop(record.id)
    return record.repeated_at or record.submitted_at


def find_follow_up(records: Mapping[str, RetrainRecord], partial: RetrainRecord) -> RetrainRecord | None:
    """Return the record to which `partial.follow_up_id` leads through its aliases, unless one has expired."""
    unvisited = dict(records)
    follow_up = unvisited.pop(partial.follow_up_id or "", None)
    while follow_up is not None and follow_up.resolved_id:
        follow_up = unvisited.pop(follow_up.resolved_id, None)
    return follow_up


def _may_repeat(records: Mapping[str, RetrainRecord], partial: RetrainRecord) -> bool:
    """Return whether its follow-up has failed only because other data was missing by then."""
    follow_up = find_follow_up(records, partial)
    if follow_up is None or follow_up.state is not RetrainState.FAILED:
        return False
    if not follow_up.is_automatic_follow_up and follow_up.id != partial.follow_up_id:
        return False  # Its request is later than that of `partial`, so an automatic follow-up cannot take its id.
    return follow_up.reason.endswith(COVERAGE_ADVICE) and not follow_up.late_cancellation_revision


def _is_eligible(term: LeaderTerm, record: RetrainRecord) -> bool:
    if (record.follow_up_id and not _may_repeat(term.queue.records, record)) or term.queue.list_queued(record.model):
        return False
    published = describe_published_model(term.log, record.model)
    if published is None or published.is_republished or record.id in term.refused_follow_up_ids:
        return False
    return published.retrain_id == record.id and published.is_partial
