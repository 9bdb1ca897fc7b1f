"""Trains on data frames in a cluster, and compares the model with an independent encoding."""

import json

import pandas as pd
from msgspec.structs import replace

from testing.cluster import run_cluster
from testing.reference import compute_model_gap
from testing.retrains import publish_retrain

OPTIONS = {"missing": "indicator", "categorical": ["site", "slot"], "l2": 1e-4}


def write_frames(directory, frames):
    directory.mkdir(parents=True)
    for index, frame in enumerate(frames):
        frame.to_parquet(directory / f"part-{index:02d}.parquet", index=False)
    (directory / "_SUCCESS").touch()


def compute_encoded_gap(model, frames, directory):
    """Encode `frames` with pandas, from the model's feature names and origins alone."""
    frame, features = pd.concat(frames, ignore_index=True), {}
    origins = {column.name: column.origin for column in model.encoding.columns if column.origin}
    coefficients = dict(zip(model.feature_names, model.coefficients, strict=True))
    for column, origin in origins.items():
        coefficients[f"{column}=missing"] -= coefficients[column] * origin
    model = replace(model, coefficients=list(coefficients.values()))
    for name in model.feature_names:
        column, _, suffix = name.partition("=")
        if suffix == "other":
            features[name] = 1 - sum(values for key, values in features.items() if key.startswith(f"{column}="))
            features[name] -= frame[column].isna()
        elif suffix.startswith('"'):
            features[name] = frame[column].astype(str) == json.loads(suffix)
        else:
            features[name] = frame[column].isna() if suffix else frame[column].fillna(origins.get(column, 0))
    pd.DataFrame(features).assign(label=frame["label"]).to_parquet(directory / "encoded.parquet")
    return compute_model_gap(model, [directory / "encoded.parquet"])


def run_single_replica(directory, *options):
    return run_cluster(directory / "data", directory / "state", *options, replica_count=1)


def publish_snapshot(cluster, snapshot, **options):
    status = publish_retrain(cluster.client, snapshot, **OPTIONS | options)
    return cluster.client.get_model(), status
