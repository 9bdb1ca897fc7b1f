"""Replays the file actions of a Delta log, without the column statistics on which `deltalake` spends its time."""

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
from detnewton.readers.stores.data_file import DataFile, FileStore

_CHECKPOINT_NAME = re.compile(r"(\d{20})\.checkpoint(?:\.\d{10}\.(\d{10})|(\.[0-9a-f-]{36}))?\.(parquet|json)")
_ROW_COUNT_PATTERN = r'^\{\s*"numRecords":\s*(?P<count>\d+)[,}]'
_BATCH_ROW_COUNT = 4096
_MAX_CACHED_COMMIT_COUNT = 4096
_MAX_REPLAYED_COUNT = 200
"""Of commits after a cached version. For more, a checkpoint is read."""
_VECTOR_TYPE = pa.struct(
    {"storageType": pa.string(), "pathOrInlineDv": pa.string(), "offset": pa.int32(), "cardinality": pa.int64()}
)
_ACTION_TYPE = pa.struct(
    {
        "path": pa.string(),
        "size": pa.int64(),
        "modificationTime": pa.int64(),
        "partitionValues": pa.map_(pa.string(), pa.string()),
        "stats": pa.string(),
        "deletionVector": _VECTOR_TYPE,
    }
)


class FileAction(msgspec.Struct, rename="camel", gc=False):
    path: str
    size: int | None = None
    modification_time: int | None = None
    data_change: bool = True
    partition_values: dict[str, str | None] | None = None
    stats: str | None = None
    deletion_vector: dict[str, str | int | None] | None = None


class DeltaAction(msgspec.Struct, gc=False):
    add: FileAction | None = None
    remove: FileAction | None = None
    sidecar: FileAction | None = None


class DeltaDirectory(NamedTuple):
    store: FileStore
    path: str
    """Of `_delta_log`."""
    stored_keys: tuple[str, ...]
    """The physical names of the partition columns."""

    def find_commit(self, version: int) -> DataFile | None:
        return self.store.find_file(f"{self.path}/{version:020d}.json")

    def read_commit(self, version: int) -> list[DeltaAction] | None:
        """Return None if the commit has expired."""
        return None if (file := self.find_commit(version)) is None else _read_actions(file)


class DeltaState(NamedTuple):
    log: DeltaDirectory
    version: int
    commit: DataFile | None
    """Of `version`, as it was before the replay. A table that is restored or created again reuses version numbers."""
    files: pa.Table
    """`path`, `size`, `write_time_ms`, `row_count`, `deletion_vector`, and `partition.KEY` with each value's text."""
    replacements: dict[int, dict[str, list[str]] | None]
    """A cache for the commits up to `version`, which the caller fills."""


_ACTION_DECODER = msgspec.json.Decoder(DeltaAction)
_recent_versions = deque[DeltaState](maxlen=3)


def load_state(log: DeltaDirectory, version: int) -> DeltaState:
    """A cached state applies only while its last commit is the same file, which no withdrawn commit precedes."""
    commit = log.find_commit(version)
    states = (
        state
        for state in sorted(_recent_versions.copy(), key=attrgetter("version"), reverse=True)
        if state.log == log and 0 <= version - state.version <= _MAX_REPLAYED_COUNT
        if state.commit and state.commit == (commit if state.version == version else log.find_commit(state.version))
    )
    files, replacements = None, {}
    if cached := next(states, None):
        if cached.version == version:
            return cached
        files = _replay(log, cached.files, cached.version, version)
        replacements = dict(sorted(cached.replacements.copy().items())[-_MAX_CACHED_COMMIT_COUNT:])
    if files is None and (files := _replay(log, *_read_checkpoint(log, version), version)) is None:
        raise DataUnavailableError(f"{log.path} lacks a commit of version {version}")
    _recent_versions.append(state := DeltaState(log, version, commit, files, replacements))
    return state


def _replay(log: DeltaDirectory, files: pa.Table, start: int, version: int) -> pa.Table | None:
    """Apply the commits after `start`. Return None if one has expired."""
    changes: dict[str, FileAction | None] = {}
    for number in range(start + 1, version + 1):
        if (actions := log.read_commit(number)) is None:
            return None
        changes |= {unquote(action.remove.path): None for action in actions if action.remove}
        changes |= {unquote(action.add.path): action.add for action in actions if action.add}
    unchanged = files.filter(pc.invert(pc.is_in(files["path"], pa.array(changes, pa.string()))))
    return pa.concat_tables([unchanged, _convert_actions(log, list(filter(None, changes.values())))]).combine_chunks()


def _read_actions(file: DataFile) -> list[DeltaAction]:
    with file.open_input() as source:
        return _ACTION_DECODER.decode_lines(source.read())


def _read_checkpoint(log: DeltaDirectory, version: int) -> tuple[pa.Table, int]:
    """Return the files and the version of the last complete checkpoint up to `version`, or none and -1."""
    parts: dict[tuple[int, int, str], list[DataFile]] = defaultdict(list)
    for name, file in log.store.list_directory(log.path).items():
        if file and file.size and (match := _CHECKPOINT_NAME.fullmatch(name)) and int(match[1]) <= version:
            parts[int(match[1]), int(match[2] or 1), match[3] or ""].append(file)
    key = max((key for key, files in parts.items() if len(files) == key[1]), default=(-1, 0, ""))
    tables = [table for file in parts[key] for table in _read_checkpoint_file(log, file)]
    return pa.concat_tables([_convert_actions(log, []), *tables]), key[0]


def _read_checkpoint_file(log: DeltaDirectory, file: DataFile) -> Iterator[pa.Table]:
    sidecar_paths: list[str] = []
    if file.path.endswith(".json"):
        actions = _read_actions(file)
        sidecar_paths = [action.sidecar.path for action in actions if action.sidecar]
        yield _convert_actions(log, [action.add for action in actions if action.add])
    else:
        with file.open_input() as source:
            reader = pq.ParquetFile(source if file.is_local else pa.BufferReader(source.read()))
            names = [*(f"add.{field.name}" for field in _ACTION_TYPE), "add.stats_parsed.numRecords", "sidecar.path"]
            for batch in reader.iter_batches(_BATCH_ROW_COUNT, columns=names):
                if "sidecar" in batch.schema.names:
                    sidecar_paths += batch["sidecar"].drop_null().field("path").to_pylist()
                if "add" in batch.schema.names:
                    yield _select_fields(log, batch["add"].drop_null())
    for path in sidecar_paths:
        if (sidecar := log.store.find_file(f"{log.path}/_sidecars/{unquote(path).rpartition('/')[2]}")) is None:
            raise DataUnavailableError(f"the sidecar {path} of {file.path} does not exist")
        yield from _read_checkpoint_file(log, sidecar)


def _convert_actions(log: DeltaDirectory, actions: list[FileAction]) -> pa.Table:
    return _select_fields(log, pa.array(msgspec.to_builtins(actions), _ACTION_TYPE))


def _select_fields(log: DeltaDirectory, actions: pa.StructArray) -> pa.Table:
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
    for key in log.stored_keys:
        columns[f"partition.{key}"] = pc.map_lookup(fields["partitionValues"], key, "first").cast(pa.string())
    return pa.table(columns)
