"""Enumerates every short sequence of actions. `python -m tests.control.search N` searches N steps deeper."""

import sys
from concurrent.futures import ProcessPoolExecutor
from operator import methodcaller as call
from typing import NamedTuple

from detnewton.formats.reports import RetrainState
from tests.control.concurrent_world import CANDIDATE_TARGET, DEFAULT_TARGET, OTHER_MODEL, OTHER_TARGET, ConcurrentWorld
from tests.control.expiring_world import DUE_SNAPSHOT, ExpiringWorld
from tests.control.ordered_world import OrderedWorld
from tests.control.site_world import SiteWorld
from tests.control.world import InvariantError, World

FINISH = call("finish")
FAIL = call("finish", RetrainState.FAILED)
FIRST_HOUR = [call("submit", "hour-1"), FINISH]
TWO_HOURS = [*FIRST_HOUR, call("submit", "hour-2"), FINISH]
THREE_TARGETS = [
    call("submit", "hour-2"),
    call("submit", "hour-2", publish=False),
    call("submit", "hour-2", model=OTHER_MODEL, label="other"),
]
BOTH_TIMINGS = [{}, {"is_delayed": True}]
ALL_DELIVERIES = [*BOTH_TIMINGS, {"has_revision": False}]


class Scenario(NamedTuple):
    prefix: list
    actions: list
    """Beside these, any write that has been sent can be delivered again at any step."""
    depth: int
    world_type: type = World


SCENARIOS = {
    "reverts": Scenario(
        TWO_HOURS,
        [
            *(call("republish", 0, **timing) for timing in BOTH_TIMINGS),
            *(call("submit", "hour-2", allows_older=True, **timing) for timing in BOTH_TIMINGS),
            *(call("submit", "hour-2", has_revision=has_revision) for has_revision in (True, False)),
            call("submit", "hour-1", allows_older=True),
            call("write_files", "hour-2"),
            FINISH,
        ],
        5,
    ),
    "cancellations": Scenario(
        [],
        [
            *(call("submit", "hour-3", **options) for options in [*BOTH_TIMINGS, {"has_revision": False}]),
            *(call("cancel", **options) for options in [*BOTH_TIMINGS, {"has_revision": False}]),
            call("write_files", "hour-3"),
            call("finish", RetrainState.FAILED),
        ],
        5,
    ),
    "order": Scenario(
        [],
        [
            *(call("submit", f"hour-{hour}") for hour in (1, 2, 3)),
            *(call("submit", "hour-2", l2=1.0, **timing) for timing in BOTH_TIMINGS),
            call("write_files", "hour-3"),
            FINISH,
        ],
        5,
    ),
    "overrides": Scenario(
        FIRST_HOUR,
        [
            call("submit", "hour-2"),
            call("submit", "hour-2", publish=False),
            *(call("republish", -1, **timing) for timing in BOTH_TIMINGS),
            call("write_files", "hour-2"),
            call("finish", RetrainState.REJECTED),
            FINISH,
        ],
        5,
    ),
    "labels": Scenario(
        FIRST_HOUR,
        [
            *(call("submit", "hour-2", label="other", allows_label_change=allows) for allows in (True, False)),
            call("submit", "hour-2"),
            call("republish", 0),
            FINISH,
        ],
        5,
    ),
    "follow-ups": Scenario(
        [*FIRST_HOUR, call("submit", "hour-2"), call("finish", coverage=0.95)],
        [
            call("return_data"),
            call("submit", "hour-2"),
            call("republish", 0),
            call("cancel"),
            call("write_files", "hour-2"),
            call("finish", coverage=0.92),
            FINISH,
        ],
        5,
    ),
    "schedules": Scenario(
        [*FIRST_HOUR, call("set_schedule", True), call("run_schedule")],
        [
            *(call("set_schedule", enabled) for enabled in (True, False)),
            *(call("run_schedule", advances) for advances in (True, False)),
            call("write_files", "hour-3"),
            call("republish", 0),
            call("cancel"),
            FINISH,
        ],
        4,
    ),
    "pauses": Scenario(
        [*FIRST_HOUR, call("set_schedule", True), call("run_schedule")],
        [
            *(
                call("set_pause", is_paused, has_revision=has_revision)
                for is_paused in (True, False)
                for has_revision in (True, False)
            ),
            call("set_pause", False, is_delayed=True),
            *(call("run_schedule", advances) for advances in (True, False)),
            FINISH,
        ],
        4,
    ),
    "mixed pauses": Scenario(
        [*FIRST_HOUR, call("set_schedule", True), call("run_schedule")],
        [
            *(call(name, value) for name in ("set_pause", "set_schedule") for value in (True, False)),
            call("set_pause", False, is_delayed=True),
            call("set_schedule", True, is_delayed=True),
            call("run_schedule"),
        ],
        4,
    ),
    "restores": Scenario(
        [*TWO_HOURS, call("take_backup")],
        [
            call("republish", 0),
            call("submit", "hour-2"),
            call("submit", "hour-2", allows_older=True),
            call("write_files", "hour-2"),
            call("take_backup"),
            call("restore_backup"),
            FINISH,
        ],
        4,
    ),
    "concurrent models": Scenario(
        [*FIRST_HOUR, *THREE_TARGETS],
        [
            *(call("commit_round", target) for target in (DEFAULT_TARGET, CANDIDATE_TARGET, OTHER_TARGET)),
            *(call("finish_target", target) for target in (DEFAULT_TARGET, CANDIDATE_TARGET, OTHER_TARGET)),
            call("submit", "hour-1", model=OTHER_MODEL, label="other", allows_older=True),
            call("cancel_target", OTHER_TARGET),
            call("delete_other_model"),
            call("republish", 0),
            call("write_files", "hour-2"),
        ],
        3,
        ConcurrentWorld,
    ),
    "concurrent recoveries": Scenario(
        [*FIRST_HOUR, *THREE_TARGETS, call("commit_round", OTHER_TARGET), call("take_backup")],
        [
            *(call("finish_target", target, coverage=0.95) for target in (DEFAULT_TARGET, OTHER_TARGET)),
            call("finish_target", DEFAULT_TARGET),
            call("finish_target", OTHER_TARGET, RetrainState.FAILED),
            call("commit_round", DEFAULT_TARGET),
            call("return_data"),
            call("take_backup"),
            call("restore_backup"),
        ],
        4,
        ConcurrentWorld,
    ),
    "stale runners": Scenario(
        [call("submit", "hour-1", model=OTHER_MODEL), call("start_runner")],
        [
            call("submit", "hour-1", model=OTHER_MODEL),
            call("delete_model", OTHER_MODEL),
            call("cancel"),
            call("expire_retrains", OTHER_MODEL),
            call("write_files", "hour-1"),
            call("start_runner"),
            *(call("save_round", index) for index in (0, -1)),
        ],
        4,
        ExpiringWorld,
    ),
    "reserved labels": Scenario(
        [call("submit", "hour-1", model=OTHER_MODEL, label="converted")],
        [
            call("submit", "hour-2", model=OTHER_MODEL, label="viewed", allows_label_change=True),
            call("submit", "hour-2"),
            call("delete_model", OTHER_MODEL),
            call("cancel"),
            call("expire_retrains", OTHER_MODEL),
            FAIL,
            FINISH,
        ],
        4,
        ExpiringWorld,
    ),
    "expired cancellations": Scenario(
        [call("write_files", "hour-01", 3600), call("set_schedule", True, "hour-%H"), call("submit", "hour-1"), FAIL],
        [
            *(call("run_schedule", advances) for advances in (True, False)),
            *(call("submit", "hour-01", **DUE_SNAPSHOT, has_revision=has_revision) for has_revision in (True, False)),
            call("cancel"),
            call("expire_retrains"),
            FAIL,
        ],
        4,
        ExpiringWorld,
    ),
    "paused follow-ups": Scenario(
        [*FIRST_HOUR, call("set_schedule", True), call("run_schedule"), call("finish", coverage=0.95)],
        [
            *(call(name, value) for name in ("set_pause", "set_schedule") for value in (True, False)),
            call("return_data"),
            call("write_files", "hour-2"),
            FINISH,
        ],
        4,
    ),
    "suspensions": Scenario(
        [call("submit", "hour-1")],
        [
            *(call("set_suspension", is_suspended) for is_suspended in (True, False)),
            *(call("submit", "hour-1", **settings) for settings in ({}, {"l2": 1.0})),
            call("write_files", "hour-1"),
            call("finish", coverage=0.95),
            FINISH,
        ],
        5,
        SiteWorld,
    ),
    "ordered repetitions": Scenario(
        FIRST_HOUR,
        [
            *(call("submit", "hour-1", **options) for options in ALL_DELIVERIES),
            *(call("submit", "hour-1", l2=1.0, **options) for options in ALL_DELIVERIES),
            call("submit", "hour-3"),
            call("write_files", "hour-1"),
            FINISH,
        ],
        4,
        OrderedWorld,
    ),
    "ordered follow-ups": Scenario(
        [call("submit", "hour-1"), call("finish", coverage=0.95)],
        [
            *(
                call("submit", "hour-1", **settings, **timing)
                for settings in ({}, {"l2": 1.0})
                for timing in BOTH_TIMINGS
            ),
            call("return_data"),
            call("finish_last"),
            FINISH,
        ],
        4,
        OrderedWorld,
    ),
    "ordered decisions": Scenario(
        TWO_HOURS,
        [
            *(call("republish", index, **timing) for index in (0, 1) for timing in BOTH_TIMINGS),
            *(
                call("submit", f"hour-{hour}", allows_older=True, **timing)
                for hour in (1, 2)
                for timing in BOTH_TIMINGS
            ),
            call("reset_watermark"),
            FINISH,
        ],
        4,
        OrderedWorld,
    ),
    "ordered confirmations": Scenario(
        [*TWO_HOURS, call("submit", "hour-2", l2=1.0), FINISH],
        [
            *(call("republish", index, is_delayed=True) for index in (0, 1)),
            *(call("submit", "hour-2", l2=1.0, **options) for options in ({"has_revision": False}, {})),
            call("submit", "hour-2", l2=1.0, allows_older=True),
            *(call("submit", f"hour-{hour}", allows_older=True, is_delayed=True) for hour in (1, 2)),
            FINISH,
        ],
        4,
        OrderedWorld,
    ),
    "ordered snapshots": Scenario(
        [*FIRST_HOUR, call("write_files", "hour-3"), call("set_schedule", True)],
        [
            *(call("submit", f"hour-{hour}", **timing) for hour in (2, 3) for timing in BOTH_TIMINGS),
            call("set_pause", True, is_delayed=True),
            call("cancel", is_delayed=True),
            call("set_suspension", True, is_delayed=True),
            FINISH,
        ],
        4,
        OrderedWorld,
    ),
    "ordered deletions": Scenario(
        [],
        [
            *(call("submit", "hour-1", **timing) for timing in BOTH_TIMINGS),
            *(call("delete_model", **options) for options in ALL_DELIVERIES),
            call("republish", 0, is_delayed=True),
            FINISH,
        ],
        5,
        OrderedWorld,
    ),
    "ordered pauses": Scenario(
        [call("set_schedule", True)],
        [
            *(call("set_pause", value, **options) for value in (True, False) for options in ALL_DELIVERIES),
            *(call("set_schedule", False, **options) for options in ALL_DELIVERIES),
        ],
        4,
        OrderedWorld,
    ),
    "ordered cancellations": Scenario(
        [*FIRST_HOUR, call("set_schedule", True), call("run_schedule"), call("set_pause", True)],
        [
            *(call("cancel_scheduled", **options) for options in ALL_DELIVERIES),
            *(call("submit", "hour-2", **timing) for timing in BOTH_TIMINGS),
            call("set_pause", False),
            call("run_schedule"),
            FINISH,
        ],
        4,
        OrderedWorld,
    ),
    "ordered suspensions": Scenario(
        [],
        [call("set_suspension", value, **options) for value in (True, False) for options in ALL_DELIVERIES],
        4,
        OrderedWorld,
    ),
}


def search_scenario(name, extra_depth=0):
    """Return the number of sequences. A failover follows each step. Raise `InvariantError` with one that fails."""
    scenario = SCENARIOS[name]
    world = scenario.world_type()
    for action in scenario.prefix:
        assert action(world)

    def count_sequences(world, sequence, depth):
        sequence_count = 0
        for action in (*scenario.actions, *(call("deliver", index) for index in range(len(world.network)))):
            successor = world.copy()
            try:
                is_applied = action(successor)
                if successor.state is not world.state:
                    successor.check_queue()
                    successor.copy().fail_over()
            except InvariantError as error:
                raise InvariantError(error.args[0], [*sequence, action]) from error
            is_delivery = action not in scenario.actions
            has_effect = successor.state is not world.state if is_delivery else is_applied
            sequence_count += 1
            if depth > 1 and (has_effect or successor.network is not world.network):
                sequence_count += count_sequences(successor, [*sequence, action], depth - 1)
        return sequence_count

    return count_sequences(world, [], scenario.depth + extra_depth)


if __name__ == "__main__":
    with ProcessPoolExecutor() as executor:
        counts = executor.map(search_scenario, SCENARIOS, [int(sys.argv[1])] * len(SCENARIOS))
        for name, count in zip(SCENARIOS, counts, strict=True):
            print(f"{name}: {count} sequences")
