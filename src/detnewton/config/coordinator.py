"""The `[[coordinators]]`, `[snapshots]`, `[schedule]`, `[models.NAME]` and `[logging]` sections."""

import math
from pathlib import Path
from typing import Annotated, Any, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta

from detnewton.errors import InputError
from detnewton.formats.snapshot_pattern import format_snapshot_name, get_time_scale, validate_pattern
from detnewton.readers.names import validate_name

MAX_MARKER_BYTES = 255
"""The longest file name on common file systems."""


class CoordinatorConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One replica."""

    name: Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,62}\Z")]
    url: str
    """Where clients, workers and the other replicas reach it: `http(s)://HOST:PORT`."""
    data_directory: Path
    listen_host: str | None = None
    """The address to bind; the host of `url` by default."""
    etcd_peer_url: str | None = None
    """`https://HOST:PORT` at which the other replicas reach its etcd member. Not needed with one replica."""
    etcd_listen_url: str | None = None
    """`https://IP:PORT` that the member binds, if it differs from `etcd_peer_url`."""

    def __post_init__(self) -> None:
        parts = urlsplit(self.url)
        if parts.scheme not in ("http", "https") or not parts.port or self.url != f"{parts.scheme}://{parts.netloc}":
            raise ValueError(f"url must have the form http://HOST:PORT or https://HOST:PORT, got {self.url!r}")

    def get_listen_address(self) -> tuple[str, int]:
        parts = urlsplit(self.url)
        return self.listen_host or str(parts.hostname), parts.port or 0


class ReplicaMove(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One change of a replica's address. The configuration with more of them has its newer address."""

    name: str
    former_url: str


class SnapshotSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """How the coordinators find a snapshot's shards, which are the denominator of its coverage."""

    root: str | None = None
    """Directory or object store URI that holds one directory per snapshot, if the coordinators can read it.
    It is also the workers' default data directory."""
    site_roots: dict[str, str] = {}
    """Replaces `root` by one root for each site. A site's shard names then start with `SITE/`."""
    site_partition: str | None = None
    """A partition key. A site reads only the files whose path has a directory `KEY=SITE`."""
    site_readers: dict[str, tuple[str, ...]] = {}
    """By site: the other sites whose workers may read its files in the root, after their own."""
    shards: tuple[str, ...] = ()
    """The shards that every snapshot must have. One whose files are late still counts in the denominator."""
    max_shard_rows: Annotated[int, Meta(ge=1)] | None = None
    """Upper bound on a shard's row count, used while neither a manifest nor its files give the exact count."""
    max_shard_weight: Annotated[float, Meta(gt=0)] | None = None
    """The same bound for the sum of a shard's sample weights; `max_shard_rows` for unweighted data."""
    require_marker: bool = True
    """Without `shards` or a manifest, take the files present for the whole snapshot only once it has a marker.
    If false, it suffices that they include every shard of the preceding snapshots."""
    completion: Literal["marker", "parent-marker", "job-commit"] = "marker"
    """What else stands for a snapshot's own marker. "parent-marker": one in a directory above it, up to the root, that
    is as new as its files. "job-commit": it has files, and no staging directory holds more. Both are unsafe unless one
    job writes the whole snapshot. See journal/decisions/partitions-without-markers.md"""
    trust_first_snapshot: bool = False
    """Without `require_marker`, take a snapshot that has no predecessor as complete. `cluster up` sets this, so that
    plain files need no marker. A deployment would train on a half-written one. See
    journal/decisions/shard-registrations.md
    """
    trust_unverified_copies: bool = False
    """Must be false. `init` of release 0.5.1 wrote this key, so it is still accepted."""
    trust_listing: bool = False
    """The files present are the whole snapshot, whatever markers and manifests say. `train` sets this."""
    independent_windows: bool = False
    """Judge each window by its own snapshots, without earlier verdicts or the model in service. `train` sets this, so
    that its model does not depend on earlier runs. A cluster would miss lasting faults. See
    journal/decisions/train-windows.md
    """

    def __post_init__(self) -> None:
        if self.trust_unverified_copies:
            raise ValueError(
                "trust_unverified_copies = true is no longer supported: remove it, run `detnewton manifest --write` "
                "for each snapshot, and put that _manifest.json and _SUCCESS in snapshots.root"
            )
        if self.site_roots and (self.root is not None or self.site_partition is not None):
            raise ValueError("site_roots cannot be combined with root or site_partition")
        if self.site_readers and not (self.site_roots or self.site_partition):
            raise ValueError("site_readers needs site_roots or site_partition; without them, any site reads any file")
        sites = set(self.site_readers).union(*self.site_readers.values())
        if self.site_roots and (unknown_sites := sorted(sites - self.site_roots.keys())):
            raise ValueError(f"site_readers names the sites {unknown_sites}, which site_roots lacks")

    @property
    def has_root(self) -> bool:
        return self.root is not None or bool(self.site_roots)

    def validate_schedule(self, schedule: "ScheduleSettings") -> None:
        """Raise `ValueError` if `schedule` could never find a snapshot."""
        if (byte_count := len(schedule.marker.encode())) > MAX_MARKER_BYTES:
            raise ValueError(f"marker must have at most {MAX_MARKER_BYTES} bytes, got {byte_count}")
        if schedule.enabled and schedule.marker and not self.has_root:
            raise ValueError(
                f"the schedule looks for the marker {schedule.marker!r}, which needs snapshots.root; "
                'set that, or set schedule.snapshot_pattern and schedule.marker = ""'
            )

    def find_missing_bound(self, weight_column: str | None) -> str | None:
        """Return the key that must still be set before a shard of unknown size can be counted."""
        if self.max_shard_rows is None:
            return "max_shard_rows"
        return "max_shard_weight" if weight_column is not None and self.max_shard_weight is None else None


class ScheduleSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A retrain is due at every Unix time that equals `offset_seconds` modulo `interval_seconds`."""

    enabled: bool = False
    interval_seconds: Annotated[float, Meta(ge=0.01)] = 3600.0
    offset_seconds: Annotated[float, Meta(ge=0)] = 0.0
    snapshot_pattern: Annotated[str, Meta(min_length=1, max_length=200)] | None = None
    """The format of the snapshot's name. Without it, or with a counter, the newest snapshot with a marker is taken."""
    snapshot_lag_seconds: Annotated[float, Meta(ge=0)] = 0.0
    """Subtracted from the due time before `snapshot_pattern` is applied."""
    marker: str = "_SUCCESS"
    """The file that marks a snapshot as complete. With `snapshot_pattern`, an empty value requires none."""
    preload_seconds: Annotated[float, Meta(ge=0)] = 300.0
    """Workers load the next snapshot if it is complete this long or less before it is due."""

    def __post_init__(self) -> None:
        for name in ("interval_seconds", "offset_seconds", "snapshot_lag_seconds", "preload_seconds"):
            if not math.isfinite(getattr(self, name)) or getattr(self, name) > 1e9:
                raise ValueError(f"{name} must be at most 1e9, got {getattr(self, name)}")
        if self.snapshot_pattern is not None:
            try:
                validate_pattern(self.snapshot_pattern)
                validate_name("snapshot", format_snapshot_name(self.snapshot_pattern, 0) or self.snapshot_pattern)
            except InputError as error:
                raise ValueError(f"invalid snapshot_pattern: {error}") from error
        if not self.marker and (self.snapshot_pattern is None or get_time_scale(self.snapshot_pattern)):
            raise ValueError("marker must not be empty unless snapshot_pattern is set and has no counter")
        if "/" in self.marker:
            raise ValueError(f"marker must be a file name, got {self.marker!r}")


MAX_PRIORITY = 1000
Priority = Annotated[int, Meta(ge=-MAX_PRIORITY, le=MAX_PRIORITY)]


class ModelConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A named model."""

    training: dict[str, Any] = {}
    """The keys of `[training]` whose values differ for this model."""
    schedule: ScheduleSettings = ScheduleSettings()
    priority: Priority = 0


class LoggingSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    level: Literal["debug", "info", "warning", "error"] = "info"
    format: Literal["json", "text"] = "json"
