"""`detnewton predict`"""

import argparse
from pathlib import Path

from detnewton.cli.options import add_dialect_options, build_settings
from detnewton.cli.output import print_progress
from detnewton.formats.settings import CsvDialect
from detnewton.model import Model


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("model", type=Path, metavar="MODEL_JSON")
    parser.add_argument("input", metavar="INPUT_FILE", help="Parquet, Arrow IPC or CSV; columns are matched by name")
    parser.add_argument(
        "--output", type=Path, metavar="FILE", help=".parquet, .arrow or .csv (default: CSV on standard output)"
    )
    parser.add_argument(
        "--keep", action="append", default=[], metavar="COLUMN", help="copy this column to the output; repeatable"
    )
    add_dialect_options(parser)
    parser.set_defaults(run=predict_file)


def predict_file(arguments: argparse.Namespace) -> None:
    model, dialect = Model.load(arguments.model), build_settings(arguments, CsvDialect)

    from detnewton.evaluation.predictions import score_file

    row_count = score_file(model, arguments.input, arguments.output, arguments.keep, dialect)
    if arguments.output:
        print_progress(f"wrote {row_count} probabilities to {arguments.output}")
