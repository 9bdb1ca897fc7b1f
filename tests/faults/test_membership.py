"""Evictions and changes of the replica set under load. The long run has a further scenario."""

import pytest

from tests.faults.harness.membership import (
    SCENARIO_OPTIONS,
    grow_and_remove_lost_site,
    grow_and_replace_replica,
    grow_with_outdated_configuration,
    replace_every_replica,
)
from tests.faults.harness.trial import run_passing_trial


def test_growth_to_five_and_removal_of_a_lost_site_violate_no_promise(tmp_path):
    run_passing_trial(tmp_path, grow_and_remove_lost_site, **SCENARIO_OPTIONS[grow_and_remove_lost_site])


@pytest.mark.parametrize(
    "scenario", [replace_every_replica, grow_with_outdated_configuration, grow_and_replace_replica]
)
def test_change_of_the_replica_set_keeps_every_version(tmp_path, scenario):
    run_passing_trial(tmp_path, scenario, **SCENARIO_OPTIONS[scenario])
