"""The change to a better basis when rounding errors could pass for curvature, and the limit of float64."""

import numpy as np
from msgspec.structs import replace

from detnewton.numerics.linear_solver import MIN_DAMPING, CholeskySolver, pack_symmetric
from detnewton.numerics.moments import ColumnMoments
from detnewton.optimizer.reference import CurvatureModel
from detnewton.optimizer.state import GradientRounding

ILL_CONDITIONED_DAMPING = 4e-6
"""For the step of a round that changes the basis. It hides rounding errors, and keeps the step reproducible."""
_MAX_INFLATION = 3e4
"""At this variance inflation, the rounding allowance of a float32 Hessian is about an eighth of its curvature."""
_MAX_DIAGONAL_RATIO = 1e15
_CELL_ROUNDING = 2.0**-49
"""Cells are stored with 48 bits."""
_MIN_FLOAT32 = 2.0**-149


def is_ill_conditioned(model: CurvatureModel) -> bool:
    diagonal = np.diag(model.solver.matrix) / model.frame.mean_curvature
    is_out_of_range = not model.is_precise and max(diagonal.max(), 1 / diagonal.min()) > _MAX_DIAGONAL_RATIO
    is_singular = model.solver.damping > MIN_DAMPING or model.solver.compute_inflations().max() > _MAX_INFLATION
    return bool(is_out_of_range or is_singular)


def improve_basis(model: CurvatureModel, is_beyond_precision: bool) -> CurvatureModel:
    """Return the same reference in a basis in which the next Hessian is more accurate.

    The first change is to float64 and to the origins as centres, since a mean can be far from the rows that have
    curvature. Later ones whiten the rows before their products are taken, until that would only magnify rounding.
    """
    assert model.reference is not None
    if model.is_precise and not is_beyond_precision:
        # Factorizing in reverse order keeps the transform upper triangular.
        conversion = CholeskySolver(model.solver.matrix[::-1, ::-1], model.rounding).inverse_factor[::-1, ::-1]
        transform = conversion @ model.transform
    else:
        transform = np.diag(np.append(1 / model.frame.basis.scales, 1.0))
        conversion = transform @ model.restore_gradient(np.eye(model.dimension))
    damping = np.diag(model.rounding * np.diag(model.solver.matrix))
    hessians = {g: pack_symmetric(conversion @ (h + damping) @ conversion.T) for g, h in model.hessians.items()}
    return CurvatureModel(
        model.frame,
        replace(model.reference, basis=model.frame.basis, transform=pack_symmetric(transform), hessians=hessians),
    )


def choose_raw_damping(model: CurvatureModel, row_count: float) -> float:
    """Return the `Decision.raw_damping` at which rounding errors change a term of a margin by about 1e6 at most."""
    if not model.is_precise:
        return 0.0
    damping = 1e-22 / row_count**0.5
    # Beyond this ratio to the curvature, the damping's own rounding error would slow the other directions.
    ratio = (model.compute_column_dampings(damping) * model.compute_variances()[:-1]).max(initial=0.0)
    return float(damping / max(1.0, ratio * MIN_DAMPING))


def assess_rounding(
    model: CurvatureModel, moments: ColumnMoments | None, row_count: float
) -> tuple[GradientRounding, int]:
    """Return the gradient's rounding error, and the column that adds most to it.

    With `moments`, exact dependences are set apart. Integers are stored exactly, so a combination of them that has no
    more curvature than float64 products would give it is 0 in every row.
    """
    if not model.is_precise or model.dimension == 1:
        return GradientRounding(), 0
    diagonal, whitening = model.raw_diagonal, model.compute_whitening()
    resolutions = np.maximum(np.spacing(np.abs(np.append(model.frame.basis.origins, 0.0))), 1.0)
    # Integers beyond 2**53 were rounded when they were read.
    read_errors = np.minimum(diagonal[-1] * (resolutions > 1) * resolutions**2 / 4, 1e-12 * diagonal)
    errors, directions = (_CELL_ROUNDING**2 * diagonal + read_errors) / row_count, np.zeros((0, model.dimension))
    product_errors = (_CELL_ROUNDING / 4) ** 2 * diagonal
    if moments is not None and (np.square(whitening) @ errors).sum() > 1e-12:
        is_integer = (moments.minima % 1 == 0) & (moments.maxima % 1 == 0) & (resolutions[:-1] == 1)
        product_errors[:-1] *= is_integer & ((moments.maxima - moments.minima) * _CELL_ROUNDING < 1 / 2)
        directions = _find_null_directions(model, whitening, product_errors)
    null_errors = directions * product_errors
    decrements = np.square(whitening - whitening @ null_errors.T @ directions).sum(axis=0) * errors
    return GradientRounding(float(decrements.sum()), list(directions), list(null_errors)), int(decrements[:-1].argmax())


def _find_null_directions(model: CurvatureModel, whitening: np.ndarray, errors: np.ndarray) -> np.ndarray:
    """Return the steps along which the loss has less curvature than the diagonal `errors`, orthonormal in those."""
    factor = model.solver.inverse_factor
    excesses, axes = np.linalg.eigh(factor @ model.loss_hessian @ factor.T - whitening * errors @ whitening.T)
    directions = axes[:, excesses < -model.rounding].T @ whitening
    directions /= np.sqrt(np.maximum(np.square(directions) @ errors, model.rounding))[:, None]
    directions *= (
        np.square(directions) * model.raw_diagonal > 1
    )  # Other columns only correlate with the error by chance.
    norms, axes = np.linalg.eigh(directions * errors @ directions.T)
    return np.asarray((axes[:, norms > 0.5] / np.sqrt(norms[norms > 0.5])).T @ directions)


def bound_underflow_gap(model: CurvatureModel, moments: ColumnMoments, objective: float) -> float:
    """Return the relative gap that the cells can hide which float32 underflows beside their column's extremes.

    `_choose_unit` sets their resolution. The gradient's error is at most that times the mean residual, which is at most
    about the `objective`.
    """
    ranges = moments.maxima - moments.minima
    resolutions = np.clip(_MIN_FLOAT32, ranges * _MIN_FLOAT32 / 2.0**31, ranges * _MIN_FLOAT32 / 1e-10)
    return float(objective * np.square(resolutions @ np.sqrt(model.compute_variances()[:-1])))


def find_extreme_column(model: CurvatureModel, moments: ColumnMoments) -> int:
    """Return the column through which the uncertainty of a coefficient moves a margin the most."""
    magnitudes = np.maximum(np.abs(moments.minima), np.abs(moments.maxima)) * (moments.minima < moments.maxima)
    return int((np.sqrt(model.compute_variances()[:-1]) * magnitudes).argmax())
