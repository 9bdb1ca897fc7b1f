"""The syntax tree of a row filter, and its evaluation in SQL's three-valued logic."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from typing import Any

FALSE, UNKNOWN, TRUE = 0, 1, 2
"""In this order, AND is the minimum and OR the maximum."""


class TypedText(str):
    """A literal `TEXT '007'`, which is compared as text even with a cell of unknown type."""


LiteralValue = Decimal | str | datetime | None
"""SQL's TRUE and FALSE are the numbers 1 and 0."""
Operator = Callable[[Any, Any], Any]
"""A comparison of the module `operator`."""
TruthBounds = tuple[Any, Any]
"""The lowest and the highest possible truth value, as integers or as arrays with one entry for each row."""
ANY_TRUTH: TruthBounds = FALSE, TRUE


@dataclass(frozen=True)
class LiteralComparison:
    column: str
    operator: Operator
    value: LiteralValue


@dataclass(frozen=True)
class ColumnComparison:
    column: str
    operator: Operator
    other_column: str


@dataclass(frozen=True)
class MembershipTest:
    column: str
    values: frozenset[LiteralValue]
    """They have one type, and none is null."""


@dataclass(frozen=True)
class NullTest:
    column: str


@dataclass(frozen=True)
class TruthConstant:
    truth: int


@dataclass(frozen=True)
class Negation:
    operand: "RowFilter"


@dataclass(frozen=True)
class Conjunction:
    operands: tuple["RowFilter", ...]


@dataclass(frozen=True)
class Disjunction:
    operands: tuple["RowFilter", ...]


CellPredicate = LiteralComparison | MembershipTest | NullTest
Predicate = CellPredicate | ColumnComparison
RowFilter = Predicate | TruthConstant | Negation | Conjunction | Disjunction


def iterate_predicates(node: RowFilter) -> Iterator[Predicate]:
    match node:
        case Negation(operand):
            yield from iterate_predicates(operand)
        case Conjunction(operands) | Disjunction(operands):
            for operand in operands:
                yield from iterate_predicates(operand)
        case TruthConstant():
            pass
        case _:
            yield node


def list_filter_columns(node: RowFilter | None) -> list[str]:
    predicates = list(iterate_predicates(node)) if node else []
    other_columns = [item.other_column for item in predicates if isinstance(item, ColumnComparison)]
    return list(dict.fromkeys([*(item.column for item in predicates), *other_columns]))


def list_literals(predicate: Predicate) -> list[LiteralValue]:
    """Return the values other than null with which `predicate` compares its column. They have one type."""
    if isinstance(predicate, MembershipTest):
        return list(predicate.values)
    return [predicate.value] if isinstance(predicate, LiteralComparison) and predicate.value is not None else []


def compute_truth_bounds(node: RowFilter, evaluate_predicate: Callable[[Predicate], TruthBounds]) -> TruthBounds:
    """`evaluate_predicate` returns `ANY_TRUTH` for a cell that is unread or invalid."""
    import numpy as np  # Every command imports the settings, and most need no NumPy.

    match node:
        case TruthConstant(truth):
            return truth, truth
        case Negation(operand):
            lower, upper = compute_truth_bounds(operand, evaluate_predicate)
            return TRUE - upper, TRUE - lower
        case Conjunction(operands) | Disjunction(operands):
            combine = np.minimum if isinstance(node, Conjunction) else np.maximum
            lower, upper = compute_truth_bounds(operands[0], evaluate_predicate)
            for operand in operands[1:]:
                other_lower, other_upper = compute_truth_bounds(operand, evaluate_predicate)
                lower, upper = combine(lower, other_lower), combine(upper, other_upper)
            return lower, upper
        case _:
            return evaluate_predicate(node)
