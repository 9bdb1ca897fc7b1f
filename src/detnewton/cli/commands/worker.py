"""`detnewton worker`"""

import argparse

from detnewton.cli.options import add_memory_limit_option, add_node_options, parse_positive_integer
from detnewton.cluster.nodes import WorkerNode
from detnewton.config.deployment import load_config


def configure_parser(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser, "the name of the credential: a pool's, or a shard's")
    parser.add_argument(
        "--worker-name", metavar="NAME", help="its name in the pool (default: host name and process id)"
    )
    parser.add_argument("--shard", help="the shard to serve, if the credential is valid for several")
    parser.add_argument(
        "--site", help="the site of a shard's worker (default: default); a pool's credential has its own"
    )
    parser.add_argument(
        "--data-directory", metavar="DIR_OR_URI", help="holds the snapshots (default: the root in [snapshots])"
    )
    add_memory_limit_option(parser)
    parser.add_argument("--preload", metavar="SNAPSHOT", help="load this snapshot at once")
    parser.add_argument(
        "--threads", type=parse_positive_integer, metavar="N", help="default: worker.thread_count, or every core"
    )
    parser.set_defaults(run=run_worker)


def run_worker(arguments: argparse.Namespace) -> None:
    node = WorkerNode(
        name=arguments.name,
        shard=arguments.shard,
        site=arguments.site,
        data_directory=arguments.data_directory,
        preload_snapshot=arguments.preload,
        thread_count=arguments.threads,
        worker_name=arguments.worker_name,
        memory_limit=arguments.memory_limit,
    )
    node.run(load_config(arguments.config))
