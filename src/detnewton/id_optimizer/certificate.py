"""A bound on the gap of an id model as it is written, from one round's sums. docs/ids.md derives it."""

import math
from typing import NamedTuple

import numpy as np

from detnewton.id_optimizer.preconditioner import compute_basis_penalties
from detnewton.id_optimizer.state import IdState
from detnewton.id_optimizer.sums import IdSums
from detnewton.id_optimizer.vectors import VectorStore
from detnewton.numerics.ids.long_vectors import sum_squares
from detnewton.numerics.linear_solver import solve_lower, unpack_symmetric

ID_GAP_TOLERANCE = 1e-6
_FLOAT32_ROUNDOFF, _FLOAT64_ROUNDOFF = 2.0**-24, 2.0**-53
_SUM_ROUNDING = 1e-13
"""The allowance for a dense float64 sum, relative to the sum of its terms' magnitudes. It includes the 48-bit cells."""
_CELL_ROUNDOFF_COUNT = 32
_MAX_CURVATURE_RATIO = 1e16
"""Of an id's mean square to `id_l2`. Above it, a failure names the id's field."""
_MAX_MARGIN_CHANGE = 0.5
_DAMPINGS = 0.0, 1e2, 1e5
"""Of the dense Newton step, in multiples of the Hessian's rounding allowance. Each gives a valid bound."""


class GapBound(NamedTuple):
    """All are relative to the optimum."""

    total: float
    """Infinite if the round has no dense Hessian."""
    id_part: float
    """What the bound would be if the dense gradient were 0."""
    tail_part: float
    """The same without the heads."""
    obstacle: str = ""


class _DenseCorrection(NamedTuple):
    decrement: float
    """At least the root of the curvature along the dense Newton step."""
    gap: float
    """What that step adds to the duality gap."""
    column: int
    """The dense column that contributes most to the bound on a row's leverage."""


def bound_gap(state: IdState, sums: IdSums, squared_norm: float, store: VectorStore, thread_count: int) -> GapBound:
    """`sums` are those of the accepted point, and `squared_norm` is that of its id coefficients."""
    assert state.layout
    accepted, objective, id_l2 = state.history[-1], state.progress.objective, state.id_l2
    gradient = store.get_array(accepted.gradient.ids_digest)
    head_gradient, squared_gradient = (
        gradient[state.layout.heads].astype(np.float64),
        sum_squares(gradient, thread_count),
    )
    sum_error = math.hypot(*(field.error for field in sums.gradients))
    gradient_norm = math.sqrt(squared_gradient) * (1 + 2 * _FLOAT32_ROUNDOFF) + 2 * sum_error
    tail_part = max(squared_gradient - float(head_gradient @ head_gradient), 0.0) / (2 * id_l2 * objective)
    bound = GapBound(math.inf, gradient_norm * gradient_norm / (2 * id_l2 * objective), tail_part)
    if not len(sums.dense_hessian):
        return bound
    hessian = unpack_symmetric(sums.dense_hessian, len(accepted.point.dense))
    for damping in _DAMPINGS:
        correction = _correct_dense_gradient(state, hessian, sums.extremes, damping)
        id_residual = gradient_norm + math.sqrt(sums.trace) * correction.decrement
        gap = correction.gap + id_residual * id_residual / (2 * id_l2)
        if gap < ID_GAP_TOLERANCE * objective or (bound.id_part > ID_GAP_TOLERANCE and gap < objective):
            break
    scoring_error, largest_name = _bound_scoring_error(state, squared_norm, store)
    gap += scoring_error + _bound_rounding_loss(state, head_gradient)
    obstacle, names, squares = "", [*state.dense.feature_names, "intercept"], state.layout.head_mean_squares
    if scoring_error > ID_GAP_TOLERANCE * objective / 2:
        obstacle = f"column {largest_name!r} has terms too large to score in float64; subtract its offset"
    elif bound.id_part > ID_GAP_TOLERANCE and squares.max(initial=0.0) > max(1.0, _MAX_CURVATURE_RATIO * id_l2):
        index = state.layout.heads[squares.argmax()]
        name = state.field_names[np.searchsorted(np.cumsum(state.layout.field_sizes), index, "right")]
        obstacle = f"the values of column {name!r} are too large for id_l2 = {id_l2:.3g}; scale them, or raise id_l2"
    elif correction.gap > ID_GAP_TOLERANCE * objective > bound.id_part * objective:
        obstacle = (
            f"column {names[correction.column]!r} has extreme values, separates the labels or equals a combination "
            f"of other columns, and l2 = {state.dense.settings.l2} is too small at its scale; clip or remove it, raise "
            "l2, or set standardize"
        )
    return bound._replace(total=float(gap / (objective - gap)) if gap < objective else math.inf, obstacle=obstacle)


def _correct_dense_gradient(
    state: IdState, hessian: np.ndarray, extremes: np.ndarray, damping: float
) -> _DenseCorrection:
    """Bound the move of the dual point along the dense Newton step. Damping it tolerates collinear columns."""
    frame, moments = state.dense.frame, state.dense.moments
    assert frame and moments
    basis, penalties, transform = frame.basis, compute_basis_penalties(state), frame.basis.build_transform()
    allowances = _SUM_ROUNDING * len(hessian) * np.diag(hessian)
    dampings = damping * allowances * (penalties > 0)
    floor = hessian + np.diag(penalties + dampings - allowances)
    try:
        inverse_factor = solve_lower(np.linalg.cholesky(floor), np.eye(len(floor)))
    except np.linalg.LinAlgError:
        scales = np.maximum(np.diag(floor), 1e-200) ** -0.5
        null_vector = np.linalg.eigh(floor * scales * scales[:, None])[1][:, 0]
        return _DenseCorrection(0.0, math.inf, int(np.abs(null_vector[: max(len(floor) - 1, 1)]).argmax()))
    deviations = np.linalg.norm(inverse_factor, axis=0)
    # A residual is at most 1, so a gradient's terms sum to at most the root mean square of its column.
    magnitudes = np.append(np.sqrt(moments.variances) + np.abs(moments.means - basis.origins), 1.0)
    decrement = float(
        np.linalg.norm(inverse_factor @ (transform @ state.history[-1].gradient.dense))
        + _SUM_ROUNDING * deviations @ (np.abs(transform) @ magnitudes)
    )
    margin_change = decrement * float(deviations @ np.append(extremes, 1.0))
    column = int(np.append(deviations[:-1] * extremes, 0.0).argmax())
    if not margin_change <= _MAX_MARGIN_CHANGE:
        return _DenseCorrection(0.0, math.inf, column)
    damping_ratio = float((dampings / np.where(penalties > 0, penalties, 1.0)).max())
    return _DenseCorrection(decrement, decrement**2 * (1 / (1 - margin_change) + damping_ratio) / 2, column)


def _bound_rounding_loss(state: IdState, head_gradient: np.ndarray) -> float:
    """Bound the rise of the objective when the heads are rounded to float32. A row's curvature is at most 1/4."""
    assert state.layout
    remainders = np.abs(state.history[-1].point.head_remainders)
    # An id may repeat in a list, which `head_mean_squares` ignores.
    margin_variance = state.layout.max_row_length * np.square(remainders @ np.sqrt(state.layout.head_mean_squares))
    return float(2 * remainders @ np.abs(head_gradient) + margin_variance / 4 + state.id_l2 * remainders @ remainders)


def _bound_scoring_error(state: IdState, squared_norm: float, store: VectorStore) -> tuple[float, str]:
    """Bound the mean error of a float64 margin, a worker's plus a reader's. Also name the largest term's column."""
    layout, moments, point = state.layout, state.dense.moments, state.history[-1].point
    assert layout and moments
    dense_terms = np.abs(point.dense[:-1]) * (np.abs(moments.means) + np.sqrt(moments.variances))
    head_squares = layout.head_mean_squares.astype(np.float64)
    head_terms = np.abs(store.get_array(point.ids_digest)[layout.heads]) * np.sqrt(layout.max_row_length * head_squares)
    # No other id has a larger mean square than a head.
    tail_squares = min(layout.mean_square_sum, state.id_count * head_squares.min(initial=layout.mean_square_sum))
    terms = dict(zip(state.dense.feature_names, dense_terms.tolist(), strict=True))
    terms |= {name: head_terms[layout.find_heads(field)[0]].sum() for field, name in enumerate(state.field_names)}
    total = abs(point.dense[-1]) + dense_terms.sum() + head_terms.sum()
    total += math.sqrt(layout.max_row_length * tail_squares * squared_norm)
    rounding_count = 2 * (len(point.dense) + layout.max_row_length) + _CELL_ROUNDOFF_COUNT
    return float(rounding_count * _FLOAT64_ROUNDOFF * total), max(terms, key=terms.__getitem__)
