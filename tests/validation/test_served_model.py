"""The gate compares the candidate with the model in service as it is, whichever of its inputs the retrain lacks."""

import numpy as np
import pytest
from scipy.special import expit

from detnewton.storage.log.offline import open_indexes
from testing.checkpoints import read_published_checkpoint
from testing.shards import write_columns
from tests.storage.replicas import flip_byte

NUMERIC_NAMES = [f"x{index}" for index in range(30)]


class Hours:
    """Retrains on a cluster, each of which is compared with the model in service by its true log-loss."""

    def __init__(self, cluster):
        self.cluster, self._generator, self._hour_count = cluster, np.random.default_rng(0), 0

    def generate_columns(
        self,
        row_count,
        campaigns=(0,),
        intercept=-2.0,
        eligible_share=1.0,
        prior_mean=0.0,
        prior_deviation=1.0,
        slope=1.0,
    ):
        generator = self._generator
        columns = {name: generator.normal(size=row_count) for name in (*NUMERIC_NAMES, "latitude", "prior")}
        columns["prior"] = prior_mean + prior_deviation * columns["prior"]
        columns["campaign"] = generator.choice(campaigns, row_count)
        effects = np.random.default_rng(1).normal(size=1000)[columns["campaign"]]
        margins = intercept + slope * columns["x0"] + 0.05 * columns["latitude"] + columns["prior"] + effects
        columns["latitude"] += 40
        columns["is_eligible"] = (generator.random(row_count) < eligible_share).astype(float)
        probabilities = expit(margins) * columns["is_eligible"]
        return columns | {"label": generator.random(row_count) < probabilities}, probabilities

    def run_retrain(self, row_count, traffic, absent_column=None, missing_share=0.0, **settings):
        """Return the status, and the relative increase of the log-loss on new rows of `traffic`."""
        client, snapshot = self.cluster.client, f"hour-{self._hour_count}"
        served = client.get_model() if self._hour_count else None
        columns, directory = self.generate_columns(row_count, **traffic)[0], self.cluster.data_directory / snapshot
        columns["latitude"][: int(missing_share * row_count)] = np.nan
        columns.pop(absent_column, None)
        write_columns(directory / "shard-0.parquet", columns)
        (directory / "_SUCCESS").touch()
        self._hour_count += 1
        status = client.wait_for_retrain(client.submit_retrain(snapshot, **settings), timeout_seconds=120)
        model = client.get_model(status.version)
        columns, probabilities = self.generate_columns(50_000, **traffic)
        margins = np.array([item.compute_margins(columns) for item in (served or model, model)])
        before, after = np.mean(np.logaddexp(0, margins) - probabilities * margins, axis=1)
        return status, after / before - 1


@pytest.fixture
def hours(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    return Hours(start_cluster(tmp_path / "data", "--workers=1", replica_count=1))


CATEGORY_SETTINGS = {"features": ["x0", "prior", "campaign"], "categorical": ["campaign"]}


@pytest.mark.parametrize("holdout_fraction", [0.0, 0.2])
def test_a_small_hour_whose_categories_have_become_rare_is_rejected(hours, holdout_fraction):
    traffic, settings = {"campaigns": range(500)}, CATEGORY_SETTINGS | {"holdout_fraction": holdout_fraction}
    hours.run_retrain(40_000, traffic, **settings)
    status, increase = hours.run_retrain(600, traffic, **settings)
    assert increase > 0.05 and status.state == "rejected" and "categories that it uses" in status.reason


def test_categories_that_have_left_the_traffic_cost_nothing(hours):
    hours.run_retrain(20_000, {"campaigns": range(40)}, **CATEGORY_SETTINGS)
    ending_campaigns = [*range(20)] * 500 + [*range(20, 30)]
    status, increase = hours.run_retrain(20_000, {"campaigns": ending_campaigns}, **CATEGORY_SETTINGS)
    assert increase < 0.005 and status.state == "published" and status.gate.overall.current is not None


def test_a_column_that_becomes_categorical_is_credited_with_its_measured_gain(hours):
    traffic = {"campaigns": range(200), "intercept": -3.5}
    hours.run_retrain(30_000, traffic, features=CATEGORY_SETTINGS["features"])
    status, increase = hours.run_retrain(30_000, traffic, **CATEGORY_SETTINGS)
    assert increase < -0.05 and status.state == "published"


def test_a_new_offset_is_credited_with_its_measured_gain_in_a_small_hour(hours):
    hours.run_retrain(40_000, {}, features=NUMERIC_NAMES)
    status, increase = hours.run_retrain(1500, {}, features=NUMERIC_NAMES, offset="prior")
    assert increase < -0.05 and status.state == "published"


def test_the_mean_of_an_excluded_column_does_not_hide_a_large_penalty(hours):
    hours.run_retrain(40_000, {})
    status, increase = hours.run_retrain(40_000, {}, exclude=["latitude"], l2=1.0)
    assert increase > 0.05 and status.state == "rejected"


def test_the_mean_of_a_column_that_the_files_lack_does_not_hide_overfitting(hours):
    hours.run_retrain(40_000, {})
    status, increase = hours.run_retrain(500, {}, absent_column="latitude")
    assert increase > 0.05 and status.state == "rejected"


def test_newly_allowed_missing_cells_do_not_hide_overfitting(hours):
    hours.run_retrain(40_000, {})
    status, increase = hours.run_retrain(500, {}, missing_share=0.8, missing="indicator")
    assert increase > 0.05 and status.state == "rejected"


@pytest.mark.parametrize(
    ("served_settings", "settings"),
    [({}, {"exclude": ["is_eligible"]}), ({"categorical": ["is_eligible"]}, {"exclude": ["is_eligible"]})],
)
def test_a_column_that_separates_the_labels_cannot_be_excluded(hours, served_settings, settings):
    hours.run_retrain(40_000, {"eligible_share": 0.7}, **served_settings)
    status, increase = hours.run_retrain(40_000, {"eligible_share": 0.7}, **settings)
    assert increase > 0.05 and status.state == "rejected"


def test_a_weak_column_may_be_excluded_from_a_model_with_a_large_penalty(hours):
    hours.run_retrain(40_000, {}, l2=0.1)
    status, increase = hours.run_retrain(40_000, {}, exclude=["latitude"], l2=0.1)
    assert increase < 0.005 and status.state == "published"


PRIOR_FEATURE, PRIOR_OFFSET = {"features": ["x0", "prior"]}, {"features": ["x0"], "offset": "prior"}


@pytest.mark.parametrize("served_settings", [PRIOR_FEATURE, PRIOR_OFFSET], ids=["feature", "offset"])
@pytest.mark.parametrize("prior_mean", [1.2, -1.2])
def test_a_valuable_column_whose_mean_has_moved_cannot_be_excluded(hours, served_settings, prior_mean):
    hours.run_retrain(40_000, {}, **served_settings)
    status, increase = hours.run_retrain(40_000, {"prior_mean": prior_mean}, features=["x0"])
    assert increase > 0.05 and status.state == "rejected"


def test_a_column_without_signal_may_be_excluded_as_a_sale_starts(hours):
    hours.run_retrain(40_000, {})
    status, increase = hours.run_retrain(40_000, {"intercept": -1.0}, exclude=["x1"])
    assert increase < -0.05 and status.state == "published"


def test_an_offset_with_a_large_mean_may_become_a_feature_but_not_be_dropped(hours):
    traffic = {"prior_mean": -14.0, "intercept": 12.0}
    hours.run_retrain(40_000, traffic, **PRIOR_OFFSET)
    status, increase = hours.run_retrain(40_000, traffic, features=["x0"])
    assert increase > 0.05 and status.state == "rejected" and "expected log-loss" in status.reason
    status, increase = hours.run_retrain(40_000, traffic, **PRIOR_FEATURE)
    assert increase < 0.005 and status.state == "published"


def test_a_shifted_first_hour_of_a_new_offset_column_does_not_block_healthy_hours(hours):
    hours.run_retrain(20_000, {}, features=["x0"])
    hours.run_retrain(20_000, {"prior_mean": 4.0, "intercept": -6.0}, **PRIOR_OFFSET)
    assert [hours.run_retrain(20_000, {}, **PRIOR_OFFSET)[0].state for _ in range(2)] == ["published"] * 2


def test_more_predictable_clicks_do_not_hide_the_worth_of_an_offset_with_a_large_mean(hours):
    traffic = {"prior_mean": -14.0, "intercept": 12.0, "prior_deviation": 0.7}
    hours.run_retrain(150_000, traffic, **PRIOR_OFFSET)
    status, increase = hours.run_retrain(150_000, traffic | {"slope": 1.5}, features=["x0"])
    assert increase > 0.03 and status.state == "rejected"


def test_an_offset_may_become_a_feature_but_not_be_dropped_after_a_retrain_without_the_gate(hours):
    assert hours.run_retrain(40_000, {}, gate=False, **PRIOR_OFFSET)[0].gate is None
    status, increase = hours.run_retrain(40_000, {}, features=["x0"])
    assert increase > 0.05 and status.state == "rejected" and "expected log-loss" in status.reason
    status, increase = hours.run_retrain(40_000, {}, **PRIOR_FEATURE)
    assert increase < 0.005 and status.state == "published"


@pytest.mark.parametrize("omits_worthless_column", [False, True])
def test_the_gate_needs_no_stored_hessian(start_cluster, tmp_path, omits_worthless_column):
    (tmp_path / "data").mkdir()
    arguments, traffic = (tmp_path / "data", "--workers=1", "--curvature=pooled"), {"campaigns": range(500)}
    hours = Hours(start_cluster(*arguments, replica_count=1))
    settings = CATEGORY_SETTINGS | {"features": ["x0", "x1", "prior", "campaign"]}
    hours.run_retrain(40_000, traffic, **settings)
    hours.cluster.stop()
    (index,) = open_indexes(hours.cluster.state_directory)
    flip_byte(index.blobs.get_path(read_published_checkpoint(index, index.state.version).reference_digest))

    hours.cluster = start_cluster(*arguments, replica_count=1)
    status, increase = hours.run_retrain(600, traffic, **settings)
    assert increase > 0.05 and status.state == "rejected" and "categories that it uses" in status.reason
    status, increase = hours.run_retrain(40_000, traffic, **settings | {"features": ["x0", "x1", "campaign"]})
    assert increase > 0.05 and status.state == "rejected" and "the settings omit its column" in status.reason
    status, increase = hours.run_retrain(40_000, traffic, **CATEGORY_SETTINGS if omits_worthless_column else settings)
    assert increase < 0.005
    assert status.state == "published", status.reason


def test_a_costly_exclusion_is_rejected_under_drift_after_the_hessian_is_lost(start_cluster, tmp_path):
    generator, noise_names = np.random.default_rng(0), ["noise0", "noise1", "noise2"]
    for hour, slope in enumerate([0.8, 1.2]):
        columns = {name: generator.normal(size=40_000) for name in ("relevance", *noise_names)}
        correlated = generator.normal(size=40_000) + 0.5 * generator.normal(size=(len(NUMERIC_NAMES), 40_000))
        columns["flag"] = (generator.random(40_000) < 0.01).astype(float)
        probabilities = expit(-3 + slope * columns["relevance"] + 0.8 * correlated.mean(axis=0) + 4.5 * columns["flag"])
        columns |= dict(zip(NUMERIC_NAMES, correlated, strict=True))
        columns["label"] = generator.random(40_000) < probabilities
        write_columns(tmp_path / f"data/hour-{hour}/shard-0.parquet", columns)

    def run_retrain(snapshot, **settings):
        return cluster.client.wait_for_retrain(cluster.client.submit_retrain(snapshot, **settings), timeout_seconds=120)

    arguments = tmp_path / "data", "--workers=1", "--curvature=pooled"
    cluster = start_cluster(*arguments, replica_count=1)
    run_retrain("hour-0")
    cluster.stop()
    (index,) = open_indexes(cluster.state_directory)
    flip_byte(index.blobs.get_path(read_published_checkpoint(index, index.state.version).reference_digest))
    cluster = start_cluster(*arguments, replica_count=1)
    for names in NUMERIC_NAMES, ["flag"]:
        status = run_retrain("hour-1", exclude=names)
        assert status.state == "rejected" and "the settings omit its column" in status.reason
    assert run_retrain("hour-1").state == "published"
    assert run_retrain("hour-1", exclude=noise_names).state == "published"


@pytest.mark.parametrize(
    ("served_settings", "settings"),
    [
        (PRIOR_FEATURE, {"features": ["x0"]}),
        (PRIOR_OFFSET, {"features": ["x0"]}),
        ({"offset": "prior"}, {}),
        ({"exclude": ["x1", "x2"]}, {"exclude": ["x1"]}),
        (CATEGORY_SETTINGS, CATEGORY_SETTINGS | {"features": ["x0", "campaign"]}),
    ],
    ids=["feature", "offset", "offset without features", "unrelated exclusion", "encoded"],
)
def test_a_column_that_has_left_the_files_may_leave_the_settings(hours, served_settings, settings):
    hours.run_retrain(40_000, {}, **served_settings)
    status, increase = hours.run_retrain(40_000, {}, absent_column="prior", **settings)
    assert increase > 0.05 and status.state == "published", status.reason


@pytest.mark.parametrize("served_settings", [PRIOR_FEATURE, PRIOR_OFFSET], ids=["feature", "offset"])
def test_a_column_that_has_left_the_files_and_the_settings_does_not_excuse_a_bad_hour(hours, served_settings):
    hours.run_retrain(40_000, {}, **served_settings)
    for row_count, traffic in (40_000, {"eligible_share": 0.3}), (300, {}):
        status, _ = hours.run_retrain(row_count, traffic, absent_column="prior", features=NUMERIC_NAMES)
        assert status.state == "rejected" and "omit its column" not in status.reason


def test_a_column_that_the_files_have_is_charged_beside_one_that_has_left_them(hours):
    hours.run_retrain(40_000, {}, features=["x0", "x1", "prior"])
    status, _ = hours.run_retrain(40_000, {}, absent_column="prior", features=["x1"])
    assert status.state == "rejected" and status.reason.endswith("the settings omit its column 'x0'")


def test_a_worthless_column_may_be_excluded_as_a_valuable_one_leaves_the_files(hours):
    hours.run_retrain(40_000, {})
    status, _ = hours.run_retrain(40_000, {}, absent_column="prior", exclude=["x1"])
    assert status.state == "published", status.reason


def test_a_better_model_without_a_valuable_column_is_published_as_a_sale_starts(hours):
    hours.run_retrain(40_000, {}, **PRIOR_FEATURE)
    status, increase = hours.run_retrain(40_000, {"intercept": 0.0}, features=["x0"])
    assert increase < -0.05
    assert status.state == "published", status.reason


def test_a_worthless_offset_with_a_large_mean_may_be_dropped_in_a_less_predictable_hour(hours):
    traffic = {"prior_mean": -14.0, "intercept": 12.0, "prior_deviation": 0.01}
    hours.run_retrain(100_000, traffic | {"slope": 1.5}, **PRIOR_OFFSET)
    status, increase = hours.run_retrain(100_000, traffic, features=["x0"])
    assert increase < 0
    assert status.state == "published", status.reason


def test_an_offset_may_be_replaced_after_an_ungated_retrain_of_an_earlier_release(start_cluster, tmp_path):
    """An independent window is not scored without the gate either."""
    (tmp_path / "data").mkdir()
    arguments = tmp_path / "data", "--workers=1"
    retrains = Hours(start_cluster(*arguments, "--set=snapshots.independent_windows=true", replica_count=1))
    retrains.run_retrain(40_000, {}, gate=False, **PRIOR_OFFSET)
    retrains.cluster.stop()
    retrains.cluster = start_cluster(*arguments, replica_count=1)
    status, increase = retrains.run_retrain(40_000, {}, **PRIOR_FEATURE)
    assert increase < 0.005
    assert status.state == "published", status.reason
