"""A window must not vary an id in its snapshot's name."""

import asyncio

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.nodes.coordinator import schedule
from tests.coordinator.idle_leader import run_idle_leader
from tests.coordinator.test_snapshots import create_files, get_names, run_listing
from tests.support.known_issues import check_expectation, expect_known_issue

KNOWN_ISSUE = expect_known_issue("every number of a name counts as time")


@pytest.mark.parametrize("is_request", [False, True])
@pytest.mark.parametrize(
    ("template", "expected"),
    [
        pytest.param("dt={date}/advertiser={number}", [("02", 7), ("01", 7)], marks=KNOWN_ISSUE),
        pytest.param("advertiser={number}/dt={date}", [("02", 7), ("01", 7)], marks=KNOWN_ISSUE),
        ("dt={date}/hour={number}", [("03", 6), ("02", 7), ("02", 6)]),
        ("dt={date}/batch={number}", [("03", 6), ("02", 7), ("02", 6)]),
    ],
)
async def test_window_keeps_the_constant_partition(deployment, monkeypatch, template, expected, is_request):
    def format_name(day, number):
        return template.format(date=f"1970-01-{day}", number=number)

    for day in ("01", "02", "03"):
        for number in (6, 7):
            deployment.write_snapshot(format_name(day, number))
    pattern = template.format(date="%F", number=7)
    settings = ScheduleSettings(enabled=True, interval_seconds=86400, preload_seconds=0, snapshot_pattern=pattern)
    config = replace(deployment.config, training=replace(deployment.config.training, window=4), schedule=settings)
    monkeypatch.setattr(schedule.ScheduleRunner, "run", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(schedule, "compute_due_time", lambda _settings, _now, count=0: 86400 * (2 + count))
    async with run_idle_leader(config) as term:
        if is_request:
            await deployment.send_write("POST", "retrains", {"snapshot": format_name("03", 7), "window": 4})
        else:
            await schedule.ScheduleRunner(term, config, "default")._process_due_times(settings, 0)
        names = set(term.queue.get_active().window_keys)
    check_expectation(names == {format_name(*item) for item in expected}, names)


@pytest.mark.parametrize("identifiers", [[7], pytest.param([6, 7], marks=KNOWN_ISSUE)])
def test_window_keeps_its_advertiser(tmp_path, identifiers):
    for name in (f"dt={day}/advertiser_id={identifier}" for day in (1, 2) for identifier in identifiers):
        create_files(tmp_path / name, "a.parquet", "_SUCCESS")
    names = get_names(run_listing(SnapshotSettings(root=str(tmp_path)), "dt=2/advertiser_id=7", window=2))
    check_expectation(names == ["dt=2/advertiser_id=7", "dt=1/advertiser_id=7"], names)
