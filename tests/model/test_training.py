"""Training with `missing` and `categorical`, on real processes."""

import shlex

import numpy as np
import pandas as pd
import pytest
from scipy.special import expit

from detnewton import Model
from testing.commands import run_command
from tests.model.training import OPTIONS, compute_encoded_gap, publish_snapshot, run_single_replica, write_frames


def build_frame(seed, row_count=2000, sites=("news", "007", "a,b")):
    generator = np.random.default_rng(seed)
    frame = pd.DataFrame(
        {
            "price": generator.normal(size=row_count),
            "site": generator.choice(sites, row_count),
            "slot": generator.integers(1, 4, row_count),
            "age": generator.normal(40, 10, row_count),
        }
    )
    is_missing = generator.random(row_count) < 0.2
    margins = np.where(is_missing, 1, frame["price"]) + (frame["site"] == "news") - 0.5 * frame["slot"]
    return frame.assign(price=frame["price"].mask(is_missing), label=generator.random(row_count) < expit(margins))


def test_vocabulary_and_indicators_come_from_every_file(tmp_path):
    frames = [build_frame(0, 40_000), build_frame(1), build_frame(2, 40, ["late"])]
    frames[2].loc[39, ["site", "age"]] = "rare", None
    write_frames(tmp_path / "data", frames[:2])
    frames[2].to_csv(tmp_path / "data" / "last.csv", index=False)
    options = ["--missing", "indicator", "--categorical", "s*", "--workers", 3, "--memory-limit", "1MB"]
    result = run_command("train", tmp_path / "data", *options, "--l2", 1e-4, "--state-directory", "state", cwd=tmp_path)
    assert result.returncode == 0, result.stderr
    model = Model.load(tmp_path / "model.json")
    assert model.feature_names == [
        *("price", "price=missing", 'site="007"', 'site="a,b"', 'site="late"', 'site="news"', "site=other"),
        *('slot="1"', 'slot="2"', 'slot="3"', "slot=other", "age", "age=missing"),
    ]
    assert compute_encoded_gap(model, frames, tmp_path) <= 1e-8


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_one_error_lists_every_column_and_its_options_work(tmp_path, suffix):
    (tmp_path / "data").mkdir()
    for index in range(2):
        frame = build_frame(index).assign(**{"it's, [a] $name": "x", "time": pd.Timestamp("2027-01-01")})
        frame.loc[1999, "age"] = None if index else 30
        getattr(frame, f"to_{suffix}")(tmp_path / "data" / f"part-{index}.{suffix}", index=False)
    refused = run_command("train", "data", cwd=tmp_path)
    (error,) = [line for line in refused.stderr.splitlines() if line.startswith("error: ")]
    assert refused.returncode == 2
    assert "missing cells in ['price', 'age']; text in ['site', \"it's, [a] $name\"" in error
    assert ("an unsupported type in ['time']" if suffix == "parquet" else "$name\", 'time']") in error
    result = run_command("train", "data", *shlex.split(error.rpartition(", add ")[2]), cwd=tmp_path)
    assert result.returncode == 0, result.stderr
    assert {"age=missing", 'site="007"'} < set(Model.load(tmp_path / "model.json").feature_names)


def test_warm_start_gate_and_window_follow_a_changing_vocabulary(tmp_path):
    hours = [[build_frame(0, 20_000, ["news", "old", "sport"])], [build_frame(1, 20_000, ["a", "news", "sport"])]]
    hours[0][0].loc[:999, ["site", "label"]] = [(f"rare-{index}", index % 2 > 0) for index in range(1000)]
    for index, frames in enumerate(hours):
        write_frames(tmp_path / "data" / f"hour-{index}", frames)
    with run_single_replica(tmp_path, "--workers", 2) as cluster:
        first, _ = publish_snapshot(cluster, "hour-0")
        second, status = publish_snapshot(cluster, "hour-1")
        window, _ = publish_snapshot(cluster, "hour-1", window=2)
    audit = run_command("audit", "--state-directory", tmp_path / "state")
    assert audit.returncode == 0, audit.stderr
    assert set(first.feature_names) ^ set(second.feature_names) == {'site="old"', 'site="a"'}
    assert set(window.feature_names) == {*first.feature_names, *second.feature_names}
    assert compute_encoded_gap(second, hours[1], tmp_path) <= 1e-8
    assert compute_encoded_gap(window, hours[0] + hours[1], tmp_path) <= 1e-8
    probabilities, labels = first.predict_proba(hours[1][0]), hours[1][0]["label"]
    served_loss = -np.log(np.where(labels, probabilities, 1 - probabilities)).mean()
    assert status.gate.overall.current.log_loss == pytest.approx(served_loss, rel=1e-6)
    assert status.rounds[0].loss == pytest.approx(served_loss, abs=1e-3)


@pytest.mark.parametrize("fault", ["pause_node", "kill_node"])
def test_peers_profile_the_splits_of_a_failed_worker(tmp_path, fault):
    frames = [build_frame(index, 30_000, [f"site-{index}"]) for index in range(6)]
    write_frames(tmp_path / "data" / "hour", frames)
    with run_single_replica(tmp_path, "--workers", 3) as cluster:
        name = cluster.read_description()["workers"][0]["name"]
        retrain_id = cluster.client.submit_retrain("hour", **OPTIONS)
        getattr(cluster, fault)(name)
        assert cluster.client.wait_for_retrain(retrain_id, timeout_seconds=60).state == "published"
        model = cluster.client.get_model()
    assert (model.coverage, len(model.encoding.columns[1].categories)) == (1, 6)
    assert compute_encoded_gap(model, frames, tmp_path) <= 1e-8


def test_shard_workers_train_without_an_invalid_shard(tmp_path):
    frames = [build_frame(0, 20_000), build_frame(1, 20_000), build_frame(2, 100).assign(age="unknown")]
    write_frames(tmp_path / "data" / "hour", frames)
    with run_single_replica(tmp_path) as cluster:
        model, status = publish_snapshot(cluster, "hour")
    assert model.missing_shards == ["part-02"]
    assert status.shard_errors["part-02"].endswith("add --categorical site,slot,age")
    assert compute_encoded_gap(model, frames[:2], tmp_path) <= 1e-8
