"""Whether a request is a repetition after the older snapshots of its window have changed."""

import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from detnewton.errors import DetnewtonError
from detnewton.nodes.coordinator import operations, status, stored_state
from detnewton.nodes.coordinator import queue as limits
from detnewton.nodes.coordinator.admission import PublishedModel
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import ControlState, RetrainRecord
from detnewton.nodes.coordinator.stored_state import read_record
from tests.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot
from tests.coordinator.test_delayed_writes import run_retrain
from tests.coordinator.test_queue import PUBLISHED, build_input
from tests.support.commands import run_command
from tests.support.deployment import run_deployment
from tests.support.shards import build_columns, write_columns
from tests.support.waiting import wait_until

REVERTED = PublishedModel(retrain_id="earlier", snapshot="hour-1", is_republished=True)


def build_window_input(window_keys, **fields):
    retrain = build_input("hour-5")
    spec = replace(retrain.spec, window_digest=repr(window_keys), settings=replace(retrain.spec.settings, window=3))
    return replace(retrain, spec=spec, window_keys=window_keys, **fields)


def resubmit_after_revert(earlier_hours, hours, **fields):
    """Return the queue, the id of the reverted retrain, and the id that the second request gets."""
    queue = RetrainQueue(ControlState(), {})
    earlier_keys, keys = ({f"hour-{hour}": "key" for hour in item} for item in (earlier_hours, hours))
    retrain_id = queue.submit(build_window_input(earlier_keys), 0.0, 0)
    queue.finish(retrain_id, PUBLISHED, 0.0)
    queue.control.models["default"].decision_revision = queue.control.advance_revision()
    retrain = build_window_input(keys, **{"revision": queue.control.revision, **fields})
    return queue, retrain_id, queue.submit(retrain, 0.0, 0, published=REVERTED)


GAPS = [([4, 3], [3, 2]), ([4, 3], [3]), ([4, 3], [2, 1]), ([4, 3], [4, 2]), ([4, 3], [4, 0])]


def test_backfilled_snapshot_is_retrained_after_a_revert():
    queue, _, retrain_id = resubmit_after_revert([4], [4, 3])
    assert queue.control.runnable_ids == [retrain_id]


@pytest.mark.parametrize(("earlier_hours", "hours"), [*GAPS, ([4], [4, 3])])
def test_changed_window_replaces_a_revert_only_for_an_operator_who_knows_of_it(earlier_hours, hours):
    for revision in (None, 1):
        with pytest.raises(ApiError, match="--allow-older"):
            resubmit_after_revert(earlier_hours, hours, revision=revision)
    queue, earlier_id, retrain_id = resubmit_after_revert(earlier_hours, hours, revision=None, is_scheduled=True)
    assert (retrain_id, queue.list_unfinished()) == (earlier_id, [])


@pytest.mark.parametrize(
    ("earlier_hours", "hours", "difference"),
    [([3], [4, 3], "gained snapshot 'hour-4'"), ([4, 3], [4], "lost snapshot 'hour-3'"), ([3, 2], [4, 3], "lost")],
)
def test_request_after_retention_or_a_late_snapshot_needs_allow_older(earlier_hours, hours, difference):
    with pytest.raises(ApiError, match=f"{difference}.*--allow-older"):
        resubmit_after_revert(earlier_hours, hours)
    queue, _, retrain_id = resubmit_after_revert(earlier_hours, hours, allows_older=True)
    assert queue.control.runnable_ids == [retrain_id]


def test_unreadable_snapshot_does_not_count_as_deleted():
    with pytest.raises(ApiError, match="--allow-older"):
        resubmit_after_revert([4, 3], [3, 2], skipped_snapshots={"hour-4": "permission denied"})


def test_unfit_snapshot_that_outlasts_retention_does_not_make_that_a_correction():
    with pytest.raises(ApiError, match="--allow-older"):
        resubmit_after_revert([4, 3], [4, 2], skipped_snapshots={"hour-2": "unfit"})


@pytest.mark.parametrize(("earlier_hours", "hours"), GAPS)
def test_retention_that_keeps_an_older_healthy_snapshot_does_not_undo_a_revert(earlier_hours, hours):
    """The removal of a bad hour leaves the same files."""
    with pytest.raises(ApiError, match=f"lost snapshot 'hour-{min({*earlier_hours} - {*hours})}'.*--allow-older"):
        resubmit_after_revert(earlier_hours, hours)
    queue, _, retrain_id = resubmit_after_revert(earlier_hours, hours, allows_older=True)
    assert queue.control.runnable_ids == [retrain_id]


def test_snapshot_that_replaces_an_unfit_one_does_not_undo_a_revert():
    queue, earlier_id, retrain_id = resubmit_after_revert([4, 3], [4, 3, 2], skipped_snapshots={"hour-3": "unfit"})
    assert (retrain_id, queue.list_unfinished()) == (earlier_id, [])


def test_late_older_snapshot_does_not_make_the_schedule_undo_a_revert():
    queue, fields = RetrainQueue(ControlState(), {}), {"is_scheduled": True, "allows_older": True}
    retrain_id = queue.submit(build_window_input({"hour-3": "a"}, **fields), 0.0, 0)
    queue.finish(retrain_id, PUBLISHED, 0.0)
    repeated = build_window_input({"hour-4": "b", "hour-3": "a"}, revision=queue.control.revision, **fields)
    assert queue.submit(repeated, 0.0, 0, published=REVERTED) == retrain_id
    assert queue.list_unfinished() == []


@pytest.mark.parametrize(("key", "is_repetition"), [("b", True), ("corrected", False)])
def test_schedule_repeats_a_cancelled_retrain_with_a_shorter_window_only_if_files_differ(key, is_repetition):
    queue = RetrainQueue(ControlState(), {})
    retrain_id = queue.submit(build_window_input({"hour-4": "b", "hour-3": "a"}), 0.0, 0)
    queue.cancel(retrain_id, queue.control.revision, 0.0)
    assert (queue.submit(build_window_input({"hour-4": key}, is_scheduled=True), 0.0, 0) == retrain_id) == is_repetition
    assert len(queue.list_unfinished()) == (not is_repetition)


def write_hour(root, hour, seed):
    write_columns(root / f"hour-{hour}/part.parquet", build_columns(seed=seed))
    (root / f"hour-{hour}/_SUCCESS").touch()


@pytest.mark.parametrize("is_same_window", [True, False])
def test_version_log_decides_whether_a_record_without_window_keys_is_repeated(is_same_window):
    queue = RetrainQueue(ControlState(), {})
    retrain_id = queue.submit(build_window_input({"hour-4": "a"}), 0.0, 0)
    queue.finish(retrain_id, PUBLISHED, 0.0)
    record = queue.records[retrain_id]
    queue.records[retrain_id] = legacy = replace(record, request_id="", window_keys={})
    rebuilt = replace(legacy, settings=None, settings_digest="", content_digest="")
    withdrawn = replace(record, window_keys={"hour-4": "b"}) if is_same_window else rebuilt
    retrain = build_window_input({"hour-4": "b"}, revision=queue.control.revision)
    assert (queue.submit(retrain, 0.0, 0, published=REVERTED, withdrawn=[withdrawn]) == retrain_id) == is_same_window


@pytest.mark.parametrize(("feature_count", "is_repetition"), [(300, True), (299, False)])
def test_long_settings_of_a_record_of_format_version_3_are_compared(feature_count, is_repetition):
    def build_long_input(count, window_keys):
        retrain = build_window_input(window_keys, revision=queue.control.revision)
        settings = replace(retrain.spec.settings, features=[f"long_feature_name_{index}" for index in range(count)])
        return replace(retrain, spec=replace(retrain.spec, settings=settings))

    queue = RetrainQueue(ControlState(), {})
    retrain_id = queue.submit(build_long_input(300, {}), 0.0, 0)
    queue.finish(retrain_id, PUBLISHED, 0.0)
    queue.records[retrain_id] = replace(queue.records[retrain_id], request_id="")
    retrain = build_long_input(feature_count, {"hour-4": "a"})
    assert (queue.submit(retrain, 0.0, 0, published=REVERTED) == retrain_id) == is_repetition


@pytest.mark.parametrize("damaged_hour", [0, 2])
def test_damaged_entry_does_not_block_a_new_hour_after_a_revert(tmp_path, damaged_hour):
    root, workers = tmp_path / "data", [["--name", "pool-default"]]
    options = ["--data", root, "--no-gate", "--state-root", tmp_path / "state"]
    for hour in range(4):
        write_hour(root, hour, seed=hour)
    with run_deployment(tmp_path / "first", options, workers) as client:
        versions = [run_retrain(client, f"hour-{hour}").version for hour in range(3)]
        client.revert_model(versions[1])
    paths = (path for path in tmp_path.glob("state/**/history/**/*") if path.is_file() and "blobs" not in path.parts)
    [path] = (path for path in paths if path.name.split(".")[0].lstrip("0") == str(versions[damaged_hour]))
    path.write_bytes(path.read_bytes()[::-1])
    with run_deployment(tmp_path / "second", options, workers) as client:
        run_retrain(client, "hour-3")
        assert client.get_model().snapshot == "hour-3"


def restore_history(tmp_path):
    arguments = ["--state-directory", tmp_path / "first/state/replica-0", "--output", tmp_path / "backup"]
    assert run_command("backup", *arguments).returncode == 0
    arguments = ["--data-directory", tmp_path / "restored/replica-0", "--minimum-version", 60]
    assert run_command("restore", tmp_path / "backup", *arguments).returncode == 0


def test_repetition_after_a_restore_keeps_a_revert_unless_files_or_options_differ(tmp_path):
    root, workers = tmp_path / "data", [["--name", "pool-default"]]
    options = ["--data", root, "--no-gate"]
    for hour in range(3):
        write_hour(root, hour, seed=hour)
    with run_deployment(tmp_path / "first", options, workers) as client:
        older, newer = (run_retrain(client, f"hour-{hour}", window=3) for hour in (1, 2))
        client.revert_model(older.version)
    restore_history(tmp_path)
    shutil.rmtree(root / "hour-0")
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], workers) as client:
        with pytest.raises(DetnewtonError, match=f"{newer.id}.*lost snapshot 'hour-0'.*--allow-older"):
            client.submit_retrain("hour-2", window=3)
        assert client.get_model().snapshot == "hour-1"
        assert run_retrain(client, "hour-2", window=3, l2=1e-3).id != newer.id
        client.revert_model(older.version)
        write_hour(root, 1, seed=7)
        assert run_retrain(client, "hour-2", window=3).id != newer.id
        client.revert_model(older.version)
        run_retrain(client, "hour-2", window=3, allow_older=True)
        assert client.get_model().snapshot == "hour-2"


def test_repetition_without_a_record_keeps_the_retrain_that_followed_a_revert(tmp_path):
    root, workers = tmp_path / "data", [["--name", "pool-default"]]
    options = ["--data", root, "--no-gate"]
    for hour in range(3):
        write_hour(root, hour, seed=hour)
    with run_deployment(tmp_path / "first", options, workers) as client:
        older, _ = (run_retrain(client, f"hour-{hour}", window=3) for hour in (1, 2))
        client.revert_model(older.version)
        run_retrain(client, "hour-1", window=3, l2=1e-3)
    restore_history(tmp_path)
    shutil.rmtree(root / "hour-0")
    with run_deployment(tmp_path / "second", [*options, "--state-root", tmp_path / "restored"], workers) as client:
        wait_until(lambda: client.get_status().workers)  # A worker that is stopped during its start exits non-zero.
        try:
            client.wait_for_retrain(client.submit_retrain("hour-2", window=3), timeout_seconds=60)
        except DetnewtonError as error:
            assert "--allow-older" in str(error)
        snapshot = client.get_model().snapshot
    assert snapshot == "hour-1"


@pytest.mark.parametrize("has_later_retrain", [False, True])
def test_window_with_a_gap_needs_allow_older_whether_or_not_a_retrain_has_followed_the_revert(has_later_retrain):
    queue = RetrainQueue(ControlState(), {})
    queue.finish(queue.submit(build_window_input({"hour-4": "a", "hour-3": "b"}), 0.0, 0), PUBLISHED, 0.0)
    retrain = build_window_input({"hour-3": "b", "hour-2": "c"}, revision=queue.control.revision)
    published = PublishedModel(retrain_id="other", snapshot="hour-3", is_republished=not has_later_retrain)
    with pytest.raises(ApiError, match=r"lost snapshot 'hour-4'.*--allow-older"):
        queue.submit(retrain, 0.0, 0, published=published)
    retrain = replace(retrain, allows_older=True)
    assert [queue.submit(retrain, 0.0, 0, published=published)] == queue.control.runnable_ids


@pytest.mark.parametrize("is_revert", [True, False])
@pytest.mark.parametrize("is_summary_lost", [False, True])
async def test_repetition_is_recognized_after_any_number_of_publications(
    deployment, tmp_path, monkeypatch, is_revert, is_summary_lost
):
    """An operator goes back from hour-40 to hour-0, and retrains 30 hours. Then retention shortens the window."""
    monkeypatch.setattr(limits, "RETAINED_RECORD_COUNT", 2)
    for hour in range(42):
        deployment.write_snapshot(f"hour-{hour}")
    async with run_idle_leader(deployment.config) as term:
        await submit_snapshot(term, deployment, "hour-0")
        first_version = await publish_active_retrain(term)
        withdrawn_id = await submit_snapshot(term, deployment, "hour-40", window=50)
        await publish_active_retrain(term)
        if is_revert:
            await operations.revert_model(term, first_version, term.queue.control.revision)
        for hour in range(1, 31):
            await submit_snapshot(term, deployment, f"hour-{hour}", allows_older=hour == 1)
            await publish_active_retrain(term)
        assert withdrawn_id not in term.queue.records
        if is_summary_lost:  # As after an upgrade or a restore.
            term.queue.control.models["default"].newest_snapshot = ""
        shutil.rmtree(tmp_path / "data/hour-0")
        assert await submit_snapshot(term, deployment, "hour-40", window=50) == withdrawn_id
        assert term.queue.list_unfinished() == []

        monkeypatch.setattr(term, "publications", None)  # A new snapshot needs no search.
        assert [await submit_snapshot(term, deployment, "hour-41")] == term.queue.control.runnable_ids


@pytest.mark.parametrize(("is_revert", "has_new_files"), [(True, False), (False, True), (False, False)])
async def test_incomparable_entry_of_format_version_3_refuses_a_request_unless_its_name_is_reused(
    deployment, tmp_path, monkeypatch, is_revert, has_new_files
):
    monkeypatch.setattr(limits, "RETAINED_RECORD_COUNT", 1)
    for hour in range(3):
        deployment.write_snapshot(f"hour-{hour}")
    async with run_idle_leader(deployment.config) as term:
        await submit_snapshot(term, deployment, "hour-0")
        first_version = await publish_active_retrain(term)
        await submit_snapshot(term, deployment, "hour-2", window=2)
        settings = term.queue.get_active().settings
        fields = {name: getattr(settings, name) for name in ("label", "l1", "l2", "standardize", "window", "half_life")}
        with patch("detnewton.nodes.coordinator.term.RequestIdentity", return_value=UNSET):
            await publish_active_retrain(term, older_snapshots=["hour-1"], **fields)
        if is_revert:
            await operations.revert_model(term, first_version, term.queue.control.revision)
        await submit_snapshot(term, deployment, "hour-0", allows_older=True, l2=0.1)
        await publish_active_retrain(term)
        shutil.rmtree(tmp_path / "data/hour-1")
        if has_new_files:
            shutil.rmtree(tmp_path / "data/hour-2")
            write_hour(tmp_path / "data", 2, seed=9)
        try:
            await submit_snapshot(term, deployment, "hour-2", window=2)
        except ApiError as error:
            assert "cannot be compared" in str(error)
        else:
            assert not is_revert, "the request was accepted after a revert"
        queued_ids = term.queue.control.runnable_ids
    assert bool(queued_ids) == has_new_files


async def test_replaced_retrain_leads_to_the_published_one_that_it_repeats(deployment):
    """The successor's own id is never queued, because it only differs from a published retrain in its window."""
    for hour in range(3):
        deployment.write_snapshot(f"hour-{hour}")
    async with run_idle_leader(deployment.config) as term:
        await submit_snapshot(term, deployment, "hour-1")
        older_version = await publish_active_retrain(term)
        published_id = await submit_snapshot(term, deployment, "hour-2", window=3)
        published_input = term.queue.submitted_inputs[published_id]
        await publish_active_retrain(term)
        await operations.revert_model(term, older_version, term.queue.control.revision)
        deployment.write_snapshot("hour-0")
        active_id = await submit_snapshot(term, deployment, "hour-2", window=3)
        assert term.queue.control.runnable_ids == [active_id]

        successor = replace(published_input, spec=replace(published_input.spec, window_digest="without hour-0"))
        await operations.replace_retrain(term, term.queue.get_active(), successor)
        assert term.queue.list_unfinished() == []
        assert (await read_record(term.store, term.log, active_id)).id == published_id


async def test_reader_follows_a_retrain_that_returns_to_an_earlier_id(monkeypatch):
    """Between the reads, the retrain moves from `second` to `third` and back."""
    record = RetrainRecord(id="", snapshot="hour-1", settings=None, submitted_at=0.0)
    resolved_ids = iter(["second", "third", "second", None])

    async def read_records(_store, retrain_ids):
        return [replace(record, id=retrain_ids[0], resolved_id=next(resolved_ids))]

    monkeypatch.setattr(stored_state, "read_records", read_records)
    assert (await read_record(None, None, "first")).id == "second"


async def test_list_of_retrains_does_not_count_aliases(deployment):
    async with run_idle_leader(deployment.config) as term:
        for hour in range(3):
            deployment.write_snapshot(f"hour-{hour}")
            retrain = term.queue.submitted_inputs[await submit_snapshot(term, deployment, f"hour-{hour}")]
            for digest in "abc":
                successor = replace(retrain, spec=replace(retrain.spec, window_digest=digest))
                await operations.replace_retrain(term, term.queue.get_active(), successor)
            await publish_active_retrain(term)
        replica = SimpleNamespace(require_log=lambda: term.log, consensus=term, fetch_live_state=AsyncMock())
        with patch.object(status, "describe_retrain", lambda _replica, record, _live: record.snapshot):
            assert await status.read_recent_retrains(replica, 3) == ["hour-2", "hour-1", "hour-0"]


@pytest.mark.parametrize(("hours", "is_correction"), [([4], False), ([3, 2], False), ([4, 3], True)])
def test_revert_ends_a_running_repetition_unless_that_is_a_correction(hours, is_correction):
    queue = RetrainQueue(ControlState(), {})
    queue.finish(older_id := queue.submit(build_input("hour-4"), 0.0, 0), PUBLISHED, 0.0)
    queue.finish(
        published_id := queue.submit(build_window_input({"hour-4": "a", "hour-3": "a"}), 0.0, 0), PUBLISHED, 0.0
    )
    retrain = build_window_input({f"hour-{hour}": "corrected" if is_correction else "a" for hour in hours})
    retrain_id = queue.submit(retrain, 0.0, 0, published=PublishedModel(retrain_id=published_id, snapshot="hour-5"))
    assert queue.control.runnable_ids == [retrain_id]
    queue.republish(queue.records[older_id], 9, 0.0)
    assert queue.control.runnable_ids == [retrain_id] * is_correction
