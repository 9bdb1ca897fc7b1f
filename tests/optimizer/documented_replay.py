"""Replays rounds with the fault checker's independent implementation."""

from types import SimpleNamespace

from detnewton.formats.codec import encode_value
from detnewton.optimizer.request import build_task
from tests.faults.harness.decoding import decode_plain
from tests.faults.harness.recomputation import compute_errors


def assert_documented_replay(rounds):
    """Recompute each round as docs/method.md states it, without the product's code."""
    for entry in rounds:
        update, names = entry.update, entry.state.feature_names
        record = {
            "request": {"task": encode_value(build_task(entry.state))},
            "inputs": entry.inputs,
            "step": update.step,
            "summary": {"round_number": entry.state.round_count + 1},
            "model": {"feature_names": names, "coefficients": update.coefficients, "intercept": update.intercept},
        }
        stored = {
            "record": record,
            "parent": {"optimizer": entry.state},
            "result": {"optimizer": update.state},
            "parent_reference": entry.reference,
            "result_reference": update.reference,
        }
        errors = compute_errors(SimpleNamespace(**decode_plain(encode_value(stored))))
        assert max(errors.values()) <= 1e-9, errors
