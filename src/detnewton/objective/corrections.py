"""The part of the margin of the model in service that a retrain's own features cannot express."""

import msgspec

from detnewton.objective.encoding import InputColumn


class ColumnTerm(msgspec.Struct, frozen=True, array_like=True):
    """What one input column adds to a margin."""

    column: InputColumn
    coefficients: tuple[float, ...]
    """By `Feature.offset`. For a numeric column: its coefficient, then the margin of a missing cell."""
    matches_values: bool = False


class Correction(msgspec.Struct, frozen=True, array_like=True):
    """The sum of `terms`, which read the same column, less `mean`. It is 0 in rows where that column is unreadable."""

    terms: tuple[ColumnTerm, ...]
    mean: float = 0.0
    """Of the term on the training rows. The intercept of `RoundTask.current_point` includes it."""

    @property
    def column_name(self) -> str:
        return self.terms[0].column.name
