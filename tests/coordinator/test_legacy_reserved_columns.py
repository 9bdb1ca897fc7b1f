"""Release 0.3.0 did not record whether a request or another model had reserved a column."""

from unittest.mock import patch

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator import operations
from detnewton.nodes.coordinator.errors import ApiError
from detnewton.nodes.coordinator.records import RetrainInput
from tests.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot
from tests.coordinator.test_added_manifests import write_manifest
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.shards import build_columns, write_columns

ORIGIN_XFAIL = expect_known_issue("a removed model looks like a request that reserves fewer columns")
SETTINGS_XFAIL = expect_known_issue("a model does not state its reserved columns")


async def revert_legacy_retrain(term, deployment, has_recorded_settings=True):
    """Return the id of the withdrawn retrain of `hour-2`, which covers the reserved column `sale`."""
    await submit_snapshot(term, deployment, "hour-1")
    first_version = await publish_active_retrain(term)
    retrain_id = await submit_snapshot(term, deployment, "hour-2", reserved_columns=("sale",))
    with patch("detnewton.nodes.coordinator.term.RequestIdentity", return_value=UNSET):
        await publish_active_retrain(term, label="label")
    record = replace(term.queue.records[retrain_id], request_id="")
    term.queue.records[retrain_id] = record if has_recorded_settings else replace(record, settings=None)
    await operations.revert_model(term, first_version, term.queue.control.revision)
    return retrain_id


@pytest.mark.parametrize(
    ("is_model_removed", "has_recorded_settings"),
    [(False, True), (True, True), pytest.param(True, False, marks=SETTINGS_XFAIL)],
)
async def test_repeated_request_does_not_undo_the_revert(deployment, is_model_removed, has_recorded_settings):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await revert_legacy_retrain(term, deployment, has_recorded_settings)
        if is_model_removed:
            try:
                await submit_snapshot(term, deployment, "hour-2")
            except ApiError as error:
                assert "reserved 'sale'" in str(error)
        else:
            term.queue.control.ensure_model("sales").label = "sale"
            assert await submit_snapshot(term, deployment, "hour-2") == retrain_id
        unfinished = term.queue.list_unfinished()
    check_expectation(not unfinished, unfinished)


async def test_due_retrain_does_not_undo_the_revert(deployment):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await revert_legacy_retrain(term, deployment)
        spec = RetrainSpec(snapshot="hour-2", manifest=[], settings=TrainingSettings())
        retrain = RetrainInput(spec=spec, is_scheduled=True)
        assert await operations.submit_retrain(term, deployment.config.snapshots, retrain) == retrain_id
        assert term.queue.list_unfinished() == []


@pytest.mark.parametrize(
    ("options", "is_file_deleted"), [({"exclude": ("x1",)}, False), ({"allows_older": True}, False), ({}, True)]
)
async def test_removed_model_does_not_block_a_correction(deployment, tmp_path, options, is_file_deleted):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    write_columns(path := tmp_path / "data/hour-2/shard-9.parquet", build_columns(seed=9))
    async with run_idle_leader(deployment.config) as term:
        await revert_legacy_retrain(term, deployment)
        if is_file_deleted:
            path.unlink()
        assert [await submit_snapshot(term, deployment, "hour-2", **options)] == term.queue.control.runnable_ids


@pytest.mark.parametrize(
    ("reserved_columns", "has_recorded_settings"),
    [
        (("sale", "x1"), True),
        pytest.param(None, True, marks=ORIGIN_XFAIL),
        pytest.param(("sale", "x1"), False, marks=SETTINGS_XFAIL),
    ],
)
async def test_changed_reserved_columns_are_a_correction(deployment, tmp_path, reserved_columns, has_recorded_settings):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    write_manifest(tmp_path / "data/hour-2")
    async with run_idle_leader(deployment.config) as term:
        await revert_legacy_retrain(term, deployment, has_recorded_settings)
        refusal = ""
        try:
            retrain_id = await submit_snapshot(term, deployment, "hour-2", reserved_columns=reserved_columns)
            assert term.queue.control.runnable_ids == [retrain_id]
        except ApiError as error:
            refusal = str(error)
    assert not refusal or "may repeat retrain" in refusal
    check_expectation(not refusal, refusal)
