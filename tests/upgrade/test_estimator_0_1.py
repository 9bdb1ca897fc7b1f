"""The in-memory copy of the 0.1.0 estimator repeats the rounds that the release recorded."""

import json

import numpy as np

from testing.estimator_0_1 import Shard, run_hours
from testing.reference import read_dataset


def test_rounds_and_models_are_those_of_the_release(extract_fixture):
    data_directory = extract_fixture("data")
    responses = json.loads((extract_fixture("backup") / "responses.json").read_text())
    statuses = responses["/v1/retrains"]["retrains"][::-1][:2]
    feature_names = responses["/v1/models/1"]["feature_names"]
    hours = []
    for status in statuses:
        paths = sorted((data_directory / status["snapshot"]).glob("*.parquet"))
        datasets = [read_dataset([path], feature_names) for path in paths]
        hours.append([Shard(dataset.features, dataset.labels) for dataset in datasets])
    for result, status in zip(run_hours(hours), statuses, strict=True):
        assert result.model.converged
        assert result.round_kinds == [overview["kind"] for overview in status["rounds"]]
        expected = responses[f"/v1/models/{status['version']}"]
        np.testing.assert_allclose(result.model.coefficients, expected["coefficients"], rtol=1e-7)
