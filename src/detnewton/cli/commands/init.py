"""`detnewton init`"""

import argparse
from collections import Counter
from pathlib import Path

from detnewton.cli.addresses import RELAY_PORT, REPLICA_PORT, Address, get_certificate_hosts, parse_address
from detnewton.cli.options import add_training_options, build_settings, parse_positive_integer
from detnewton.cli.output import print_progress
from detnewton.config.coordinator import CoordinatorConfig, SnapshotSettings
from detnewton.config.deployment import DeploymentConfig, write_config
from detnewton.config.relay import RelayConfig
from detnewton.config.security import SecurityConfig
from detnewton.config.worker import WorkerConfig
from detnewton.data.names import validate_name
from detnewton.errors import InputError
from detnewton.formats.settings import TrainingSettings

CONFIG_FILE_NAME = "deployment.toml"
CREDENTIAL_DIRECTORY_NAME = "credentials"


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "directory", type=Path, metavar="DIRECTORY", help=f"receives {CONFIG_FILE_NAME} and credentials"
    )
    parser.add_argument(
        "--replica",
        type=parse_address,
        action="append",
        required=True,
        metavar="HOST[:PORT]",
        help=f"repeat it for each replica; the default port is {REPLICA_PORT}, and etcd uses the next one",
    )
    parser.add_argument(
        "--relay",
        type=_parse_relay,
        action="append",
        default=[],
        metavar="SITE=HOST[:PORT]",
        help=f"repeat it for each relay; the default port is {RELAY_PORT}",
    )
    parser.add_argument(
        "--shard", action="append", default=[], help="a shard of every snapshot, which gets a worker credential"
    )
    parser.add_argument("--shards-from", metavar="SNAPSHOT_DIRECTORY", help="take the shards from this snapshot")
    parser.add_argument("--data", metavar="DIR_OR_URI", help="holds the snapshots, if the replicas can read them")
    parser.add_argument(
        "--max-shard-rows", type=parse_positive_integer, metavar="N", help="counted for a shard of unknown size"
    )
    parser.add_argument(
        "--max-shard-weight", type=parse_positive_integer, metavar="N", help="the same for its sum of sample weights"
    )
    parser.add_argument(
        "--state-root",
        type=Path,
        metavar="DIR",
        help="where the nodes keep their state (default: `state`, beside the configuration)",
    )
    add_training_options(parser)
    parser.set_defaults(run=create_deployment)


def _parse_relay(text: str) -> tuple[str, Address]:
    site, separator, address = text.partition("=")
    if not (site and separator):
        raise argparse.ArgumentTypeError(f"expected SITE=HOST[:PORT], got {text!r}")
    return site, parse_address(address, RELAY_PORT)


def create_deployment(arguments: argparse.Namespace) -> None:
    from detnewton.cluster.topology import derive_worker_name
    from detnewton.security.authority import create_credentials

    config_path = arguments.directory / CONFIG_FILE_NAME
    if config_path.exists():
        raise InputError(f"{config_path} already exists; it was not changed")
    try:
        config = _build_config(arguments)
    except ValueError as error:
        raise InputError(f"invalid deployment: {error}") from error
    credential_directory = arguments.directory / CREDENTIAL_DIRECTORY_NAME
    create_credentials(
        credential_directory,
        replicas={coordinator.name: get_certificate_hosts(coordinator) for coordinator in config.coordinators},
        relays={relay.name: [relay.host] for relay in config.relays},
        workers={derive_worker_name(shard): [shard] for shard in config.snapshots.shards},
    )
    write_config(config, config_path)
    names = [coordinator.name for coordinator in config.coordinators] + [relay.name for relay in config.relays]
    print_progress(f"wrote {config_path} for {', '.join(names)}")
    print_progress(f"wrote certificates, tokens and {len(config.snapshots.shards)} worker credentials")
    print_progress(f"copy to each machine only ca.crt and its own node's files from {credential_directory}")
    if config.snapshots.shards and (key := config.snapshots.find_missing_bound(config.training.weight)):
        print_progress(f"warning: until snapshots.{key} is set, one late shard keeps a retrain from starting")


def _build_config(arguments: argparse.Namespace) -> DeploymentConfig:
    state_root = arguments.state_root.absolute() if arguments.state_root else Path("state")
    coordinators = tuple(
        CoordinatorConfig(
            name=f"replica-{index}",
            url=address.get_api_url(),
            data_directory=state_root / f"replica-{index}",
            etcd_peer_url=address.get_etcd_url() if len(arguments.replica) > 1 else None,
        )
        for index, address in enumerate(arguments.replica)
    )
    _check_distinct_ports(arguments)
    root = arguments.data and (arguments.data if "://" in arguments.data else str(Path(arguments.data).absolute()))
    return DeploymentConfig(
        coordinators=coordinators,
        security=SecurityConfig(directory=CREDENTIAL_DIRECTORY_NAME),
        relays=tuple(
            RelayConfig(name=f"relay-{index}", site=site, host=address.host, port=address.port)
            for index, (site, address) in enumerate(arguments.relay)
        ),
        worker=WorkerConfig(state_directory=str(state_root / "workers")),
        snapshots=SnapshotSettings(
            root=root,
            shards=_find_shards(arguments),
            max_shard_rows=arguments.max_shard_rows,
            max_shard_weight=arguments.max_shard_weight,
        ),
        training=build_settings(arguments, TrainingSettings),
    )


def _check_distinct_ports(arguments: argparse.Namespace) -> None:
    urls = [url for address in arguments.replica for url in (address.get_api_url(), address.get_etcd_url())]
    url, count = Counter(urls + [address.get_api_url() for _, address in arguments.relay]).most_common(1)[0]
    if count > 1:
        raise InputError(f"{count} nodes would listen on {url}; a replica uses its port and the next one")


def _find_shards(arguments: argparse.Namespace) -> tuple[str, ...]:
    from detnewton.data.snapshots import list_shards

    shards = {*arguments.shard, *(list_shards(arguments.shards_from) if arguments.shards_from else ())}
    for shard in shards:
        validate_name("shard", shard)
    return tuple(sorted(shards))
