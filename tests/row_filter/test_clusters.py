"""Concurrent filtered retrains on a real cluster, against an independent solver on the rows that pandas selects."""

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from testing.cluster import run_cluster
from testing.filtered_rows import generate_columns, write_parts
from testing.known_issues import check_expectation, expect_known_issue
from testing.reference import Dataset, compute_gap

CODE = "__import__('os').system('false'); DROP TABLE rows; -- /* {0} %s \\"
FEATURES = ["x0", "x1", "x2", "x3", "x4"]
# pandas' nullable types have SQL's three-valued logic, except in `isin`.
FILTERS = {
    "country IN ('de', 'fr')": lambda f: (f.country == "de") | (f.country == "fr"),
    "country NOT IN ('de', 'fr')": lambda f: (f.country != "de") & (f.country != "fr"),
    "country IN ('de', NULL) OR age NOT IN (1, NULL)": lambda f: f.country == "de",
    "NOT (country = 'de' OR age > 5)": lambda f: ~((f.country == "de") | (f.age > 5)),
    "NOT (country = 'de' AND age > 5)": lambda f: ~((f.country == "de") & (f.age > 5)),
    "country = 'de' OR NOT score < 0.5 AND is_new": lambda f: (f.country == "de") | (~(f.score < 0.5) & f.is_new),
    "country IS NULL OR score IS NULL AND age IS NOT NULL": lambda f: f.country.isna() | f.score.isna() & f.age.notna(),
    "age NOT BETWEEN 2 AND 6 OR is_new IS NOT TRUE": lambda f: (f.age < 2) | (f.age > 6) | ~f.is_new.fillna(False),
    "score <> score OR score > x0 OR country = NULL": lambda f: f.score > f.x0,
    f"country = '{CODE.replace(chr(39), chr(39) * 2)}'": lambda f: f.country == CODE,
    "country = 'de'' OR ''1''=''1' OR country = ''": lambda f: f.country == "",
    "rank < 0.01": lambda f: f["rank"] < 0.01,
}


def generate_frame(seed, row_count=20_000):
    generator, columns = np.random.default_rng((seed, 1)), generate_columns(row_count, seed=seed)
    cells = {
        "country": (generator.choice(["de", "fr", "us", "DE", "", CODE], row_count), "string"),
        "age": (generator.integers(10, size=row_count), "Int64"),
        "score": (generator.random(row_count), "Float64"),
        "is_new": (generator.random(row_count) < 0.5, "boolean"),
    }
    columns |= {
        name: pd.Series(v, dtype=kind).mask(generator.random(row_count) < 0.2) for name, (v, kind) in cells.items()
    }
    return pd.DataFrame(columns | {"rank": generator.random(row_count)})


def write_frame(directory, frame, part_count=4):
    write_parts(directory, frame, part_count)
    return frame


def select_rows(frame, where):
    return frame[FILTERS[where](frame).fillna(False).astype(bool)]


def run_retrains(cluster, snapshot, requests):
    """Submit all `requests` at once, by model name. Return the final statuses."""
    client = cluster.client
    ids = [
        client.submit_retrain(snapshot, model=name, **{"features": FEATURES} | item) for name, item in requests.items()
    ]
    return [client.wait_for_retrain(retrain_id, timeout_seconds=180) for retrain_id in ids]


def assert_optimum(cluster, status, rows, weights=None):
    assert status.state == "published", status.reason
    model = cluster.client.get_model(status.version)
    assert (model.converged, model.coverage, model.row_count) == (True, 1, len(rows))
    dataset = Dataset(rows[model.feature_names].to_numpy(float), rows[model.label].to_numpy(float), weights)
    assert compute_gap(dataset, model.l2, model.coefficients, model.intercept) <= 1e-8
    return model


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("filters")
    write_frame(directory / "data/hour-0", generate_frame(0))
    with run_cluster(directory / "data", directory / "state", "--workers=2", replica_count=1) as cluster:
        yield cluster


def test_each_model_has_the_rows_for_which_its_condition_is_true(cluster):
    statuses = run_retrains(cluster, "hour-0", {f"logic-{i}": {"where": where} for i, where in enumerate(FILTERS)})
    for where, status in zip(FILTERS, statuses, strict=True):
        assert assert_optimum(cluster, status, select_rows(generate_frame(0), where)).where == where


def test_filter_without_rows_fails_only_its_own_model(cluster):
    where = "country IN ('de', 'fr')"
    conditions = {"unknown": "country NOT IN ('de', NULL)", "false": "age > 99", "some": where}
    *empty, other = run_retrains(cluster, "hour-0", {name: {"where": text} for name, text in conditions.items()})
    for status in empty:
        assert (status.state, status.is_input_error) == ("failed", True) and "where" in status.reason
    assert_optimum(cluster, other, select_rows(generate_frame(0), where))


def test_window_filters_each_snapshot_and_follows_a_changed_filter(cluster):
    frames = [generate_frame(hour) for hour in (1, 2, 3)]
    frames[1]["country"] = pd.array(["us"] * len(frames[1]), "string")  # The first filter selects none of hour-2.
    for hour, frame in enumerate(frames, 1):
        write_frame(cluster.data_directory / f"hour-{hour}", frame)
    for where in "country IN ('de', 'fr')", "NOT (country = 'de' AND age > 5)":
        [status] = run_retrains(cluster, "hour-3", {"window": {"where": where, "window": 3, "half_life": 1.0}})
        rows = [select_rows(frame, where) for frame in frames]
        weights = np.repeat([0.25, 0.5, 1], list(map(len, rows)))
        assert_optimum(cluster, status, pd.concat(rows), weights)


def test_gate_judges_only_the_selected_rows(cluster):
    """In hour-5, de and fr lose their clicks, which are a quarter of all."""
    where, other_where = list(FILTERS)[:2]
    requests = {"affected": {"where": where}, "unaffected": {"where": other_where}}
    write_frame(cluster.data_directory / "hour-4", generate_frame(4))
    assert {status.state for status in run_retrains(cluster, "hour-4", requests)} == {"published"}
    frame = generate_frame(5)
    frame.loc[select_rows(frame, where).index[::10].symmetric_difference(select_rows(frame, where).index), "label"] = 0
    frame.loc[frame.country.isna(), "x0"] = np.float32(1e9)
    write_frame(cluster.data_directory / "hour-5", frame)
    affected, unaffected = run_retrains(cluster, "hour-5", requests)
    assert affected.state == "rejected" and "click" in affected.reason
    assert_optimum(cluster, unaffected, select_rows(frame, other_where))


def test_invalid_cells_fail_only_the_model_that_selects_them(cluster):
    frame, (where, other_where) = generate_frame(6), list(FILTERS)[:2]
    indices = select_rows(frame, other_where).index
    frame.loc[indices[0::3], "x1"], frame.loc[indices[1::3], "x2"], frame.loc[indices[2::3], "label"] = (
        np.nan,
        np.inf,
        7,
    )
    write_frame(cluster.data_directory / "hour-6", frame)
    requests = {"invalid": {"where": other_where}, "valid": {"where": where}, "unfiltered": {}}
    invalid, valid, unfiltered = run_retrains(cluster, "hour-6", requests)
    assert [(status.state, status.is_input_error) for status in (invalid, unfiltered)] == [("failed", True)] * 2
    assert_optimum(cluster, valid, select_rows(frame, where))
    [late] = run_retrains(cluster, "hour-6", {"late": {"where": other_where, "features": ["x1"]}})
    assert late.state == "failed"


def test_id_models_have_only_the_ids_of_their_rows(cluster):
    frame = generate_frame(7)
    frame["ad"] = np.random.default_rng(7).integers(30, size=len(frame)) + 20 * frame.country.isin(["de", "fr"])
    write_frame(cluster.data_directory / "hour-7", frame)
    conditions = list(FILTERS)[:2]
    requests = {
        f"ids-{index}": {"where": where, "ids": ["ad"], "features": [*FEATURES, "ad"]}
        for index, where in enumerate(conditions)
    }
    for where, status in zip(conditions, run_retrains(cluster, "hour-7", requests), strict=True):
        assert status.state == "published", status.reason
        model, rows = cluster.client.get_model(status.version), select_rows(frame, where)
        ads, scale = np.unique(rows.ad).tolist(), (model.l2 / model.ids.l2) ** 0.5
        assert list(model.ids.id_counts) == [len(ads)]
        features = np.column_stack([rows[FEATURES], *(scale * (rows.ad == ad) for ad in ads)])
        point = [*model.coefficients, *(model.find_id_coefficient("ad", ad) / scale for ad in ads)]
        assert compute_gap(Dataset(features, rows.label.to_numpy()), model.l2, point, model.intercept) <= 1e-6


def write_large_hour(directory, seed, row_count=1_000_000):
    """Return the rows of three filters. The two small sets have other coefficients, and one is in the last file."""
    generator, frame = np.random.default_rng((seed, 1)), pd.DataFrame(generate_columns(row_count, seed=seed))
    frame["rank"], frame["position"] = generator.random(row_count, np.float32), np.arange(row_count, 0, -1, np.int32)
    is_rare = (frame["rank"] < 0.001) | (frame.position < 3000)
    frame["label"] = np.where(is_rare, generator.random(row_count) < expit(1 - frame.x0), frame.label)
    write_frame(directory, frame, 16)
    return {where: frame.query(where) for where in ("rank < 0.001", "rank >= 0.5", "position < 3000")}


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    """Yield a cluster whose memory holds only a part of an hour, and the results of `write_large_hour`."""
    directory = tmp_path_factory.mktemp("summaries")
    hours = [write_large_hour(directory / f"data/hour-{hour}", hour) for hour in range(2)]
    options = "--workers=2", "--memory-limit=12MB"
    with run_cluster(directory / "data", directory / "state", *options, replica_count=1) as cluster:
        yield cluster, hours


def count_read_bytes(cluster, status):
    return [sum(cluster.client.get_round(item.version).read_byte_counts.values()) for item in status.rounds]


@expect_known_issue("a chunk without selected rows takes memory, and the pilot has no row for an anchor")
def test_rows_of_the_last_file_need_one_read(small_cluster):
    cluster, _ = small_cluster
    [status] = run_retrains(cluster, "hour-0", {"last": {"where": "position < 3000"}})
    first_count, *later_counts = count_read_bytes(cluster, status)
    check_expectation(sum(later_counts) < 0.1 * first_count, later_counts)


def test_selective_filters_converge_beyond_memory(small_cluster):
    cluster, hours = small_cluster
    [status] = run_retrains(cluster, "hour-0", {"model-0": {"where": "rank < 0.001"}})
    assert assert_optimum(cluster, status, hours[0]["rank < 0.001"]).convergence_check == "sampled"
    first_count, *later_counts = count_read_bytes(cluster, status)
    assert sum(later_counts) < 0.1 * first_count
    requests = {f"model-{index}": {"where": where} for index, where in enumerate(hours[1])}
    for status, rows in zip(run_retrains(cluster, "hour-1", requests), hours[1].values(), strict=True):
        assert_optimum(cluster, status, rows)
