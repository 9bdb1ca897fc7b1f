"""`detnewton evaluate`"""

import argparse
from pathlib import Path

from detnewton.cli.metrics import describe_evaluation
from detnewton.cli.options import add_json_option, build_settings
from detnewton.cli.output import print_result
from detnewton.formats.settings import DataSettings
from detnewton.model import Model


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("model", type=Path, metavar="MODEL_JSON")
    parser.add_argument("location", metavar="DATA", help="a directory or a single file; columns are matched by name")
    parser.add_argument("--label", metavar="COLUMN", help="default: the model's label")
    parser.add_argument("--weight", metavar="COLUMN", help="sample weights (default: equal)")
    parser.add_argument("--offset", metavar="COLUMN", help="added to the log-odds (default: the model's offset column)")
    parser.add_argument(
        "--negative-sampling-rate", type=float, metavar="RATE", help="share of non-clicks in DATA (default: 1)"
    )
    add_json_option(parser)
    parser.set_defaults(run=evaluate_model)


def evaluate_model(arguments: argparse.Namespace) -> None:
    model = Model.load(arguments.model)
    if arguments.label is None:
        arguments.label = model.label
    settings = build_settings(arguments, DataSettings)

    from detnewton.export.evaluation import evaluate_files

    evaluation = evaluate_files(model, arguments.location, settings)
    print_result(evaluation, describe_evaluation(evaluation), as_json=arguments.json)
