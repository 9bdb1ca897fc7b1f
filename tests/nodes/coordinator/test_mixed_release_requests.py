"""A leader neither stores nor sends a request that a node of release 0.5.0 cannot decode."""

import threading
from datetime import datetime
from functools import partial
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.control.commands import PreloadSnapshot, SetSchedule, SubmitRetrain
from detnewton.control.errors import ApiError
from detnewton.datasets.listing import locate_file
from detnewton.formats.settings import DEFAULT_MODEL, RetrainSpec, TrainingSettings
from detnewton.model.encoding import Encoding, IdColumn, IdField, InputColumn
from detnewton.model.id_types import IdType
from detnewton.nodes.coordinator.inputs.window import list_window
from detnewton.nodes.coordinator.leadership import operations
from detnewton.nodes.coordinator.retrains import release_conflicts
from detnewton.nodes.transport.frames import WorkerJoined
from detnewton.training.retrain.messages import WorkerIdentity
from testing.known_issues import check_expectation, expect_known_issue
from testing.shards import write_columns
from testing.waiting import wait_until_async
from tests.nodes.coordinator.idle_leader import build_request, run_idle_leader, run_replica, submit_snapshot
from tests.storage.replicas import build_commit

NEW_CONDITION, COMMON_CONDITION = "zip = TEXT '007'", "zip = '007'"


def connect_worker(replica, name, is_old):
    join = WorkerJoined("token", name, "site", "process", age_seconds=None if is_old else 1.0)
    assert replica.leader.hub._registry.add_worker(Mock(is_relay=False), WorkerIdentity(name, "site"), join)


def build_id_model(id_type):
    model = build_commit(1).model
    columns, field = tuple(map(InputColumn, model.feature_names)), IdField("ad", (IdColumn("ad", id_type=id_type),))
    return replace(model, encoding=Encoding(columns=columns, id_fields=(field,)), format_version=2)


@pytest.mark.parametrize(("where", "id_type"), [(NEW_CONDITION, IdType.TEXT), (COMMON_CONDITION, IdType.UUID)])
async def test_request_is_refused_until_every_replica_is_upgraded(deployment, where, id_type):
    async with run_idle_leader(deployment.config) as term:
        model = build_id_model(id_type)
        command = SubmitRetrain(replace(build_request(term.state, "hour-1", where=where), initial_model=model), "")
        with patch.object(term.log, "get_cluster_version", return_value=1):
            with pytest.raises(ApiError, match=r"may run release 0\.5\.0.* first upgrade"):
                await operations.submit_retrain(term, command)
            assert not term.state.retrains
            await submit_snapshot(term, deployment, "hour-1", model="other", where=COMMON_CONDITION)
        assert await operations.submit_retrain(term, command) in term.state.retrains


async def test_schedule_waits_until_every_replica_is_upgraded(deployment):
    deployment.write_snapshot("hour-1")
    async with run_replica(replace(deployment.config, training=TrainingSettings(where=NEW_CONDITION))) as replica:
        leader, term = replica.leader, replica.leader.term
        with patch.object(term.log, "get_cluster_version", return_value=1):
            await term.execute_command(SetSchedule(DEFAULT_MODEL, ScheduleSettings(enabled=True, interval_seconds=1)))
            await wait_until_async(lambda: "0.5.0" in str(leader.get_live_state(False).schedule_problems))
            assert not term.state.retrains
        await wait_until_async(lambda: term.state.retrains)


@pytest.mark.parametrize("connects_later", [False, True])
async def test_old_worker_fails_only_the_retrain_that_it_cannot_decode(deployment, connects_later):
    deployment.write_snapshot("hour-1")
    async with run_replica(deployment.config) as replica:
        hub, term = replica.leader.hub, replica.leader.term
        with patch.object(hub, "set_assignment", wraps=hub.set_assignment) as set_assignment:

            def list_assigned_ids():
                return [call.args[0].retrain_id for call in set_assignment.call_args_list if call.args[0]]

            if not connects_later:
                connect_worker(replica, "old", is_old=True)
            common_id = await submit_snapshot(term, deployment, "hour-1", where="label >= '0'")
            new_id = await submit_snapshot(term, deployment, "hour-1", model="new", where="label >= TEXT '0'")
            if connects_later:
                await wait_until_async(lambda: new_id in list_assigned_ids())
                connect_worker(replica, "old", is_old=True)
            await wait_until_async(lambda: term.state.retrains[new_id].is_finished and common_id in list_assigned_ids())
            assert "['old'] or their relays run release 0.5.0" in term.state.retrains[new_id].attempt.reason
            assert (new_id in list_assigned_ids()) == connects_later
            assert not term.state.retrains[common_id].is_finished


@pytest.mark.parametrize(("where", "is_old"), [(NEW_CONDITION, True), (NEW_CONDITION, False), (COMMON_CONDITION, True)])
async def test_preload_is_sent_only_if_every_worker_can_decode_it(deployment, where, is_old):
    async with run_replica(replace(deployment.config, training=TrainingSettings(where=where))) as replica:
        hub, term = replica.leader.hub, replica.leader.term
        await term.execute_command(PreloadSnapshot("hour-1"))
        await wait_until_async(lambda: hub._preload)
        connect_worker(replica, "worker", is_old)
        is_expected = (where, is_old) != (NEW_CONDITION, True)
        assert bool(hub._preload) == is_expected
        with patch.object(hub, "set_preload") as set_preload:
            await term.execute_command(PreloadSnapshot("hour-2"))
            await wait_until_async(lambda: set_preload.called)
            assert bool(set_preload.call_args.args[0]) == is_expected


@pytest.mark.parametrize(
    ("where", "has_files", "expected"),
    [
        ("ts >= '2027-03-01T07-15'", True, True),
        ("TS IN ('2027-03-01', '2027-03-01 07:15:00 UTC')", True, True),
        ("ts >= '2027-03-01 07:15' AND month = '2027-03'", True, False),
        ("month = '2027-03-01T07-15'", True, False),
        ("ts >= '2027-03-01T07-15'", False, True),
        ("month = '2027-03'", False, False),
        pytest.param(
            "ts >= '2027-03-01 07:15:00 UTC'",
            False,
            True,
            marks=expect_known_issue("no worker reports the column's type"),
        ),
    ],
)
async def test_quoted_time_is_a_conflict_only_for_a_column_of_times(tmp_path, monkeypatch, where, has_files, expected):
    monkeypatch.setattr(release_conflicts, "SCHEMA_TIMEOUT_SECONDS", 60)
    write_columns(tmp_path / "hour-1/part.parquet", {"ts": [datetime(2027, 3, 1)], "month": ["2027-03"], "label": [1]})
    (tmp_path / "hour-1/_SUCCESS").touch()
    spec = RetrainSpec(snapshot="hour-1", manifest=[], settings=TrainingSettings(where=where))
    listing = list_window(SnapshotSettings(root=str(tmp_path)), spec)
    files = Mock(listing=listing if has_files else None, locate_file=partial(locate_file, listing.location))
    conflict = await release_conflicts.find_release_conflict(spec, files)
    check_expectation(bool(conflict) == expected, conflict)


@pytest.mark.parametrize(
    ("path", "cells", "expected"),
    [
        ("hour-2/small.parquet", {"ts": [datetime(2027, 3, 1)]}, True),
        ("hour-1/small.parquet", {"ts": [datetime(2027, 3, 1)]}, True),
        ("hour-2/small.parquet", {"ts": ["2027-03-01"]}, False),
        ("hour-1/small.parquet", {"other": [datetime(2027, 3, 1)]}, False),
        ("hour-2/small.parquet", None, True),
    ],
    ids=["times", "times_in_an_older_hour", "text", "absent_column", "unreadable"],
)
async def test_quoted_time_is_a_conflict_if_any_file_may_store_times(tmp_path, monkeypatch, path, cells, expected):
    monkeypatch.setattr(release_conflicts, "SCHEMA_TIMEOUT_SECONDS", 60)
    texts = [f"2027-03-01 07:{index // 60:02}:{index % 60:02}" for index in range(3600)]
    for snapshot in "hour-1", "hour-2":
        write_columns(tmp_path / snapshot / "large.parquet", {"ts": texts, "label": [1] * len(texts)})
        (tmp_path / snapshot / "_SUCCESS").touch()
    if cells is None:
        (tmp_path / path).write_bytes(b"corrupt")
    else:
        write_columns(tmp_path / path, cells | {"label": [1]})
    settings = TrainingSettings(where="ts >= '2027-03-01T07-15'", window=2)
    spec = RetrainSpec(snapshot="hour-2", manifest=[], settings=settings)
    listing = list_window(SnapshotSettings(root=str(tmp_path)), spec)
    assert len(listing.snapshots) == 2
    files = Mock(listing=listing, locate_file=partial(locate_file, listing.location))
    assert bool(await release_conflicts.find_release_conflict(spec, files)) == expected


@pytest.mark.parametrize(
    ("delimiter", "options", "has_files", "expected"),
    [
        ("\t", {"escapes": "all"}, True, True),
        ("\t", {"escapes": "none"}, True, False),
        ("\t", {}, True, False),
        (",", {"escapes": "all"}, True, False),
        (",", {"escapes": "all"}, False, True),
        (",", {"escapes": "all", "delimiter": ","}, False, False),
    ],
)
async def test_stated_escapes_are_a_conflict_if_any_file_may_have_tabs(
    tmp_path, monkeypatch, delimiter, options, has_files, expected
):
    monkeypatch.setattr(release_conflicts, "SCHEMA_TIMEOUT_SECONDS", 60)
    (directory := tmp_path / "hour-1").mkdir()
    (directory / "large.csv").write_text("site,label\n" + "a,1\n" * 100)
    (directory / "small.csv").write_text(f"site{delimiter}label\na{delimiter}1\n")
    (directory / "_SUCCESS").touch()
    spec = RetrainSpec(snapshot="hour-1", manifest=[], settings=TrainingSettings(**options))
    listing = list_window(SnapshotSettings(root=str(tmp_path)), spec)
    files = Mock(listing=listing if has_files else None, locate_file=partial(locate_file, listing.location))
    assert bool(await release_conflicts.find_release_conflict(spec, files)) == expected


@expect_known_issue("the leader reads no cells, and a worker of release 0.5.0 reports no escapes")
async def test_tsv_escape_without_the_option_is_a_conflict(tmp_path):
    (directory := tmp_path / "hour-1").mkdir()
    (directory / "a.tsv").write_text("site\tlabel\n" + "kids\t0\n" * 1000 + "men\\'s\t1\n")
    (directory / "_SUCCESS").touch()
    spec = RetrainSpec(snapshot="hour-1", manifest=[], settings=TrainingSettings(categorical=("site",)))
    listing = list_window(SnapshotSettings(root=str(tmp_path)), spec)
    files = Mock(listing=listing, locate_file=partial(locate_file, listing.location))
    conflict = await release_conflicts.find_release_conflict(spec, files, has_old_workers=True)
    check_expectation(conflict, conflict)


@expect_known_issue("a search that has timed out counts as a conflict for a worker that connects later")
async def test_quoted_time_is_no_conflict_for_a_column_of_text_whose_schemas_are_slow(tmp_path, monkeypatch):
    write_columns(tmp_path / "hour-1/part.parquet", {"ts": ["2027-03-01"], "label": [1]})
    (tmp_path / "hour-1/_SUCCESS").touch()
    spec = RetrainSpec(snapshot="hour-1", manifest=[], settings=TrainingSettings(where="ts >= '2027-03-01T07-15'"))
    listing = list_window(SnapshotSettings(root=str(tmp_path)), spec)
    files = Mock(listing=listing, locate_file=partial(locate_file, listing.location))
    monkeypatch.setattr(release_conflicts, "SCHEMA_TIMEOUT_SECONDS", 60)
    assert await release_conflicts.find_release_conflict(spec, files) is None

    is_released, open_table = threading.Event(), release_conflicts.open_table
    monkeypatch.setattr(release_conflicts, "SCHEMA_TIMEOUT_SECONDS", 0.01)
    monkeypatch.setattr(release_conflicts, "open_table", lambda *values: is_released.wait() and open_table(*values))
    conflict = await release_conflicts.find_release_conflict(spec, files)
    is_released.set()
    check_expectation(conflict is None, conflict)
