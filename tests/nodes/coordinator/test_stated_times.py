"""Under a name that recurs, only the time in the producer's manifest says which period the files are of."""

import json
import os

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings, SnapshotSettings
from detnewton.control.commands import SetSchedule, SetSchedulePause
from detnewton.control.documents import StateDecoder, encode_changes
from detnewton.control.draft import StateDraft
from detnewton.control.errors import ApiError
from detnewton.control.stated_times import pause_recurring_schedules
from detnewton.errors import DetnewtonError
from detnewton.formats.settings import TrainingSettings
from testing.commands import run_command, run_successfully
from testing.deployment import run_deployment
from testing.shards import build_columns, write_columns
from testing.snapshot_files import write_stated_time
from tests.control.schedule_world import ScheduleWorld, compute_unix_time
from tests.nodes.coordinator.simulated_leader import Case, SimulatedLeader, format_name

SITES = "east", "west"
REMEDY = r"dated directories.*manifest --write --time"


class Pipeline:
    def __init__(self, directory, pattern="hour=%H", is_scheduled=False):
        self.directory, self.pattern = directory, pattern
        roots = {site: str(directory / site) for site in SITES}
        self.leader = SimulatedLeader(
            Case("site_roots", "marker", "_SUCCESS", pattern, is_scheduled), {"site_roots": roots}
        )

    def get_directory(self, hour, site="east"):
        return self.directory / site / format_name(self.pattern, hour)

    def write_hour(self, hour, sites=SITES, states_time=True):
        """Every modification time is the same, so only a manifest can show the files' period."""
        for site in sites:
            (directory := self.get_directory(hour, site)).mkdir(parents=True, exist_ok=True)
            (directory / "_manifest.json").unlink(missing_ok=True)
            for name in "part-0.parquet", "_SUCCESS":
                (directory / name).write_bytes(b"r" * (hour + 1))
                os.utime(directory / name, (1, 1))
            if states_time:
                write_stated_time(directory, compute_unix_time(hour))

    async def list_published_hours(self):
        """Return the hours whose files are published now. A file's size identifies its hour."""
        listings = await self.leader.publish_windows()
        snapshots = [snapshot for listing in listings for snapshot in listing.snapshots]
        return [hour for item in snapshots for hour in {entry.byte_count - 1 for entry in item.listed_files}]

    async def request_hour(self, hour, **options):
        await self.leader.submit_request(format_name(self.pattern, hour), hour, **options)
        return await self.list_published_hours()

    def get_waiting_reason(self):
        [retrain] = self.leader.state.list_unfinished()
        return retrain.attempt.reason


async def test_second_time_without_a_manifest_is_refused_and_a_repetition_is_a_correction(tmp_path):
    pipeline = Pipeline(tmp_path, "latest")
    pipeline.write_hour(1, states_time=False)
    assert await pipeline.request_hour(1) == [1]
    pipeline.write_hour(2, states_time=False)
    with pytest.raises(ApiError, match=f"a second logical time.*{REMEDY}"):
        await pipeline.request_hour(2)
    assert await pipeline.request_hour(1) == [2]
    assert await pipeline.request_hour(2, allows_older=True) == [2]


async def test_second_time_that_precedes_its_marker_waits_for_a_manifest(tmp_path):
    pipeline = Pipeline(tmp_path, "latest")
    pipeline.write_hour(1, states_time=False)
    assert await pipeline.request_hour(1) == [1]
    (pipeline.get_directory(2) / "_SUCCESS").unlink()
    assert await pipeline.request_hour(2) == []
    pipeline.write_hour(2, states_time=False)
    assert await pipeline.list_published_hours() == [] and "--write --time" in pipeline.get_waiting_reason()
    pipeline.write_hour(2)
    assert await pipeline.list_published_hours() == [2]


async def test_window_without_a_manifest_is_refused(tmp_path):
    pipeline = Pipeline(tmp_path)
    pipeline.write_hour(5, states_time=False)
    with pytest.raises(ApiError, match=f"a window of names that recur.*{REMEDY}"):
        await pipeline.request_hour(5)


@pytest.mark.parametrize("pattern", ["latest", "hour=%H"])
async def test_due_time_is_refused_until_a_manifest_states_it(tmp_path, pattern):
    pipeline = Pipeline(tmp_path, pattern, is_scheduled=True)
    pipeline.leader.now = compute_unix_time(5)
    pipeline.write_hour(5, states_time=False)
    assert await pipeline.list_published_hours() == []
    assert "manifest --write --time" in pipeline.leader.problems["default"] and not pipeline.leader.state.retrains
    pipeline.write_hour(5)
    assert await pipeline.list_published_hours() == [5] and not pipeline.leader.problems


@pytest.mark.parametrize("allows_older", [False, True])
@pytest.mark.parametrize("pattern", ["latest", "hour=%H"])
async def test_retrain_waits_until_every_site_states_its_time(tmp_path, pattern, allows_older):
    pipeline = Pipeline(tmp_path, pattern)
    pipeline.write_hour(5)  # No retrain lists these files.
    assert await pipeline.request_hour(29, allows_older=allows_older) == []
    assert f"states the time {compute_unix_time(5)}" in pipeline.get_waiting_reason()
    pipeline.write_hour(29, ["west"])
    assert await pipeline.list_published_hours() == [] and "different times" in pipeline.get_waiting_reason()
    pipeline.write_hour(29, ["east"])
    assert await pipeline.list_published_hours() == [29]


async def test_request_for_an_earlier_time_than_the_manifests_is_refused(tmp_path):
    pipeline = Pipeline(tmp_path)
    pipeline.write_hour(29)
    with pytest.raises(ApiError, match=f"states the time {compute_unix_time(29)}"):
        await pipeline.request_hour(5, allows_older=True)


async def test_unfinished_retrain_never_takes_the_next_times_files(tmp_path):
    pipeline = Pipeline(tmp_path, "latest")
    pipeline.write_hour(1)
    await pipeline.leader.submit_request("latest", 1)
    pipeline.write_hour(2, states_time=False)
    assert await pipeline.list_published_hours() == [] and "no manifest states" in pipeline.get_waiting_reason()
    pipeline.write_hour(2)
    assert await pipeline.list_published_hours() == [] and not pipeline.leader.state.list_unfinished()
    assert await pipeline.request_hour(2) == [2]


async def test_window_skips_the_snapshots_of_other_times(tmp_path):
    pipeline = Pipeline(tmp_path)
    for hour in 24, 25, 2, 51, 29:
        pipeline.write_hour(hour)
    pipeline.write_hour(28, states_time=False)
    assert await pipeline.request_hour(29) == [29, 25, 24]


@pytest.mark.parametrize(
    ("shard_fields", "added_path", "cause"),
    [
        ({}, "part-1.parquet", "omits the shard 'east/part-1'"),
        ({"shard": "part-1"}, None, "omits the shard 'east/part-0'"),
        ({"shard": "a"}, None, "no hashes for the shard 'east/a'"),
        ({"shard": "a", "files": {"a/0.parquet": "6:0a"}}, "a/1.parquet", "omits the file east/a/1.parquet"),
    ],
)
async def test_stated_time_must_describe_every_file(tmp_path, shard_fields, added_path, cause):
    pipeline = Pipeline(tmp_path)
    pipeline.write_hour(5)
    directory = pipeline.get_directory(5)
    manifest = json.loads((directory / "_manifest.json").read_text())
    shard = manifest["shards"][0] | shard_fields | {"is_upper_bound": False}
    manifest["shards"] = [shard, *manifest["shards"]] if "files" in shard else [shard]
    (directory / "_manifest.json").write_text(json.dumps(manifest | {"format_version": 3}))
    if added_path:
        (directory / added_path).parent.mkdir(exist_ok=True)
        (directory / added_path).write_bytes(b"older")
    assert await pipeline.request_hour(5) == [] and cause in pipeline.get_waiting_reason()


@pytest.mark.parametrize("time", [-1, 1.5, True, "2027-03-01T05:00", "yesterday", 2**63])
async def test_invalid_time_is_reported_with_its_manifest(tmp_path, time):
    pipeline = Pipeline(tmp_path)
    pipeline.write_hour(5)
    write_stated_time(pipeline.get_directory(5), time)
    assert await pipeline.request_hour(5) == []
    assert "_manifest.json" in pipeline.get_waiting_reason() and "xpected" in pipeline.get_waiting_reason()


def test_schedule_without_a_root_is_refused():
    world = ScheduleWorld(None)
    world.config = replace(world.config, snapshots=SnapshotSettings(shards=("a",)), training=TrainingSettings())
    settings = ScheduleSettings(enabled=True, snapshot_pattern="latest", marker="")
    with pytest.raises(ApiError, match=REMEDY):
        world.apply(SetSchedule("default", settings, revision=world.state.revision))


@pytest.mark.parametrize(("pattern", "is_paused"), [("latest", True), ("hour-%H", True), ("ts=%s", False)])
def test_stored_schedule_of_recurring_names_is_paused_once(pattern, is_paused):
    def start_term():
        draft = StateDraft(StateDecoder().decode_state(encode_changes(None, world.state)), world.config, world.now)
        pause_recurring_schedules(draft)
        world.state = draft.state
        return world.state.get_model("default").schedule

    world = ScheduleWorld(pattern)
    world.publish_due_time(1)
    schedule = start_term()
    assert schedule.is_paused == ("manifest --write --time" in schedule.pause_cause) == is_paused
    world.apply(SetSchedulePause("default", False, revision=world.state.revision))
    schedule = start_term()
    assert not schedule.is_paused and not schedule.pause_cause
    assert world.fire_due_time(2) and world.finish()


def test_plain_requests_and_a_schedule_follow_the_manifest_command(tmp_path):
    directory = tmp_path / "root/latest"

    def write_rows(row_count):
        write_columns(directory / "part.parquet", build_columns(row_count, seed=row_count))
        (directory / "_SUCCESS").touch()

    write_rows(1000)
    assert "--time needs --write" in run_command("manifest", directory, "--time", 5).stderr
    with run_deployment(tmp_path, ["--data", tmp_path / "root"], [["--name", "pool-default"]]) as client:
        with pytest.raises(DetnewtonError, match=REMEDY):
            client.set_schedule(enabled=True, snapshot_pattern="latest")
        for hour, row_count in (5, 1000), (6, 1200):
            write_rows(row_count)
            run_successfully("manifest", directory, "--write", "--time", f"1970-01-01T0{hour}:00Z")
            status = client.wait_for_retrain(client.submit_retrain("latest", gate=False), timeout_seconds=120)
            assert (status.state, status.logical_time) == ("published", 3600 * hour)
            assert client.get_model().row_count == row_count
        assert client.set_schedule(enabled=True, snapshot_pattern="latest").settings.enabled
