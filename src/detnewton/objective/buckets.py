"""The edges of quantile buckets, from a sample that does not depend on how the rows are divided or ordered."""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from detnewton.model.encoding import Encoding, IdColumn, IdField, list_id_columns
from detnewton.model.ids.keys import mix_bits
from detnewton.numerics.limits import MAX_MAGNITUDE

BUCKET_COUNT = 32
_SAMPLE_SIZE = 1024
_EDGE_POSITION = 0.4990234375
"""Between two sampled values. No round number is there, so a cell has the same bucket as float32 and as float64."""


class SampleSum:
    """For each column, the cells with the lowest pseudo-random priorities, as complex(priority, value)."""

    def __init__(self) -> None:
        self.samples: dict[str, bytes] = {}

    def add_values(self, name: str, values: np.ndarray, first_row: int, seed: int) -> None:
        rows = np.flatnonzero(np.abs(values := values.astype(np.float64)) <= MAX_MAGNITUDE)
        priorities = mix_bits(mix_bits((rows + first_row).view(np.uint64) + seed) ^ values[rows].view(np.uint64))
        kept = priorities.argpartition(_SAMPLE_SIZE)[:_SAMPLE_SIZE] if len(rows) > _SAMPLE_SIZE else slice(None)
        self.add_samples({name: (priorities[kept] + 1j * values[rows[kept]]).tobytes()})

    def add_samples(self, samples: Mapping[str, bytes]) -> None:
        for name, sample in samples.items():
            cells = np.frombuffer(self.samples.get(name, b"") + sample, np.complex128)
            self.samples[name] = np.sort(cells, kind="stable")[:_SAMPLE_SIZE].tobytes()


def choose_edges(sample: bytes) -> tuple[float, ...]:
    """A value that spans a whole quantile interval gets a bucket of its own."""
    values, counts = np.unique(np.frombuffer(sample, np.complex128).imag, return_counts=True)
    buckets = (counts.cumsum() - counts / 2) * BUCKET_COUNT // max(counts.sum(), 1)
    return tuple((values[:-1] + _EDGE_POSITION * np.diff(values))[np.diff(buckets) > 0].tolist())


def _compute_entropy(sample: bytes, edges: Sequence[float]) -> float:
    buckets = np.searchsorted(edges, np.frombuffer(sample, np.complex128).imag, "right")
    shares = np.unique(buckets, return_counts=True)[1] / max(len(buckets), 1)
    return float(-shares @ np.log(shares))


def assign_edges(
    fields: Sequence[IdField], samples: Mapping[str, bytes], previous_encoding: Encoding | None
) -> tuple[IdField, ...]:
    """A column keeps its previous edges while they have half the entropy of new ones: a change reloads cached rows."""
    previous_columns = list_id_columns(previous_encoding.id_fields or ()) if previous_encoding else []
    previous_edges = {column.name: column.edges for column in previous_columns}

    def assign_column(column: IdColumn) -> IdColumn:
        if column.edges is None:
            return column
        edges, previous = choose_edges(sample := samples.get(column.name, b"")), previous_edges.get(column.name)
        is_kept = previous and 2 * _compute_entropy(sample, previous) >= _compute_entropy(sample, edges)
        return replace(column, edges=previous if is_kept else edges)

    return tuple(replace(field, columns=tuple(map(assign_column, field.columns))) for field in fields)
