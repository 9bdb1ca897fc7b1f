"""`detnewton train`"""

import argparse
from pathlib import Path

import msgspec

from detnewton.cli.metrics import describe_evaluation
from detnewton.cli.options import (
    add_json_option,
    add_optimizer_options,
    add_pool_options,
    add_snapshot_pattern_option,
    add_warm_start_option,
    build_settings,
    check_output_path,
)
from detnewton.cli.output import print_progress, print_result
from detnewton.cli.progress import ProgressPrinter, describe_model, print_omitted_values
from detnewton.cluster.topology import REPLICA_COUNTS
from detnewton.cluster.training import open_trainer
from detnewton.errors import DetnewtonError
from detnewton.formats.settings import TrainingSettings
from detnewton.model import Model


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "location",
        metavar="DATA",
        help="a directory or a single file; a local path or an object store URI",
    )
    parser.add_argument(
        "--output", type=Path, default=Path("model.json"), metavar="MODEL_JSON", help="default: model.json"
    )
    add_pool_options(parser)
    add_warm_start_option(parser)
    parser.add_argument("--replicas", type=int, choices=REPLICA_COUNTS, default=1, help="more than 1 needs etcd")
    parser.add_argument(
        "--state-directory", type=Path, metavar="DIR", help="keep versions and records here; a later run continues"
    )
    add_snapshot_pattern_option(parser)
    add_optimizer_options(parser)
    add_json_option(parser)
    parser.set_defaults(run=run_training)


def run_training(arguments: argparse.Namespace) -> None:
    check_output_path(arguments.output)
    initial_model = arguments.initial_model and Model.load(arguments.initial_model)
    with open_trainer(
        arguments.location,
        build_settings(arguments, TrainingSettings),
        worker_count=arguments.workers,
        memory_limit=arguments.memory_limit,
        replica_count=arguments.replicas,
        state_directory=arguments.state_directory,
        snapshot_pattern=arguments.snapshot_pattern,
    ) as trainer:
        result = trainer.run_retrain(ProgressPrinter().print_changes, initial_model=initial_model)
    model = result.model
    model.save(arguments.output)
    fields, text = msgspec.to_builtins(model), f"wrote {arguments.output}, {describe_model(model)}"
    if (snapshot_count := 1 + len(model.older_snapshots)) < model.window:
        print_progress(f"only {snapshot_count} snapshots were used for --window {model.window}")
    print_omitted_values(model)
    for violation in result.violations:
        print_progress(f"warning: the model includes {model.snapshot}, which a cluster would reject: {violation}")
    if arguments.holdout_fraction and model.converged:
        fields["held_out"] = held_out = result.held_out
        text += "\n" + (describe_evaluation(held_out, "held-out rows") if held_out else "no row is held out")
    print_result(fields, text, as_json=arguments.json)
    if not model.converged:
        raise DetnewtonError(f"training did not converge: {result.reason}")
