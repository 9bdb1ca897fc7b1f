"""What `status` and the alerts report after an override, a pause or a restore."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from detnewton.config.coordinator import ScheduleSettings
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator import operations
from detnewton.nodes.coordinator.queue import RetrainQueue
from detnewton.nodes.coordinator.records import INPUT_PREFIX, ControlState, decode_stored, encode_stored
from detnewton.nodes.coordinator.schedule_codec import ControlScheduleCodec
from detnewton.nodes.coordinator.status import compute_max_age_seconds
from tests.coordinator.idle_leader import run_idle_leader
from tests.coordinator.test_queue import PUBLISHED, build_input


@pytest.mark.parametrize("state", [RetrainState.REJECTED, RetrainState.CANDIDATE])
@pytest.mark.parametrize(("failed_hour", "expected"), [(2, RetrainState.FAILED), (1, RetrainState.PUBLISHED)])
def test_override_or_promotion_keeps_only_the_failure_of_a_newer_hour(state, failed_hour, expected):
    queue = RetrainQueue(ControlState(), {})
    source_id = queue.submit(build_input("hour-1", publish=state == RetrainState.REJECTED), 0.0, 0)
    queue.finish(source_id, replace(PUBLISHED, state=state), 0.0)
    queue.fail(failed_id := queue.submit(build_input(f"hour-{failed_hour}", l2=0.1), 0.0, 0), "corrupt", 0.0)
    queue.republish(queue.records[source_id], 9, 0.0)
    model = queue.control.get_model("default")
    assert (model.last_outcome, model.published_version) == (expected, 9)
    if expected == RetrainState.FAILED:
        assert model.last_retrain_id == failed_id and queue.take_writes()[INPUT_PREFIX + failed_id]


async def test_pause_keeps_the_interval_by_which_a_model_is_stale(deployment):
    config, pause = replace(deployment.config, schedule=ScheduleSettings(interval_seconds=86400)), ScheduleSettings()
    steps = [(pause, 86400), (ScheduleSettings(enabled=True, interval_seconds=7200), 7200), (pause, 7200)]
    steps += [(ScheduleSettings(interval_seconds=900), 900), (None, 86400), (pause, 86400)]
    async with run_idle_leader(deployment.config) as term:
        for settings, expected in steps:
            await operations.set_schedule(term, config, "default", settings, term.queue.control.revision)
            max_age_seconds = compute_max_age_seconds(config, term.queue.control, "default")
            assert max_age_seconds == expected + config.timing.deadline_seconds
            codec = ControlScheduleCodec()
            restored = codec.insert_schedules(None, codec.extract_schedules(encode_stored(term.queue.control)))
            assert compute_max_age_seconds(config, decode_stored(restored, ControlState), "default") == max_age_seconds


def test_copy_with_the_last_failure_is_newer_although_no_version_follows_it():
    queue, copies = RetrainQueue(ControlState(), {}), []
    for hour, state in enumerate([RetrainState.PUBLISHED, RetrainState.FAILED, RetrainState.FAILED], 1):
        queue.finish(queue.submit(build_input(f"hour-{hour}"), hour, 0), replace(PUBLISHED, state=state), hour)
        copies.append(ControlScheduleCodec().extract_schedules(encode_stored(queue.control)))
    for earlier, later in pairwise(copies):
        assert later.is_newer_than(earlier) and not earlier.is_newer_than(later)
