"""A backup compares its source with replicas of release 0.5.0, whose `/readyz` states no `root_digest`."""

import asyncio
from contextlib import AsyncExitStack

import pytest
from aiohttp import web

from detnewton.control.documents import encode_changes
from detnewton.control.state import ClusterState
from detnewton.storage.backup import staleness
from detnewton.storage.backup.operations import create_backup
from detnewton.storage.errors import HistoryUnavailableError
from detnewton.storage.log.replica_list import ReplicaList
from testing.commands import run_command
from testing.known_issues import check_expectation, expect_known_issue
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


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("difference", [{}, {"latest_version": 1}, {"revision": 6}, {"revision": 8}], ids=str)
async def test_source_with_as_many_commits_needs_the_same_version_and_revision(
    source, serve_answers, tmp_path, replica_count, difference
):
    await serve_answers(*[difference] * replica_count)
    result = await run_backup(source, tmp_path / "backup")
    assert result.returncode == bool(difference)
    assert ("has another commit 3" in result.stderr) == bool(difference)


@pytest.mark.parametrize(("is_ready", "is_same_root"), [(True, True), (True, False), (False, False)])
async def test_ready_replica_with_a_root_digest_decides_although_it_answers_last(
    source, serve_answers, tmp_path, monkeypatch, is_ready, is_same_root
):
    """An unready replica may itself run on the disk of an abandoned restore."""

    async def fetch_in_order(session, name, *arguments):
        if name == "2":
            await has_first_answer.wait()
        health = await fetch_health(session, name, *arguments)
        has_first_answer.set()
        return health

    fetch_health, has_first_answer = staleness._fetch_health, asyncio.Event()
    monkeypatch.setattr(staleness, "_fetch_health", fetch_in_order)
    root_digest = source.index.read_state().head.root_digest if is_same_root else "0" * 64
    await serve_answers({}, {}, {"is_ready": is_ready, "root_digest": root_digest})
    backup = asyncio.to_thread(create_backup, source.data_directory, tmp_path / "backup")
    if is_same_root or not is_ready:
        assert (await backup).omissions == []
    else:
        with pytest.raises(HistoryUnavailableError, match="has another commit 3"):
            await backup


@expect_known_issue("release 0.5.0 states only counters without a token")
async def test_source_of_another_history_with_equal_counters_is_refused(source, serve_answers, tmp_path):
    """Every history with 3 commits, 2 versions and revision 7 gives these answers, whatever its models."""
    await serve_answers({}, {}, {})
    result = await run_backup(source, tmp_path / "backup")
    check_expectation(result.returncode == 1, result.stdout)
