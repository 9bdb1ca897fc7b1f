"""Id columns with Zipf frequencies, nested as ads are in campaigns. Each hour replaces 2% of a large column's ids."""

import math

import numpy as np
import pyarrow as pa

from detnewton.datasets.synthetic.spec import Layout, SyntheticSpec
from detnewton.model.arrow_arrays import convert_to_arrow

ID_MARGIN_DEVIATION = 0.8
_COLUMN_SHAPES = (
    (1, False),
    (0.7, True),
    (0.45, True),
    (0.9, False),
    (0.55, True),
    (0.8, False),
    (0.35, False),
    (0.2, False),
    (0.1, False),
)
"""Repeated: the exponent of `id_value_count`, and whether the previous column determines this one."""
_LIFETIME_HOURS = 50
_MAX_STABLE_VALUE_COUNT = 1000
_INTEGER_COLUMN_INTERVAL = 3
_HEX_PAIRS = np.frombuffer(bytes(range(256)).hex().encode(), np.uint16)


def _scramble_integers(values: np.ndarray) -> np.ndarray:
    """Apply a bijection of uint32 in place."""
    for multiplier in 0x7FEB352D, 0x846CA68B:
        values *= np.uint32(multiplier)
        values ^= values >> 15
    return values


def generate_ids(
    generator: np.random.Generator, spec: SyntheticSpec, shard_index: int, row_count: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return the uint32 ids (id_column_count, row_count), and the sum of each row's true id coefficients."""
    ids, margins = np.empty((spec.id_column_count, row_count), np.uint32), np.zeros(row_count, np.float32)
    site_index = spec.get_site_index(shard_index) if spec.layout in (Layout.REGIONAL, Layout.SKEWED) else 0
    ranks = np.zeros(row_count, np.uint32)
    for index in range(spec.id_column_count):
        exponent, is_parent = _COLUMN_SHAPES[index % len(_COLUMN_SHAPES)]
        value_count = max(round(spec.id_value_count**exponent), 2)
        if not is_parent:
            ranks = np.exp(generator.random(row_count) * math.log(value_count + 1)).astype(np.uint32)
            ranks += site_index * value_count // spec.site_count  # Each site has its own frequent ids.
        ranks = ranks - ranks // value_count * value_count
        values = _scramble_integers(ranks + np.uint32((spec.seed * 1000 + index + 1) * 0x9E3779B9 % 2**32))
        if spec.hour and value_count > _MAX_STABLE_VALUE_COUNT:
            values += (values % _LIFETIME_HOURS + spec.hour) // _LIFETIME_HOURS
        ids[index] = values
        scale = ID_MARGIN_DEVIATION * math.sqrt(3 / spec.id_column_count) / 2**31
        margins += _scramble_integers(values).view(np.int32).astype(np.float32) * np.float32(scale)
    return ids, margins


def build_id_array(index: int, ids: np.ndarray) -> pa.Array:
    """Every third column has integers, and the others have 8 hexadecimal digits."""
    if index % _INTEGER_COLUMN_INTERVAL == _INTEGER_COLUMN_INTERVAL - 1:
        return convert_to_arrow(ids.astype(np.int64))
    buffers = np.arange(0, 8 * len(ids) + 1, 8, dtype=np.int32), _HEX_PAIRS.take(ids.view(np.uint8))
    return pa.Array.from_buffers(pa.string(), len(ids), [None, *map(pa.py_buffer, buffers)])
