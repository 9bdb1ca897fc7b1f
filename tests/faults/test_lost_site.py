from tests.faults.harness.lost_site import SCENARIO_OPTIONS, suspend_lost_site
from tests.faults.harness.trial import run_passing_trial


def test_suspension_of_a_lost_site_violates_no_promise(tmp_path):
    run_passing_trial(tmp_path, suspend_lost_site, **SCENARIO_OPTIONS[suspend_lost_site])
