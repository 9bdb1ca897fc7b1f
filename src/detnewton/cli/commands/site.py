"""`detnewton site`"""

import argparse

from detnewton.api import SuspendedSites
from detnewton.cli.connection import add_connection_options, create_client
from detnewton.cli.options import add_action, add_json_option
from detnewton.cli.output import print_result


def configure_parser(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(required=True, metavar="ACTION")
    suspend = add_action(actions, "suspend", "Train every model without a site's files", suspend_site)
    suspend.epilog = (
        "Unfinished retrains start again. Windows keep their older snapshots, and each model names the site."
    )
    for action in suspend, add_action(actions, "resume", "Train on a suspended site's files again", resume_site):
        action.add_argument("site", metavar="SITE", help="a site of snapshots.site_roots or snapshots.site_partition")
        add_connection_options(action)
        add_json_option(action)


def suspend_site(arguments: argparse.Namespace) -> None:
    _print_sites(create_client(arguments).suspend_site(arguments.site), arguments)


def resume_site(arguments: argparse.Namespace) -> None:
    _print_sites(create_client(arguments).resume_site(arguments.site), arguments)


def _print_sites(sites: list[str], arguments: argparse.Namespace) -> None:
    print_result(SuspendedSites(sites), f"suspended sites: {', '.join(sites) or 'none'}", as_json=arguments.json)
