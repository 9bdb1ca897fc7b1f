"""`detnewton cluster up`"""

import argparse
import contextlib
import functools
import json
import time
import tomllib
from pathlib import Path
from typing import Any, NoReturn

from detnewton.api import FINISHED_STATES
from detnewton.cli.options import (
    add_action,
    add_memory_limit_option,
    add_training_options,
    build_settings,
    parse_count,
    parse_existing_directory,
    parse_positive_integer,
)
from detnewton.cli.output import print_progress
from detnewton.client import UnavailableError
from detnewton.cluster.local import LocalCluster, open_local_cluster
from detnewton.cluster.state import check_separation
from detnewton.cluster.topology import REPLICA_COUNTS, Topology, merge_tables
from detnewton.errors import InputError
from detnewton.formats.settings import TrainingSettings

POLL_INTERVAL_SECONDS = 0.25


def configure_parser(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(required=True, metavar="ACTION")
    up = add_action(actions, "up", "Run a local cluster until SIGINT or SIGTERM", run_cluster)
    up.add_argument(
        "data_directory",
        type=parse_existing_directory,
        metavar="DATA_DIRECTORY",
        help="holds <snapshot>/<shard>.parquet",
    )
    up.add_argument(
        "--replicas", type=int, choices=REPLICA_COUNTS, default=3, help="default: 3; more than 1 needs etcd"
    )
    up.add_argument(
        "--state-directory",
        type=Path,
        metavar="DIR",
        help="receives cluster.json, the log and the versions; a later run continues (default: temporary)",
    )
    up.add_argument(
        "--workers",
        type=parse_positive_integer,
        metavar="N",
        help="run a pool of N workers for any files (default: one worker for each shard)",
    )
    add_memory_limit_option(up)
    up.add_argument(
        "--sites", type=_parse_sites, default=(1, ()), metavar="N|NAMES", help="N sites, or comma-separated site names"
    )
    up.add_argument("--relays", type=parse_count, default=0, metavar="N", help="relays for each site (default: 0)")
    up.add_argument("--standbys", type=parse_count, default=0, metavar="N", help="standby workers for each shard")
    up.add_argument("--tls", action="store_true", help="use TLS, as a deployment does; cluster.json names the CA")
    up.add_argument(
        "--set",
        dest="overrides",
        type=_parse_override,
        action="append",
        default=[],
        metavar="SECTION.KEY=VALUE",
        help="a line of the configuration, such as timing.deadline_seconds=60 or models.de.training.l2=0.1; repeatable",
    )
    add_training_options(up)


def _parse_sites(text: str) -> tuple[int, list[str]]:
    """Return the number of sites, and their names if they are given."""
    if text.lstrip("-").isdecimal() or not all(names := text.split(",")):
        return parse_positive_integer(text), []
    return len(names), names


def _parse_override(text: str) -> dict[str, Any]:
    """Return the nested tables of one TOML line. A value that is not valid TOML is a string."""
    key, separator, value = text.partition("=")
    for literal in (value, json.dumps(value, ensure_ascii=False)) if separator else ():
        with contextlib.suppress(tomllib.TOMLDecodeError):
            return tomllib.loads(f"{key} = {literal}")
    raise argparse.ArgumentTypeError(f"expected SECTION.KEY=VALUE, got {text!r}")


def run_cluster(arguments: argparse.Namespace) -> None:
    check_separation(arguments.data_directory, arguments.state_directory)
    overrides: dict[str, Any] = functools.reduce(merge_tables, arguments.overrides, {})
    if arguments.memory_limit is not None:
        overrides = merge_tables(overrides, {"worker": {"memory_limit": arguments.memory_limit}})
    site_count, site_names = arguments.sites
    topology = Topology(
        replica_count=arguments.replicas,
        site_count=site_count,
        site_names=site_names,
        pool_size=arguments.workers,
        relays_per_site=arguments.relays,
        standbys_per_shard=arguments.standbys,
        tls=arguments.tls,
        training=build_settings(arguments, TrainingSettings),
        overrides=overrides,
    )
    with contextlib.suppress(KeyboardInterrupt), open_local_cluster(topology, arguments.state_directory) as cluster:
        _serve_snapshots(cluster, arguments.data_directory)


def _serve_snapshots(cluster: LocalCluster, data_directory: Path) -> NoReturn:
    from detnewton.cluster.shards import ShardWatcher
    from detnewton.datasets.table_logs.roots import detect_table_format

    if not cluster.topology.pool_size and detect_table_format(str(data_directory)):
        raise InputError(f"{data_directory} is a table, which needs a pool: pass --workers")
    topology, watcher = cluster.topology, ShardWatcher(data_directory)
    shard_sizes = {} if topology.pool_size else watcher.find_new_shards()
    cluster.start_servers(str(data_directory.absolute()), len(shard_sizes) * (1 + topology.standbys_per_shard))
    if topology.pool_size:
        cluster.start_workers(topology.plan_pool(topology.pool_size, topology.pool_size))
    else:
        cluster.start_workers(topology.plan_shard_workers({}, shard_sizes))
    cluster.wait_until_ready()
    description = cluster.publish_description()
    print_progress(f"ready: {len(description.workers)} workers, replicas at {', '.join(description.get_urls())}")
    print_progress(f"tokens are in {cluster.state.description_path}, logs in {cluster.state.log_path}")
    print_progress(f"dashboard: {description.get_urls()[0]}/ (it asks for reader_token)")
    if not description.workers:
        print_progress(f"no file matches {data_directory}/<snapshot>/<shard>.parquet yet; workers start when one does")
    reported_exits: set[str] = set()
    while True:
        time.sleep(POLL_INTERVAL_SECONDS)
        if not topology.pool_size and (new_sizes := watcher.find_new_shards(_list_submitted_snapshots(cluster))):
            cluster.start_workers(topology.plan_shard_workers(shard_sizes, new_sizes))
            shard_sizes |= new_sizes
            cluster.publish_description()
            print_progress(f"started workers for {len(new_sizes)} new shards")
        for message in sorted(set(cluster.describe_exits()) - reported_exits):
            print_progress(message)
            reported_exits.add(message)


def _list_submitted_snapshots(cluster: LocalCluster) -> list[str]:
    try:
        retrains = cluster.client.list_retrains(limit=1)
    except UnavailableError:
        return []
    return [retrain.snapshot for retrain in retrains if retrain.state not in FINISHED_STATES]
