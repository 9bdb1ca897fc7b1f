"""The keys of the cells of id columns, from any container. Only Arrow's own containers need more than NumPy."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from decimal import Decimal
from functools import cache, partial
from itertools import accumulate, chain
from typing import Any, NamedTuple
from uuid import UUID

import numpy as np

from detnewton.errors import CellError
from detnewton.model.categories import CAST_ADVICE, InexactCategoryError, format_cell
from detnewton.model.encoder import check_trailing_bytes, restore_float_type
from detnewton.model.id_types import IdType
from detnewton.model.ids.identities import IDENTITY_RULES, IdentityRule
from detnewton.model.ids.keys import hash_integers, hash_texts

LIST_TYPES = list, tuple, set, frozenset, np.ndarray
_CELL_TYPES = str, bytes, set, frozenset, dict
"""They are iterable, but are no columns."""
_SEPARATOR = "\n"
UNTYPED_UUID_CAUSE = (
    "a model of release 0.5.0 does not record whether its UUIDs were text or bytes; cast them as in training"
)


class KeyHasher(NamedTuple):
    """`numerics/ids/hashing.py` has compiled equivalents."""

    hash_texts: Callable[[Any, np.ndarray, np.ndarray], tuple[np.ndarray, np.ndarray]] = hash_texts
    hash_integers: Callable[[np.ndarray], np.ndarray] = hash_integers


NUMPY_HASHER = KeyHasher()


class PackedTexts(NamedTuple):
    content: Any
    """UTF-8, in an object with the buffer protocol."""
    text_count: int
    bounds: np.ndarray | None = None
    """From 0 to `len(content)`. If None, each text ends with `_SEPARATOR`."""


@dataclass(slots=True)
class IdCells:
    """A column as a sequence of entries. Without `offsets`, each row is one entry."""

    items: PackedTexts | np.ndarray
    """Texts, or int64 or uint64 integers."""
    is_valid: np.ndarray | None = None
    """False for each null item."""
    indices: np.ndarray | None = None
    """Each entry's item, or -1 for a null. If None, the items are the entries."""
    offsets: np.ndarray | None = None
    """Row `i` has the entries from `offsets[i]` to `offsets[i + 1]`."""
    has_numbers: bool = False
    """Some cell was a number, so it has lost any leading zeros."""
    rule: IdentityRule | None = None
    """For texts. None stands for the rule of a column without an `id_type`."""
    number_items: Sequence[Any] = ()
    """Empty, or a value for each of `items`. Scoring looks up an unseen item as its value if that is a number."""
    has_non_integers: bool = False
    """Only in training: the column has `IdColumn.is_integer`, but a cell of a CSV file shows that it is text."""


def convert_cells(values: Any, id_type: IdType | None = None) -> IdCells:
    """Convert a column. Raise `CellError` for an inexact number, and `TypeError` for a type that is no id."""
    cells = _convert_container(id_type, values)
    cells.rule = cells.rule or IDENTITY_RULES[id_type]
    return cells


def _convert_container(id_type: IdType | None, values: Any) -> IdCells:
    if type(values) is list:
        return _convert_objects(id_type, values)
    if isinstance(values, np.ndarray):
        return _convert_array(id_type, values)
    if isinstance(values, _CELL_TYPES):
        raise TypeError(f"expected a cell for each row, got one {type(values).__name__}")
    if (arrow_values := find_arrow_array(values)) is not None:
        return _import_arrow_converter()(id_type, arrow_values)
    if isinstance(getattr(values, "dtype", None), np.dtype):
        return _convert_array(id_type, np.asarray(getattr(values, "values", values)))
    return _convert_objects(
        id_type, list(restore_float_type(values.tolist() if hasattr(values, "tolist") else values, values))
    )


@cache
def _import_arrow_converter() -> Callable[[IdType | None, Any], IdCells]:
    """An import statement for each column would take a microsecond."""
    from detnewton.model.ids.arrow_cells import convert_arrow_cells

    return convert_arrow_cells


def find_arrow_array(values: Any) -> Any:
    """Return the Arrow array that holds a column of Arrow, pandas or Polars, or None."""
    if hasattr(type(values), "dictionary_encode"):
        return values
    if getattr(getattr(values, "dtype", None), "storage", None) == "pyarrow":
        return getattr(values, "array", values).__arrow_array__()
    return values.to_arrow() if hasattr(type(values), "to_arrow") and str(values.dtype) != "Object" else None


def _convert_array(id_type: IdType | None, values: np.ndarray) -> IdCells:
    if values.ndim == 2:
        return convert_lists(
            partial(_convert_array, id_type), values.ravel(), np.arange(len(values) + 1) * values.shape[1]
        )
    if values.ndim != 1 or values.dtype.kind in "mMV":
        raise TypeError(f"got an array of type {values.dtype} and shape {values.shape}")
    if id_type in (IdType.BINARY, IdType.UUID, IdType.TEXT_OR_BINARY, IdType.TEXT_OR_UUID):
        check_trailing_bytes(values)
    if values.dtype.kind not in "iuf":
        return _convert_objects(id_type, values.tolist())
    return convert_numbers(np.asarray(values), None if type(values) is np.ndarray else ~np.ma.getmaskarray(values))


def convert_numbers(values: np.ndarray, is_valid: np.ndarray | None) -> IdCells:
    """A float must be an integer that its type represents exactly, as in a pandas column of integers with nulls."""
    if values.dtype.kind == "f":
        is_valid = ~np.isnan(values) if is_valid is None else is_valid & ~np.isnan(values)
        values = np.where(is_valid, values, 0)
        is_inexact = (values != np.rint(values)) | (np.abs(values) >= 2 ** (np.finfo(values.dtype).nmant + 1))
        if is_inexact.any():
            _encode_cell(None, index := int(is_inexact.argmax()), values[index])
    has_numbers = bool(len(values) if is_valid is None else is_valid.any())
    integer_type = np.uint64 if values.dtype.kind == "u" else np.int64
    return IdCells(np.ascontiguousarray(values, integer_type), is_valid, has_numbers=has_numbers)


def convert_lists(convert_entries: Callable[[Any], IdCells], entries: Any, offsets: np.ndarray) -> IdCells:
    try:
        cells = convert_entries(entries)
    except CellError as error:
        raise CellError(int(offsets.searchsorted(error.row_index, "right")) - 1, str(error)) from None
    if cells.offsets is not None:
        raise TypeError("expected lists of ids, got lists of lists")
    cells.offsets = offsets
    return cells


def _convert_objects(id_type: IdType | None, cells: list[Any]) -> IdCells:
    with suppress(TypeError):
        return IdCells(_pack_texts(cells))
    types = set(map(type, cells))
    if types == {int}:
        with suppress(OverflowError):
            return IdCells(np.fromiter(cells, np.int64, len(cells)), has_numbers=True)
    if any(issubclass(cell_type, LIST_TYPES) for cell_type in types):
        lists = [cell if isinstance(cell, LIST_TYPES) else [cell] for cell in cells]
        offsets = np.array([0, *accumulate(map(len, lists))])
        return convert_lists(partial(_convert_objects, id_type), list(chain.from_iterable(lists)), offsets)
    if types <= {str, type(None)}:
        return IdCells(_pack_texts([cell or "" for cell in cells]))
    parts = [_encode_cell(id_type, index, cell) for index, cell in enumerate(cells)]
    has_numbers = any(
        part and not isinstance(cell, str | bytes | UUID) for cell, part in zip(cells, parts, strict=True)
    )
    number_items = cells if any(issubclass(cell_type, Decimal) for cell_type in types) else ()
    return IdCells(pack_parts(parts), has_numbers=has_numbers, number_items=number_items)


def _encode_cell(id_type: IdType | None, index: int, cell: Any) -> bytes:
    if isinstance(cell, bytes):
        return cell
    if isinstance(cell, UUID):
        if id_type is None:
            raise CellError(index, UNTYPED_UUID_CAUSE)
        return cell.bytes if id_type is IdType.BINARY else str(cell).encode()
    try:
        return (cell if isinstance(cell, str) else format_cell(cell)).encode(errors="backslashreplace")
    except InexactCategoryError as error:
        raise CellError(index, f"it holds ids, but {error}: {CAST_ADVICE}") from None


def _pack_texts(texts: list[str]) -> PackedTexts:
    content = (_SEPARATOR.join(texts) + _SEPARATOR).encode(errors="backslashreplace")
    if content.count(ord(_SEPARATOR)) == len(texts):
        return PackedTexts(content, len(texts))
    return pack_parts([text.encode(errors="backslashreplace") for text in texts])


def pack_parts(parts: list[bytes]) -> PackedTexts:
    return PackedTexts(b"".join(parts), len(parts), np.array([0, *accumulate(map(len, parts))]))


def join_texts(parts: Sequence[Any]) -> tuple[Any, np.ndarray, np.ndarray]:
    """Return the content, the starts and the stops of `PackedTexts`, of which all or none have `bounds`."""
    content = parts[0].content if len(parts) == 1 else b"".join([part.content for part in parts])
    if parts[0].bounds is None:
        stops = np.flatnonzero(np.frombuffer(content, np.uint8) == ord(_SEPARATOR))
    else:
        stops = np.concatenate([part.bounds[1:] for part in parts], dtype=np.int64)
        if len(parts) > 1:
            shifts = np.array([0, *accumulate(len(part.content) for part in parts[:-1])])
            stops += shifts.repeat([part.text_count for part in parts])
    starts = np.zeros(len(stops), np.int64)
    np.add(stops[:-1], int(parts[0].bounds is None), out=starts[1:])
    return content, starts, stops


def _compute_text_keys(parts: Sequence[PackedTexts], rule: IdentityRule, hasher: KeyHasher) -> np.ndarray:
    """Python finds the identity of each distinct text that may differ from it."""
    content, starts, stops = join_texts(parts)
    keys, is_irregular = hasher.hash_texts(content, starts, stops)
    if not rule.keeps_regular_text:
        is_irregular = stops > starts
    if is_irregular.any():
        content, distinct = bytes(content), dict[bytes, int]()
        bounds = zip(starts[is_irregular].tolist(), stops[is_irregular].tolist(), strict=True)
        indices = [distinct.setdefault(content[start:stop], len(distinct)) for start, stop in bounds]
        identities = list(map(rule.identify_cell, distinct))
        keys[is_irregular] = hash_identities(identities, hasher)[indices]
    return keys


def hash_identities(identities: list[str], hasher: KeyHasher) -> np.ndarray:
    return hasher.hash_texts(*join_texts([_pack_texts(identities)]))[0]


def compute_item_keys(columns: Sequence[IdCells], hasher: KeyHasher = NUMPY_HASHER) -> list[np.ndarray]:
    """Return the keys of each column's `items`. Columns of one type are hashed together, which saves NumPy calls."""
    groups: dict[tuple[object, IdentityRule | None], dict[int, Any]] = {}
    for index, column in enumerate(columns):
        items = column.items
        if isinstance(items, PackedTexts):
            groups.setdefault((items.bounds is None, column.rule or IDENTITY_RULES[None]), {})[index] = items
        else:
            groups.setdefault((items.dtype.kind, None), {})[index] = items
    results = {}
    for (_, rule), parts in groups.items():
        arrays, start = list(parts.values()), 0
        if rule:
            keys = _compute_text_keys(arrays, rule, hasher)
        else:
            keys = hasher.hash_integers(np.concatenate(arrays) if len(arrays) > 1 else arrays[0])
        for index, part in parts.items():
            results[index] = keys[start : (start := start + (part.text_count if rule else len(part)))]
            if (is_valid := columns[index].is_valid) is not None:
                results[index] *= is_valid
    return [results[index] for index in range(len(columns))]
