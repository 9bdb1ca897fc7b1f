"""A site or shard that the compared snapshots lack changes a column's moments, which is no default value."""

import re

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.special import expit

from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.trainer import Hour, Trainer

ROW_COUNT = 8000
ABSENCES = pytest.mark.parametrize("absence", ["suspended", "down", "down from the start", "new"])
NEW_VALUES = expect_known_issue("the new site's values, which the clicks do not follow, make the model worse elsewhere")
RETURNS = pytest.mark.parametrize(
    "absence", ["suspended", "down", *(pytest.param(name, marks=NEW_VALUES) for name in ("down from the start", "new"))]
)
DISTRIBUTIONS = {
    "wide": lambda values: 1.3 + 4.4 * values,
    "wide integers": lambda values: np.round(1.3 + 4.4 * values),
    "distant": lambda values: 100 + values,
}
"""Each maps standard normal values to the column `x` of the site "c"."""


def build_hour(number, sites, distribution=DISTRIBUTIONS["wide"], has_counts=False):
    """`x` is standard normal in the sites "a" and "b". With `has_counts`, it is a Poisson count in every site."""
    hour = Hour(number, {})
    for site in sites:
        generator = np.random.default_rng((number, ord(site)))
        values, other_values = generator.normal(size=(2, ROW_COUNT))
        values = distribution(values) if site == "c" else values
        values = generator.poisson(3, ROW_COUNT) - 3.0 if has_counts else values
        labels = generator.random(ROW_COUNT) < expit(np.clip(0.6 * values, -2, 2) + other_values - 2)
        hour.sites[site] = {"x": values, "y": other_values, "label": labels}
    return hour


def check_no_default_value(result):
    findings = result.violations, result.skipped
    check_expectation(not re.search("default value|accepted range", str(findings)), findings)
    assert findings == ([], {})


def publish_hours_without_site(absence, window=1, **options):
    """Return a trainer whose last two hours lack the site "c", and the hours of its next window."""
    trainer, hours = Trainer(window=window), []
    for number in range(3):
        is_absent = number > 0 or absence in ("new", "down from the start")
        is_listed = not is_absent or absence.startswith("down")
        trainer.down_sites = {"c"} if is_absent and is_listed else set()
        suspended_sites = ("c",) if is_absent and absence == "suspended" else ()
        trainer.context = replace(trainer.context, suspended_sites=suspended_sites)
        hours.append(build_hour(number, "abc" if is_listed else "ab", **options))
        assert trainer.run_retrain(hours).violations == []
    trainer.down_sites, trainer.context = set(), replace(trainer.context, suspended_sites=())
    return trainer, hours


@RETURNS
@pytest.mark.parametrize("name", DISTRIBUTIONS)
def test_an_added_site_with_another_distribution_has_no_default_value(absence, name):
    trainer, hours = publish_hours_without_site(absence, distribution=DISTRIBUTIONS[name])
    for number in (3, 4):
        hours.append(build_hour(number, "abc", DISTRIBUTIONS[name]))
        check_no_default_value(trainer.run_retrain(hours))


@RETURNS
def test_a_window_with_an_added_site_skips_no_snapshot(absence):
    trainer, hours = publish_hours_without_site(absence, window=3)
    result = trainer.run_retrain([*hours, build_hour(3, "abc"), build_hour(4, "abc")])
    check_no_default_value(result)


@expect_known_issue("the share of an extreme is inferred from moments that the added rows move")
def test_a_first_window_with_an_added_site_is_published():
    result = Trainer(window=3).run_retrain([build_hour(0, "ab"), build_hour(1, "ab"), build_hour(2, "abc")])
    check_no_default_value(result)


def test_a_shard_that_returns_to_a_known_site_has_no_default_value():
    trainer, _ = publish_hours_without_site("down")
    hour = build_hour(3, "abc")
    shard = hour.sites.pop("c")
    hour.sites["b"] = {name: np.concatenate([values, shard[name]]) for name, values in hour.sites["b"].items()}
    assert trainer.run_retrain([hour]).violations == ["site 'c' has no rows, and had 33% of those of a recent snapshot"]


@ABSENCES
@pytest.mark.parametrize("has_counts", [False, True])
@pytest.mark.parametrize(("sites", "stride"), [("c", 1), ("c", 6), ("a", 6), ("abc", 10)])
def test_a_default_value_is_rejected_in_the_hour_that_adds_a_site(absence, has_counts, sites, stride):
    trainer, _ = publish_hours_without_site(absence, has_counts=has_counts)
    hour = build_hour(3, "abc", has_counts=has_counts)
    for site in sites:
        hour.sites[site]["x"][::stride] = -99
    assert "'x' is outside its accepted range" in "".join(trainer.run_retrain([hour]).violations)


@ABSENCES
def test_a_rare_default_value_is_rejected_beside_an_added_site_and_an_opposite_outlier(absence):
    """The default value is in 4% of the rows and is not the mode, and one cell is as distant on the other side."""
    trainer, _ = publish_hours_without_site(absence, has_counts=True)
    hour = build_hour(3, "abc", has_counts=True)
    hour.sites["c"]["x"][::8], hour.sites["c"]["x"][1] = -99, 99
    assert "'x' is outside its accepted range" in "".join(trainer.run_retrain([hour]).violations)


def test_a_resumed_site_may_keep_the_distant_constant_that_it_had_before():
    def fill_column(values):
        return np.full_like(values, -99)

    trainer, _ = publish_hours_without_site("suspended", distribution=fill_column)
    assert trainer.run_retrain([build_hour(3, "abc", fill_column)]).violations == []


def test_a_default_value_is_rejected_while_a_site_with_the_same_constant_is_suspended():
    trainer, _ = publish_hours_without_site("suspended", distribution=lambda values: np.full_like(values, -99))
    trainer.context = replace(trainer.context, suspended_sites=("c",))
    hour = build_hour(3, "ab")
    hour.sites["a"]["x"][::3] = -99
    assert "'x' is outside its accepted range" in "".join(trainer.run_retrain([hour]).violations)


@ABSENCES
def test_a_frequent_default_value_is_rejected_beside_an_added_site_and_an_opposite_outlier(absence):
    trainer, _ = publish_hours_without_site(absence, has_counts=True)
    hour = build_hour(3, "abc", has_counts=True)
    hour.sites["c"]["x"][::3], hour.sites["c"]["x"][1] = -99, 99
    assert "'x' is outside its accepted range" in "".join(trainer.run_retrain([hour]).violations)
