"""The id coefficients of a retrain's accepted point."""

import numpy as np

from detnewton.id_optimizer.state import IdState
from detnewton.id_optimizer.vectors import Vectors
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


def compute_field_penalties(state: IdState, vectors: Vectors) -> dict[str, float]:
    """Return each field's part of the penalty at the accepted point, by field name."""
    return {
        name: state.id_l2 / 2 * float(np.square(field.coefficients, dtype=np.float64).sum())
        for name, field in extract_id_coefficients(state, vectors).items()
    }
