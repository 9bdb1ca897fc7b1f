"""What a retrain without the gate measures does not loosen the checks of later retrains."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.validation.offset_hours import build_hour, start_trainer
from tests.validation.trainer import Trainer


def build_shuffled_hour(number):
    hour = build_hour(number)
    np.random.default_rng(number).shuffle(hour.sites["site"]["label"])
    return hour


def build_shifted_hour(number):
    return build_hour(number, lambda offsets: offsets + 4)


@pytest.mark.parametrize(
    ("build_faulty_hour", "cause"), [(build_shuffled_hour, "normalized entropy"), (build_shifted_hour, "other units")]
)
def test_the_fault_of_an_ungated_hour_is_rejected_when_it_recurs(build_faulty_hour, cause):
    trainer, _ = start_trainer(window=1)
    for hour, gate in (build_faulty_hour(3), False), (build_hour(4), False), (build_hour(5), True):
        trainer.settings = replace(trainer.settings, gate=gate)
        assert trainer.run_retrain([hour]).violations == []
    assert cause in "; ".join(trainer.run_retrain([build_faulty_hour(6)]).violations)


def test_ungated_first_hours_with_a_wrong_offset_do_not_block_healthy_hours():
    trainer = Trainer(window=1, offset="offset", gate=False)
    for number in range(2):
        trainer.run_retrain([build_shifted_hour(number)])
    trainer.settings = replace(trainer.settings, gate=True)
    assert [trainer.run_retrain([build_hour(number)]).violations for number in (2, 3)] == [[], []]
