"""The importer on histories that no committed archive has. The keys are encoded as in format version 4."""

import json
import time
import zlib
from unittest.mock import patch

import msgspec
import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings
from detnewton.control.admission import describe_rollback
from detnewton.control.draft import StateDraft
from detnewton.control.order import resolve_snapshot
from detnewton.control.publication import choose_version
from detnewton.control.schedule import name_due_snapshot
from detnewton.control.state import ClusterState, Interruption, Origin
from detnewton.errors import DetnewtonError
from detnewton.formats.codec import compute_digest
from detnewton.formats.reports import RetrainState
from detnewton.legacy.importer import delete_legacy_keys, import_state
from detnewton.nodes.coordinator.reporting.retrain_lookup import find_retrain, read_trained_version, summarize_round
from detnewton.storage.consensus.store import Put, ValueEquals
from detnewton.storage.log.entry import EncodedEntry
from tests.control.world import CONFIG
from tests.storage.conftest import start_replicas  # noqa: F401
from tests.storage.replicas import FENCE, build_commit, flip_byte

MIDNIGHT = 1_799_452_800


class OldCluster:
    def __init__(self, replica):
        self.replica, self.store, self.log = replica, replica.store, replica.log

    async def publish_snapshot(self, snapshot, committed_at=None, checkpoint=None):
        """The retrain's id is the snapshot's name. Return the version."""
        commit = build_commit(await self.log.get_next_version(), state=RetrainState.PUBLISHED, retrain_id=snapshot)
        commit = replace(commit, model=replace(commit.model, snapshot=snapshot, label="label"))
        if checkpoint:
            digest = compute_digest(blob := msgspec.msgpack.encode(checkpoint))
            commit = replace(commit, checkpoint_digest=digest, blobs=commit.blobs | {digest: blob})
        with patch("time.time", return_value=committed_at or time.time()):
            return (await self.log.append_commit(commit, FENCE)).version

    async def put_value(self, key, value, format_version=4):
        data = bytes([format_version]) + zlib.compress(msgspec.msgpack.encode(value))
        await self.store.transact([], [Put(f"coordinator/{key}", data)])

    async def put_queue(self, *records, **control):
        for record in records:
            await self.put_value(f"retrains/{record['id']}", record)
        finished_ids = [record["id"] for record in records if "state" in record]
        runnable_ids = [record["id"] for record in records if "state" not in record]
        await self.put_value("control", dict(finished_ids=finished_ids, runnable_ids=runnable_ids, **control))

    async def import_state(self, **config):
        return await import_state(self.store, self.log, replace(CONFIG, **config))


@pytest.fixture
async def cluster(start_replicas):  # noqa: F811
    return OldCluster(*await start_replicas(1))


def build_record(retrain_id, snapshot, **fields):
    return {"id": retrain_id, "snapshot": snapshot, "settings": {}, "submitted_at": MIDNIGHT} | fields


def list_publishable(state, names):
    model = state.get_model("default")
    return [name for name in names if describe_rollback(model, resolve_snapshot(model, name)[0]) is None]


async def test_new_cluster_has_the_empty_state(cluster):
    assert await cluster.import_state() == ClusterState()


@pytest.mark.parametrize(
    ("history", "first_publishable_hour"),
    [
        ([1, 2, 3], 3),
        ([1, 2, 3, -1], 4),
        ([1, 2, 3, -1, -3], 4),
        ([1, 3, 2], 4),
        ([1, 4, -1, 2], 5),
        ([1, 2, -1, 3], 3),
    ],
)
async def test_watermark_follows_from_the_publications(cluster, history, first_publishable_hour):
    """A negative number is a revert to that version."""
    for item in history:
        await (cluster.publish_snapshot(f"hour-{item}") if item > 0 else cluster.log.republish_version(-item, FENCE))
    names = [f"hour-{hour}" for hour in range(7)]
    assert list_publishable(await cluster.import_state(), names) == names[first_publishable_hour:]


async def test_labels_of_deleted_models_and_replaced_versions_stay_reserved(cluster):
    for model_name, label in [("deleted", "converted"), ("other", "viewed"), ("other", "sold"), ("other", "sold")]:
        commit = build_commit(await cluster.log.get_next_version(), state=RetrainState.PUBLISHED)
        commit = replace(commit, model=replace(commit.model, label=label))
        await cluster.log.append_commit(commit, FENCE, model_name=model_name)
    await cluster.log.remove_model("deleted", FENCE)
    await cluster.replica.wait_until_complete(5)
    flip_byte(cluster.replica.index.get_entry_path(3))
    assert set((await cluster.import_state()).reserved_labels.values()) == {"converted", "viewed", "sold"}


async def test_revert_holds_although_the_reverted_entry_is_damaged(cluster):
    for hour in (1, 2, 3):
        await cluster.publish_snapshot(f"hour-{hour}")
    await cluster.log.republish_version(1, FENCE)
    await cluster.put_queue(build_record("hour-3", "hour-3", state="published"))
    await cluster.replica.wait_until_complete(4)
    flip_byte(cluster.replica.index.get_entry_path(3))
    assert list_publishable(await cluster.import_state(), ["hour-2", "hour-3", "hour-4"]) == ["hour-4"]


async def test_pattern_of_a_paused_schedule_orders_ambiguous_names(cluster, caplog):
    names = ["31-01-2027", "01-02-2027", "02-02-2027"]
    for name in names[:2]:
        await cluster.publish_snapshot(name)
    await cluster.log.republish_version(1, FENCE)
    await cluster.put_queue(schedule={"override": {"enabled": False}})
    state = await cluster.import_state(schedule=ScheduleSettings(enabled=True, snapshot_pattern="%d-%m-%Y"))
    assert list_publishable(state, names) == names[2:] and "no pattern" not in caplog.text
    assert list_publishable(await cluster.import_state(), names) == []
    assert str(sorted(names[:2])) in caplog.text


@pytest.mark.parametrize("is_configured", [True, False])
async def test_recurring_names_get_the_times_of_their_schedule(cluster, is_configured):
    schedule = ScheduleSettings(enabled=True, snapshot_pattern="hour-%H", snapshot_lag_seconds=3600, offset_seconds=60)
    due_times = [MIDNIGHT + 60 + 3600 * index for index in range(3)]
    for name, due_time in zip(["hour-23", "hour-00"], due_times, strict=False):
        await cluster.publish_snapshot(name, due_time + 4000)
    await cluster.log.republish_version(1, FENCE)
    if not is_configured:
        cycle = {"pattern": "hour-%H", "named_at": due_times[0] - 3600, "interval_seconds": 3600}
        await cluster.put_queue(models={"default": {"name_cycle": cycle}})
    model = (await cluster.import_state(**{"schedule": schedule} if is_configured else {})).get_model("default")
    snapshots = [name_due_snapshot(schedule, due_time) for due_time in due_times]
    assert model.publication.snapshot == snapshots[0]
    assert [describe_rollback(model, snapshot) is None for snapshot in snapshots] == [False, False, True]


async def test_corrections_become_attempts_and_every_alias_outlasts_them(cluster):
    await cluster.publish_snapshot("hour-1")
    await cluster.put_queue(
        build_record("listed", "hour-1", state="pending", resolved_id="hour-1"),
        build_record("hour-1", "hour-1", state="published", version=1),
        build_record("corrected", "hour-1"),
    )
    await cluster.put_value("aliases/un", [("unlisted", "listed"), ("unresolvable", "unresolvable")])
    state = await cluster.import_state()
    [retrain] = state.retrains.values()
    assert (retrain.id, retrain.attempt.number, retrain.result.version) == (retrain.request.compute_id(), 2, 1)
    for old_id in ("unlisted", "listed", "hour-1", "corrected"):
        assert await find_retrain(state, cluster.log, old_id) == retrain
    assert (await find_retrain(replace(state, retrains={}), cluster.log, "unlisted")).attempt.version == 1


async def test_unfinished_automatic_follow_up_leaves_its_retrain_published(cluster):
    await cluster.publish_snapshot("hour-1")
    published = build_record("hour-1", "hour-1", state="published", version=1)
    await cluster.put_queue(published, build_record("follow-up", "hour-1", is_automatic_follow_up=True))
    retrain = await find_retrain(await cluster.import_state(), cluster.log, "follow-up")
    assert retrain.attempt.state is RetrainState.PUBLISHED


@pytest.mark.parametrize(
    ("allows_older", "submitted_revision", "is_queued"), [(True, 6, True), (True, 4, False), (False, 6, False)]
)
async def test_queued_retrain_below_the_watermark_needs_a_later_permission(
    cluster, allows_older, submitted_revision, is_queued
):
    for name in ("hour-1", "hour-2"):
        await cluster.publish_snapshot(name)
    await cluster.log.republish_version(1, FENCE)
    record = build_record("queued", "hour-2", allows_older=allows_older, submitted_revision=submitted_revision)
    await cluster.put_queue(record, revision=6, models={"default": {"publication_revision": 5}})
    state = await cluster.import_state()
    [retrain] = state.retrains.values()
    assert (state.revision, retrain.is_finished) == (6, not is_queued)
    assert is_queued or "--allow-older" in retrain.attempt.reason


async def test_scheduled_retrain_of_format_version_1_has_no_permission(cluster):
    await cluster.put_queue(build_record("due", "hour-1"), schedule={"last_snapshot": "hour-1"})
    await cluster.put_value("inputs/due", {"marker": "_READY", "allows_older": True}, format_version=1)
    [retrain] = (await cluster.import_state()).retrains.values()
    assert (retrain.attempt.origin, retrain.request.markers) == (Origin.SCHEDULE, ("_READY",))
    assert not retrain.allows_older


async def test_record_without_settings_is_not_merged_with_the_configured_request(cluster):
    rounds = [summarize_round(build_commit(1).summary, 0.0)]
    await cluster.put_queue(
        build_record("long", "hour-1", state="rejected", settings=None, rounds=rounds),
        build_record("queued", "hour-1", settings=None),
    )
    await cluster.put_value("inputs/queued", {"spec": {"settings": {"l2": 0.5}}})
    state = await cluster.import_state()
    assert state.retrains["long"].attempt.state is RetrainState.REJECTED
    assert state.retrains[state.aliases["queued"]].request.settings.l2 == 0.5
    assert state.get_model("default").snapshots["hour-1"].sampling is None


async def test_store_that_is_behind_the_archive_repeats_nothing(cluster):
    await cluster.publish_snapshot("hour-1")
    await cluster.put_queue(build_record("hour-1", "hour-1"), record := build_record("next", "hour-2"), save_count=1)
    failure = record | {"state": "failed", "reason": "cancelled by an operator", "settings": None}
    archived = {"save_count": 2, "failures": {"default": failure}, "overrides": {"default": {"enabled": False}}}
    with patch.object(cluster.log, "read_legacy_schedules", return_value=json.dumps(archived).encode()):
        state = await cluster.import_state()
    assert [retrain.attempt.interruption for retrain in state.retrains.values()] == [Interruption.CANCELLED]
    assert state.get_model("default").schedule.override == ScheduleSettings(enabled=False)


async def test_stated_rates_have_precedence_over_those_of_the_checkpoint(cluster):
    baseline = {"sampling_rates": {"hour-0": 0.1, "hour-1": 0.1}}
    checkpoint = {"review": {"baseline": baseline}, "optimizer": {"settings": {"negative_sampling_rate": 0.3}}}
    await cluster.publish_snapshot("hour-2", checkpoint=checkpoint)
    await cluster.put_queue(
        models={"default": {"stated_rates": {"hour-1": 0.2}, "rate_columns": ["label", None, None]}}
    )
    records = (await cluster.import_state()).get_model("default").snapshots
    assert [records[f"hour-{hour}"].sampling.rate for hour in range(3)] == [0.1, 0.2, 0.3]


@pytest.mark.parametrize(("format_version", "expected_rate"), [(2, 0.3), (3, 1.0), (5, 1.0)])
async def test_revert_keeps_the_imported_rate(cluster, format_version, expected_rate):
    """Unless the model states another one. Its `negative_sampling_rate` of 1 is a statement from format 3 on."""
    encode = EncodedEntry.encode_entry
    with patch.object(EncodedEntry, "encode_entry", lambda item: encode(replace(item, format_version=format_version))):
        version = await cluster.publish_snapshot("hour-1", checkpoint={"settings": {"negative_sampling_rate": 0.3}})
    assert (await cluster.log.read_version(version)).format_version == format_version
    draft = StateDraft(await cluster.import_state(), CONFIG, MIDNIGHT)
    assert draft.state.get_model("default").snapshots["hour-1"].sampling.rate == 0.3
    choose_version(draft, await read_trained_version(cluster.log, await cluster.log.read_version(version)), version + 1)
    assert draft.state.get_model("default").snapshots["hour-1"].sampling.rate == expected_rate


async def test_label_of_a_model_with_only_a_candidate_is_taken_from_the_log(cluster):
    commit = build_commit(1, state=RetrainState.CANDIDATE)
    commit = replace(commit, model=replace(commit.model, label="sale"))
    await cluster.log.append_commit(commit, FENCE, model_name="sales", is_candidate=True)
    assert (await cluster.import_state()).get_model("sales").label == "sale"


async def test_verdicts_workers_and_due_times_are_imported(cluster):
    verdicts = {"hour-4": ["key", "clicks are missing", True, ""]}
    await cluster.put_queue(models={"default": {"verdicts": verdicts}}, schedule={"fired_due_times": [1.0, 2.0]})
    await cluster.put_value("workers", [{"worker": "absent", "shard": None, "site": "eu", "state": "disconnected"}])
    state = await cluster.import_state()
    assert state.get_model("default").snapshots["hour-4"].verdict.cause == "clicks are missing"
    assert state.get_model("default").schedule.fired_due_times == (1.0, 2.0)
    assert state.workers["absent"].status.site == "eu"


async def test_schedule_that_has_become_invalid_is_paused(cluster):
    await cluster.put_queue(schedule={"override": {"enabled": True, "snapshot_pattern": "hour-%Q"}})
    assert not (await cluster.import_state()).get_model("default").schedule.override.enabled


async def test_unknown_format_version_is_refused(cluster):
    await cluster.put_value("control", {}, format_version=5)
    with pytest.raises(DetnewtonError, match="format version 5; expected 1 to 4"):
        await cluster.import_state()


async def test_only_the_leader_deletes_the_legacy_keys(cluster):
    await cluster.put_queue(*(build_record(str(index), "hour-1") for index in range(150)))
    await delete_legacy_keys(cluster.store, ValueEquals(FENCE.key, b"another leader"))
    assert len(await cluster.store.get_range("coordinator/")) == 151
    for _ in range(2):
        await delete_legacy_keys(cluster.store, FENCE)
    assert not await cluster.store.get_range("coordinator/") and await cluster.store.get(FENCE.key)
