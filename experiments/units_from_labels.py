"""Counts the hours that label-based tests for a change of units would reject. See journal/decisions/train-windows.md.

Run `python -m experiments.units_from_labels` in the repository's root. Each hour is scored on all its rows by the
exact optimum of the window's other hours, which is more than a retrain knows.
"""

from collections import Counter, defaultdict

import numpy as np
from scipy.special import expit

from detnewton.numerics.metrics import compute_entropy
from tests.validation.ordinary_traffic import generate_ordinary_hours

HOUR_COUNT, ROW_COUNT, SEED_COUNT = 168, 10_000, 2
MIN_SCALE_RATIO, MIN_Z_SCORE = 5.0, 3.0


def generate_existing_traffic(seed):
    """Yield each hour's features, of which the first is `relevance`, and labels."""
    for hour in generate_ordinary_hours(seed, HOUR_COUNT, ROW_COUNT):
        names = [*sorted(hour.feature_names, key=lambda name: name != "relevance"), "label"]
        table = np.column_stack([np.concatenate([site[name] for site in hour.sites.values()]) for name in names])
        yield table[:, :-1], table[:, -1]


def generate_shifted_traffic(seed, shift):
    """Only the features' distribution changes: the click probability is the same function of them in every hour."""
    generator = np.random.default_rng(seed)
    for hour in range(HOUR_COUNT):
        factor = 10 if hour % 30 == 29 else 1
        relevance = generator.normal(size=ROW_COUNT)
        if shift == "linear discount":
            column = 0.05 * factor * generator.random(ROW_COUNT)
            effect = 4 * column
        elif shift == "logarithmic bid":
            column = factor * generator.lognormal(0, 0.5, ROW_COUNT)
            effect = 0.5 * np.log(column)
        else:
            column = factor * generator.exponential(1, ROW_COUNT)
            effect = 1.5 * column / (1 + column)
        labels = generator.random(ROW_COUNT) < expit(relevance + effect - 3)
        yield np.column_stack([relevance, column]), labels.astype(float)


def fit_model(hours):
    """Return a function from features to margins. The penalty is 1e-4 on the standardized coefficients."""
    features, labels = map(np.concatenate, zip(*hours, strict=True))
    means, deviations = features.mean(axis=0), features.std(axis=0)
    deviations[deviations == 0] = 1
    design = np.column_stack([(features - means) / deviations, np.ones(len(labels))])
    penalties = np.append(np.full(len(means), 1e-4 * len(labels)), 0)
    point = np.zeros(len(penalties))
    for _ in range(50):
        probabilities = expit(design @ point)
        hessian = (design.T * (probabilities * (1 - probabilities))) @ design + np.diag(penalties)
        step = np.linalg.solve(hessian, design.T @ (probabilities - labels) + penalties * point)
        point -= step
        if np.abs(step).max() < 1e-4:
            return lambda rows: (rows - means) / deviations @ point[:-1] + point[-1]
    raise RuntimeError("Newton's method did not converge in 50 steps")


def run_tests(compute_margins, older_deviations, features, labels):
    """Return whether each test rejects the hour."""

    def compute_losses(rows):
        margins = compute_margins(rows)
        return np.logaddexp(0, margins) - labels * margins

    def is_significant(differences):
        return bool(differences.mean() > MIN_Z_SCORE * differences.std() / np.sqrt(len(differences)))

    losses, deviations = compute_losses(features), features.std(axis=0)
    with np.errstate(all="ignore"):
        ratios = deviations / np.clip(deviations, older_deviations.min(axis=0), older_deviations.max(axis=0))
        distances = np.abs(np.log(ratios))
    is_scaled = np.isfinite(distances) & (distances > np.log(MIN_SCALE_RATIO))
    has_high_loss = is_significant(losses - compute_entropy(labels.mean()))
    return {
        "loss": has_high_loss,
        "scale and loss": bool(is_scaled.any()) and has_high_loss,
        "rescaling": is_significant(losses - compute_losses(features / np.where(is_scaled, ratios, 1))),
    }


def count_rejections(hours, window, counts):
    deviations = np.array([features.std(axis=0) for features, _ in hours])
    for index in range(window - 1, len(hours)):
        older, (features, labels) = slice(index - window + 1, index), hours[index]
        compute_margins = fit_model(hours[older])
        for factor in (1, 10, 0.1):
            scaled = np.column_stack([factor * features[:, 0], features[:, 1:]])
            counts[factor].update(run_tests(compute_margins, deviations[older], scaled, labels), hour_count=1)


def print_rejections():
    for name in ("existing", "linear discount", "logarithmic bid", "saturating popularity"):
        for window in (4, 24):
            counts = defaultdict(Counter)
            for seed in range(SEED_COUNT):
                hours = generate_existing_traffic(seed) if name == "existing" else generate_shifted_traffic(seed, name)
                count_rejections(list(hours), window, counts)
            for factor, test_counts in counts.items():
                print(f"{name}, window {window}, relevance times {factor}: {dict(test_counts)}", flush=True)


if __name__ == "__main__":
    print_rejections()
