"""What a retrain trains on, and with which settings."""

import enum
import math
import re
from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec
from msgspec import UNSET, Meta, UnsetType

from detnewton.errors import InputError
from detnewton.model.cell_text import fold_name
from detnewton.row_filter.parser import parse_filter
from detnewton.row_filter.tree import RowFilter

MAX_FEATURE_COUNT = 4096
DEFAULT_MAX_IDS = 2**24
MINIMUM_COVERAGE = 0.9
DEFAULT_MODEL = "default"
_DELIMITER = re.compile(r'[^A-Za-z0-9"\\\r\n\0\x80-\U0010ffff]')

ModelName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_-]{0,62}$(?!\n)")]


class Curvature(enum.StrEnum):
    """How a step is computed. The values after POOLED are baselines for benchmarks."""

    AUTO = "auto"
    DETERMINANTAL = "determinantal"
    POOLED = "pooled"
    MEAN = "mean"
    RAW_DETERMINANT = "raw-determinant"
    CORRECTED_MEAN = "corrected-mean"
    REFERENCE_BFGS = "reference-bfgs"
    LBFGS = "lbfgs"


class CsvDialect(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What the user states about CSV files. An unset field is not stored, so older records keep their digests."""

    delimiter: str | UnsetType = UNSET
    """By default a comma, a semicolon, a tab or `|`, whichever divides the header and the rows."""
    decimal: Literal[".", ","] | UnsetType = UNSET
    """The other character then separates thousands. By default each column's own cells decide."""
    encoding: str | UnsetType = UNSET
    """Of a file without a byte order mark; UTF-8 by default."""
    escapes: Literal["none", "quoted", "all"] | UnsetType = UNSET
    """The fields in which a backslash is an escape character. By default the file must show it."""

    def __post_init__(self) -> None:
        if self.delimiter is not UNSET and not _DELIMITER.fullmatch(self.delimiter):
            raise ValueError(
                "delimiter must be one ASCII character other than a letter, a digit, a double quote, a backslash or "
                f"a line break, got {self.delimiter!r}"
            )
        if self.encoding is not UNSET:
            try:
                "a".encode(self.encoding)
            except LookupError:
                raise ValueError(f"encoding must name a text encoding such as cp1252, got {self.encoding!r}") from None


DETECTED_DIALECT = CsvDialect()


class DataSettings(CsvDialect, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """How a shard's files become rows. Equal values load equal data."""

    label: str = "label"
    weight: str | None = None
    offset: str | None = None
    features: tuple[str, ...] = ()
    """Names or glob patterns; empty selects every column but the label, the weight and the offset."""
    exclude: tuple[str, ...] = ()
    reserved_columns: tuple[str, ...] | UnsetType = UNSET
    """Other models' labels and offsets. They may be absent, and are features only if `features` names them exactly."""
    negative_sampling_rate: Annotated[float, Meta(gt=0, le=1)] = 1.0
    """Share of non-clicks kept in the files. The loader subtracts its logarithm from every row's offset."""
    holdout_fraction: Annotated[float, Meta(ge=0, le=0.5)] = 0.0
    """Share of rows withheld from training for the release gate, chosen by a hash of the row's index or values."""
    missing: Literal["indicator"] | None = None
    """With "indicator", a null or NaN cell becomes 0 and sets an indicator feature."""
    categorical: tuple[str, ...] = ()
    """Names or glob patterns of the selected columns that are one-hot encoded."""
    segments: tuple[str, ...] | UnsetType = UNSET
    """Columns whose clicks the release gate checks by value. They are features only if another setting names them."""
    ids: tuple[str, ...] | UnsetType = UNSET
    """Names or glob patterns of the selected columns in which each value has a coefficient."""
    cross: tuple[str, ...] | UnsetType = UNSET
    """Pairs of columns `A:B`. Each pair of their values, or of their buckets, has a coefficient."""
    bucket: tuple[str, ...] | UnsetType = UNSET
    """Names or glob patterns of the numeric features that also have a coefficient for each quantile bucket."""
    where: str | UnsetType = UNSET
    """A condition in SQL's syntax. A row for which it is not true has no effect."""

    def __post_init__(self) -> None:
        """It also runs for stored values, so it must accept those of every release. See `validate_condition`."""
        super().__post_init__()
        for pair in self.cross or ():
            names = list(map(fold_name, pair.split(":")))
            if len(names) != 2 or not all(names) or names[0] == names[1]:
                raise ValueError(f"cross must name two different columns as A:B, got {pair!r}")
            if fold_name(self.label) in names:
                raise ValueError(f"cross {pair!r} must not use the label")

    def validate_condition(self) -> None:
        """Raise `ValueError` if `where` is invalid. Call it for new input: a stored one may be of another release."""
        if self.where is not UNSET:
            parse_filter(self.where)

    @property
    def row_filter(self) -> RowFilter | None:
        try:
            return None if self.where is UNSET else parse_filter(self.where)
        except ValueError as error:
            raise InputError(str(error)) from None

    def describe_selection(self) -> str:
        """Return the clause that restricts a message about the rows to the selected ones."""
        return f" among the rows that where {self.where[:200]!r} selects" if self.where else ""

    @property
    def needs_encoding(self) -> bool:
        """Whether the encoding depends on a profile of the rows."""
        return self.missing is not None or bool(self.categorical or self.bucket)


class TrainingSettings(DataSettings, frozen=True, kw_only=True, forbid_unknown_fields=True):
    l2: Annotated[float, Meta(ge=0)] = 1e-6
    l1: Annotated[float, Meta(ge=0)] = 0.0
    standardize: bool = False
    """The penalties apply to the coefficients of standardized columns."""
    window: Annotated[int, Meta(ge=1, le=1000)] = 1
    """The number of consecutive snapshots to train on."""
    half_life: Annotated[float, Meta(gt=0)] | None = None
    """A snapshot's weight halves with every `half_life` snapshots of age."""
    label_marker: str | UnsetType = UNSET
    """The file that declares a snapshot's labels final. It replaces every other marker."""
    curvature: Curvature = Curvature.AUTO
    max_rounds: Annotated[int, Meta(ge=1, le=10_000)] = 50
    minimum_coverage: Annotated[float, Meta(ge=MINIMUM_COVERAGE, le=1)] = MINIMUM_COVERAGE
    warm_start: bool = True
    """Start from the published model, if there is one."""
    standard_errors: bool = False
    gate: bool = True
    gate_min_click_ratio: Annotated[float, Meta(ge=0, le=1)] = 0.6
    """An hour is unfit if its click rate, overall or in a site, is below this share of the lowest accepted one."""
    gate_max_loss_increase: Annotated[float, Meta(ge=0, le=100)] = 0.01
    """The gate rejects a model whose log-loss exceeds the current model's by this share, beyond sampling noise."""
    id_l2: Annotated[float, Meta(gt=0)] | UnsetType = UNSET
    """The penalty on id coefficients, on the scale of `l2`. By default inversely proportional to the row count."""
    max_ids: Annotated[int, Meta(ge=1, le=2**28)] | UnsetType = UNSET
    """The rarest ids beyond this count, `DEFAULT_MAX_IDS` by default, have no coefficient."""

    def __post_init__(self) -> None:
        super().__post_init__()
        for name, value in (("l2", self.l2), ("l1", self.l1), ("id_l2", self.id_l2 or 0.0)):
            if not math.isfinite(value):
                raise ValueError(f"{name} must be finite, got {value}")
        if self.label_marker is not UNSET and not re.fullmatch(r"_[A-Za-z0-9_-]{1,63}", self.label_marker):
            raise ValueError(
                "label_marker must be '_' followed by 1 to 63 letters, digits, '_' or '-', so that no listing takes "
                f"the file for data, got {self.label_marker!r}"
            )
        if (self.ids or self.cross or self.bucket) and (conflict := self.describe_id_conflict()):
            raise ValueError(conflict)

    def describe_id_conflict(self) -> str | None:
        """Return why these settings cannot train a model with id fields, if they cannot."""
        name = "l1" if self.l1 else "standard_errors" if self.standard_errors else None
        return name and (
            f"{name} is not supported with ids, cross, bucket or sparse vectors of over {MAX_FEATURE_COUNT} elements"
        )

    def get_data_settings(self) -> DataSettings:
        return DataSettings(**{name: getattr(self, name) for name in DataSettings.__struct_fields__})


def compute_decay(age: int, half_life: float | None, snapshot_ages: Sequence[int] = ()) -> float:
    """Return the factor on the sample weights of the snapshot at index `age` of a window; see `RetrainSpec`."""
    return 1.0 if half_life is None else math.exp2(-(snapshot_ages[age] if snapshot_ages else age) / half_life)


class TimingSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Bounds on waiting. They never change which model is correct for the shards that it declares."""

    straggler_grace_seconds: Annotated[float, Meta(ge=0)] = 0.5
    """Least time for which a round stays open after it has reached the minimum coverage."""
    disconnect_grace_seconds: Annotated[float, Meta(ge=0)] = 5.0
    """Time after which a shard with no connected worker is declared missing."""
    straggler_timeout_seconds: Annotated[float, Meta(gt=0)] = 120.0
    """Time after which data whose readers are all connected but silent is declared missing."""
    minor_timeout_seconds: Annotated[float, Meta(gt=0)] = 10.0
    """The same for data that is, in all, at most 2% of its snapshot's in its site."""
    deadline_seconds: Annotated[float, Meta(gt=0)] = 600.0
    """Retrain age after which slow shards are no longer awaited, as far as the minimum coverage allows."""
    suspicion_factor: Annotated[float, Meta(ge=1, le=1000)] = 1.0
    """Multiplies the report interval, and the time until a speculative task, a repeated part or a change of path."""


class ManifestEntry(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """One shard's part of the coverage denominator. Counts include held-out rows."""

    shard: str
    row_count: Annotated[int, Meta(ge=0)]
    weight_sum: Annotated[float, Meta(ge=0)]
    fingerprint: str = ""
    """Identifies the shard's content, so that another value announces a correction. It verifies no file."""
    revision: str = ""
    """Changes when a file with a sampled fingerprint is modified. It affects only the retrain id."""
    is_upper_bound: bool = False
    """The counts are bounds (unreadable file, or no manifest); the shard's announcement replaces them."""


class RetrainSpec(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    snapshot: str
    manifest: list[ManifestEntry]
    """Empty unless the request had one."""
    settings: TrainingSettings
    model: str = DEFAULT_MODEL
    publish: bool = True
    """False trains a candidate."""
    snapshot_ages: tuple[int, ...] = ()
    """For `half_life`: the age of each snapshot of the window, counting skipped ones. Empty if it is their index."""
    snapshot_pattern: str = ""
    """Selects and orders the window's snapshots. If empty, it is derived from `snapshot`."""
    logical_time: int | None = None
    """The snapshot's position in its series, if the name does not state it."""
    implied_columns: tuple[str, ...] = ()
    """Those of `settings.reserved_columns` that other models imply."""
    suspended_sites: tuple[str, ...] = ()
    """Their files are in no snapshot of the window."""
    table_version: str | None = None
    """Of the table whose partitions are the window's snapshots."""
