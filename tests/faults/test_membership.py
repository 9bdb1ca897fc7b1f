"""Evictions and changes of the replica set under load."""

import pytest

from tests.faults.harness.membership import (
    SCENARIO_OPTIONS,
    grow_and_remove_lost_site,
    grow_and_replace_replica,
    grow_with_outdated_configuration,
    readmit_and_remove_leader,
    replace_every_replica,
)
from tests.faults.harness.trial import run_passing_trial


def test_growth_to_five_and_removal_of_a_lost_site_violate_no_promise(tmp_path):
    run_passing_trial(tmp_path, grow_and_remove_lost_site, **SCENARIO_OPTIONS[grow_and_remove_lost_site])


def test_readmission_and_removal_of_the_leader_violate_no_promise(tmp_path):
    run_passing_trial(tmp_path, readmit_and_remove_leader, **SCENARIO_OPTIONS[readmit_and_remove_leader])


@pytest.mark.parametrize(
    "scenario", [replace_every_replica, grow_with_outdated_configuration, grow_and_replace_replica]
)
def test_change_of_the_replica_set_keeps_every_version(tmp_path, scenario):
    run_passing_trial(tmp_path, scenario, **SCENARIO_OPTIONS[scenario])
