"""`detnewton credential`"""

import argparse
from pathlib import Path

from detnewton.cli.addresses import get_certificate_hosts
from detnewton.cli.options import add_action, add_node_options
from detnewton.cli.output import print_progress
from detnewton.config.deployment import DeploymentConfig, load_config
from detnewton.errors import InputError

_NEXT_STEPS = {
    "prepare": "then give every client ca.crt and its *.next.token, and run `credential rotate activate`",
    "activate": "then run `credential rotate finish`",
    "finish": "then give every client ca.crt; a restarted node refuses the old credentials",
}


def configure_parser(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "Run it where authority.json is kept. An existing credential of the same name is replaced."
    actions = parser.add_subparsers(required=True, metavar="ACTION")
    pool = add_action(actions, "pool", "Issue a credential that any number of one site's workers share", issue_for_pool)
    add_node_options(pool, "the credential's name")
    pool.add_argument("--site", required=True, help="the only site for which the credential is valid")
    worker = add_action(actions, "worker", "Issue a credential that is valid only for its shards", issue_for_worker)
    add_node_options(worker, "the credential's name; a standby worker needs its own")
    worker.add_argument("--shard", action="append", required=True, help="repeat it for a machine with several shards")
    worker.add_argument(
        "--role",
        choices=("designated", "standby"),
        help="the designated worker's disk defines a shard's files (default: designated for a shard's only credential)",
    )
    relay = add_action(actions, "relay", "Issue a relay's certificate and token", issue_for_relay)
    add_node_options(relay, "the relay's name in the configuration")
    rotate = add_action(actions, "rotate", "Replace tokens and certificates without an outage", rotate_credentials)
    rotate.add_argument("phase", choices=_NEXT_STEPS, help="run them in this order, and restart the nodes after each")
    rotate.add_argument("--config", type=Path, required=True, metavar="FILE", help="the deployment's TOML file")
    rotate.add_argument(
        "--only",
        action="append",
        choices=("reader", "operator", "peer", "signing-key", "certificates"),
        help="with `prepare`: a token, the key that signs the workers' and relays' tokens, or the CA and its "
        "certificates; repeatable (default: all)",
    )


def rotate_credentials(arguments: argparse.Namespace) -> None:
    from detnewton.security.authority import issue_credentials
    from detnewton.security.credentials import CredentialLayout
    from detnewton.security.rotation import ROTATION_TARGETS, SIGNING_KEY, RotationPhase, rotate_authority

    config, phase = load_config(arguments.config), RotationPhase(arguments.phase)
    if arguments.only and phase is not RotationPhase.PREPARE:
        raise InputError(f"--only belongs to `prepare`; `{phase}` continues with what that has selected")
    targets = rotate_authority(config.security.directory, phase, set(arguments.only or ROTATION_TARGETS))
    issue_credentials(
        config.security.directory,
        replicas={coordinator.name: get_certificate_hosts(coordinator) for coordinator in config.coordinators},
        relays={relay.name: [relay.host] for relay in config.relays},
    )
    if targets and (kept_targets := set(ROTATION_TARGETS) - targets):
        print_progress(f"this rotation does not replace: {', '.join(sorted(kept_targets))}")
    if phase is RotationPhase.ACTIVATE and SIGNING_KEY in targets:
        count = len(CredentialLayout(config.security.directory).list_worker_paths())
        print_progress(f"signed the {count} credentials in workers/ again; issue any other again before `finish`")
    print_progress(
        f"copy ca.crt and each node's files from {config.security.directory}, and restart one node at a time"
    )
    print_progress(_NEXT_STEPS[phase])


def _load_issuer_config(arguments: argparse.Namespace) -> DeploymentConfig:
    """Raise `InputError` if the configuration would refuse the new credential."""
    config = load_config(arguments.config)
    if arguments.name in config.security.revoked_names:
        raise InputError(f"{arguments.name!r} is in security.revoked_names: issue the credential under another --name")
    return config


def issue_for_pool(arguments: argparse.Namespace) -> None:
    from detnewton.security.authority import issue_credentials
    from detnewton.security.credentials import CredentialLayout

    config = _load_issuer_config(arguments)
    if (site_roots := config.snapshots.site_roots) and arguments.site not in site_roots:
        raise InputError(f"snapshots.site_roots has no root for site {arguments.site!r}, only for {sorted(site_roots)}")
    issue_credentials(config.security.directory, pools={arguments.name: arguments.site})
    print_progress(f"wrote {CredentialLayout(config.security.directory).get_worker_path(arguments.name)}")


def issue_for_worker(arguments: argparse.Namespace) -> None:
    from detnewton.security.authority import issue_worker_credential
    from detnewton.security.credentials import CredentialLayout

    config, name, shards = _load_issuer_config(arguments).security, arguments.name, arguments.shard
    is_designated = None if arguments.role is None else arguments.role == "designated"
    designated = issue_worker_credential(config.directory, name, shards, set(config.revoked_names), is_designated)
    roles = (f"{'the designated worker' if shard in designated else 'a standby'} of {shard!r}" for shard in shards)
    print_progress(f"wrote {CredentialLayout(config.directory).get_worker_path(name)} for {', '.join(roles)}")


def issue_for_relay(arguments: argparse.Namespace) -> None:
    from detnewton.security.authority import issue_credentials
    from detnewton.security.credentials import CredentialLayout

    config = _load_issuer_config(arguments)
    issue_credentials(config.security.directory, relays={arguments.name: [config.get_relay(arguments.name).host]})
    print_progress(f"wrote {CredentialLayout(config.security.directory).get_relay_directory(arguments.name)}")
