"""`detnewton retrain`"""

import argparse
import math

from detnewton.api import FINISHED_STATES, RetrainStatus
from detnewton.cli.connection import add_connection_options, add_model_option, create_client
from detnewton.cli.options import (
    add_json_option,
    add_snapshot_pattern_option,
    add_training_options,
    add_warm_start_option,
    get_given_options,
    parse_seconds,
    parse_time_option,
    validate_request_options,
)
from detnewton.cli.output import join_lines, print_result
from detnewton.cli.progress import QUIET_SECONDS, ProgressPrinter, describe_replacement
from detnewton.client import Client
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.reports import RESERVED_FEATURES_PREFIX, RetrainState
from detnewton.formats.settings import TrainingSettings
from detnewton.model import Model

_SUCCESSFUL_STATES = (RetrainState.PUBLISHED, RetrainState.CANDIDATE)


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "An omitted setting takes its value from the deployment's configuration."
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("snapshot", nargs="?", metavar="SNAPSHOT", help="submit a retrain of this snapshot")
    target.add_argument("--id", help="show or follow an existing retrain")
    target.add_argument("--cancel", metavar="ID", help="fail an unfinished retrain")
    parser.add_argument(
        "--wait",
        action="store_true",
        help="show each round; exit 0 only if the model is in service, or a converged candidate",
    )
    add_model_option(parser)
    parser.add_argument(
        "--no-publish", dest="publish", action="store_false", help="train a candidate for `model promote`"
    )
    parser.add_argument(
        "--timeout", type=parse_seconds, default=math.inf, metavar="SECONDS", help="stop waiting; the retrain continues"
    )
    add_warm_start_option(parser)
    parser.add_argument(
        "--allow-older", action="store_true", help="let this snapshot's model replace that of a newer snapshot"
    )
    parser.add_argument(
        "--allow-label-change", action="store_true", help="let the model replace one that has another label"
    )
    add_snapshot_pattern_option(parser)
    parser.add_argument(
        "--logical-time",
        type=parse_time_option,
        metavar="TIME",
        help="the order of a snapshot whose name states none: an integer, or ISO 8601 with a UTC offset",
    )
    parser.add_argument(
        "--files-from",
        type=argparse.FileType(encoding="utf-8"),
        metavar="FILE",
        help="the snapshot's Parquet files, one path relative to the root on each line; - is standard input",
    )
    add_training_options(parser)
    add_connection_options(parser)
    add_json_option(parser)
    parser.set_defaults(run=run_retrain)


def run_retrain(arguments: argparse.Namespace) -> None:
    client = create_client(arguments, arguments.model)
    if arguments.cancel:
        _print_retrain(client.cancel_retrain(arguments.cancel), arguments)
        return
    retrain_id = arguments.id or _submit_retrain(client, arguments)
    if not arguments.wait:
        _print_retrain(client.get_retrain(retrain_id), arguments)
        return
    printer = ProgressPrinter()
    for status in client.follow_retrain(retrain_id, timeout_seconds=arguments.timeout, interval_seconds=QUIET_SECONDS):
        printer.print_changes(status)
    _print_retrain(status, arguments)
    if status.state not in FINISHED_STATES:
        raise DetnewtonError(f"the retrain is still {status.state} after {arguments.timeout:g} s: {status.reason}")
    if status.replaced_by is not None:
        raise DetnewtonError(describe_replacement(status))
    if status.state not in _SUCCESSFUL_STATES:
        raise (InputError if status.is_input_error else DetnewtonError)(status.reason)


def _submit_retrain(client: Client, arguments: argparse.Namespace) -> str:
    validate_request_options(arguments)
    fields = get_given_options(arguments, TrainingSettings)
    if arguments.initial_model:
        fields["initial_model"] = Model.load(arguments.initial_model)
    if arguments.files_from:
        with arguments.files_from as source:
            fields["files"] = list(filter(None, source.read().removeprefix("\ufeff").splitlines()))
    for name, default in (("publish", True), ("allow_older", False), ("allow_label_change", False)):
        if getattr(arguments, name) != default:
            fields[name] = not default
    for name in ("snapshot_pattern", "logical_time"):
        if getattr(arguments, name) is not None:
            fields[name] = getattr(arguments, name)
    return client.submit_retrain(arguments.snapshot, **fields)


def _print_retrain(status: RetrainStatus, arguments: argparse.Namespace) -> None:
    result = f"{status.state} as version {status.version}" if status.state in _SUCCESSFUL_STATES else status.state
    if status.replaced_by is not None:
        result = f"replaced by version {status.replaced_by}" if status.replaced_by else "no longer in service"
    # With --wait, the reason of a failure is the error message.
    has_warning = status.state == RetrainState.PUBLISHED and RESERVED_FEATURES_PREFIX in status.reason
    shows_reason = status.reason and (not arguments.wait or status.state == RetrainState.CANDIDATE or has_warning)
    reason = f" ({status.reason})" if shows_reason else ""
    lines = [f"retrain {status.id}: {result}{reason}"]
    if status.state != RetrainState.FAILED:
        lines += [f"  missing {shard}: {cause}" for shard, cause in status.shard_errors.items()]
    if (slowest := status.slowest_worker) and round(slowest.lag_seconds, 1) > 0:
        lines.append(f"  slowest worker: {slowest.worker}, {slowest.lag_seconds:.1f} s behind the median")
    print_result(status, join_lines(lines), as_json=arguments.json)
