"""A retrain that yields every 18 s, while the only reader of 5% of its rows is silent. The clock is virtual."""

import math

import pytest

from detnewton.formats.settings import TimingSettings
from tests.training.simulation import Simulation
from tests.training.turns import HOUR, SILENT_SHARD, TURN_SECONDS, AlternatingTurns

TIMEOUT_SECONDS = 110
"""It expires 2 s into a turn, and a reader that recovers does so 4 s later."""


@pytest.mark.parametrize(("recovery_time", "missing_shards"), [(math.inf, [SILENT_SHARD]), (TIMEOUT_SECONDS + 4, [])])
def test_yield_does_not_reset_the_timeout_and_a_recovered_reader_counts(recovery_time, missing_shards):
    simulation = Simulation(timing=TimingSettings(straggler_timeout_seconds=TIMEOUT_SECONDS))
    result = simulation.run_retrain(HOUR, faults=AlternatingTurns(simulation, recovery_time), timeout=300)
    assert result.outcome is not None and result.model.missing_shards == missing_shards
    assert min(recovery_time, TIMEOUT_SECONDS) <= result.seconds <= TIMEOUT_SECONDS + 2 * TURN_SECONDS
