"""Options shared by several commands."""

import argparse
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from detnewton.config.worker import parse_byte_count
from detnewton.errors import InputError
from detnewton.formats.settings import DEFAULT_MAX_IDS, Curvature, DataSettings, TrainingSettings
from detnewton.formats.snapshot_pattern import parse_time
from detnewton.readers.names import parse_file_name

Settings = TypeVar("Settings", bound=msgspec.Struct)


def add_action(
    actions: "argparse._SubParsersAction[argparse.ArgumentParser]",
    name: str,
    summary: str,
    run: Callable[[argparse.Namespace], None],
) -> argparse.ArgumentParser:
    """Add a second-level command, such as `model list`."""
    parser = actions.add_parser(name, help=summary, description=summary, allow_abbrev=False)
    parser.set_defaults(run=run)
    return parser


def add_json_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--json", action="store_true", help="print the result as JSON")


def add_snapshot_pattern_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--snapshot-pattern",
        metavar="PATTERN",
        help="the format that orders the snapshots' names, such as %%d-%%m-%%Y or part-%%N; default: derived",
    )


def add_warm_start_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--warm-start", dest="initial_model", type=Path, metavar="MODEL_JSON", help="start from this model"
    )


def add_node_options(parser: argparse.ArgumentParser, name_help: str) -> None:
    parser.add_argument("--config", type=Path, required=True, metavar="FILE", help="the deployment's TOML file")
    parser.add_argument("--name", type=_decode_unit_instance, required=True, help=name_help)


def _decode_unit_instance(text: str) -> str:
    r"""Decode systemd's `%i`, such as `shard\x3d0`. Its own `%I` would also turn every "-" into "/"."""
    return re.sub(r"\\x([0-7][0-9a-f])", lambda match: chr(int(match[1], 16)), text)


def parse_existing_directory(text: str) -> Path:
    if not Path(text).is_dir():
        raise argparse.ArgumentTypeError(f"the directory {text} does not exist")
    return Path(text)


def parse_count(text: str) -> int:
    if not text.isdecimal():
        raise argparse.ArgumentTypeError(f"expected a non-negative integer, got {text!r}")
    return int(text)


def parse_positive_integer(text: str) -> int:
    if not (text.isdecimal() and int(text) >= 1):
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def parse_time_option(text: str) -> int:
    try:
        return parse_time(text)
    except InputError as error:
        raise argparse.ArgumentTypeError(str(error)) from error


def parse_seconds(text: str) -> float:
    if not float(text) >= 0:
        raise argparse.ArgumentTypeError(f"expected a non-negative number of seconds, got {text!r}")
    return float(text)


def _parse_memory_limit(text: str) -> int:
    try:
        return parse_byte_count(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from error


def add_memory_limit_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--memory-limit",
        type=_parse_memory_limit,
        metavar="SIZE",
        help="for each worker's rows, such as 400MB; what does not fit is read again in every round",
    )


def add_pool_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--workers",
        type=parse_positive_integer,
        metavar="N",
        help="worker processes (default: by the data's size and the cores)",
    )
    add_memory_limit_option(parser)


def check_output_path(path: Path) -> None:
    check_writable_path(path)
    if path.exists() and parse_file_name(path.name)[1]:
        raise InputError(f"the model's JSON would replace the data file {path}: pass another --output")


def check_writable_path(path: Path) -> None:
    if path.exists() and not path.is_file():
        raise InputError(f"cannot write {path}: it is not a regular file")
    if not (path.parent.is_dir() and os.access(path.parent, os.W_OK | os.X_OK)):
        raise InputError(f"cannot write {path}: {path.parent} is not a writable directory")


def split_list(text: str) -> list[str]:
    return text.split(",")


def add_dialect_options(parser: argparse.ArgumentParser) -> None:
    """Add an option for each field of `CsvDialect`. An omitted option is None."""
    group = parser.add_argument_group("CSV files")
    group.add_argument(
        "--delimiter",
        type=lambda text: text.replace("\\t", "\t"),
        metavar="CHARACTER",
        help=r"between fields; '\t' is a tab (default: detected)",
    )
    group.add_argument(
        "--decimal", choices=[".", ","], metavar="CHARACTER", help="'.' or ',' (default: detected for each column)"
    )
    group.add_argument("--encoding", metavar="NAME", help="such as cp1252 (default: UTF-8, or by the byte order mark)")
    group.add_argument(
        "--escapes",
        choices=["none", "quoted", "all"],
        help="fields with backslash escapes: none (standard), quoted (Spark) or all (MySQL) (default: detected)",
    )


def add_data_options(parser: argparse.ArgumentParser) -> None:
    """Add the options of `DataSettings`. An omitted option is None."""
    add_dialect_options(parser)
    group = parser.add_argument_group("columns and rows")
    group.add_argument(
        "--label", metavar="COLUMN", help="0/1, -1/+1, booleans, or with --weight click rates (default: label)"
    )
    group.add_argument("--weight", metavar="COLUMN", help="sample weights")
    group.add_argument("--offset", metavar="COLUMN", help="values added to the log-odds")
    group.add_argument(
        "--where", metavar="CONDITION", help="use only these rows, as in \"country = 'de' AND click = 1\" (SQL syntax)"
    )
    for option, text in (
        ("--features", "comma-separated names or glob patterns (default: all other columns)"),
        ("--exclude", "comma-separated names or glob patterns that are not features"),
        ("--reserved-columns", "comma-separated names of other models' labels, which need not exist"),
        ("--categorical", "comma-separated names or glob patterns of columns to one-hot encode"),
        ("--ids", "the same for text, integer or list columns with any number of values, each with a coefficient"),
        ("--bucket", "the same for numeric features that also get a coefficient for each quantile bucket"),
    ):
        group.add_argument(option, type=split_list, action="extend", metavar="PATTERNS", help=text)
    group.add_argument(
        "--cross", type=split_list, action="extend", metavar="A:B", help="a coefficient for each pair of values"
    )
    group.add_argument(
        "--missing", choices=["indicator"], help="a null or NaN cell becomes 0, and sets an indicator feature"
    )
    group.add_argument(
        "--negative-sampling-rate", type=float, metavar="RATE", help="share of non-clicks in the files (default: 1)"
    )
    group.add_argument(
        "--holdout-fraction", type=float, metavar="SHARE", help="share of rows withheld from training (default: 0)"
    )


def add_optimizer_options(parser: argparse.ArgumentParser, *, has_penalties: bool = True) -> None:
    add_data_options(parser)
    defaults = TrainingSettings()
    group = parser.add_argument_group("optimizer")
    if has_penalties:
        group.add_argument(
            "--l2", type=float, metavar="X", help=f"penalty on the mean log-loss (default: {defaults.l2:g})"
        )
        group.add_argument("--l1", type=float, metavar="X", help="penalty on the coefficients' 1-norm (default: 0)")
        group.add_argument("--id-l2", type=float, metavar="X", help="--l2 for ids (default: by the row count)")
    group.add_argument(
        "--max-ids", type=int, metavar="N", help=f"drop the rarest ids beyond this count (default: {DEFAULT_MAX_IDS})"
    )
    group.add_argument(
        "--standardize",
        action=argparse.BooleanOptionalAction,
        help="penalize the coefficients of standardized columns, as Spark MLlib does",
    )
    group.add_argument(
        "--window", type=int, metavar="N", help="train on the snapshot and the N - 1 complete ones before it"
    )
    group.add_argument(
        "--half-life", type=float, metavar="N", help="halve a snapshot's weight for every N snapshots of age"
    )
    group.add_argument(
        "--label-marker",
        metavar="FILE",
        help="for labels that arrive late: use only snapshots that have this file, such as _LABELS_FINAL",
    )
    group.add_argument(
        "--curvature",
        choices=[curvature.value for curvature in Curvature],
        help="how steps are computed (default: auto); the choices after pooled are baselines for benchmarks",
    )
    group.add_argument("--max-rounds", type=int, metavar="N", help=f"round limit (default: {defaults.max_rounds})")
    group.add_argument(
        "--standard-errors", action=argparse.BooleanOptionalAction, help="report the coefficients' standard errors"
    )
    group.add_argument(
        "--cold-start", dest="warm_start", action="store_const", const=False, help="ignore the published model"
    )


def add_training_options(parser: argparse.ArgumentParser) -> None:
    """Add an option for each field of `TrainingSettings`. An omitted option is None."""
    add_optimizer_options(parser)
    group = parser.add_argument_group("publication")
    group.add_argument(
        "--minimum-coverage", type=float, metavar="SHARE", help="share of the data in each round: 0.9 (default) to 1"
    )
    group.add_argument(
        "--gate", action=argparse.BooleanOptionalAction, help="reject a clearly worse model (default: on)"
    )
    group.add_argument(
        "--segments",
        type=split_list,
        action="extend",
        metavar="COLUMNS",
        help="comma-separated columns that are not features, but whose clicks the gate checks by value",
    )
    group.add_argument(
        "--gate-min-click-ratio", type=float, metavar="RATIO", help="reject below this share of the expected clicks"
    )
    group.add_argument(
        "--gate-max-loss-increase", type=float, metavar="SHARE", help="reject above this relative rise in log-loss"
    )


def get_given_options(arguments: argparse.Namespace, settings_type: type[msgspec.Struct]) -> dict[str, Any]:
    """Return the fields of `settings_type` that were given on the command line."""
    values = {name: getattr(arguments, name, None) for name in settings_type.__struct_fields__}
    return {name: value for name, value in values.items() if value is not None}


def validate_request_options(arguments: argparse.Namespace, **fields: object) -> None:
    """Raise `InputError` for settings that no cluster accepts. Without `--label`, only the cluster knows the label."""
    build_settings(argparse.Namespace(**vars(arguments) | {"label": arguments.label or ""} | fields), TrainingSettings)


def build_settings(arguments: argparse.Namespace, settings_type: type[Settings]) -> Settings:
    try:
        settings = msgspec.convert(get_given_options(arguments, settings_type), settings_type)
        if isinstance(settings, DataSettings):
            settings.validate_condition()
        return settings
    except (ValueError, msgspec.ValidationError) as error:
        problem, _, field = str(error).partition(" - at `$.")
        name = field.rstrip("`")
        subject = f"--{name.replace('_', '-')} {getattr(arguments, name, '')}" if name else "options"
        raise InputError(f"invalid {subject}: {problem}") from error
