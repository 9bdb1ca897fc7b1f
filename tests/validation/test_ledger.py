from detnewton.control import draft
from detnewton.control.documents import StateDecoder, encode_changes
from detnewton.control.state import ClusterState
from detnewton.validation.ledger import ValidationResult
from tests.control.world import CONFIG


def test_each_of_100_models_stores_only_its_newest_verdicts(monkeypatch):
    monkeypatch.setattr(draft, "MAX_SNAPSHOT_COUNT", 3)
    state_draft = draft.StateDraft(ClusterState(), CONFIG, 0.0)
    names = ["default", *(f"model-{index}" for index in range(99))]
    for name in names:
        for hour in range(10):
            state_draft.update_snapshot(
                name, f"hour-{hour}", verdict=ValidationResult(f"key-{hour}", "clicks are missing")
            )
    stored = StateDecoder().decode_state(encode_changes(None, state_draft.state))
    for name in names:
        assert {record.verdict.key for record in stored.get_model(name).snapshots.values()} == {
            "key-7",
            "key-8",
            "key-9",
        }
