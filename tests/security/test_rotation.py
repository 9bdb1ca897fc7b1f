"""`credential rotate`."""

import pytest

from detnewton import Client, InputError
from detnewton.client import CertificateError
from detnewton.config.security import SecurityConfig
from detnewton.security.authority import create_credentials, issue_credentials
from detnewton.security.credentials import load_replica_credentials, read_token
from detnewton.security.rotation import ROTATION_TARGETS, RotationPhase, rotate_authority
from detnewton.security.tokens import Role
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
