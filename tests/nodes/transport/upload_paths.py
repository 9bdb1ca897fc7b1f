"""Throttled paths from a worker to a replica."""

import numpy as np

from detnewton.optimizer.task import count_hessian_values


def build_hessian(dimension):
    return np.ones(count_hessian_values(dimension))
