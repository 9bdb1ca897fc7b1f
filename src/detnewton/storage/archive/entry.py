"""The permanent entry of one version. Entries form a hash chain."""

import enum
from typing import Self

import msgspec
from msgspec.structs import replace

from detnewton.formats.codec import compute_digest
from detnewton.formats.reports import Outcome, RetrainState, RoundKind, RoundSummary
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.model import Model
from detnewton.retrain.instructions import Commit
from detnewton.storage.archive.errors import CorruptFileError, UnsupportedFormatError
from detnewton.storage.archive.files import Digest, Document
from detnewton.storage.archive.migration import migrate_version_1_entry

ENTRY_FORMAT_VERSION = 3
"""Version 3 has the keys of version 2, but a reader of that version cannot decode every `outcome` or `model`."""


class Channel(enum.StrEnum):
    LATEST = "latest"
    PUBLISHED = "published"
    HEAD = "head"
    """The newest version, of whichever model or candidate."""


class CheckpointReference(msgspec.Struct, frozen=True, kw_only=True):
    """The state of a retrain after the round that was saved as `version`."""

    version: int
    retrain_id: str
    is_final: bool
    digest: Digest
    reference_digest: Digest | None

    def get_blob_digests(self) -> set[str]:
        return {self.digest} if self.reference_digest is None else {self.digest, self.reference_digest}


class ModelState(msgspec.Struct, frozen=True, kw_only=True):
    """One model's channels and checkpoints. A version is 0 if there is none."""

    latest_version: int = 0
    published_version: int = 0
    checkpoint: CheckpointReference | None = None
    """Of the newest round that is not a candidate's."""
    published_checkpoint: CheckpointReference | None = None
    candidate_checkpoint: CheckpointReference | None = None
    """Of the newest round of a candidate."""

    def get_checkpoint(self, is_candidate: bool) -> CheckpointReference | None:
        return self.candidate_checkpoint if is_candidate else self.checkpoint

    def get_newest_version(self) -> int:
        """Return the model's highest version, including those of its candidates."""
        return max(self.latest_version, self.candidate_checkpoint.version if self.candidate_checkpoint else 0)


class Entry(Document, frozen=True, kw_only=True):
    """A round, or a republished model. The newest entry alone determines every model's channels and checkpoints.

    `model` and `summary` stay encoded, so that every replica and every release serves the same bytes.
    """

    format_version: int = ENTRY_FORMAT_VERSION
    version: int
    parent_digest: Digest | None
    committed_at: float
    """Unix time on the leader."""
    retrain_id: str
    model_name: str
    is_candidate: bool
    """A round of a retrain that does not publish. It moves no channel."""
    is_renewal: bool = False
    """The round after a publication. It moves no channel, and replaces only the published checkpoint."""
    models: dict[str, ModelState]
    """The state of every model, including this version's change."""
    source_version: int | None
    """The version whose model is republished. A republish has no record, summary or outcome."""
    record_digest: Digest | None
    dependency_digests: list[Digest]
    outcome: Outcome | None
    summary: msgspec.Raw
    model: msgspec.Raw

    def get_state(self, model_name: str) -> ModelState:
        return self.models.get(model_name, ModelState())

    @property
    def is_published(self) -> bool:
        return self.get_state(self.model_name).published_version == self.version

    @property
    def checkpoint(self) -> CheckpointReference | None:
        """For a round, the checkpoint that it produced."""
        state = self.get_state(self.model_name)
        return state.published_checkpoint if self.is_renewal else state.get_checkpoint(self.is_candidate)

    @property
    def model_json(self) -> bytes:
        return bytes(self.model)

    @property
    def summary_json(self) -> bytes | None:
        return None if self.record_digest is None else bytes(self.summary)

    def decode_model(self) -> Model:
        return msgspec.json.decode(self.model, type=Model)

    def decode_summary(self) -> RoundSummary | None:
        summary: RoundSummary | None = msgspec.json.decode(self.summary, type=RoundSummary | None)
        return summary

    def get_blob_digests(self) -> set[str]:
        """Return every blob that a replica must hold while it retains this version."""
        digests = set(self.dependency_digests)
        for state in self.models.values():
            for checkpoint in (state.checkpoint, state.published_checkpoint, state.candidate_checkpoint):
                if checkpoint is not None:
                    digests |= checkpoint.get_blob_digests()
        return digests


def _decode_entry(data: bytes, source: object) -> Entry:
    try:
        format_version = msgspec.json.decode(data, type=Document).format_version
        if format_version not in (1, 2, ENTRY_FORMAT_VERSION):
            raise UnsupportedFormatError(
                f"{source} has format version {format_version}; "
                f"this release reads format versions 1 to {ENTRY_FORMAT_VERSION}"
            )
        return msgspec.json.decode(migrate_version_1_entry(data) if format_version == 1 else data, type=Entry)
    except msgspec.DecodeError as error:
        raise CorruptFileError(f"{source} is malformed: {error}") from error


class EncodedEntry(msgspec.Struct, frozen=True):
    """An entry with the exact bytes that its digest covers."""

    entry: Entry
    data: bytes
    digest: str

    @classmethod
    def decode_bytes(cls, data: bytes, source: object) -> Self:
        return cls(_decode_entry(data, source), data, compute_digest(data))

    @classmethod
    def encode_entry(cls, entry: Entry) -> Self:
        """Encode `entry` and decode the result, so that an entry that no replica could read is never saved."""
        return cls.decode_bytes(msgspec.json.encode(entry), f"the new entry of version {entry.version}")


def build_round_entry(
    commit: Commit,
    parent: EncodedEntry | None,
    committed_at: float,
    model_name: str = DEFAULT_MODEL,
    is_candidate: bool = False,
) -> EncodedEntry:
    version, is_renewal = commit.model.version, commit.summary.kind is RoundKind.RENEWAL
    checkpoint = CheckpointReference(
        version=version,
        retrain_id=commit.summary.retrain_id,
        is_final=commit.outcome is not None or is_renewal,
        digest=commit.checkpoint_digest,
        reference_digest=commit.reference_digest,
    )
    models = parent.entry.models if parent else {}
    state = models.get(model_name, ModelState())
    if is_renewal:
        state = replace(state, published_checkpoint=checkpoint)
    elif is_candidate:
        state = replace(state, candidate_checkpoint=checkpoint)
    else:
        state = replace(state, latest_version=version, checkpoint=checkpoint)
        if commit.outcome is not None and commit.outcome.state is RetrainState.PUBLISHED:
            state = replace(state, published_version=version, published_checkpoint=checkpoint)
    return EncodedEntry.encode_entry(
        Entry(
            version=version,
            parent_digest=parent.digest if parent else None,
            committed_at=committed_at,
            retrain_id=commit.summary.retrain_id,
            model_name=model_name,
            is_candidate=is_candidate,
            is_renewal=is_renewal,
            models=models | {model_name: state},
            source_version=None,
            record_digest=commit.record_digest,
            dependency_digests=sorted({commit.record_digest, *commit.dependency_digests}),
            outcome=commit.outcome,
            summary=msgspec.Raw(msgspec.json.encode(commit.summary)),
            model=msgspec.Raw(msgspec.json.encode(commit.model)),
        )
    )


def build_republish_entry(
    source: Entry, parent: EncodedEntry, checkpoint: CheckpointReference | None, committed_at: float
) -> EncodedEntry:
    """`checkpoint` becomes the published checkpoint of the source's model; None keeps the current one."""
    version = parent.entry.version + 1
    state = parent.entry.get_state(source.model_name)
    state = replace(
        state,
        latest_version=version,
        published_version=version,
        published_checkpoint=checkpoint or state.published_checkpoint,
    )
    return EncodedEntry.encode_entry(
        Entry(
            version=version,
            parent_digest=parent.digest,
            committed_at=committed_at,
            retrain_id=source.retrain_id,
            model_name=source.model_name,
            is_candidate=False,
            models=parent.entry.models | {source.model_name: state},
            source_version=source.version,
            record_digest=None,
            dependency_digests=[],
            outcome=None,
            summary=msgspec.Raw(b"null"),
            model=msgspec.Raw(msgspec.json.encode(replace(source.decode_model(), version=version))),
        )
    )
