"""What the version log says about a model's publications and sampling rates. It outlasts every other record."""

import logging
from contextlib import suppress
from typing import NamedTuple

import msgspec

from detnewton.control.state import Sampling
from detnewton.formats.codec import decode_value
from detnewton.formats.reports import RetrainState
from detnewton.model import Model
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.entry import FIRST_FORMAT_WITH_ROOT, Channel, Entry
from detnewton.storage.log.version_log import VersionLog

logger = logging.getLogger(__name__)

MAX_PUBLICATION_COUNT = 10_000
"""The models share it equally. It bounds the duration of the import, as each takes about 1 ms."""
_FIRST_FORMAT_WITH_RATE = 3
"""An earlier model has `negative_sampling_rate` 1, whatever its request stated."""


class LoggedPublication(NamedTuple):
    version: int
    retrain_id: str
    snapshot: str
    trained_at: float
    coverage: float
    chosen_version: int | None
    """See `Publication.chosen_version`."""
    sampling: Sampling | None


class PublicationHistory(NamedTuple):
    publications: list[LoggedPublication]
    """Oldest first. The last is in service, and the remaining fields describe it."""
    is_damaged: bool
    """An unreadable entry precedes `publications`."""
    label: str | None
    baseline_samplings: dict[str, Sampling]
    window_samplings: dict[str, Sampling]


class _CheckpointSettings(msgspec.Struct, frozen=True):
    negative_sampling_rate: float = 1.0
    label: str | None = None
    weight: str | None = None
    offset: str | None = None


class _CheckpointNode(msgspec.Struct, frozen=True):
    """Any map on the paths `settings` (format version 1), `optimizer.settings` and `review.baseline.sampling_rates`."""

    settings: _CheckpointSettings | None = None
    optimizer: "_CheckpointNode | None" = None
    review: "_CheckpointNode | None" = None
    baseline: "_CheckpointNode | None" = None
    sampling_rates: dict[str, float] = {}


def get_stated_sampling(model: Model, format_version: int) -> Sampling | None:
    """`format_version` is that of the entry of the round that computed `model`."""
    if format_version < _FIRST_FORMAT_WITH_RATE:
        return None
    return Sampling(model.negative_sampling_rate, (model.label, model.weight_column, model.offset_column))


async def read_history(log: VersionLog, model_name: str) -> PublicationHistory:
    if (served := log.get_channel(Channel.PUBLISHED, model_name)) is None:
        return PublicationHistory([], False, await _read_unpublished_label(log, model_name), {}, {})
    publications, is_damaged = [await _describe_publication(log, served)], False
    max_count = MAX_PUBLICATION_COUNT // len((log.get_channel(Channel.HEAD) or served).models)
    try:
        while len(publications) < max_count and (
            entry := await log.read_previous_publication(publications[-1].version, model_name)
        ):
            publications.append(await _describe_publication(log, entry))
    except HistoryUnavailableError as error:
        logger.warning("the earlier publications of model %r are not imported: %s", model_name, error)
        is_damaged = True

    model, checkpoint = served.decode_model(), await _read_checkpoint(log, served)
    sampling = Sampling(model.negative_sampling_rate, (model.label, model.weight_column, model.offset_column))
    reference = served.get_state(model_name).published_checkpoint
    # After a revert to a version whose checkpoint has expired, the published checkpoint is another retrain's.
    is_own_checkpoint = reference is not None and reference.retrain_id == served.retrain_id
    if is_own_checkpoint and (settings := (checkpoint.optimizer or checkpoint).settings):
        sampling = Sampling(settings.negative_sampling_rate, (settings.label, settings.weight, settings.offset))
    rates = checkpoint.review.baseline.sampling_rates if checkpoint.review and checkpoint.review.baseline else {}
    return PublicationHistory(
        publications[::-1],
        is_damaged,
        label=sampling.columns[0],
        baseline_samplings={name: Sampling(rate, sampling.columns) for name, rate in rates.items()},
        window_samplings=dict.fromkeys([*model.older_snapshots, model.snapshot], sampling),
    )


async def read_logged_labels(log: VersionLog) -> set[str | None]:
    """Return the label of each readable version that was saved with a control state, deleted models included."""
    head, labels = log.get_channel(Channel.HEAD), set[str | None]()
    for version in range(head.version if head else 0, 0, -1):
        with suppress(HistoryUnavailableError):
            if entry := await log.read_confirmed_version(version):
                if entry.format_version < FIRST_FORMAT_WITH_ROOT:
                    break
                labels.add(entry.decode_model().label)
    return labels


async def _read_unpublished_label(log: VersionLog, model_name: str) -> str | None:
    """Return the label of the model's newest round, which the other models must not take for a feature."""
    with suppress(HistoryUnavailableError):
        head = log.get_channel(Channel.HEAD)
        entry = await log.read_version(head.get_state(model_name).get_newest_version()) if head else None
        if entry and not (entry.outcome and entry.outcome.state is RetrainState.FAILED):
            return entry.decode_model().label
    return None


async def _describe_publication(log: VersionLog, entry: Entry) -> LoggedPublication:
    model, source = entry.decode_model(), entry
    if entry.source_version is not None:
        with suppress(HistoryUnavailableError):
            source = await log.read_version(entry.source_version) or entry
    return LoggedPublication(
        version=entry.version,
        retrain_id=entry.retrain_id,
        snapshot=model.snapshot,
        trained_at=source.committed_at,
        coverage=model.coverage,
        chosen_version=entry.source_version if entry.is_operator_choice else None,
        sampling=get_stated_sampling(model, source.format_version),
    )


async def _read_checkpoint(log: VersionLog, entry: Entry) -> _CheckpointNode:
    """Return an empty node if the published checkpoint is lost or malformed."""
    reference = entry.get_state(entry.model_name).published_checkpoint
    if reference and (blobs := await log.read_blobs([reference.digest])):
        with suppress(msgspec.DecodeError):
            return decode_value(blobs[reference.digest], _CheckpointNode)
    return _CheckpointNode()
