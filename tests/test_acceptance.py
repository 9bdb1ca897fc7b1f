"""A short run of the black-box check, and proof that each of its rules reports an altered record."""

import copy
import json
import re
from dataclasses import replace
from pathlib import Path

import pytest

from acceptance.client import FINAL_STATES
from acceptance.record import FINAL_CLIENT, Exchange, Expectation, Fault, Record, ScheduleWindow
from acceptance.rules import RULES, check_record
from acceptance.scenarios import SCENARIOS
from acceptance.session import Session

ACCEPTANCE_DIRECTORY = Path(__file__).parents[1] / "acceptance"


def select_answers(record, path_pattern, **fields):
    return [
        exchange
        for exchange in record.exchanges
        if exchange.status == 200
        and re.fullmatch(path_pattern, exchange.path)
        and all(exchange.answer.get(key) == value for key, value in fields.items())
    ]


def alter_exchanges(record, exchanges, **changes):
    assert exchanges
    altered = {id(exchange): replace(exchange, **changes) for exchange in exchanges}
    record.exchanges = [altered.get(id(exchange), exchange) for exchange in record.exchanges]


def alter_answers(record, exchanges, compute_changes):
    assert exchanges
    for exchange in exchanges:
        alter_exchanges(record, [exchange], text=json.dumps(exchange.answer | compute_changes(exchange.answer)))


def alter_rounds(record, version, compute_changes):
    alter_answers(record, select_answers(record, f"/v1/rounds/{version}"), compute_changes)


def alter_models(record, version, compute_changes):
    alter_answers(record, select_answers(record, r"/v1/models/\w+", version=version), compute_changes)


def alter_entry(record, version, /, **changes):
    def compute_changes(page):
        return {"versions": [entry | changes if entry["version"] == version else entry for entry in page["versions"]]}

    alter_answers(record, select_answers(record, "/v1/models"), compute_changes)


def repeat_partial_model(record, partial_version, version):
    coverage = select_answers(record, f"/v1/models/{partial_version}")[0].answer["coverage"]
    alter_models(record, version, lambda _: {"coverage": coverage})
    record.faults.clear()


def hide_attempts(record, retrain_id):
    """Every status of the retrain reports attempt 1."""

    def alter_page(page):
        return {"retrains": [item | {"attempt": 1} if item["id"] == retrain_id else item for item in page["retrains"]]}

    alter_answers(record, select_answers(record, r"/v1/retrains/\w+", id=retrain_id), lambda _: {"attempt": 1})
    alter_answers(record, [item for item in select_answers(record, "/v1/retrains") if item.method == "GET"], alter_page)


def restart_expired_retrain(record, last_status, version):
    """`version` repeats round 1 of a retrain that has one attempt, and that expires after `last_status`."""
    end = max(exchange.end for exchange in record.exchanges)
    text = json.dumps(last_status.answer | {"settings": None})
    record.exchanges = [*record.exchanges, replace(last_status, start=end, end=end + 1, text=text)]
    alter_rounds(record, version, lambda _: {"round_number": 1})
    alter_models(record, version, lambda _: {"round_count": 1})


def get_final_version(record, snapshot):
    """Return the version of the snapshot's first finished attempt, not that of a follow-up."""
    statuses = select_answers(record, r"/v1/retrains/\w+", snapshot=snapshot)
    return next(status.answer["version"] for status in statuses if status.answer["state"] in FINAL_STATES)


def scale_coefficients(factor):
    return lambda model: {"coefficients": [factor * value for value in model["coefficients"]]}


def generate_altered_records(original):
    """Yield `(rule, record)` pairs. Each record has one alteration, which `rule` must report."""
    first, repeated, partial, with_errors, rejected = (get_final_version(original, f"hour-{hour}") for hour in range(5))
    last_published = select_answers(original, "/v1/models/published")[-1]
    last_status = select_answers(original, r"/v1/retrains/\w+", snapshot="hour-0")[-1]
    final_read = next(read for read in select_answers(original, "/v1/models/2") if read.client == FINAL_CLIENT)
    first_model = select_answers(original, f"/v1/models/{first}")[0]
    weighted_round = next(read for read in select_answers(original, r"/v1/rounds/\d+") if read.answer["weights"])
    second_submission = select_answers(original, "/v1/retrains")[2]
    partial_statuses = select_answers(original, r"/v1/retrains/\w+", version=partial)
    follow_up_id = partial_statuses[0].answer["id"]
    follow_ups = select_answers(original, r"/v1/retrains/\w+", follow_up_id=follow_up_id, state="published")
    all_shards = original.snapshots["hour-0"].shard_names
    outage = [Fault("kill", "replica", name, name, last_published.start - 1) for name in original.replicas[1:]]
    [window] = original.schedule_windows
    window_without_retrain = replace(window, start=0, due_times={"unsubmitted": 1})
    alterations = [
        ("versions_immutable", lambda r: alter_answers(r, [final_read], scale_coefficients(1 + 1e-15))),
        ("versions_durable", lambda r: alter_exchanges(r, [final_read], status=404)),
        ("versions_consecutive", lambda r: alter_entry(r, 2, version=3)),
        ("reads_monotonic", lambda r: alter_exchanges(r, [last_published], text=first_model.text, query={})),
        ("reads_monotonic", lambda r: alter_exchanges(r, [last_published], status=204, query={"after": first})),
        ("majority_required", lambda r: r.faults.extend(outage)),
        ("documented_statuses", lambda r: alter_exchanges(r, [last_published], status=500)),
        ("shards_counted_once", lambda r: alter_rounds(r, 2, lambda _: {"shards": [*all_shards, all_shards[0]]})),
        ("rounds_in_sequence", lambda r: alter_rounds(r, 2, lambda _: {"round_number": 1})),
        ("rounds_in_sequence", lambda r: alter_rounds(r, 2, lambda summary: {"epoch": summary["epoch"] - 1})),
        ("rounds_in_sequence", lambda r: alter_rounds(r, 2, lambda _: {"kind": "renewal"})),
        ("versions_consecutive", lambda r: alter_rounds(r, 2, lambda _: {"kind": "renewal"})),
        ("absent_shards_not_counted", lambda r: alter_rounds(r, partial, lambda _: {"shards": all_shards})),
        ("coverage_sufficient", lambda r: alter_rounds(r, with_errors, lambda _: {"shards": all_shards[:2]})),
        ("coverage_sufficient", lambda r: alter_models(r, partial, lambda _: {"coverage": 1.0})),
        (
            "weights_bounded",
            lambda r: alter_rounds(
                r, weighted_round.answer["version"], lambda s: {"weights": s["weights"] | {"effective_share": 0.25}}
            ),
        ),
        ("steps_reproducible", lambda r: alter_models(r, repeated - 1, scale_coefficients(1 + 3e-9))),
        ("models_optimal", lambda r: alter_models(r, with_errors, scale_coefficients(1 + 1e-5))),
        ("models_optimal", lambda r: alter_models(r, partial, lambda _: {"missing_shards": []})),
        ("final_loss_exact", lambda r: alter_rounds(r, first, lambda summary: {"loss": summary["loss"] + 1e-7})),
        ("standard_errors_match", lambda r: alter_models(r, with_errors, lambda _: {"standard_errors": None})),
        ("missing_shards_justified", lambda r: r.faults.clear()),
        ("publications_authorized", lambda r: alter_entry(r, rejected, is_published=True)),
        ("publications_authorized", lambda r: alter_models(r, rejected + 1, scale_coefficients(2))),
        ("published_once", lambda r: alter_entry(r, first - 1, is_published=True)),
        ("outcomes_final", lambda r: alter_answers(r, [last_status], lambda _: {"state": "pending"})),
        ("outcomes_final", lambda r: alter_exchanges(r, [last_status], status=404)),
        ("submissions_idempotent", lambda r: alter_answers(r, [second_submission], lambda _: {"id": "other"})),
        ("published_once", lambda r: alter_models(r, partial, lambda _: {"missing_shards": []})),
        ("published_once", lambda r: alter_models(r, follow_ups[0].answer["version"], lambda _: {"coverage": 0.9})),
        ("published_once", lambda r: alter_answers(r, partial_statuses, lambda _: {"attempt": 99})),
        ("published_once", lambda r: repeat_partial_model(r, partial, follow_ups[0].answer["version"])),
        ("published_once", lambda r: hide_attempts(r, follow_up_id)),
        ("rounds_in_sequence", lambda r: hide_attempts(r, follow_up_id)),
        ("rounds_in_sequence", lambda r: restart_expired_retrain(r, last_status, first)),
        ("outcomes_final", lambda r: alter_models(r, partial, lambda _: {"missing_shards": []})),
        ("schedule_fires_once", lambda r: r.schedule_windows.append(replace(window, is_enabled=False))),
        ("schedule_fires_once", lambda r: r.schedule_windows.append(window_without_retrain)),
    ]
    for rule, alter_record in alterations:
        record = copy.copy(original)
        record.faults, record.schedule_windows = list(original.faults), list(original.schedule_windows)
        alter_record(record)
        yield rule, record


def test_short_run_passes_and_every_rule_reports_its_alteration(tmp_path):
    original = Record("short", seed=1)
    SCENARIOS["short"](Session(original, tmp_path, cycle_count=1))
    original.save(tmp_path / "record.json.gz")
    record = Record.load(tmp_path / "record.json.gz")

    report = check_record(record)

    assert report.violations == {}
    assert set(RULES) <= set(report.comparison_counts)
    reporting_rules = set()
    for rule, altered_record in generate_altered_records(record):
        assert rule in check_record(altered_record, [rule]).violations
        reporting_rules.add(rule)
    assert reporting_rules == set(RULES)


def test_skipped_due_time_is_a_violation_on_an_overloaded_host(monkeypatch):
    monkeypatch.setattr("os.getloadavg", lambda: (10_000, 10_000, 10_000))
    stalled_read = Exchange("reader", "replica-0", "GET", "/v1/status", {}, None, 9, 15, 200, "{}")
    window = ScheduleWindow(True, 4, start=0, end=20, due_times={"skipped": 10})
    record = Record("schedule", seed=1, exchanges=[stalled_read], schedule_windows=[window])
    assert "skipped fired 0 times" in check_record(record, ["schedule_fires_once"]).violations["schedule_fires_once"][0]


@pytest.mark.parametrize(
    ("status", "text", "is_violation"),
    [
        (200, '{"state": "failed", "reason": "cancelled"}', False),
        (503, '{"state": "failed", "reason": "cancelled"}', True),
        (200, '{"state": "published", "reason": "cancelled"}', True),
        (200, '{"state": "failed", "reason": "superseded"}', True),
        (None, "TimeoutError()", True),
    ],
)
def test_expectation_compares_status_fields_and_substrings(status, text, is_violation):
    expectation = Expectation("queue_rules", 200, {"state": "failed"}, ["cancelled"])
    exchange = Exchange("operator", "", "GET", "/v1/retrains/1", {}, None, 0, 1, status, text, expectation)

    assert ("queue_rules" in check_record(Record("test", 0, exchanges=[exchange])).violations) == is_violation


def test_check_imports_nothing_of_the_product_and_documents_every_rule():
    source = "".join(path.read_text() for path in ACCEPTANCE_DIRECTORY.rglob("*.py"))
    readme = (ACCEPTANCE_DIRECTORY / "README.md").read_text()

    assert not re.findall(r"^\s*(?:from|import) (?:detnewton|tests|benchmarks)\b", source, re.MULTILINE)
    rules = {*RULES, *re.findall(r'expect(?:_model)?\(\s*"(\w+)"', source)}
    assert [rule for rule in sorted(rules) if f"`{rule}`" not in readme] == []
