"""Above 2^24, the shortest text of a float32 is another integer: CSV writers save 123456792 as 123456790."""

from decimal import Decimal
from typing import NamedTuple

import numpy as np

_MAX_EXACT_INTEGER = 2**24


class Float32Integer(NamedTuple):
    value: int
    text: str
    """The shortest, as pandas writes it: `1.2345679e+08`. No writer of integers uses this notation."""

    def list_spellings(self) -> list[str]:
        return [str(self.value), self.text, str(int(Decimal(self.text)))]

    def list_values(self) -> list[int | float]:
        """Return the value of each spelling."""
        return [self.value, float(self.text), int(Decimal(self.text))]


@np.errstate(over="ignore")
def round_to_float32(value: object) -> Float32Integer | None:
    """Return None unless `value` is a number whose magnitude exceeds 2^24, within the range of float32."""
    if not isinstance(value, int | float) or abs(value) <= _MAX_EXACT_INTEGER:
        return None
    single = np.float32(float(value))
    return Float32Integer(int(single), np.format_float_scientific(single, trim="-")) if np.isfinite(single) else None
