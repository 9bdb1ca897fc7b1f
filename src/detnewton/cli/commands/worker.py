"""`detnewton worker`"""

import argparse

from detnewton.cli.options import add_node_options, parse_positive_integer
from detnewton.cluster.nodes import WorkerNode
from detnewton.config.deployment import load_config
from detnewton.config.worker import DEFAULT_SITE


def configure_parser(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser, "the name of the worker's credential")
    parser.add_argument("--shard", help="the shard to serve, if the credential is valid for several")
    parser.add_argument("--site", default=DEFAULT_SITE, help="the worker connects through this site's relays")
    parser.add_argument(
        "--data-directory", metavar="DIR_OR_URI", help="holds <snapshot>/<shard>.parquet (default: snapshots.root)"
    )
    parser.add_argument("--preload", metavar="SNAPSHOT", help="load this snapshot at once")
    parser.add_argument(
        "--threads", type=parse_positive_integer, metavar="N", help="default: worker.thread_count, or every core"
    )
    parser.set_defaults(run=run_worker)


def run_worker(arguments: argparse.Namespace) -> None:
    node = WorkerNode(
        arguments.name, arguments.shard, arguments.site, arguments.data_directory, arguments.preload, arguments.threads
    )
    node.run(load_config(arguments.config))
