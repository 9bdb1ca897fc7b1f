"""Files that list a directory's data files, such as Parquet's `_metadata` and the manifests of Redshift and Athena."""

import re
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from functools import lru_cache
from typing import NamedTuple
from urllib.parse import unquote

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from detnewton.errors import InputError
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.names import SUCCESS_MARKER, FileFormat, is_auxiliary, is_part_name, parse_file_name
from detnewton.readers.stores.data_file import DataFile, Directory

_FILE_LIST_NAME = re.compile(
    r"(?!_common_metadata$|_manifest\.json$|\.)(_(.*[-_.])?(metadata|files|file_?list|index)|metadata|.*manifest)"
    r"(\.(jsonl?|ya?ml|csv|txt))?|_SUCCESS",
    re.IGNORECASE,
)
"""`_common_metadata` has only a schema, and `_manifest.json` has its own check."""
_SEPARATOR = re.compile(r'[\x00-\x1f",]+')
_DECORATION = re.compile(r"^(- +|[0-9a-f]{8,} +\*?|[\[' ]+)+|( +[0-9]+|[]' ]+)+$")
"""Around a path in a line of text: a list's bullet, quotes and brackets, a checksum, or a size."""
_MAX_CSV_LIST_BYTES = 2**24


class FileList(NamedTuple):
    path: str
    relative_paths: frozenset[str]
    """Relative to the list's directory, without percent-encoding."""

    @property
    def is_exhaustive(self) -> bool:
        """Hadoop's S3A and manifest committers list in `_SUCCESS` up to 100 files, and only those of the last job."""
        return not self.path.endswith(f"/{SUCCESS_MARKER}")


def find_file_lists(directory: Directory) -> dict[str, FileList]:
    """Return, by name, the files that are named like a list and have the path of a data file below `directory`."""
    file_lists = {}
    for name in (name for name in directory if name[0] in "_mM" or "manifest" in name.lower()):
        if (file := directory[name]) and _FILE_LIST_NAME.fullmatch(name):
            paths = _read_paths(file)
            # Any other list whose files are all absent may describe another directory, such as a job's input.
            if paths := _select_own_paths(paths, directory) or (paths if name == "_metadata" else frozenset()):
                file_lists[name] = FileList(file.path, paths)
    return file_lists


def check_file_list(file_list: FileList, scope: str, files: Mapping[str, DataFile]) -> None:
    """Raise `InputError` unless `files`, by path, match the listed files at or below the path `scope`."""
    root = file_list.path.rpartition("/")[0] + "/"
    actual = {unquote(path.removeprefix(root)): file for path, file in files.items()}
    prefix = unquote(f"{scope}/".removeprefix(root))
    expected = {path for path in file_list.relative_paths if f"{path}/".startswith(prefix)}
    for path in sorted(actual.keys() ^ expected if file_list.is_exhaustive else expected - actual.keys()):
        if path in actual and _lacks_row_groups(actual[path]):  # `_metadata` names only the files of its row groups.
            continue
        cause = f"not {path}, which may hold removed or uncommitted rows" if path in actual else f"{path} is absent"
        raise InputError(
            f"{file_list.path} lists the current data files, but {cause}: "
            f"make the files match the list, or {'delete' if file_list.is_exhaustive else 'empty'} the list "
            "if it is outdated"
        )


def _lacks_row_groups(file: DataFile) -> bool:
    if file.format is not FileFormat.PARQUET:
        return False
    with translate_read_errors(f"file {file.path}"), file.open_input() as source:
        return not pq.read_metadata(source).num_row_groups


def _select_own_paths(paths: Collection[str], directory: Directory) -> frozenset[str]:
    """A list may have the absolute paths of another copy, so its base is what precedes the names in `directory`."""
    names, bases = set(map(unquote, directory if paths else ())), Counter[str]()
    for path in paths:
        bases.update(path[: match.start()] for match in re.finditer("[^/]+", path) if match[0] in names)
    if not bases:
        return frozenset()
    base = max(bases, key=lambda item: (bases[item], item))
    relative_paths = (path.removeprefix(base) for path in paths if path.startswith(base))
    return frozenset(path for path in relative_paths if not path.startswith("/") and "://" not in path)


@lru_cache(maxsize=256)
def _read_paths(file: DataFile) -> frozenset[str]:
    if not file.size or (file.format is FileFormat.CSV and file.size > _MAX_CSV_LIST_BYTES):
        return frozenset()
    with translate_read_errors(f"file list {file.path}"), file.open_input() as source:
        content = source.read()
        if content.startswith(b"PAR1"):
            metadata = pq.read_metadata(pa.BufferReader(content))
            texts = {metadata.row_group(index).column(0).file_path for index in range(metadata.num_row_groups)}
        else:
            texts = set(_iterate_texts(content))
    cells = {unquote(text).strip().removeprefix("./") for text in texts} - {""}
    paths = frozenset(filter(_is_data_path, cells))
    # A CSV file with more than paths and a header is data.
    return frozenset() if file.format is FileFormat.CSV and len(cells) > len(paths) + 1 else paths


def _iterate_texts(content: bytes) -> Iterator[str]:
    try:
        values = [msgspec.json.decode(content)]
    except (msgspec.DecodeError, UnicodeError):
        cells = _SEPARATOR.split(content.decode(errors="replace").replace("\\/", "/"))
        values = [_DECORATION.sub("", cell) for cell in cells]
    while values:
        match value := values.pop():
            case str():
                yield value
            case dict():
                values += [*value, *value.values()]
            case list():
                values += value


def _is_data_path(path: str) -> bool:
    name = path.rpartition("/")[2]
    # Without a directory, a part's name may be a size, a column or a job's id.
    is_part = is_part_name(name) and ("/" in path or "_part_" in name)
    return (is_part or parse_file_name(name)[1] is not None) and not is_auxiliary(name)
