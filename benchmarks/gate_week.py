"""The release gate on a week of healthy traffic with many categories: `python -m benchmarks.gate_week`.

The rows have 4 normal columns, a count, the hour of the day, a rare flag, 5 countries, and campaigns whose shares
follow Zipf's law. The volume, the click rate and the countries' shares swing daily, and all effects drift. Each hour 1%
of the campaigns, of any size, end and are replaced by new ones.

By default SciPy fits each hour on a sparse matrix, and its sums go to the gate's checks of segments and default values.
No other check runs. With `--cluster`, a local cluster with one replica and one worker retrains each hour from a Parquet
file, under the whole gate. With 3,000 campaigns that takes minutes for each hour.

Afterwards one country loses its clicks, which must be rejected. The exit status is 1 if any verdict is wrong.
"""

import argparse
import math
import shutil
import sys
import tempfile
from itertools import chain, islice
from pathlib import Path

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import spsolve
from scipy.special import expit

from benchmarks.gate_study import compute_volume_factor
from detnewton.formats.settings import TrainingSettings
from detnewton.numerics.moments import ColumnMoments
from detnewton.numerics.split_rows import build_split_rows
from detnewton.objective.profile import MIN_CATEGORY_ROW_COUNT
from detnewton.optimizer.statistics.column_modes import combine_modes, sample_repeated_values
from detnewton.optimizer.statistics.segment_sums import SegmentSums
from detnewton.validation.column_statistics import measure_columns
from detnewton.validation.default_values import accept_profiles, build_profiles, check_default_values
from detnewton.validation.segments import accept_segments, check_segments, measure_segments
from testing.cluster import RunningCluster
from testing.shards import write_columns

CATEGORICAL_NAMES = ["country", "campaign"]
COUNTRY_SHARES = {"us": 0.42, "de": 0.18, "br": 0.15, "in": 0.15, "jp": 0.1}
EFFECT_DEVIATION, HOURLY_DEVIATION, REPLACED_SHARE = 0.5, 0.05, 0.01


def generate_hours(seed, campaign_count, row_count, intercept):
    generator = np.random.default_rng(seed)
    ids, shares = np.arange(campaign_count), 1 / np.arange(1, campaign_count + 1)
    effects = generator.normal(0, EFFECT_DEVIATION, campaign_count + len(COUNTRY_SHARES) + 4)
    campaign_effects, country_effects, slopes = np.split(effects, [campaign_count, -4])
    for hour in range(sys.maxsize):
        effects *= math.sqrt(1 - (HOURLY_DEVIATION / EFFECT_DEVIATION) ** 2)
        effects += generator.normal(0, HOURLY_DEVIATION, len(effects))
        ended = np.flatnonzero(generator.random(campaign_count) < REPLACED_SHARE)
        ids[ended] = ids.max() + 1 + np.arange(len(ended))
        campaign_effects[ended] = generator.normal(0, EFFECT_DEVIATION, len(ended))
        count = int(row_count * compute_volume_factor(hour))
        mix = np.array([share * compute_volume_factor(hour + 5 * i) for i, share in enumerate(COUNTRY_SHARES.values())])
        campaigns, countries = (generator.choice(len(p), count, p=p / p.sum()) for p in (shares, mix))
        values = generator.standard_normal((4, count), np.float32)
        columns = {f"x{index}": row for index, row in enumerate(values)} | {
            "visit_count": generator.poisson(3, count),
            "hour_of_day": np.full(count, hour % 24),
            "is_rare": generator.random(count) < 1 / row_count,
            "country": np.array(list(COUNTRY_SHARES))[countries],
            "campaign": ids[campaigns],
        }
        margins = (0.4 + 0.2 * slopes) @ values + 0.2 * (columns["visit_count"] - 3) + campaign_effects[campaigns]
        margins += country_effects[countries] + 0.2 * math.cos(hour * math.pi / 12) + intercept
        yield columns | {"label": generator.random(count) < expit(margins)}


def build_matrix(columns):
    """Return the feature names, and the sparse matrix with a last column of ones."""
    names = [name for name in columns if name not in ("label", *CATEGORICAL_NAMES)]
    blocks, row_count = [sparse.csr_array(np.column_stack([columns[name] for name in names]))], len(columns["label"])
    for name in CATEGORICAL_NAMES:
        values, codes, counts = np.unique(columns[name], return_inverse=True, return_counts=True)
        is_kept = counts >= MIN_CATEGORY_ROW_COUNT
        indices = np.where(is_kept, is_kept.cumsum() - 1, is_kept.sum())[codes]
        entries = np.ones(row_count), indices, np.arange(row_count + 1)
        blocks.append(sparse.csr_array(entries, shape=(row_count, is_kept.sum() + 1)))
        names += [*(f'{name}="{value}"' for value in values[is_kept]), f"{name}=other"]
    return names, sparse.hstack([*blocks, sparse.csr_array(np.ones((row_count, 1)))], format="csr")


def fit_model(matrix, labels, l2):
    point, penalties = np.zeros(matrix.shape[1]), np.append(np.full(matrix.shape[1] - 1, l2 * len(labels)), 0)
    transposed = matrix.T.tocsr()
    while True:
        probabilities = expit(matrix @ point)
        gradient = transposed @ (probabilities - labels) + penalties * point
        hessian = transposed @ (sparse.diags_array(probabilities * (1 - probabilities)) @ matrix)
        point -= (step := spsolve((hessian + sparse.diags_array(penalties)).tocsc(), gradient))
        if step @ gradient < 1e-6 * len(labels):
            return point


def simulate_hours(hours, settings):
    """Yield whether each hour is published, and a description."""
    served, accepted_segments, accepted_profiles = {}, None, None
    for columns in hours:
        (names, matrix), labels = build_matrix(columns), columns["label"].astype(float)
        keys, point, row_count = [*names, ""], fit_model(matrix, labels, settings.l2), len(labels)
        served_point = np.array([served.get(key, served.get(key.split("=")[0] + "=other", 0.0)) for key in keys])
        residuals = [expit(matrix @ item) - labels for item in (point, served_point)]
        values = matrix.T @ np.column_stack([np.ones(row_count), labels, *residuals])
        numeric_count = names.index("is_rare") + 1
        rows = build_split_rows(matrix[:, :numeric_count].toarray(), labels)
        means, click_means = (values[:-1, :2] / values[-1, :2]).T
        variances, minima, maxima = means * (1 - means), np.floor(means), np.ceil(means)
        variances[:numeric_count] = rows.moments.variances
        minima[:numeric_count], maxima[:numeric_count] = rows.moments.minima, rows.moments.maxima
        moments = ColumnMoments(row_count, labels.sum(), 0.0, means, variances, click_means, minima, maxima)
        modes = combine_modes(sample_repeated_values(rows, 256))
        profiles = build_profiles(measure_columns(moments, row_count), modes, names)
        indices = np.arange(numeric_count - 1, len(names))
        segments = measure_segments(SegmentSums(1.0, 1.0, indices, [], values[[-1, *indices]].ravel()), names, 1.0)
        check = check_default_values(
            profiles, accepted_profiles, served_point, settings.gate_max_loss_increase, has_ranges=False
        )
        if not (check := check or check_segments(segments, accepted_segments, settings)):
            served = dict(zip(keys, point, strict=True))
            accepted_segments = accept_segments(segments, accepted_segments)
            accepted_profiles = accept_profiles(profiles, accepted_profiles)
        yield not check, f"{len(names)} features, {check.message if check else 'published'}"


def retrain_hours(hours, settings):
    """Yield whether each hour is published with its whole window, and a description."""
    with tempfile.TemporaryDirectory() as name:
        (root := Path(name) / "data").mkdir()
        cluster = RunningCluster(root, Path(name) / "state", "--workers=1", replica_count=1)
        try:
            cluster.wait_until_ready()
            for hour, columns in enumerate(hours):
                directory = write_columns(root / f"hour-{hour:04}/part-0.parquet", columns).parent
                (directory / "_SUCCESS").touch()
                options = {"categorical": CATEGORICAL_NAMES, "window": settings.window, "l2": settings.l2}
                retrain = cluster.client.submit_retrain(directory.name, **options)
                status = cluster.client.wait_for_retrain(retrain, timeout_seconds=3600)
                shutil.rmtree(root / f"hour-{hour - 2 * settings.window:04}", ignore_errors=True)
                description = f"{status.state}: {status.reason}, skipped {status.skipped_snapshots}"
                assert status.state != "failed", description
                yield status.state == "published" and not status.skipped_snapshots, description
        finally:
            cluster.stop()


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"seed": 0, "hours": 168, "campaigns": 3000, "rows": 300_000, "intercept": -3.0, "l2": 1e-6}
    for name, value in defaults.items():
        parser.add_argument(f"--{name}", type=type(value), default=value)
    parser.add_argument("--cluster", action="store_true")
    parser.add_argument("--window", type=int, default=1, help="only with --cluster")
    arguments = parser.parse_args()
    healthy_hours = generate_hours(arguments.seed, arguments.campaigns, arguments.rows, arguments.intercept)
    faulty_hours = (item | {"label": item["label"] & (item["country"] != "de")} for item in healthy_hours)
    hours = chain(islice(healthy_hours, arguments.hours), islice(faulty_hours, 1))
    settings, wrong_count = TrainingSettings(window=arguments.window, l2=arguments.l2), 0
    run_hours = retrain_hours if arguments.cluster else simulate_hours
    for hour, (is_published, description) in enumerate(run_hours(hours, settings)):
        wrong_count += is_published == (hour == arguments.hours)
        print(f"hour {hour}: {description}", flush=True)
    print(f"wrong verdicts: {wrong_count} of {arguments.hours + 1}")
    return int(wrong_count > 0)


if __name__ == "__main__":
    sys.exit(run_benchmark())
