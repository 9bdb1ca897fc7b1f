"""`detnewton replica replace` and `detnewton replica apply`"""

import argparse
import json
import re
import stat
import time
import tomllib
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import tomli_w

from detnewton.api import ReplicaSetRequest
from detnewton.cli.addresses import Address, get_certificate_hosts, parse_address
from detnewton.cli.connection import add_connection_options, create_client
from detnewton.cli.options import add_action, add_node_options, parse_seconds
from detnewton.cli.output import print_progress
from detnewton.config.consensus import get_default_listen_url
from detnewton.config.coordinator import CoordinatorConfig
from detnewton.config.deployment import load_config
from detnewton.errors import DetnewtonError, InputError
from detnewton.files import replace_atomically
from detnewton.security.tls import is_loopback_host

_POLL_INTERVAL_SECONDS = 0.2
_LISTEN_OPTIONS = {"listen_host": "--listen-host", "etcd_listen_url": "--etcd-listen-url"}


def configure_parser(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(required=True, metavar="ACTION")
    replace = add_action(actions, "replace", "Issue a replica's certificate for a new machine", replace_replica)
    replace.epilog = (
        "Run it where authority.json is kept. It is not needed if the address and the credentials are unchanged: "
        "a replica that starts with an empty or old disk catches up from the others. A single replica needs its data "
        "directory on the new machine."
    )
    add_node_options(replace, "the replica's name in the configuration")
    replace.add_argument(
        "--address", type=parse_address, metavar="HOST[:PORT]", help="the new address, written to the configuration"
    )
    for key, option in _LISTEN_OPTIONS.items():
        replace.add_argument(option, help=f"the new value of the replica's {key}, if --address does not determine it")
    apply = add_action(
        actions, "apply", "Add and remove replicas until the cluster has the configured ones", apply_replicas
    )
    apply.epilog = "Start the new replicas first, and stop the removed ones afterwards. If interrupted, run it again."
    apply.add_argument("--config", type=Path, required=True, help="the configuration with the new [[coordinators]]")
    apply.add_argument(
        "--stopped", action="append", default=[], metavar="NAME", help="a replica to remove whose machine is shut down"
    )
    apply.add_argument(
        "--timeout",
        type=parse_seconds,
        default=600,
        metavar="SECONDS",
        help="how long all changes may take (default: 600)",
    )
    add_connection_options(apply)


def apply_replicas(arguments: argparse.Namespace) -> None:
    replicas = list(load_config(arguments.config).get_consensus_config().replicas)
    client, deadline = create_client(arguments), time.monotonic() + arguments.timeout
    generation, last_message = client.change_replicas(ReplicaSetRequest(replicas, 0, arguments.stopped)).generation, ""
    while (status := client.change_replicas(ReplicaSetRequest(replicas, generation, arguments.stopped))).reason:
        message = f"the cluster has {len(status.names)} replicas: {status.reason}"
        if time.monotonic() > deadline:
            raise DetnewtonError(f"{message}. Run the command again to continue")
        if message != last_message:
            print_progress(message)
        generation, last_message = status.generation, message
        time.sleep(_POLL_INTERVAL_SECONDS)
    print_progress(f"the replicas are {', '.join(status.names)}")


def replace_replica(arguments: argparse.Namespace) -> None:
    from detnewton.security.authority import issue_credentials
    from detnewton.security.credentials import CredentialLayout

    path: Path = arguments.config.resolve()
    config = load_config(path)
    text = path.read_text("utf-8")
    declared = {key: value for key in _LISTEN_OPTIONS if (value := getattr(arguments, key))}
    if arguments.address:
        text = _move_replica(text, config.get_coordinator(arguments.name), arguments.address, declared)
    elif declared:
        raise InputError("--listen-host and --etcd-listen-url require --address")
    directory = CredentialLayout(config.security.directory).get_replica_directory(arguments.name)
    # The file is replaced only if it is still valid and the certificate could be issued.
    with replace_atomically(path, mode=stat.S_IMODE(path.stat().st_mode)) as temporary_path:
        temporary_path.write_text(text, "utf-8")
        coordinator = load_config(temporary_path).get_coordinator(arguments.name)
        issue_credentials(config.security.directory, replicas={coordinator.name: get_certificate_hosts(coordinator)})
    if len(config.coordinators) == 1:
        print_progress(f"stop the replica, and copy its data directory {coordinator.data_directory} to the new machine")
    print_progress(f"copy {path}, ca.crt and {directory} to {coordinator.url}, and start `detnewton coordinator` there")
    if arguments.address:
        print_progress("then give the other nodes the new configuration, and restart them one at a time")


def _compute_addresses(coordinator: CoordinatorConfig, address: Address, declared: dict[str, str]) -> dict[str, str]:
    """Return the settings of `coordinator` at `address`. `declared` has the listen settings that are not derived."""
    former_url = urlsplit(coordinator.url)
    settings = {"url": urlsplit(address.get_api_url())._replace(scheme=former_url.scheme).geturl()}
    if (host := coordinator.listen_host) and "listen_host" not in declared:
        is_replaced = _is_host_replaced("listen_host", host, former_url.hostname, address.host)
        settings["listen_host"] = address.host if is_replaced else host
    if peer_url := coordinator.etcd_peer_url:
        settings["etcd_peer_url"] = address.get_etcd_url()
        if (listen_url := coordinator.etcd_listen_url) and "etcd_listen_url" not in declared:
            settings["etcd_listen_url"] = _derive_listen_url(listen_url, peer_url, address.get_etcd_url())
    return settings | declared


def _derive_listen_url(listen_url: str, former_peer_url: str, peer_url: str) -> str:
    listen, former, peer = urlsplit(listen_url), urlsplit(former_peer_url), urlsplit(peer_url)
    if former.port not in (listen.port, peer.port):
        raise InputError(
            f"port {former.port} of etcd_peer_url is mapped to port {listen.port} of etcd_listen_url, "
            f"and the mapping of the new port {peer.port} is unknown: pass --etcd-listen-url"
        )
    port = peer.port if listen.port == former.port else listen.port
    if _is_host_replaced("etcd_listen_url", str(listen.hostname), former.hostname, peer.hostname):
        listen_url = get_default_listen_url(peer_url)
    return f"{listen_url.rpartition(':')[0]}:{port}"


def _is_host_replaced(key: str, listen_host: str, former_host: str | None, host: str | None) -> bool:
    """Return whether `listen_host` changes with the advertised host. Raise if it may not exist on the new machine."""
    if host == former_host:
        return False
    if listen_host == former_host:
        return True
    if listen_host in ("0.0.0.0", "::") or is_loopback_host(listen_host):
        return False
    raise InputError(
        f"{key} binds {listen_host}, which is an interface of {former_host}: pass {_LISTEN_OPTIONS[key]} for {host}"
    )


def _replace_setting(text: str, coordinator: CoordinatorConfig, key: str, value: str) -> str:
    """Edit the TOML text in place, which keeps the operator's comments. Other settings may have the same value."""
    former_value = getattr(coordinator, key)
    for match in re.finditer(f"([\"']){re.escape(former_value)}\\1", text) if former_value else ():
        edited = f"{text[: match.start()]}{json.dumps(value)}{text[match.end() :]}"
        with suppress(tomllib.TOMLDecodeError):
            tables = tomllib.loads(edited)["coordinators"]
            if any(table["name"] == coordinator.name and table[key] == value for table in tables):
                return edited
    raise InputError(f"cannot find {key} of {coordinator.name} in the configuration: edit it by hand")


def _move_replica(text: str, coordinator: CoordinatorConfig, address: Address, declared: dict[str, str]) -> str:
    settings = _compute_addresses(coordinator, address, declared)
    for key, value in settings.items():
        text = _replace_setting(text, coordinator, key, value)
    if settings["url"] == coordinator.url:
        return text
    move = tomli_w.dumps({"name": coordinator.name, "former_url": coordinator.url})
    return f"{text}\n[[moves]]\n{move}"
