"""The part of the margin of the model in service that a retrain's own features cannot express."""

from collections.abc import Iterable, Mapping

import msgspec
from msgspec.structs import replace

from detnewton.model.encoding import IdField, InputColumn


class ColumnTerm(msgspec.Struct, frozen=True, array_like=True):
    """What one input column adds to a margin."""

    column: InputColumn
    coefficients: tuple[float, ...]
    """By `Feature.offset`. For a numeric column: its coefficient, then the margin of a missing cell."""
    matches_values: bool = False


class IdTerm(msgspec.Struct, frozen=True, array_like=True):
    """What one id field adds to a margin."""

    field: IdField
    id_count: int
    digest: str
    """Of a coefficient file with only this field. It is one of `RoundRequest.vectors`."""
    content: bytes = b""
    """That file. Only a worker sets it."""


class Correction(msgspec.Struct, frozen=True, array_like=True):
    """The sum of `terms`, which read the same column, less `mean`. It is 0 in rows where that column is unreadable."""

    terms: tuple[ColumnTerm, ...]
    mean: float = 0.0
    """Of the term on the training rows. The intercept of `RoundTask.current_point` includes it."""
    id_term: IdTerm | None = None
    """If set, `terms` is empty. With neither, the correction is constant."""

    @property
    def column_names(self) -> list[str]:
        columns = self.id_term.field.columns if self.id_term else [term.column for term in self.terms[:1]]
        return [column.name for column in columns]


def list_id_digests(corrections: Iterable[Correction]) -> list[str]:
    return [item.id_term.digest for item in corrections if item.id_term]


def attach_id_files(corrections: Iterable[Correction], files: Mapping[str, bytes]) -> tuple[Correction, ...]:
    return tuple(
        replace(item, id_term=replace(item.id_term, content=files[item.id_term.digest])) if item.id_term else item
        for item in corrections
    )
