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
from detnewton.config.worker import DEFAULT_SITE, WorkerConfig
from detnewton.errors import InputError
from detnewton.formats.settings import TrainingSettings
from detnewton.readers.names import validate_name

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
        "--state-root",
        type=Path,
        metavar="DIR",
        help="where the nodes keep their state (default: `state`, beside the configuration)",
    )
    _add_pool_options(parser)
    _add_shard_options(parser)
    add_training_options(parser)
    parser.set_defaults(run=create_deployment)


def _add_pool_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("data and pools", "Each site gets one credential, which all its workers share.")
    roots = group.add_mutually_exclusive_group()
    roots.add_argument("--data", metavar="DIR_OR_URI", help="holds the snapshots; the replicas list it")
    roots.add_argument(
        "--site-data",
        type=_parse_site_root,
        action="append",
        default=[],
        metavar="SITE=DIR_OR_URI",
        help="holds one site's part of each snapshot; repeat it for each site",
    )
    group.add_argument(
        "--site-partition", metavar="KEY", help="with --data: a site reads only the files below a directory KEY=SITE"
    )
    group.add_argument(
        "--site-readers",
        type=_parse_site_readers,
        action="append",
        default=[],
        metavar="SITE=OTHER[,OTHER]",
        help="the other sites that may read a site's files, for example when it is lost; repeat it for each site",
    )
    group.add_argument(
        "--site", action="append", default=[], help="a site that neither --relay nor --site-data names; repeatable"
    )


def _add_shard_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("one worker for each shard", "For data that only one machine can read.")
    group.add_argument(
        "--shard", action="append", default=[], help="a shard of every snapshot, which gets a worker credential"
    )
    group.add_argument("--shards-from", metavar="SNAPSHOT_DIRECTORY", help="take the shards from this snapshot")
    group.add_argument(
        "--max-shard-rows", type=parse_positive_integer, metavar="N", help="counted for a shard of unknown size"
    )
    group.add_argument(
        "--max-shard-weight", type=parse_positive_integer, metavar="N", help="the same for its sum of sample weights"
    )


def _split_site(text: str, value_description: str) -> tuple[str, str]:
    site, _, value = text.partition("=")
    if not (site and value):
        raise argparse.ArgumentTypeError(f"expected SITE={value_description}, got {text!r}")
    return site, value


def _parse_relay(text: str) -> tuple[str, Address]:
    site, address = _split_site(text, "HOST[:PORT]")
    return site, parse_address(address, RELAY_PORT)


def _parse_site_readers(text: str) -> tuple[str, tuple[str, ...]]:
    site, _, readers = text.partition("=")
    if not (site and all(names := tuple(readers.split(",")))):
        raise argparse.ArgumentTypeError(f"expected SITE=OTHER[,OTHER], got {text!r}")
    return site, names


def _parse_site_root(text: str) -> tuple[str, str]:
    site, root = _split_site(text, "DIR_OR_URI")
    if "/" in site:
        raise argparse.ArgumentTypeError(f"expected SITE=DIR_OR_URI with no '/' in SITE, got {text!r}")
    return site, _resolve_root(root)


def _resolve_root(root: str) -> str:
    return root if "://" in root else str(Path(root).absolute())


def create_deployment(arguments: argparse.Namespace) -> None:
    from detnewton.formats.shard_listings import derive_worker_name
    from detnewton.security.authority import create_credentials

    config_path = arguments.directory / CONFIG_FILE_NAME
    if config_path.exists():
        raise InputError(f"{config_path} already exists; it was not changed")
    try:
        config = _build_config(arguments)
    except ValueError as error:
        raise InputError(f"invalid deployment: {error}") from error
    credential_directory = arguments.directory / CREDENTIAL_DIRECTORY_NAME
    pools = {f"pool-{derive_worker_name(site)}": site for site in _list_pool_sites(arguments, config)}
    create_credentials(
        credential_directory,
        replicas={coordinator.name: get_certificate_hosts(coordinator) for coordinator in config.coordinators},
        relays={relay.name: [relay.host] for relay in config.relays},
        workers={derive_worker_name(shard): [shard] for shard in config.snapshots.shards},
        pools=pools,
    )
    write_config(config, config_path)
    names = [coordinator.name for coordinator in config.coordinators] + [relay.name for relay in config.relays]
    print_progress(f"wrote {config_path} for {', '.join(names)}")
    print_progress(f"wrote certificates, tokens and {len(config.snapshots.shards) + len(pools)} worker credentials")
    for name, site in pools.items():
        print_progress(f"start any number of workers in site {site} with `detnewton worker --name {name}`")
    print_progress(f"copy to each machine only ca.crt and its own node's files from {credential_directory}")
    print_progress("start the replicas, and then run `detnewton bootstrap` once")
    if config.snapshots.shards and (key := config.snapshots.find_missing_bound(config.training.weight)):
        print_progress(f"warning: until snapshots.{key} is set, one late shard keeps a retrain from starting")


def _list_pool_sites(arguments: argparse.Namespace, config: DeploymentConfig) -> list[str]:
    """With shards, a relay's site gets no pool: its workers have the shards' credentials."""
    snapshots = config.snapshots
    sites = {*arguments.site, *(() if snapshots.shards else (relay.site for relay in config.relays))}
    if snapshots.site_roots:
        if unknown_sites := sites - snapshots.site_roots.keys():
            raise InputError(f"--site-data gives no root for the sites {sorted(unknown_sites)}")
        return sorted(snapshots.site_roots)
    if snapshots.site_partition and not (snapshots.root and (sites or snapshots.shards)):
        raise InputError("--site-partition needs --data, and each site in a --site or a --relay")
    return sorted(sites) if sites or snapshots.shards else [DEFAULT_SITE]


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
    if len(site_roots := dict(arguments.site_data)) < len(arguments.site_data):
        raise InputError("--site-data names a site more than once")
    if len(site_readers := dict(arguments.site_readers)) < len(arguments.site_readers):
        raise InputError("--site-readers names a site more than once")
    partitioned_sites = [*arguments.site, *(site for site, _ in arguments.relay)] if arguments.site_partition else []
    if unknown_sites := set(site_readers).union(*site_readers.values()).difference(site_roots or partitioned_sites):
        raise InputError(f"--site-readers: {sorted(unknown_sites)} are no sites of --site-data or --site-partition")
    return DeploymentConfig(
        coordinators=coordinators,
        security=SecurityConfig(directory=CREDENTIAL_DIRECTORY_NAME),
        relays=tuple(
            RelayConfig(name=f"relay-{index}", site=site, host=address.host, port=address.port)
            for index, (site, address) in enumerate(arguments.relay)
        ),
        worker=WorkerConfig(state_directory=str(state_root / "workers")),
        snapshots=SnapshotSettings(
            root=arguments.data and _resolve_root(arguments.data),
            site_roots=site_roots,
            site_partition=arguments.site_partition,
            site_readers=site_readers,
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
    from detnewton.datasets.snapshots import list_shards

    shards = {*arguments.shard, *(list_shards(arguments.shards_from) if arguments.shards_from else ())}
    for shard in shards:
        validate_name("shard", shard)
    return tuple(sorted(shards))
