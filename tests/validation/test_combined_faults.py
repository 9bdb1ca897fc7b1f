"""Faulty hours that the gate must reject although a second change accompanies the fault."""

import numpy as np
import pytest
from scipy.special import expit

from testing.retrains import retrain_hour
from tests.validation.campaign_hours import write_hour
from tests.validation.country_hours import build_hour, draw_rows
from tests.validation.trainer import Hour, Trainer


def list_violations(hours):
    """Publish all but the last of `hours`, and return the violations of the last."""
    trainer = Trainer()
    for hour in hours[:-1]:
        assert trainer.run_retrain([hour]).violations == []
    return trainer.run_retrain(hours[-1:]).violations


def add_campaign(hour, is_new, is_categorical):
    """Three columns show the rows `is_new`."""
    for name in "campaign", "group", "creative":
        hour.sites["site"] |= {f'{name}="new"': is_new, f'{name}="old"': ~is_new} if is_categorical else {name: is_new}


@pytest.mark.parametrize("is_categorical", [False, True])
def test_a_new_campaign_does_not_excuse_a_country_without_clicks(is_categorical):
    hours = [build_hour(0), build_hour(1, de=0)]
    for hour in hours:
        is_german = hour.sites["site"]['country="de"']
        add_campaign(hour, is_german & (np.arange(len(is_german)) % 3 < hour.number), is_categorical)
    assert 'country="de"' in "".join(list_violations(hours))


@pytest.mark.parametrize("is_categorical", [False, True])
def test_a_new_campaign_without_clicks_may_fill_most_of_a_country(is_categorical):
    hours = [build_hour(0), build_hour(1)]
    for hour in hours:
        columns = hour.sites["site"]
        is_new = columns['country="de"'] & (np.arange(len(columns["x"])) % 10 < 9 * hour.number)
        add_campaign(hour, is_new, is_categorical)
        columns["label"] &= ~is_new
    assert list_violations(hours) == []


def test_a_column_that_was_never_measured_excuses_nothing():
    hours = [build_hour(0), build_hour(1, de=0)]
    columns = hours[1].sites["site"]
    columns |= {'region="eu"': columns['country="de"'], 'region="americas"': ~columns['country="de"']}
    assert 'country="de"' in "".join(list_violations(hours))


def test_the_complement_of_a_rare_category_is_no_new_segment():
    hours = [build_hour(0, us=0.5, br=0.5, de=0.5), build_hour(1), build_hour(2, us=0.6, br=0.6, de=0)]
    for hour in hours:
        columns = hour.sites["site"]
        is_rare = columns['country="lu"'] & (np.arange(len(columns["x"])) % 10 < (1, 1, 8)[hour.number])
        columns |= {'app="rare"': is_rare, 'app="common"': ~is_rare}
    assert 'country="de"' in "".join(list_violations(hours))


@pytest.mark.parametrize("outlier", [3, 120, -150, -999])
def test_one_outlier_does_not_hide_a_default_value(outlier):
    hours = [build_hour(0), build_hour(1)]
    hours[1].sites["site"]["x"][::5] = -99
    hours[1].sites["site"]["x"][1] = outlier
    assert "'x' is outside its accepted range" in "".join(list_violations(hours))


@pytest.mark.parametrize("filling_code", [0, 1], ids=["most frequent", "second most frequent"])
def test_a_category_with_under_a_quarter_of_the_rows_may_not_fill_its_column(filling_code):
    generator, hours = np.random.default_rng(0), []
    for number in range(2):
        values, codes = generator.normal(size=20_000), generator.choice(7, 20_000, p=[0.2, 0.15, *[0.13] * 5])
        columns = {"x": values, "label": generator.random(20_000) < expit(values + codes % 2 - 2)}
        codes = np.full_like(codes, filling_code) if number else codes
        columns |= {f'app="{code}"': codes == code for code in range(7)} | {"app=other": codes < 0}
        hours.append(Hour(number, {"site": columns}))
    assert "'app' has a default value" in "".join(list_violations(hours))


def test_four_small_countries_without_clicks_are_rejected():
    shares = {"us": 0.44, "br": 0.4, "at": 0.04, "be": 0.04, "ch": 0.04, "dk": 0.04}
    violations = list_violations([build_hour(0, shares=shares), build_hour(1, shares=shares, at=0, be=0, ch=0, dk=0)])
    assert "missing in 3 more" in "".join(violations)


def build_faulty_hour(number, cause):
    """The country "de" has 10% of the rows. Its clicks are "missing", or "inflated" by inverted labels, or healthy."""
    hour = build_hour(number, shares={"us": 0.5, "br": 0.4, "de": 0.1}, de=cause != "missing")
    if cause == "inflated":
        hour.sites["site"]["label"] ^= hour.sites["site"]['country="de"']
    return hour


def test_a_country_with_inverted_labels_is_rejected():
    violations = list_violations([build_faulty_hour(0, None), build_faulty_hour(1, "inflated")])
    assert 'inflated: the click rate of the segment country="de"' in "".join(violations)


@pytest.mark.parametrize("cause", ["missing", "inflated"])
@pytest.mark.parametrize("window", [2, 3])
def test_a_first_window_blames_only_the_hour_with_the_faulty_segment(window, cause):
    faulty, healthy = build_faulty_hour(9, cause), [build_faulty_hour(number, None) for number in range(window - 1)]
    result = Trainer(window=window).run_retrain([*healthy, faulty])
    assert f"clicks are {cause}" in "".join(result.violations) and not result.skipped
    result = Trainer(window=window).run_retrain([faulty, *healthy])
    assert (result.violations, list(result.skipped)) == ([], ["hour-9"])


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    return start_cluster(tmp_path / "data", "--workers=1", replica_count=1)


def test_an_excluded_column_excuses_no_missing_clicks(cluster):
    generator = np.random.default_rng(0)
    # In hour 2, the retained column `z` explains the lower click rate.
    for hour, (kept_share, shift) in enumerate([(1, 0), (0.2, 0), (1, -1.5)]):
        x, z = generator.normal([[0], [shift]], size=(2, 30_000))
        labels = generator.random(len(x)) < kept_share * expit(0.5 * x + z - 3)
        write_hour(cluster, hour, {"x": np.full_like(x, -99) if hour else x, "z": z, "label": labels})
    assert retrain_hour(cluster, 0).state == "published"
    status = retrain_hour(cluster, 1, exclude=["x"])
    assert status.state == "rejected" and "clicks are missing" in status.reason
    assert retrain_hour(cluster, 2, exclude=["x"]).state == "published"


@pytest.mark.parametrize(("offset", "state"), [(np.log(10), "published"), (20.0, "rejected"), (0.0, "rejected")])
def test_a_new_offset_excuses_the_rise_of_the_click_rate_that_it_predicts(cluster, offset, state):
    generator = np.random.default_rng(0)
    for hour in range(2):
        values = generator.normal(size=30_000)
        columns = {"x": values, "label": generator.random(len(values)) < expit(values - 4 + hour * np.log(10))}
        write_hour(cluster, hour, columns | ({"sampling": np.full_like(values, offset)} if hour else {}))
    assert retrain_hour(cluster, 0).state == "published"
    assert retrain_hour(cluster, 1, offset="sampling").state == state


def test_a_segment_keeps_its_name_when_its_integer_column_becomes_floating_point(cluster):
    for hour, dtype in enumerate([np.int64, np.float64]):
        columns = draw_rows(hour, {"de": 1 - hour})
        write_hour(cluster, hour, columns | {"country": (columns["country"] == "de").astype(dtype)})
        status = retrain_hour(cluster, hour, segments=["country"])
    assert status.state == "rejected" and 'country="1"' in status.reason
