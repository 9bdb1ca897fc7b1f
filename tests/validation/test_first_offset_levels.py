"""The offset's first accepted levels. Labels can confirm their scale, but only other snapshots their mean."""

import pytest
from msgspec.structs import replace

from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.offset_hours import FAULTS, build_hour
from tests.validation.trainer import Trainer


@FAULTS
@pytest.mark.parametrize("window", [1, 3])
def test_an_offset_with_other_units_is_rejected_in_the_second_retrain(request, transform, window):
    if window == 1 and not request.node.callspec.id.endswith(("times 10", "times 3", "probabilities")):
        request.applymarker(expect_known_issue("the labels do not show which of two hours has the wrong offset"))
    trainer, hours = Trainer(window=window, offset="offset"), [build_hour(number) for number in range(3)]
    assert trainer.run_retrain(hours).violations == []
    violations = "; ".join(trainer.run_retrain([*hours, build_hour(3, transform)]).violations)
    check_expectation("offset column 'offset' has other units" in violations, violations)


@pytest.mark.parametrize("shift", [4, -4])
@expect_known_issue("the unchecked level of hour-1 stays in the accepted range")
def test_a_shift_of_the_first_hour_after_an_upgrade_is_rejected_when_it_recurs(shift):
    trainer = Trainer(window=1, offset="offset")
    result = trainer.run_retrain([build_hour(0)])
    traffic = [replace(item, offset=None) for item in result.review.baseline.traffic]
    result.review = replace(result.review, baseline=replace(result.review.baseline, traffic=traffic))
    trainer.publish_result(result)
    trainer.run_retrain([build_hour(1, lambda offsets: offsets + shift)])
    assert [trainer.run_retrain([build_hour(number)]).violations for number in (2, 3)] == [[], []]
    violations = "; ".join(trainer.run_retrain([build_hour(4, lambda offsets: offsets + shift)]).violations)
    check_expectation("has other units" in violations, violations)
