"""`detnewton coordinator`"""

import argparse
import os

from detnewton.cli.options import add_node_options
from detnewton.cluster.nodes import CoordinatorNode
from detnewton.config.deployment import load_config
from detnewton.storage.consensus.binary import ENVIRONMENT_VARIABLE


def configure_parser(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser, "the replica's name in the configuration")
    parser.add_argument("--etcd", metavar="PATH", help=f"default: ${ENVIRONMENT_VARIABLE}, or etcd on PATH")
    parser.add_argument(
        "--force-recovery",
        action="store_true",
        help="start although the disks present cannot prove that they are current; saved versions may be lost",
    )
    parser.set_defaults(run=run_replica)


def run_replica(arguments: argparse.Namespace) -> None:
    if arguments.etcd:
        os.environ[ENVIRONMENT_VARIABLE] = arguments.etcd
    CoordinatorNode(arguments.name, arguments.force_recovery, str(arguments.config)).run(load_config(arguments.config))
