"""Which files of a recurring name belong to an earlier logical time."""

import itertools
import os
import shutil

import pytest
from msgspec.structs import replace

from detnewton.control.commands import SetSiteSuspension, SubmitRetrain
from detnewton.control.documents import StateDecoder, encode_changes
from detnewton.control.draft import StateDraft
from detnewton.formats.file_summaries import MAX_KEY_COUNT
from detnewton.formats.reports import RetrainState
from detnewton.formats.settings import TrainingSettings
from testing.known_issues import check_expectation, expect_known_issue
from testing.retrains import publish_retrain
from testing.shards import build_columns, write_columns
from tests.control.schedule_world import compute_unix_time
from tests.nodes.coordinator.simulated_leader import Case, SimulatedLeader, format_name

SITES = "east", "west"


class Pipeline:
    def __init__(self, directory, pattern="hour=%H", **snapshot_settings):
        self.directory, self.times, self.pattern = directory, itertools.count(1), pattern
        roots = {site: str(directory / site) for site in SITES}
        case = Case("site_roots", "marker", "_SUCCESS", pattern, False)
        self.leader = SimulatedLeader(case, {"site_roots": roots, **snapshot_settings})

    def write_files(self, hour, indices=(0,), sites=SITES, time=None, markers=("_SUCCESS",)):
        for site in sites:
            (directory := self.directory / site / format_name(self.pattern, hour)).mkdir(parents=True, exist_ok=True)
            for name in *(f"part-{index}.parquet" for index in indices), *markers:
                (directory / name).write_bytes(b"r" * (hour + 1))
                os.utime(directory / name, (time or next(self.times),) * 2)

    async def request_hour(self, hour, **options):
        """Return the hours of the day in the published window, which is empty while the retrain waits."""
        await self.leader.submit_request(format_name(self.pattern, hour), hour, **options)
        listings = await self.leader.publish_windows()
        return [int(snapshot.catalog.snapshot[-2:]) for listing in listings for snapshot in listing.snapshots]

    async def is_published(self, hour):
        await self.leader.submit_request(format_name(self.pattern, hour), hour)
        return bool(await self.leader.publish_windows())

    async def publish_hours(self, *hours):
        for hour in hours:
            self.write_files(hour)
            assert await self.request_hour(hour)


@pytest.fixture
def pipeline(tmp_path):
    return Pipeline(tmp_path)


@pytest.mark.parametrize("file_count", [2, MAX_KEY_COUNT + 1])
async def test_one_old_file_delays_the_retrain_unless_the_request_allows_it(pipeline, file_count):
    pipeline.write_files(5, range(file_count))
    assert await pipeline.request_hour(5) == [5]
    pipeline.write_files(29, range(file_count), ["west"])
    pipeline.write_files(29, range(1, file_count), ["east"])
    assert await pipeline.request_hour(29) == []
    assert "logical_time (east): every file must be" in pipeline.leader.state.list_unfinished()[0].attempt.reason
    assert await pipeline.request_hour(29, allows_older=True) == [5]
    pipeline.write_files(30)
    assert await pipeline.request_hour(30) == [6, 5]


@pytest.mark.parametrize(("file_count", "time"), [(2, 100), (MAX_KEY_COUNT + 1, 50)])
async def test_new_files_need_no_later_modification_time(pipeline, file_count, time):
    pipeline.write_files(5, range(file_count), time=100)
    assert await pipeline.request_hour(5) == [5]
    pipeline.write_files(29, range(file_count), time=time)
    assert await pipeline.request_hour(29) == [5]


async def test_window_recognizes_the_files_of_an_hour_that_only_a_window_has_used(pipeline):
    for hour in 3, 4, 5:
        pipeline.write_files(hour)
    assert await pipeline.request_hour(5) == [5, 4, 3]
    for hour, sites in (27, SITES), (28, ["west"]), (29, SITES):
        pipeline.write_files(hour, sites=sites)
    assert await pipeline.request_hour(29) == [5, 3]


async def test_window_that_reaches_a_later_hour_does_not_block_its_retrain(pipeline):
    for hour in 3, 4, 5:
        pipeline.write_files(hour)
    assert [(await pipeline.request_hour(hour))[0] for hour in (3, 4, 5)] == [3, 4, 5]


async def test_resumed_site_must_replace_the_files_of_an_even_earlier_cycle(pipeline):
    await pipeline.publish_hours(5)
    pipeline.leader.apply(SetSiteSuspension("east", True, revision=pipeline.leader.state.revision))
    pipeline.write_files(29, sites=["west"])
    assert await pipeline.request_hour(29) == [5]
    pipeline.leader.apply(SetSiteSuspension("east", False, revision=pipeline.leader.state.revision))
    pipeline.write_files(53, sites=["west"])
    assert await pipeline.request_hour(53) == []
    pipeline.write_files(53, sites=["east"])
    assert await pipeline.request_hour(53) == [5]


async def test_records_without_summaries_compare_the_keys(pipeline):
    """Release 0.5.0 stores such records."""
    await pipeline.publish_hours(3, 4, 5)
    draft = StateDraft(pipeline.leader.state, pipeline.leader.config, 0)
    records = {name: replace(item, file_summaries={}) for name, item in draft.state.models["default"].snapshots.items()}
    draft.update_model("default", snapshots=records)
    pipeline.leader.state = draft.state
    await pipeline.publish_hours(27)
    pipeline.write_files(29, sites=["west"])
    assert await pipeline.request_hour(29) == []
    pipeline.write_files(29, sites=["east"])
    assert await pipeline.request_hour(29) == [5, 3]


async def test_latest_is_published_if_due_times_fall_between_the_sites_rewrites(tmp_path):
    pipeline = Pipeline(tmp_path, "latest")
    pipeline.write_files(0)
    published_hours = []
    for hour in range(13):
        if hour % 6 in (1, 3):
            pipeline.write_files(hour, sites=["west" if hour % 6 == 1 else "east"])
        if await pipeline.is_published(hour):
            published_hours.append(hour)
    assert published_hours == [0, 4, 10]


async def test_name_with_a_period_never_combines_the_sites_of_two_cycles(pipeline):
    await pipeline.publish_hours(5)
    for hour, sites in (29, ["west"]), (53, ["east"]), (77, []):
        pipeline.write_files(hour, sites=sites)
        assert not await pipeline.is_published(hour)


@pytest.mark.parametrize("pattern", ["latest", "hour=%H"])
async def test_marker_of_the_previous_cycle_does_not_complete_new_files(tmp_path, pattern):
    pipeline = Pipeline(tmp_path, pattern)
    pipeline.write_files(5)
    assert await pipeline.is_published(5)
    pipeline.write_files(29, markers=())
    assert [await pipeline.is_published(hour) for hour in (29, 53, 77)] == [False] * 3
    pipeline.write_files(77, indices=[1])
    assert await pipeline.is_published(77)


async def test_window_does_not_record_the_next_hour_that_was_written_early(pipeline):
    for hour in 6, 28, 30, 29:
        pipeline.write_files(hour)
    assert await pipeline.request_hour(29)
    assert await pipeline.request_hour(30) == [6, 5, 4]


async def test_window_records_a_recent_hour_that_was_written_late(pipeline):
    for hour in 4, 3, 5:
        pipeline.write_files(hour)
    assert await pipeline.request_hour(5) == [5, 4, 3]
    assert await pipeline.request_hour(27) == []


async def test_cached_files_are_not_recorded_with_the_next_cycles_marker(pipeline):
    await pipeline.publish_hours(6, 28)
    for hour in 29, 30:
        pipeline.write_files(hour)
    assert await pipeline.request_hour(29)
    assert await pipeline.request_hour(30) == [6, 5, 4]


async def test_files_of_a_failed_request_are_published_once_at_a_later_time(tmp_path):
    pipeline = Pipeline(tmp_path, "latest")
    pipeline.write_files(0)
    assert await pipeline.is_published(0)
    pipeline.write_files(1)
    await pipeline.leader.submit_request("latest", 1)
    pipeline.leader.finish(RetrainState.FAILED)
    assert not pipeline.leader.state.list_unfinished()
    assert [await pipeline.is_published(hour) for hour in (2, 3, 4)] == [True, False, False]


@pytest.mark.parametrize("has_earlier_retrain", [False, True])
async def test_files_of_a_cycle_without_a_retrain_are_not_taken_for_the_next(pipeline, has_earlier_retrain):
    if has_earlier_retrain:
        await pipeline.publish_hours(5)
    pipeline.leader.now = compute_unix_time(54)
    for hour in 28, 29:
        pipeline.write_files(hour, time=compute_unix_time(hour + 1))
    assert await pipeline.request_hour(53) == []
    pipeline.write_files(53, sites=["east"], time=compute_unix_time(54))
    assert await pipeline.leader.publish_windows() == []
    pipeline.write_files(53, sites=["west"], time=compute_unix_time(54))
    [listing] = await pipeline.leader.publish_windows()
    assert [snapshot.catalog.snapshot for snapshot in listing.snapshots] == ["hour=05"]


async def test_files_that_are_written_early_for_a_future_time_are_accepted(pipeline):
    pipeline.leader.now = compute_unix_time(5)
    pipeline.write_files(53, time=compute_unix_time(5))
    assert await pipeline.request_hour(53) == [5]


async def test_latest_is_published_if_the_sites_rewrite_it_at_alternate_due_times(tmp_path):
    pipeline = Pipeline(tmp_path, "latest")
    pipeline.write_files(0)
    assert await pipeline.is_published(0)
    is_published = False
    for hour, site in enumerate(SITES * 4, 1):
        (tmp_path / site / "latest/_SUCCESS").unlink()
        assert not await pipeline.is_published(hour)
        pipeline.write_files(hour, sites=[site])
        is_published |= bool(await pipeline.leader.publish_windows())
    assert is_published


@pytest.mark.parametrize(
    "markers",
    [(), pytest.param(("_SUCCESS",), marks=expect_known_issue("a marker is compared even if it is optional"))],
)
def test_unchanged_optional_marker_does_not_block_latest(start_cluster, tmp_path, markers):
    write_columns(path := tmp_path / "data/latest/part.parquet", build_columns(seed=0))
    for name in markers:
        path.with_name(name).touch()
    client = start_cluster(tmp_path / "data", "--workers=1", "--set=training.gate=false", replica_count=1).client
    publish_retrain(client, "latest", logical_time=1_700_000_000)
    write_columns(path, build_columns(seed=1))
    for status in client.follow_retrain(
        client.submit_retrain("latest", logical_time=1_700_003_600), timeout_seconds=60
    ):
        check_expectation("logical_time" not in status.reason, status.reason)
    assert status.state == "published", status.reason


async def test_marker_of_a_cycle_without_a_retrain_completes_no_new_file(pipeline):
    pipeline.leader.now = compute_unix_time(54)
    pipeline.write_files(29, time=compute_unix_time(30))
    pipeline.write_files(53, time=compute_unix_time(54), markers=())
    assert await pipeline.request_hour(53) == []
    pipeline.write_files(53, indices=[1], time=compute_unix_time(54))
    assert await pipeline.leader.publish_windows()


async def start_retrain(pipeline, hour, write_hour):
    pipeline.leader.now = compute_unix_time(write_hour)
    pipeline.write_files(hour, time=compute_unix_time(write_hour))
    await pipeline.leader.submit_request(format_name(pipeline.pattern, hour), hour)
    assert pipeline.leader.state.list_running()


@pytest.mark.parametrize("sites", [SITES, ["west"]])
async def test_unfinished_retrain_leaves_the_next_periods_files_to_their_time(pipeline, sites):
    await start_retrain(pipeline, 5, 6)
    pipeline.leader.now = compute_unix_time(30)
    pipeline.write_files(29, sites=sites, time=compute_unix_time(30))
    assert await pipeline.leader.publish_windows() == []
    assert "after its name's next period began" in pipeline.leader.state.list_unfinished()[0].attempt.reason
    pipeline.write_files(29, time=compute_unix_time(30))
    assert await pipeline.request_hour(29) == [5]


@pytest.mark.parametrize(("write_hour", "rewrite_hour"), [(6, 28), (200, 201)], ids=["same_cycle", "replay"])
async def test_unfinished_retrain_takes_a_correction(pipeline, write_hour, rewrite_hour):
    await start_retrain(pipeline, 5, write_hour)
    pipeline.leader.now = compute_unix_time(rewrite_hour)
    pipeline.write_files(5, time=compute_unix_time(rewrite_hour))
    assert await pipeline.leader.publish_windows()


@pytest.mark.parametrize("pattern", ["latest", "hour=%H"])
async def test_unfinished_retrain_takes_no_rewrite_once_the_next_time_is_requested(tmp_path, pattern):
    pipeline = Pipeline(tmp_path, pattern)
    await start_retrain(pipeline, 5, 6)
    pipeline.leader.now = compute_unix_time(29.5)
    await pipeline.leader.submit_request(format_name(pattern, 29), 29)
    pipeline.leader.now = compute_unix_time(30)
    pipeline.write_files(29, sites=["east"], time=compute_unix_time(30))
    assert await pipeline.leader.publish_windows() == []
    pipeline.write_files(29, sites=["west"], time=compute_unix_time(30))
    [listing] = await pipeline.leader.publish_windows()
    assert listing.spec.logical_time == compute_unix_time(29)


@pytest.mark.parametrize("is_corrected", [False, True])
async def test_request_for_the_next_time_alone_does_not_end_a_retrain(tmp_path, is_corrected):
    pipeline = Pipeline(tmp_path, "latest")
    await start_retrain(pipeline, 5, 6)
    await pipeline.leader.submit_request("latest", 6)
    if is_corrected:
        pipeline.write_files(6, sites=["east"], time=compute_unix_time(6.5))
        await pipeline.leader.submit_request("latest", 5)
    [listing] = await pipeline.leader.publish_windows()
    assert listing.spec.logical_time == compute_unix_time(5)


@expect_known_issue("before the next time is requested or begins, its files equal a correction")
@pytest.mark.parametrize("pattern", ["latest", "hour=%H"])
async def test_unfinished_retrain_does_not_publish_an_early_rewrite(tmp_path, pattern):
    pipeline = Pipeline(tmp_path, pattern)
    await start_retrain(pipeline, 5, 6)
    pipeline.leader.now = compute_unix_time(28)
    pipeline.write_files(29, time=compute_unix_time(28))
    listings = await pipeline.leader.publish_windows()
    check_expectation(not listings, len(listings))


@expect_known_issue("the listings equal those of sites that write one period's files at different due times")
async def test_latest_does_not_combine_sites_that_miss_alternate_periods(tmp_path):
    pipeline = Pipeline(tmp_path, "latest")
    pipeline.write_files(0)
    assert await pipeline.is_published(0)
    for hour, site in enumerate(SITES * 2, 1):
        pipeline.write_files(hour, sites=[site])
        check_expectation(not await pipeline.is_published(hour), hour)


async def test_request_declares_a_late_rewrite_a_correction(pipeline):
    await start_retrain(pipeline, 5, 6)
    pipeline.leader.now = compute_unix_time(31)
    pipeline.write_files(5, time=compute_unix_time(30))
    assert await pipeline.leader.publish_windows() == []
    assert await pipeline.request_hour(5) == [5]


@pytest.mark.parametrize(("rewrite_hour", "expected"), [(20, [5, 4, 6]), (31, [5, 4])])
async def test_window_skips_a_snapshot_that_was_rewritten_in_its_next_period(pipeline, rewrite_hour, expected):
    await start_retrain(pipeline, 6, 7)
    assert await pipeline.leader.publish_windows()
    pipeline.leader.now = compute_unix_time(32)
    for hour, write_hour in (6, rewrite_hour), (28, 29), (29, 31.5):
        pipeline.write_files(hour, time=compute_unix_time(write_hour))
    pipeline.leader.config = replace(pipeline.leader.config, training=TrainingSettings(window=24))
    await pipeline.leader.submit_request("hour=05", 29)
    listing = await pipeline.leader.lister.list_files(
        pipeline.leader.state, pipeline.leader.state.list_running()[0].request, trusts_cache=False
    )
    assert [int(snapshot.catalog.snapshot[-2:]) for snapshot in listing.snapshots] == expected


@expect_known_issue("before the name's next period begins, its files equal a correction")
async def test_window_of_a_whole_cycle_skips_an_early_rewrite(tmp_path):
    pipeline = Pipeline(tmp_path, "hour=%H")
    await start_retrain(pipeline, 6, 7)
    assert await pipeline.leader.publish_windows()
    pipeline.leader.now = compute_unix_time(30)
    for hour in 29, 30:
        pipeline.write_files(hour, time=compute_unix_time(29.9))
    pipeline.leader.config = replace(pipeline.leader.config, training=TrainingSettings(window=24))
    await pipeline.leader.submit_request("hour=05", 29)
    [listing] = await pipeline.leader.publish_windows()
    names = [snapshot.catalog.snapshot for snapshot in listing.snapshots]
    check_expectation(names == ["hour=05"], names)


async def test_old_optional_marker_completes_no_half_written_cycle(tmp_path):
    pipeline = Pipeline(tmp_path, "latest", require_marker=False)
    pipeline.write_files(0, indices=())
    pipeline.write_files(0, markers=())
    assert await pipeline.is_published(0)
    pipeline.write_files(1, markers=())
    (tmp_path / "east/latest/_temporary").mkdir()
    assert not await pipeline.is_published(1)


async def start_replay(pipeline):
    """Request hour 5 at hour 200, with the files of its own period."""
    pipeline.leader.now = compute_unix_time(200)
    pipeline.write_files(5, time=compute_unix_time(6))
    await pipeline.leader.submit_request("hour=05", 5)
    assert pipeline.leader.state.list_running()


@pytest.mark.parametrize("event", ["none", "repeated_request", "failover", "renamed_directory"])
@pytest.mark.parametrize("sites", [SITES, ["west"]])
async def test_unfinished_retrain_leaves_a_rewrite_that_is_dated_before_the_request(pipeline, sites, event):
    leader, staging = pipeline.leader, Pipeline(pipeline.directory / "staging")
    staging.write_files(29, time=compute_unix_time(30))
    await start_replay(pipeline)
    if event == "repeated_request":
        await leader.submit_request("hour=05", 5)
    if event == "failover":
        leader.state = StateDecoder().decode_state(encode_changes(None, leader.state))
        leader.lister = Pipeline(pipeline.directory).leader.lister
    for site in sites:
        source, destination = (item.directory / site / "hour=05" for item in (staging, pipeline))
        if event == "renamed_directory":  # The files' change times precede the request too.
            shutil.rmtree(destination)
            source.rename(destination)
        else:
            shutil.copytree(source, destination, dirs_exist_ok=True)
    assert [await leader.publish_windows() for _ in range(3)] == [[]] * 3
    assert "after its name's next period began" in leader.state.list_unfinished()[0].attempt.reason
    assert await pipeline.request_hour(5) == [5]


async def test_replay_takes_a_correction_that_is_dated_in_its_own_cycle(pipeline):
    await start_replay(pipeline)
    pipeline.write_files(5, time=compute_unix_time(28))
    assert await pipeline.leader.publish_windows()


@pytest.mark.parametrize("has_marker", [False, True])
@pytest.mark.parametrize("change", ["chmod", "hard_link"])
async def test_change_of_metadata_does_not_block_a_requested_correction(pipeline, change, has_marker):
    await start_replay(pipeline)
    pipeline.write_files(5, time=compute_unix_time(199))
    path = pipeline.directory / "west/hour=05/part-0.parquet"
    if not has_marker:
        path.with_name("_SUCCESS").unlink()
    await pipeline.leader.submit_request("hour=05", 5)
    if change == "chmod":
        path.chmod(0o400)
    else:
        (pipeline.directory / "link").hardlink_to(path)
    pipeline.write_files(5, indices=(), time=compute_unix_time(201))
    assert await pipeline.leader.publish_windows()


async def test_request_covers_the_correction_of_a_site_that_is_resumed_later(pipeline):
    await start_replay(pipeline)
    leader = pipeline.leader
    leader.apply(SetSiteSuspension("east", True, revision=leader.state.revision))
    pipeline.write_files(5, time=compute_unix_time(199))
    await leader.submit_request("hour=05", 5)
    leader.apply(SetSiteSuspension("east", False, revision=leader.state.revision))
    [listing] = await leader.publish_windows()
    assert {entry.site for entry in listing.snapshots[0].files.entries} == set(SITES)


async def test_request_without_a_complete_listing_leaves_a_rewrite_that_is_dated_after_it(pipeline):
    await start_replay(pipeline)
    (pipeline.directory / "west/hour=05/_SUCCESS").unlink()
    await pipeline.leader.submit_request("hour=05", 5)
    pipeline.write_files(29, time=compute_unix_time(201))
    assert await pipeline.leader.publish_windows() == []
    assert "after its name's next period began" in pipeline.leader.state.list_unfinished()[0].attempt.reason


async def test_retried_request_that_joins_a_follow_up_covers_the_correction_before_it(pipeline):
    await start_replay(pipeline)
    leader = pipeline.leader
    [retrain] = leader.state.list_running()
    assert leader.finish(coverage=0.95)
    leader.apply(returned_ids={retrain.id})
    pipeline.write_files(5, time=compute_unix_time(199))
    leader.apply(SubmitRetrain(retrain.request, "the marker is missing", revision=retrain.request_revision - 1))
    assert leader.state.retrains[retrain.id].request_revision == retrain.request_revision
    assert await leader.publish_windows()


@expect_known_issue("without the marker, the request has no listing that later files could be compared with")
async def test_request_without_a_complete_listing_leaves_a_rewrite_that_is_dated_before_it(pipeline):
    await start_replay(pipeline)
    (pipeline.directory / "west/hour=05/_SUCCESS").unlink()
    await pipeline.leader.submit_request("hour=05", 5)
    pipeline.write_files(29, time=compute_unix_time(30))
    check_expectation(await pipeline.leader.publish_windows() == [], "the next period's files were published")
