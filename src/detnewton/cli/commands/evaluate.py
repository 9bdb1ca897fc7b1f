"""`detnewton evaluate`"""

import argparse
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from detnewton.cli.metrics import (
    EVALUATION_HEADER,
    METRIC_NAMES,
    describe_evaluation,
    format_evaluation,
    format_metrics,
)
from detnewton.cli.options import add_dialect_options, add_json_option, build_settings, split_list
from detnewton.cli.output import escape_line, format_table, print_json, print_progress
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings
from detnewton.model import Model

if TYPE_CHECKING:
    from detnewton.evaluation.segment_reports import EvaluationReport


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("model", type=Path, metavar="MODEL_JSON")
    parser.add_argument("location", metavar="DATA", help="a directory or a single file; columns are matched by name")
    parser.add_argument(
        "--by",
        type=split_list,
        action="extend",
        default=[],
        metavar="COLUMNS",
        help="also measure each value of a column, or each combination of several",
    )
    parser.add_argument(
        "--baseline",
        type=Path,
        metavar="MODEL_JSON",
        help="report the differences from this model, with 95%% intervals",
    )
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
    baseline = arguments.baseline and Model.load(arguments.baseline)
    if arguments.label is None:
        if baseline and None not in (model.label, baseline.label) and model.label != baseline.label:
            raise InputError(
                f"the model predicts {model.label!r} and the baseline {baseline.label!r}: "
                "pass --label to compare them on one column"
            )
        arguments.label = model.label

    from detnewton.evaluation.evaluator import evaluate_files, has_column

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
    report = evaluate_files(model, arguments.location, replace(settings, weight=weight), arguments.by, baseline)
    if arguments.json:
        print_json(report)
    else:
        print(_describe_report(report, list(dict.fromkeys(arguments.by))))


def _describe_report(report: "EvaluationReport", segment_columns: list[str]) -> str:
    sections = [describe_evaluation(report)]
    if report.baseline:
        columns = METRIC_NAMES, format_metrics(report), format_metrics(report.baseline), _format_differences(report)
        header = "metric", "model", "baseline", "difference [95% interval]"
        sections.append(format_table(header, list(zip(*columns, strict=True))))
    if report.segments:
        difference_names = [f"{name} difference" for name in METRIC_NAMES if report.baseline]
        rows = [
            [*_format_values(item), *format_evaluation(item), *_format_differences(item)] for item in report.segments
        ]
        sections.append(format_table([*map(escape_line, segment_columns), *EVALUATION_HEADER, *difference_names], rows))
    return "\n\n".join(sections)


def _format_values(segment: "EvaluationReport") -> list[str]:
    return ["(missing)" if value is None else value for value in (segment.values or {}).values()]


def _format_differences(report: "EvaluationReport") -> list[str]:
    texts = []
    for item in (report.difference or {}).values():
        interval = " [{:+.3g}, {:+.3g}]".format(*item.interval) if item and item.interval else ""
        texts.append(f"{item.estimate:+.3g}{interval}" if item else "-")
    return texts
