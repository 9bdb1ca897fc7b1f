"""`detnewton backtest`"""

import argparse
import contextlib
import csv
import io
import time
from collections.abc import Callable, Iterator
from functools import partial
from importlib.util import find_spec
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from detnewton.api import ConnectionState, RetrainStatus
from detnewton.cli.connection import add_connection_options, add_model_option, create_client
from detnewton.cli.metrics import EVALUATION_HEADER, format_evaluation
from detnewton.cli.model_table import describe_omitted_sites
from detnewton.cli.options import (
    add_json_option,
    add_pool_options,
    add_snapshot_pattern_option,
    add_training_options,
    build_settings,
    check_writable_path,
    get_given_options,
    split_list,
    validate_request_options,
)
from detnewton.cli.output import format_table, print_progress, print_result
from detnewton.cli.progress import QUIET_SECONDS, ProgressPrinter
from detnewton.client import Client
from detnewton.cluster.training import open_series_trainer
from detnewton.errors import DetnewtonError, InputError, format_names
from detnewton.files import write_atomically
from detnewton.formats.reports import SNAPSHOT_WAIT_PREFIX, Evaluation, RetrainState
from detnewton.formats.settings import DEFAULT_MODEL, TrainingSettings

if TYPE_CHECKING:
    from detnewton.cluster.backtest import BacktestReport, BacktestStep

PLOT_SUFFIXES = ".png", ".svg", ".pdf"
INCOMPLETE_SNAPSHOT_TIMEOUT_SECONDS = 10.0


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.epilog = (
        "Nothing is published. The release gate is off here; with --gate, a rejected model is not used, as in service."
    )
    parser.add_argument(
        "root", nargs="?", metavar="ROOT", help="the directory of the snapshots; without it, a running cluster is used"
    )
    parser.add_argument("--first", metavar="SNAPSHOT", help="the first one to train on (default: the oldest)")
    parser.add_argument("--last", metavar="SNAPSHOT", help="the last one to score (default: the newest)")
    parser.add_argument(
        "--snapshots", type=split_list, metavar="NAMES", help="instead of a range: comma-separated, oldest first"
    )
    parser.add_argument("--output", type=Path, metavar="CSV", help="write the table")
    parser.add_argument("--plot", type=Path, metavar="IMAGE", help=f"write a plot: {', '.join(PLOT_SUFFIXES)}")
    add_pool_options(parser)
    add_model_option(parser)
    add_snapshot_pattern_option(parser)
    add_training_options(parser)
    add_connection_options(parser)
    add_json_option(parser)
    parser.set_defaults(run=run_backtest, gate=False)


def run_backtest(arguments: argparse.Namespace) -> None:
    from detnewton.cluster import backtest

    _check_arguments(arguments)
    client = create_client(arguments, arguments.model) if arguments.root is None else None
    snapshots, pattern = _list_snapshots(arguments, client)
    if len(snapshots) < 2:
        raise InputError(f"a backtest needs at least 2 snapshots, got {snapshots}")
    steps = []
    with _open_cluster(arguments, client, snapshots[0], pattern) as run_candidate:
        for step in backtest.train_chain(snapshots, run_candidate):
            steps.append(step)
            print_progress(f"{len(steps)}/{len(snapshots)} {step.snapshot}: {step.reason}")
    report = backtest.build_report(steps)
    if arguments.output:
        write_atomically(arguments.output, _encode_csv(report))
    if arguments.plot:
        from detnewton.cli.backtest_plot import render_plot

        write_atomically(arguments.plot, render_plot(report, arguments.plot.suffix[1:].lower()))
    print_result(report, _describe_report(report), as_json=arguments.json)
    if failed_names := [step.snapshot for step in steps if step.version is None]:
        raise DetnewtonError(f"{len(failed_names)} of {len(steps)} retrains failed: {format_names(failed_names)}")


def _check_arguments(arguments: argparse.Namespace) -> None:
    validate_request_options(arguments)
    if arguments.root is not None and (arguments.state_directory or arguments.url or arguments.model != DEFAULT_MODEL):
        raise InputError("--state-directory, --url and --model refer to a running cluster: omit ROOT")
    if arguments.root is None and (arguments.workers or arguments.memory_limit):
        raise InputError("--workers and --memory-limit apply to ROOT, not to a running cluster")
    if arguments.snapshots and (arguments.first or arguments.last):
        raise InputError("--snapshots cannot be combined with --first or --last")
    if arguments.snapshots and len(set(arguments.snapshots)) < len(arguments.snapshots):
        raise InputError("--snapshots must not repeat a name")
    for option, path, suffixes in ("--output", arguments.output, (".csv",)), ("--plot", arguments.plot, PLOT_SUFFIXES):
        if path:
            check_writable_path(path)
            if path.suffix.lower() not in suffixes:
                raise InputError(f"the suffix of {option} must be {' or '.join(suffixes)}, got {path.name!r}")
    if arguments.plot and not find_spec("matplotlib"):
        raise InputError("--plot needs the module matplotlib: install detnewton with its `plot` extra")


def _list_snapshots(arguments: argparse.Namespace, client: Client | None) -> tuple[list[str], str | None]:
    """Return the names, oldest first, and their pattern."""
    if arguments.snapshots:
        return arguments.snapshots, arguments.snapshot_pattern
    bounds = arguments.first, arguments.last, arguments.snapshot_pattern
    if client:
        listing = client.list_snapshots(*bounds)
    else:
        from detnewton.datasets.listing import DataLocation
        from detnewton.nodes.coordinator.inputs.snapshot_range import list_snapshot_range
        from detnewton.readers.errors import translate_path_errors

        with translate_path_errors():
            listing = list_snapshot_range(DataLocation(arguments.root), *bounds)
    return listing.snapshots, listing.pattern


@contextlib.contextmanager
def _open_cluster(
    arguments: argparse.Namespace, client: Client | None, first_snapshot: str, pattern: str | None
) -> Iterator[Callable[[str, int], RetrainStatus]]:
    """Yield the `run_candidate` of `train_chain`."""
    if client:
        fields = get_given_options(arguments, TrainingSettings)
        yield partial(_run_on_cluster, client, snapshot_pattern=pattern, **fields)
        return
    settings = build_settings(arguments, TrainingSettings)
    settings = msgspec.structs.replace(settings, minimum_coverage=arguments.minimum_coverage or 1.0)
    with open_series_trainer(
        arguments.root, first_snapshot, pattern, settings, arguments.workers, arguments.memory_limit
    ) as trainer:
        yield partial(trainer.run_candidate, on_status=ProgressPrinter().print_skipped_snapshots)


def _run_on_cluster(client: Client, snapshot: str, baseline_version: int, /, **fields: object) -> RetrainStatus:
    printer, incomplete_since = ProgressPrinter(), None
    retrain_id = client.submit_retrain(snapshot, publish=False, baseline_version=baseline_version, **fields)
    try:
        for status in client.follow_retrain(retrain_id, interval_seconds=QUIET_SECONDS):
            printer.print_skipped_snapshots(status)
            printer.print_delay(status)
            if not _is_incomplete(client, status):
                incomplete_since = None
            elif incomplete_since is None:
                incomplete_since = time.monotonic()
            elif time.monotonic() > incomplete_since + INCOMPLETE_SNAPSHOT_TIMEOUT_SECONDS:
                reason = status.reason.removeprefix(SNAPSHOT_WAIT_PREFIX)
                return msgspec.structs.replace(client.cancel_retrain(retrain_id), reason=reason)
    except KeyboardInterrupt:
        with contextlib.suppress(DetnewtonError):  # It may have finished.
            client.cancel_retrain(retrain_id)
        raise
    return status


def _is_incomplete(client: Client, status: RetrainStatus) -> bool:
    """Return whether the snapshot itself lacks data. A worker that is not connected may have its files."""
    if status.state is RetrainState.PENDING:
        return status.reason.startswith(SNAPSHOT_WAIT_PREFIX)
    if not (status.progress and status.progress.lacks_files):
        return False
    cluster = client.get_status()
    workers = *cluster.workers, *cluster.disconnected_workers
    states = {worker.state for worker in workers if worker.site not in status.suspended_sites}
    return states == {ConnectionState.CONNECTED}


def _describe_outcome(step: "BacktestStep") -> str:
    return "failed" if step.version is None else "rejected" if step.is_rejected else "converged"


def _encode_csv(report: "BacktestReport") -> bytes:
    evaluation_names = [*Evaluation.__struct_fields__, "weight_sum", "is_estimate"]
    step_names = ["version", "round_count", "coverage", "reason"]
    writer = csv.writer(output := io.StringIO(), lineterminator="\n")
    writer.writerow(["snapshot", "scored_snapshot", *evaluation_names, "outcome", *step_names, "suspended_sites"])
    for step in report.steps:
        cells = [step.snapshot, step.scored_snapshot, *(getattr(step.evaluation, n, None) for n in evaluation_names)]
        cells += [_describe_outcome(step), *(getattr(step, name) for name in step_names)]
        writer.writerow([*cells, ",".join(step.suspended_sites)])
    return output.getvalue().encode()


def _describe_report(report: "BacktestReport") -> str:
    rows = []
    for step in report.steps:
        outcome = _describe_outcome(step)
        if step.coverage is not None and (step.coverage < 1 or step.suspended_sites):
            outcome += f", coverage {step.coverage:.1%}{describe_omitted_sites(step.suspended_sites)}"
        if step.evaluation and step.evaluation.is_estimate:
            outcome += ", metrics estimated from summaries"
        metrics = format_evaluation(step.evaluation)
        rows.append([step.snapshot, step.scored_snapshot or "-", *metrics, step.round_count, outcome])
    rows.append(["all", "", *format_evaluation(report.overall), "", ""])
    return format_table(["snapshot", "model of", *EVALUATION_HEADER, "rounds", "own retrain"], rows)
