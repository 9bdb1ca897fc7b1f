"""Finds the feature that a model assigns to a cell."""

import numpy as np


def get_feature_names(model, values):
    margins = model.compute_margins({"c": values}) - model.intercept
    return [model.feature_names[np.abs(margin - model.coefficients).argmin()] for margin in margins]
