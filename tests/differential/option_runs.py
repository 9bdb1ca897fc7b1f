"""Running a case of `option_cases` with the real commands."""

import contextlib
import json

from detnewton import Model
from testing.cluster import run_cluster
from testing.commands import run_command
from tests.differential.option_cases import list_refusal_causes
from tests.differential.option_inputs import (
    NEWEST_HOUR,
    get_snapshot_name,
    list_id_names,
    list_numeric_names,
)
from tests.differential.option_oracle import WHERE_CONDITION

BASELINE_CURVATURES = ["mean", "raw-determinant", "corrected-mean", "reference-bfgs", "lbfgs"]
VALUE_FACTORS = ["negative_sampling_rate", "holdout_fraction", "window", "half_life", "label_marker"]
VALUE_FACTORS += ["l2", "l1", "id_l2", "max_ids"]
FLAG_OPTIONS = {
    "weight": ["--weight", "impressions"],
    "offset": ["--offset", "bias"],
    "missing": ["--missing", "indicator"],
    "categorical": ["--categorical", "city,country"],
    "cross": ["--cross", "ad:site"],
    "bucket": ["--bucket", "price"],
    "where": ["--where", WHERE_CONDITION],
    "standardize": ["--standardize"],
    "standard_errors": ["--standard-errors"],
    "segments": ["--segments", "country"],
}
CSV_DIALECT_OPTIONS = ["--delimiter", ";", "--decimal", ",", "--encoding", "cp1252", "--escapes", "none"]


class CommandError(Exception):
    """A command has exited with a status other than 0. The message is its output."""


def list_selection_options(case):
    features = list_numeric_names(case) + ["city", "country"] * case["categorical"] + list_id_names(case)
    features += ["hashed"] * case["sparse_vector"]
    if case["selection"] == "features" and features:
        return ["--features", ",".join(features)]
    excluded = ["rank"] * case["where"] + ["ad", "site"] * case["cross"]
    excluded += ["hour", "country"] * (case["format"] == "iceberg")
    excluded += ["conversion"] * (case["selection"] != "reserved_columns")
    excluded = [name for name in excluded if name not in features]
    options = ["--reserved-columns", "conversion"] * (case["selection"] == "reserved_columns")
    return options + ["--exclude", ",".join(excluded)] * bool(excluded)


def list_training_options(case, seed):
    options = ["--label", "click", *list_selection_options(case)]
    for factor in VALUE_FACTORS:
        options += [f"--{factor.replace('_', '-')}", case[factor]] * (case[factor] is not None)
    for factor, factor_options in FLAG_OPTIONS.items():
        options += factor_options * case[factor]
    if case["curvature"] == "baseline":
        options += ["--curvature", BASELINE_CURVATURES[seed % len(BASELINE_CURVATURES)], "--max-rounds", 200]
    else:
        options += ["--curvature", case["curvature"]]
    options += ["--ids", ",".join(list_id_names(case))] * (case["ids"] != "none")
    return options + CSV_DIALECT_OPTIONS * (case["format"] == "csv_dialect") + ["--no-gate"] * (not case["gate"])


def run_checked_command(*arguments):
    print("detnewton", *arguments)
    result = run_command(*arguments)
    if result.returncode:
        raise CommandError(result.stdout + result.stderr)
    return result.stdout


@contextlib.contextmanager
def open_runner(case, root, state_directory):
    """Yield a function that trains one hour with further options, and saves the model at `model_path`."""
    worker_options = ["--workers", 1 if case["memory_limit"] else 2] * (case["runner"] != "shards")
    worker_options += ["--memory-limit", case["memory_limit"]] * bool(case["memory_limit"])
    state_options = ["--state-directory", state_directory]

    def run_train(hour, options, model_path):
        options = [*options, *worker_options, *state_options * (case["start"] in ("model_in_service", "cold_start"))]
        run_checked_command("train", root / get_snapshot_name(case, hour), *options, "--output", model_path)

    def run_retrain(hour, options, model_path):
        # With full coverage, the rows of a model do not depend on the workers' speed.
        options = [*options, *state_options, "--minimum-coverage", 1, "--wait", "--json"]
        status = json.loads(run_checked_command("retrain", get_snapshot_name(case, hour), *options))
        assert status["state"] == ("candidate" if "--no-publish" in options else "published"), status["reason"]
        cluster.client.get_model(status["version"]).save(model_path)

    if case["runner"] == "train":
        yield run_train
        return
    if "table_without_pool" in list_refusal_causes(case):
        run_checked_command("cluster", "up", root, "--replicas", 1, *worker_options)  # It exits only if it refuses.
    with run_cluster(root, state_directory, *worker_options, replica_count=1) as cluster:
        yield run_retrain


def train_case(case, seed, root, output_directory):
    """Return the model of the newest hour. Unless the case starts without a model, the hour before is trained first."""
    options = list_training_options(case, seed)
    previous_path, model_path = output_directory / "previous.json", output_directory / "model.json"
    with open_runner(case, root, output_directory / "state") as train_hour:
        if case["start"] != "no_model":
            train_hour(NEWEST_HOUR - 1, options, previous_path)
        options += {"warm_start": ["--warm-start", previous_path], "cold_start": ["--cold-start"]}.get(
            case["start"], []
        )
        train_hour(NEWEST_HOUR, options + ["--no-publish"] * case["candidate"], model_path)
    return Model.load(model_path)
