import asyncio
import base64
import datetime
import json
import os
import shutil
import socket
import ssl
import stat
import time
import tomllib

import pytest
import tomli_w

from detnewton.config.security import SecurityConfig
from detnewton.errors import InputError
from detnewton.security import certificates
from detnewton.security.authority import create_credentials, issue_credentials
from detnewton.security.credentials import (
    load_relay_credentials,
    load_replica_credentials,
    load_worker_credentials,
    read_token,
)
from detnewton.security.tls import create_client_context, create_server_context, validate_token_destination
from detnewton.security.tokens import PoolClaims, RelayClaims, Role, WorkerClaims
from detnewton.training.retrain.messages import WorkerIdentity
from testing.commands import run_command


def create_deployment(directory):
    create_credentials(
        directory,
        replicas={"a": ["a.example"], "b": ["b.example"]},
        relays={"r": ["127.0.0.1"]},
        workers={"single": ["day=1 é"], "multiple": ["s1", "s2"]},
        pools={"pool": "east"},
    )
    return SecurityConfig(directory=str(directory))


@pytest.fixture
def config(tmp_path):
    return create_deployment(tmp_path / "credentials")


def read_files(directory):
    return {path: path.read_text() for path in directory.rglob("*") if path.is_file()}


def test_files_are_private(config, tmp_path):
    assert {stat.S_IMODE(path.stat().st_mode) for path in read_files(tmp_path)} == {0o600}


def test_node_files_hold_no_secret_of_another_role(config, tmp_path):
    authority = json.loads((tmp_path / "credentials/authority.json").read_text())
    secrets = [authority["signing_key"], authority["ca"]["key"].splitlines()[2]]
    secrets += [read_token(config.directory, role) for role in (Role.OPERATOR, Role.READER)]
    for role, more_secrets in [
        ("replicas", []),
        *((r, [authority["replica"]["peer_token"]]) for r in ("relays", "workers")),
    ]:
        content = "".join(read_files(tmp_path / "credentials" / role).values())
        assert content and not any(secret in content for secret in secrets + more_secrets)


def test_worker_needs_only_its_own_file(config, tmp_path):
    (tmp_path / "machine/workers").mkdir(parents=True)
    shutil.copy(tmp_path / "credentials/workers/single.json", tmp_path / "machine/workers")
    credentials = load_worker_credentials(SecurityConfig(directory=str(tmp_path / "machine")), "single")
    assert credentials.identity == WorkerIdentity("single", "default", "day=1 é")


def test_each_token_has_exactly_its_role(config):
    replica = load_replica_credentials(config, "a")
    worker_token, relay_token = (
        load_worker_credentials(config, "single").token,
        load_relay_credentials(config, "r").token,
    )
    operator_token = read_token(config.directory, Role.OPERATOR)
    assert replica.identify_role(operator_token) is Role.OPERATOR
    assert replica.identify_role(read_token(config.directory, Role.READER)) is Role.READER
    assert replica.identify_role(load_replica_credentials(config, "b").token) is Role.PEER
    assert {
        replica.identify_role(token) for token in (worker_token, relay_token, "", "\udcff", operator_token[:-1])
    } == {None}
    assert replica.verifier.verify_token(worker_token) == WorkerClaims("single", "day=1 é", "single")
    assert replica.verifier.verify_token(relay_token) == RelayClaims("r")
    assert replica.verifier.verify_token(operator_token) is None


def test_worker_credential_is_valid_only_for_its_shards(config):
    assert load_worker_credentials(config, "multiple", "s2").identity.name == "multiple/s2"
    with pytest.raises(InputError, match="not for shard 's3'"):
        load_worker_credentials(config, "multiple", "s3")
    with pytest.raises(InputError, match="no shard was selected"):
        load_worker_credentials(config, "multiple")


def test_pool_credential_fixes_the_site_and_prefixes_each_name(config):
    credentials = load_worker_credentials(config, "pool")
    assert credentials.identity == WorkerIdentity(f"pool:{socket.gethostname()}-{os.getpid()}", "east")
    assert load_replica_credentials(config, "a").verifier.verify_token(credentials.token) == PoolClaims("pool", "east")
    assert load_worker_credentials(config, "pool", worker_name="single", site="east").identity.name == "pool:single"


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("pool", {"site": "west"}, "pool of site 'east', not for site 'west'"),
        ("pool", {"shard": "s1"}, "not for shard 's1'"),
        ("pool", {"worker_name": ""}, "invalid worker name"),
        ("pool", {"worker_name": "a\nb"}, "invalid worker name"),
        ("single", {"worker_name": "a"}, "only a pool's worker"),
        ("single", {"site": "x" * 201}, "invalid site"),
    ],
)
def test_options_that_contradict_the_credential_are_refused(config, name, options, message):
    with pytest.raises(InputError, match=message):
        load_worker_credentials(config, name, **options)


def test_shard_credential_without_a_pool_field_loads(config, tmp_path):
    path = tmp_path / "credentials/workers/single.json"
    path.write_text(json.dumps({"format_version": 1, "tokens": json.loads(path.read_text())["tokens"]}))
    assert load_worker_credentials(config, "single", site="west").identity == WorkerIdentity(
        "single", "west", "day=1 é"
    )


def test_altered_foreign_and_malformed_tokens_are_refused(config, tmp_path):
    payload, signature = load_worker_credentials(config, "multiple", "s1").token.split(".")
    altered_payload = base64.urlsafe_b64encode(base64.urlsafe_b64decode(payload).replace(b"s1", b"s3")).decode()
    foreign_token = load_worker_credentials(create_deployment(tmp_path / "other"), "single").token
    verifier = load_replica_credentials(config, "a").verifier
    for token in (f"{altered_payload}.{signature}", foreign_token, payload, "", ".", "a.b.c", "é.é", "A" * 10_000):
        assert verifier.verify_token(token) is None


def test_revoked_name_is_refused(config):
    verifier = load_replica_credentials(
        SecurityConfig(directory=config.directory, revoked_names=frozenset({"multiple"})), "a"
    ).verifier
    assert verifier.verify_token(load_worker_credentials(config, "multiple", "s1").token) is None
    assert verifier.verify_token(load_worker_credentials(config, "single").token) is not None


def test_running_replica_accepts_a_worker_issued_later(config):
    verifier = load_replica_credentials(config, "a").verifier
    issue_credentials(config.directory, workers={"late": ["s9"]})
    assert verifier.verify_token(load_worker_credentials(config, "late").token).shard == "s9"


def test_existing_deployment_is_not_overwritten(config, tmp_path):
    files = read_files(tmp_path)
    with pytest.raises(InputError, match="already holds"):
        create_deployment(tmp_path / "credentials")
    assert read_files(tmp_path) == files


@pytest.mark.parametrize("name", ["../escape", "a/b", "a:b", "", ".hidden", "x" * 201, "line\n"])
def test_invalid_name_writes_nothing(tmp_path, name):
    with pytest.raises(InputError, match="invalid credential name"):
        create_credentials(tmp_path, replicas={"a": []}, workers={name: ["s"]})
    assert not read_files(tmp_path)


def test_unknown_format_version_is_refused(config, tmp_path):
    (tmp_path / "credentials/workers/single.json").write_text('{"format_version": 3}')
    with pytest.raises(InputError, match="format version 3, expected 1 or 2"):
        load_worker_credentials(config, "single")


@pytest.mark.parametrize("host", ["0.0.0.0", "::", "", "192.0.2.1", "a.example"])
def test_plaintext_listener_is_refused_beyond_loopback(host):
    with pytest.raises(InputError, match="without TLS"):
        create_server_context(None, host)


def test_token_is_sent_in_plaintext_only_on_loopback():
    for url in ("http://127.0.0.1:1", "http://[::1]:1", "http://localhost:1", "https://a.example:1"):
        validate_token_destination(url)
    for url in ("http://a.example:1", "http://127.0.0.1.example:1", "http://127.0.0.1@a.example", "ws://localhost"):
        with pytest.raises(InputError):
            validate_token_destination(url)


@pytest.mark.parametrize(("node_days", "expected_days"), [(20, 20), (9000, 3650)])
def test_expiry_time_is_the_earlier_of_the_node_and_the_ca(config, monkeypatch, node_days, expected_days):
    monkeypatch.setattr(certificates, "_VALIDITY", datetime.timedelta(days=node_days))
    issue_credentials(config.directory, replicas={"a": []})
    expiry_time = certificates.read_expiry_time(load_replica_credentials(config, "a").tls)
    assert round((expiry_time - time.time()) / 86400) == expected_days


def create_mutual_context(tls):
    context = create_client_context(tls.ca_certificate_path)
    context.load_cert_chain(tls.certificate_path, tls.key_path)
    return context


async def exchange_byte(server_context, client_context, server_hostname):
    def send_byte(_reader, writer):
        writer.write(b"x")
        writer.close()

    async with await asyncio.start_server(send_byte, "127.0.0.1", 0, ssl=server_context) as server:
        address = server.sockets[0].getsockname()
        try:
            reader, writer = await asyncio.open_connection(
                *address, ssl=client_context, server_hostname=server_hostname
            )
            received = await reader.read(1)
        except OSError:
            return False
        writer.close()
        return received == b"x"


async def test_only_a_replica_certificate_passes_client_authentication(config, tmp_path):
    server_files = load_replica_credentials(config, "a").tls
    server_context = create_server_context(server_files, "0.0.0.0")
    server_context.verify_mode = ssl.CERT_REQUIRED
    server_context.load_verify_locations(server_files.ca_certificate_path)
    replica_context = create_mutual_context(load_replica_credentials(config, "b").tls)
    replica_context.verify_flags |= ssl.VERIFY_X509_STRICT
    relay_context = create_mutual_context(load_relay_credentials(config, "r").tls)
    foreign_context = create_mutual_context(load_replica_credentials(create_deployment(tmp_path / "other"), "b").tls)

    assert await exchange_byte(server_context, replica_context, "a.example")
    assert not await exchange_byte(server_context, replica_context, "b.example")
    assert not await exchange_byte(server_context, relay_context, "a.example")
    assert not await exchange_byte(server_context, foreign_context, "a.example")


def test_token_with_a_line_feed_is_refused_without_being_quoted(config, tmp_path):
    path = tmp_path / "credentials/workers/pool.json"
    content = json.loads(path.read_text())
    token = content["pool"]["token"]
    content["pool"]["token"] += "\n"
    path.write_text(json.dumps(content))
    with pytest.raises(InputError, match=r"pool\.json is invalid.*pool\.token") as error:
        load_worker_credentials(config, "pool")
    assert token not in str(error.value)


@pytest.mark.parametrize(("worker", "name"), [("pool:host-1", "pool"), ("multiple/s1", "multiple")])
def test_revoking_a_worker_name_is_refused_with_the_name_of_its_credential(worker, name):
    with pytest.raises(ValueError, match=f"list '{name}'"):
        SecurityConfig(directory="credentials", revoked_names=frozenset([worker]))


def test_revoked_name_is_not_issued(tmp_path):
    assert run_command("init", tmp_path, "--replica", "127.0.0.1:1", "--data", tmp_path).returncode == 0
    path = tmp_path / "deployment.toml"
    config = tomllib.loads(path.read_text())
    config["security"]["revoked_names"] = ["old"]
    path.write_text(tomli_w.dumps(config))
    arguments = "credential", "worker", "--config", path, "--shard", "a", "--name"

    result = run_command(*arguments, "old")

    assert (result.returncode, "revoked_names" in result.stderr) == (2, True)
    assert not (tmp_path / "credentials/workers/old.json").exists()
    assert run_command(*arguments, "new").returncode == 0
