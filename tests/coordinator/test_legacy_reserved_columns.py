"""Release 0.3.0 did not record whether a request or another model had reserved a column."""

import shutil
from contextlib import suppress
from unittest.mock import patch

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator import operations
from detnewton.control.errors import ApiError
from detnewton.nodes.coordinator.records import RetrainInput
from tests.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot
from tests.coordinator.test_added_manifests import write_manifest
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.support.shards import build_columns, write_columns

ORIGIN_XFAIL = expect_known_issue("a removed model looks like a request that reserves fewer columns")
SETTINGS_XFAIL = expect_known_issue("a model does not state its reserved columns")


async def revert_legacy_retrain(term, deployment, has_recorded_settings=True, window=1):
    """Return the id of the withdrawn retrain of `hour-2`, which covers the reserved column `sale`."""
    await submit_snapshot(term, deployment, "hour-1")
    first_version = await publish_active_retrain(term)
    retrain_id = await submit_snapshot(term, deployment, "hour-2", reserved_columns=("sale",), window=window)
    with patch("detnewton.nodes.coordinator.term.RequestIdentity", return_value=UNSET):
        await publish_active_retrain(term, label="label", window=window, older_snapshots=["hour-1"][: window - 1])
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


@pytest.mark.parametrize(
    ("is_model_removed", "is_older_snapshot_deleted"),
    [(True, False), (False, True), pytest.param(True, True, marks=expect_known_issue("the id cannot be computed"))],
)
async def test_due_retrain_does_not_undo_the_revert(deployment, tmp_path, is_model_removed, is_older_snapshot_deleted):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await revert_legacy_retrain(term, deployment, window=2)
        if not is_model_removed:
            term.queue.control.ensure_model("sales").label = "sale"
        if is_older_snapshot_deleted:
            shutil.rmtree(tmp_path / "data/hour-1")
        spec = RetrainSpec(snapshot="hour-2", manifest=[], settings=TrainingSettings(window=2))
        retrain = RetrainInput(spec=spec, is_scheduled=True)
        actual_id = await operations.submit_retrain(term, deployment.config.snapshots, retrain)
        unfinished = term.queue.list_unfinished()
    check_expectation(actual_id == retrain_id and not unfinished, unfinished)


@pytest.mark.parametrize(
    "has_manifest", [False, pytest.param(True, marks=expect_known_issue("the request id covers the implied column"))]
)
async def test_retrain_that_spans_the_upgrade_is_not_repeated(deployment, tmp_path, has_manifest):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    async with run_idle_leader(deployment.config) as term:
        term.queue.control.ensure_model("sales").label = "sale"
        await submit_snapshot(term, deployment, "hour-1")
        first_version = await publish_active_retrain(term)
        await submit_snapshot(term, deployment, "hour-2", reserved_columns=("sale",))
        await publish_active_retrain(term)
        await operations.revert_model(term, first_version, term.queue.control.revision)
        if has_manifest:
            write_manifest(tmp_path / "data/hour-2")
        with suppress(ApiError):
            await submit_snapshot(term, deployment, "hour-2")
        unfinished = term.queue.list_unfinished()
    check_expectation(not unfinished, unfinished)


@pytest.mark.parametrize(
    "is_model_added", [False, pytest.param(True, marks=expect_known_issue("the rerun overwrites the recorded columns"))]
)
async def test_reverted_rerun_is_not_repeated(deployment, is_model_added):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    async with run_idle_leader(deployment.config) as term:
        retrain_id = await revert_legacy_retrain(term, deployment)
        term.queue.control.ensure_model("sales").label = "sale"
        if is_model_added:
            term.queue.control.ensure_model("views").label = "view"
        assert await submit_snapshot(term, deployment, "hour-2", allows_older=True) == retrain_id
        await publish_active_retrain(term, label="label")
        await operations.revert_model(term, 1, term.queue.control.revision)
        del term.queue.control.models["sales"]
        with suppress(ApiError):
            await submit_snapshot(term, deployment, "hour-2")
        unfinished = term.queue.list_unfinished()
    check_expectation(not unfinished, unfinished)


@expect_known_issue("the refusal does not check which model is in service")
async def test_refusal_does_not_call_the_model_in_service_replaced(deployment):
    for name in ("hour-1", "hour-2"):
        deployment.write_snapshot(name)
    async with run_idle_leader(deployment.config) as term:
        await revert_legacy_retrain(term, deployment)
        await operations.revert_model(term, 2, term.queue.control.revision)
        with pytest.raises(ApiError, match="reserved 'sale'") as refusal:
            await submit_snapshot(term, deployment, "hour-2")
    check_expectation("has been replaced" not in str(refusal.value), refusal.value)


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
