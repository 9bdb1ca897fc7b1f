"""What an override or a revert does to the stored verdicts, and to those of a running retrain."""

import pytest

from detnewton.control.commands import SkipSnapshots
from detnewton.formats.reports import FailedCheck, GateMeasure, RetrainState
from detnewton.validation.ledger import ValidationResult
from tests.control.world import World


def skip_snapshots(world, retrain_id, verdicts, is_permanent, failed_check=None):
    attempt = world.get_attempt(retrain_id)
    world.apply(SkipSnapshots(retrain_id, attempt.number, verdicts, is_permanent, failed_check, attempt.files))


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_a_revert_keeps_the_verdict_on_other_files_of_its_snapshot(is_rewritten):
    world = World()
    assert world.submit("hour-1") and world.finish()
    if is_rewritten:
        world.write_files("hour-1")
    verdict = ValidationResult(world.list_files("hour-1").snapshot_key, "clicks are missing")
    skip_snapshots(world, world.submit("hour-2"), {"hour-1": verdict}, is_permanent=True)
    assert world.finish() and world.republish(0)
    assert world.state.get_model("default").snapshots["hour-1"].verdict == (verdict if is_rewritten else None)


@pytest.mark.parametrize("is_overridden", [False, True])
def test_a_retrain_that_an_override_restarts_is_judged_anew(is_overridden):
    world = World()
    assert world.submit("hour-1") and world.finish(RetrainState.REJECTED)
    check = FailedCheck(measure=GateMeasure.COLUMN_SCALE, value=1000.0, baseline=1.0, message="other units")
    retrain_id, verdicts = world.submit("hour-2"), {"hour-0": ValidationResult("key", check.message)}
    skip_snapshots(world, retrain_id, verdicts, is_permanent=False, failed_check=check)
    if is_overridden:
        assert world.republish(0)
    attempt = world.get_attempt(retrain_id)
    assert (attempt.verdicts, attempt.failed_check) == (({}, None) if is_overridden else (verdicts, check))
