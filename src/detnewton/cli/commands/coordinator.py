"""`detnewton coordinator`"""

import argparse

from detnewton.cli.options import add_node_options
from detnewton.cluster.nodes import CoordinatorNode
from detnewton.config.deployment import load_config


def configure_parser(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser, "the replica's name in the configuration")
    parser.add_argument(
        "--force-recovery",
        action="store_true",
        help="start although the disks present cannot prove that they are current; saved versions may be lost",
    )
    parser.set_defaults(run=run_replica)


def run_replica(arguments: argparse.Namespace) -> None:
    CoordinatorNode(arguments.name, arguments.force_recovery).run(load_config(arguments.config))
