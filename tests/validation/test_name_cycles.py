"""The cycles of a name such as `hour-%H` whose files only workers list, so that each cycle has the same catalog."""

import numpy as np
import pytest
from msgspec.structs import replace

from detnewton.formats.content_digests import compute_content_digest
from detnewton.formats.settings import RetrainSpec
from detnewton.formats.snapshot_manifest import SnapshotManifest
from detnewton.formats.splits import FileEntry
from detnewton.validation.baseline import TrainedSnapshot
from detnewton.validation.ledger import compute_content_key, compute_snapshot_key
from detnewton.validation.review import start_review
from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.trainer import Hour, Trainer

MIDNIGHT = 20_000 * 86400
ROW_COUNT = 20_000
SAME_KEY = expect_known_issue("only a change under the served model's newest name gives another key")


class PrivateDiskTrainer(Trainer):
    def create_review(self, window, context):
        catalogs = [
            SnapshotManifest.from_shards(snapshot=f"hour-{hour.number % 24:02d}", shards=[], digest="catalog")
            for hour in window
        ]
        spec = RetrainSpec(
            snapshot=catalogs[0].snapshot,
            manifest=[],
            settings=self.settings,
            snapshot_pattern="hour-%H",
            logical_time=MIDNIGHT + 3600 * window[0].number,
        )
        contents = [
            {"site": [FileEntry(0, "site", "part-0", 1, False, str(hour.sites["site"]["x"].sum()))]} for hour in window
        ]
        keys = [compute_content_key(item, self.settings, files) for item, files in zip(catalogs, contents, strict=True)]
        review = start_review(catalogs, spec, ["x"], None, context, served_version=1 if self.model else None)
        return review.update_content(keys, compute_content_digest(contents[:1]))

    def publish_hours(self, *hours):
        for index in range(len(hours)):
            result = self.run_retrain(list(hours[: index + 1]))
            assert result.violations == []
        return result

    def list_accepted_names(self):
        return [item.snapshot for item in self.baseline.traffic]


def draw_hour(number, click_rate=0.2, seed=0):
    generator = np.random.default_rng((number, seed))
    x = generator.normal(size=ROW_COUNT)
    probabilities = click_rate * (1 + np.tanh(x) / 2)
    return Hour(number, {"site": {"x": x, "label": (generator.random(ROW_COUNT) < probabilities).astype(float)}})


@SAME_KEY
@pytest.mark.parametrize("window", [1, 2])
def test_next_cycle_is_out_of_sample_and_is_accepted_beside_the_previous_one(window):
    trainer = PrivateDiskTrainer(window=window)
    result = trainer.publish_hours(*map(draw_hour, (0, 12, 24, 36, 48)))
    actual = result.served_evaluation.is_in_sample, trainer.list_accepted_names()
    check_expectation(actual == (False, ["hour-00", "hour-12", "hour-00", "hour-12", "hour-00"]), actual)


@SAME_KEY
def test_click_rate_of_the_previous_cycle_stays_accepted():
    trainer = PrivateDiskTrainer(window=1)
    trainer.publish_hours(*map(draw_hour, (0, 12, 24, 36), (0.1, 0.14, 0.19, 0.25)))
    violations = trainer.run_retrain([draw_hour(48, 0.085)]).violations
    check_expectation(violations == [], violations)


@SAME_KEY
@pytest.mark.parametrize("window", [1, 2])
@pytest.mark.parametrize("number", [24, 36])
def test_correction_replaces_only_its_own_cycle(window, number):
    trainer = PrivateDiskTrainer(window=window)
    trainer.publish_hours(*map(draw_hour, (0, 12, 24, 36)))
    old_rates = [item.click_rate for item in trainer.baseline.traffic]
    assert trainer.run_retrain([draw_hour(number, 0.22, seed=1)]).violations == []
    is_changed = [item.click_rate != rate for item, rate in zip(trainer.baseline.traffic, old_rates, strict=True)]
    check_expectation(is_changed == [hour == number for hour in (0, 12, 24, 36)], is_changed)


@expect_known_issue("a correction for the same logical time keeps the snapshot's key, whatever its rows")
def test_correction_that_replaces_every_row_is_out_of_sample():
    trainer = PrivateDiskTrainer(window=1)
    trainer.publish_hours(draw_hour(0))
    evaluation = trainer.run_retrain([draw_hour(0, 0.22, seed=1)]).served_evaluation
    check_expectation(not evaluation.is_in_sample, evaluation)


@pytest.mark.parametrize("window", [1, 2])
def test_accepted_hours_have_the_keys_of_their_catalogs(window):
    """After a rollback, release 0.5.0 replaces a partial hour's click rate only if the keys are equal."""
    trainer = PrivateDiskTrainer(window=window)
    trainer.publish_hours(*map(draw_hour, (0, 12)))
    catalogs = [
        SnapshotManifest.from_shards(snapshot=name, shards=[], digest="catalog") for name in ("hour-00", "hour-12")
    ]
    expected = [compute_snapshot_key(catalog, trainer.settings) for catalog in catalogs]
    assert [item.key for item in trainer.baseline.traffic] == expected


def test_same_files_of_a_partial_model_stay_in_sample_in_the_next_cycle():
    trainer = PrivateDiskTrainer(window=1)
    trainer.publish_hours(first := draw_hour(0))
    trainer.baseline = replace(trainer.baseline, accepted_keys=[])  # It lists only complete snapshots.
    assert trainer.run_retrain([Hour(24, first.sites)]).served_evaluation.is_in_sample


def test_same_files_stay_in_sample_in_the_next_cycle():
    """As with `allow_older`."""
    trainer = PrivateDiskTrainer(window=2)
    result = trainer.publish_hours(first := draw_hour(0), draw_hour(12), Hour(24, first.sites))
    assert result.served_evaluation.is_in_sample
    assert trainer.list_accepted_names() == ["hour-00", "hour-12"]


def test_baseline_of_release_0_5_matches_a_correction():
    """That release stores no logical time and no content."""
    trainer = PrivateDiskTrainer(window=2)
    trainer.publish_hours(first := draw_hour(0), draw_hour(12))
    baseline, served = trainer.baseline, trainer.baseline.served
    trainer.baseline = replace(
        baseline,
        traffic=[replace(item, key=item.key[:16]) for item in baseline.traffic],
        accepted_keys=served.keys,
        served=replace(served, newest_content="", snapshots=dict.fromkeys(served.snapshots, TrainedSnapshot())),
    )
    result = trainer.run_retrain([first, draw_hour(12, seed=1)])
    assert result.violations == [] and result.review.find_shared_ages() == {0, 1}
    assert trainer.list_accepted_names() == ["hour-00", "hour-12"]
