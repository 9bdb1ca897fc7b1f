"""From training to serving, through the commands and the code that the documentation shows."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import onnxruntime
import pandas as pd
import pytest
import skops.io
from scipy.special import expit

from testing.commands import run_command, run_successfully
from testing.shards import write_shards

TRUE_COEFFICIENTS = {"zeta": 0.02, "alpha": -1.0, "mid": 30.0}
TRUE_INTERCEPT = -12.0
READER_MAIN = """
import os, ssl
context = ssl.create_default_context(cafile=os.environ["DETNEWTON_CA_FILE"])
for model in follow_models(os.environ["DETNEWTON_URLS"].split(","), os.environ["DETNEWTON_TOKEN"], context):
    print(model["version"], model["snapshot"])
"""


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    """Return the directory, the training rows and the JSON of a model trained with weights and offsets."""
    directory, generator = tmp_path_factory.mktemp("serving"), np.random.default_rng(0)
    frame = pd.DataFrame(generator.normal([500, 0, 0], [40, 1, 0.02], (100_000, 3)), columns=list(TRUE_COEFFICIENTS))
    margins = frame @ pd.Series(TRUE_COEFFICIENTS) + TRUE_INTERCEPT
    frame.insert(1, "exposure", generator.normal(size=len(frame)))
    frame.insert(0, "label", generator.random(len(frame)) < expit(margins + frame["exposure"]))
    frame.insert(3, "importance", generator.uniform(0.5, 2, len(frame)))
    (directory / "shards").mkdir()
    frame[::2].to_parquet(directory / "shards" / "a.parquet", index=False)
    frame[1::2][frame.columns[::-1]].to_parquet(directory / "shards" / "b.parquet", index=False)
    options = ["--l2", 1e-12, "--weight", "importance", "--offset", "exposure", "--output", directory / "model.json"]
    run_successfully("train", directory / "shards", *options)
    return directory, frame, json.loads((directory / "model.json").read_text())


def compute_dot_product_scores(model, frame):
    products = sum(
        value * frame[name] for name, value in zip(model["feature_names"], model["coefficients"], strict=True)
    )
    return expit(products + model["intercept"] + frame["exposure"]).to_numpy()


def test_each_name_has_its_own_coefficient_in_raw_units_in_every_format(trained):
    directory, frame, model = trained
    assert dict(zip(model["feature_names"], model["coefficients"], strict=True)) == pytest.approx(
        TRUE_COEFFICIENTS, rel=0.05
    )
    assert model["intercept"] == pytest.approx(TRUE_INTERCEPT, rel=0.05)
    for name in ("onnx", "skops"):
        run_successfully(
            "model", "export", "--input", directory / "model.json", "--format", name, "--output", directory / name
        )
    expected = compute_dot_product_scores(model, frame)
    session = onnxruntime.InferenceSession(directory / "onnx", providers=["CPUExecutionProvider"])
    inputs = frame[json.loads(session.get_modelmeta().custom_metadata_map["input_columns"])]
    np.testing.assert_allclose(session.run(["probability"], {"features": inputs.to_numpy()})[0], expected, rtol=1e-12)
    np.testing.assert_allclose(skops.io.load(directory / "skops").predict_proba(inputs)[:, 1], expected, rtol=1e-12)


def test_extra_and_reordered_columns_score_as_in_training_and_a_missing_offset_is_refused(trained, tmp_path):
    directory, frame, model = trained
    rows = frame.assign(fold="a")[["fold", "mid", "importance", "zeta", "exposure", "alpha"]]
    rows.to_parquet(tmp_path / "rows.parquet")
    run_successfully("predict", directory / "model.json", tmp_path / "rows.parquet", "--output", tmp_path / "p.parquet")
    probabilities = pd.read_parquet(tmp_path / "p.parquet")["probability"]
    np.testing.assert_allclose(probabilities, compute_dot_product_scores(model, frame), rtol=1e-12)
    # At the training optimum, the weighted mean of the scores equals the weighted click rate.
    assert np.average(probabilities - frame["label"], weights=frame["importance"]) == pytest.approx(0, abs=5e-5)

    rows.drop(columns="exposure").to_parquet(tmp_path / "rows.parquet")
    result = run_command("predict", directory / "model.json", tmp_path / "rows.parquet")
    assert (result.returncode, result.stdout) == (2, "")
    assert "'exposure'" in result.stderr


def test_documented_reader_sees_increasing_versions_across_a_replica_failure(tmp_path, start_cluster):
    text = (Path(__file__).parent.parent / "docs" / "serving.md").read_text()
    (script,) = (block for block in re.findall(r"```python\n(.*?)```", text, re.DOTALL) if "urllib" in block)
    script += READER_MAIN
    for hour in range(2):
        write_shards(tmp_path / "data" / f"hour-{hour}", seed=hour)
    cluster = start_cluster(tmp_path / "data", "--tls")
    environment = os.environ | {
        "DETNEWTON_URLS": ",".join(cluster.urls),
        "DETNEWTON_TOKEN": cluster.reader_token,
        "DETNEWTON_CA_FILE": cluster.ca_file,
    }
    with subprocess.Popen(
        [sys.executable, "-uc", script], env=environment, stdout=subprocess.PIPE, text=True
    ) as reader:
        try:
            for hour in range(2):
                status = cluster.client.wait_for_retrain(cluster.client.submit_retrain(f"hour-{hour}"))
                assert reader.stdout.readline().split() == [str(status.version), f"hour-{hour}"]
                if hour == 0:
                    cluster.kill_node("replica-0")
        finally:
            reader.kill()
