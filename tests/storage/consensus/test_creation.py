"""The rule for creating a store, in the model. Longer sequences take minutes: see `creation_model`."""

import pytest
from msgspec.structs import replace

from detnewton.storage.consensus.recovery import creation, planning
from tests.storage.consensus import creation_model
from tests.storage.consensus.creation_model import SCENARIOS, search_scenario


def find_violation(label, fault_count, **options):
    result = search_scenario(SCENARIOS[label]._replace(max_fault_count=fault_count), **options)
    assert result.has_commit
    return result.violation


@pytest.mark.parametrize(
    ("label", "fault_count"),
    [("new", 2), ("shrinking", 1), ("replacing", 3), ("restored", 2), ("restored and shrinking", 2)],
)
def test_no_sequence_of_faults_and_commands_creates_a_second_history(label, fault_count):
    assert find_violation(label, fault_count) == []


@pytest.mark.parametrize(
    ("label", "fault_count", "precaution"),
    [
        ("new", 1, "binds_processes"),
        ("new", 1, "remembers_history"),
        ("restored and shrinking", 2, "stores_restored_set"),
        ("restored", 2, "checks_restored_files"),
    ],
)
def test_model_finds_a_second_history_without_a_precaution(label, fault_count, precaution):
    assert find_violation(label, fault_count, **{precaution: False})[-1] == "store 1 commits after store 0"


def test_model_finds_the_history_that_empty_disks_create_without_a_command(monkeypatch):
    monkeypatch.setattr(planning, "find_creation_problem", creation.find_bootstrap_problem)
    assert find_violation("new", 0)[-1] == "store 0 commits without a command"


def test_model_finds_the_history_that_an_inspection_of_a_majority_overlooks(monkeypatch):
    def find_problem(_names, reports):
        return creation.find_bootstrap_problem(
            list(reports), {name: replace(item, membership=None) for name, item in reports.items()}
        )

    monkeypatch.setattr(creation_model, "find_bootstrap_problem", find_problem)
    assert "finds no history on" in find_violation("new", 1)[-1]


def test_model_finds_a_second_history_if_one_restored_disk_suffices(monkeypatch):
    monkeypatch.setattr(creation, "compute_majority", lambda _count: 1)
    assert find_violation("restored", 2)[-1] == "store 1 commits after store 0"
