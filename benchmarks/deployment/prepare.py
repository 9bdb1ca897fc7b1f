"""Write a benchmark deployment's plan, configuration and credentials. Copy the directory to every machine."""

import argparse
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from benchmarks.deployment.plan import CONFIG_NAME, PLAN_NAME, Machine, Plan, Series
from detnewton.config.deployment import load_config, write_config

RELAY_PORT_OFFSET = 10


def parse_series(text):
    name, *fields = text.split(",")
    values = dict(field.split("=") for field in fields)
    cases = (item.partition("*") for item in values.pop("cases", "warm*100").split(":"))
    labels = [label for label, _, count in cases for _ in range(int(count or 1))]
    return name, msgspec.convert(values | {"cases": labels}, Series, strict=False)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    for role in ("replicas", "relays", "workers"):
        parser.add_argument(f"--{role}", nargs="*", default=[], metavar="SITE=HOST", type=lambda text: text.split("="))
    parser.add_argument("--workers-per-machine", type=int, default=1)
    parser.add_argument("--features", type=int, required=True)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument(
        "--series", nargs="+", required=True, type=parse_series, metavar="NAME[,KEY=VALUE...]", help="see plan.Series"
    )
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--listen-host", help="default: each node's own host")
    for name in ("data", "log", "state"):
        parser.add_argument(f"--{name}-directory", required=True, help="an absolute path on every machine")
    return parser.parse_args()


def build_plan(arguments):
    machines = {host: Machine(site) for site, host in arguments.replicas + arguments.relays + arguments.workers}
    for index, (_, host) in enumerate(arguments.replicas):
        machines[host].replica = f"replica-{index}"
    for index, (_, host) in enumerate(arguments.relays):
        machines[host].relay = f"relay-{index}"
    for _, host in arguments.workers:
        machines[host].worker_count = arguments.workers_per_machine
    directories = arguments.data_directory, arguments.log_directory
    return Plan(arguments.features, arguments.seed, dict(arguments.series), *directories, machines)


def create_deployment(arguments, plan):
    command = [sys.executable, "-m", "detnewton", "init", arguments.directory]
    command += [f"--state-root={arguments.state_directory}"]
    command += [f"--data={plan.get_manifest_root()}"]
    command += [f"--replica={host}:{arguments.port}" for _, host in arguments.replicas]
    command += [f"--relay={site}={host}:{arguments.port + RELAY_PORT_OFFSET}" for site, host in arguments.relays]
    command += [f"--site={site}" for site in plan.group_worker_hosts()]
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
    create_deployment(arguments, plan)
    if arguments.listen_host:
        set_listen_host(arguments.directory / CONFIG_NAME, arguments.listen_host)
    (arguments.directory / PLAN_NAME).write_bytes(msgspec.json.encode(plan))


if __name__ == "__main__":
    main()
