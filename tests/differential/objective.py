"""The training objective in extended precision, written independently of the product's numerics.

    objective = sum(weight * log_loss(offset + features @ coefficients + intercept)) / sum(weight)
                + l2 / 2 * sum(coefficients ** 2)

A `point` holds the parameters in a basis where columns are centred and nearly equal columns are differenced. Newton's
method is affine invariant, so the basis changes only rounding errors. Conversions between bases use exact fractions.
"""

from fractions import Fraction

import numpy as np

EXTENDED = np.longdouble
assert np.finfo(EXTENDED).nmant >= 63, "np.longdouble must represent every int64 exactly"


def convert_to_fraction(value):
    return Fraction(*value.as_integer_ratio())


def round_to_extended(fraction):
    leading = float(fraction)
    return EXTENDED(leading) + EXTENDED(float(fraction - Fraction(leading)))


def compute_distinct_median(values):
    """Return the lower median of the distinct values, in which a sentinel counts once however frequent it is."""
    distinct = np.unique(values)
    return distinct[(len(distinct) - 1) // 2]


def build_basis(features):
    """Return the basis columns, the centre of each, and {index: index of the column subtracted from it}."""
    centres = np.array([compute_distinct_median(column) for column in features])
    columns = features - centres[:, None]
    approximations = columns.astype(float)
    parents = {}
    for index in range(1, len(features)):
        distances = np.abs(approximations[:index] - approximations[index]).max(axis=1)
        distances[list(parents)] = np.inf
        parent = int(distances.argmin())
        if distances[parent] < 1e-3 * np.abs(approximations[index]).max():
            parents[index] = parent
            difference = features[index] - features[parent]
            subtracted = difference - features[index]
            rounding_error = (features[index] - (difference - subtracted)) - (features[parent] + subtracted)
            centres[index] = compute_distinct_median(difference)
            columns[index] = (difference - centres[index]) + rounding_error
    return columns, centres, parents


class Objective:
    """The objective on the rows of `shards`. Matrices have shape (parameter, row), with the intercept last."""

    def __init__(self, shards, l2):
        weights = np.concatenate([shard.weights for shard in shards]).astype(EXTENDED)
        included = weights > 0

        def concatenate_rows(arrays):
            return np.concatenate(arrays)[included].astype(EXTENDED)

        self.l2 = EXTENDED(l2)
        self.weights = weights[included] / weights.sum()
        self.signs = 2 * concatenate_rows([shard.labels for shard in shards]) - 1
        self.offsets = concatenate_rows([shard.offsets for shard in shards])
        self.shard_indices = np.repeat(np.arange(len(shards)), [len(shard.labels) for shard in shards])[included]
        features = np.ascontiguousarray(concatenate_rows([shard.features for shard in shards]).T)
        columns, centres, self.parents = build_basis(features)
        self.centres = [convert_to_fraction(centre) for centre in centres]
        self.raw_design = np.vstack([features, np.ones_like(self.weights)])
        self.design = np.vstack([columns, np.ones_like(self.weights)])
        self.design_magnitudes = np.abs(self.design)
        # The penalty is the squared norm of point @ penalty_factor, halved.
        self.penalty_factor = np.eye(len(features) + 1, len(features), dtype=EXTENDED)
        for index, parent in self.parents.items():
            self.penalty_factor[index, parent] = -1
        self.penalty_factor *= np.sqrt(self.l2)

    def convert_to_point(self, coefficients, intercept):
        values = [convert_to_fraction(value) for value in coefficients]
        for index, parent in self.parents.items():
            values[parent] += values[index]
        shift = sum(value * centre for value, centre in zip(values, self.centres, strict=True))
        return np.array([round_to_extended(value) for value in [*values, convert_to_fraction(intercept) + shift]])

    def convert_to_model(self, point):
        """Return (coefficients, intercept) for the raw columns, as exact fractions."""
        *values, intercept = (convert_to_fraction(value) for value in point)
        intercept -= sum(value * centre for value, centre in zip(values, self.centres, strict=True))
        for index, parent in self.parents.items():
            values[parent] -= values[index]
        return tuple(values), intercept

    def compute_margins(self, point):
        """Return signed margins, which are positive for a correctly classified row."""
        return self.signs * (self.offsets + np.dot(point, self.design))

    def compute_row_losses(self, margins):
        return self.weights * (np.maximum(-margins, 0) + np.log1p(compute_decay(margins)))

    def compute_value(self, point, margins):
        return self.compute_row_losses(margins).sum() + np.square(point @ self.penalty_factor).sum() / 2

    def evaluate_model(self, coefficients, intercept):
        """Return the objective of a model on the raw columns. Margins with cancellation are computed exactly."""
        point = self.convert_to_point(coefficients, intercept)
        margins = self.compute_margins(point)
        parameters = [convert_to_fraction(value) for value in (*coefficients, intercept)]
        magnitudes = np.dot(np.abs(point), self.design_magnitudes)
        for row in np.flatnonzero(magnitudes > 1e6 * np.maximum(np.abs(margins), 1)):
            cells = map(convert_to_fraction, self.raw_design[:, row])
            product = sum(parameter * cell for parameter, cell in zip(parameters, cells, strict=True))
            margins[row] = self.signs[row] * round_to_extended(product + convert_to_fraction(self.offsets[row]))
        squared_norm = round_to_extended(sum(parameter**2 for parameter in parameters[:-1]))
        return self.compute_row_losses(margins).sum() + self.l2 / 2 * squared_norm


def compute_decay(margins):
    """Return exp(-|margin|), flushed to zero before its products become subnormal, which is slow."""
    magnitudes = np.abs(margins)
    return np.where(magnitudes < 5000, np.exp(-np.minimum(magnitudes, 5000)), 0)


def compute_probabilities(margins):
    """Return the probabilities of the opposite label and of the observed label, each to full relative precision."""
    decay = compute_decay(margins)
    smaller, larger = decay / (1 + decay), 1 / (1 + decay)
    return np.where(margins > 0, smaller, larger), np.where(margins > 0, larger, smaller)
