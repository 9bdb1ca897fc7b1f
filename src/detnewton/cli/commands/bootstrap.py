"""`detnewton bootstrap`"""

import argparse

from detnewton.cli.connection import add_connection_options, read_connection
from detnewton.cli.options import parse_seconds
from detnewton.cli.output import print_progress
from detnewton.cluster.bootstrap import BootstrapCommand, HistoryExistsError

_POLL_INTERVAL_SECONDS = 0.1


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.epilog = (
        "Run it once, after starting the replicas of a new deployment, and never from a service definition. It waits "
        "until every replica and every given URL answers. If interrupted, run it again. A restore needs none."
    )
    parser.add_argument("--allow-existing", action="store_true", help="exit with status 0 if a history exists already")
    parser.add_argument(
        "--timeout", type=parse_seconds, default=300, metavar="SECONDS", help="how long it may wait (default: 300)"
    )
    add_connection_options(parser, has_timeout=False)
    parser.set_defaults(run=bootstrap_deployment)


def bootstrap_deployment(arguments: argparse.Namespace) -> None:
    reported_reasons: set[str] = set()

    def report_wait(reason: str) -> None:
        if reason not in reported_reasons:
            reported_reasons.add(reason)
            print_progress(reason)

    command = BootstrapCommand(
        *read_connection(arguments),
        timeout_seconds=arguments.timeout,
        interval_seconds=_POLL_INTERVAL_SECONDS,
        report_wait=report_wait,
    )
    try:
        request = command.inspect_replicas()
        command.create_history(request)
        print_progress(f"created the history on {', '.join(sorted(request.process_ids))}")
    except HistoryExistsError as error:
        if not arguments.allow_existing:
            raise
        print_progress(str(error))
