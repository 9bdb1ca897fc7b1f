"""An open bug: the retries of a delayed commit fill the disk that has room with unreferenced blobs."""

from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import pytest

from detnewton.storage.archive.errors import CommitDelayedError, HistoryUnavailableError
from tests.support.known_issues import check_expectation, expect_known_issue

RECORD_BYTES = 60_000


@pytest.mark.parametrize(
    "retry_count", [1, pytest.param(20, marks=expect_known_issue("orphans are kept for orphan_timeout_seconds"))]
)
async def test_delayed_commit_is_saved_once_a_majority_has_room(start_replicas, monkeypatch, retry_count):
    """Each retry has another `seed`, because a repeated round does not produce the same blobs."""

    def get_disk_usage(path):
        name = Path(path).parents[1].name
        if name != leader.name:
            return SimpleNamespace(free=RECORD_BYTES // 2 if name == small.name else 10**9)
        blobs = leader.index.blobs
        return SimpleNamespace(free=10 * RECORD_BYTES - sum(map(blobs.get_size, blobs.list_digests())))

    leader, small, stopped = await start_replicas(min_free_bytes=0)
    await leader.append_commit()
    await stopped.stop()
    monkeypatch.setattr("shutil.disk_usage", get_disk_usage)
    for seed in range(retry_count):
        with pytest.raises((CommitDelayedError, HistoryUnavailableError)):
            await leader.append_commit(record_bytes=RECORD_BYTES, seed=seed)
        await leader.history._collector.collect_garbage()
    await stopped.start()
    await leader.history._collector.collect_garbage()
    with suppress(CommitDelayedError, HistoryUnavailableError):
        await leader.append_commit(record_bytes=RECORD_BYTES, seed=retry_count)
    check_expectation(await leader.log.get_next_version() == 3, f"{len(leader.index.blobs.list_digests())} blobs")
