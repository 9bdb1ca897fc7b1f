"""A model as an ONNX graph.

The graph uses core operators in float64. The ONNX-ML `LinearClassifier` stores float32 coefficients, whose rounding
error exceeds the whole margin when a column's mean is large compared with its deviation.
"""

import json

import numpy as np
import onnx
from onnx import TensorProto, helper, numpy_helper
from onnx.reference import ReferenceEvaluator

from detnewton.export.verification import verify_scores
from detnewton.model import MODEL_FORMAT_VERSION, Model

_OPSET_VERSION = 13
_IR_VERSION = 7


def _build_graph(model: Model) -> onnx.ModelProto:
    terms = model.list_terms()
    graph = helper.make_graph(
        nodes=[
            helper.make_node("MatMul", ["features", "coefficients"], ["products"]),
            helper.make_node("Add", ["products", "intercept"], ["margin"]),
            # ONNX Runtime's Sigmoid has a small absolute error, but a large relative error in the lower tail.
            helper.make_node("Neg", ["margin"], ["negated_margin"]),
            helper.make_node("Exp", ["negated_margin"], ["inverse_odds"]),
            helper.make_node("Add", ["inverse_odds", "one"], ["inverse_probability"]),
            helper.make_node("Div", ["one", "inverse_probability"], ["probability"]),
        ],
        name="logistic_regression",
        inputs=[helper.make_tensor_value_info("features", TensorProto.DOUBLE, ["row_count", len(terms)])],
        outputs=[
            helper.make_tensor_value_info(name, TensorProto.DOUBLE, ["row_count"]) for name in ("probability", "margin")
        ],
        initializer=[
            numpy_helper.from_array(np.array([coefficient for _, coefficient in terms], np.float64), "coefficients"),
            numpy_helper.from_array(np.array(model.intercept, np.float64), "intercept"),
            numpy_helper.from_array(np.array(1.0), "one"),
        ],
    )
    exported = helper.make_model(
        graph,
        producer_name="detnewton",
        model_version=model.version,
        ir_version=_IR_VERSION,
        opset_imports=[helper.make_opsetid("", _OPSET_VERSION)],
    )
    properties = {
        "format_version": str(MODEL_FORMAT_VERSION),
        "input_columns": json.dumps([name for name, _ in terms]),
        "snapshot": model.snapshot,
    }
    helper.set_model_props(exported, properties)
    return exported


def encode_onnx(model: Model) -> bytes:
    """Return a graph from `features` (row_count, term_count), ordered as `model.list_terms()`, to `probability`."""
    content: bytes = _build_graph(model).SerializeToString()
    onnx.checker.check_model(content, full_check=True)
    evaluator = ReferenceEvaluator(content)
    verify_scores(model, lambda rows: np.asarray(evaluator.run(["probability"], {"features": rows}))[0], "ONNX")
    return content
