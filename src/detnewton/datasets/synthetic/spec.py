"""The description of a synthetic data set. Importing it loads no numerical library."""

import enum
from dataclasses import dataclass

from detnewton.errors import InputError

VECTOR_COLUMN = "features"
LABEL_COLUMN = "label"
WEIGHT_COLUMN = "weight"
OFFSET_COLUMN = "offset"


class Layout(enum.StrEnum):
    """How rows are distributed over shards."""

    SHUFFLED = "shuffled"
    """Every shard has the same distribution."""
    REGIONAL = "regional"
    """Each site has its own column shifts, column scales, click rate and binary features."""
    TIME_ORDERED = "time-ordered"
    """Shifts, scales and the click rate change with the shard index; a binary feature occurs in one interval."""
    SORTED_BY_LABEL = "sorted-by-label"
    """The shuffled distribution, with all clicks in the last rows of the last shards."""
    SKEWED = "skewed"
    """Regional, and each shard has its own shifts and scales; a binary feature occurs on about 4% of the shards."""


class FileLayout(enum.StrEnum):
    """The types of the feature columns, and the options of the Parquet writer."""

    PLAIN = "plain"
    """Mostly continuous float32 columns, without dictionaries. They are the fastest to write."""
    SPARK = "spark"
    """Nullable int64 and float64 columns of flags, counts, rates and continuous values, with Spark's writer options."""
    SPARK_NULLS = "spark-nulls"
    """As `SPARK`, and a tenth of the columns have 1% to 20% of nulls."""
    ZSTD = "zstd"
    """As `SPARK`, with Iceberg's default codec."""
    ZSTD_NULLS = "zstd-nulls"
    LIST = "list"
    """The values of `SPARK` in one column of float32 lists."""
    VECTOR = "vector"
    """The values of `SPARK` in one column of Spark ML vectors, each sparse or dense."""

    @property
    def has_nulls(self) -> bool:
        return self in (FileLayout.SPARK_NULLS, FileLayout.ZSTD_NULLS)

    @property
    def has_vectors(self) -> bool:
        return self in (FileLayout.LIST, FileLayout.VECTOR)


class ShardSizes(enum.StrEnum):
    EVEN = "even"
    ZIPF = "zipf"


@dataclass(frozen=True, kw_only=True)
class SyntheticSpec:
    """Equal specs give identical rows. Specs that differ only in `hour` are successive snapshots of one stream."""

    shard_count: int = 8
    rows_per_shard: int = 10_000
    """The mean, when `sizes` is ZIPF."""
    feature_count: int = 100
    layout: Layout = Layout.SHUFFLED
    file_layout: FileLayout = FileLayout.PLAIN
    sizes: ShardSizes = ShardSizes.EVEN
    click_rate: float = 0.03
    site_count: int = 5
    hour: int = 0
    seed: int = 0
    has_weights: bool = False
    has_offsets: bool = False
    id_column_count: int = 0
    id_value_count: int = 4_000_000
    """Of the largest id column. 26 columns then have 15 million values in all."""

    def __post_init__(self) -> None:
        minima = {"shard_count": 1, "rows_per_shard": 1, "feature_count": 1, "site_count": 1, "hour": 0, "seed": 0}
        minima |= {"id_column_count": 0, "id_value_count": 2}
        for name, minimum in minima.items():
            if getattr(self, name) < minimum:
                raise InputError(f"{name} must be at least {minimum}, got {getattr(self, name)}")
        if self.id_value_count > 2**30:
            raise InputError(f"id_value_count must be at most {2**30}, got {self.id_value_count}")
        if not 1e-4 <= self.click_rate <= 0.9:
            raise InputError(f"click_rate must be between 0.0001 and 0.9, got {self.click_rate}")
        if self.layout not in list(Layout):
            raise InputError(f"layout must be one of {', '.join(Layout)}, got {self.layout!r}")
        if self.file_layout not in list(FileLayout):
            raise InputError(f"file_layout must be one of {', '.join(FileLayout)}, got {self.file_layout!r}")
        if self.sizes not in list(ShardSizes):
            raise InputError(f"sizes must be one of {', '.join(ShardSizes)}, got {self.sizes!r}")

    def check_shard_index(self, shard_index: int) -> None:
        if not 0 <= shard_index < self.shard_count:
            raise InputError(f"shard_index must be between 0 and {self.shard_count - 1}, got {shard_index}")

    def get_feature_names(self) -> list[str]:
        if FileLayout(self.file_layout).has_vectors:
            return [f"{VECTOR_COLUMN}[{index}]" for index in range(self.feature_count)]
        return [f"x{index:03d}" for index in range(self.feature_count)]

    def get_id_names(self) -> list[str]:
        return [f"id{index:02d}" for index in range(self.id_column_count)]

    def get_shard_name(self, shard_index: int) -> str:
        return f"shard-{shard_index:04d}"

    def get_site_index(self, shard_index: int) -> int:
        return shard_index % self.site_count

    def get_site_name(self, shard_index: int) -> str:
        return f"site-{self.get_site_index(shard_index)}"
