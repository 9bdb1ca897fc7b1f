"""The trained model, in raw feature units, with its encoding, its scoring and its exports."""

from __future__ import annotations

import codecs
import math
import os
from collections import Counter
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import msgspec

from detnewton.errors import InputError
from detnewton.files import lock_directory, write_atomically
from detnewton.model.cached_attribute import CachedAttribute
from detnewton.model.encoding import Encoding, IdField
from detnewton.model.ids.coefficients import IdCoefficients

if TYPE_CHECKING:  # NumPy is imported only when a model scores rows.
    import numpy as np
    from numpy.typing import ArrayLike

    from detnewton.model.ids.margins import IdScorer
    from detnewton.model.scoring import Scorer

MODEL_FORMAT_VERSION = 1
ENCODED_FORMAT_VERSION = 2
"""Of a model with an encoding, so that a reader which would ignore that key refuses the model."""
EXTENDED_FORMAT_VERSION = 3
"""Of an encoded model whose scores depend on `fill_values` or `matches_values`, which a version 2 reader ignores."""
TYPED_FORMAT_VERSION = 4
"""Of a model with an `InputColumn.category_type`, which a version 3 reader ignores."""
ID_FORMAT_VERSION = 5
"""Of a model with `Encoding.id_fields`, which a version 4 reader ignores."""
TYPED_ID_FORMAT_VERSION = 6
"""Of a model with an `IdColumn.key_type`, for which a version 5 reader would compute other keys, or with
`CategoryType.BINARY`."""


class _FormatHeader(msgspec.Struct):
    format_version: int = MODEL_FORMAT_VERSION

    def __post_init__(self) -> None:
        if not MODEL_FORMAT_VERSION <= self.format_version <= TYPED_ID_FORMAT_VERSION:
            raise ValueError(
                f"it has format_version {self.format_version}; "
                f"this release reads {MODEL_FORMAT_VERSION} to {TYPED_ID_FORMAT_VERSION}"
            )


class Model(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    """The click probability is `expit(coefficients @ x + intercept + offset + the coefficients of the row's ids)`."""

    version: int
    snapshot: str
    feature_names: list[str]
    coefficients: list[float]
    intercept: float
    l2: float
    converged: bool
    coverage: float
    missing_shards: list[str]
    """What the objective omits: whole shards by name, and files of a pool's other shards by path."""
    round_count: int
    pooled_round_count: int
    retrain_id: str = ""
    offset_column: str | None = None
    gap_bound: float | None = None
    """Verified upper bound on (objective - optimum) / optimum; set when `converged` is true."""
    convergence_check: Literal["exact", "sampled"] | msgspec.UnsetType = msgspec.UNSET
    """Whether `gap_bound` is from the gradient of every row, or from summaries. Unset before release 0.5.0."""
    standard_errors: list[float | None] | None = None
    """One for each coefficient; an entry is None if the data does not determine it."""
    intercept_standard_error: float | None = None
    label: str | None = None
    row_count: int | None = None
    """The training rows. `label` and `row_count` are None in a model of release 0.1.0."""
    l1: float = 0.0
    standardize: bool = False
    window: int = 1
    half_life: float | None = None
    older_snapshots: list[str] = []
    """The window's other snapshots, newest first."""
    encoding: Encoding | None = None
    """How raw columns become `feature_names`. None if each feature is the numeric column of that name."""
    fill_values: dict[str, float] = {}
    """By numeric column that had no missing cell in training: its mean, which replaces one in scoring."""
    weight_column: str | None = None
    negative_sampling_rate: float = 1.0
    """Of the training files. The intercept is already corrected for it, so only evaluation uses it."""
    vector_lengths: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    """By vector column, in lower case: its length in training. Unset if there is none, and before release 0.4.0."""
    decimal_comma_columns: list[str] | msgspec.UnsetType = msgspec.UNSET
    """Those, in lower case, whose text had a decimal comma in training. Scoring assumes no decimal point in them."""
    suspended_sites: list[str] | msgspec.UnsetType = msgspec.UNSET
    """An operator had suspended them, so neither the objective nor `coverage` counts their rows. Unset if none."""
    table_version: str | msgspec.UnsetType = msgspec.UNSET
    """The Delta version or the Iceberg snapshot id at which every snapshot was read. Unset for plain files."""
    other_shares: dict[str, float] | msgspec.UnsetType = msgspec.UNSET
    """By categorical column that has any: the share of the training rows, by weight, that were folded into `other`."""
    ids: IdCoefficients | msgspec.UnsetType = msgspec.UNSET
    """Those of `encoding.id_fields`."""
    where: str | msgspec.UnsetType = msgspec.UNSET
    """The condition that selected the training rows. Evaluation applies it, and scoring does not."""
    format_version: int = MODEL_FORMAT_VERSION
    """2 is raised to 3, 4, 5 or 6 if the other fields require it."""

    def __post_init__(self) -> None:
        _FormatHeader(self.format_version)
        if (self.encoding is not None) != (self.format_version >= ENCODED_FORMAT_VERSION):
            raise ValueError(f"encoding must be set if and only if format_version is at least {ENCODED_FORMAT_VERSION}")
        if self.encoding is not None and (
            any(self.fill_values.values()) or (self.encoding.matches_values and self.encoding.list_categorical_names())
        ):
            msgspec.structs.force_setattr(self, "format_version", EXTENDED_FORMAT_VERSION)
        if self.encoding is not None and any(column.category_type for column in self.encoding.columns):
            msgspec.structs.force_setattr(self, "format_version", TYPED_FORMAT_VERSION)
        if self.id_fields:
            msgspec.structs.force_setattr(self, "format_version", ID_FORMAT_VERSION)
        if self.encoding is not None and self.encoding.has_typed_keys:
            msgspec.structs.force_setattr(self, "format_version", TYPED_ID_FORMAT_VERSION)
        if self.ids and len(self.ids.id_counts) != len(self.id_fields):
            raise ValueError(f"ids has {len(self.ids.id_counts)} id_counts for {len(self.id_fields)} id_fields")
        if self.encoding is not None and self.encoding.list_feature_names() != self.feature_names:
            raise ValueError("feature_names are not the features of encoding")
        if self.encoding is not None and self.offset_column in self.feature_names:
            raise ValueError(f"offset_column {self.offset_column!r} is also the name of a feature")
        feature_count = len(self.feature_names)
        for field, values in (("coefficients", self.coefficients), ("standard_errors", self.standard_errors)):
            if values is not None and len(values) != feature_count:
                raise ValueError(f"{field} has {len(values)} values for {feature_count} feature_names")
        if len(set(self.feature_names)) != feature_count:
            raise ValueError(f"feature_names repeats {Counter(self.feature_names).most_common(1)[0][0]!r}")
        if not (math.isfinite(self.intercept) and all(map(math.isfinite, self.coefficients))):
            raise ValueError("coefficients and intercept must be finite")
        if not 0 < self.negative_sampling_rate <= 1:
            raise ValueError(f"negative_sampling_rate must be above 0 and at most 1, got {self.negative_sampling_rate}")

    @property
    def id_fields(self) -> tuple[IdField, ...]:
        return self.encoding.id_fields or () if self.encoding else ()

    @CachedAttribute
    def id_scorer(self) -> IdScorer | None:
        if not self.id_fields:
            return None
        if not self.ids:
            raise InputError("the model has id_fields, but lacks the key ids, which names their coefficients")

        from detnewton.model.ids.margins import IdScorer
        from detnewton.numerics.ids.scoring import load_scoring_functions

        return IdScorer(self.id_fields, self.ids, load_scoring_functions)

    @CachedAttribute
    def scorer(self) -> Scorer:
        from detnewton.model.scoring import Scorer
        from detnewton.model.terms import build_terms

        coefficients = dict(zip(self.feature_names, self.coefficients, strict=True))
        terms = build_terms(coefficients, self.encoding, self.fill_values)
        return Scorer(
            coefficients, terms, self.offset_column, self.vector_lengths or {}, self.decimal_comma_columns or ()
        )

    @classmethod
    def decode_json(cls, content: bytes | str, source: str = "the JSON text") -> Model:
        """Parse and validate a model. Unknown keys are ignored; `source` names the content in errors."""
        try:
            msgspec.json.decode(content, type=_FormatHeader)  # Another version's keys may have other types.
            return msgspec.json.decode(content, type=cls)
        except (msgspec.DecodeError, UnicodeError) as error:
            raise InputError(f"{source} is not a valid model: {error}") from error

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Model:
        """Read the JSON at `path`. The file of id coefficients beside it, if any, is verified and memory-mapped."""
        model = cls._read_json(path)
        try:
            if model.ids:
                model.ids.map_file(Path(path))
        except InputError:
            if cls._read_json(path) == model:
                raise
            return cls.load(path)  # `save` has replaced both files meanwhile.
        return model

    @classmethod
    def _read_json(cls, path: str | os.PathLike[str]) -> Model:
        try:
            content = Path(path).read_bytes().removeprefix(codecs.BOM_UTF8)
        except OSError as error:
            raise InputError(f"cannot read model {path}: {error.strerror}") from error
        return cls.decode_json(content, str(path))

    def encode_json(self) -> bytes:
        """Return indented JSON whose numbers parse back to the same bits."""
        return msgspec.json.format(msgspec.json.encode(self)) + b"\n"

    def save(self, path: str | os.PathLike[str]) -> None:
        """Replace `path` atomically and durably. The file of id coefficients, if any, is written beside it first.

        The replaced model's file is then removed, unless other JSON in that directory names it. Saves to one
        directory exclude each other; on a file system that cannot lock a directory, nothing is removed.
        """
        directory = Path(os.path.realpath(path)).parent
        with lock_directory(directory) as is_locked:
            replaced = None
            with suppress(InputError):
                replaced = Path(path).is_file() and self._read_json(path).ids
            if self.ids:
                write_atomically(directory / self.ids.file_name, self.ids.get_table().content)
            write_atomically(Path(path), self.encode_json())
            if replaced and is_locked:
                replaced.remove_unused_file(directory)

    def add_ids(self, arrays: Mapping[str, tuple[np.ndarray, np.ndarray]], **values: Any) -> Model:
        """Return the model with id coefficients. The arguments are those of `IdCoefficients.from_arrays`."""
        return msgspec.structs.replace(self, ids=IdCoefficients.from_arrays(self.id_fields, arrays, **values))

    def get_id_arrays(self) -> dict[str, tuple[np.ndarray, np.ndarray]]:
        """Return the ascending uint64 keys and the float32 coefficients of each id field, by name."""
        if not self.ids:
            return {}
        return {field.name: self.ids.get_table().get_field(index) for index, field in enumerate(self.id_fields)}

    def find_id_coefficient(self, field_name: str, *cells: Any) -> float:
        """Return the coefficient of one id, or 0.0 if it has none.

        A cross `A:B` takes two cells, a bucket column a number, and a sparse vector an index.
        """
        if self.id_scorer is None:
            raise InputError("the model has no id fields")
        return self.id_scorer.find_coefficient(field_name, cells)

    def list_terms(self) -> list[tuple[str, float]]:
        """Return each feature with its coefficient. The offset column, if any, is last, with coefficient 1."""
        terms = list(zip(self.feature_names, self.coefficients, strict=True))
        return terms if self.offset_column is None else [*terms, (self.offset_column, 1.0)]

    def list_input_columns(self) -> tuple[list[str], list[str]]:
        """Return the raw columns that scoring reads: the numeric ones, with any offset last, and the categorical."""
        offset_names = [] if self.offset_column is None else [self.offset_column]
        if self.encoding is None:
            return [*self.feature_names, *offset_names], []
        return [*self.encoding.list_numeric_names(), *offset_names], self.encoding.list_categorical_names()

    def change_encoding(self, encoding: Encoding) -> Model:
        """Return the nearest model with the features of `encoding`, for a warm start."""
        from detnewton.model.terms import match_coefficients

        return msgspec.structs.replace(
            self,
            feature_names=encoding.list_feature_names(),
            coefficients=match_coefficients(self.scorer.feature_terms, encoding),
            offset_column=None,  # It may have become a feature.
            standard_errors=None,
            ids=msgspec.UNSET,
            encoding=encoding,
            format_version=ENCODED_FORMAT_VERSION,
        )

    def compute_margins(self, rows: Any, offsets: ArrayLike | None = None) -> np.ndarray:
        """Return the log-odds (row_count,). The arguments are those of `predict_proba`."""
        margins: np.ndarray = self.scorer.compute_products(rows, offsets, self.id_scorer) + self.intercept
        return margins

    def predict_proba(self, rows: Any, offsets: ArrayLike | None = None) -> np.ndarray:
        """Return the click probabilities (row_count,), computed in float64.

        `rows` is an array (row_count, feature_count) or one row, in the order of `feature_names`; or a data frame,
        Arrow table, structured array or mapping, whose columns are matched by name and may include others.
        `encoding` applies to such a table, whereas an array holds the features themselves.
        `offsets`, a number or an array (row_count,), replaces `offset_column`. A missing column, or a null or
        non-finite value that `encoding` does not allow, raises `InputError`.
        """
        from detnewton.model.scoring import compute_probabilities

        return compute_probabilities(self.compute_margins(rows, offsets))
