"""Write a benchmark deployment's plan, configuration and credentials. Copy the directory to every machine."""

import argparse
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from benchmarks.deployment.plan import CONFIG_NAME, PLAN_NAME, Machine, Plan
from detnewton.config.deployment import load_config, write_config
from detnewton.data.synthetic_spec import Layout, ShardSizes, SyntheticSpec

RELAY_PORT_OFFSET = 10


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    for role in ("replicas", "relays", "workers"):
        parser.add_argument(f"--{role}", nargs="*", default=[], metavar="SITE=HOST", type=lambda text: text.split("="))
    parser.add_argument("--shards", type=int, required=True)
    parser.add_argument("--rows-per-shard", type=int, required=True)
    parser.add_argument("--features", type=int, required=True)
    parser.add_argument("--sizes", type=ShardSizes, default=ShardSizes.EVEN)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--hours", type=int, required=True)
    parser.add_argument("--straggler-hours", type=int, nargs="*", default=[], help="2%% of their replies take 60 s")
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--listen-host", help="default: each node's own host")
    for name in ("data", "log", "state"):
        parser.add_argument(f"--{name}-directory", required=True, help="an absolute path on every machine")
    return parser.parse_args()


def build_plan(arguments):
    """Shard i belongs to site i % site_count. A site's shards go to its worker machines in turn."""
    sites = list(dict.fromkeys(site for site, _ in arguments.workers))
    spec = SyntheticSpec(
        shard_count=arguments.shards,
        rows_per_shard=arguments.rows_per_shard,
        feature_count=arguments.features,
        layout=Layout.REGIONAL,
        sizes=arguments.sizes,
        site_count=len(sites),
        seed=arguments.seed,
    )
    machines = {host: Machine(site) for site, host in arguments.replicas + arguments.relays + arguments.workers}
    for index, (_, host) in enumerate(arguments.replicas):
        machines[host].replica = f"replica-{index}"
    for index, (_, host) in enumerate(arguments.relays):
        machines[host].relay = f"relay-{index}"
    for site_index, site in enumerate(sites):
        hosts = [host for worker_site, host in arguments.workers if worker_site == site]
        for position, shard_index in enumerate(range(site_index, spec.shard_count, len(sites))):
            machines[hosts[position % len(hosts)]].shard_indices.append(shard_index)
    return Plan(
        spec, arguments.hours, arguments.straggler_hours, arguments.data_directory, arguments.log_directory, machines
    )


def create_deployment(arguments, spec):
    command = [sys.executable, "-m", "detnewton", "init", arguments.directory]
    command += [f"--state-root={arguments.state_directory}", f"--max-shard-rows={arguments.rows_per_shard}"]
    command += [f"--replica={host}:{arguments.port}" for _, host in arguments.replicas]
    command += [f"--relay={site}={host}:{arguments.port + RELAY_PORT_OFFSET}" for site, host in arguments.relays]
    command += [f"--shard={spec.get_shard_name(index)}" for index in range(spec.shard_count)]
    subprocess.run(command, check=True)


def set_listen_host(config_path, host):
    config = load_config(config_path)
    coordinators = tuple(
        replace(item, listen_host=host, etcd_listen_url=f"https://{host}:{urlsplit(item.etcd_peer_url).port}")
        for item in config.coordinators
    )
    relays = tuple(replace(relay, listen_host=host) for relay in config.relays)
    security = replace(config.security, directory="credentials")
    write_config(replace(config, coordinators=coordinators, relays=relays, security=security), config_path)


def main():
    arguments = parse_arguments()
    plan = build_plan(arguments)
    create_deployment(arguments, plan.spec)
    if arguments.listen_host:
        set_listen_host(arguments.directory / CONFIG_NAME, arguments.listen_host)
    (arguments.directory / PLAN_NAME).write_bytes(msgspec.json.encode(plan))


if __name__ == "__main__":
    main()
