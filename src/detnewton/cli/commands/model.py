"""`detnewton model`"""

import argparse
from pathlib import Path

from detnewton.cli.connection import add_connection_options, add_model_option, create_client
from detnewton.cli.model_table import describe_omitted_sites, describe_schedule, format_model_table
from detnewton.cli.options import add_action, add_json_option, parse_positive_integer
from detnewton.cli.output import format_table, format_time, print_json, print_progress, print_result
from detnewton.cli.progress import describe_model
from detnewton.client import Client
from detnewton.errors import DetnewtonError, InputError
from detnewton.formats.settings import DEFAULT_MODEL
from detnewton.model import Model
from detnewton.model.export.formats import ExportFormat, export_model

DEFAULT_VERSION_COUNT = 20


def configure_parser(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(required=True, metavar="ACTION")

    get = add_action(actions, "get", "Print a model as JSON", get_model)
    _add_version_argument(get)
    get.add_argument("--output", type=Path, metavar="FILE", help="replace this file instead")

    listing = add_action(actions, "list", "List one model's versions, newest first, or all models", list_versions)
    listing.add_argument("--all", action="store_true", help="list every model, with its state and version in service")
    listing.add_argument("--limit", type=parse_positive_integer, metavar="N", help=f"default: {DEFAULT_VERSION_COUNT}")
    listing.add_argument("--before", type=parse_positive_integer, metavar="VERSION", help="only versions below this")
    listing.add_argument("--published", action="store_true", help="only published versions")

    export = add_action(actions, "export", "Write a model for another tool", write_export)
    _add_version_argument(export)
    export.add_argument("--input", type=Path, metavar="MODEL_JSON", help="export this file; no cluster is needed")
    export.add_argument("--format", type=ExportFormat, choices=list(ExportFormat), required=True)
    export.add_argument("--output", type=Path, required=True, metavar="FILE")

    revert = add_action(actions, "revert", "Republish a version's coefficients as a higher version", revert_model)
    revert.add_argument("version", type=parse_positive_integer, metavar="VERSION")

    override = add_action(actions, "override", "Publish a model that the release gate rejected", override_gate)
    override.add_argument("retrain_id", metavar="RETRAIN_ID")

    promote = add_action(actions, "promote", "Publish a candidate as a higher version", promote_candidate)
    promote.add_argument("version", type=parse_positive_integer, metavar="VERSION")

    summary = "Let every snapshot that is newer than the one in service publish again"
    reset = add_action(actions, "reset-watermark", summary, reset_watermark)

    deletion = add_action(actions, "delete", "Take a model out of service, with its retrains", delete_model)
    pause = add_action(actions, "pause", "Pause a model's schedule, and cancel its scheduled retrains", pause_schedule)
    resume = add_action(actions, "resume", "Resume a model's paused schedule", resume_schedule)
    for action in (deletion, pause, resume):
        action.add_argument("name", metavar="NAME")

    prune = add_action(actions, "prune", "Remove the coefficient files of old id models for good", prune_coefficients)
    prune.add_argument(
        "--before",
        type=parse_positive_integer,
        required=True,
        metavar="VERSION",
        help="keep this version, later ones, and those that were published or latest when it was saved",
    )

    for action in (get, listing, export, reset):
        add_model_option(action)
    for action in (get, listing, export, revert, override, promote, reset, deletion, pause, resume, prune):
        add_connection_options(action)
    for action in (get, listing, revert, override, promote, reset, pause, resume, prune):
        add_json_option(action)


def _add_version_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "version",
        nargs="?",
        type=lambda text: text if text in ("published", "latest") else parse_positive_integer(text),
        default="published",
        metavar="VERSION",
        help="published (default), latest or a number",
    )


def _fetch_model(arguments: argparse.Namespace) -> Model:
    return create_client(arguments, arguments.model).get_model(arguments.version)


def get_model(arguments: argparse.Namespace) -> None:
    model = _fetch_model(arguments)
    if arguments.output:
        model.save(arguments.output)
        print_progress(f"wrote {arguments.output}, {describe_model(model)}")
    else:
        print_json(model)


def _list_models(arguments: argparse.Namespace) -> None:
    if arguments.limit or arguments.before or arguments.published or arguments.model != DEFAULT_MODEL:
        raise InputError("--all lists models, so it excludes --model, --limit, --before and --published")
    models = create_client(arguments).list_models()
    print_result(models, format_model_table(models), as_json=arguments.json)


def list_versions(arguments: argparse.Namespace) -> None:
    if arguments.all:
        _list_models(arguments)
        return
    versions = create_client(arguments, arguments.model).list_versions(
        limit=arguments.limit or DEFAULT_VERSION_COUNT, before=arguments.before, published_only=arguments.published
    )
    rows = [
        (
            item.version,
            format_time(item.committed_at),
            item.snapshot,
            item.round_count,
            f"{item.coverage:.1%}{describe_omitted_sites(item.suspended_sites)}",
            "yes" if item.converged else "no",
            "yes" if item.is_published else "candidate" if item.is_candidate and item.converged else "no",
            item.source_version or "-",
        )
        for item in versions
    ]
    header = ("version", "saved", "snapshot", "round", "coverage", "converged", "published", "copy of")
    print_result(versions, format_table(header, rows), as_json=arguments.json)


def write_export(arguments: argparse.Namespace) -> None:
    model = Model.load(arguments.input) if arguments.input else _fetch_model(arguments)
    export_model(model, arguments.format, arguments.output)
    print_progress(f"wrote {arguments.output}, {describe_model(model)}")


def revert_model(arguments: argparse.Namespace) -> None:
    model = create_client(arguments).revert_model(arguments.version)
    print_result(model, f"published {describe_model(model)}", as_json=arguments.json)


def reset_watermark(arguments: argparse.Namespace) -> None:
    model = create_client(arguments, arguments.model).reset_watermark()
    print_result(model, f"any snapshot that is newer than {model.snapshot!r} can publish", as_json=arguments.json)


def pause_schedule(arguments: argparse.Namespace) -> None:
    schedule = create_client(arguments, arguments.name).pause_schedule()
    print_result(schedule, f"paused the schedule of model {arguments.name!r}", as_json=arguments.json)


def resume_schedule(arguments: argparse.Namespace) -> None:
    schedule = create_client(arguments, arguments.name).resume_schedule()
    text = f"resumed the schedule of model {arguments.name!r}; next scheduled retrain: {describe_schedule(schedule)}"
    print_result(schedule, text, as_json=arguments.json)


def delete_model(arguments: argparse.Namespace) -> None:
    client = create_client(arguments)
    if arguments.name not in (model.name for model in client.list_models()):
        raise InputError(f"model {arguments.name!r} does not exist")
    client.delete_model(arguments.name)
    print_progress(f"deleted model {arguments.name!r}")


def prune_coefficients(arguments: argparse.Namespace) -> None:
    report = create_client(arguments).prune_coefficients(arguments.before)
    text = f"removed {report.file_count} coefficient files, {report.byte_count / 1e6:,.1f} MB on each replica"
    print_result(report, text, as_json=arguments.json)


def override_gate(arguments: argparse.Namespace) -> None:
    client = create_client(arguments)
    _print_publication(client, client.override_gate(arguments.retrain_id), arguments)


def promote_candidate(arguments: argparse.Namespace) -> None:
    client = create_client(arguments)
    _print_publication(client, client.promote_candidate(arguments.version), arguments)


def _print_publication(client: Client, model: Model, arguments: argparse.Namespace) -> None:
    """A repeated override or promotion returns the version of the first one, which may have been replaced since."""
    name = client.get_retrain(model.retrain_id).model
    served_version = next((item.published_version for item in client.list_models() if item.name == name), None)
    if served_version != model.version:
        successor = f"version {served_version} is" if served_version else f"model {name!r} has none"
        raise DetnewtonError(
            f"version {model.version} is no longer in service: {successor}; "
            f"`detnewton model revert {model.version}` returns to it"
        )
    print_result(model, f"published {describe_model(model)}", as_json=arguments.json)
