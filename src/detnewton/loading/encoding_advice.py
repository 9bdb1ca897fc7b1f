"""After a file was refused: every selected column that needs `missing`, `categorical` or `exclude`, in one message."""

import glob
import shlex
from collections.abc import Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import chain

import numpy as np
import pyarrow as pa

from detnewton.concurrency.resources import count_cores
from detnewton.datasets.partitions import create_partition_filter
from detnewton.datasets.snapshots import DataFile
from detnewton.datasets.table_logs.roots import find_current_files
from detnewton.errors import DetnewtonError, InputError, format_names
from detnewton.formats.settings import DataSettings
from detnewton.formats.splits import MAX_ERROR_LENGTH, Split
from detnewton.model.arrow_arrays import factorize_column
from detnewton.model.cell_text import AmbiguousNumberError, parse_number
from detnewton.objective.id_fields import divide_columns
from detnewton.readers import cells
from detnewton.readers.columns import (
    check_filter_columns,
    is_categorical_type,
    is_numeric_type,
    list_selected_columns,
    match_columns,
    select_categorical,
)
from detnewton.readers.errors import translate_read_errors
from detnewton.readers.row_ranges import read_split_spans
from detnewton.readers.selection import select_span
from detnewton.readers.tables import RowSpan, open_table
from detnewton.row_filter.tree import list_filter_columns

_ADVICE_PREFIX = ". Not every selected column is a number in every row: "
_IDS_HINT = " (--ids suits columns with many distinct values, and lists of ids)"
_MAX_MARKER_SHARE = 0.1
"""Of a numeric column's distinct cells."""

_DESCRIPTIONS = {"missing": "missing cells in", "categorical": "text in", "exclude": "an unsupported type in"}
"""By the option that a column needs. A later option supersedes an earlier one."""


def _find_needed_options(
    file: DataFile, settings: DataSettings, split: Split | None = None, names: Collection[str] | None = None
) -> list[tuple[str, str]]:
    """Return (column, option) pairs for the readable rows of `split`, or of the file. `names` limits the columns."""
    needed = []
    with suppress(DetnewtonError), translate_read_errors(f"file {file.path}"):
        table = open_table(file, settings)
        types = dict(zip(table.schema.names, table.schema.types, strict=True))
        selected = list_selected_columns(table, settings) if names is None else list(match_columns(table, names))
        selected = divide_columns(selected, settings)[0] if names is None else selected
        categorical_names = select_categorical(selected, settings)
        numeric_names = []
        for name in selected:
            if not is_categorical_type(types[name]):
                needed.append((name, "exclude"))
            elif name not in categorical_names:
                if table.is_text or is_numeric_type(types[name]):
                    numeric_names.append(name)
                else:
                    needed.append((name, "categorical"))
        check_filter_columns(table, settings.row_filter)
        names_to_read = [*numeric_names, *list_filter_columns(settings.row_filter)]
        for span in read_split_spans(table, names_to_read, split):
            span = select_span(span, settings.row_filter)
            for name, option in list(_inspect_cells(span, numeric_names, table.is_text)):
                if option == "categorical":
                    numeric_names.remove(name)
                if (name, option) not in needed and not (option == "missing" and settings.missing):
                    needed.append((name, option))
    return needed


def _add_advice(
    message: str, needed: Iterable[tuple[str, str]], settings: DataSettings, max_length: int | None = None
) -> str:
    """Replace the advice in `message`. Lists of columns, but not the options, are abbreviated to `max_length`."""
    options: dict[str, str] = {}
    for name, option in needed:
        options[name] = max(options.get(name, option), option, key=list(_DESCRIPTIONS).index)
    groups = {option: [name for name in options if options[name] == option] for option in _DESCRIPTIONS}
    groups = {option: names for option, names in groups.items() if names}
    if not groups:
        return message
    arguments = " ".join(_format_option(option, names, settings) for option, names in groups.items())
    hint = _IDS_HINT * (groups.keys() != {"missing"})
    for format_list in (repr, format_names):
        findings = "; ".join(f"{_DESCRIPTIONS[option]} {format_list(names)}" for option, names in groups.items())
        result = (
            f"{message.partition(_ADVICE_PREFIX)[0]}{_ADVICE_PREFIX}{findings}{hint}. To train on it, add {arguments}"
        )
        if max_length is None or len(result) <= max_length:
            break
    return result


def explain_error(
    error: InputError,
    file: DataFile,
    settings: DataSettings,
    split: Split | None = None,
    names: Collection[str] | None = None,
) -> InputError:
    """Return `error` with the advice for the rows that caused it. The arguments are those of `_find_needed_options`."""
    needed = _find_needed_options(file, settings, split, names)
    return InputError(_add_advice(str(error), needed, settings, MAX_ERROR_LENGTH))


def extend_advice(error: InputError, location: str, settings: DataSettings) -> InputError:
    """If `error` has the advice for one file, return it with the advice for all files of `location`."""
    if _ADVICE_PREFIX not in str(error):
        return error
    with ThreadPoolExecutor(count_cores()) as executor:
        files = find_current_files(location, create_partition_filter(settings))
        needed = executor.map(partial(_find_needed_options, settings=settings), files)
        return InputError(_add_advice(str(error), chain.from_iterable(needed), settings))


def _inspect_cells(span: RowSpan, names: list[str], is_text: bool) -> Iterator[tuple[str, str]]:
    for name, column in zip(names, span.read_columns(names), strict=True):
        try:
            values = cells.convert_column(column, name, span, allows_missing=True)
        except InputError:
            if is_text and not _is_mostly_numeric(column):
                yield name, "categorical"
        else:
            if np.isnan(values).any():
                yield name, "missing"


def _is_mostly_numeric(column: pa.ChunkedArray) -> bool:
    """Return whether the text is numbers that need `--decimal`, or numbers with a few unknown markers among them."""
    texts = {value.decode(errors="replace") for value in factorize_column(column)[0] if value}
    word_count = 0
    for text in texts:
        try:
            parse_number(text, None)
        except ValueError as error:
            word_count += not isinstance(error, AmbiguousNumberError)
    return word_count <= _MAX_MARKER_SHARE * len(texts)


def _format_option(option: str, names: list[str], settings: DataSettings) -> str:
    if option == "missing":
        return "--missing indicator"
    # A retrain's option replaces the cluster's setting, so it repeats that. A comma would divide a name.
    patterns = [glob.escape(name).replace(",", "?") if "," in name else name for name in names]
    value = ",".join([*getattr(settings, option), *patterns])
    return f"--{option}{'=' if value.startswith('-') else ' '}{shlex.quote(value)}"
