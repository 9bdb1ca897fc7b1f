"""The id coefficients of a retrain's accepted point."""

from typing import NamedTuple

import numpy as np

from detnewton.id_optimizer.field_sums import FieldSums
from detnewton.id_optimizer.preconditioner import count_grouped_ids
from detnewton.id_optimizer.state import IdState
from detnewton.id_optimizer.term_sums import TERM_SUM_COUNT, compute_term_statistics
from detnewton.id_optimizer.vectors import Vectors, VectorStore
from detnewton.id_optimizer.vocabulary import FieldCoefficients, Vocabulary


def extract_id_coefficients(state: IdState, vectors: Vectors) -> dict[str, FieldCoefficients]:
    """Return views of `vectors` by field name. Before any point is accepted, they are those of the starting point."""
    assert state.layout and state.point
    point = state.history[-1].point if state.history else state.point
    keys = Vocabulary.from_bytes(vectors[state.layout.vocabulary_digest]).keys
    coefficients = np.frombuffer(vectors[point.ids_digest], np.float32)
    ranges = map(state.layout.get_range, range(len(state.field_names)))
    return {
        name: FieldCoefficients(keys[ids], coefficients[ids])
        for name, ids in zip(state.field_names, ranges, strict=True)
    }


class FieldFits(NamedTuple):
    """What the release gate needs of a converged model's fields."""

    names: list[str]
    penalties: np.ndarray
    grouped_counts: np.ndarray
    """The effective parameters, if the ids of a list that occur together count as one."""
    sums: dict[int, FieldSums]
    """By age."""


def describe_field_fits(state: IdState, vectors: Vectors, sums: dict[int, FieldSums]) -> FieldFits:
    fields = extract_id_coefficients(state, vectors).values()
    penalties = [state.id_l2 / 2 * np.square(field.coefficients, dtype=np.float64).sum() for field in fields]
    terms = sum((item.fitted_terms for item in sums.values()), np.zeros(TERM_SUM_COUNT * len(fields)))
    counts = count_grouped_ids(state, VectorStore(vectors), compute_term_statistics(terms).group_sizes)
    return FieldFits(list(state.field_names), np.array(penalties), counts, sums)
