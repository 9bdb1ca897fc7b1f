"""`detnewton manifest`"""

import argparse

from detnewton.cli.options import add_dialect_options, add_json_option, build_settings, parse_time_option
from detnewton.cli.output import format_table, print_progress, print_result
from detnewton.errors import InputError
from detnewton.formats.settings import DataSettings, ManifestEntry


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("snapshot_directory", metavar="SNAPSHOT_DIRECTORY", help="a local path or an object store URI")
    parser.add_argument("--label", metavar="COLUMN", default=DataSettings().label, help="the label column")
    parser.add_argument("--weight", metavar="COLUMN", help="the column of sample weights that retrains will use")
    parser.add_argument(
        "--write", action="store_true", help="save it in the snapshot, so that coordinators need not read the files"
    )
    parser.add_argument(
        "--time",
        type=parse_time_option,
        metavar="TIME",
        help="with --write, the time of a snapshot whose name recurs: an integer, or ISO 8601 with a UTC offset",
    )
    add_dialect_options(parser)
    add_json_option(parser)
    parser.set_defaults(run=describe_snapshot)


def describe_snapshot(arguments: argparse.Namespace) -> None:
    from detnewton.datasets.manifest import MANIFEST_FILE_NAME, build_manifest, write_manifest
    from detnewton.readers.errors import translate_path_errors

    if arguments.time is not None and not arguments.write:
        raise InputError("--time needs --write, because only a stored manifest states a time")
    settings = build_settings(arguments, DataSettings)
    with translate_path_errors():
        entries = build_manifest(arguments.snapshot_directory, settings, hashes_files=arguments.write)
    rows = [(entry.shard, entry.row_count, f"{entry.weight_sum:g}", entry.fingerprint) for entry in entries]
    field_names = ManifestEntry.__struct_fields__  # A request's manifest has no `files`.
    plain_entries = [ManifestEntry(**{name: getattr(entry, name) for name in field_names}) for entry in entries]
    print_result(plain_entries, format_table(("shard", "rows", "weight", "fingerprint"), rows), as_json=arguments.json)
    if arguments.write:
        write_manifest(arguments.snapshot_directory, settings, entries, arguments.time)
        print_progress(f"wrote {MANIFEST_FILE_NAME}")
