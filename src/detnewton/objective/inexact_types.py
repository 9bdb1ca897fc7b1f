"""Column types whose categories are not spelled with the digits that other programs write for the same cells."""

import enum

import numpy as np

_MAX_FLOAT16 = float(np.finfo(np.float16).max)
_DECIMAL_DIGIT_COUNT = 15
"""Training refuses a longer fraction in a categorical element."""
_MAX_AMBIGUOUS_SCALE = 6
"""A float32 with more fractional digits, such as 4096.18994140625, counts as the widened form of its shortest text."""


class InexactType(enum.StrEnum):
    """The encoder tries them in this order, because a decimal may also have the digits of a float16's category."""

    DECIMAL_ELEMENT = enum.auto()
    """Read with Arrow's cast to float64, which is not correctly rounded: 19.99 becomes 19.990000000000002."""
    FLOAT16 = enum.auto()
    """Spelled as the equal float32: 0.1 becomes 0.099975586."""


def find_alias(value: object, inexact_type: InexactType) -> str | None:
    """Return the usual text of the `inexact_type` cell whose category has `value`, or None if it needs no alias."""
    if not isinstance(value, int | float):
        return None
    return _find_float16_alias(value) if inexact_type is InexactType.FLOAT16 else _find_decimal_alias(value)


def _find_decimal_alias(value: float) -> str | None:
    """The cast's error is below half a unit of the 15th digit, so rounding restores the decimal."""
    decimal = _round_to_decimal(value)
    if decimal == value or abs(decimal) >= 10**_DECIMAL_DIGIT_COUNT:
        return None
    if decimal.is_integer():
        return str(int(decimal))
    # A float32 has the category of its shortest digits, so an alias would match both 1048576.125 and 1048576.1.
    single = np.float32(decimal)
    exact, shortest = float(single), float(str(single))
    is_ambiguous = decimal == exact or (decimal == shortest and round(exact, _MAX_AMBIGUOUS_SCALE) == exact)
    return None if is_ambiguous and exact != shortest else str(decimal)


def _round_to_decimal(value: float) -> float:
    return float(f"{value:.{_DECIMAL_DIGIT_COUNT}g}")


def _find_float16_alias(value: float) -> str | None:
    """An integer's alias has an exponent: 4112 is written as `4.11e+03`, and `4110` is another integer."""
    if abs(value) > _MAX_FLOAT16 or np.float16(value) != np.float32(value):
        return None
    text = np.format_float_scientific(np.float16(value), trim="-")
    if float(text) == value:
        return None
    return text if float(text).is_integer() else str(float(text))
