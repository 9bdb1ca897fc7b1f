"""A backup compares its source with the `root_digest` that the replicas state in `/readyz`."""

import asyncio
from contextlib import AsyncExitStack

import pytest
from aiohttp import web

from detnewton.control.documents import encode_changes
from detnewton.control.state import ClusterState
from detnewton.storage.log.replica_list import ReplicaList
from testing.commands import run_command
from testing.servers import serve_application
from tests.storage.replicas import FENCE, publish_versions

SOURCE_HEALTH = {"is_ready": True, "reason": "", "is_leader": False, "latest_version": 2, "revision": 7}
"""With `sequence_number` 3, it describes the disk of `source`."""


@pytest.fixture
async def source(start_replicas):
    (replica,) = await start_replicas(1)
    await publish_versions(replica, 2)
    await replica.log.save_documents(encode_changes(None, ClusterState(revision=7)), FENCE)
    await replica.stop()
    return replica


@pytest.fixture
async def serve_answers(source):
    """Return a function that lists one replica for each of its arguments, which override fields of `SOURCE_HEALTH`."""

    async def serve_answers(*overrides):
        async def get_readiness(request):
            name = request.match_info["name"]
            return web.json_response(SOURCE_HEALTH | {"replica": name, "sequence_number": 3} | overrides[int(name)])

        application = web.Application()
        application.router.add_get("/{name}/readyz", get_readiness)
        host, port = (await serve_application(stack, application)).addresses[0]
        urls = {str(index): f"http://{host}:{port}/{index}" for index in range(len(overrides))}
        source.index.write_replica_list(ReplicaList(urls=urls, ca_certificate=None))

    async with AsyncExitStack() as stack:
        yield serve_answers


async def run_backup(source, output_directory):
    return await asyncio.to_thread(
        run_command, "backup", "--state-directory", source.data_directory, "--output", output_directory
    )


@pytest.mark.parametrize(("replica_count", "is_ready"), [(1, True), (3, True), (3, False)])
@pytest.mark.parametrize("is_same_root", [True, False])
async def test_source_with_as_many_commits_needs_the_same_root(
    source, serve_answers, tmp_path, replica_count, is_ready, is_same_root
):
    root_digest = source.index.read_state().head.root_digest if is_same_root else "0" * 64
    await serve_answers(*[{"is_ready": is_ready, "root_digest": root_digest}] * replica_count)
    result = await run_backup(source, tmp_path / "backup")
    assert result.returncode == (0 if is_same_root else 1), result.stderr
    assert ("has another commit 3" in result.stderr) != is_same_root


async def test_ready_replica_outweighs_unready_ones(source, serve_answers, tmp_path):
    """An unready replica may itself run on the disk of an abandoned restore."""
    unready = {"is_ready": False, "root_digest": "0" * 64}
    await serve_answers(unready, unready, {"root_digest": source.index.read_state().head.root_digest})
    result = await run_backup(source, tmp_path / "backup")
    assert result.returncode == 0, result.stderr


async def test_ready_replica_that_states_no_root_confirms_no_source(source, serve_answers, tmp_path):
    """Every history with 3 commits, 2 versions and revision 7 gives these answers, whatever its models."""
    await serve_answers({}, {}, {})
    result = await run_backup(source, tmp_path / "backup")
    assert result.returncode == 1, result.stdout
