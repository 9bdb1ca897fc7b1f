"""A snapshot's feature names, which the leader and the workers find in the same way."""

import heapq
import itertools
from collections.abc import Callable, Sequence
from typing import TypeVar

from detnewton.data.encoding_advice import explain_error
from detnewton.data.loading import read_feature_names
from detnewton.data.snapshots import DataFile
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.settings import DataSettings
from detnewton.numerics.parallel import map_in_threads

File = TypeVar("File")

_COMPARED_SCHEMA_COUNT = 3
_MAX_SCHEMA_ATTEMPT_COUNT = 64


def select_schema_files(files: Sequence[File], get_size: Callable[[File], int]) -> list[File]:
    """Return the only files that `find_feature_names` may open: the first one, then the largest ones."""
    return [*files[:1], *heapq.nlargest(_MAX_SCHEMA_ATTEMPT_COUNT - 1, files[1:], key=get_size)]


def find_feature_names(files: Sequence[DataFile], settings: DataSettings) -> tuple[list[str], list[str]]:
    """Return the columns of most of a few files, so that one file with other columns does not invalidate the rest.

    The first file gives their order if it has them. The columns of an empty file need not match the others'.
    If no file is readable, raise the first one's error. Without files, return empty lists.
    The second list has the columns of any of those files that are no features, as `read_feature_names` names them.
    """

    def read_schema(file: DataFile) -> tuple[list[str], bool, set[str]] | DetnewtonError:
        try:
            return read_feature_names(file, settings)
        except DetnewtonError as error:
            return error

    files = select_schema_files(files, lambda file: file.size)
    thread_count = 1 if all(file.is_local for file in files) else _COMPARED_SCHEMA_COUNT
    first_results = list(map_in_threads(read_schema, files[:_COMPARED_SCHEMA_COUNT], thread_count))
    results = itertools.chain(first_results, map(read_schema, files[_COMPARED_SCHEMA_COUNT:]))
    errors, schemas = [], []
    first_names: list[str] = []
    unselected_names: set[str] = set()
    for file, result in zip(files, results, strict=True):
        if isinstance(result, DetnewtonError):
            errors.append((result, file))
        else:
            names, has_rows, other_columns = result
            first_names = first_names or names
            schemas += [(names, file.size)] * has_rows
            unselected_names.update(other_columns if has_rows else ())
        if len(schemas) == _COMPARED_SCHEMA_COUNT:
            break
    if errors and not first_names:
        cause, file = errors[0]
        raise explain_error(cause, file, settings) if isinstance(cause, InputError) else cause

    def count_votes(names: list[str]) -> tuple[int, int]:
        sizes = [size for other_names, size in schemas if set(other_names) == set(names)]
        return len(sizes), sum(sizes)

    return max((names for names, _ in schemas), key=count_votes, default=first_names), sorted(unselected_names)
