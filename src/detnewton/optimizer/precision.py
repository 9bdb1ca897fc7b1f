"""The change to a better basis when rounding errors could pass for curvature, and the limit of float64."""

import numpy as np
from msgspec.structs import replace

from detnewton.numerics.linear_solver import MIN_DAMPING, CholeskySolver, pack_symmetric
from detnewton.numerics.moments import ColumnMoments
from detnewton.optimizer.reference import CurvatureModel

ILL_CONDITIONED_DAMPING = 4e-6
"""For the step of a round that changes the basis. It hides rounding errors, and keeps the step reproducible."""
_MAX_INFLATION = 3e4
"""At this variance inflation, the rounding allowance of a float32 Hessian is about an eighth of its curvature."""
_MAX_DIAGONAL_RATIO = 1e15
_MAX_RAW_INFLATION = 1e22
"""Cells are stored with 48 bits, so beyond this a column differs from a combination of others only by rounding."""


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
    return CurvatureModel(model.frame, replace(model.reference, transform=pack_symmetric(transform), hessians=hessians))


def find_dependent_column(model: CurvatureModel) -> int | None:
    """Return a column that others reproduce to within rounding, if the penalty does not settle it."""
    if not model.is_precise:
        return None
    inverse = model.restore_gradient(np.eye(model.dimension))
    inflations = (model.compute_variances() * ((inverse @ model.solver.matrix) * inverse).sum(axis=1))[:-1]
    return int(inflations.argmax()) if inflations.max(initial=0.0) > _MAX_RAW_INFLATION else None


def find_extreme_column(model: CurvatureModel, moments: ColumnMoments) -> int:
    """Return the column through which the uncertainty of a coefficient moves a margin the most."""
    magnitudes = np.maximum(np.abs(moments.minima), np.abs(moments.maxima)) * (moments.minima < moments.maxima)
    return int((np.sqrt(model.compute_variances()[:-1]) * magnitudes).argmax())
