"""Rows for Delta Lake and Iceberg tables, and an independent solver."""

import numpy as np
import pyarrow as pa
from deltalake import DeltaTable, write_deltalake
from pyiceberg.catalog import load_catalog
from sklearn.linear_model import LogisticRegression

from detnewton.cluster.training import open_trainer
from detnewton.config.coordinator import SnapshotSettings
from detnewton.formats.settings import RetrainSpec, TrainingSettings
from detnewton.nodes.coordinator.inputs.listing import identify_files
from detnewton.nodes.coordinator.inputs.window import list_window

L2 = 1e-3
CLUSTER_OPTIONS = "--workers", 2, "--l2", L2, "--set", "training.gate=false"


def create_rows(hour, seed, row_count=3000):
    random = np.random.default_rng(seed)
    x, y = random.normal(size=(2, row_count))
    labels = (random.logistic(size=row_count) < x - 0.5 * y).astype(np.int64)
    return pa.table({"x": x, "y": y, "label": labels, "hour": np.full(row_count, hour)})


def train_model(location, **settings):
    with open_trainer(location, TrainingSettings(l2=L2, **settings), worker_count=2) as trainer:
        return trainer.run_retrain().model


def assert_optimum(model, rows):
    solver = LogisticRegression(C=1 / (L2 * len(rows)), tol=1e-10, solver="newton-cholesky")
    solver.fit(np.column_stack([rows[name] for name in model.feature_names]), rows["label"].to_numpy())
    assert model.row_count == len(rows)
    np.testing.assert_allclose(model.coefficients, solver.coef_[0], atol=1e-3)


def list_files(root, snapshot, table_version=None, **settings):
    spec = RetrainSpec(snapshot=snapshot, manifest=[], settings=TrainingSettings(**settings))
    return identify_files(list_window(SnapshotSettings(root=str(root)), spec, table_version=table_version))


def append_hours(path, hours, first_seed=0):
    for seed, hour in enumerate(hours, first_seed):
        write_deltalake(path, create_rows(hour, seed), partition_by=["hour"], mode="append")
    return path


def read_delta_rows(path, version, hours):
    rows = DeltaTable(path, int(version)).to_pyarrow_dataset().to_table()
    return rows.filter(np.isin(rows["hour"], hours))


def create_iceberg_table(directory):
    """The catalog's name is `test`."""
    catalog = load_catalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"file://{directory}")
    catalog.create_namespace("ads")
    table = catalog.create_table("ads.clicks", create_rows(1, 0).schema)
    table.update_spec().add_identity("hour").commit()
    return table


def wait_for_model(client, retrain_id):
    status = client.wait_for_retrain(retrain_id, timeout_seconds=60)
    assert status.state == "published", status.reason
    return client.get_model(status.version)


def run_retrain(client, snapshot, **fields):
    return wait_for_model(client, client.submit_retrain(snapshot, **fields))
