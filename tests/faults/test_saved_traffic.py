"""A failed trial leaves what its checker saw."""

import pickle

import pytest

from tests.faults.harness.history import TRAFFIC_FILE_NAME
from tests.faults.harness.trial import run_passing_trial, run_trial
from tests.faults.harness.waiting import LivenessError


def test_traffic_is_saved_when_a_scenario_raises(tmp_path):
    histories = []

    async def fail_after_one_retrain(trial):
        trial.start_retrains()
        await trial.wait_for_retrains()
        histories.append(trial.history)
        raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        run_trial(tmp_path, fail_after_one_retrain)
    history, _ = pickle.loads((tmp_path / TRAFFIC_FILE_NAME).read_bytes())
    assert history.operations and history.submissions and history.replies
    assert (history.operations, history.replies) == (histories[0].operations, histories[0].replies)
    assert history.submissions.keys() == histories[0].submissions.keys()


@pytest.mark.parametrize("violation", ["liveness", "response"])
def test_traffic_is_saved_when_a_property_is_violated(tmp_path, violation):
    """The scenario reports one violation, and the checker the other."""

    async def violate_property(trial):
        await trial.clients.run_retrain()
        if violation == "liveness":
            raise LivenessError("injected")
        trial.history.unexpected_responses.append("injected")

    with pytest.raises(AssertionError, match=rf"(?s){violation} \(1\): injected.*{TRAFFIC_FILE_NAME}"):
        run_passing_trial(tmp_path, violate_property)
    history, final_models = pickle.loads((tmp_path / TRAFFIC_FILE_NAME).read_bytes())
    assert history.operations and history.submissions and history.replies
    assert bool(final_models) == (violation == "response")
