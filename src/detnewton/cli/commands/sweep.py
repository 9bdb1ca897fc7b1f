"""`detnewton sweep`"""

import argparse
import contextlib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from detnewton.cli.connection import add_connection_options, add_model_option, create_client
from detnewton.cli.metrics import METRIC_NAMES, format_metrics
from detnewton.cli.model_table import describe_omitted_sites
from detnewton.cli.options import (
    add_json_option,
    add_optimizer_options,
    add_pool_options,
    add_snapshot_pattern_option,
    add_warm_start_option,
    build_settings,
    check_output_path,
    get_given_options,
    validate_request_options,
)
from detnewton.cli.output import format_table, print_progress, print_result
from detnewton.cli.progress import QUIET_SECONDS, ProgressPrinter
from detnewton.client import Client, NotFoundError
from detnewton.cluster import sweep
from detnewton.cluster.training import TrainingResult, fetch_result, open_trainer
from detnewton.errors import InputError
from detnewton.formats.settings import DEFAULT_MODEL, TrainingSettings
from detnewton.model import Model


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.epilog = f"--holdout-fraction defaults to {sweep.DEFAULT_HOLDOUT_FRACTION} here. Nothing is published."
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("location", nargs="?", metavar="DATA", help="a directory or a single file, as for `train`")
    target.add_argument("--snapshot", help="train candidates of this snapshot on a running cluster")
    for name, text in (
        ("l2", "each power of 10 from 1e-1 to 1e-8, or with --id-l2 only 1e-6"),
        ("l1", "0"),
        ("id_l2", "by the row count"),
    ):
        parser.add_argument(
            f"--{name.replace('_', '-')}",
            dest=f"{name}_values",
            type=_parse_numbers,
            action="extend",
            metavar="X,...",
            help=f"the values to try (default: {text})",
        )
    parser.add_argument("--output", type=Path, metavar="MODEL_JSON", help="write the best model")
    add_warm_start_option(parser)
    add_pool_options(parser)
    add_model_option(parser)
    add_snapshot_pattern_option(parser)
    add_optimizer_options(parser, has_penalties=False)
    add_connection_options(parser)
    add_json_option(parser)
    parser.set_defaults(run=run_sweep, holdout_fraction=sweep.DEFAULT_HOLDOUT_FRACTION)


def _parse_numbers(text: str) -> list[float]:
    try:
        return [float(item) for item in text.split(",")]
    except ValueError:
        raise argparse.ArgumentTypeError(f"expected comma-separated numbers, got {text!r}") from None


def run_sweep(arguments: argparse.Namespace) -> None:
    id_l2_values = arguments.id_l2_values or ()
    default_l2_values = [TrainingSettings().l2] if id_l2_values else sweep.DEFAULT_L2_VALUES
    values = arguments.l2_values or default_l2_values, arguments.l1_values or [0.0]
    _check_arguments(arguments, sweep.order_grid(*values, None, id_l2_values))
    start, results = arguments.initial_model and Model.load(arguments.initial_model), []
    client = None if arguments.snapshot is None else create_client(arguments, arguments.model)
    if client and not start and arguments.warm_start is not False:
        with contextlib.suppress(NotFoundError):
            start = client.get_model()
    grid = sweep.order_grid(*values, start, id_l2_values)
    with _open_cluster(arguments, client) as run_retrain:
        for result in sweep.train_candidates(grid, run_retrain, start):
            results.append(result)
            candidate = sweep.summarize_candidate(result)
            description = _describe_penalties(candidate) + describe_omitted_sites(candidate.suspended_sites)
            print_progress(f"{len(results)}/{len(grid)} {description}: {result.reason}")
    results.sort(key=lambda result: (result.model.l1, result.model.l2), reverse=True)
    best = sweep.select_best(results)
    if arguments.output:
        best.model.save(arguments.output)
    report = sweep.SweepReport(list(map(sweep.summarize_candidate, results)), sweep.summarize_candidate(best))
    print_result(report, _describe_report(report, arguments, best.is_published), as_json=arguments.json)


def _check_arguments(arguments: argparse.Namespace, grid: list[sweep.Penalties]) -> None:
    for penalties in grid:
        validate_request_options(arguments, **penalties.get_fields())
    if arguments.holdout_fraction == 0:
        raise InputError("--holdout-fraction must be positive: the candidates are compared on held-out rows")
    if arguments.snapshot is None and (arguments.state_directory or arguments.url or arguments.model != DEFAULT_MODEL):
        raise InputError("--state-directory, --url and --model refer to a running cluster: pass --snapshot, not DATA")
    if arguments.snapshot is not None and (arguments.workers or arguments.memory_limit):
        raise InputError("--workers and --memory-limit apply to DATA, not to the running cluster of --snapshot")
    if arguments.output:
        check_output_path(arguments.output)


@contextlib.contextmanager
def _open_cluster(arguments: argparse.Namespace, client: Client | None) -> Iterator[Callable[..., TrainingResult]]:
    """Yield a function that runs a retrain with the command's settings and the given request fields."""
    if client:
        fields = get_given_options(arguments, TrainingSettings)
        if arguments.snapshot_pattern is not None:
            fields["snapshot_pattern"] = arguments.snapshot_pattern
        yield partial(_run_on_cluster, client, arguments.snapshot, **fields)
        return
    settings = build_settings(arguments, TrainingSettings)
    with open_trainer(
        arguments.location,
        settings,
        worker_count=arguments.workers,
        memory_limit=arguments.memory_limit,
        snapshot_pattern=arguments.snapshot_pattern,
    ) as trainer:
        # This cluster has no reader, and publishing on it passes each candidate's reference Hessian to the next.
        yield partial(trainer.run_retrain, ProgressPrinter().print_skipped_snapshots)


def _run_on_cluster(client: Client, snapshot: str, /, **fields: object) -> TrainingResult:
    printer = ProgressPrinter()
    retrain_id = client.submit_retrain(snapshot, publish=False, **fields)
    for status in client.follow_retrain(retrain_id, interval_seconds=QUIET_SECONDS):
        printer.print_delay(status)
    return fetch_result(client, status)


def _describe_penalties(item: sweep.Candidate) -> str:
    return (
        f"--l2 {item.l2:g}" + f" --l1 {item.l1:g}" * (item.l1 > 0) + (f" --id-l2 {item.id_l2:g}" if item.id_l2 else "")
    )


def _describe_report(report: sweep.SweepReport, arguments: argparse.Namespace, is_promoted: bool) -> str:
    best, has_versions = report.best, arguments.snapshot is not None
    assert best.held_out is not None
    header = ["l2", "l1", *METRIC_NAMES, "nonzero", "rounds", *["version"] * has_versions]
    rows = [
        [f"{c.l2:g}", f"{c.l1:g}", *format_metrics(c.held_out), c.nonzero_count, c.round_count, c.version]
        for c in report.candidates
    ]
    if best.id_l2:
        header.insert(2, "id_l2")
        for row, candidate in zip(rows, report.candidates, strict=True):
            row.insert(2, f"{candidate.id_l2:g}")
    lines = [
        format_table(header, [row[: len(header)] for row in rows]),
        f"best log-loss on {best.held_out.row_count} held-out rows: {_describe_penalties(best)}",
    ]
    if best.suspended_sites:
        lines.append(f"it and its held-out rows omit the suspended sites {', '.join(best.suspended_sites)}")
    if has_versions and is_promoted:
        lines.append(f"it has been promoted; `detnewton model revert {best.version}` publishes it again")
    elif has_versions:
        lines.append(f"`detnewton model promote {best.version}` publishes it")
    if arguments.output:
        lines.append(f"wrote {arguments.output}")
    return "\n".join(lines)
