"""What one snapshot consists of, and the evidence that this is all of it. Every function blocks."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import islice

from msgspec.structs import replace

from detnewton.config.coordinator import SnapshotSettings
from detnewton.data.errors import DataUnavailableError
from detnewton.data.listing import DataLocation, has_marker, list_snapshot_files
from detnewton.data.manifest import MANIFEST_FILE_NAME, read_manifest
from detnewton.data.names import SUCCESS_MARKER
from detnewton.data.snapshots import DataFile, get_snapshot_uri, list_snapshots
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.settings import DataSettings, ManifestEntry
from detnewton.formats.splits import FileEntry, ShardExpectation, SplitSize
from detnewton.nodes.coordinator.snapshot_order import get_form, get_sort_key, is_older

COMPARED_SNAPSHOT_COUNT = 24
"""Without `require_marker`, a snapshot is compared with at most this many predecessors, back to a marked one."""


class IncompleteSnapshotError(DataUnavailableError):
    """Nothing shows that the snapshot's files are all of it."""


class FirstSnapshotAbsentError(IncompleteSnapshotError):
    """The snapshot has no file yet and no predecessor, so only a marker can show when it is complete."""


@dataclass(frozen=True)
class Snapshot:
    """Its entries have age 0."""

    name: str
    files: dict[FileEntry, DataFile]
    stored_manifest: list[ManifestEntry]
    shards: list[ShardExpectation]


def create_location(config: SnapshotSettings) -> DataLocation:
    return DataLocation(config.root, config.site_roots, config.site_partition)


def list_child_names(location: DataLocation, path: str) -> list[str]:
    """Return the sorted names of the directories in `path` of any root. An empty `path` is the root itself."""
    names: set[str] = set()
    errors = []
    roots = list(location.site_roots.values()) or [str(location.root)]
    for root in roots:
        try:
            names.update(list_snapshots(get_snapshot_uri(root, path) if path else root))
        except DataUnavailableError as error:
            errors.append(error)
    if len(errors) == len(roots):
        raise errors[0]
    return sorted(names)


def iterate_older_snapshots(location: DataLocation, snapshot: str, parent: str = "") -> Iterator[str]:
    """Yield the directories whose names have the form of `snapshot` and lower numbers, newest first."""
    components = snapshot.split("/")
    depth = parent.count("/") + 1 if parent else 0
    prefix = "/".join(components[: depth + 1])
    paths = (f"{parent}/{name}" if parent else name for name in list_child_names(location, parent))
    for path in sorted((path for path in paths if get_form(path) == get_form(prefix)), key=get_sort_key, reverse=True):
        if depth + 1 < len(components) and not is_older(prefix, path):
            yield from iterate_older_snapshots(location, snapshot, path)
        elif is_older(path, snapshot):
            yield path


class SnapshotInspector:
    """Lists each snapshot at most once, so use a new instance for each survey."""

    def __init__(self, config: SnapshotSettings, settings: DataSettings, marker: str) -> None:
        """A snapshot must have the file `marker`, unless that is empty."""
        self.location = create_location(config)
        self._config = config
        self._settings = settings
        self._marker = marker
        self._listings: dict[str, dict[FileEntry, DataFile]] = {}

    def inspect_snapshot(self, name: str, sent_manifest: Sequence[ManifestEntry] = ()) -> Snapshot:
        """Raise `IncompleteSnapshotError` unless the snapshot is evidently complete."""
        config = self._config
        if not config.has_root:
            if not (sent_manifest or config.shards):
                raise IncompleteSnapshotError(
                    "the snapshot's shards are unknown: send a manifest with the request, "
                    "or configure snapshots.root or snapshots.shards"
                )
            return Snapshot(name, {}, [], self._build_expectations({}, sent_manifest, not sent_manifest))
        # The marker is read first: files that were listed before it appeared may be incomplete.
        is_marked = self._has_marker(name)
        if self._marker and not is_marked:
            raise IncompleteSnapshotError(f"snapshot {name!r} has no {self._marker} file yet")
        stored_manifest = [] if sent_manifest else self._read_manifests(name)
        manifest = sent_manifest or stored_manifest
        try:
            files = self._list_files(name)
        except DataUnavailableError as error:
            # With a manifest, the coordinators need no access to the files.
            if not (manifest or isinstance(error.__cause__, FileNotFoundError)):
                raise
            files = {}
        if is_marked and not (files or manifest or config.shards):
            raise InputError(f"snapshot {name!r} has no .parquet, .arrow or .csv file, nor a directory of them")
        complete_files = files if is_marked else self._select_complete_files(name, files, manifest, bool(sent_manifest))
        shards = self._build_expectations(complete_files, manifest, not sent_manifest)
        return Snapshot(name, files, stored_manifest, shards)

    def list_snapshot(self, name: str) -> Snapshot:
        """Take the files present for the whole snapshot."""
        return Snapshot(name, self._list_files(name), [], self._build_expectations(self._list_files(name), []))

    def _has_marker(self, name: str) -> bool:
        return has_marker(self.location, name, self._marker or SUCCESS_MARKER)

    def _list_files(self, name: str) -> dict[FileEntry, DataFile]:
        if name not in self._listings:
            self._listings[name] = list_snapshot_files(self.location, name, 0)
        return self._listings[name]

    def _read_manifests(self, name: str) -> list[ManifestEntry]:
        """Return the entries of every root's manifest, or none unless each root has one."""
        entries = []
        for prefix, uri in self.location.get_snapshot_uris(name).items():
            if (manifest := read_manifest(uri, self._settings)) is None:
                return []
            entries += [replace(entry, shard=prefix + entry.shard) for entry in manifest]
        return entries

    def _select_complete_files(
        self, name: str, files: Mapping[FileEntry, DataFile], manifest: Sequence[ManifestEntry], is_sent: bool
    ) -> dict[FileEntry, DataFile]:
        """Return the files of the shards that are evidently complete in a snapshot without a marker.

        The other shards must have an exact size in `manifest`, to which the workers' rows then have to add up.
        """
        config, problem = self._config, f"snapshot {name!r} has no {SUCCESS_MARKER} file yet"
        if not (config.require_marker or config.shards or is_sent):
            self._compare_with_predecessors(name, files, manifest)
            return dict(files)
        expected_shards = {*config.shards, *(entry.shard for entry in manifest)}
        if not expected_shards or not (files or manifest):
            raise IncompleteSnapshotError(
                f"{problem}, so shards may be missing; write it after the last shard, or configure snapshots.shards"
            )
        exact_shards = {entry.shard for entry in manifest if not entry.is_upper_bound}
        # The path of a file in a shard's directory has more components than the shard's name.
        directory_shards = {entry.shard for entry in files if entry.path.count("/") > entry.shard.count("/")}
        if not config.shards and (unexpected := sorted({entry.shard for entry in files} - expected_shards)):
            raise IncompleteSnapshotError(f"{problem}, and its manifest omits the shard {unexpected[0]!r}")
        if unbounded := sorted(directory_shards - exact_shards):
            raise IncompleteSnapshotError(
                f"{problem}, so the directory of shard {unbounded[0]!r} may lack files; "
                f"write it after the last file, or write a {MANIFEST_FILE_NAME}"
            )
        return {entry: file for entry, file in files.items() if entry.shard not in directory_shards}

    def _compare_with_predecessors(
        self, name: str, files: Mapping[FileEntry, DataFile], manifest: Sequence[ManifestEntry]
    ) -> None:
        """Raise `IncompleteSnapshotError` if a shard has fewer files than in an earlier snapshot."""
        file_counts = Counter(entry.shard for entry in files)
        awaited_shards = {entry.shard for entry in manifest} - file_counts.keys()
        expected_counts: Counter[str] = Counter()
        for predecessor in islice(self._iterate_predecessors(name, files), COMPARED_SNAPSHOT_COUNT):
            expected_counts |= Counter(entry.shard for entry in self._list_valid_files(predecessor))
            if self._has_marker(predecessor):
                break
        if not (files or manifest or expected_counts):
            raise FirstSnapshotAbsentError(f"snapshot {name!r} has no data file and no {SUCCESS_MARKER} file yet")
        if lacking := sorted((expected_counts - file_counts).keys() - awaited_shards):
            raise IncompleteSnapshotError(
                f"snapshot {name!r} lacks files of {len(lacking)} of the {len(expected_counts)} shards that earlier "
                f"snapshots have (first: {lacking[0]!r}); if it is complete, write its {SUCCESS_MARKER} file"
            )

    def _iterate_predecessors(self, name: str, files: Mapping[FileEntry, DataFile]) -> Iterator[str]:
        """Yield the snapshots with older names, then the siblings of other forms that were written earlier."""
        yield from iterate_older_snapshots(self.location, name)
        if "/" not in name:
            for other in sorted(list_child_names(self.location, ""), key=get_sort_key, reverse=True):
                if get_form(other) != get_form(name) and (
                    _get_start_time(self._list_valid_files(other)) < _get_start_time(files)
                ):
                    yield other

    def _list_valid_files(self, name: str) -> dict[FileEntry, DataFile]:
        """Another directory of the root need not be a snapshot."""
        try:
            return self._list_files(name)
        except DetnewtonError:
            return {}

    def _build_expectations(
        self, files: Mapping[FileEntry, DataFile], manifest: Sequence[ManifestEntry], adds_configured: bool = False
    ) -> list[ShardExpectation]:
        """Return every shard that the files, the manifest or the configuration name, so that none hides another's."""
        config, weight = self._config, self._settings.weight
        bound = SplitSize(config.max_shard_rows, config.max_shard_rows if weight is None else config.max_shard_weight)
        shard_files: dict[str, list[FileEntry]] = {}
        for file in files:
            shard_files.setdefault(file.shard, []).append(file)
        shards = {shard: ShardExpectation(age=0, shard=shard, size=bound) for shard in shard_files}
        for entry in manifest:
            shards[entry.shard] = ShardExpectation(
                age=0,
                shard=entry.shard,
                size=SplitSize(entry.row_count, entry.weight_sum),
                is_upper_bound=entry.is_upper_bound,
                fingerprint=entry.fingerprint,
            )
        late_shards = [shard for shard in config.shards if adds_configured and shard not in shards]
        if late_shards and (key := config.find_missing_bound(weight)):
            raise IncompleteSnapshotError(
                f"the size of {len(late_shards)} configured shards (first: {late_shards[0]!r}) is unknown, "
                f"and snapshots.{key} is not set"
            )
        shards |= {shard: ShardExpectation(age=0, shard=shard, size=bound) for shard in late_shards}
        return [replace(shards[shard], files=shard_files.get(shard)) for shard in sorted(shards)]


def _get_start_time(files: Mapping[FileEntry, DataFile]) -> float:
    return min((file.modification_time_ns or 0 for file in files.values()), default=float("inf"))
