"""Every publication of a model, from the version log, which outlasts the queue's records."""

from collections.abc import AsyncIterator
from dataclasses import dataclass

from detnewton.nodes.coordinator.records import Sampling
from detnewton.storage.archive.entry import Channel, Entry
from detnewton.storage.archive.log import VersionLog


@dataclass(frozen=True, slots=True, kw_only=True)
class Publication:
    version: int
    snapshot: str
    is_copy: bool
    """It republishes an earlier version."""
    content_digest: str
    """Empty in a copy, and before format version 4."""
    sampling: Sampling | None
    """None if the model may be of release 0.2.0 or earlier, which has the rate 1 whatever its request stated."""

    @classmethod
    def from_entry(cls, entry: Entry) -> "Publication":
        request = entry.outcome.request if entry.outcome else None
        model = entry.decode_model()
        sampling = Sampling(model.negative_sampling_rate, (model.label, model.weight_column, model.offset_column))
        return cls(
            version=entry.version,
            snapshot=model.snapshot,
            is_copy=entry.source_version is not None,
            content_digest=request.content_digest if request else "",
            sampling=sampling if request or sampling.rate != 1 else None,
        )


class PublicationCache:
    """Entries are immutable, so each is read once."""

    def __init__(self, log: VersionLog) -> None:
        self._log = log
        self._predecessors: dict[int, Publication | None] = {}
        """By the version of a publication: the previous one of its model."""

    async def iterate_publications(self, model_name: str) -> AsyncIterator[Publication]:
        """Yield them newest first, from the last confirmed head. An unreadable one raises `HistoryUnavailableError`."""
        entry = self._log.get_channel(Channel.PUBLISHED, model_name)
        publication = Publication.from_entry(entry) if entry else None
        while publication is not None:
            yield publication
            if publication.version not in self._predecessors:
                entry = await self._log.read_previous_publication(publication.version, model_name)
                self._predecessors[publication.version] = Publication.from_entry(entry) if entry else None
            publication = self._predecessors[publication.version]
