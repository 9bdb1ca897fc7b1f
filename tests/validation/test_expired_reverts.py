"""A revert restores the baseline of its version. Without one, the model in service alone judges an hour."""

import numpy as np
import pytest

from detnewton.validation.baseline import build_unknown_baseline
from tests.validation.site_hours import SITES, build_hour
from tests.validation.trainer import Trainer, override_hour


class VersionedTrainer(Trainer):
    """Each publication has one version."""

    def __init__(self, **settings):
        super().__init__(**settings)
        self.versions = []

    def publish_result(self, result):
        super().publish_result(result)
        self.versions.append((self.model, self.baseline))

    def revert_model(self, version):
        self.model, self.baseline = self.versions[version - 1]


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


@pytest.mark.parametrize("window", [1, 3])
@pytest.mark.parametrize("cause", ["clicks are missing", "clicks are inflated", "normalized entropy rose"])
def test_the_model_in_service_judges_an_hour_if_no_accepted_snapshot_is_known(window, cause):
    trainer, hours = Trainer(window=window), [build_hour(number) for number in range(5)]
    trainer.baseline = build_unknown_baseline(trainer.run_retrain(hours[:3]).model)
    for columns in hours[3].sites.values():
        labels, is_kept = columns["label"], np.arange(len(columns["label"])) % 10 == 0
        faults = {"clicks are missing": labels & is_kept, "clicks are inflated": labels | ~is_kept}
        columns["label"] = faults.get(cause, labels[::-1].copy())
    assert cause in "; ".join(trainer.run_retrain(hours[:4]).violations)
    result = trainer.run_retrain(hours)
    assert (result.violations, result.model.older_snapshots) == ([], ["hour-2"] * (window > 1))
    assert not trainer.baseline.is_lost


def test_a_healthy_hour_is_published_after_a_revert_to_before_every_remembered_snapshot(monkeypatch):
    monkeypatch.setattr("detnewton.validation.baseline.RECENT_SNAPSHOT_COUNT", 1)
    monkeypatch.setattr("detnewton.validation.baseline._SAMPLED_SNAPSHOT_COUNT", 1)
    trainer = VersionedTrainer(window=1)
    for number in range(9):
        assert trainer.run_retrain([build_hour(number)]).violations == []
    trainer.revert_model(1)
    assert trainer.run_retrain([build_hour(9)]).violations == []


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


def test_a_revert_undoes_two_changes_of_units():
    trainer, hours = start_trainer()
    for number, factor in (3, 10), (4, 40):
        hours.append(build_rescaled_hour(number, factor))
        override_hour(trainer, hours, "other units")
    trainer.revert_model(1)
    assert trainer.run_retrain([*hours[:3], build_hour(5)]).violations == []


def test_a_snapshot_that_a_withdrawn_model_has_judged_again_stays_accepted():
    trainer, hour = VersionedTrainer(window=1), build_hour(0)
    assert [trainer.run_retrain([hour]).violations for _ in range(2)] == [[], []]
    trainer.revert_model(1)
    assert trainer.run_retrain([build_hour(1)]).violations == []
