"""The long run has further scenarios."""

import pytest

from tests.faults.harness.interrupted_changes import SCENARIO_OPTIONS, crash_during_growth, restart_all_during_removals
from tests.faults.harness.trial import run_passing_trial


@pytest.mark.parametrize("scenario", [crash_during_growth, restart_all_during_removals])
def test_fault_during_a_change_of_the_replica_set_violates_no_promise(tmp_path, scenario):
    run_passing_trial(tmp_path, scenario, **SCENARIO_OPTIONS[scenario])
