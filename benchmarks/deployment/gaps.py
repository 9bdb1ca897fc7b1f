"""The gap of a published model on the rows that it declares, from the sums that `gradients` logged."""

from collections import defaultdict

import numpy as np

from benchmarks.deployment.plan import parse_snapshot_name
from benchmarks.deployment.snapshots import count_file_rows
from benchmarks.verification import estimate_gap, sum_derivatives
from detnewton.data.synthetic.rows import compute_row_counts, generate_blocks

HESSIAN_ROWS_PER_REGION = 100_000


def estimate_hessian(plan, name, point):
    """Return the mean Hessian of the loss, from a regenerated sample of each region. Hours differ only in labels."""
    spec, regions = plan.build_spec(name), defaultdict(list)
    for file in plan.list_files(name, 0):
        regions[spec.get_site_index(file.shard_index)].append(file.shard_index)
    row_counts, hessian = np.array(compute_row_counts(spec)), 0.0
    for indices in regions.values():
        sample_count, region_hessian = 0, 0.0
        for block in (block for index in indices for block in generate_blocks(spec, index)):
            row_count, _, _, block_hessian = sum_derivatives(block.features, block.labels, point)
            sample_count, region_hessian = sample_count + row_count, region_hessian + block_hessian
            if sample_count >= HESSIAN_ROWS_PER_REGION:
                break
        hessian += region_hessian / sample_count * row_counts[indices].sum()
    return hessian / sum(row_counts[indices].sum() for indices in regions.values())


class GapChecker:
    def __init__(self, plan, sum_events):
        self._plan = plan
        self._sums = defaultdict(dict)
        for event in sum_events:
            self._sums[event["version"]][event["host"]] = event["sums"]
        self._hessians = {}
        """By series and generated hours. The models of the same rows are nearly equal."""

    def compute_gap(self, model):
        """Return None unless the collected sums have the share of the window's rows that the model declares."""
        if not (parts := list(self._sums[model["version"]].values())):
            return None
        name, _ = parse_snapshot_name(model["snapshot"])
        hours = self._plan.list_window_hours(model["snapshot"])
        row_count, loss, *gradient = np.sum(parts, axis=0)
        if row_count != round(model["coverage"] * len(hours) * sum(count_file_rows(self._plan, name).values())):
            return None
        point = np.array([*model["coefficients"], model["intercept"]])
        if (key := (name, *hours)) not in self._hessians:
            self._hessians[key] = estimate_hessian(self._plan, name, point)
        return estimate_gap(
            point, model["l2"], [(row_count, loss, np.array(gradient), self._hessians[key] * row_count)]
        )
