"""The release gate on a week of healthy traffic with many categories: `python -m benchmarks.gate_week`.

A local cluster with one replica and one worker retrains each hour from a Parquet file. Only `categorical`, and `window`
and `l2` if given, differ from the defaults. The rows have 4 normal columns, a count, the hour of the day, a rare flag,
5 countries, and campaigns whose shares follow Zipf's law. The volume, the click rate and the countries' shares swing
daily, and all effects drift. Each hour 1% of the campaigns, of any size, end and are replaced by new ones.

Afterwards one country loses its clicks, which must be rejected. The exit status is 1 if any verdict is wrong.
"""

import argparse
import math
import shutil
import sys
import tempfile
from pathlib import Path

import numpy as np
from scipy.special import expit

from benchmarks.gate_study import compute_volume_factor
from tests.support.cluster import RunningCluster
from tests.support.shards import write_columns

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


def count_wrong_verdicts(cluster, arguments):
    hours = generate_hours(arguments.seed, arguments.campaigns, arguments.rows, arguments.intercept)
    settings, wrong_count = {"categorical": ["country", "campaign"], "window": arguments.window, "l2": arguments.l2}, 0
    for hour, columns in zip(range(arguments.hours + 1), hours, strict=False):
        is_faulty, directory = hour == arguments.hours, cluster.data_directory / f"hour-{hour:04}"
        columns["label"] &= (columns["country"] != "de") | (not is_faulty)
        write_columns(directory / "part-0.parquet", columns)
        (directory / "_SUCCESS").touch()
        retrain = cluster.client.submit_retrain(directory.name, **settings)
        status = cluster.client.wait_for_retrain(retrain, timeout_seconds=600)
        wrong_count += status.state != ("rejected" if is_faulty else "published") or bool(status.skipped_snapshots)
        feature_count = len(cluster.client.get_model().feature_names)
        sizes = f"{len(columns['label'])} rows, {columns['label'].sum()} clicks, {feature_count} features in service"
        print(f"hour {hour}: {sizes}, {status.state}: {status.reason}", *status.skipped_snapshots.items(), flush=True)
        shutil.rmtree(cluster.data_directory / f"hour-{hour - 2 * arguments.window:04}", ignore_errors=True)
    return wrong_count


def run_benchmark():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"seed": 0, "hours": 168, "campaigns": 3000, "rows": 200_000, "window": 1, "intercept": -1.5, "l2": 1e-6}
    for name, value in defaults.items():
        parser.add_argument(f"--{name}", type=type(value), default=value)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        (Path(name) / "data").mkdir()
        cluster = RunningCluster(Path(name) / "data", Path(name) / "state", "--workers=1", replica_count=1)
        try:
            cluster.wait_until_ready()
            wrong_count = count_wrong_verdicts(cluster, arguments)
        finally:
            cluster.stop()
    print(f"wrong verdicts: {wrong_count} of {arguments.hours + 1}")
    return int(wrong_count > 0)


if __name__ == "__main__":
    sys.exit(run_benchmark())
