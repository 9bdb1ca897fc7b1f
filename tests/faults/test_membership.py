"""Evictions and changes of the replica set under load. The long run has a further scenario."""

from tests.faults.harness.membership import SCENARIO_OPTIONS, grow_and_remove_lost_site
from tests.faults.harness.trial import run_passing_trial


def test_growth_to_five_and_removal_of_a_lost_site_violate_no_promise(tmp_path):
    run_passing_trial(tmp_path, grow_and_remove_lost_site, **SCENARIO_OPTIONS[grow_and_remove_lost_site])
