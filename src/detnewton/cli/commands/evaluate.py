"""`detnewton evaluate`"""

import argparse
from pathlib import Path

from msgspec.structs import replace

from detnewton.cli.metrics import describe_evaluation
from detnewton.cli.options import add_dialect_options, add_json_option, build_settings
from detnewton.cli.output import print_progress, print_result
from detnewton.formats.settings import DataSettings
from detnewton.model import Model


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("model", type=Path, metavar="MODEL_JSON")
    parser.add_argument("location", metavar="DATA", help="a directory or a single file; columns are matched by name")
    parser.add_argument("--label", metavar="COLUMN", help="default: the model's label")
    parser.add_argument("--weight", metavar="COLUMN", help="'' for none (default: the model's, if DATA has it)")
    parser.add_argument("--offset", metavar="COLUMN", help="added to the log-odds (default: the model's offset column)")
    parser.add_argument(
        "--negative-sampling-rate",
        type=float,
        metavar="RATE",
        help="share of non-clicks in DATA (default: the model's)",
    )
    parser.add_argument("--where", metavar="CONDITION", help="selects rows; TRUE for all (default: the model's)")
    add_dialect_options(parser)
    add_json_option(parser)
    parser.set_defaults(run=evaluate_model)


def evaluate_model(arguments: argparse.Namespace) -> None:
    model = Model.load(arguments.model)
    if arguments.label is None:
        arguments.label = model.label

    from detnewton.export.evaluation import evaluate_files, has_column

    if arguments.negative_sampling_rate is None and (rate := model.negative_sampling_rate) < 1:
        arguments.negative_sampling_rate = rate
        print_progress(
            f"using the model's negative sampling rate {rate:g}; unsampled data needs --negative-sampling-rate 1"
        )
    if arguments.where is None and model.where:
        arguments.where = model.where
        print_progress(f"using the model's row filter {model.where!r}; all rows need --where TRUE")
    settings = build_settings(arguments, DataSettings)
    weight = arguments.weight or None
    if (
        arguments.weight is None
        and model.weight_column
        and has_column(arguments.location, settings, model.weight_column)
    ):
        weight = model.weight_column
        print_progress(f"using the model's weight column {weight!r}; equal weights need --weight ''")
    evaluation = evaluate_files(model, arguments.location, replace(settings, weight=weight))
    print_result(evaluation, describe_evaluation(evaluation), as_json=arguments.json)
