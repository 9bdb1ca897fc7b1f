"""The permanent entry of one version. Entries form a hash chain."""

import enum
from typing import Self

import msgspec

from detnewton.formats.codec import compute_digest
from detnewton.formats.reports import Outcome, RetrainState, RoundSummary
from detnewton.model import Model
from detnewton.retrain.instructions import Commit
from detnewton.storage.archive.files import Digest, Document, decode_document


class Channel(enum.StrEnum):
    LATEST = "latest"
    PUBLISHED = "published"


class CheckpointReference(msgspec.Struct, frozen=True, kw_only=True):
    """The state of a retrain after the round that was saved as `version`."""

    version: int
    retrain_id: str
    is_final: bool
    digest: Digest
    reference_digest: Digest | None

    def get_blob_digests(self) -> set[str]:
        return {self.digest} if self.reference_digest is None else {self.digest, self.reference_digest}


class Entry(Document, frozen=True, kw_only=True):
    """A round, or a republished model. The newest entry alone determines both channels and both checkpoints.

    `model` and `summary` stay encoded, so that every replica and every release serves the same bytes.
    """

    version: int
    parent_digest: Digest | None
    committed_at: float
    """Unix time on the leader."""
    retrain_id: str
    published_version: int
    """The newest published version up to and including this one; 0 if there is none."""
    source_version: int | None
    """The version whose model is republished. A republish has no record, summary or outcome."""
    record_digest: Digest | None
    dependency_digests: list[Digest]
    checkpoint: CheckpointReference | None
    """The checkpoint of the newest round up to and including this version."""
    published_checkpoint: CheckpointReference | None
    outcome: Outcome | None
    summary: msgspec.Raw
    model: msgspec.Raw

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
        for checkpoint in (self.checkpoint, self.published_checkpoint):
            if checkpoint is not None:
                digests |= checkpoint.get_blob_digests()
        return digests


class EncodedEntry(msgspec.Struct, frozen=True):
    """An entry with the exact bytes that its digest covers."""

    entry: Entry
    data: bytes
    digest: str

    @classmethod
    def decode_bytes(cls, data: bytes, source: object) -> Self:
        return cls(decode_document(data, Entry, source), data, compute_digest(data))

    @classmethod
    def encode_entry(cls, entry: Entry) -> Self:
        """Encode `entry` and decode the result, so that an entry that no replica could read is never saved."""
        return cls.decode_bytes(msgspec.json.encode(entry), f"the new entry of version {entry.version}")


def build_round_entry(commit: Commit, parent: EncodedEntry | None, committed_at: float) -> EncodedEntry:
    version = commit.model.version
    checkpoint = CheckpointReference(
        version=version,
        retrain_id=commit.summary.retrain_id,
        is_final=commit.outcome is not None,
        digest=commit.checkpoint_digest,
        reference_digest=commit.reference_digest,
    )
    published_version = parent.entry.published_version if parent else 0
    published_checkpoint = parent.entry.published_checkpoint if parent else None
    if commit.outcome is not None and commit.outcome.state is RetrainState.PUBLISHED:
        published_version, published_checkpoint = version, checkpoint
    return EncodedEntry.encode_entry(
        Entry(
            version=version,
            parent_digest=parent.digest if parent else None,
            committed_at=committed_at,
            retrain_id=commit.summary.retrain_id,
            published_version=published_version,
            source_version=None,
            record_digest=commit.record_digest,
            dependency_digests=sorted({commit.record_digest, *commit.dependency_digests}),
            checkpoint=checkpoint,
            published_checkpoint=published_checkpoint,
            outcome=commit.outcome,
            summary=msgspec.Raw(msgspec.json.encode(commit.summary)),
            model=msgspec.Raw(msgspec.json.encode(commit.model)),
        )
    )


def build_republish_entry(
    source: Entry, parent: EncodedEntry, published_checkpoint: CheckpointReference | None, committed_at: float
) -> EncodedEntry:
    version = parent.entry.version + 1
    model = msgspec.structs.replace(source.decode_model(), version=version)
    return EncodedEntry.encode_entry(
        Entry(
            version=version,
            parent_digest=parent.digest,
            committed_at=committed_at,
            retrain_id=source.retrain_id,
            published_version=version,
            source_version=source.version,
            record_digest=None,
            dependency_digests=[],
            checkpoint=parent.entry.checkpoint,
            published_checkpoint=published_checkpoint,
            outcome=None,
            summary=msgspec.Raw(b"null"),
            model=msgspec.Raw(msgspec.json.encode(model)),
        )
    )
