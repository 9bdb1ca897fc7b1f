"""`detnewton restore`"""

import argparse
from collections.abc import Mapping
from pathlib import Path

from detnewton.cli.commands.backup import add_skip_damaged_option
from detnewton.cli.options import add_json_option, parse_count
from detnewton.cli.output import print_result


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("backup_directory", type=Path, metavar="BACKUP_DIRECTORY")
    parser.add_argument(
        "--data-directory", type=Path, required=True, metavar="DIR", help="of a replica that has never been started"
    )
    parser.add_argument(
        "--minimum-version",
        type=parse_count,
        required=True,
        metavar="N",
        help="at least the highest version that any reader has seen; no number up to it is issued for a new model",
    )
    add_skip_damaged_option(parser)
    add_json_option(parser)
    parser.set_defaults(run=restore_replica)


def _list_published_models(documents: Mapping[str, bytes]) -> set[str]:
    from detnewton.control.documents import StateDecoder

    return {name for name, model in StateDecoder().decode_state(documents).models.items() if model.publication}


def restore_replica(arguments: argparse.Namespace) -> None:
    from detnewton.storage.backup.operations import restore_backup

    report = restore_backup(
        arguments.backup_directory,
        arguments.data_directory,
        arguments.minimum_version,
        skips_damaged=arguments.skip_damaged,
        list_published_models=_list_published_models,
    )
    text = f"restored versions up to {report.version} in {arguments.data_directory}"
    print_result(report, "\n".join([text, *report.omissions]), as_json=arguments.json)
