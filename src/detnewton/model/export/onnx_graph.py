"""A model as an ONNX graph.

The graph computes in float64. The ONNX-ML `LinearClassifier` stores float32 coefficients, whose rounding error exceeds
the whole margin when a column's mean is large compared with its deviation. Only the lookup of categories needs ONNX-ML.
"""

import json
import math
from typing import Any

import numpy as np
import onnx
import pyarrow as pa
import pyarrow.compute as pc
from onnx import TensorProto, helper, numpy_helper
from onnx.reference import ReferenceEvaluator
from onnx.reference.op_run import OpRun

from detnewton.model import Model
from detnewton.model.categories import EXACT_INTEGER_LIMITS, PADDING_CHARACTERS, TEXT_CELL
from detnewton.model.encoding import CategoryType
from detnewton.model.export.lookup_table import build_lookup_table, build_unlisted_pattern, matches_numbers
from detnewton.model.export.verification import verify_scores
from detnewton.model.terms import CategoryTerm, NumericTerm

_OPSET_VERSION = 13
_REGEX_OPSET_VERSION = 20
_ML_DOMAIN = "ai.onnx.ml"
_ML_OPSET_VERSION = 2
_SHORT_SCIENTIFIC_NUMBER = r"[+-]?[0-9]{1,7}(?:\.[0-9]{1,8}0*[eE][+-]?|[eE][+-])0?[0-9]{1,2}"
"""With at most 15 significant digits, its float64 is an integer only if the number is."""


class RegexFullMatch(OpRun):
    """Verifies an export with RE2, as ONNX Runtime runs it. `ReferenceEvaluator` finds an operator by class name."""

    op_domain = ""

    def _run(self, cells: np.ndarray, pattern: str) -> tuple[np.ndarray]:
        return (np.array(pc.match_substring_regex(pa.array(cells.tolist(), pa.string()), f"^(?:{pattern})$"), bool),)


class StringSplit(OpRun):
    """As ONNX Runtime runs it with `maxsplit` 0. In a runtime that keeps trailing spaces, such a cell scores NaN."""

    op_domain = ""

    def _run(self, cells: np.ndarray, **_attributes: Any) -> tuple[np.ndarray, np.ndarray]:
        return np.array([[cell.strip(" ")] for cell in cells.tolist()], object), np.ones(len(cells), np.int64)


class _GraphBuilder:
    """Each method returns the name of the value that it adds. No name comes from the model."""

    def __init__(self) -> None:
        self.nodes: list[onnx.NodeProto] = []
        self.constants: list[TensorProto] = []

    def add_constant(self, values: Any, dtype: type = np.float64, name: str = "") -> str:
        self.constants.append(numpy_helper.from_array(np.array(values, dtype), name or f"c{len(self.constants)}"))
        return self.constants[-1].name

    def add_node(self, operator: str, *inputs: str, output: str = "", **attributes: Any) -> str:
        output = output or f"{operator.lower()}{len(self.nodes)}"
        self.nodes.append(helper.make_node(operator, inputs, [output], **attributes))
        return output


def _add_numeric_terms(builder: _GraphBuilder, numeric_terms: list[NumericTerm]) -> str:
    numeric = builder.add_constant([term.coefficient for term in numeric_terms], name="coefficients")
    if not any(term.allows_missing for term in numeric_terms):
        return builder.add_node("MatMul", "features", numeric)
    missing = builder.add_constant([term.missing_margin for term in numeric_terms])
    is_missing = builder.add_node("Not", builder.add_node("Equal", "features", "features"))
    terms = builder.add_node("Where", is_missing, missing, builder.add_node("Mul", "features", numeric))
    return builder.add_node("ReduceSum", terms, builder.add_constant([1], np.int64), keepdims=0)


def _add_space_removal(builder: _GraphBuilder, cells: str) -> str:
    """Return `cells` without leading and trailing spaces. One more cell gives the parts a column if all are blank."""
    extended = builder.add_node("Concat", cells, builder.add_constant(["0"], object), axis=0)
    parts = builder.add_node("StringSplit", extended, maxsplit=0)
    builder.nodes[-1].output.append(f"{parts}_counts")
    trimmed = builder.add_node("Gather", parts, builder.add_constant(0, np.int64), axis=1)
    return builder.add_node("Slice", trimmed, *(builder.add_constant([bound], np.int64) for bound in (0, -1)))


def _add_exponent_removal(builder: _GraphBuilder, cells: str) -> str:
    """Return `cells` with the digits of each integer that has an exponent and is exact in float32."""
    has_exponent = builder.add_node("RegexFullMatch", cells, pattern=_SHORT_SCIENTIFIC_NUMBER)
    texts = builder.add_node("Where", has_exponent, cells, builder.add_constant("0.5", object))
    numbers = builder.add_node("Cast", texts, to=TensorProto.DOUBLE)
    limit = builder.add_constant(EXACT_INTEGER_LIMITS[np.float32])
    is_small = builder.add_node("Less", builder.add_node("Abs", numbers), limit)
    small_numbers = builder.add_node("Where", is_small, numbers, builder.add_constant(0.5))
    is_integer = builder.add_node("Equal", small_numbers, builder.add_node("Floor", small_numbers))
    integers = builder.add_node("Cast", small_numbers, to=TensorProto.INT64)
    return builder.add_node("Where", is_integer, builder.add_node("Cast", integers, to=TensorProto.STRING), cells)


def _add_category_term(builder: _GraphBuilder, index: int, term: CategoryTerm) -> str:
    table = build_lookup_table(term) or {"": term.other_coefficient}  # LabelEncoder needs a key.
    cells = builder.add_node("Gather", "categories", builder.add_constant(index, np.int64), axis=1)
    is_text = None
    if term.column.category_type is CategoryType.BINARY:
        is_text = builder.add_node("RegexFullMatch", cells, pattern=TEXT_CELL.pattern)
        cells = builder.add_node("Where", is_text, _add_space_removal(builder, cells), cells)
    elif term.encoder.matches_values:
        cells = _add_space_removal(builder, cells)
    if term.column.category_type and matches_numbers(term):
        cells = _add_exponent_removal(builder, cells)
    indices = builder.add_node(
        "LabelEncoder",
        cells,
        domain=_ML_DOMAIN,
        keys_strings=list(table),
        values_int64s=range(len(table)),
        default_int64=len(table),
    )
    margins = builder.add_node("Gather", builder.add_constant([*table.values(), term.other_coefficient]), indices)
    if not term.encoder.matches_values:
        return margins
    padding = "".join(rf"\x{{{ord(character):x}}}" for character in PADDING_CHARACTERS)
    pattern = f"{build_unlisted_pattern(term)}|(?s:[{padding}].*|.*[{padding}])"
    is_unlisted = builder.add_node("Equal", indices, builder.add_constant(len(table), np.int64))
    is_undecided = builder.add_node("And", is_unlisted, builder.add_node("RegexFullMatch", cells, pattern=pattern))
    is_undecided = builder.add_node("And", is_undecided, is_text) if is_text else is_undecided
    return builder.add_node("Where", is_undecided, builder.add_constant(math.nan), margins)


def _build_graph(model: Model) -> onnx.ModelProto:
    builder, scorer = _GraphBuilder(), model.scorer
    numeric_names, categorical_names = model.list_input_columns()
    terms = [_add_numeric_terms(builder, scorer.numeric_terms)] if numeric_names else []
    terms += [_add_category_term(builder, index, term) for index, term in enumerate(scorer.category_terms)]
    products = terms[0] if len(terms) == 1 else builder.add_node("Sum", *terms)
    builder.add_node("Add", products, builder.add_constant(model.intercept, name="intercept"), output="margin")
    # ONNX Runtime's Sigmoid has a small absolute error, but a large relative error in the lower tail.
    inverse_odds, one = builder.add_node("Exp", builder.add_node("Neg", "margin")), builder.add_constant(1.0)
    builder.add_node("Div", one, builder.add_node("Add", inverse_odds, one), output="probability")
    inputs = (("features", TensorProto.DOUBLE, numeric_names), ("categories", TensorProto.STRING, categorical_names))
    graph = helper.make_graph(
        nodes=builder.nodes,
        name="logistic_regression",
        inputs=[
            helper.make_tensor_value_info(name, element_type, ["row_count", len(columns)])
            for name, element_type, columns in inputs
            if columns
        ],
        outputs=[
            helper.make_tensor_value_info(name, TensorProto.DOUBLE, ["row_count"]) for name in ("probability", "margin")
        ],
        initializer=builder.constants,
    )
    has_regex = any(node.op_type == "RegexFullMatch" for node in builder.nodes)
    opsets = [helper.make_opsetid("", _REGEX_OPSET_VERSION if has_regex else _OPSET_VERSION)]
    properties = {
        "format_version": str(model.format_version),
        "input_columns": json.dumps(numeric_names),
        "snapshot": model.snapshot,
    }
    if categorical_names:
        opsets.append(helper.make_opsetid(_ML_DOMAIN, _ML_OPSET_VERSION))
        properties["categorical_columns"] = json.dumps(categorical_names)
    if any(term.column.category_type for term in scorer.category_terms):
        properties["float_limits"] = json.dumps({key.__name__: limit for key, limit in EXACT_INTEGER_LIMITS.items()})
    ir_version = helper.find_min_ir_version_for(opsets)
    exported = helper.make_model(
        graph, producer_name="detnewton", model_version=model.version, ir_version=ir_version, opset_imports=opsets
    )
    helper.set_model_props(exported, properties)
    return exported


def encode_onnx(model: Model) -> bytes:
    """Return a graph from `features` and `categories`, ordered as `model.list_input_columns()`, to `probability`."""
    content: bytes = _build_graph(model).SerializeToString()
    onnx.checker.check_model(content, full_check=True)
    evaluator = ReferenceEvaluator(content, new_ops=[RegexFullMatch, StringSplit])

    def predict(numbers: np.ndarray, categories: np.ndarray) -> np.ndarray:
        return np.array(evaluator.run(["probability"], {"features": numbers, "categories": categories}))[0]  # type: ignore[no-any-return]

    verify_scores(model, predict, "ONNX")
    return content
