"""Random sequences of every write on a real leader, held against a reference model that knows no id and no revision.

A write is delivered at once, late, twice or never. The test takes the place of the workers and of the leader's loops.
"""

import pytest

from tests.nodes.coordinator.write_simulation import Simulation, run_simulation


@pytest.mark.parametrize("seed", range(6))
async def test_no_sequence_of_writes_undoes_a_later_change(deployment, monkeypatch, seed):
    counts = await run_simulation(Simulation, deployment, monkeypatch, seed)
    effects = {"submission", "publication", "revert", "resolution", "yield", "failover", "refusal of a delayed write"}
    assert effects <= counts.keys(), counts
