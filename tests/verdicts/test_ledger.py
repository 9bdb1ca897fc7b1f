import numpy as np

from detnewton.nodes.coordinator.records import ControlState, ModelRecord, decode_stored, encode_stored
from detnewton.nodes.coordinator.verdicts import add_verdicts
from detnewton.verdicts.ledger import MAX_VERDICT_COUNT, Verdict


def test_the_verdicts_of_100_models_stay_small_and_each_keeps_its_newest():
    control = ControlState(models={f"model-{index}": ModelRecord() for index in range(100)})
    generator = np.random.default_rng(0)
    for name in control.models:
        verdicts = {f"hour-{n}": Verdict(generator.bytes(8).hex(), generator.bytes(1000).hex()) for n in range(100)}
        add_verdicts(control, name, verdicts)
    stored = encode_stored(control)
    ledgers = [model.verdicts for model in decode_stored(stored, ControlState).models.values()]
    assert len(stored) < 300_000
    assert sum(map(len, ledgers)) == MAX_VERDICT_COUNT
    assert all("hour-99" in ledger for ledger in ledgers)
