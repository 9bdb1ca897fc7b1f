"""Column types whose categories are not spelled with the digits that other programs write for the same cells."""

import enum

import numpy as np

_MAX_FLOAT16 = float(np.finfo(np.float16).max)


class InexactType(enum.StrEnum):
    FLOAT16 = enum.auto()
    """Spelled as the equal float32: 0.1 becomes 0.099975586."""


def find_alias(value: object, inexact_type: InexactType) -> str | None:
    """Return the usual text of the `inexact_type` cell whose category has `value`, or None if it needs no alias."""
    if not isinstance(value, int | float):
        return None
    return _find_float16_alias(value)


def _find_float16_alias(value: float) -> str | None:
    """An integer's alias has an exponent: 4112 is written as `4.11e+03`, and `4110` is another integer."""
    if abs(value) > _MAX_FLOAT16 or np.float16(value) != np.float32(value):
        return None
    text = np.format_float_scientific(np.float16(value), trim="-")
    if float(text) == value:
        return None
    return text if float(text).is_integer() else str(float(text))
