"""What one snapshot consists of, and the evidence that this is all of it. Every function blocks."""

import hashlib
import math
import re
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import islice

import xxhash
from msgspec.structs import replace

from detnewton.config.coordinator import SnapshotSettings
from detnewton.datasets.completion import describe_numbered_files
from detnewton.datasets.listing import (
    DataLocation,
    compute_change_digest,
    compute_site_digests,
    describe_staging,
    find_staging_path,
    has_marker,
    list_snapshot_files,
)
from detnewton.datasets.manifest import (
    MANIFEST_FILE_NAME,
    DecodedManifest,
    ManifestFile,
    StoredManifestEntry,
    read_manifest_file,
)
from detnewton.datasets.markers import has_withdrawn_marker, identify_markers
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.codec import encode_array, encode_array_header, encode_value
from detnewton.formats.settings import DataSettings, ManifestEntry, TrainingSettings
from detnewton.formats.snapshot_manifest import ManifestShards, MarkerIdentities, ShardSource, SnapshotManifest
from detnewton.formats.snapshot_pattern import parse_logical_time
from detnewton.formats.splits import FileEntry, SplitSize
from detnewton.nodes.coordinator.inputs.manifest_columns import ManifestColumns, build_columns, select_stated_shards
from detnewton.nodes.coordinator.inputs.series import iterate_snapshots, list_unordered_snapshots
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.names import SUCCESS_MARKER

COMPARED_SNAPSHOT_COUNT = 24
"""Without `require_marker`, a snapshot is compared with at most this many predecessors, back to a marked one."""
_COMPLETION_ADVICE = '. If one job writes each snapshot, set snapshots.completion to "parent-marker" or "job-commit"'
_PENDING_CAUSES = {
    "parent-marker": "no data file, more of them in a staging directory, or no marker in a directory above it that "
    "is as new as its files",
    "job-commit": "no data file, more of them in a staging directory in it or above it, or a _temporary directory "
    "above it without any file, whose job may still write this snapshot",
}
_NO_MANIFEST = DecodedManifest([], {})
_SPARK_FILE_NAME = re.compile(r"part-\d+-[0-9a-f-]{36}")


class IncompleteSnapshotError(DataUnavailableError):
    """Nothing shows that the snapshot's files are all of it."""


class FirstSnapshotAbsentError(IncompleteSnapshotError):
    """The snapshot has no file yet and no predecessor, so only a marker can show when it is complete."""


@dataclass(frozen=True)
class _FileListing:
    entries: Sequence[FileEntry] = ()
    identities: bytes = encode_array([])
    """The encoded path, size and version of each file."""
    start_time_ns: float = math.inf
    """The earliest modification time."""
    suspended_shards: frozenset[str] | None = None
    """Those of which `entries` omits a file of a suspended site. None if no site is."""

    @cached_property
    def change_digests(self) -> dict[str, str]:
        return compute_site_digests(self.entries, compute_change_digest)


def compute_snapshots_digest(identities: Sequence[bytes]) -> str:
    """Return the digest of the MessagePack array of `identities`, without copying them."""
    digest = hashlib.sha256(encode_array_header(len(identities)))
    for identity in identities:
        digest.update(identity)
    return digest.hexdigest()[:32]


def apply_label_marker(config: SnapshotSettings, settings: TrainingSettings) -> SnapshotSettings:
    """Return `config` for a model of `settings`. No commit shows that labels are final, so only that file does."""
    if not settings.label_marker:
        return config
    if not config.has_root:
        raise InputError(
            f"label_marker={settings.label_marker!r} needs snapshots.root or snapshots.site_roots, in which to find "
            "that file; without either, omit label_marker and submit the retrain once its labels are final"
        )
    return replace(config, completion="marker")


def create_location(
    config: SnapshotSettings, markers: frozenset[str] = frozenset(), suspended_sites: tuple[str, ...] = ()
) -> DataLocation:
    site_roots = {site: root for site, root in config.site_roots.items() if site not in suspended_sites}
    return DataLocation(config.root, site_roots, config.site_partition, markers, suspended_sites, config.completion)


class SnapshotInspector:
    """Lists each snapshot at most once, so use a new instance for each window."""

    def __init__(
        self,
        config: SnapshotSettings,
        settings: DataSettings,
        marker: str,
        known: Mapping[str, SnapshotManifest],
        other_markers: frozenset[str] = frozenset(),
        pattern: str = "",
        suspended_sites: tuple[str, ...] = (),
        on_marker: Callable[[str], None] = lambda name: None,
    ) -> None:
        """A snapshot must have the file `marker`, unless that is empty.

        A `known` snapshot is not built again if it is unchanged.
        `on_marker` receives the name of each marked snapshot, before it is listed.
        """
        self.location = create_location(config, (other_markers | {marker}) - {""}, suspended_sites)
        self._config = replace(
            config, shards=tuple(name for name in config.shards if not self.location.is_suspended(f"{name}/"))
        )
        self._settings = settings
        self._marker = marker
        self._listings: dict[str, _FileListing] = {}
        self._known = known
        self._pattern = pattern
        self._on_marker = on_marker

    def inspect_snapshot(
        self,
        name: str,
        sent_manifest: Sequence[ManifestEntry] = (),
        *,
        requires_listing: bool = False,
        is_newest: bool = True,
    ) -> SnapshotManifest:
        """Raise `IncompleteSnapshotError` unless the snapshot is evidently complete."""
        config = self._config
        if not config.has_root:
            if not (sent_manifest or config.shards):
                raise IncompleteSnapshotError(
                    "the snapshot's shards are unknown: send a manifest with the request, "
                    "or configure snapshots.root or snapshots.shards"
                )
            columns = self._build_columns([], sent_manifest, not sent_manifest)
            return _seal_snapshot(name, _FileListing(), columns, _NO_MANIFEST, sent_manifest)
        # The marker is read first: files that were listed before it appeared may be incomplete.
        identities = self._identify_markers(name)
        is_marked = self.has_marker(name)
        if self._marker and not is_marked:
            raise IncompleteSnapshotError(f"snapshot {name!r} has no {self._marker} file yet")
        if is_marked:
            self._on_marker(name)
        manifest_files = {} if sent_manifest else self._read_manifest_files(name)
        # A site's manifest says nothing about another site's shards.
        has_whole_manifest = sent_manifest or len(manifest_files) == len(self.location.get_snapshot_uris(name))
        try:
            files = self._list_files(name)
        except DataUnavailableError as error:
            # With a manifest, the coordinators need no access to the files. Any other failure may hide some.
            is_denied = has_whole_manifest and not requires_listing and isinstance(error.__cause__, PermissionError)
            has_directory = is_marked or (has_whole_manifest and manifest_files)
            if not (is_denied or (isinstance(error.__cause__, FileNotFoundError) and not has_directory)):
                raise
            files = _FileListing()
        if has_withdrawn_marker(self.location, name, identities):
            raise IncompleteSnapshotError(
                f"the marker or the manifest of snapshot {name!r} changed while it was listed"
            )
        input_digest = _compute_input_digest(sent_manifest, manifest_files, files)
        known = self._known.get(name)
        if known and (known.input_digest, known.is_marked) == (input_digest, is_marked):
            return known if known.marker_identities == identities else replace(known, marker_identities=identities)
        stored = _decode_manifests(manifest_files, None if config.trust_listing else self._settings)
        entries, manifest = files.entries, sent_manifest or stored.entries
        if is_marked and not (entries or manifest or config.shards):
            raise InputError(f"snapshot {name!r} has no .parquet, .arrow or .csv file, nor a directory of them")
        if not is_marked:
            entries = self._select_complete_files(
                name, files, manifest if has_whole_manifest else (), bool(sent_manifest), is_newest
            )
        columns = self._build_columns(
            entries, manifest, not sent_manifest, files.suspended_shards if is_marked else None
        )
        if config.trust_listing:
            _check_listed_shards(name, columns.shards)
        stated_time = self._find_stated_time(name, manifest_files, stored.entries, columns)
        columns = self._omit_other_weights(columns, manifest_files)
        sealed = _seal_snapshot(name, files, columns, stored, sent_manifest, stated_time)
        return replace(sealed, is_marked=is_marked, marker_identities=identities, input_digest=input_digest)

    def list_snapshot(self, name: str) -> SnapshotManifest:
        """Take the files present for the whole snapshot. Raise `InputError` if it evidently has others."""
        files = self._list_files(name)
        is_directory = all(entry.path for entry in files.entries)
        staging_path = find_staging_path(self.location, name, files.entries)
        if staging_path and not self.has_marker(name):
            raise InputError(describe_staging(name, staging_path))
        manifest_files = self._read_manifest_files(name) if is_directory else {}
        stored = _decode_manifests(manifest_files, None)
        cause = None if stored.entries else describe_numbered_files(name, (entry.path for entry in files.entries))
        if cause and not self.has_marker(name):
            raise InputError(cause)
        columns = self._build_columns(files.entries, stored.entries)
        _check_listed_shards(name, columns.shards)
        stated_time = self._find_stated_time(name, manifest_files, stored.entries, columns)
        return _seal_snapshot(name, files, self._omit_other_weights(columns, manifest_files), stored, (), stated_time)

    def has_marker(self, name: str) -> bool:
        return has_marker(self.location, name, self._marker or SUCCESS_MARKER)

    def has_same_markers(self, snapshot: SnapshotManifest) -> bool:
        """Return whether its marker and its stored manifests are those with which it was sealed."""
        return self._identify_markers(snapshot.snapshot) == snapshot.marker_identities

    def _identify_markers(self, name: str) -> MarkerIdentities:
        return identify_markers(self.location, name, self._marker or SUCCESS_MARKER)

    def _find_stated_time(
        self,
        name: str,
        manifest_files: Mapping[str, ManifestFile],
        manifest: Sequence[ManifestEntry],
        columns: ManifestColumns,
    ) -> int | None:
        """Return `SnapshotManifest.stated_time`. Raise `IncompleteSnapshotError` unless it applies to every file."""
        if not manifest_files or parse_logical_time(self._pattern, name) is not None:
            return None
        times = {
            prefix.removesuffix("/"): manifest_files[prefix].decode_time() if prefix in manifest_files else None
            for prefix in self.location.get_snapshot_uris(name)
        }
        if len(set(times.values())) > 1:
            raise IncompleteSnapshotError(f"the manifests of snapshot {name!r} state different times: {times}")
        if (time := next(iter(times.values()))) is not None:
            _check_described_files(name, manifest, columns)
        return time

    def _omit_other_weights(self, columns: ManifestColumns, files: Mapping[str, ManifestFile]) -> ManifestColumns:
        """Only `trust_listing` accepts a manifest with the weight sums of another column."""
        if self._config.trust_listing and any(file.has_other_weight(self._settings) for file in files.values()):
            return columns._replace(shards=replace(columns.shards, weight_sums=[None] * len(columns.shards.names)))
        return columns

    def _list_files(self, name: str) -> _FileListing:
        if name not in self._listings:
            files = list_snapshot_files(self.location, name)
            suspended_shards = None
            if sites := self.location.suspended_sites:
                suspended_shards = frozenset(entry.shard for entry in files if entry.site in sites)
                files = {entry: file for entry, file in files.items() if entry.site not in sites}
            is_local = all(file.is_local for file in files.values())
            identities = encode_array(
                (entry.path, entry.byte_count, file.modification_time_ns if is_local else entry.version)
                for entry, file in files.items()
            )
            start_time_ns = min((file.modification_time_ns or 0 for file in files.values()), default=math.inf)
            self._listings[name] = _FileListing(list(files), identities, start_time_ns, suspended_shards)
        return self._listings[name]

    def _read_manifest_files(self, name: str) -> dict[str, ManifestFile]:
        """Return the manifest of each root that has one, by the prefix of its shards."""
        uris = self.location.get_snapshot_uris(name)
        return {prefix: file for prefix, uri in uris.items() if (file := read_manifest_file(uri)) is not None}

    def _select_complete_files(
        self, name: str, files: _FileListing, manifest: Sequence[ManifestEntry], is_sent: bool, is_newest: bool
    ) -> Sequence[FileEntry]:
        """Return the files of the shards that are evidently complete in a snapshot without a marker.

        The other shards must have an exact size in `manifest`, to which the workers' rows then have to add up.
        """
        config, problem = self._config, f"snapshot {name!r} has no {SUCCESS_MARKER} file yet"
        if not (config.require_marker or config.shards or is_sent) and config.completion == "marker":
            if staging_path := find_staging_path(self.location, name, files.entries):
                raise IncompleteSnapshotError(describe_staging(name, staging_path))
            if not manifest and (cause := describe_numbered_files(name, (entry.path for entry in files.entries))):
                raise IncompleteSnapshotError(cause)
            has_predecessor = self._compare_with_predecessors(name, files, manifest)
            if is_newest and not (has_predecessor or manifest or config.trust_first_snapshot):
                raise IncompleteSnapshotError(
                    f"{problem}, and no earlier snapshot shows how many files to expect; write it after the last file, "
                    f"or set snapshots.trust_first_snapshot{_COMPLETION_ADVICE}"
                )
            return files.entries
        expected_shards = {*config.shards, *(entry.shard for entry in manifest)}
        if not expected_shards or not (files.entries or manifest):
            remedy = "write it after the last shard, or configure snapshots.shards"
            if files.entries and _SPARK_FILE_NAME.search(files.entries[0].path):
                remedy = (
                    "Spark omits it under partitionOverwriteMode=dynamic, or if it writes to a parent directory: "
                    "write it when the job has ended"
                )
            if config.completion != "marker":
                raise IncompleteSnapshotError(f"{problem}, and {_PENDING_CAUSES[config.completion]}")
            raise IncompleteSnapshotError(f"{problem}, so shards may be missing; {remedy}{_COMPLETION_ADVICE}")
        exact_shards = {entry.shard for entry in manifest if not entry.is_upper_bound}
        # The path of a file in a shard's directory has more components than the shard's name.
        directory_shards = {entry.shard for entry in files.entries if entry.path.count("/") > entry.shard.count("/")}
        if not config.shards and (unexpected := sorted({entry.shard for entry in files.entries} - expected_shards)):
            raise IncompleteSnapshotError(f"{problem}, and its manifest omits the shard {unexpected[0]!r}")
        if unbounded := sorted(directory_shards - exact_shards):
            raise IncompleteSnapshotError(
                f"{problem}, so the directory of shard {unbounded[0]!r} may lack files; "
                f"write it after the last file, or write a {MANIFEST_FILE_NAME}"
            )
        return [entry for entry in files.entries if entry.shard not in directory_shards]

    def _compare_with_predecessors(self, name: str, files: _FileListing, manifest: Sequence[ManifestEntry]) -> bool:
        """Return whether any has files. Raise `IncompleteSnapshotError` if a shard has fewer files than in one."""
        has_predecessor = False
        file_counts = Counter(entry.shard for entry in files.entries)
        awaited_shards = {entry.shard for entry in manifest} - file_counts.keys()
        expected_counts: Counter[str] = Counter()
        for predecessor in islice(self._iterate_predecessors(name, files), COMPARED_SNAPSHOT_COUNT):
            counts = Counter(entry.shard for entry in self._list_valid_files(predecessor).entries)
            has_predecessor |= bool(counts)
            # If every snapshot has its own file names, only their number can be compared.
            if counts.total() > file_counts.total() or not counts.keys().isdisjoint(file_counts):
                expected_counts |= counts
            if self.has_marker(predecessor):
                break
        if not (files.entries or manifest or expected_counts):
            raise FirstSnapshotAbsentError(f"snapshot {name!r} has no data file and no {SUCCESS_MARKER} file yet")
        if lacking := sorted((expected_counts - file_counts).keys() - awaited_shards):
            raise IncompleteSnapshotError(
                f"snapshot {name!r} lacks files of {len(lacking)} of the {len(expected_counts)} shards that earlier "
                f"snapshots have (first: {lacking[0]!r}); if it is complete, write its {SUCCESS_MARKER} file"
                f"{_COMPLETION_ADVICE}"
            )
        return has_predecessor

    def _iterate_predecessors(self, name: str, files: _FileListing) -> Iterator[str]:
        """Yield the older snapshots of the series, then the directories outside it that were written earlier."""
        yield from (older for older, _ in iterate_snapshots(self.location, self._pattern, name))
        for other in list_unordered_snapshots(self.location, self._pattern, name):
            if self._list_valid_files(other).start_time_ns < files.start_time_ns:
                yield other

    def _list_valid_files(self, name: str) -> _FileListing:
        """Another directory of the root need not be a snapshot."""
        try:
            return self._list_files(name)
        except DetnewtonError:
            return _FileListing()

    def _build_columns(
        self,
        files: Sequence[FileEntry],
        manifest: Sequence[ManifestEntry],
        adds_configured: bool = False,
        suspended_shards: frozenset[str] | None = None,
    ) -> ManifestColumns:
        config, weight = self._config, self._settings.weight
        stated = select_stated_shards(self.location, manifest, files, suspended_shards)
        late_shards = []
        if adds_configured and config.shards:
            listed_shards = {file.shard for file in files}
            late_shards = [shard for shard in config.shards if shard not in stated and shard not in listed_shards]
        if late_shards and (key := config.find_missing_bound(weight)):
            raise IncompleteSnapshotError(
                f"the size of {len(late_shards)} configured shards (first: {late_shards[0]!r}) is unknown, "
                f"and snapshots.{key} is not set"
            )
        bound = SplitSize(config.max_shard_rows, config.max_shard_rows if weight is None else config.max_shard_weight)
        return build_columns(self.location, files, stated, late_shards, bound)


def _compute_input_digest(
    sent_manifest: Sequence[ManifestEntry], manifest_files: Mapping[str, ManifestFile], files: _FileListing
) -> str:
    digest = xxhash.xxh3_128(encode_value((sorted(files.suspended_shards or ()), files.change_digests)))
    for content in encode_array(sent_manifest), *(file.content for file in manifest_files.values()):
        digest.update(content)
    return digest.hexdigest()


def _decode_manifests(files: Mapping[str, ManifestFile], settings: DataSettings | None) -> DecodedManifest:
    """`files` are by the prefix of their shards."""
    entries, block_lists = list[ManifestEntry](), dict[str, str]()
    for prefix, file in files.items():
        decoded = file.decode_entries(settings)
        entries += [replace(item, shard=prefix + item.shard) for item in decoded.entries] if prefix else decoded.entries
        block_lists |= decoded.block_lists
    return DecodedManifest(entries, block_lists)


def _check_listed_shards(name: str, shards: ManifestShards) -> None:
    """Raise `InputError` if a shard has no listed files. With `trust_listing`, no worker can supply them."""
    pairs = zip(shards.names, shards.sources, strict=True)
    if absent := [shard for shard, source in pairs if source is not ShardSource.ROOT]:
        raise InputError(
            f"snapshot {name!r} lacks {len(absent)} of the shards in its {MANIFEST_FILE_NAME} (first: "
            f"{absent[0]!r}): restore them, or rebuild the manifest with `detnewton manifest --write`"
        )


def _check_described_files(name: str, manifest: Sequence[ManifestEntry], columns: ManifestColumns) -> None:
    """Raise `IncompleteSnapshotError` if a manifest with a time omits a file, which may then be of another time."""
    subject = f"the {MANIFEST_FILE_NAME} of snapshot {name!r} states a time, but"
    remedy = "rebuild it with `detnewton manifest --write --time`"
    shards, files = columns
    has_hashes = {
        entry.shard: isinstance(entry, StoredManifestEntry) and bool(entry.get_fingerprints()) for entry in manifest
    }
    for shard, source in zip(shards.names, shards.sources, strict=True):
        if shard not in has_hashes:
            raise IncompleteSnapshotError(f"{subject} omits the shard {shard!r}; delete that, or {remedy}")
        if source is ShardSource.UNLISTED:
            raise IncompleteSnapshotError(
                f"{subject} no hashes for the shard {shard!r}, which the root lacks; write that, or {remedy}"
            )
    for shard_index, path, fingerprint in zip(files.shard_indices, files.paths, files.fingerprints, strict=True):
        if has_hashes[shards.names[shard_index]] and not fingerprint:
            raise IncompleteSnapshotError(f"{subject} omits the file {path}; delete that, or {remedy}")


def _seal_snapshot(
    name: str,
    files: _FileListing,
    columns: ManifestColumns,
    stored: DecodedManifest,
    sent_manifest: Sequence[ManifestEntry],
    stated_time: int | None = None,
) -> SnapshotManifest:
    """Stored verdicts and the gate's baselines have keys that derive from `digest`, so its formula must not change."""
    identity = b"".join(
        [
            encode_array_header(4),
            encode_value(name),
            encode_array(columns.shards.names),
            files.identities,
            encode_array(stored.entries),
            b"" if stated_time is None else encode_value(stated_time),
        ]
    )
    pairs = zip(columns.shards.names, columns.shards.sources, strict=True)
    unlisted_shards = {shard for shard, source in pairs if source is not ShardSource.ROOT} if files.entries else set()
    return SnapshotManifest(
        snapshot=name,
        shard_columns=columns.shards,
        file_columns=columns.files,
        digest=compute_snapshots_digest([identity, encode_array(sent_manifest)] if sent_manifest else [identity]),
        site_digests=compute_site_digests(files.entries),
        change_digests=files.change_digests,
        block_lists=stored.block_lists,
        withheld_files=[entry for entry in files.entries if entry.shard in unlisted_shards] if unlisted_shards else [],
        stated_time=stated_time,
    )
