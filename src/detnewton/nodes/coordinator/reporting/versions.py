"""Describes a saved version: how it came to be, and when its coefficients were computed."""

import itertools
from contextlib import suppress
from email.utils import formatdate

from detnewton.api import VersionOrigin, VersionOverview
from detnewton.concurrency.coalescing import ReadCoalescer
from detnewton.formats.reports import RetrainState
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.entry import Entry
from detnewton.storage.log.version_log import VersionLog

_ORIGINS = {RetrainState.REJECTED: VersionOrigin.OVERRIDE, RetrainState.CANDIDATE: VersionOrigin.PROMOTION}
_CACHED_DATE_COUNT = 1000


async def read_trained_entry(log: VersionLog, entry: Entry) -> Entry:
    """Return the round that computed the coefficients of `entry`, which is `entry` itself unless that is a copy."""
    while entry.source_version is not None and (source := await log.read_confirmed_version(entry.source_version)):
        entry = source
    return entry


async def _read_training(log: VersionLog, entry: Entry) -> tuple[Entry, float]:
    """Return `read_trained_entry` and its commit time. If a source is damaged, return its copy and an estimate.

    A copy holds its whole model, so it stays readable.
    """
    while entry.source_version is not None:
        try:
            source = await log.read_confirmed_version(entry.source_version)
        except HistoryUnavailableError:
            return entry, await _estimate_commit_time(log, entry.source_version, entry)
        if source is None:
            break
        entry = source
    return entry, entry.committed_at


async def _estimate_commit_time(log: VersionLog, version: int, copy: Entry) -> float:
    """Return the time of the nearest readable version before `version`, or if there is none, of the first after it."""
    for neighbour_version in itertools.chain(range(version - 1, 0, -1), range(version + 1, copy.version)):
        with suppress(HistoryUnavailableError):
            if neighbour := await log.read_confirmed_version(neighbour_version):
                return neighbour.committed_at
    return copy.committed_at


class TrainingDateCache:
    """The `Last-Modified` values of recently served versions. That of a copy takes a disk read."""

    def __init__(self, log: VersionLog) -> None:
        self._log = log
        self._dates: dict[int, str] = {}
        self._reads = ReadCoalescer(self._load_date, retry_interval=None)

    async def read_date(self, version: int) -> str:
        return self._dates.get(version) or await self._reads.read_shared(version)

    async def _load_date(self, version: int) -> str:
        entry = await self._log.read_confirmed_version(version)
        assert entry is not None
        self._dates[version] = date = formatdate((await _read_training(self._log, entry))[1], usegmt=True)
        if len(self._dates) > _CACHED_DATE_COUNT:
            del self._dates[next(iter(self._dates))]
        return date


async def _read_origin(log: VersionLog, entry: Entry, trained: Entry) -> VersionOrigin:
    """Only the first copy of a withheld model is its override or promotion, and a restore's copies of that one."""
    if not entry.is_operator_choice:
        return VersionOrigin.RETRAIN
    origin = _ORIGINS.get(trained.outcome.state) if trained.outcome else None
    version = entry.copied_version or entry.version
    if origin is not None and await log.read_republished_version(trained.version) == version:
        return origin
    return VersionOrigin.REVERT


async def describe_version(log: VersionLog, entry: Entry) -> VersionOverview:
    model, (trained, trained_at) = entry.decode_model(), await _read_training(log, entry)
    return VersionOverview(
        version=entry.version,
        snapshot=model.snapshot,
        retrain_id=entry.retrain_id,
        is_published=entry.is_published,
        converged=model.converged,
        coverage=model.coverage,
        round_count=model.round_count,
        source_version=entry.source_version,
        committed_at=entry.committed_at,
        is_candidate=entry.is_candidate,
        origin=await _read_origin(log, entry, trained),
        trained_at=trained_at,
        suspended_sites=model.suspended_sites or [],
    )
