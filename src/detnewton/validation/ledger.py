"""The verdicts on unfit snapshots, which the coordinator stores for each model, by snapshot name.

Losing one is safe: a snapshot enters a model only after a `Review` has accepted it, so it would be judged again.
"""

import msgspec

from detnewton.errors import DetnewtonError
from detnewton.formats.codec import compute_digest, encode_value
from detnewton.formats.content_digests import WorkerFiles, compute_content_digest
from detnewton.formats.reports import FailedCheck
from detnewton.formats.settings import TrainingSettings
from detnewton.formats.snapshot_manifest import SnapshotManifest

MAX_CAUSE_LENGTH = 300


class ValidationResult(msgspec.Struct, frozen=True, array_like=True):
    key: str
    """`compute_snapshot_key` of the content that was judged."""
    cause: str
    is_replaced: bool = False
    """The next older snapshot takes its position in a window. Otherwise the window is shorter."""
    settings_digest: str = ""
    """If set, it holds only under these settings, since others may select other columns."""

    def __post_init__(self) -> None:
        msgspec.structs.force_setattr(self, "cause", self.cause[:MAX_CAUSE_LENGTH])

    @property
    def is_failure(self) -> bool:
        """The snapshot's own retrain failed on its input. The cause may lie outside of what `key` covers."""
        return self.is_replaced and bool(self.settings_digest)

    def applies_to(self, catalog: SnapshotManifest, settings: TrainingSettings) -> bool:
        is_same_content = self.key == compute_snapshot_key(catalog, settings)
        return is_same_content and self.settings_digest in ("", compute_settings_digest(settings))


class UnfitSnapshotsError(DetnewtonError):
    """The attempt ends, and the window must be selected again without the older snapshots in `verdicts`."""

    def __init__(
        self, verdicts: dict[str, ValidationResult], is_permanent: bool = True, failed_check: FailedCheck | None = None
    ) -> None:
        """Unless `is_permanent`, they only differ from the newest snapshot, which has then failed `failed_check`."""
        super().__init__(f"{len(verdicts)} older snapshots are unfit, of which the first is {min(verdicts)!r}")
        self.verdicts = verdicts
        self.is_permanent = is_permanent
        self.failed_check = failed_check


def compute_snapshot_key(catalog: SnapshotManifest, settings: TrainingSettings) -> str:
    """The key changes with the files' identities. It ignores the manifest, unless nothing else describes the files."""
    content = sorted(catalog.site_digests.items()) or catalog.digest
    roles = settings.label, settings.weight, *([settings.where] if settings.where else [])
    return compute_digest(encode_value((catalog.snapshot, content, *roles)))[:16]


def has_content_key(catalog: SnapshotManifest) -> bool:
    """Return whether `compute_snapshot_key` changes if any shard is rewritten, also on the workers' own disks."""
    if catalog.site_digests:
        return catalog.is_listed
    return not catalog.worker_shards


def compute_content_key(catalog: SnapshotManifest, settings: TrainingSettings, files: WorkerFiles) -> str:
    """Return `compute_snapshot_key`, extended by the files that only workers have listed, if there is any."""
    key, content = compute_snapshot_key(catalog, settings), compute_content_digest([files])
    return f"{key}:{content[:16]}" if content else key


def get_snapshot_key(key: str) -> str:
    """Return the `compute_snapshot_key` that `key` extends."""
    return key.partition(":")[0]


def compute_settings_digest(settings: TrainingSettings) -> str:
    return compute_digest(encode_value(settings))[:16]
