"""A segment that loses its clicks is rejected and named, and healthy changes of a segment are published."""

import numpy as np
import pyarrow as pa
import pytest
from pyarrow.csv import write_csv
from pyarrow.parquet import write_table
from scipy.special import expit

from testing.known_issues import check_expectation, expect_known_issue
from tests.validation.country_hours import build_hour, draw_rows
from tests.validation.trainer import Hour, Trainer


def start_trainer(**settings):
    trainer, hours = Trainer(**settings), [build_hour(number) for number in range(3)]
    assert trainer.run_retrain(hours).violations == []
    return trainer, hours


@pytest.mark.parametrize("settings", [{}, {"window": 4}, {"warm_start": False}, {"l2": 0.1}], ids=str)
@pytest.mark.parametrize("kept_share", [0.0, 0.2])
def test_a_segment_that_loses_its_clicks_needs_one_override(settings, kept_share):
    trainer, hours = start_trainer(**settings)
    hours.append(build_hour(3, de=kept_share))
    rejected = trainer.run_retrain(hours)
    [violation] = rejected.violations
    assert 'the segment country="de", with 1' in violation
    trainer.publish_result(rejected)
    for number, share in enumerate([kept_share, kept_share, 1, 1], 4):
        hours.append(build_hour(number, de=share))
        result = trainer.run_retrain(hours)
        assert (result.violations, result.skipped) == ([], {})


@pytest.mark.parametrize("is_first_window", [False, True])
def test_a_window_skips_an_older_hour_whose_segment_has_lost_its_clicks(is_first_window):
    trainer, hours = start_trainer(window=4)
    trainer = Trainer(window=4) if is_first_window else trainer
    result = trainer.run_retrain([*hours, build_hour(3, de=0), build_hour(4)])
    assert result.violations == [] and list(result.skipped) == ["hour-3"]
    assert 'country="de"' in result.skipped["hour-3"]


def test_the_complement_of_a_flag_is_a_segment():
    trainer = Trainer()
    for number in range(2):
        columns = draw_rows(number, {"de": 1 - number})
        columns["has_consent"] = columns.pop("country") != "de"
        violations = trainer.run_retrain([Hour(number, {"site": columns})]).violations
    assert "the segment has_consent=0" in violations[0]


@pytest.mark.parametrize(
    "changes",
    [
        [{"lu": 0}],
        [{"de": 0.7}],
        [{"de": 4}] * 3 + [{}],
        [{"shares": {"us": 0.6, "br": 0.4}}],
        [{"shares": {"us": 0.7, "fr": 0.3}, "fr": 0.1}],
        [{"shares": {"us": 0.7, "lu": 0.3}, "lu": 0.1}],
    ],
    ids=["small segment", "drift", "end of a sale", "rows end", "new segment", "grown segment"],
)
def test_a_healthy_change_is_published(changes):
    trainer, _ = start_trainer()
    for number, change in enumerate(changes, 3):
        assert trainer.run_retrain([build_hour(number, **change)]).violations == []


def test_the_noise_of_a_few_heavy_rows_is_no_shortfall():
    trainer = Trainer(weight="weight")
    for number in range(2):
        hour = build_hour(number, shares={"us": 0.998, "de": 0.002}, de=1 - number)
        columns = hour.sites["site"]
        columns["weight"] = np.where(columns['country="de"'], 200.0, 1.0)
        assert not any("segment" in item for item in trainer.run_retrain([hour]).violations)


@pytest.mark.parametrize(("suffix", "write_file"), [("parquet", write_table), ("csv", write_csv)])
def test_a_cluster_checks_a_column_that_is_no_feature(start_cluster, tmp_path, suffix, write_file):
    for number in range(5):
        columns = draw_rows(number, {"br": 0.3, "de": float(number < 2)})
        if number == 4:
            del columns["country"]
        (tmp_path / f"data/hour-{number}").mkdir(parents=True)
        for index in range(4):
            part = {name: values[index::4] for name, values in columns.items()}
            write_file(pa.table(part), tmp_path / f"data/hour-{number}/part-{index}.{suffix}")
        (tmp_path / f"data/hour-{number}/_SUCCESS").touch()
    client = start_cluster(tmp_path / "data", "--workers=2", "--segments=country", replica_count=1).client

    def run_retrain(number):
        return client.wait_for_retrain(client.submit_retrain(f"hour-{number}"), timeout_seconds=90)

    for status in map(run_retrain, range(2)):
        assert status.state == "published", status.reason
    assert client.get_model().feature_names == ["x"]
    rejected = run_retrain(2)
    assert rejected.state == "rejected" and 'the segment country="de"' in rejected.reason
    client.override_gate(rejected.id)
    assert run_retrain(3).state == "published"
    assert "column 'country' is missing" in run_retrain(4).reason


@expect_known_issue("of two snapshots, the one with the lower click rate is blamed")
def test_a_sale_in_a_first_window_of_two_leaves_the_other_hour_fit():
    result = Trainer(window=2).run_retrain([build_hour(0), build_hour(1, de=4)])
    check_expectation((result.violations, result.skipped) == ([], {}), (result.violations, result.skipped))


@expect_known_issue("the new categories of several columns may be the same rows")
def test_disjoint_new_categories_of_several_columns_excuse_a_shortfall():
    generator, trainer = np.random.default_rng(0), Trainer()
    for number in range(3):
        values, is_german = generator.normal(size=60_000), generator.random(60_000) < 0.25
        new_columns = np.where(is_german & (number == 2), generator.choice(4, 60_000, p=[0.29, 0.29, 0.29, 0.13]), 3)
        columns = {"x": values, 'country="de"': is_german, 'country="us"': ~is_german}
        for index in range(3):
            is_new, is_first = new_columns == index, generator.random(60_000) < 0.5
            columns |= {f'c{index}="a"': is_first & ~is_new, f'c{index}="b"': ~is_first & ~is_new}
            columns[f'c{index}="new"'] = is_new
        labels = generator.random(60_000) < expit(values - 3) * np.where(new_columns < 3, 0.03, 1)
        violations = trainer.run_retrain([Hour(number, {"site": columns | {"label": labels}})]).violations
    assert all('the segment country="de"' in violation for violation in violations)
    check_expectation(not violations, violations)
