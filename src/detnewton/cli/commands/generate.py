"""`detnewton generate`"""

import argparse
import dataclasses
from pathlib import Path

from detnewton.cli.options import add_json_option
from detnewton.cli.output import print_result
from detnewton.datasets.synthetic.spec import FileLayout, Layout, ShardSizes, SyntheticSpec

NUMERIC_OPTIONS = (
    ("--shards", "shard_count", "number of files"),
    ("--rows-per-shard", "rows_per_shard", "mean number of rows in a file"),
    ("--features", "feature_count", "number of feature columns"),
    ("--id-columns", "id_column_count", "number of id columns, for `train --ids 'id*'`"),
    ("--id-values", "id_value_count", "number of possible values of the largest id column"),
    ("--click-rate", "click_rate", "share of rows with label 1"),
    ("--sites", "site_count", "number of sites, for the regional layouts"),
    ("--hour", "hour", "snapshots that differ only in this number drift from one to the next"),
    ("--seed", "seed", "equal options give equal files"),
)


def configure_parser(parser: argparse.ArgumentParser) -> None:
    defaults = SyntheticSpec()
    parser.add_argument("output_directory", type=Path, metavar="OUTPUT_DIRECTORY")
    for option, field, text in NUMERIC_OPTIONS:
        default = getattr(defaults, field)
        parser.add_argument(
            option, dest=field, type=type(default), default=default, metavar="N", help=f"{text} (default: {default})"
        )
    parser.add_argument(
        "--layout", type=Layout, choices=list(Layout), default=defaults.layout, help="how shards differ from each other"
    )
    parser.add_argument(
        "--file-layout",
        type=FileLayout,
        choices=list(FileLayout),
        default=defaults.file_layout,
        help="column types and Parquet options: float32 columns, or those that Spark and Iceberg write",
    )
    parser.add_argument("--sizes", type=ShardSizes, choices=list(ShardSizes), default=defaults.sizes)
    parser.add_argument("--weights", dest="has_weights", action="store_true", help="add a `weight` column")
    parser.add_argument("--offsets", dest="has_offsets", action="store_true", help="add an `offset` column")
    parser.add_argument("--shard", type=int, action="append", metavar="INDEX", help="write only this shard; repeatable")
    add_json_option(parser)
    parser.set_defaults(run=generate_data)


def generate_data(arguments: argparse.Namespace) -> None:
    spec = SyntheticSpec(**{field.name: getattr(arguments, field.name) for field in dataclasses.fields(SyntheticSpec)})

    from detnewton.datasets.synthetic.files import write_snapshot

    paths = write_snapshot(spec, arguments.output_directory, arguments.shard)
    text = f"wrote {len(paths)} shards to {arguments.output_directory}"
    print_result({"files": [str(path) for path in paths]}, text, as_json=arguments.json)
