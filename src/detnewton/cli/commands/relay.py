"""`detnewton relay`"""

import argparse

from detnewton.cli.options import add_node_options
from detnewton.cluster.nodes import RelayNode
from detnewton.config.deployment import load_config


def configure_parser(parser: argparse.ArgumentParser) -> None:
    add_node_options(parser, "the relay's name in the configuration")
    parser.set_defaults(run=run_relay)


def run_relay(arguments: argparse.Namespace) -> None:
    RelayNode(arguments.name).run(load_config(arguments.config))
