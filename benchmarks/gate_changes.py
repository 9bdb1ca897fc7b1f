"""Both errors of the release gate with categories and changed columns: `python -m benchmarks.gate_changes`.

Each random setting runs on a local cluster. For each of `CHANGES`, an hour with other settings, and often with another
volume or signal strength, follows a large hour. Another model then runs on ordinary traffic in which campaigns end and
start. Each model is compared with the one in service by its true log-loss.
"""

import argparse
import shutil
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from scipy.optimize import brentq
from scipy.special import expit

from benchmarks.gate_study import MIN_ROW_COUNT, compute_volume_factor, format_ordinary_group, run_study
from testing.cluster import RunningCluster

POPULATION_SIZE = 100_000
MAX_CELL_COUNT = 12_000_000
USUAL_INPUTS = {"columns": ["price", "latitude", "campaign"], "categorical": ["campaign"], "offset": "prior"}
CHANGES = {
    "rare categories": ({}, {}),
    "dropped column": ({}, {"columns": ["latitude", "campaign"]}),
    "dropped weak column": ({}, {"columns": ["price", "campaign"]}),
    "dropped weak column, large l2": ({}, {"columns": ["price", "campaign"], "l2": 0.03}),
    "dropped redundant column": ({"columns": ["price", "price_proxy", "latitude", "campaign"]}, {}),
    "renamed column": ({}, {"columns": ["price_copy", "latitude", "campaign"]}),
    "column replaced by a proxy": ({}, {"columns": ["price_proxy", "latitude", "campaign"]}),
    "dropped categories": ({}, {"categorical": []}),
    "added categories": ({"categorical": []}, {}),
    "dropped offset": ({}, {"offset": None}),
    "renamed offset": ({}, {"offset": "prior_copy"}),
    "offset replaced by a proxy": ({}, {"offset": "prior_proxy"}),
    "added offset": ({"offset": None}, {}),
    "added noise as offset": ({"offset": None}, {"offset": "noise"}),
}


class Impressions:
    """A finite population, with numeric columns, a campaign and an offset that is correlated with a feature."""

    def __init__(self, generator):
        self._generator = generator
        self.feature_count = int(generator.choice([3, 20, 100]))
        self.campaign_count = int(generator.choice([10, 40, 150, 400]))
        self.click_rate = float(generator.choice([0.001, 0.003, 0.02, 0.1, 0.3]))
        self.sampling_rate = min(
            1.0, float(generator.choice([1.0 if self.click_rate > 0.01 else 0.05, 5 * self.click_rate]))
        )
        self.is_weighted = generator.random() < 0.5
        features = generator.standard_normal((self.feature_count, POPULATION_SIZE), np.float32)
        price, latitude, prior, noise, price_error, prior_error = generator.standard_normal((6, POPULATION_SIZE))
        price = generator.choice([0, 0.6]) * features[0] + (price if generator.random() < 0.5 else 2.0 * (price > 0))
        prior = generator.uniform(0.2, 1.2) * (prior + generator.uniform(-0.6, 0.6) * features[0])
        prior_mean, shares = (
            generator.choice([0, -3]),
            1 / np.arange(1, self.campaign_count + 1) ** generator.choice([0.0, 1.0]),
        )
        self._slots = generator.choice(self.campaign_count, POPULATION_SIZE, p=shares / shares.sum())
        self._ids, self._effect_deviation = generator.permutation(self.campaign_count), generator.choice([0.2, 0.5, 1])
        self._effects = self._effect_deviation * generator.normal(size=self.campaign_count)
        margins = generator.normal(size=self.feature_count) @ features
        self._margins = 0.8 * margins / margins.std() + generator.uniform(0.2, 1) * price + 0.05 * latitude
        self._columns = {f"x{index:03}": values for index, values in enumerate(features)} | {
            "price": 10 + price,
            "price_copy": 10 + price,
            "price_proxy": price + generator.uniform(0.2, 1.5) * price_error,
            "latitude": 40 + latitude,
            "prior": prior_mean + prior,
            "prior_copy": prior_mean + prior,
            "prior_proxy": prior_mean + prior + generator.uniform(0.1, 0.8) * prior_error,
            "noise": generator.uniform(0.1, 1) * noise,
        }
        self.set_strength(1.0)

    def set_strength(self, strength):
        """Scale all true coefficients but that of the offset."""
        margins = strength * (self._margins + self._effects[self._slots]) + self._columns["prior"]
        intercept = brentq(lambda value: expit(margins + value).mean() - self.click_rate, -50, 50)
        self._probabilities, self._columns["campaign"] = expit(margins + intercept), self._ids[self._slots]

    def replace_campaigns(self, share):
        slots = np.flatnonzero(self._generator.random(self.campaign_count) < share)
        self._ids[slots] = self._ids.max() + 1 + np.arange(len(slots))
        self._effects[slots] = self._effect_deviation * self._generator.normal(size=len(slots))
        self.set_strength(1.0)

    @property
    def click_share(self):
        """Of the rows that sampling keeps."""
        return self.click_rate / (self.click_rate + self.sampling_rate * (1 - self.click_rate))

    def draw_table(self, row_count):
        generator, row_count = self._generator, max(MIN_ROW_COUNT, int(row_count))
        labels = generator.random(row_count) < self.click_share
        rows = np.empty(row_count, np.intp)
        for is_selected, shares in ((labels, self._probabilities), (~labels, 1 - self._probabilities)):
            rows[is_selected] = generator.choice(POPULATION_SIZE, is_selected.sum(), p=shares / shares.sum())
        weights = np.where(labels, 1.0, 1 / self.sampling_rate)
        return pa.table(
            {name: values[rows] for name, values in self._columns.items()} | {"label": labels, "weight": weights}
        )

    def build_settings(self, changes):
        settings = USUAL_INPUTS | changes
        settings["features"] = [*(f"x{index:03}" for index in range(self.feature_count)), *settings.pop("columns")]
        settings |= {"weight": "weight"} if self.is_weighted else {"negative_sampling_rate": self.sampling_rate}
        return {name: value for name, value in settings.items() if value}

    def compute_log_loss(self, model):
        margins = model.compute_margins(self._columns)
        return float(np.mean(np.logaddexp(0, margins) - self._probabilities * margins))


def run_setting(seed, arguments):
    """Return (group, is_published, true relative increase of the log-loss) for each compared retrain."""
    generator, results = np.random.default_rng(seed), []
    impressions, holdout_fraction = Impressions(generator), float(generator.choice([0, 0, 0.01, 0.2]))
    parameter_count = impressions.feature_count + impressions.campaign_count
    max_row_count = min(200_000, arguments.cells // parameter_count)

    def write_hour(snapshot, row_count):
        (directory := cluster.data_directory / snapshot).mkdir(parents=True)
        pq.write_table(impressions.draw_table(row_count), directory / "part-0.parquet", compression="none")
        (directory / "_SUCCESS").touch()

    def run_retrain(snapshot, model_name, changes):
        settings = impressions.build_settings(changes) | {"model": model_name, "holdout_fraction": holdout_fraction}
        return cluster.client.wait_for_retrain(cluster.client.submit_retrain(snapshot, **settings), timeout_seconds=600)

    def compare_hour(snapshot, row_count, served, group, changes):
        """Return the status of the retrain whose model is in service afterwards."""
        write_hour(snapshot, row_count)
        status = run_retrain(snapshot, served.model, changes)
        shutil.rmtree(cluster.data_directory / snapshot)
        if status.state in ("published", "rejected"):
            before, after = (
                impressions.compute_log_loss(cluster.client.get_model(s.version)) for s in (served, status)
            )
            is_published, increase = status.state == "published", after / before - 1
            results.append((group, is_published, increase))
            if increase > 0.03 if is_published else increase < 0:
                description = f"seed {seed}, {snapshot}, {row_count:.0f} of {max_row_count} rows: {status.reason}"
                print(f"{status.state} {increase:+.1%}, {group}, {description}", flush=True)
        return status if status.state == "published" else served

    with tempfile.TemporaryDirectory() as name:
        (Path(name) / "data").mkdir()
        cluster = RunningCluster(Path(name) / "data", Path(name) / "state", "--workers=1", replica_count=1)
        try:
            write_hour("hour-000", max_row_count)
            cluster.wait_until_ready()
            for index, group in enumerate(arguments.changes, 1):
                before, after = CHANGES[group]
                served = run_retrain("hour-000", f"change-{index}", before)
                factor = 10 ** -generator.uniform(0.3, 3) if index == 1 or generator.random() < 0.3 else 1.0
                impressions.set_strength(generator.choice([1, 1, 0.8, 1.25]))
                if served.state == "published":
                    compare_hour(f"hour-{index:03}", factor * max_row_count, served, group, after)
            impressions.set_strength(1.0)
            row_count = max_row_count / 10 ** generator.uniform(0.3, 1)
            click_ratio = row_count * min(impressions.click_share, 1 - impressions.click_share) / parameter_count
            group = format_ordinary_group(click_ratio)
            write_hour("hour-100", row_count)
            served, churn = run_retrain("hour-100", "ordinary", {}), generator.choice([0, 0.02])
            for hour in range(1, 1 + arguments.hours * (served.state == "published")):
                impressions.replace_campaigns(churn)
                served = compare_hour(f"hour-{100 + hour}", row_count * compute_volume_factor(hour), served, group, {})
        finally:
            cluster.stop()
    return results


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--changes", nargs="+", choices=CHANGES, default=list(CHANGES))
    run_study(run_setting, parser, default_setting_count=20, default_cell_count=MAX_CELL_COUNT)
