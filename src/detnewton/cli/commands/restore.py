"""`detnewton restore`"""

import argparse
from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING

from detnewton.cli.commands.backup import add_skip_damaged_option
from detnewton.cli.options import add_json_option, parse_count
from detnewton.cli.output import print_result

if TYPE_CHECKING:
    from detnewton.storage.log.entry import ModelState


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


def _list_deleted_models(documents: Mapping[str, bytes], models: Mapping[str, "ModelState"]) -> set[str]:
    """Return the names in `models` whose channels the control state in `documents` does not account for."""
    from detnewton.control.documents import StateDecoder

    control, deleted_names = StateDecoder().decode_state(documents), set()
    for name, state in models.items():
        if control.get_model(name).publication:
            continue
        retrains = [retrain for retrain in control.retrains.values() if retrain.request.model == name]
        attempts = [attempt for retrain in retrains for attempt in (retrain.attempt, retrain.result) if attempt]
        round_versions = {item.version for attempt in attempts for item in attempt.rounds}
        is_recreated = name in control.deletion_revisions and state.latest_version not in {0, *round_versions}
        if state.published_version or is_recreated or not (retrains or name in control.models):
            deleted_names.add(name)
    return deleted_names


def restore_replica(arguments: argparse.Namespace) -> None:
    from detnewton.storage.backup.operations import restore_backup

    report = restore_backup(
        arguments.backup_directory,
        arguments.data_directory,
        arguments.minimum_version,
        skips_damaged=arguments.skip_damaged,
        list_deleted_models=_list_deleted_models,
    )
    text = f"restored versions up to {report.version} in {arguments.data_directory}"
    print_result(report, "\n".join([text, *report.omissions]), as_json=arguments.json)
