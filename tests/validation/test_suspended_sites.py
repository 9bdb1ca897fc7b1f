"""The gate does not require a site's rows during its suspension, and requires them again after it."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from detnewton.control.commands import SkipSnapshots
from detnewton.formats.reports import RetrainState
from detnewton.validation.ledger import ValidationResult
from testing.known_issues import check_expectation, expect_known_issue
from tests.control.site_world import SiteWorld
from tests.validation.trainer import Hour, Trainer

ROW_COUNT = 3000
ALL_SITES, OTHER_SITES = "abcd", "abc"
ABSENCE_MESSAGE = "site 'd' has no rows, and had 25% of those of a recent snapshot"
SUSPENSION_LENGTHS = pytest.mark.parametrize("hour_count", [1, 30])
"""The gate's recent snapshots are the last 24."""


class SiteTrainer(Trainer):
    def __init__(self, **settings):
        super().__init__(**settings)
        self.last_result, self._listed_hours = None, {}

    def list_hour(self, hour, suspended_sites):
        """An hour's key depends on its object's identity, so equal listings return the same object."""
        sites = {site: rows for site, rows in hour.sites.items() if site not in suspended_sites}
        return self._listed_hours.setdefault((hour.number, *sites), Hour(hour.number, sites))

    def change_keys(self):
        """Give every hour another key, so that the gate judges it again. The former objects keep their identities."""
        self._listed_hours = {None: self._listed_hours}


def build_hour(number, sites, row_counts=None):
    hour = Hour(number, {})
    for site in sites:
        generator, row_count = np.random.default_rng((number, ord(site[0]))), (row_counts or {}).get(site, ROW_COUNT)
        first, second = generator.normal(size=(2, row_count))
        hour.sites[site] = {"x": first, "y": second, "label": generator.random(row_count) < expit(first - second - 2)}
    return hour


def run_next_hour(trainer, hours, sites, suspended_sites=(), row_counts=None):
    """Append an hour of `sites`, and return its retrain's violations and skipped snapshots."""
    hours.append(build_hour(len(hours), sites, row_counts))
    trainer.context = replace(trainer.context, suspended_sites=tuple(suspended_sites))
    listed_hours = [trainer.list_hour(hour, suspended_sites) for hour in hours]
    trainer.last_result = result = trainer.run_retrain(listed_hours)
    return result.violations, result.skipped


def publish_suspension(hour_count=1, window=1):
    """Return a trainer whose last `hour_count` hours were published while the site "d" was suspended, and its hours."""
    trainer, hours = SiteTrainer(window=window), []
    trainer.configured_sites = list(ALL_SITES)
    for _ in range(2):
        assert run_next_hour(trainer, hours, ALL_SITES) == ([], {})
    for _ in range(hour_count):
        assert run_next_hour(trainer, hours, OTHER_SITES, "d") == ([], {})
    return trainer, hours


@SUSPENSION_LENGTHS
@pytest.mark.parametrize("window", [1, 3])
def test_an_hour_without_a_resumed_site_is_rejected(hour_count, window):
    trainer, hours = publish_suspension(hour_count, window)
    assert run_next_hour(trainer, hours, OTHER_SITES) == ([ABSENCE_MESSAGE], {})


@SUSPENSION_LENGTHS
@pytest.mark.parametrize("has_other_keys", [False, True])
def test_windows_that_span_a_suspension_skip_no_hour(hour_count, has_other_keys):
    trainer, hours = publish_suspension(hour_count, window=4)
    if has_other_keys:
        trainer.change_keys()
    for _ in range(4):
        assert run_next_hour(trainer, hours, ALL_SITES) == ([], {})


def test_a_resumed_site_stays_required_after_a_partial_model_and_after_an_hour_with_few_of_its_rows():
    trainer, hours = publish_suspension()
    trainer.down_sites = {"d"}
    assert run_next_hour(trainer, hours, ALL_SITES) == ([], {})
    trainer.down_sites = set()
    assert run_next_hour(trainer, hours, ALL_SITES, row_counts={"d": 300}) == ([], {})
    assert run_next_hour(trainer, hours, OTHER_SITES) == ([ABSENCE_MESSAGE], {})


@pytest.mark.parametrize(
    ("hour_count", "sites", "absent_site"),
    [
        *((hour_count, *case) for hour_count in (1, 30) for case in [("ab", None), ("a", "b")]),
        (1, "b", "a"),
        pytest.param(30, "b", "a", marks=expect_known_issue("a snapshot of one site stores no share")),
    ],
)
def test_both_of_two_sites_are_required_after_a_suspension(hour_count, sites, absent_site):
    trainer, hours = SiteTrainer(), []
    for listed_sites, suspended_sites in [("ab", "")] * 2 + [("a", "b")] * hour_count:
        assert run_next_hour(trainer, hours, listed_sites, suspended_sites) == ([], {})
    expected = [f"site {absent_site!r} has no rows, and had 50% of those of a recent snapshot"] if absent_site else []
    check_expectation((actual := run_next_hour(trainer, hours, sites)) == (expected, {}), actual)


def test_a_second_suspension_waives_the_rows_again_until_its_end():
    trainer, hours = publish_suspension()
    assert run_next_hour(trainer, hours, ALL_SITES) == ([], {})
    assert run_next_hour(trainer, hours, OTHER_SITES, "d") == ([], {})
    assert run_next_hour(trainer, hours, OTHER_SITES) == ([ABSENCE_MESSAGE], {})


@pytest.mark.parametrize("is_overridden", [False, True])
def test_an_override_or_the_configuration_retires_a_resumed_site(is_overridden):
    trainer, hours = publish_suspension()
    assert run_next_hour(trainer, hours, OTHER_SITES) == ([ABSENCE_MESSAGE], {})
    if is_overridden:
        trainer.publish_result(trainer.last_result)
    else:
        trainer.configured_sites = list(OTHER_SITES)
    assert run_next_hour(trainer, hours, OTHER_SITES) == ([], {})


def test_the_shares_from_before_a_suspension_expire_24_hours_after_it():
    trainer, hours = publish_suspension()
    for _ in range(24):
        assert run_next_hour(trainer, hours, ALL_SITES, row_counts={"d": 300}) == ([], {})
    assert run_next_hour(trainer, hours, OTHER_SITES) == ([], {})


def test_a_suspension_discards_only_the_verdicts_for_the_absence_of_its_site():
    trainer, hours, world = SiteTrainer(), [], SiteWorld()
    assert run_next_hour(trainer, hours, ["east", "west", "north"]) == ([], {})
    [east_cause], _ = run_next_hour(trainer, hours, ["west", "north"])
    [west_cause], _ = run_next_hour(trainer, hours, ["east", "north"])
    [few_rows_cause], _ = run_next_hour(trainer, hours, ["east", "west", "north"], row_counts={"east": 20})
    assert few_rows_cause.startswith("site 'east' has only 20 ")
    click_cause = "clicks are missing: the click rate of site 'east' is 0.01, against 0.2 in recent hours"
    causes = {"hour-0": east_cause, "hour-1": west_cause, "hour-2": click_cause, "hour-3": few_rows_cause}
    verdicts = {name: ValidationResult("key", cause) for name, cause in causes.items()}
    assert world.write_files("hour-4")
    world.apply(SkipSnapshots(world.submit("hour-4"), 1, verdicts, True, None, world.list_files("hour-4")))
    assert world.set_suspension(True, "east")
    records = world.state.get_model("default").snapshots
    assert {name for name, record in records.items() if record.verdict} == {"hour-1", "hour-2", "hour-3"}


@expect_known_issue("an older snapshot may date from the suspension, in which the site wrote no rows")
def test_a_window_skips_an_hour_that_lacks_a_resumed_site():
    trainer, hours = publish_suspension(window=2)
    hours.append(build_hour(len(hours), OTHER_SITES))
    violations, skipped = run_next_hour(trainer, hours, ALL_SITES)
    assert violations == []
    check_expectation("hour-3" in skipped, skipped)


@expect_known_issue("release 0.5.0 deletes the shares of a suspended site")
def test_an_hour_without_a_site_that_release_0_5_has_suspended_is_rejected():
    trainer, hours = publish_suspension()
    trainer.baseline = replace(trainer.baseline, site_suspensions={})
    violations, _ = run_next_hour(trainer, hours, OTHER_SITES)
    check_expectation(violations == [ABSENCE_MESSAGE], violations)


@expect_known_issue("the baseline does not record which hours were published during the suspension")
def test_the_last_hour_of_a_suspension_can_be_repeated_after_it():
    trainer, hours = publish_suspension()
    hours.pop()
    violations, _ = run_next_hour(trainer, hours, OTHER_SITES)
    check_expectation(violations == [], violations)


@expect_known_issue("a promotion or an override retires a site that its snapshot lacks")
def test_a_resumed_site_stays_required_after_the_promotion_of_an_hour_of_its_suspension():
    trainer, hours = publish_suspension()
    hours.pop()
    run_next_hour(trainer, hours, OTHER_SITES)
    trainer.publish_result(trainer.last_result)
    violations, _ = run_next_hour(trainer, hours, OTHER_SITES)
    check_expectation(violations == [ABSENCE_MESSAGE], violations)


@expect_known_issue("a snapshot without files of the site keeps its digest, so the stored rejection answers")
def test_a_rejected_hour_is_trained_again_after_the_suspension_of_the_site_that_it_lacks(monkeypatch):
    world = SiteWorld()
    assert world.write_files("hour-1")
    files = replace(world.list_files("hour-1"), site_keys={"west": "key"})
    monkeypatch.setattr(world, "list_files", lambda _: replace(files, suspended_sites=world.state.suspended_sites))
    assert world.submit("hour-1") and world.finish(RetrainState.REJECTED)
    assert world.set_suspension(True, "east") and world.submit("hour-1")
    check_expectation(world.state.list_unfinished(), "the request was answered with the rejection")
