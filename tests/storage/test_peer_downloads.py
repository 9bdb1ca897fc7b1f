"""Downloads of a blob from peers that are slow, or for a disk that is full. The peers are mocks."""

import asyncio
from unittest import mock

import pytest

from detnewton.storage.log.coefficients import CoefficientFiles
from detnewton.storage.replication import archive


def create_archive(fetchers, disk_problem=None):
    local = mock.Mock(disk_problem=disk_problem, store_blobs=mock.AsyncMock())
    local.read_blob = mock.AsyncMock(return_value=None)
    peers = [mock.Mock(has_blob=mock.AsyncMock(return_value=True), fetch_blob=fetch_blob) for fetch_blob in fetchers]
    return archive.Archive(local, peers)


async def test_slow_peer_does_not_block_the_download_from_another(monkeypatch):
    async def fetch_indefinitely(digest):
        await asyncio.Event().wait()

    monkeypatch.setattr(archive, "_DOWNLOAD_DELAY_SECONDS", 0.01, raising=False)
    async with asyncio.timeout(20):
        assert await create_archive([fetch_indefinitely, mock.AsyncMock(return_value=b"x")]).read_blob("digest") == b"x"


async def test_healthy_download_is_not_repeated():
    fetchers = [mock.AsyncMock(return_value=b"x") for _ in range(4)]
    assert await create_archive(fetchers).read_blob("digest") == b"x"
    assert sum(fetcher.await_count for fetcher in fetchers) == 1


@pytest.mark.parametrize(("disk_problem", "peer_data"), [("the disk is full", b"x"), (None, None)])
async def test_file_is_lost_only_if_no_peer_has_it(tmp_path, monkeypatch, disk_problem, peer_data):
    monkeypatch.setattr("detnewton.storage.log.coefficients._LOSS_CHECK_TIMEOUT_SECONDS", 20)
    source = create_archive([mock.AsyncMock(return_value=peer_data)], disk_problem)
    source.index.state.coefficient_versions = {"digest": 1}
    source.index.blobs.get_path.return_value = tmp_path / "absent"
    assert await CoefficientFiles(source, mock.Mock(), mock.Mock()).is_file_lost("digest") == (peer_data is None)
