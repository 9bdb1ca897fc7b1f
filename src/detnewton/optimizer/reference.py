"""The reference: the matrices that the leader and the workers share, and the basis that they are in."""

from functools import cached_property

import msgspec
import numpy as np
from scipy.linalg import solve_triangular

from detnewton.numerics.linear_solver import CholeskySolver, pack_symmetric, unpack_symmetric
from detnewton.objective.basis import Basis
from detnewton.optimizer.task import Frame

FORMAT_VERSION = 2
_FLOAT32_ROUNDING, _FLOAT64_ROUNDING = 4e-6, 1e-13
"""Allowances for the rounding error of a Hessian, relative to its diagonal."""


class Reference(msgspec.Struct, frozen=True, kw_only=True, eq=False):
    """Each group's mean Hessian, without the penalty. It guides steps and measures leverage, but is never a bound."""

    format_version: int = FORMAT_VERSION
    basis: Basis
    transform: np.ndarray | None
    """A packed upper triangular matrix that replaces the basis's own. Hessians are then computed in float64."""
    hessians: dict[str, np.ndarray]
    """Packed upper triangles."""


class CurvatureModel:
    """A reference, unpacked. Its matrices are in the basis; `transform` takes a gradient there."""

    def __init__(self, frame: Frame, reference: Reference | None) -> None:
        self.frame = frame
        self.reference = reference
        self.dimension = len(frame.penalty.l2)
        packed_transform = reference.transform if reference else None
        self.is_precise = packed_transform is not None
        self.rounding = _FLOAT64_ROUNDING if self.is_precise else _FLOAT32_ROUNDING
        if packed_transform is None:
            self.transform = frame.basis.build_transform()
            self.penalty = np.diag(frame.penalty.l2 * np.diag(self.transform) ** 2)
        else:
            self.transform = np.triu(unpack_symmetric(packed_transform, self.dimension))
            self.penalty = (self.transform * frame.penalty.l2) @ self.transform.T
        if reference is None:
            self.hessians = dict.fromkeys(frame.group_shares, frame.mean_curvature * np.eye(self.dimension))
        else:
            self.hessians = {g: unpack_symmetric(reference.hessians[g], self.dimension) for g in frame.group_shares}

    @cached_property
    def solver(self) -> CholeskySolver:
        """Of the penalized Hessian of all groups."""
        return CholeskySolver(self.sum_hessians(self.hessians))

    def sum_hessians(self, replacements: dict[str, np.ndarray]) -> np.ndarray:
        """Return the penalized Hessian of all groups, with `replacements` in place of those groups' own."""
        hessians = self.hessians | replacements
        return sum((share * hessians[group] for group, share in sorted(self.frame.group_shares.items())), self.penalty)

    def convert_step(self, step: np.ndarray) -> np.ndarray:
        """Return `step` in the basis. `transform.T` takes it back."""
        return np.asarray(solve_triangular(self.transform, step, trans="T", check_finite=False))

    def restore_gradient(self, gradient: np.ndarray) -> np.ndarray:
        """Take `gradient`, or each column of a matrix, back from the basis."""
        return np.asarray(solve_triangular(self.transform, gradient, check_finite=False))

    def compute_variances(self) -> np.ndarray:
        """Return the diagonal of the inverse of the penalized Hessian, in the units of a step."""
        return np.asarray(np.square(self.solver.inverse_factor @ self.transform).sum(axis=0))

    def subtract_rounding(self, hessian: np.ndarray) -> np.ndarray:
        return np.asarray(hessian - np.diag(self.rounding * np.diag(hessian)))

    def replace_hessians(self, packed_means: dict[str, np.ndarray]) -> "CurvatureModel":
        """Return the model with these groups' Hessians in place of its own."""
        packed = {g: packed_means[g] if g in packed_means else pack_symmetric(h) for g, h in self.hessians.items()}
        reference = Reference(
            basis=self.frame.basis,
            transform=self.reference.transform if self.reference else None,
            hessians={g: h.astype(np.float64 if self.is_precise else np.float32) for g, h in sorted(packed.items())},
        )
        return CurvatureModel(self.frame, reference)
