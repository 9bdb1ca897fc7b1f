"""The gap of a published model on the rows that it declares, from the sums that `gradients` or `id_gaps` logged."""

import base64
from collections import defaultdict

import numpy as np

from benchmarks.deployment.plan import parse_snapshot_name
from benchmarks.deployment.snapshots import count_file_rows
from benchmarks.verification import compute_penalized_point, estimate_gap


class GapChecker:
    def __init__(self, plan, sum_events, hessian_events, id_gap_events):
        self._plan, self._id_gaps = plan, {event["version"]: event["gap"] for event in id_gap_events}
        self._sums, self._hessian_events = defaultdict(dict), defaultdict(dict)
        """Both by version and host."""
        for event in sum_events:
            self._sums[event["version"]][event["host"]] = event["sums"]
        for event in hessian_events:
            for version in event["versions"]:
                self._hessian_events[version][event["host"]] = event

    def compute_gap(self, model):
        """Return None unless the collected sums have the share of the window's rows that the model declares."""
        if model.get("ids"):
            return self._id_gaps.get(model["version"])
        parts, hessian_events = list(self._sums[model["version"]].values()), self._hessian_events[model["version"]]
        if not parts or len(hessian_events) != len(parts):
            return None
        if not (sampled_events := [event for event in hessian_events.values() if event["row_count"]]):
            return None
        name, _ = parse_snapshot_name(model["snapshot"])
        hours = self._plan.list_window_hours(model["snapshot"])
        row_count, loss, *gradient = np.sum(parts, axis=0)
        if row_count != round(model["coverage"] * len(hours) * sum(count_file_rows(self._plan, name).values())):
            return None
        point = compute_penalized_point(model)
        hessian = row_count * compute_mean_hessian(sampled_events, len(point))
        return estimate_gap(point, model["l2"], [(row_count, loss, np.array(gradient), hessian)])


def compute_mean_hessian(events, dimension):
    hessian, indices = np.zeros((dimension, dimension)), np.triu_indices(dimension)
    triangles = (np.frombuffer(base64.b64decode(event["triangle"]), "<f4").astype(np.float64) for event in events)
    hessian[indices] = hessian.T[indices] = sum(triangles)
    return hessian / sum(event["row_count"] for event in events)
