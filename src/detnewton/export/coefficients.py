"""A model's coefficients by raw input column, which is how the exports hold them."""

from dataclasses import dataclass

from detnewton.model import Model
from detnewton.objective.encoder import get_category_offsets, list_spellings
from detnewton.objective.encoding import InputColumn


@dataclass(frozen=True)
class CategoryTable:
    coefficients: dict[str, float]
    """By every spelling of a category that has a feature."""
    other_coefficient: float


@dataclass(frozen=True)
class InputCoefficients:
    """Each list is in the order of `Model.list_input_columns`."""

    numeric: list[float]
    missing: list[float]
    """What a missing cell adds to the margin, for each numeric column that may have one. The offset may not."""
    categorical: list[CategoryTable]


def group_coefficients(model: Model) -> InputCoefficients:
    encoding, remaining = model.encoding, iter(model.coefficients)
    result = InputCoefficients([], [], [])
    for column in encoding.columns if encoding else map(InputColumn, model.feature_names):
        values = [next(remaining) for _ in column.list_features()]
        if column.categories is None:
            result.numeric.append(values[0])
            if encoding and encoding.allows_missing:
                result.missing.append(values[1] if column.has_indicator else 0.0)
        else:
            offsets, other_offset = get_category_offsets(column)
            table = {text: values[offset] for category, offset in offsets.items() for text in list_spellings(category)}
            result.categorical.append(CategoryTable(table, values[other_offset]))
    if model.offset_column is not None:
        result.numeric.append(1.0)
    return result
