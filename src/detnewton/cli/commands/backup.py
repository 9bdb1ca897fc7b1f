"""`detnewton backup`"""

import argparse
from pathlib import Path

from detnewton.cli.options import add_json_option, parse_existing_directory
from detnewton.cli.output import print_result


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--state-directory",
        type=parse_existing_directory,
        required=True,
        metavar="DIR",
        help="a replica's data directory or a local cluster's state directory; it may be in use",
    )
    parser.add_argument("--output", type=Path, required=True, metavar="DIR", help="must not exist")
    parser.add_argument(
        "--allow-stale", action="store_true", help="copy the source although other replicas may have later changes"
    )
    add_skip_damaged_option(parser)
    add_json_option(parser)
    parser.set_defaults(run=write_backup)


def add_skip_damaged_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--skip-damaged",
        action="store_true",
        help="copy the models although files are missing or corrupt or the replica is behind, and list what is omitted",
    )


def write_backup(arguments: argparse.Namespace) -> None:
    from detnewton.storage.backup.operations import create_backup

    report = create_backup(
        arguments.state_directory,
        arguments.output,
        skips_damaged=arguments.skip_damaged,
        allows_stale=arguments.allow_stale,
    )
    text = f"copied versions up to {report.version} ({report.byte_count} bytes of records) to {arguments.output}"
    print_result(report, "\n".join([text, *report.omissions]), as_json=arguments.json)
