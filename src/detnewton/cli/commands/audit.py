"""`detnewton audit`"""

import argparse

from detnewton.cli.options import add_json_option, parse_existing_directory
from detnewton.cli.output import print_result


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--state-directory",
        type=parse_existing_directory,
        required=True,
        metavar="DIR",
        help="a local cluster's state directory, a replica's data directory or a backup",
    )
    add_json_option(parser)
    parser.set_defaults(run=audit_history)


def audit_history(arguments: argparse.Namespace) -> None:
    from detnewton.storage.audit.auditor import audit_directory

    report = audit_directory(arguments.state_directory)
    lines = [
        f"audit passed: {report.version_count} versions on {report.replica_count} replicas, "
        f"{report.replayed_count} rounds replayed, {report.expired_count} past retention",
        *(f"replica {name} lags at version {version}" for name, version in report.lagging_replicas.items()),
    ]
    if report.unavailable_count:
        lines.append(f"P5 is unchecked in {report.unavailable_count} rounds, whose vectors or records are not here")
    print_result(report, "\n".join(lines), as_json=arguments.json)
