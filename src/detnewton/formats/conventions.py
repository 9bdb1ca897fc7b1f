"""Choices that a reader makes for one file, and on which all files of one input must agree."""

import enum
from collections.abc import Iterable, Mapping

import msgspec

from detnewton.errors import InputError
from detnewton.model.cell_text import DECIMAL_ADVICE, describe_unproven_point

VARYING_INTEGERS = "varying"
_MIN_RELATIVE_RANGE = 1e-10
"""At this range, rounding to float64 changes a cell by about a millionth of the range."""


class ConventionKind(enum.StrEnum):
    NEGATIVE_LABEL = enum.auto()
    """The label of a non-click: 0 or -1."""
    DECIMAL = enum.auto()
    """A comma that is stated or that the cells show, or a point that was assumed because each cell is ambiguous."""
    VECTOR_LENGTH = enum.auto()
    ROUNDED_INTEGERS = enum.auto()
    """A span's integers satisfy `is_rounded_range`: their only value, or `VARYING_INTEGERS`. It contradicts nothing."""


class Convention(msgspec.Struct, frozen=True, array_like=True, order=True, gc=False):
    kind: ConventionKind
    column: str
    """In the form of `fold_name`. For `ROUNDED_INTEGERS`, the name of the feature."""
    value: str


def is_rounded_range(smallest: float, largest: float) -> bool:
    """Return whether float64 cannot represent the differences of integers with these bounds."""
    magnitude = max(-smallest, largest)
    return magnitude >= 2**53 and largest - smallest < magnitude * _MIN_RELATIVE_RANGE


def find_contradictions(row_counts: Mapping[Convention, int]) -> dict[Convention, str]:
    """Return the conventions that are invalid beside the others, each with the cause.

    A decimal comma prevails over an assumed point in any column. Otherwise the value with the most rows prevails.
    """

    def rank_convention(item: Convention) -> tuple[bool, int, str]:
        return item.value == ",", row_counts[item], item.value

    prevailing = {(item.kind, item.column): item for item in sorted(row_counts, key=rank_convention)}
    pairs = (
        (item, prevailing[item.kind, item.column])
        for item in row_counts
        if item.kind is not ConventionKind.ROUNDED_INTEGERS
    )
    causes = {item: describe_contradiction(item, expected.value) for item, expected in pairs if item != expected}
    decimals = [item for item in row_counts if item.kind is ConventionKind.DECIMAL]
    if comma_names := [item.column for item in decimals if item.value == ","]:
        points = (item for item in decimals if item.value == ".")
        return {item: describe_unproven_point(min(comma_names), item.column) for item in points} | causes
    return causes


def check_conventions(conventions: Iterable[Convention]) -> None:
    """Raise `InputError` if two of `conventions` contradict each other."""
    if causes := find_contradictions(dict.fromkeys(conventions, 0)):
        raise InputError(min(causes.values()))


def describe_contradiction(convention: Convention, expected_value: str) -> str:
    match convention.kind:
        case ConventionKind.NEGATIVE_LABEL:
            cause = "both 0 and -1: labels must be 0/1, -1/+1 or boolean, in the same way in all rows and files"
        case ConventionKind.DECIMAL:
            cause = (
                "a decimal comma in one file or in training, and in another file only points that may be decimal or "
                f"thousands separators; {DECIMAL_ADVICE}"
            )
        case ConventionKind.VECTOR_LENGTH:
            cause = f"vectors of {convention.value} elements, but other files have {expected_value}"
    return f"column {convention.column!r} has {cause}"
