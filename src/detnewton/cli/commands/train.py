"""`detnewton train`"""

import argparse
import os
from pathlib import Path

from detnewton.cli.options import (
    add_json_option,
    add_memory_limit_option,
    add_optimizer_options,
    build_settings,
    parse_positive_integer,
)
from detnewton.cli.output import print_result
from detnewton.cli.progress import ProgressPrinter, describe_model
from detnewton.cluster.topology import REPLICA_COUNTS
from detnewton.cluster.training import train_model
from detnewton.data.names import parse_file_name
from detnewton.errors import DetnewtonError, InputError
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
    parser.add_argument(
        "--workers",
        type=parse_positive_integer,
        metavar="N",
        help="worker processes (default: by the data's size and the cores)",
    )
    add_memory_limit_option(parser)
    parser.add_argument(
        "--warm-start", dest="initial_model", type=Path, metavar="MODEL_JSON", help="start from this model"
    )
    parser.add_argument("--replicas", type=int, choices=REPLICA_COUNTS, default=1, help="more than 1 needs etcd")
    parser.add_argument(
        "--state-directory", type=Path, metavar="DIR", help="keep versions and records here; a later run continues"
    )
    add_optimizer_options(parser)
    add_json_option(parser)
    parser.set_defaults(run=run_training)


def run_training(arguments: argparse.Namespace) -> None:
    _check_output_path(arguments.output)
    result = train_model(
        arguments.location,
        build_settings(arguments, TrainingSettings),
        worker_count=arguments.workers,
        memory_limit=arguments.memory_limit,
        replica_count=arguments.replicas,
        state_directory=arguments.state_directory,
        initial_model=arguments.initial_model and Model.load(arguments.initial_model),
        on_status=ProgressPrinter().print_changes,
    )
    model = result.model
    model.save(arguments.output)
    print_result(model, f"wrote {arguments.output}, {describe_model(model)}", as_json=arguments.json)
    if not model.converged:
        raise DetnewtonError(f"training did not converge: {result.reason}")


def _check_output_path(path: Path) -> None:
    if path.exists() and not path.is_file():
        raise InputError(f"cannot write {path}: it is not a regular file")
    if path.exists() and parse_file_name(path.name)[1]:
        raise InputError(f"the model's JSON would replace the data file {path}: pass another --output")
    if not (path.parent.is_dir() and os.access(path.parent, os.W_OK | os.X_OK)):
        raise InputError(f"cannot write {path}: {path.parent} is not a writable directory")
