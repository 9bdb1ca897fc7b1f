"""The gate does not require a site's rows during its suspension, and requires them again after it."""

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from detnewton.control.commands import SkipSnapshots
from detnewton.validation.ledger import ValidationResult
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
    click_cause = "clicks are missing: the click rate of site 'east' is 0.01, against 0.2 in recent hours"
    causes = {"hour-0": east_cause, "hour-1": west_cause, "hour-2": click_cause}
    verdicts = {name: ValidationResult("key", cause) for name, cause in causes.items()}
    assert world.write_files("hour-3")
    world.apply(SkipSnapshots(world.submit("hour-3"), 1, verdicts, True, None, world.list_files("hour-3")))
    assert world.set_suspension(True, "east")
    records = world.state.get_model("default").snapshots
    assert {name for name, record in records.items() if record.verdict} == {"hour-1", "hour-2"}
