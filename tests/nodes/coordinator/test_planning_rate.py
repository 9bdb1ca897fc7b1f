"""The runners of many delayed retrains leave the leader's event loop to its requests."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from detnewton.control.planning import MAX_RUNNING_COUNT
from detnewton.formats.reports import RetrainState
from detnewton.nodes.coordinator.retrains import runner


@pytest.mark.parametrize(("running_count", "max_interval_seconds"), [(1, 0.25), (8, 0.25), (MAX_RUNNING_COUNT, 5)])
def test_total_rate_of_plans_does_not_grow_with_the_retrains(monkeypatch, running_count, max_interval_seconds):
    clock, plan_commands = Mock(), Mock(return_value=[])
    monkeypatch.setattr(runner, "time", clock)
    monkeypatch.setattr(runner, "plan_commands", plan_commands)
    term = Mock(silence_histories={}, state=SimpleNamespace(list_running=lambda: [None] * running_count))
    driver = Mock(progress=SimpleNamespace(state=RetrainState.DELAYED, reason="no worker"))
    retrain_runner = runner.RetrainRunner(term, Mock(target=("default", True)), driver, Mock(), Mock())
    retrain_runner._admission_request.is_admitted.set()
    duration_seconds = 60
    for tick in range(8 * duration_seconds):
        clock.monotonic.return_value = tick / 8
        assert retrain_runner._observe_change() is None
    assert duration_seconds / max_interval_seconds <= plan_commands.call_count
    assert plan_commands.call_count * running_count <= 40 * duration_seconds
