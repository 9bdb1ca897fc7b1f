"""Compare 8-bit rows with summaries: the gap of their optimum, alone and with the exact gradient at a warm start.

Run from the repository root: python -m experiments.quantized_rows
"""

import numpy as np
from scipy.special import expit

from tests.optimizer.datasets import generate_hour

L2 = 1e-6


def load_hour(hour):
    shards = generate_hour(hour, shard_count=8, rows_per_shard=250_000, feature_count=20)
    labels = np.concatenate([shard.labels for shard in shards])
    return np.column_stack([np.vstack([shard.features for shard in shards]), np.ones(len(labels))]), labels


def quantize_rows(design):
    """Each tile of 250 rows has its own range for each column."""
    tiles = design.reshape(-1, 250, design.shape[1])
    minima, units = tiles.min(axis=1, keepdims=True), np.maximum(np.ptp(tiles, axis=1, keepdims=True), 1e-300) / 255
    return (minima + units * np.rint((tiles - minima) / units)).reshape(design.shape)


def compute_derivatives(design, labels, point):
    margins, penalty = design @ point, np.append(np.full(len(point) - 1, L2), 0.0)
    probabilities = expit(margins)
    loss = np.mean(np.logaddexp(0, margins) - labels * margins) + penalty @ point**2 / 2
    hessian = (design.T * (probabilities * (1 - probabilities))) @ design / len(labels) + np.diag(penalty)
    return loss, (probabilities - labels) @ design / len(labels) + penalty * point, hessian


def minimize_loss(design, labels, point, slope=0.0):
    for _ in range(8):
        _, gradient, hessian = compute_derivatives(design, labels, point)
        point = point - np.linalg.solve(hessian, gradient + slope)
    return point


def main():
    anchor, (design, labels) = minimize_loss(*load_hour(0), np.append(np.zeros(20), -3.0)), load_hour(1)
    quantized = quantize_rows(design)
    optimum = compute_derivatives(design, labels, minimize_loss(design, labels, anchor))[0]
    slope = compute_derivatives(design, labels, anchor)[1] - compute_derivatives(quantized, labels, anchor)[1]
    points = {
        "warm start": anchor,
        "8-bit rows": minimize_loss(quantized, labels, anchor),
        "8-bit rows and the exact gradient": minimize_loss(quantized, labels, anchor, slope),
    }
    for name, point in points.items():
        print(f"{name}: gap {compute_derivatives(design, labels, point)[0] / optimum - 1:.2g}")


if __name__ == "__main__":
    main()
