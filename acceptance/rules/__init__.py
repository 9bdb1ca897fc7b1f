"""The rules. Each yields one `(holds, message)` pair for each comparison that it makes on a record."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from acceptance.record import Record
from acceptance.rules import models, retrains, rounds, versions
from acceptance.rules.history import Checks, History

RULES = {
    "versions_immutable": versions.check_immutability,
    "versions_durable": versions.check_durability,
    "versions_consecutive": versions.check_sequence,
    "reads_monotonic": versions.check_read_order,
    "majority_required": versions.check_majority,
    "documented_statuses": versions.check_statuses,
    "shards_counted_once": rounds.check_membership,
    "rounds_in_sequence": rounds.check_round_numbers,
    "absent_shards_not_counted": rounds.check_absent_shards,
    "coverage_sufficient": rounds.check_coverage,
    "weights_bounded": rounds.check_weights,
    "steps_reproducible": rounds.check_reproducibility,
    "models_optimal": models.check_optimality,
    "final_loss_exact": models.check_final_loss,
    "standard_errors_match": models.check_standard_errors,
    "missing_shards_justified": models.check_missing_shards,
    "publications_authorized": retrains.check_publications,
    "published_once": retrains.check_single_publication,
    "outcomes_final": retrains.check_outcomes,
    "submissions_idempotent": retrains.check_idempotency,
    "schedule_fires_once": retrains.check_schedule,
}


@dataclass
class Report:
    comparison_counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=dict)

    def add_checks(self, rule: str, checks: Checks) -> None:
        for holds, message in checks:
            self.comparison_counts[rule] += 1
            if not holds:
                self.violations.setdefault(rule, []).append(str(message))


def check_expectations(record: Record, report: Report) -> None:
    """Compare each exchange with the expectation that its scenario attached to it."""
    for exchange in record.exchanges:
        if expected := exchange.expectation:
            holds = (
                exchange.status == expected.status
                and all(exchange.answer.get(key) == value for key, value in expected.fields.items())
                and all(substring in exchange.text for substring in expected.substrings)
            )
            report.add_checks(expected.rule, iter([(holds, f"expected {expected}, got {exchange}")]))


def check_record(record: Record, rules: Iterable[str] = RULES) -> Report:
    report, history = Report(), History(record)
    for rule in rules:
        report.add_checks(rule, RULES[rule](history))
    check_expectations(record, report)
    return report
