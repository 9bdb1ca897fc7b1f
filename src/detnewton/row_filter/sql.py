"""Translation of sqlglot's syntax tree into a `RowFilter`. Every node that is not listed here is refused."""

import math
import operator
from collections import defaultdict
from decimal import Decimal, InvalidOperation
from itertools import accumulate
from typing import Any

from sqlglot import Dialect, ParseError, TokenError, TokenType, exp

from detnewton.row_filter.tree import (
    FALSE,
    TRUE,
    UNKNOWN,
    ColumnComparison,
    Conjunction,
    Disjunction,
    LiteralComparison,
    LiteralValue,
    MembershipTest,
    Negation,
    NullTest,
    Operator,
    RowFilter,
    TruthConstant,
    TypedText,
)
from detnewton.row_filter.values import compare_values, convert_to_datetime

MAX_FILTER_DEPTH = 20
"""sqlglot takes about 25 stack frames for each level."""

_DEPTH_ERROR = f"it is nested more than {MAX_FILTER_DEPTH} levels deep"
_OPERATORS: dict[type, Operator] = {
    exp.EQ: operator.eq,
    exp.NEQ: operator.ne,
    exp.LT: operator.lt,
    exp.LTE: operator.le,
    exp.GT: operator.gt,
    exp.GTE: operator.ge,
}
_REFLECTED_OPERATORS: dict[Operator, Operator] = {
    operator.lt: operator.gt,
    operator.le: operator.ge,
    operator.gt: operator.lt,
    operator.ge: operator.le,
}
_DEPTH_CHANGES = {TokenType.L_PAREN: 1, TokenType.R_PAREN: -1}
_NESTING_TOKENS = {TokenType.L_BRACE, TokenType.CASE, TokenType.SELECT}
_TOKENS_BEFORE_PARENTHESIS = {
    *(TokenType.L_PAREN, TokenType.AND, TokenType.OR, TokenType.NOT, TokenType.IN, TokenType.BETWEEN, TokenType.COMMA),
    *(TokenType.EQ, TokenType.NEQ, TokenType.LT, TokenType.LTE, TokenType.GT, TokenType.GTE, TokenType.DASH),
}
_SUPPORTED_SYNTAX = "use columns and literals with =, <>, <, <=, >, >=, BETWEEN, IN, IS NULL, AND, OR and NOT"


def translate_condition(text: str) -> RowFilter:
    """Raise `ValueError` with the cause if `text` is not one supported condition."""
    dialect = Dialect()
    try:
        _check_tokens(tokens := dialect.tokenize(text))
        conditions = dialect.parser().parse_into(exp.Condition, tokens, text)
        if len(conditions) != 1 or conditions[0] is None:
            raise ValueError("expected one condition, such as country = 'de' AND click = 1")
        return _translate_node(conditions[0], 0)
    except TokenError:
        raise ValueError("a quote or a comment is not closed") from None
    except ParseError as error:
        token = error.errors[0].get("highlight") if error.errors else text[-20:]
        raise ValueError(
            f"syntax error at {token!r}; write text in single quotes, and unusual column names in double quotes"
        ) from None
    except RecursionError:
        raise ValueError(_DEPTH_ERROR) from None


def _check_tokens(tokens: list[Any]) -> None:
    """Refuse calls and other nested syntax before parsing, because the parser may backtrack at each of their levels."""
    if max(accumulate(_DEPTH_CHANGES.get(token.token_type, 0) for token in tokens), default=0) > MAX_FILTER_DEPTH:
        raise ValueError(_DEPTH_ERROR)
    for previous, token in zip([None, *tokens], tokens, strict=False):
        if token.token_type is TokenType.L_BRACKET:
            raise ValueError("'[' is not supported; write a vector's element in double quotes, as \"features[3]\"")
        if token.token_type in _NESTING_TOKENS:
            raise ValueError(f"{token.text!r} is not supported; {_SUPPORTED_SYNTAX}")
        if token.token_type is TokenType.L_PAREN and previous and previous.token_type not in _TOKENS_BEFORE_PARENTHESIS:
            raise ValueError(f"{previous.text[:80] + '('!r} is not supported; {_SUPPORTED_SYNTAX}")


def _translate_node(node: Any, depth: int) -> RowFilter:
    if depth > MAX_FILTER_DEPTH:
        raise ValueError(_DEPTH_ERROR)
    node = node.unnest()
    arguments = {name for name, value in node.args.items() if value}
    match node:
        case exp.And() | exp.Or():
            operands = tuple(_translate_node(operand, depth + 1) for operand in node.flatten())
            return Conjunction(operands) if isinstance(node, exp.And) else Disjunction(operands)
        case exp.Not():
            return Negation(_translate_node(node.this, depth + 1))
        case exp.Between() if arguments == {"this", "low", "high"}:
            bounds = (operator.ge, node.args["low"]), (operator.le, node.args["high"])
            return Conjunction(tuple(_translate_comparison(node.this, *bound) for bound in bounds))
        case exp.In() if arguments == {"this", "expressions"}:
            return _translate_membership(_get_column_name(node.this), list(map(_translate_literal, node.expressions)))
        case exp.Is(expression=exp.Null()) if arguments == {"this", "expression"}:
            return NullTest(_get_column_name(node.this))
        case exp.Is(expression=exp.Boolean()) if arguments == {"this", "expression"}:
            name, compare = _get_column_name(node.this), operator.ne if node.expression.this else operator.eq
            return Conjunction((Negation(NullTest(name)), LiteralComparison(name, compare, Decimal(0))))
        case exp.Column():
            return LiteralComparison(_get_column_name(node), operator.ne, Decimal(0))
        case exp.Boolean():
            return TruthConstant(TRUE if node.this else FALSE)
    if type(node) not in _OPERATORS:
        raise _describe_unsupported(node)
    return _translate_comparison(node.this, _OPERATORS[type(node)], node.expression)


def _translate_comparison(left: Any, compare: Operator, right: Any) -> RowFilter:
    match left.unnest(), right.unnest():
        case exp.Column(), exp.Column():
            return ColumnComparison(_get_column_name(left), compare, _get_column_name(right))
        case exp.Column(), _:
            return LiteralComparison(_get_column_name(left), compare, _translate_literal(right))
        case _, exp.Column():
            return _translate_comparison(right, _REFLECTED_OPERATORS.get(compare, compare), left)
    return TruthConstant(compare_values(_translate_literal(left), compare, _translate_literal(right)))


def _translate_membership(column: str, values: list[LiteralValue]) -> RowFilter:
    values_by_type = defaultdict[type, set[LiteralValue]](set)
    for value in values:
        values_by_type[type(value)].add(value)
    operands = tuple(
        TruthConstant(UNKNOWN) if None in group else MembershipTest(column, frozenset(group))
        for group in values_by_type.values()
    )
    return operands[0] if len(operands) == 1 else Disjunction(operands)


def _get_column_name(node: Any) -> str:
    node = node.unnest()
    if not isinstance(node, exp.Column) or not isinstance(node.this, exp.Identifier):
        raise ValueError(f"expected a column name, got {node.sql()[:80]!r}")
    return ".".join(part.name for part in node.parts)


def _translate_literal(node: Any) -> LiteralValue:
    match node := node.unnest():
        case exp.Null():
            return None
        case exp.Boolean():
            return Decimal(node.this)
        case exp.Literal():
            return str(node.this) if node.is_string else _parse_number(node.this)
        case exp.Neg() if isinstance(value := _translate_literal(node.this), Decimal):
            return value.copy_negate()
        case exp.Cast(this=exp.Literal(is_string=True)) if node.to.is_type("date", "timestamp", "timestamptz"):
            time = convert_to_datetime(node.this.this)
            return convert_to_datetime(time.date()) if node.to.is_type("date") else time
        case exp.Cast(this=exp.Literal(is_string=True)) if node.to.is_type("text"):
            return TypedText(node.this.this)
    raise _describe_unsupported(node)


def _parse_number(text: str) -> Decimal:
    try:
        number = Decimal(text)
    except InvalidOperation:
        raise ValueError(f"{text[:80]!r} is not a number") from None
    if math.isinf(number) or (number and not float(number)):
        raise ValueError(f"the number {text[:80]} is outside the range of float64")
    return number or Decimal(0)


def _describe_unsupported(node: Any) -> ValueError:
    return ValueError(f"{node.sql()[:80]!r} is not supported; {_SUPPORTED_SYNTAX}")
