"""A schedule preloads the next snapshot once it is complete."""

import pytest

from testing.known_issues import check_expectation, expect_known_issue
from testing.shards import build_columns, write_columns
from testing.tables import append_hours
from tests.control.schedule_world import compute_unix_time
from tests.nodes.coordinator.simulated_leader import Case, SimulatedLeader


class PreloadingLeader(SimulatedLeader):
    async def execute_command(self, command):
        self.apply(command)


@pytest.mark.parametrize(
    "root", ["directory", pytest.param("delta", marks=expect_known_issue("a worker preloads only files that it lists"))]
)
async def test_next_hour_is_preloaded_before_it_is_due(tmp_path, root):
    if root == "delta":
        append_hours(tmp_path, [11])
    else:
        write_columns(tmp_path / "hour=11/part.parquet", build_columns(row_count=10))
    (tmp_path / "hour=11/_SUCCESS").touch()
    leader = PreloadingLeader(Case(root, "marker", "_SUCCESS", "hour=%H", True), {"root": str(tmp_path)})
    leader.now = compute_unix_time(11) - 60

    await leader.runner.run_step(leader.config.schedule, leader.now)

    assert not leader.problems
    check_expectation(leader.state.preloaded_snapshot == "hour=11", leader.state.preloaded_snapshot)
