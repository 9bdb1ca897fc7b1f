"""The leader's listings, schedule and control state, after each step of a writer that knows which files are final."""

import itertools
import random

import pytest
from moto.core.base_backend import BackendDict
from moto.server import ThreadedMotoServer

from detnewton.cluster.ports import HOST
from testing.object_store import BUCKET, create_client, format_uri
from tests.control.schedule_world import compute_unix_time
from tests.nodes.coordinator.simulated_leader import Case, SimulatedLeader, format_name
from tests.nodes.coordinator.simulated_writer import LABEL_MARKER, BucketWriter, DirectoryWriter, TableWriter

HOURS = {
    "hour=%N": range(1, 6),
    "dt=%F/hour=%H": range(22, 27),
    "hour=%H": [3, 4, 5, 27, 28, 29, 51, 52, 53],
    "latest": range(5),
}
TABLE_ROOTS = "delta", "iceberg"


def list_cases():
    """A bucket is slow, so it takes every seventh combination."""
    roots = "directory", "site_roots", "site_partition", "s3", *TABLE_ROOTS
    completions, markers = ("marker", "parent-marker", "job-commit"), ("_SUCCESS", "_DONE", LABEL_MARKER)
    for index, fields in enumerate(itertools.product(roots, completions, markers, HOURS, (False, True))):
        case = Case(*fields)
        if case.root in TABLE_ROOTS:
            # A request without label_marker takes a partition as it is.
            is_included = case.pattern == "hour=%N" and (case.is_scheduled or case.marker == LABEL_MARKER)
        else:
            is_included = case.root != "s3" or index % 7 == 0
        if is_included:
            yield case


@pytest.fixture(scope="module")
def s3_port():
    server = ThreadedMotoServer(HOST, port=0, verbose=False)
    server.start()
    create_client(port := server.get_host_and_port()[1]).create_bucket(Bucket=BUCKET)
    yield port
    server.stop()
    BackendDict.reset()


async def run_writer(case, writer, missed_hours):
    """Return the window of each published hour. Every file in it must be final, and of the hour that it stands for."""
    leader, windows = SimulatedLeader(case, writer.get_settings()), {}
    for hour in HOURS[case.pattern]:
        name, leader.now = format_name(case.pattern, hour), compute_unix_time(hour)
        if not case.is_scheduled:
            await leader.submit_request(name, hour)
        for _ in itertools.chain([None], writer.write_hour(hour, name, hour in missed_hours)):
            leader.now += 3600 * (case.pattern == "hour=%N")  # A discovered snapshot needs a due time of its own.
            for listing in await leader.publish_windows():
                hours = {format_name(case.pattern, earlier): earlier for earlier in range(hour - 23, hour + 1)}
                window = [hours[snapshot.snapshot] for snapshot in listing.snapshots]
                assert all(map(writer.is_final, window, listing.snapshots)), f"in hour {hour}: window {window}"
                windows[window[0]] = window
            assert not leader.problems
    return windows


@pytest.mark.parametrize("case", list(list_cases()), ids=lambda case: "-".join(map(str, case)))
async def test_exactly_the_final_hours_are_published(case, tmp_path, request):
    generator = random.Random(str(case))
    arguments = tmp_path / f"root-{generator.getrandbits(32)}", case, generator
    if case.root == "s3":
        port = request.getfixturevalue("s3_port")
        writer = BucketWriter(*arguments, client=create_client(port), uri=format_uri(port, arguments[0].name))
    else:
        writer = (TableWriter if case.root in TABLE_ROOTS else DirectoryWriter)(*arguments)
    hours = HOURS[case.pattern]
    missed_hours = {generator.choice(hours[3:6] if case.pattern == "hour=%H" else hours[1:-1])}

    windows = await run_writer(case, writer, missed_hours)

    final_hours = [hour for hour, sizes in sorted(writer.final_sizes.items()) if None not in sizes]
    windows.pop(0 if case.root in TABLE_ROOTS else None, None)  # A table is created with this hour.
    assert list(windows) == [hour for hour in hours if hour not in missed_hours]
    for hour, window in windows.items():
        expected = [other for other in reversed(final_hours) if 0 <= hour - other < 6]
        size = 1 if case.pattern == "latest" else 3
        assert [other for other in window if hour - other < 6] == expected[:size]
