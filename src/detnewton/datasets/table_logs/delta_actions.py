"""Replays a Delta log through the store of its data files, without the column statistics."""

import re
from collections import defaultdict, deque
from collections.abc import Iterator
from operator import attrgetter
from typing import NamedTuple
from urllib.parse import unquote

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores.data_file import DataFile, Directory, FileStore

_CHECKPOINT_NAME = re.compile(r"(\d{20})\.checkpoint(?:\.\d{10}\.(\d{10})|(\.[0-9a-f-]{36}))?\.(parquet|json)")
_COMMIT_NAME = re.compile(r"(\d{20})\.json")
_ROW_COUNT_PATTERN = r'^\{\s*"numRecords":\s*(?P<count>\d+)[,}]'
_BATCH_ROW_COUNT = 4096
_MAX_CACHED_COMMIT_COUNT = 4096
_MAX_REPLAYED_COUNT = 200
"""Of commits after a cached version. For more, a checkpoint is read."""
_VECTOR_TYPE = pa.struct(
    {"storageType": pa.string(), "pathOrInlineDv": pa.string(), "offset": pa.int32(), "cardinality": pa.int64()}
)
_PARTITION_TYPE = pa.map_(pa.string(), pa.string())
_ACTION_TYPE = pa.struct(
    {
        "path": pa.string(),
        "size": pa.int64(),
        "modificationTime": pa.int64(),
        "partitionValues": _PARTITION_TYPE,
        "stats": pa.string(),
        "deletionVector": _VECTOR_TYPE,
    }
)
_OTHER_FIELDS = {
    "sidecar": ["path"],
    "protocol": ["minReaderVersion", "readerFeatures"],
    "metaData": ["schemaString", "partitionColumns", "configuration"],
}
"""Of the other actions in a checkpoint. The first is required."""
Replacements = dict[str, tuple[float, list[str]]]
"""A commit's added files, each with its write time and the files of its partition that a compaction replaced."""


class FileAction(msgspec.Struct, rename="camel", gc=False):
    path: str
    size: int | None = None
    modification_time: int | None = None
    data_change: bool = True
    partition_values: dict[str, str | None] | None = None
    stats: str | None = None
    deletion_vector: dict[str, str | int | None] | None = None


class ProtocolAction(msgspec.Struct, rename="camel"):
    min_reader_version: int
    reader_features: list[str] | None = None


class MetadataAction(msgspec.Struct, rename="camel"):
    schema_string: str | None = None
    """Databricks' pipelines create a table without one."""
    partition_columns: list[str] | None = None
    configuration: dict[str, str | None] | None = None


class DeltaAction(msgspec.Struct, gc=False, rename={"metadata": "metaData"}):
    add: FileAction | None = None
    remove: FileAction | None = None
    sidecar: FileAction | None = None
    protocol: ProtocolAction | None = None
    metadata: MetadataAction | None = None


class DeltaDirectory(NamedTuple):
    store: FileStore
    path: str
    """Of `_delta_log`."""

    def find_commit(self, version: int) -> DataFile | None:
        return self.store.find_file(f"{self.path}/{version:020d}.json")

    def read_commit(self, version: int) -> list[DeltaAction] | None:
        """Return None if the commit has expired."""
        return None if (file := self.find_commit(version)) is None else _read_actions(file)


class DeltaState(NamedTuple):
    log: DeltaDirectory
    version: int
    commit: DataFile | None
    """Of `version`, as it was before it was read. A table that is restored or created again reuses version numbers."""
    files: pa.Table
    """`path`, `size`, `write_time_ms`, `row_count`, `deletion_vector`, and `partition_values`, a map of texts."""
    protocol: ProtocolAction | None
    metadata: MetadataAction | None
    replacements: dict[int, Replacements | None]
    """A cache for the commits up to `version`, which the caller fills."""


_ACTION_DECODER = msgspec.json.Decoder(DeltaAction)
_recent_versions = deque[DeltaState](maxlen=3)


def load_state(log: DeltaDirectory, version: int | None) -> DeltaState:
    """Return the state at `version`, by default the latest."""
    if (state := _advance_cached_state(log, version)) is None:
        directory = log.store.list_directory(log.path)
        state = _read_checkpoint(log, directory, version)
        if version is None:
            numbers = (int(match[1]) for match in map(_COMMIT_NAME.fullmatch, directory) if match)
            version = max(state.version, *numbers, 0)
        commits = []
        for number in range(state.version + 1, version + 1):
            # A listing is no snapshot, so it may omit a commit that was created before one that it has.
            if (commit := directory.get(f"{number:020d}.json") or log.find_commit(number)) is None:
                raise DataUnavailableError(f"{log.path} lacks commit {number} of version {version}")
            commits.append(commit)
        state = _replay(state, commits)
    if all(state is not other for other in _recent_versions.copy()):
        _recent_versions.append(state)
    return state


def _advance_cached_state(log: DeltaDirectory, version: int | None) -> DeltaState | None:
    """Return None if the log must be listed.

    A cached state applies only while its last commit is the same file, which no withdrawn commit precedes.
    """
    states = (
        state
        for state in sorted(_recent_versions.copy(), key=attrgetter("version"), reverse=True)
        if state.log == log and (version is None or state.version <= version)
        if state.commit and _is_same_file(state.commit, log.find_commit(state.version))
    )
    if (state := next(states, None)) is None:
        return None
    commits: list[DataFile] = []
    for number in range(state.version + 1, state.version + _MAX_REPLAYED_COUNT):
        if number - 1 == version:
            return _replay(state, commits)
        if (commit := log.find_commit(number)) is None:
            is_latest = version is None and log.find_commit(number + 1) is None  # Otherwise the log has a gap.
            return _replay(state, commits) if is_latest else None
        commits.append(commit)
    return None


def _is_same_file(file: DataFile, other: DataFile | None) -> bool:
    """The modification time is not compared beside an ETag, because a listing states it more precisely."""
    get_identity = attrgetter("size", "version", "change_time_ns", "inode")
    return other is not None and get_identity(file) == get_identity(other)


def _replay(state: DeltaState, commits: list[DataFile]) -> DeltaState:
    """Apply the `commits` that follow `state`."""
    if not commits:
        return state
    changes: dict[str, FileAction | None] = {}
    for actions in map(_read_actions, commits):
        changes |= {unquote(action.remove.path): None for action in actions if action.remove}
        changes |= {unquote(action.add.path): action.add for action in actions if action.add}
        state = _apply_settings(state, actions)
    unchanged = state.files.filter(pc.invert(pc.is_in(state.files["path"], pa.array(changes, pa.string()))))
    return state._replace(
        version=state.version + len(commits),
        commit=commits[-1],
        files=pa.concat_tables([unchanged, _convert_actions(list(filter(None, changes.values())))]).combine_chunks(),
        replacements=dict(sorted(state.replacements.copy().items())[-_MAX_CACHED_COMMIT_COUNT:]),
    )


def _apply_settings(state: DeltaState, actions: list[DeltaAction]) -> DeltaState:
    for action in actions:
        if action.protocol or action.metadata:
            state = state._replace(
                protocol=action.protocol or state.protocol, metadata=action.metadata or state.metadata
            )
    return state


def _read_actions(file: DataFile) -> list[DeltaAction]:
    with file.open_input() as source:
        return _ACTION_DECODER.decode_lines(source.read())


def _read_checkpoint(log: DeltaDirectory, directory: Directory, version: int | None) -> DeltaState:
    """Return the state of the last complete checkpoint up to `version`, or the empty one of version -1."""
    parts: dict[tuple[int, int, str], list[DataFile]] = defaultdict(list)
    for name, file in directory.items():
        if file and file.size and (match := _CHECKPOINT_NAME.fullmatch(name)):
            parts[int(match[1]), int(match[2] or 1), match[3] or ""].append(file)
    keys = (key for key, files in parts.items() if len(files) == key[1] and (version is None or key[0] <= version))
    key = max(keys, default=(-1, 0, ""))
    batches = [batch for file in parts[key] for batch in _read_checkpoint_file(log, file)]
    files = pa.concat_tables([_convert_actions([]), *(table for table, _ in batches)])
    state = DeltaState(log, key[0], directory.get(f"{key[0]:020d}.json"), files, None, None, {})
    return _apply_settings(state, [action for _, actions in batches for action in actions])


def _read_checkpoint_file(log: DeltaDirectory, file: DataFile) -> Iterator[tuple[pa.Table, list[DeltaAction]]]:
    """Yield batches of files, each with the other actions."""
    for files, actions in _read_checkpoint_batches(file):
        yield files, actions
        for path in (action.sidecar.path for action in actions if action.sidecar):
            if (sidecar := log.store.find_file(f"{log.path}/_sidecars/{unquote(path).rpartition('/')[2]}")) is None:
                raise DataUnavailableError(f"the sidecar {path} of {file.path} does not exist")
            yield from _read_checkpoint_file(log, sidecar)


def _read_checkpoint_batches(file: DataFile) -> Iterator[tuple[pa.Table, list[DeltaAction]]]:
    if file.path.endswith(".json"):
        actions = _read_actions(file)
        yield _convert_actions([item.add for item in actions if item.add]), [item for item in actions if not item.add]
        return
    names = [*(f"add.{field.name}" for field in _ACTION_TYPE), "add.stats_parsed.numRecords"]
    names += [f"{kind}.{name}" for kind, fields in _OTHER_FIELDS.items() for name in fields]
    with file.open_input() as source:
        reader = pq.ParquetFile(source if file.is_local else pa.BufferReader(source.read()))
        for batch in reader.iter_batches(_BATCH_ROW_COUNT, columns=names):
            rows = [
                {kind: row}
                for kind in _OTHER_FIELDS.keys() & batch.schema.names
                for row in batch[kind].drop_null().to_pylist(maps_as_pydicts="lossy")
                if row[_OTHER_FIELDS[kind][0]]
            ]
            files = _select_fields(batch["add"].drop_null()) if "add" in batch.schema.names else _convert_actions([])
            yield files, msgspec.convert(rows, list[DeltaAction])


def _convert_actions(actions: list[FileAction]) -> pa.Table:
    return _select_fields(pa.array(msgspec.to_builtins(actions), _ACTION_TYPE))


def _select_fields(actions: pa.StructArray) -> pa.Table:
    """`row_count` is null unless the statistics begin with it, as those of Spark and `deltalake` do."""
    fields = dict(zip(actions.type.names, actions.flatten(), strict=True))
    paths = fields["path"].cast(pa.string())
    if pc.any(pc.match_substring(paths, "%")).as_py():
        paths = pa.array(map(unquote, paths.to_pylist()), pa.string())
    counts = pa.nulls(len(actions), pa.int64())
    if "stats" in fields:
        prefixes = pc.binary_slice(fields["stats"].cast(pa.binary()), 0, 40)
        counts = pc.struct_field(pc.extract_regex(prefixes, _ROW_COUNT_PATTERN), 0).cast(pa.string()).cast(pa.int64())
    if "stats_parsed" in fields:
        counts = pc.coalesce(counts, pc.struct_field(fields["stats_parsed"], "numRecords"))
    vectors = fields.get("deletionVector", pa.nulls(len(actions))).cast(_VECTOR_TYPE)
    columns = {"path": paths, "size": fields["size"], "row_count": counts, "deletion_vector": vectors}
    columns["write_time_ms"] = fields.get("modificationTime", pa.nulls(len(actions))).cast(pa.int64()).fill_null(0)
    columns["partition_values"] = fields["partitionValues"].cast(_PARTITION_TYPE)
    return pa.table(columns)
