"""The pools that `init` and `credential` create."""

import pytest

from detnewton.config.deployment import load_config
from detnewton.security.credentials import load_worker_credentials
from testing.commands import run_command


def run_init(directory, options):
    return run_command("init", directory, "--replica", "127.0.0.1", *options.split())


def list_credential_sites(directory):
    security = load_config(directory / "deployment.toml").security
    names = [path.stem for path in (directory / "credentials/workers").iterdir()]
    return {name: load_worker_credentials(security, name).identity.site for name in names}


@pytest.mark.parametrize(
    ("options", "expected_sites"),
    [
        ("--data /data", {"pool-default": "default"}),
        ("--data /data --site-partition region --relay a=127.0.0.1 --site b", {"pool-a": "a", "pool-b": "b"}),
        ("--relay a=127.0.0.1 --shard shard=0", {"shard=0": "default"}),
    ],
)
def test_each_site_gets_a_pool_unless_shards_are_named(tmp_path, options, expected_sites):
    assert run_init(tmp_path, options).returncode == 0
    assert list_credential_sites(tmp_path) == expected_sites


def test_site_roots_determine_the_pools(tmp_path):
    assert run_init(tmp_path, "--site-data a=/data/x=1 --site-data b=/other").returncode == 0
    assert load_config(tmp_path / "deployment.toml").snapshots.site_roots == {"a": "/data/x=1", "b": "/other"}
    command = ["credential", "pool", "--config", tmp_path / "deployment.toml", "--name", "new", "--site"]
    assert "no root for site 'c'" in run_command(*command, "c").stderr
    assert run_command(*command, "b").returncode == 0
    assert list_credential_sites(tmp_path) == {"pool-a": "a", "pool-b": "b", "new": "b"}


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--data /data --site-partition region", "each site in a --site or a --relay"),
        ("--site-data a=/a --site-data a=/b", "names a site more than once"),
        ("--site-data a=/a --relay b=127.0.0.1", "no root for the sites ['b']"),
        ("--site-data /data/dt=1", "expected SITE=DIR_OR_URI"),
    ],
)
def test_inconsistent_sites_write_nothing(tmp_path, options, message):
    result = run_init(tmp_path, options)
    assert (result.returncode, list(tmp_path.iterdir())) == (2, [])
    assert message in result.stderr
