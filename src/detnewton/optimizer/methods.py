"""What each value of the `curvature` setting changes. All share the line search and the convergence check."""

import dataclasses

from detnewton.formats.settings import Curvature, TrainingSettings


@dataclasses.dataclass(frozen=True)
class Method:
    uses_local_steps: bool = True
    exponent: float | None = None
    """On the determinants; None for the largest at which no worker dominates."""
    corrects_bias: bool = False
    """Workers scale their steps by the inversion bias of Gaussian rows."""
    may_pool: bool = False
    always_pools: bool = False
    uses_reference: bool = True
    """Otherwise steps come from gradients alone, and Hessians only verify convergence."""


_METHODS = {
    Curvature.AUTO: Method(may_pool=True),
    Curvature.DETERMINANTAL: Method(),
    Curvature.POOLED: Method(may_pool=True, always_pools=True),
    Curvature.MEAN: Method(exponent=0.0),
    Curvature.RAW_DETERMINANT: Method(exponent=1.0),
    Curvature.CORRECTED_MEAN: Method(exponent=0.0, corrects_bias=True),
    Curvature.REFERENCE_BFGS: Method(uses_local_steps=False, may_pool=True),
    Curvature.LBFGS: Method(uses_local_steps=False, uses_reference=False),
}


def get_method(settings: TrainingSettings) -> Method:
    """With `l1`, which coefficients are 0 depends on the whole Hessian, and local steps cannot be averaged."""
    return _METHODS[Curvature.POOLED if settings.l1 > 0 else settings.curvature]
