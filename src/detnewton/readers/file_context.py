"""What a cell's meaning depends on beyond the cell. It is decided for the whole file, however that is divided."""

import threading
from collections.abc import Callable, Iterable, Iterator, Mapping

import msgspec
import pyarrow as pa

from detnewton.errors import InputError
from detnewton.formats.conventions import Convention, ConventionKind, check_conventions
from detnewton.model.cell_text import (
    EVIDENCE_PATTERNS,
    choose_decimal,
    describe_unproven_point,
    fold_name,
    is_point_assumed,
    list_decimals,
)

TEXT_TYPES = {pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary(), pa.binary_view()}

_PADDING = r"[\s\pZ]*"
_UNAMBIGUOUS_EVIDENCE = {"decimal.", "three digits"}
"""Cells that show no more than this have the same value in every column that is valid."""

Evidence = frozenset[str]


class TextFormat(msgspec.Struct, frozen=True):
    delimiter: str = ","
    decimal: str | None = None
    """The separator that the user has stated."""
    evidence: dict[str, Evidence] = {}
    """`cell_text.collect_evidence` of each column's first cells, or of all."""
    decimal_comma_column: str | None = None
    """One that shows the file's writer to use decimal commas, whether or not it is read."""
    integer_columns: list[str] = []
    """The `fold_name` of each column whose first cells satisfy `are_integer_ids`."""

    @property
    def allows_comma_in_ids(self) -> bool:
        """Whether the id `117,0` is an integer. Beside decimal points, it is a pair of codes."""
        return self.decimal == "," or ["."] not in map(list_decimals, self.evidence.values())


def _extend_evidence(evidence: Evidence, column: pa.ChunkedArray, skipped_suffixes: Iterable[str] = ()) -> Evidence:
    """Add `cell_text.collect_evidence` of `column`, without what can no longer change the choice of the separator."""
    import pyarrow.compute as pc

    def has_match(mask: pa.ChunkedArray) -> bool:
        return bool(pc.any(mask).as_py())

    skipped = [*skipped_suffixes, *(decimals := list_decimals(evidence)), *["three digits"] * bool(decimals)]
    skipped += [item for item in ".," if item not in skipped and not has_match(pc.match_substring(column, item))]
    return evidence.union(
        name
        for name, pattern in EVIDENCE_PATTERNS.items()
        if name not in evidence
        and not name.endswith(tuple(skipped))
        and has_match(pc.match_substring_regex(column, f"^{_PADDING}(?:{pattern}){_PADDING}$"))
    )


def scan_evidence(columns: Iterable[tuple[str, pa.ChunkedArray]], known: Mapping[str, Evidence]) -> dict[str, Evidence]:
    """Return `known`, with the evidence of the text among `columns`. A name may repeat."""
    evidence = dict(known)
    for name, column in columns:
        if (column.type.value_type if pa.types.is_dictionary(column.type) else column.type) in TEXT_TYPES:
            evidence[name] = _extend_evidence(evidence.get(name, frozenset()), convert_to_text(column))
    return evidence


def convert_to_text(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return a column or dictionary of `TEXT_TYPES` as strings that are not validated as UTF-8."""
    if pa.types.is_dictionary(column.type):
        chunks = [chunk.dictionary.cast(pa.string(), safe=False).take(chunk.indices) for chunk in column.chunks]
        return pa.chunked_array(chunks, pa.string())
    return column.cast(pa.string(), safe=False)


class FileContext:
    """Reads the whole file once more if the cells of a span do not suffice. Its methods are thread-safe."""

    def __init__(
        self,
        names: list[str],
        read_columns: Callable[[list[str]], Iterator[tuple[str, pa.ChunkedArray]]],
        resolve_name: Callable[[str], str],
        text_format: TextFormat,
    ) -> None:
        """`names` are the stored columns in use. `read_columns` yields the given ones for every span of the file."""
        self.text_format = text_format
        self.conventions: set[Convention] = set()
        """Those of the cells that were converted so far."""
        self._names, self._read_columns, self._resolve_name = names, read_columns, resolve_name
        self._lock = threading.Lock()
        self._evidence: dict[str, Evidence] | None = None

    def add_convention(self, kind: ConventionKind, column: str, value: object) -> None:
        self.conventions.add(Convention(kind, fold_name(column), str(value)))

    def find_decimal(self, name: str, column: pa.ChunkedArray) -> str | None:
        """Return the decimal separator for `column`, a span's strings, or None if each cell must show its own."""
        name, delimiter = self._resolve_name(name), self.text_format.delimiter
        sampled = self.text_format.evidence.get(name, frozenset())
        if stated := self.text_format.decimal:
            if stated == "." and list_decimals(sampled) != [","]:
                return stated
            self.add_convention(ConventionKind.DECIMAL, name, ",")
            # A stated point settles a file with both separators, so it does not apply to a column of decimal commas.
            return stated if stated == "," else None
        evidence = _extend_evidence(sampled, column, ["three digits"])
        is_decided = list_decimals(sampled) == [decimal := choose_decimal(sampled, delimiter)]
        if not (evidence <= _UNAMBIGUOUS_EVIDENCE or (is_decided and evidence == sampled)):
            evidence = self._scan_evidence()[name]
        # Cells that contradict the first ones are refused, because they are not numbers with this separator.
        if not (is_decided and len(list_decimals(evidence)) > 1):
            decimal = choose_decimal(evidence, delimiter)
        if decimal == "," or (decimal and is_point_assumed(evidence)):
            if decimal == "." and (comma_name := self.text_format.decimal_comma_column) is not None:
                raise InputError(describe_unproven_point(comma_name, name))
            if (
                convention := Convention(ConventionKind.DECIMAL, fold_name(name), str(decimal))
            ) not in self.conventions:
                self.conventions.add(convention)
                check_conventions(self.conventions.copy())
        return decimal

    def _scan_evidence(self) -> dict[str, Evidence]:
        with self._lock:
            if self._evidence is None:
                self._evidence = scan_evidence(self._read_columns(self._names), self.text_format.evidence)
            return self._evidence
