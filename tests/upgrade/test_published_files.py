"""The files that release 0.5.0 published under `latest`. `write_release_0_5_requests.py` describes the fixture."""

import os

import pytest
from msgspec.structs import replace

from detnewton.control.commands import SubmitRetrain
from detnewton.control.draft import StateDraft
from detnewton.control.state import FileSet
from detnewton.control.transitions import apply_command
from detnewton.formats.file_summaries import FileSummary
from detnewton.formats.splits import FileEntry
from detnewton.legacy.published_files import list_unsummarized_attempts, record_summaries
from tests.control.world import World
from tests.upgrade.stored_clusters import restore_backup

NAMES = "part-0.parquet", "part-1.parquet", "_SUCCESS"
FILES = FileSet(snapshot_key="first", digest="first", file_count=1)


@pytest.fixture
def release():
    return "release_0_5"


@pytest.mark.parametrize(
    ("last_name", "requires_marker"), [(NAMES[1], "true"), (NAMES[2], "true"), (NAMES[2], "false")]
)
def test_next_time_waits_for_every_file_and_the_marker(
    extract_fixture, start_cluster, tmp_path, last_name, requires_marker
):
    directory = extract_fixture("requests")
    restore_backup(directory, tmp_path / "state")
    client = start_cluster(
        directory / "data", "--workers=1", f"--set=snapshots.require_marker={requires_marker}", replica_count=1
    ).client
    (published,) = (status for status in client.list_retrains() if status.model == "default")

    def rewrite_file(name):
        """The data files were staged before the publication."""
        unix_time = published.rounds[-1].committed_at + (1 if name == "_SUCCESS" else -1)
        os.utime(directory / "data/latest" / name, (unix_time, unix_time))

    for name in set(NAMES) - {last_name}:
        rewrite_file(name)
    retrain_id = client.submit_retrain("latest", features=["x"], snapshot_pattern="latest", logical_time=2000)
    status = client.get_retrain(retrain_id)
    assert status.state == "pending" and "files of an earlier due time" in status.reason
    rewrite_file(last_name)
    assert client.wait_for_retrain(retrain_id, timeout_seconds=120).state == "published"


@pytest.mark.parametrize(
    ("file_time", "marker_time", "is_accepted"),
    [(1, 1, True), (-1, 1, False), (1, -1, False)],
)
def test_objects_must_be_written_after_the_last_round(file_time, marker_time, is_accepted):
    """The times are in seconds after that round. An object's stored version is its ETag, which shows no time."""
    world, unix_time = World(), 1_800_000_000
    world.apply(SubmitRetrain(world.build_request("latest", pattern="latest", time=1000), FILES))
    world.finish()
    ((retrain, attempt),) = list_unsummarized_attempts(world.state)
    draft = StateDraft(world.state, world.config, unix_time)
    attempt = replace(attempt, rounds=[replace(attempt.rounds[-1], committed_at=unix_time)])
    record_summaries(draft, retrain, attempt, [FileEntry(0, "part", "part.parquet", 1, True, '"123"')])
    assert not list_unsummarized_attempts(draft.state)

    times_ns = (unix_time + file_time) * 10**9, (unix_time + 2) * 10**9
    summary = FileSummary(2000, *times_ns, (1, 2))
    summaries = {"latest": {"": summary.attach_marker((unix_time + marker_time) * 10**9, 0, "")}}
    files = replace(FILES, snapshot_key="next", digest="next", file_summaries=summaries)
    request = world.build_request("latest", pattern="latest", time=2000)
    state = apply_command(draft.state, SubmitRetrain(request, files), world.config, unix_time + 3)
    assert state.retrains[request.compute_id()].is_runnable == is_accepted


@pytest.mark.parametrize(("file_time", "is_accepted"), [(1, True), (-1, False)])
@pytest.mark.parametrize("version", ["1700000000000000000", '"etag"'])
@pytest.mark.parametrize("logical_time", [1000, 2000])
def test_files_of_a_site_that_was_suspended_must_be_written_after_the_last_round(
    logical_time, version, file_time, is_accepted
):
    """`file_time` is in seconds after that round, whose listing has omitted the site east."""
    world, unix_time = World(), 1_800_000_000
    world.apply(SubmitRetrain(world.build_request("latest", pattern="latest", time=1000), FILES))
    world.finish()
    ((retrain, attempt),) = list_unsummarized_attempts(world.state)
    draft = StateDraft(world.state, world.config, unix_time)
    attempt = replace(
        attempt,
        rounds=[replace(attempt.rounds[-1], committed_at=unix_time)],
        files=replace(FILES, site_keys={"west": "first"}, suspended_sites=("east",)),
    )
    entry = replace(FileEntry(0, "part", "part.parquet", 1, True, version), site="west")
    record_summaries(draft, retrain, attempt, [entry])

    summaries = {
        site: FileSummary(logical_time, *[(unix_time + seconds) * 10**9] * 2, (key,))
        for key, (site, seconds) in enumerate([("west", 1), ("east", file_time)])
    }
    files = replace(FILES, snapshot_key="next", digest="next", file_summaries={"latest": summaries})
    request = world.build_request("latest", pattern="latest", time=logical_time)
    state = apply_command(draft.state, SubmitRetrain(request, files), world.config, unix_time + 3)
    assert state.retrains[request.compute_id()].is_runnable == is_accepted
