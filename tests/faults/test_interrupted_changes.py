import pytest

from tests.faults.harness.interrupted_changes import SCENARIO_OPTIONS
from tests.faults.harness.trial import run_passing_trial


@pytest.mark.parametrize("scenario", SCENARIO_OPTIONS)
def test_fault_during_a_change_of_the_replica_set_violates_no_promise(tmp_path, scenario):
    run_passing_trial(tmp_path, scenario, **SCENARIO_OPTIONS[scenario])
