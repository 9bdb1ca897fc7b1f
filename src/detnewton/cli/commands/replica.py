"""`detnewton replica replace`"""

import argparse
import re
import stat
from pathlib import Path
from urllib.parse import urlsplit

import tomli_w

from detnewton.cli.addresses import Address, get_certificate_hosts, parse_address
from detnewton.cli.options import add_action, add_node_options
from detnewton.cli.output import print_progress
from detnewton.config.coordinator import CoordinatorConfig
from detnewton.config.deployment import load_config
from detnewton.errors import InputError
from detnewton.files import replace_atomically


def configure_parser(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(required=True, metavar="ACTION")
    replace = add_action(actions, "replace", "Issue a replica's certificate for a new machine", replace_replica)
    replace.epilog = (
        "Run it where authority.json is kept. It is not needed if the address and the credentials are unchanged: "
        "a replica that starts with an empty or old disk catches up by itself."
    )
    add_node_options(replace, "the replica's name in the configuration")
    replace.add_argument(
        "--address", type=parse_address, metavar="HOST[:PORT]", help="the new address, written to the configuration"
    )


def replace_replica(arguments: argparse.Namespace) -> None:
    from detnewton.security.authority import issue_credentials
    from detnewton.security.credentials import CredentialLayout

    path: Path = arguments.config.resolve()
    config = load_config(path)
    text = path.read_text("utf-8")
    if arguments.address:
        text = _replace_urls(text, config.get_coordinator(arguments.name), arguments.address)
    # The file is replaced only if it is still valid and the certificate could be issued.
    with replace_atomically(path, mode=stat.S_IMODE(path.stat().st_mode)) as temporary_path:
        temporary_path.write_text(text, "utf-8")
        coordinator = load_config(temporary_path).get_coordinator(arguments.name)
        issue_credentials(config.security.directory, replicas={coordinator.name: get_certificate_hosts(coordinator)})
    directory = CredentialLayout(config.security.directory).get_replica_directory(coordinator.name)
    print_progress(f"copy {path}, ca.crt and {directory} to {coordinator.url}, and start `detnewton coordinator` there")
    if arguments.address and coordinator.etcd_listen_url:
        print_progress(f"etcd_listen_url is still {coordinator.etcd_listen_url}: edit it first if the move changes it")
    if arguments.address:
        print_progress("then give the other nodes the new configuration, and restart them one at a time")


def _replace_urls(text: str, coordinator: CoordinatorConfig, address: Address) -> str:
    """Edit the TOML text in place, which keeps the operator's comments."""
    api_url = urlsplit(address.get_api_url())._replace(scheme=urlsplit(coordinator.url).scheme)
    replacements = {coordinator.url: api_url.geturl()}
    if coordinator.etcd_peer_url:
        replacements[coordinator.etcd_peer_url] = address.get_etcd_url()
    pattern = f"(?<=[\"'])({'|'.join(map(re.escape, replacements))})(?=[\"'])"
    if set(re.findall(pattern, text)) != set(replacements):
        raise InputError(f"cannot find the URLs of {coordinator.name} in the configuration: edit them by hand")
    text = re.sub(pattern, lambda match: replacements[match[0]], text)
    if replacements[coordinator.url] == coordinator.url:
        return text
    move = tomli_w.dumps({"name": coordinator.name, "former_url": coordinator.url})
    return f"{text}\n[[moves]]\n{move}"
