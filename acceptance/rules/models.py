"""Converged models, compared with the reference solver on the generated data."""

import math

import numpy as np

from acceptance.rules.history import Checks, History

MAX_GAP = 1e-8
# The rounding error of the objective.
GAP_RESOLUTION = 1e-13
# The time that a node may need to restart, reconnect and load after a fault has ended.
RECOVERY_SECONDS = 15


def check_optimality(history: History) -> Checks:
    """A converged model is the optimum of the shards that it declares, within its own bound and within 1e-8."""
    for model in history.list_converged_models():
        names = history.record.snapshots[model["snapshot"]].feature_names
        label = f"version {model['version']} of {model['snapshot']}"
        yield model["feature_names"] == names, f"{label} has features {model['feature_names']}, expected {names}"
        if model["feature_names"] == names:
            problem = history.build_problem(model)
            gap = problem.compute_gap(problem.convert_to_point(model["coefficients"], model["intercept"]))
            bound = model["gap_bound"]
            yield gap <= min(MAX_GAP, bound + GAP_RESOLUTION), f"{label} has gap {gap} and gap_bound {bound}"


def check_final_loss(history: History) -> Checks:
    """The loss of a converged round is the objective of its model. A stale or repeated contribution would change it."""
    for version, summary in history.rounds.items():
        model = history.models[version]
        if model["converged"] and summary["absent_shards"] == model["missing_shards"]:
            problem = history.build_problem(model)
            objective = problem.compute_objective(problem.convert_to_point(model["coefficients"], model["intercept"]))
            holds = math.isclose(objective, summary["loss"], rel_tol=MAX_GAP)
            yield holds, f"round {version} has loss {summary['loss']}, and its model has objective {objective}"


def check_standard_errors(history: History) -> Checks:
    for model in history.list_converged_models():
        if model["standard_errors"] or history.get_setting(model["retrain_id"], "standard_errors", False):
            expected = history.build_problem(model).compute_standard_errors()
            holds = np.allclose(model["standard_errors"] or 0, expected, rtol=1e-3, atol=0)
            yield holds, f"version {model['version']} has standard errors {model['standard_errors']}, not {expected}"


def check_missing_shards(history: History) -> Checks:
    """A model omits only shards whose files were unusable or, without a pool, whose workers or relay failed."""
    record = history.record
    for model in history.list_converged_models():
        for shard in model["missing_shards"]:
            retrain = history.retrains[model["retrain_id"]]
            has_fault = any(
                (fault.role == "relay" or fault.target == shard)
                and fault.start < retrain["finished_at"]
                and retrain["submitted_at"] < fault.end + RECOVERY_SECONDS
                for fault in record.faults
            )
            holds = (has_fault and record.copy_count > 0) or shard in record.unusable_shards[model["snapshot"]]
            yield holds, f"version {model['version']} omits {shard}, which was available"
