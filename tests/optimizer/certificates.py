"""Checks convergence certificates against the exact Hessian."""

import numpy as np
from scipy.linalg import eigh
from scipy.special import expit

from detnewton.optimizer.accuracy.convergence import compute_floor
from detnewton.optimizer.reference import CurvatureModel


def check_certificates(result, shards):
    """Check every certified point against the Hessian of the rows that count. Return the tightest ratio of the two."""
    features = np.vstack([shard.features for shard in shards]).astype(np.float64)
    ratios = []
    for update in result.updates:
        point = update.state.points[-1] if update.state.points else None
        if point is None or point.certificate is None:
            continue
        model = CurvatureModel(point.certificate.frame, update.reference)
        design = np.column_stack([features - model.frame.basis.origins, np.ones(len(features))]) @ model.transform.T
        margins = features @ point.coefficients[:-1] + point.coefficients[-1]
        leverages = np.square(design @ model.solver.inverse_factor.T).sum(axis=1)
        curvatures = expit(margins) * expit(-margins) * (leverages <= point.certificate.leverage * 1.001)
        hessian = design.T * curvatures @ design / len(design) + model.penalty
        smallest = eigh(hessian, model.solver.matrix, eigvals_only=True)[0]
        ratios.append(compute_floor(update.state.frame, point, len(design)) / smallest)
    assert max(ratios) <= 1 + 1e-6
    return max(ratios)
