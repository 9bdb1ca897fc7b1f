"""A verdict depends on a snapshot's rows, and not on the files that hold them."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from scipy.special import expit

from testing.retrains import publish_retrain, run_retrain, stop_follow_ups
from testing.snapshot_files import write_stated_time
from tests.validation.population import Population
from tests.validation.trainer import Hour, Trainer

ROW_COUNTS = {"dense": 2000, "ids": 20_000}
"""They give both kinds of model an optimism of several percent."""
SETTINGS = {"dense": {"features": ["x*"], "l2": 1e-3}, "ids": {"features": ["x*", "id*"], "ids": ["id*"]}}
WORSE_SETTINGS = {"dense": {"l2": 1.0}, "ids": {"id_l2": 0.1}}
FILE_CHANGES = "touch", "rename", "compact", "add_column", "reorder"
MAX_LOSS_INCREASE = 0.01


def generate_table(kind, seed, row_count=None):
    row_count, generator = row_count or ROW_COUNTS[kind], np.random.default_rng([1, seed])
    effects = np.random.default_rng(0).normal(size=(6, 600))
    features = generator.normal(size=(120 if kind == "dense" else 1, row_count))
    columns, margins = (
        {f"x{i}": values for i, values in enumerate(features)},
        0.15 * effects[0, : len(features)] @ features,
    )
    if kind == "ids":
        ids = generator.integers(0, effects.shape[1], (len(effects), row_count))
        columns |= {f"id{index}": values for index, values in enumerate(ids)}
        margins += 0.35 * np.take_along_axis(effects, ids, axis=1).sum(axis=0)
    return pa.table(columns | {"label": generator.random(row_count) < expit(margins - 1)})


def write_snapshot(directory, table, file_count=2):
    directory.mkdir(parents=True, exist_ok=True)
    for path in directory.glob("*.parquet"):
        path.unlink()
    for index, rows in enumerate(np.array_split(np.arange(len(table)), file_count)):
        pq.write_table(table.take(rows), directory / f"part-{index}.parquet")
    (directory / "_SUCCESS").touch()


def change_files(directory, change, generator):
    paths = sorted(directory.glob("*.parquet"))
    if change == "compact":
        write_snapshot(directory, pa.concat_tables(map(pq.read_table, paths)), file_count=1)
        return
    for path in paths:
        table = pq.read_table(path)
        if change == "touch":
            path.touch()
        elif change == "rename":
            path.rename(path.with_name(f"renamed-{path.name}"))
        elif change == "add_column":
            pq.write_table(table.append_column("converted", [generator.random(len(table)) < 0.1]), path)
        else:
            pq.write_table(table.take(generator.permutation(len(table))), path)


def measure_loss_increase(client, version, kind):
    """Return the relative increase of the log-loss over that of the model in service, on new rows."""
    table = generate_table(kind, 99, 50_000)
    columns = {name: table[name].to_numpy() for name in table.column_names}
    margins = np.array([client.get_model(item).compute_margins(columns) for item in (version, "published")])
    loss, served_loss = np.logaddexp(0, np.where(columns["label"], -margins, margins)).mean(axis=1)
    return loss / served_loss - 1


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "data").mkdir()
    return start_cluster(tmp_path / "data", "--workers=1", replica_count=1)


@pytest.mark.parametrize("holdout_fraction", [0.0, 0.1])
@pytest.mark.parametrize("kind", ["dense", "ids"])
def test_replacing_files_changes_no_verdict(cluster, kind, holdout_fraction):
    client, root = cluster.client, cluster.data_directory
    generator = np.random.default_rng([len(kind), bool(holdout_fraction)])
    settings = SETTINGS[kind] | {"window": 3, "holdout_fraction": holdout_fraction}
    for hour in range(4):
        write_snapshot(root / f"hour-{hour}", generate_table(kind, hour))
    publish_retrain(client, "hour-2", **settings)
    stop_follow_ups(client)

    for change in None, *generator.permutation(FILE_CHANGES):
        for hour in range(3) if change else ():
            change_files(root / f"hour-{hour}", change, generator)
        for snapshot, is_worse in ("hour-2", False), ("hour-3", False), ("hour-3", True):
            fields = settings | (WORSE_SETTINGS[kind] if is_worse else {})
            status = run_retrain(client, snapshot, publish=False, **fields)

            assert (bool(status.gate.violations), status.skipped_snapshots) == (is_worse, {}), (change, snapshot)
            assert status.served_evaluation.is_in_sample == (snapshot == "hour-2")
            if change is None:
                assert (measure_loss_increase(client, status.version, kind) > MAX_LOSS_INCREASE) == is_worse


@pytest.mark.parametrize("served_fraction", [0.0, 0.01])
def test_a_new_holdout_changes_no_verdict(cluster, served_fraction):
    client, settings = cluster.client, SETTINGS["ids"] | {"window": 3}
    for hour in range(4):
        write_snapshot(cluster.data_directory / f"hour-{hour}", generate_table("ids", hour, 30_000))
    publish_retrain(client, "hour-2", holdout_fraction=served_fraction, **settings)

    for snapshot, is_worse in ("hour-2", False), ("hour-3", False), ("hour-3", True):
        fields = settings | (WORSE_SETTINGS["ids"] if is_worse else {})
        status = run_retrain(client, snapshot, publish=False, holdout_fraction=0.2, **fields)

        assert (measure_loss_increase(client, status.version, "ids") > MAX_LOSS_INCREASE) == is_worse
        assert (bool(status.gate.violations), status.skipped_snapshots) == (is_worse, {})


def test_a_recurring_name_is_new_traffic_only_at_another_time(cluster):
    client, root = cluster.client, cluster.data_directory
    settings = SETTINGS["ids"] | {"window": 3, "snapshot_pattern": "hour-%H"}
    for hour in range(4):
        write_snapshot(root / f"hour-{hour:02}", generate_table("ids", hour))
        write_stated_time(root / f"hour-{hour:02}", 3600 * hour)
    publish_retrain(client, "hour-02", logical_time=2 * 3600, **settings)
    stop_follow_ups(client)

    for hour in range(3):
        change_files(root / f"hour-{hour:02}", "touch", None)
    corrected = run_retrain(client, "hour-03", logical_time=3 * 3600, publish=False, **settings)
    assert (corrected.gate.violations, corrected.skipped_snapshots) == ([], {})

    for hour in range(3):
        write_snapshot(root / f"hour-{hour:02}", generate_table("ids", 24 + hour, 8000))
        write_stated_time(root / f"hour-{hour:02}", 3600 * (24 + hour))
    next_day = run_retrain(client, "hour-02", logical_time=26 * 3600, publish=False, **settings)
    assert measure_loss_increase(client, next_day.version, "ids") > MAX_LOSS_INCREASE
    assert next_day.gate.violations and not next_day.served_evaluation.is_in_sample


def test_a_name_without_a_time_may_be_a_correction_or_new_traffic(cluster):
    client, directory = cluster.client, cluster.data_directory / "latest"
    write_snapshot(directory, generate_table("ids", 0, 60_000))
    publish_retrain(client, "latest", **SETTINGS["ids"])
    stop_follow_ups(client)

    change_files(directory, "touch", None)
    publish_retrain(client, "latest", **SETTINGS["ids"])

    write_snapshot(directory, generate_table("ids", 1, 20_000))
    status = run_retrain(client, "latest", **SETTINGS["ids"])
    assert measure_loss_increase(client, status.version, "ids") > MAX_LOSS_INCREASE
    assert status.state == "rejected" and not status.served_evaluation.is_in_sample


def test_a_rewritten_snapshot_is_accepted_only_once():
    population, trainer = Population(0, 4, 0.1), Trainer(window=3)
    hours = [population.draw_hour(5000) for _ in range(4)]
    trainer.run_retrain(hours[:3])

    assert not trainer.run_retrain([Hour(hour.number, hour.sites) for hour in hours]).violations
    assert [item.snapshot for item in trainer.baseline.traffic] == [f"hour-{hour.number}" for hour in hours]
