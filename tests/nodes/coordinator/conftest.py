import asyncio
from types import SimpleNamespace

import pytest

from detnewton.client.endpoint import Endpoint
from detnewton.client.failover import ReplicaPool
from detnewton.cluster.ports import HOST, PortReservations
from detnewton.config.deployment import load_config
from testing.commands import run_command
from testing.shards import build_columns, write_columns


@pytest.fixture
def deployment(tmp_path):
    """The configuration of one replica that the test runs in its own process, and access to its data and its API."""

    def write_snapshot(name):
        write_columns(tmp_path / "data" / name / "part.parquet", build_columns(row_count=10))
        (tmp_path / "data" / name / "_SUCCESS").touch()

    async def send_write(method, path, body):
        return await asyncio.to_thread(pool.write, method, f"/v1/{path}", body)

    (tmp_path / "data").mkdir()
    with PortReservations() as ports:
        directory, address = tmp_path / "deployment", f"{HOST}:{ports.reserve_free_port()}"
        result = run_command("init", directory, "--replica", address, "--data", tmp_path / "data")
        assert result.returncode == 0, result.stderr
        token = (directory / "credentials/operator.token").read_text().strip()
        pool = ReplicaPool([Endpoint(f"https://{address}", token, str(directory / "credentials/ca.crt"))], 60, 60)
        config = load_config(directory / "deployment.toml")
        yield SimpleNamespace(config=config, pool=pool, write_snapshot=write_snapshot, send_write=send_write)
