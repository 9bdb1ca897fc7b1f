"""A model's exports, loaded and called on a data frame as docs/serving.md describes."""

import json

import onnxruntime
import skops.io

from detnewton.model.export.formats import ExportFormat, export_model


def load_onnx(model, directory, applies_float_limits=True):
    """Without `applies_float_limits`, the calling code is that of the manual of release 0.5.0."""
    export_model(model, ExportFormat.ONNX, directory / "model.onnx")
    session = onnxruntime.InferenceSession(directory / "model.onnx", providers=["CPUExecutionProvider"])
    metadata = session.get_modelmeta().custom_metadata_map
    float_limits = json.loads(metadata.get("float_limits", "{}")) if applies_float_limits else {}

    def predict_frame(frame):
        categories = frame[json.loads(metadata.get("categorical_columns", "[]"))]
        inputs = {
            "features": frame[json.loads(metadata["input_columns"])].to_numpy(float),
            "categories": categories.astype(object).astype("string").to_numpy(object, na_value=""),
        }
        (scores,) = session.run(["probability"], {item.name: inputs[item.name] for item in session.get_inputs()})
        for dtype, limit in float_limits.items():
            scores[(categories.select_dtypes(dtype).abs() >= limit).any(axis=1)] = float("nan")
        return scores

    return predict_frame


def load_skops(model, directory):
    export_model(model, ExportFormat.SKOPS, directory / "model.skops")
    estimator = skops.io.load(directory / "model.skops")
    return lambda frame: estimator.predict_proba(frame)[:, 1]
