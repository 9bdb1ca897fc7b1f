"""Submissions from cached catalogs, and the check of a retrain's files. The files hold arbitrary bytes."""

import asyncio
import contextlib
import threading
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from detnewton.concurrency.tasks import run_in_background
from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.control.state import ClusterState
from detnewton.datasets.listing import list_snapshot_files
from detnewton.nodes.coordinator.inputs import listing, snapshots, window
from detnewton.nodes.coordinator.leadership.term import LeaderTerm
from detnewton.nodes.coordinator.retrains import file_watcher
from detnewton.nodes.coordinator.retrains.file_watcher import FileWatcher
from detnewton.readers.errors import DataUnavailableError
from detnewton.storage.log.version_log import ResumeState
from testing.shards import write_shards
from testing.snapshot_files import write_stated_time
from testing.waiting import wait_until_async
from tests.control.world import CONFIG
from tests.nodes.coordinator.idle_leader import submit_snapshot


class Leader:
    """A term with a mock store, whose listings are recorded."""

    def __init__(self, root):
        config = replace(CONFIG, snapshots=SnapshotSettings(root=str(root)))
        self.term = LeaderTerm(Mock(), AsyncMock(), ClusterState(), config, Mock(), Mock(), Mock())
        self.term.log.load_resume_state.return_value = ResumeState(
            published_model=None, checkpoint=None, previous_checkpoint=None, reference_blob=None
        )
        self.listed_snapshots = []
        self.after_listing = lambda: None

    def list_files(self, location, snapshot):
        files = list_snapshot_files(location, snapshot)
        self.listed_snapshots.append(snapshot)
        self.after_listing()
        return files

    async def submit_retrain(self, snapshot="hour-2"):
        return await submit_snapshot(self.term, None, snapshot, window=2)

    @contextlib.asynccontextmanager
    async def watch_files(self, snapshot="hour-2", is_stalled=False):
        retrain_id = await self.submit_retrain(snapshot)
        watcher = FileWatcher(self.term, self.term.state.retrains[retrain_id])
        self.window = await watcher.wait_for_window()
        async with asyncio.timeout(30), run_in_background(watcher.run(lambda: is_stalled)):
            yield watcher


@pytest.fixture
def leader(tmp_path, monkeypatch):
    for hour in range(4):
        (tmp_path / f"hour-{hour}").mkdir()
        for name in ("a.parquet", "b.parquet", "_SUCCESS"):
            (tmp_path / f"hour-{hour}" / name).write_text("rows")
    leader = Leader(tmp_path)
    monkeypatch.setattr(snapshots, "list_snapshot_files", leader.list_files)
    monkeypatch.setattr(file_watcher, "POLL_SECONDS", 0.01)
    monkeypatch.setattr(file_watcher, "SCHEMA_TIMEOUT_SECONDS", 30)
    return leader


def raise_outage():
    raise DataUnavailableError("injected outage")


async def wait_for_reseal(leader):
    """Return once a listing that has started after this call has been evaluated. The watcher must be stalled."""
    listing_count = leader.listed_snapshots.count("hour-2")
    await wait_until_async(lambda: leader.listed_snapshots.count("hour-2") >= listing_count + 3)


async def test_submission_lists_only_the_new_snapshot_and_a_reseal_finds_a_stale_catalog(leader, tmp_path, monkeypatch):
    monkeypatch.setattr(window, "MIN_CACHED_FILE_COUNT", 1)
    await leader.submit_retrain()
    (tmp_path / "hour-2/a.parquet").write_text("other rows")
    await leader.submit_retrain("hour-3")
    assert leader.listed_snapshots == ["hour-2", "hour-1", "hour-3"]
    [retrain] = leader.term.state.list_unfinished()
    watcher = FileWatcher(leader.term, retrain)
    assert await watcher.wait_for_window()
    async with run_in_background(watcher.run(lambda: False)):
        watcher.require_reseal()
        assert not await watcher.wait_until_sealed()
    assert watcher.changed_files.digest != retrain.attempt.files.digest


async def test_resubmitted_retrain_changes_its_files_only_after_an_older_snapshot_was_rewritten(leader, tmp_path):
    retrain_id = await leader.submit_retrain()
    async with leader.watch_files() as watcher:
        assert await watcher.wait_until_sealed()
    first_attempt = leader.term.state.retrains[retrain_id].attempt
    (tmp_path / "hour-1/a.parquet").write_text("other rows")
    async with leader.watch_files() as watcher:
        assert await watcher.wait_until_sealed()
    second_attempt = leader.term.state.retrains[retrain_id].attempt
    assert (first_attempt.number, second_attempt.number) == (1, 2)
    assert first_attempt.files.digest != second_attempt.files.digest
    assert list(leader.term.state.retrains) == [retrain_id]


async def test_a_repeated_submission_shares_the_listing_in_progress(leader):
    assert len(set(await asyncio.gather(leader.submit_retrain(), leader.submit_retrain()))) == 1
    assert leader.listed_snapshots == ["hour-2", "hour-1"]


async def test_attempt_starts_once_and_before_it_is_saved(leader):
    running, term = [], leader.term
    term.log.save_documents.side_effect = lambda *_: running.extend(term.state.list_running())
    retrain_id = await leader.submit_retrain()
    await leader.submit_retrain()
    assert [(retrain.id, retrain.attempt.number) for retrain in running] == [(retrain_id, 1)] * 2


async def test_feature_names_are_none_unless_the_leader_can_read_them(leader, tmp_path):
    async with leader.watch_files():
        assert (leader.window.feature_names, leader.window.row_group_byte_count) == (None, 0)
    write_shards(tmp_path / "hour-3", shard_count=1, row_count=50)
    async with leader.watch_files("hour-3"):
        assert leader.window.feature_names
        assert leader.window.row_group_byte_count > 0


async def test_listing_that_started_before_a_request_does_not_answer_it(leader, tmp_path):
    async with leader.watch_files() as watcher:
        may_return = threading.Event()
        leader.listed_snapshots, leader.after_listing = [], may_return.wait
        watcher.require_reseal()
        await wait_until_async(lambda: leader.listed_snapshots)
        assert not watcher.is_sealed()
        (tmp_path / "hour-2/a.parquet").write_text("other rows")
        watcher.require_reseal()
        may_return.set()
        assert not await watcher.wait_until_sealed()


async def test_outage_delays_only_a_required_reseal(leader):
    async with leader.watch_files(is_stalled=True) as watcher:
        assert await watcher.wait_until_sealed()
        leader.after_listing = raise_outage
        await wait_until_async(lambda: "injected outage" in watcher.waiting_reason)
        watcher.suggest_reseal()
        assert await watcher.wait_until_sealed()
        watcher.require_reseal()
        await wait_for_reseal(leader)
        assert not watcher.is_sealed()
        leader.after_listing = lambda: None
        assert await watcher.wait_until_sealed()


async def test_deleted_file_blocks_only_a_model_that_includes_it(leader, tmp_path):
    async with leader.watch_files(is_stalled=True) as watcher:
        assert await watcher.wait_until_sealed()
        (tmp_path / "hour-2/b.parquet").unlink()
        await wait_until_async(lambda: "1 of the 2 files" in watcher.waiting_reason)
        assert not watcher.is_sealed()
        assert await watcher.wait_until_sealed(lambda entry: entry.shard == "a")
        (tmp_path / "hour-2/a.parquet").write_text("other rows")
        watcher.require_reseal()
        await wait_for_reseal(leader)
        assert not watcher.is_sealed(lambda entry: entry.shard == "a")


async def test_hung_listing_delays_the_retrain_and_is_replaced(leader, monkeypatch):
    async with leader.watch_files() as watcher:
        monkeypatch.setattr(file_watcher, "SLOW_LISTING_SECONDS", 0.01)
        monkeypatch.setattr(listing, "LISTING_TIMEOUT_SECONDS", 0.5)
        reasons, set_reason = [], watcher._set_waiting_reason
        watcher._set_waiting_reason = lambda cause: (reasons.append(watcher.waiting_reason), set_reason(cause))
        may_return = threading.Event()
        leader.after_listing = may_return.wait
        watcher.require_reseal()
        await wait_until_async(lambda: "its listing has not returned" in watcher.waiting_reason)
        assert reasons[0].startswith("waiting for the storage: the listing of 'hour-2'")
        leader.after_listing = lambda: None
        assert await watcher.wait_until_sealed()
        may_return.set()


async def test_listing_that_always_exceeds_the_timeout_gets_more_time(leader, monkeypatch):
    async with leader.watch_files() as watcher:
        monkeypatch.setattr(listing, "LISTING_TIMEOUT_SECONDS", 0.05)
        leader.after_listing = lambda: threading.Event().wait(0.1)
        watcher.require_reseal()
        assert await watcher.wait_until_sealed()


async def test_lost_root_is_named_instead_of_the_marker(leader, tmp_path):
    async with leader.watch_files() as watcher:
        tmp_path.rename(tmp_path.with_name(f"{tmp_path.name}-unmounted"))
        watcher.require_reseal()
        reason = await wait_until_async(lambda: watcher.waiting_reason)
        assert f"the data root {tmp_path} does not exist" in reason
        tmp_path.with_name(f"{tmp_path.name}-unmounted").rename(tmp_path)
        assert await watcher.wait_until_sealed()


async def test_configured_marker_with_content_is_no_data_file(leader, tmp_path):
    leader.term.lister = listing.WindowLister(
        replace(leader.term.config, schedule=ScheduleSettings(marker="DONE")), leader.term.log
    )
    for name in "hour-1/DONE", "hour-2/DONE":
        (tmp_path / name).write_text("2027-01-08\nby the nightly job\n")
    async with leader.watch_files() as watcher:
        assert [[shard.shard for shard in item.shards] for item in leader.window.catalogs] == [["a", "b"]] * 2
        assert await watcher.wait_until_sealed()


async def test_slow_listing_of_a_repetition_does_not_undo_a_later_correction(leader, tmp_path, monkeypatch):
    retrain_id, list_files = await leader.submit_retrain(), leader.term.lister.list_files

    async def list_before_correction(*arguments, **options):
        monkeypatch.setattr(leader.term.lister, "list_files", list_files)
        outdated = await list_files(*arguments, **options)
        (tmp_path / "hour-2/b.parquet").unlink()
        await leader.submit_retrain()
        return outdated

    monkeypatch.setattr(leader.term.lister, "list_files", list_before_correction)
    async with asyncio.timeout(30):
        await leader.submit_retrain()
    assert leader.term.state.retrains[retrain_id].attempt.files.file_count == 1


@pytest.mark.parametrize(("min_file_count", "is_marker_rewritten"), [(1, True), (window.MIN_CACHED_FILE_COUNT, False)])
async def test_submission_lists_a_cached_snapshot_that_is_small_or_has_a_new_marker(
    leader, tmp_path, monkeypatch, min_file_count, is_marker_rewritten
):
    monkeypatch.setattr(window, "MIN_CACHED_FILE_COUNT", min_file_count)
    await leader.submit_retrain()
    if is_marker_rewritten:
        (tmp_path / "hour-2/_SUCCESS").write_text("another job")
    await leader.submit_retrain("hour-3")
    assert leader.listed_snapshots == ["hour-2", "hour-1", "hour-3", "hour-2"]


@pytest.mark.parametrize("name", ["_SUCCESS", "_manifest.json"])
async def test_listing_during_which_a_marker_was_withdrawn_seals_nothing(leader, tmp_path, name):
    write_stated_time(tmp_path / "hour-2", 0)
    leader.after_listing = (tmp_path / "hour-2" / name).unlink
    retrain_id = await leader.submit_retrain()
    attempt = leader.term.state.retrains[retrain_id].attempt
    assert attempt.files is None and "changed while it was listed" in attempt.reason


async def test_withdrawn_marker_blocks_the_publication_until_the_snapshot_is_complete(leader, tmp_path):
    async with leader.watch_files() as watcher:
        (tmp_path / "hour-2/_SUCCESS").unlink()
        watcher.check_marker()
        await wait_until_async(lambda: "has no _SUCCESS" in watcher.waiting_reason)
        assert not watcher.is_sealed()
        (tmp_path / "hour-2/_SUCCESS").write_text("another job")
        assert await watcher.wait_until_sealed()
        (tmp_path / "hour-2/a.parquet").write_text("other rows")
        (tmp_path / "hour-2/_SUCCESS").write_text("a third job")
        watcher.check_marker()
        await wait_until_async(lambda: watcher.changed_files)


async def test_hung_listing_does_not_delay_a_suggested_reseal(leader, monkeypatch):
    async with leader.watch_files() as watcher:
        monkeypatch.setattr(file_watcher, "SLOW_LISTING_SECONDS", 0.01)
        may_return = threading.Event()
        leader.after_listing = may_return.wait
        watcher.suggest_reseal()
        assert not watcher.is_sealed()
        assert await watcher.wait_until_sealed()
        may_return.set()
