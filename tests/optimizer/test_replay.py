"""P5 in the optimizer: arrival order cannot matter, and an altered record does not replay."""

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.datasets.synthetic.spec import Layout
from detnewton.errors import AuditError
from detnewton.formats.codec import encode_value
from detnewton.optimizer.replay import verify_step
from detnewton.optimizer.update import apply_round
from tests.optimizer.datasets import generate_hour
from tests.optimizer.documented_replay import assert_documented_replay
from tests.optimizer.driver import Driver


@pytest.fixture(scope="module")
def rounds():
    driver = Driver()
    driver.run_retrain(generate_hour(layout=Layout.REGIONAL, rows_per_shard=20_000))
    shards = generate_hour(1, layout=Layout.REGIONAL, rows_per_shard=20_000)
    return driver.run_retrain(shards, find_absent=lambda number: [number]).rounds


def test_arrival_order_changes_no_bit(rounds):
    for entry in rounds:
        inputs = replace(entry.inputs, responses=entry.inputs.responses[::-1])
        assert encode_value(apply_round(entry.state, entry.reference, inputs)) == encode_value(entry.update)


def test_a_round_with_an_absent_split_reports_no_objective(rounds):
    assert [entry.update.loss is None for entry in rounds] == [True] * (len(rounds) - 1) + [False]
    assert_documented_replay(rounds)


def alter_contribution(inputs, field, index):
    response = inputs.responses[3]
    values = getattr(response.contribution, field).copy()
    values[index] += 1e-3 * (1 + abs(values[index]))
    altered = replace(response, contribution=replace(response.contribution, **{field: values}))
    return replace(inputs, responses=[*inputs.responses[:3], altered, *inputs.responses[4:]])


ALTERATIONS = {
    "gradient": lambda inputs, step: (alter_contribution(inputs, "terms", 5), step),
    "local step": lambda inputs, step: (alter_contribution(inputs, "steps", 0), step),
    "log-determinant": lambda inputs, step: (alter_contribution(inputs, "steps", -1), step),
    "step": lambda inputs, step: (inputs, replace(step, step=step.step * (1 + 1e-8))),
    "length": lambda inputs, step: (inputs, replace(step, decision=replace(step.decision, length=0.99))),
    "origin": lambda inputs, step: (inputs, replace(step, decision=replace(step.decision, origin_round=9))),
}


@pytest.mark.parametrize("alteration", ALTERATIONS)
def test_an_altered_record_fails(rounds, alteration):
    entry, update = rounds[1], rounds[1].update
    assert np.any(update.step.step) and update.step.decision.exponents
    inputs, step = ALTERATIONS[alteration](entry.inputs, update.step)
    with pytest.raises(AuditError, match="P5"):
        verify_step(entry.state, entry.reference, inputs, step, update.coefficients, update.intercept, update.reference)
