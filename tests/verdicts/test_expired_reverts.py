"""A revert to a version whose checkpoint has expired withdraws exactly what later models added to the baseline."""

import pytest
from msgspec.structs import replace

from detnewton.nodes.coordinator.withdrawn_snapshots import find_later_traffic
from detnewton.verdicts.baseline import WithdrawnSnapshots, append_traffic, decode_baseline
from detnewton.verdicts.traffic import Retirement, Traffic
from tests.support.known_issues import check_expectation, expect_known_issue
from tests.verdicts.population import Population
from tests.verdicts.test_baseline_changes import override_hour
from tests.verdicts.test_judge import SITES, build_hour
from tests.verdicts.trainer import Trainer


class VersionedTrainer(Trainer):
    """Each retrain has one version."""

    def __init__(self, **settings):
        super().__init__(**settings)
        self.models = {}

    def run_retrain(self, hours):
        self.context = replace(self.context, first_version=self.context.first_version + 1)
        return super().run_retrain(hours)

    def publish_result(self, result):
        super().publish_result(result)
        self.models[result.review.first_version] = result.model
        self.context = replace(self.context, withdrawn_snapshots=None)

    def revert_model(self, version):
        self.model = self.models[version]
        indices = find_later_traffic(decode_baseline(self.checkpoint).traffic, version, self.model.snapshot)
        self.context = replace(self.context, withdrawn_snapshots=WithdrawnSnapshots(version, indices))


def start_trainer():
    trainer, hours = VersionedTrainer(window=3), [build_hour(number) for number in range(3)]
    assert trainer.run_retrain(hours).violations == []
    return trainer, hours


@pytest.mark.parametrize("version", [1, 2])
def test_only_a_revert_to_before_its_retirement_requires_a_site_again(version):
    trainer, hours = start_trainer()
    hours += [build_hour(number, sites=SITES[:3]) for number in (3, 4, 5)]
    override_hour(trainer, hours[:4], "site 'south' has no rows")
    assert trainer.run_retrain(hours[:5]).violations == []
    trainer.revert_model(version)
    violations = "; ".join(trainer.run_retrain(hours).violations)
    assert "site 'south' has no rows" in violations if version == 1 else not violations


@pytest.mark.parametrize("is_published_before_revert", [False, True])
def test_a_revert_does_not_require_a_site_that_has_left_the_configuration(is_published_before_revert):
    trainer, hours = VersionedTrainer(window=3), [build_hour(number) for number in range(3)]
    trainer.configured_sites = list(SITES)
    assert trainer.run_retrain(hours).violations == []
    hours += [build_hour(number, sites=SITES[:3]) for number in (3, 4, 5)]
    override_hour(trainer, hours[:4], "site 'south' has no rows")
    trainer.configured_sites = list(SITES[:3])
    if is_published_before_revert:
        assert trainer.run_retrain(hours[:5]).violations == []
    trainer.revert_model(1)
    assert trainer.run_retrain(hours).violations == []


@expect_known_issue("earlier releases store neither the retired sites nor the previous units")
@pytest.mark.parametrize("cause", ["site 'south' has no rows", "other units"])
def test_a_revert_undoes_an_override_of_an_earlier_release(cause):
    trainer, hours = start_trainer()
    hours += [build_rescaled_hour(n) if cause == "other units" else build_hour(n, sites=SITES[:3]) for n in (3, 4)]
    result = trainer.run_retrain(hours[:4])
    assert cause in "; ".join(result.violations)
    baseline = result.review.baseline
    traffic = [replace(item, version=0, retirements=[]) for item in baseline.traffic]
    result.review = replace(result.review, baseline=replace(baseline, traffic=traffic, widening=None))
    trainer.publish_result(result)
    trainer.revert_model(1)
    check_expectation(trainer.run_retrain(hours if cause == "other units" else hours[3:]).violations, "published")


@expect_known_issue("the baseline has no snapshot that the model in service has accepted")
def test_a_healthy_hour_is_published_after_a_revert_to_before_every_remembered_snapshot(monkeypatch):
    monkeypatch.setattr("detnewton.verdicts.baseline.RECENT_SNAPSHOT_COUNT", 1)
    monkeypatch.setattr("detnewton.verdicts.baseline._SAMPLED_SNAPSHOT_COUNT", 1)
    trainer = VersionedTrainer(window=1)
    for number in range(9):
        assert trainer.run_retrain([build_hour(number)]).violations == []
    trainer.revert_model(1)
    violations = trainer.run_retrain([build_hour(9)]).violations
    assert all("cannot be read" in message for message in violations)
    check_expectation(not violations, violations)


def build_rescaled_hour(number, factor=10):
    hour = build_hour(number)
    for columns in hour.sites.values():
        columns["relevance"] *= factor
    return hour


def test_a_revert_undoes_the_override_of_a_tenfold_change_of_units():
    trainer, hours = start_trainer()
    hours += [build_rescaled_hour(3), build_rescaled_hour(4), build_hour(5)]
    override_hour(trainer, hours[:4], "other units")
    trainer.revert_model(1)
    assert "other units" in "; ".join(trainer.run_retrain(hours[:5]).violations)
    result = trainer.run_retrain(hours)
    assert (result.violations, sorted(result.skipped)) == ([], ["hour-3", "hour-4"])


def test_the_baseline_is_lost_if_two_changes_of_units_are_reverted():
    trainer, hours = start_trainer()
    for number, factor in (3, 10), (4, 40):
        hours.append(build_rescaled_hour(number, factor))
        override_hour(trainer, hours, "other units")
    trainer.revert_model(1)
    assert "cannot be read" in "; ".join(trainer.run_retrain([*hours[:3], build_hour(5)]).violations)


def test_a_snapshot_that_a_withdrawn_model_has_judged_again_stays_accepted():
    trainer, hour = VersionedTrainer(window=1), build_hour(0)
    assert [trainer.run_retrain([hour]).violations for _ in range(2)] == [[], []]
    trainer.revert_model(1)
    assert trainer.run_retrain([build_hour(1)]).violations == []


@pytest.mark.parametrize(("has_passed", "expected_version"), [(True, 1), (False, 9)])
def test_a_snapshot_that_is_judged_again_keeps_its_retirements_and_only_a_passed_version(has_passed, expected_version):
    added = Traffic("hour-0", (0, 1), {}, {}, None, key="key", version=9)
    accepted = replace(added, version=1, retirements=[Retirement(5, {"south": 0.25}, {})])
    assert append_traffic([accepted], added, has_passed) == [replace(accepted, version=expected_version)]


@pytest.mark.parametrize("row_count", [2000, 50_000])
def test_a_revert_to_a_later_version_does_not_use_the_volume_of_the_earlier_one(row_count):
    """The checkpoint is that of a model of 2,000 rows, and the model in service has 50,000."""
    population, trainer = Population(10, 60, 0.1), VersionedTrainer()
    trainer.run_retrain([population.draw_hour(2000)])
    first_checkpoint = trainer.checkpoint
    assert trainer.run_retrain([population.draw_hour(50_000)]).violations == []
    trainer.checkpoint, trainer.context = first_checkpoint, replace(trainer.context, served_row_count=50_000)
    trainer.revert_model(2)
    assert not trainer.context.withdrawn_snapshots.indices
    result = trainer.run_retrain([population.draw_hour(row_count)])
    assert bool(result.violations) == (row_count == 2000)


@pytest.mark.parametrize(
    ("names", "versions", "served_snapshot", "expected"),
    [
        (["hour-23", "hour-0", "hour-1"], [1, 5, 9], "hour-0", {2}),
        (["hour-23", "hour-7", "hour-1"], [0, 5, 9], "hour-0", {2}),
        (["latest"] * 3, [1, 5, 9], "latest", {2}),
        (["latest"] * 3, [0, 0, 0], "latest", {1, 2}),
        (["bootstrap", "hour-1", "hour-2"], [0, 0, 0], "hour-1", {2}),
        (["bootstrap", "hour-1", "hour-8", "hour-2"], [0, 0, 0, 9], "hour-3", {2, 3}),
        (["hour-23", "hour-0", "hour-0"], [0, 0, 0], "hour-0", {2}),
    ],
)
def test_names_order_only_the_traffic_without_a_version(names, versions, served_snapshot, expected):
    traffic = [Traffic(name, (0, 1), {}, {}, None, version=item) for name, item in zip(names, versions, strict=True)]
    assert find_later_traffic(traffic, 8, served_snapshot) == expected
