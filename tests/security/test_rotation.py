"""`credential rotate`."""

import subprocess
from pathlib import Path

import pytest

from detnewton import Client, InputError
from detnewton.client import CertificateError
from detnewton.config.security import SecurityConfig
from detnewton.security.authority import create_credentials, issue_credentials
from detnewton.security.credentials import (
    load_relay_credentials,
    load_replica_credentials,
    load_worker_credentials,
    read_token,
)
from detnewton.security.rotation import ROTATION_TARGETS, RotationPhase, rotate_authority
from detnewton.security.tokens import Role
from testing.commands import run_command, run_successfully
from testing.rolling_deployment import run_rolling_deployment
from testing.shards import write_shards

REPLICA_HOSTS = {"a": ["127.0.0.1"]}


@pytest.fixture
def enter_phase(tmp_path):
    """Run a phase, if one is given, and return what a replica then loads."""
    create_credentials(tmp_path, replicas=REPLICA_HOSTS)

    def enter_phase(phase=None, targets=ROTATION_TARGETS):
        if phase:
            rotate_authority(tmp_path, RotationPhase(phase), set(targets))
            issue_credentials(tmp_path, replicas=REPLICA_HOSTS)
        return load_replica_credentials(SecurityConfig(directory=str(tmp_path)), "a")

    return enter_phase


def test_rotation_with_rolling_restarts_keeps_serving_and_ends_the_old_credentials(tmp_path):
    write_shards(tmp_path / "data" / "hour-1", shard_count=1)
    (tmp_path / "data" / "hour-1" / "_SUCCESS").touch()
    with run_rolling_deployment(tmp_path, worker_count=0) as deployment:
        old_reader, ca_file = deployment.create_client("reader"), deployment.credential_directory / "ca.crt"
        old_tokens = [read_token(deployment.credential_directory, role) for role in (Role.READER, Role.OPERATOR)]
        old_certificate = ca_file.read_text()
        deployment.rotate_credentials("prepare")
        deployment.restart_nodes(old_reader)
        reader, operator = map(deployment.create_client, ("reader.next", "operator.next"))
        assert reader.get_status().is_ready
        for phase in ("activate", "finish"):
            deployment.rotate_credentials(phase)
            deployment.restart_nodes(reader)

        deployment.workers.append("worker-0")
        deployment.start_node("worker-0")
        retrain = operator.wait_for_retrain(operator.submit_retrain("hour-1"))
        assert deployment.create_client("reader").get_model().version == retrain.version
        assert old_certificate not in ca_file.read_text()
        with pytest.raises(CertificateError):
            old_reader.get_model()
        for token in old_tokens:
            with pytest.raises(InputError, match="token is missing or invalid"):
                Client(deployment.urls, token, ca_file=ca_file).get_model()


def test_peer_token_is_accepted_across_one_phase_and_refused_after_the_last(enter_phase):
    replicas = [enter_phase(), *map(enter_phase, RotationPhase)]
    is_accepted = [[server.identify_role(client.token) is Role.PEER for client in replicas] for server in replicas]
    assert is_accepted == [[True, True, False, False], [True] * 4, [True] * 4, [False, False, True, True]]


def test_rotation_of_one_token_changes_nothing_else(enter_phase, tmp_path):
    paths = [tmp_path / name for name in ("reader.token", "operator.token", "ca.crt")]
    contents, peer_token = [path.read_text() for path in paths], enter_phase().token
    *_, replica = (enter_phase(phase, ["reader"]) for phase in RotationPhase)
    assert [path.read_text() in contents for path in paths] == [False, True, True]
    tokens = (contents[0].strip(), read_token(tmp_path, Role.READER), contents[1].strip(), peer_token)
    assert list(map(replica.identify_role, tokens)) == [None, Role.READER, Role.OPERATOR, Role.PEER]
    assert not list(tmp_path.glob("*.next.token"))


def test_phase_can_be_repeated_but_not_skipped(enter_phase, tmp_path):
    def read_files():
        return {path: path.read_text() for path in tmp_path.glob("*.*")}

    for wrong_phase, phase in (("activate", "prepare"), ("finish", "activate"), ("prepare", "finish")):
        with pytest.raises(InputError, match=f"phase is `{phase}`"):
            enter_phase(wrong_phase)
        enter_phase(phase)
        expected = read_files()
        enter_phase(phase)
        assert read_files() == expected


def test_running_workers_and_relays_train_in_every_phase(tmp_path):
    with run_rolling_deployment(tmp_path, relay_count=1) as deployment:
        for hour, phase in enumerate(RotationPhase):
            write_shards(tmp_path / f"data/hour-{hour}", shard_count=1)
            (tmp_path / f"data/hour-{hour}/_SUCCESS").touch()
            deployment.rotate_credentials(phase)
            client = deployment.create_client("operator")
            deployment.restart_nodes(client)
            assert (
                client.wait_for_retrain(client.submit_retrain(f"hour-{hour}"), timeout_seconds=60).state == "published"
            )


@pytest.fixture
def deployment_directory(tmp_path):
    """The credentials that release 0.5.0 issued."""
    archive_path = Path(__file__).parents[1] / "upgrade/release_0_5/deployment.tar.xz"
    subprocess.run(["tar", "--no-same-owner", "-xJf", archive_path], cwd=tmp_path, check=True)
    return tmp_path / "deployment"


def load_signed_tokens(directory):
    """Return the tokens of a relay, a pool, a designated worker and a standby, and the nodes that verify them."""
    config = SecurityConfig(directory=str(directory / "credentials"))
    relay, replica = load_relay_credentials(config, "relay-0"), load_replica_credentials(config, "replica-0")
    workers = [load_worker_credentials(config, name) for name in ("pool", "small", "standby")]
    return [node.token for node in (relay, *workers)], [replica.verifier, relay.verifier]


@pytest.mark.parametrize("options", [[], ["--only=signing-key"]])
def test_signed_tokens_are_accepted_across_one_phase_and_refused_after_the_last(deployment_directory, options):
    (deployment_directory / "credentials/workers/._pool.json").write_bytes(b"\0\5\26\7")
    phases = [load_signed_tokens(deployment_directory)]
    for phase in [["prepare", *options], ["activate"], ["activate"], ["finish"]] * 2:
        run_successfully("credential", "rotate", *phase, "--config", deployment_directory / "deployment.toml")
        phases.append(load_signed_tokens(deployment_directory))
    claims = list(map(phases[0][1][0].verify_token, phases[0][0]))
    assert all(claims)
    presented_keys = [0, 0, 1, 1, 1, 1, 2, 2, 2]
    accepted_keys = [{0}, {0, 1}, {0, 1}, {0, 1}, {1}, {1, 2}, {1, 2}, {1, 2}, {2}]
    for (tokens, _), key in zip(phases, presented_keys, strict=True):
        for (_, verifiers), keys in zip(phases, accepted_keys, strict=True):
            for verifier in verifiers:
                assert list(map(verifier.verify_token, tokens)) == (claims if key in keys else [None] * 4)


def test_activation_signs_no_token_of_an_earlier_key(deployment_directory):
    config = ["--config", deployment_directory / "deployment.toml"]
    path = deployment_directory / "credentials/workers/small.json"
    old_content = path.read_text()
    for phase in (*RotationPhase, "prepare"):
        run_successfully("credential", "rotate", phase, *config)
    path.write_text(old_content)
    result = run_command("credential", "rotate", "activate", *config)
    assert result.returncode == 2 and "small.json has an invalid token" in result.stderr
    assert "next phase is `activate`" in run_command("credential", "rotate", "finish", *config).stderr


def test_finish_after_an_interrupted_activation_keeps_the_new_tokens(enter_phase, tmp_path):
    """Release 0.5.0 wrote `authority.json` before the tokens."""
    enter_phase("prepare")
    old_contents = {path: path.read_text() for path in tmp_path.glob("*.token")}
    enter_phase("activate")
    for path, content in old_contents.items():
        path.write_text(content)
    replica = enter_phase("finish")
    for role in (Role.OPERATOR, Role.READER):
        assert replica.identify_role(read_token(tmp_path, role)) is role
