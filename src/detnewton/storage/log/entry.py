"""The permanent entry of one version. Entries form a hash chain."""

import enum
from collections.abc import Callable, Set
from typing import Self

import msgspec
from msgspec.structs import replace

from detnewton.formats.codec import compute_digest
from detnewton.formats.reports import Outcome, RetrainState, RoundKind, RoundSummary
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.model import Model
from detnewton.storage.blobs.files import Digest, Document
from detnewton.storage.errors import CorruptFileError, UnsupportedFormatError
from detnewton.storage.log.migration import migrate_version_1_entry
from detnewton.training.retrain.instructions import Commit

ENTRY_FORMAT_VERSION = 5
"""Version 3 has more values than version 2. Version 4 adds partial entries, placeholders, lost blobs and versions."""
FIRST_FORMAT_WITH_ROOT = 5
"""From this format on, each entry is committed with a root of documents, and can have a baseline or remove a model."""


class Channel(enum.StrEnum):
    LATEST = "latest"
    PUBLISHED = "published"
    HEAD = "head"
    """The newest version, of whichever model or candidate."""


class CheckpointReference(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The state of a retrain after the round that was saved as `version`."""

    version: int
    retrain_id: str
    is_final: bool
    digest: Digest
    reference_digest: Digest | None
    input_digests: list[Digest] = []
    """Unless `is_final`, the other blobs on which the retrain's next round can depend."""
    lost_digests: list[Digest] = []
    """Those of the above that no replica must hold. Only read: a restore writes `IndexState.lost_digests`."""

    def get_blob_digests(self) -> set[str]:
        return {self.digest, *filter(None, [self.reference_digest]), *self.input_digests}.difference(self.lost_digests)

    def mark_lost_blobs(self, digests: Set[str]) -> Self:
        return replace(self, lost_digests=sorted({*self.lost_digests, *(digests & self.get_blob_digests())}))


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

    def mark_lost_blobs(self, digests: Set[str]) -> Self:
        return replace(
            self,
            checkpoint=self.checkpoint and self.checkpoint.mark_lost_blobs(digests),
            published_checkpoint=self.published_checkpoint and self.published_checkpoint.mark_lost_blobs(digests),
            candidate_checkpoint=self.candidate_checkpoint and self.candidate_checkpoint.mark_lost_blobs(digests),
        )

    def get_newest_version(self) -> int:
        """Return the model's highest version, including those of its candidates."""
        return max(self.latest_version, self.candidate_checkpoint.version if self.candidate_checkpoint else 0)


class Entry(Document, frozen=True, kw_only=True):
    """A round, a republished model, or a placeholder for a version number that a restore skips.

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
    """The round after a publication, or a placeholder. It moves no channel, and is not listed."""
    is_lost: bool = False
    """A placeholder for an entry that was damaged on the disk from which a backup was taken."""
    is_removal: bool = False
    """A placeholder after which its model has no channels or checkpoints."""
    is_partial: bool = False
    """`models` lacks the other models, whose states are those of the parent. See `resolve_entry`."""
    models: dict[str, ModelState]
    """The channels and checkpoints of each model, including this version's change."""
    source_version: int | None
    """The version whose model is republished. A republish has no record or summary. See `salvage` for its outcome."""
    is_restored: bool = False
    """A restore's copy of a model that its retrain had published."""
    copied_version: int | None = None
    """For any copy by a restore, the version that had published the model before the first restore."""
    record_digest: Digest | None
    dependency_digests: list[Digest]
    outcome: Outcome | None
    summary: msgspec.Raw
    model: msgspec.Raw
    baseline: bytes | None = None
    """The release gate's inputs while this converged model is in service. A republish copies it."""
    is_checkpoint: bool = False
    """A round of an id model before the last. It moves no channel, and `model`, which lacks the ids, is not served."""
    coefficient_digest: Digest | None = None
    """Of an id model's coefficient file. Unlike a record, it is kept until an entry prunes it."""
    vector_digests: tuple[Digest, ...] = ()
    """The long vectors that replay this id round, or resume from it. No replica must keep or repair them."""
    pruned_digests: tuple[Digest, ...] = ()
    """In a placeholder: the coefficient files that an operator has removed."""

    def get_state(self, model_name: str) -> ModelState:
        return self.models[model_name] if self.is_partial else self.models.get(model_name, ModelState())

    @property
    def is_published(self) -> bool:
        return self.get_state(self.model_name).published_version == self.version

    @property
    def is_placeholder(self) -> bool:
        """It only takes a number, which may have named another model before a restore, so it is never served."""
        return self.is_renewal and self.record_digest is None

    @property
    def is_operator_choice(self) -> bool:
        """A revert, an override or a promotion, or a restore's copy of one."""
        return self.source_version is not None and not self.is_restored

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

    def update_coefficient_versions(self, versions: dict[str, int]) -> dict[str, int]:
        """Return `IndexState.coefficient_versions` after this entry. `versions` are those before it."""
        if self.coefficient_digest:
            return versions | {self.coefficient_digest: self.version}
        if pruned_digests := set(self.pruned_digests):
            return {digest: version for digest, version in versions.items() if digest not in pruned_digests}
        return versions

    def get_blob_digests(self) -> set[str]:
        """Return the blobs that a replica must hold while it retains this version: all, unless it `is_partial`."""
        digests = set(self.dependency_digests)
        for state in self.models.values():
            for checkpoint in (state.checkpoint, state.published_checkpoint, state.candidate_checkpoint):
                if checkpoint is not None:
                    digests |= checkpoint.get_blob_digests()
        return digests


def _decode_entry(data: bytes, source: object) -> Entry:
    try:
        format_version = msgspec.json.decode(data, type=Document).format_version
        if format_version not in range(1, ENTRY_FORMAT_VERSION + 1):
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

    def merge_parent(self, parent: Entry) -> Self:
        """Add the states that a partial entry takes from `parent`. `data` and `digest` remain the stored ones."""
        if not self.entry.is_partial:
            return self
        models = parent.models | self.entry.models
        return replace(self, entry=replace(self.entry, models=models, is_partial=parent.is_partial))


def resolve_entry(encoded: EncodedEntry, read_entry: Callable[[int], EncodedEntry]) -> EncodedEntry:
    """Return `encoded` with the state of every model."""
    version = encoded.entry.version
    while encoded.entry.is_partial:
        version -= 1
        encoded = encoded.merge_parent(read_entry(version).entry)
    return encoded


def _encode_child(entry: Entry, parent: EncodedEntry | None) -> EncodedEntry:
    """Return `entry`, which has every model's state, as a resolved child of the resolved `parent`.

    With N models, only every Nth entry stores all states, so that the mean size of an entry does not depend on N.
    """
    if parent is None or entry.model_name not in entry.models or entry.version % len(entry.models) == 0:
        return EncodedEntry.encode_entry(entry)
    partial = replace(entry, is_partial=True, models={entry.model_name: entry.get_state(entry.model_name)})
    return EncodedEntry.encode_entry(partial).merge_parent(parent.entry)


def build_round_entry(
    commit: Commit,
    parent: EncodedEntry | None,
    committed_at: float,
    model_name: str = DEFAULT_MODEL,
    is_candidate: bool = False,
) -> EncodedEntry:
    version, is_renewal = commit.model.version, commit.summary.kind is RoundKind.RENEWAL
    is_final = commit.outcome is not None or is_renewal
    named_digests = {commit.record_digest, commit.checkpoint_digest, commit.reference_digest}
    checkpoint = CheckpointReference(
        version=version,
        retrain_id=commit.summary.retrain_id,
        is_final=is_final,
        digest=commit.checkpoint_digest,
        reference_digest=commit.reference_digest,
        input_digests=[] if is_final else sorted(set(commit.dependency_digests) - named_digests),
    )
    models = parent.entry.models if parent else {}
    state = models.get(model_name, ModelState())
    if is_renewal:
        state = replace(state, published_checkpoint=checkpoint)
    elif is_candidate:
        state = replace(state, candidate_checkpoint=checkpoint)
    elif commit.is_checkpoint:
        state = replace(state, checkpoint=checkpoint)
    else:
        state = replace(state, latest_version=version, checkpoint=checkpoint)
        if commit.outcome is not None and commit.outcome.state is RetrainState.PUBLISHED:
            state = replace(state, published_version=version, published_checkpoint=checkpoint)
    return _encode_child(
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
            baseline=commit.baseline,
            is_checkpoint=commit.is_checkpoint,
            vector_digests=commit.vector_digests,
            coefficient_digest=commit.coefficient_digest,
        ),
        parent,
    )


def build_republish_entry(
    source: Entry,
    parent: EncodedEntry,
    checkpoint: CheckpointReference | None,
    committed_at: float,
    is_restored: bool = False,
    copied_version: int | None = None,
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
    return _encode_child(
        Entry(
            version=version,
            parent_digest=parent.digest,
            committed_at=committed_at,
            retrain_id=source.retrain_id,
            model_name=source.model_name,
            is_candidate=False,
            models=parent.entry.models | {source.model_name: state},
            source_version=source.version,
            is_restored=is_restored,
            copied_version=copied_version,
            record_digest=None,
            dependency_digests=[],
            outcome=None,
            summary=msgspec.Raw(b"null"),
            model=msgspec.Raw(msgspec.json.encode(replace(source.decode_model(), version=version))),
            baseline=source.baseline,
            coefficient_digest=source.coefficient_digest,
        ),
        parent,
    )


def build_empty_entry(template: Entry, parent: EncodedEntry | None) -> Entry:
    """Take the next version number and change no state. The model is that of `template`, and cannot be published."""
    version = parent.entry.version + 1 if parent else 1
    return replace(
        template,
        format_version=ENTRY_FORMAT_VERSION,
        version=version,
        parent_digest=parent.digest if parent else None,
        is_candidate=False,
        is_renewal=True,
        is_lost=False,
        is_removal=False,
        is_partial=False,
        models=parent.entry.models if parent else {},
        source_version=None,
        record_digest=None,
        dependency_digests=[],
        outcome=None,
        summary=msgspec.Raw(b"null"),
        model=msgspec.Raw(msgspec.json.encode(replace(template.decode_model(), version=version, converged=False))),
        baseline=None,
        is_checkpoint=False,
        coefficient_digest=None,
        vector_digests=(),
        pruned_digests=(),
    )


def build_placeholder_entry(parent: EncodedEntry) -> EncodedEntry:
    return _encode_child(build_empty_entry(parent.entry, parent), parent)


def build_pruning_entry(digests: Set[str], parent: EncodedEntry, committed_at: float) -> EncodedEntry:
    entry = build_empty_entry(parent.entry, parent)
    return _encode_child(replace(entry, committed_at=committed_at, pruned_digests=tuple(sorted(digests))), parent)


def build_removal_entry(model_name: str, parent: EncodedEntry, committed_at: float) -> EncodedEntry:
    models = {name: state for name, state in parent.entry.models.items() if name != model_name}
    entry = build_empty_entry(parent.entry, parent)
    return _encode_child(
        replace(entry, committed_at=committed_at, model_name=model_name, is_removal=True, models=models), parent
    )
