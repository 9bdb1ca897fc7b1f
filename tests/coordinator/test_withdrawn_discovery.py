"""A schedule without a pattern does not submit a snapshot that an operator has taken out of service."""

import asyncio
import os
import shutil
import time

import pytest

from detnewton.config.coordinator import ScheduleSettings
from detnewton.nodes.coordinator import operations, schedule
from tests.coordinator.idle_leader import publish_active_retrain, run_idle_leader, submit_snapshot
from tests.support.known_issues import check_expectation, expect_known_issue


@pytest.mark.parametrize("is_revert", [True, False])
async def test_schedule_skips_a_replaced_hour_that_had_other_settings(deployment, monkeypatch, is_revert):
    settings = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0)
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(schedule.ScheduleRunner, "_get_settings", lambda _: settings)
    async with run_idle_leader(deployment.config) as term:
        versions = []
        for name in ("hour-1", "hour-2"):
            deployment.write_snapshot(name)
            await submit_snapshot(term, deployment, name, l2=0.1)
            versions.append(await publish_active_retrain(term))
        if is_revert:
            await operations.revert_model(term, versions[0], term.queue.control.revision)
        else:
            await submit_snapshot(term, deployment, "hour-1", allows_older=True)
            await publish_active_retrain(term)
        problems = {}
        runner = schedule.ScheduleRunner(term, deployment.config, "default", problems)
        await runner._process_due_times(settings, 0)
        assert (term.queue.list_unfinished(), problems) == ([], {})
        deployment.write_snapshot("hour-3")
        await runner._process_due_times(settings, 3)
        assert [record.snapshot for record in term.queue.list_unfinished()] == ["hour-3"]


@pytest.mark.parametrize("change", ["rewrite", "marker", "newest_deleted", "other_form", "upgrade"])
async def test_reverted_name_is_not_discovered_again(deployment, tmp_path, monkeypatch, change):
    settings = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0)
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(schedule.ScheduleRunner, "_get_settings", lambda _: settings)
    async with run_idle_leader(deployment.config) as term:
        versions = []
        for name in ("bootstrap" if change == "other_form" else "hour-1", "hour-2", "hour-3"):
            deployment.write_snapshot(name)
            await submit_snapshot(term, deployment, name, l2=0.1)
            versions.append(await publish_active_retrain(term))
        await operations.revert_model(term, versions[0], term.queue.control.revision)
        directory = tmp_path / "data/hour-3"
        if change == "newest_deleted":
            (directory / "_SUCCESS").unlink()
        elif change == "upgrade":
            term.queue.control.models["default"].newest_snapshot = ""
        elif change != "other_form":
            for path in directory.glob("*" if change == "rewrite" else "_SUCCESS"):
                os.utime(path, (time.time() + 1,) * 2)
        problems = {}
        await schedule.ScheduleRunner(term, deployment.config, "default", problems)._process_due_times(settings, 0)
        assert not term.queue.list_unfinished()
        assert ("'hour-3' has a new _SUCCESS" in problems.pop("default", "")) == (change in ("rewrite", "marker"))


@pytest.mark.parametrize("keeps_marker", [False, True])
@pytest.mark.parametrize("last_snapshot", [None, "hour-30"])
async def test_snapshot_below_a_reverted_name_is_reported_until_that_is_deleted(
    deployment, tmp_path, monkeypatch, last_snapshot, keeps_marker
):
    settings = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0)
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(schedule.ScheduleRunner, "_get_settings", lambda _: settings)
    async with run_idle_leader(deployment.config) as term:
        versions = []
        for name in ("hour-2", "hour-30"):
            deployment.write_snapshot(name)
            await submit_snapshot(term, deployment, name)
            versions.append(await publish_active_retrain(term))
        await operations.revert_model(term, versions[0], term.queue.control.revision)
        deployment.write_snapshot("hour-3")
        os.utime(tmp_path / "data/hour-3/_SUCCESS", (time.time() + 1,) * 2)
        term.queue.control.schedule.last_snapshot, problems = last_snapshot, {}
        runner = schedule.ScheduleRunner(term, deployment.config, "default", problems)
        await runner._process_due_times(settings, 0)
        assert "'hour-3' has a new _SUCCESS file, but is skipped, because 'hour-30'" in problems["default"]
        if not keeps_marker:
            (tmp_path / "data/hour-3/_SUCCESS").unlink()
        shutil.rmtree(tmp_path / "data/hour-30")
        await runner._process_due_times(settings, 1)
        assert not problems
        if not keeps_marker:
            (tmp_path / "data/hour-3/_SUCCESS").touch()
            await runner._process_due_times(settings, 2)
        assert ([record.snapshot for record in term.queue.list_unfinished()], problems) == (["hour-3"], {})


@pytest.mark.parametrize("is_reverted", [False, True])
async def test_reused_name_is_submitted_or_after_a_revert_reported(deployment, tmp_path, monkeypatch, is_reverted):
    settings = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0)
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(schedule.ScheduleRunner, "_get_settings", lambda _: settings)
    async with run_idle_leader(deployment.config) as term:
        versions = []
        for name in ("run-1", "run-2", "run-3"):
            deployment.write_snapshot(name)
            await submit_snapshot(term, deployment, name)
            versions.append(await publish_active_retrain(term))
        if is_reverted:
            await operations.revert_model(term, versions[0], term.queue.control.revision)
        else:
            body = {"snapshot": "run-1", "allow_older": True}
            await deployment.send_write("POST", "retrains", body)
            await publish_active_retrain(term)
        for name in ("run-2", "run-3"):
            shutil.rmtree(tmp_path / "data" / name)
        deployment.write_snapshot("run-2")
        for path in (tmp_path / "data/run-2").iterdir():
            os.utime(path, (time.time() + 1,) * 2)
        problems = {}
        await schedule.ScheduleRunner(term, deployment.config, "default", problems)._process_due_times(settings, 0)
        assert [record.snapshot for record in term.queue.list_unfinished()] == ([] if is_reverted else ["run-2"])
        assert ("'run-2' has a new _SUCCESS" in problems.get("default", "")) == is_reverted


@pytest.mark.parametrize(
    "case",
    [
        pytest.param("retrained", marks=expect_known_issue("a retrain after the revert ends the search of the log")),
        pytest.param("early marker", marks=expect_known_issue("only a marker that follows the revert is reported")),
        pytest.param("rewritten", marks=expect_known_issue("names do not show that the files are new")),
    ],
)
async def test_discovery_after_a_revert(deployment, tmp_path, monkeypatch, case):
    settings = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0)
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(schedule.ScheduleRunner, "_get_settings", lambda _: settings)
    async with run_idle_leader(deployment.config) as term:
        versions = []
        for name in ("hour-1", "hour-2", "hour-30"):
            deployment.write_snapshot(name)
            await deployment.send_write("POST", "retrains", {"snapshot": name, "l2": 0.5})
            versions.append(await publish_active_retrain(term))
        if case == "early marker":
            deployment.write_snapshot("hour-3")
            os.utime(tmp_path / "data/hour-3/_SUCCESS", (1, 1))
        else:
            shutil.rmtree(tmp_path / "data/hour-30")
        await operations.revert_model(term, versions[0], term.queue.control.revision)
        if case == "retrained":
            await deployment.send_write("POST", "retrains", {"snapshot": "hour-1", "l2": 0.25})
            await publish_active_retrain(term)
        if case == "rewritten":
            shutil.rmtree(tmp_path / "data/hour-2")
            deployment.write_snapshot("hour-2")
        problems = {}
        await schedule.ScheduleRunner(term, deployment.config, "default", problems)._process_due_times(settings, 0)
        queued = [record.snapshot for record in term.queue.list_unfinished()]
    is_expected = {"retrained": not queued, "early marker": bool(queued or problems), "rewritten": queued == ["hour-2"]}
    check_expectation(is_expected[case], (queued, problems))


@expect_known_issue("only the newest name that has been in service is checked for blocked snapshots")
@pytest.mark.parametrize("last_snapshot", ["hour-3", "hour-100"])
async def test_snapshot_at_or_below_the_last_submitted_name_is_reported(
    deployment, tmp_path, monkeypatch, last_snapshot
):
    """`hour-3` was reverted after a deleted `hour-99`, and is rewritten. `hour-100` was never in service."""
    settings = ScheduleSettings(enabled=True, interval_seconds=10, preload_seconds=0)
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(schedule.ScheduleRunner, "_get_settings", lambda _: settings)
    async with run_idle_leader(deployment.config) as term:
        for name in ("hour-2", "hour-3", last_snapshot):
            deployment.write_snapshot(name)
        await submit_snapshot(term, deployment, "hour-2")
        version = await publish_active_retrain(term)
        if last_snapshot == "hour-3":
            await submit_snapshot(term, deployment, "hour-3")
            await publish_active_retrain(term)
            await operations.revert_model(term, version, term.queue.control.revision)
            term.queue.control.get_model("default").newest_snapshot = "hour-99"
        os.utime(tmp_path / "data/hour-3/_SUCCESS", (time.time() + 1,) * 2)
        term.queue.control.schedule.last_snapshot, problems = last_snapshot, {}
        await schedule.ScheduleRunner(term, deployment.config, "default", problems)._process_due_times(settings, 0)
        queued = term.queue.list_unfinished()
    check_expectation(queued or problems, "it is skipped silently")
