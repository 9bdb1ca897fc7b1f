"""Models with pandas frames in each of the layouts that pandas produces."""

import numpy as np
import pandas as pd

from detnewton.model.encoding import CategoryType, Encoding, InputColumn
from testing.models import build_encoded_model, build_model

CATEGORIES = tuple(f"value-{index}" for index in range(50))
_COLUMN_TYPES = {
    "fragmented": ["float64"],
    "mixed types": ["float64", "float32", "int64", "int8", "bool"],
    "nullable types": ["Float64", "Float32", "Int64", "boolean"],
    "Arrow types": ["double[pyarrow]", "float[pyarrow]", "int64[pyarrow]"],
}
_TEXT_TYPES = {"categoricals": "category", "text": "string[pyarrow]", "objects": object}
LAYOUTS = "one block", "float32", "other order", "extra columns", "missing cells", *_COLUMN_TYPES, *_TEXT_TYPES


def build_layout(layout, row_count, column_count):
    """Return a model and a frame. In the layouts with text, every twentieth column is categorical."""
    generator, names = np.random.default_rng(0), [f"x{index}" for index in range(column_count)]
    frame = pd.DataFrame(generator.normal(size=(row_count, column_count)), columns=names)
    model = build_model(feature_names=names, coefficients=generator.normal(0, 0.1, column_count).tolist())
    if layout == "float32":
        frame = frame.astype("float32")
    elif layout == "other order":
        frame = frame[generator.permutation(names)]
    elif layout == "extra columns":
        frame = pd.concat([frame.add_prefix("unused_"), frame], axis=1).assign(url="text")
    elif types := _COLUMN_TYPES.get(layout):
        frame = (frame > 0).astype(int) if len(types) > 1 else frame
        frame = frame.astype({name: types[index % len(types)] for index, name in enumerate(names)})
    elif layout != "one block":
        text_names = names[::20] if layout in _TEXT_TYPES else []
        columns = [
            InputColumn(name, CATEGORIES, True, category_type=CategoryType.TEXT)
            if name in text_names
            else InputColumn(name, None, True)
            for name in names
        ]
        model = build_encoded_model(Encoding(columns=tuple(columns), allows_missing=True, matches_values=True))
        frame = frame.mask(generator.random(frame.shape) < 0.1)
        for name in text_names:
            cells = generator.choice(np.array([*CATEGORIES, "unseen", None], object), row_count)
            frame[name] = pd.Series(cells, dtype=_TEXT_TYPES[layout])
    return model, frame
