"""The assignment tells workers whether to reserve memory for the matrices of local Newton steps."""

import pytest

from detnewton.formats.settings import Curvature
from detnewton.training.retrain.messages import Assignment
from tests.training.bad_files import create_workers, generate_files
from tests.training.simulation import Simulation


@pytest.mark.parametrize(
    ("settings", "has_local_steps"),
    [
        ({}, True),
        ({"curvature": Curvature.LBFGS}, False),
        ({"curvature": Curvature.POOLED}, False),
        ({"l1": 1e-3}, False),
    ],
)
def test_assignment_states_whether_the_method_takes_local_steps(monkeypatch, settings, has_local_steps):
    def record_assignment(**fields):
        values.add((assignment := Assignment(**fields)).has_local_steps)
        return assignment

    values = set()
    monkeypatch.setattr("detnewton.training.retrain.machine.Assignment", record_assignment)
    Simulation().run_retrain(generate_files(4), workers=create_workers(2), **settings)
    assert values == {has_local_steps}
