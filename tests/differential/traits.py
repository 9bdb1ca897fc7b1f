"""Independent generators of difficult data. Each modifies the rows of one hour in place.

`structure` is a random generator in the same state for every hour of a problem, and selects columns, shards and
magnitudes. `noise` differs between hours. A trait returns the text that describes its parameters.
"""

from dataclasses import dataclass

import numpy as np

INT64_MAX = np.iinfo(np.int64).max


@dataclass
class Rows:
    hour_index: int
    # Shape (row, feature), in np.longdouble, which holds int64 and float64 cells exactly.
    features: np.ndarray
    feature_types: list
    shard_indices: np.ndarray
    shard_sites: np.ndarray
    weights: np.ndarray
    offsets: np.ndarray
    labels: np.ndarray
    # The model that the labels are drawn from.
    coefficients: np.ndarray
    intercept: float

    @property
    def row_count(self):
        return len(self.features)

    @property
    def feature_count(self):
        return self.features.shape[1]

    def select_columns(self, structure, count):
        return structure.permutation(self.feature_count)[:count].tolist()

    def select_shard(self, structure):
        """Return a shard's index and row indices. Low indices are the small shards, which may be absent."""
        shard_index = int(structure.random() ** 2 * len(self.shard_sites))
        return shard_index, np.flatnonzero(self.shard_indices == shard_index)

    def set_column(self, column, values, feature_type=np.float64):
        self.features[:, column] = np.asarray(values).astype(feature_type)
        self.feature_types[column] = feature_type

    def get_bounded_column(self, column):
        return np.clip(self.features[:, column], -1e3, 1e3).astype(float)

    def reorder(self, order):
        for array in (self.features, self.weights, self.offsets, self.labels):
            array[:] = array[order]


def add_heavy_tails(rows, structure, noise):
    columns = rows.select_columns(structure, structure.integers(1, 6))
    distribution = structure.choice(["cauchy", "lognormal", "pareto"])
    draw_values = {
        "cauchy": lambda: noise.standard_cauchy(rows.row_count),
        "lognormal": lambda: noise.lognormal(0, 3, rows.row_count),
        "pareto": lambda: noise.pareto(0.7, rows.row_count),
    }[distribution]
    for column in columns:
        rows.features[:, column] = draw_values()
        rows.coefficients[column] *= structure.choice([0, 0.01, 1])
    return f"{distribution} in columns {columns}"


def add_rare_features(rows, structure, noise):
    columns = rows.select_columns(structure, structure.integers(1, 5))
    for column in columns:
        rows.features[:, column] = 0
        rows.features[noise.choice(rows.row_count, structure.integers(1, 12)), column] = 1
        rows.coefficients[column] = structure.normal(0, 3)
    return f"columns {columns}"


def add_single_shard_columns(rows, structure, noise):
    owners = {}
    for column in rows.select_columns(structure, structure.integers(1, 4)):
        owners[column], _ = rows.select_shard(structure)
        rows.features[rows.shard_indices != owners[column], column] = 0
        rows.coefficients[column] = structure.normal(0, 2)
    return f"column: shard {owners}"


def add_unlike_groups(rows, structure, noise):
    unit = structure.choice(["site", "shard"])
    groups = rows.shard_sites[rows.shard_indices] if unit == "site" else rows.shard_indices
    shape = (len(rows.shard_sites), rows.feature_count)
    rows.features[:] = rows.features * structure.lognormal(0, 0.7, shape)[groups] + structure.normal(size=shape)[groups]
    return f"mean and scale for each {unit}"


def add_drift(rows, structure, noise):
    kind = structure.choice(["sign", "coefficients", "intercept", "scale"])
    if rows.hour_index % 2:
        if kind == "sign":
            rows.coefficients *= -1
        elif kind == "coefficients":
            rows.coefficients += noise.normal(size=rows.feature_count)
        elif kind == "intercept":
            rows.intercept += 5
        else:
            (column,) = rows.select_columns(structure, 1)
            rows.features[:, column] *= 1000
            rows.coefficients[column] /= 1000
    return f"{kind} changes in odd hours"


def add_row_offsets(rows, structure, noise):
    mean, deviation = structure.choice([0, -5, 30]), structure.choice([0.3, 3, 15])
    rows.offsets += noise.normal(mean, deviation, rows.row_count)
    rows.intercept -= mean
    return f"mean {mean}, deviation {deviation}"


def add_misspecified_labels(rows, structure, noise):
    kind = structure.choice(["interaction", "band", "flipped_shard", "random"])
    first, second = (rows.get_bounded_column(column) for column in rows.select_columns(structure, 2))
    if kind == "flipped_shard":
        rows.labels[rows.select_shard(structure)[1]] ^= True
    else:
        labels = {"interaction": first * second > 0, "band": np.abs(first) > 1, "random": False}[kind]
        rows.labels[:] = labels ^ (noise.random(rows.row_count) < 0.1)
    return str(kind)


def add_quasi_separation(rows, structure, noise):
    kind = structure.choice(["indicator", "ties", "three_errors", "complete"])
    first, second = rows.select_columns(structure, 2)
    scores = rows.get_bounded_column(first) + rows.get_bounded_column(second)
    if kind == "indicator":
        rows.set_column(first, (rows.labels == structure.integers(2)) & (noise.random(rows.row_count) < 0.2))
    elif kind == "ties":
        rows.set_column(first, noise.integers(-2, 3, rows.row_count))
        rows.labels[:] = np.where(rows.features[:, first] == 0, rows.labels, rows.features[:, first] > 0)
    else:
        rows.labels[:] = scores > np.median(scores)
        rows.labels[noise.choice(rows.row_count, 3 if kind == "three_errors" else 0)] ^= True
    return f"{kind}, columns {[first, second]}"


def add_outlier_shard(rows, structure, noise):
    shard_index, indices = rows.select_shard(structure)
    columns = rows.select_columns(structure, structure.choice([1, 3, rows.feature_count]))
    scale, shift = 10 ** structure.uniform(0.5, 5), structure.choice([0, 3])
    rows.features[np.ix_(indices, columns)] = (rows.features[np.ix_(indices, columns)] + shift) * scale
    return f"shard {shard_index}, {len(columns)} columns shifted by {shift} and scaled by {scale:.3g}"


def add_repeated_rows(rows, structure, noise):
    shard_index, indices = rows.select_shard(structure)
    distinct_count = structure.integers(1, 4)
    sources = noise.choice(indices[:distinct_count], len(indices))
    rows.features[indices] = rows.features[sources]
    if structure.random() < 0.5:
        rows.labels[indices] = rows.labels[sources]
    return f"shard {shard_index} has at most {distinct_count} distinct feature rows"


def add_extreme_weights(rows, structure, noise):
    kind = structure.choice(["lognormal", "few_rows", "shard", "zeros", "huge", "tiny"])
    if kind == "lognormal":
        rows.weights *= noise.lognormal(0, structure.uniform(1, 5), rows.row_count)
    elif kind == "few_rows":
        rows.weights[noise.choice(rows.row_count, 5)] *= 10 ** structure.uniform(3, 9)
    elif kind == "shard":
        rows.weights[rows.select_shard(structure)[1]] *= 10 ** structure.uniform(-12, 8)
    elif kind == "zeros":
        rows.weights[rows.select_shard(structure)[1]] = 0
        rows.weights[noise.random(rows.row_count) < 0.3] = 0
    else:
        rows.weights *= noise.uniform(0.5, 2, rows.row_count) * (1e30 if kind == "huge" else 1e-30)
    return str(kind)


def add_formerly_negligible_shard(rows, structure, noise):
    shard_index, indices = rows.select_shard(structure)
    if rows.hour_index == 0:
        rows.weights[indices] *= 1e-12
    else:
        rows.labels[indices] ^= True
    return f"shard {shard_index} has weights of 1e-12 in hour 0, and flipped labels later"


def add_column_scales(rows, structure, noise):
    exponent = structure.choice([3, 6, 12])
    rows.features *= 10 ** structure.uniform(-exponent, exponent, rows.feature_count)
    return f"1e-{exponent} to 1e{exponent}"


def add_constant_columns(rows, structure, noise):
    values = {
        column: float(structure.choice([0, 1, -0.1, 1e9]))
        for column in rows.select_columns(structure, 2)[: max(1, rows.feature_count // 4)]
    }
    for column, value in values.items():
        rows.set_column(column, np.full(rows.row_count, value))
    return f"column: value {values}"


def add_large_column_offset(rows, structure, noise):
    (column,) = rows.select_columns(structure, 1)
    base = int(structure.choice([10**6, 1_700_000_000, 1_700_000_000_000, 4 * 10**15, 1_700_000_000 * 10**9]))
    values = rows.get_bounded_column(column)
    if structure.random() < 0.6:
        spread = int(structure.choice([4, 1000, 10**6]))
        rows.set_column(column, base + np.rint(spread * values).astype(np.int64), np.int64)
        return f"int64 column {column} is {base:.2g} + {spread} * x"
    rows.set_column(column, base + values)
    return f"float64 column {column} is {base:.2g} + x"


def add_timestamp_pair(rows, structure, noise):
    first, second = rows.select_columns(structure, 2)
    unit, span = int(structure.choice([1, 1000, 10**6])), int(structure.choice([3600, 86400, 30_000_000]))
    starts = (1_700_000_000 + 3600 * rows.hour_index) * unit + noise.integers(0, span * unit, rows.row_count)
    durations = np.rint(20 + 5 * rows.get_bounded_column(second)).astype(np.int64)
    rows.set_column(first, starts, np.int64)
    rows.set_column(second, starts + durations, np.int64)
    return f"columns {[first, second]}, {unit} ticks a second, over {span} s"


def add_sum_column(rows, structure, noise):
    """Without a third column, the sum replaces the duration."""
    first, second, *others = rows.select_columns(structure, 3)
    unit, span = int(structure.choice([1, 10**3, 10**6, 10**9])), int(structure.choice([600, 86400, 2_600_000]))
    base, scale = (
        int(structure.choice([0, 1_800_000_000])) if unit < 10**9 else 1_800_000_000,
        structure.choice([5, 60]),
    )
    starts = (base + 3600 * rows.hour_index) * unit + noise.integers(0, span * unit, rows.row_count)
    durations = (scale * unit * np.exp(np.clip(rows.get_bounded_column(second), -4, 4))).astype(np.int64)
    rows.set_column(first, starts, np.int64)
    rows.set_column(second, durations, np.int64)
    rows.set_column([second, *others][-1], starts + durations, np.int64)
    return f"columns {[first, second, *others]}, {unit} ticks a second, over {span} s from {base}, about {scale} s long"


def add_shared_sentinel(rows, structure, noise):
    columns = rows.select_columns(structure, structure.integers(2, 4))
    value, share = int(structure.choice([-9999, 999_999_999, 2**31 - 1, 2**32 - 1])), structure.choice([0.01, 0.1, 0.6])
    is_missing = noise.random(rows.row_count) < share
    for column in columns:
        rows.set_column(column, np.where(is_missing, value, np.rint(10 * rows.get_bounded_column(column))), np.int64)
    return f"{value} in columns {columns} of {share:.0%} of the rows"


def add_near_duplicate_columns(rows, structure, noise):
    first, second = rows.select_columns(structure, 2)
    distance, factor = 10 ** structure.uniform(-13, -3), structure.choice([1, 1, -2.5])
    # The original second column predicts the label, so the small difference matters.
    rows.set_column(second, factor * rows.features[:, first] + distance * rows.get_bounded_column(second))
    return f"column {second} is {factor} * column {first} + {distance:.2g} * x"


def add_duplicate_columns(rows, structure, noise):
    first, second = rows.select_columns(structure, 2)
    rows.set_column(first, rows.features[:, first], rows.feature_types[first])
    rows.set_column(second, rows.features[:, first], rows.feature_types[first])
    return f"columns {[first, second]}"


def add_sentinels(rows, structure, noise):
    columns = rows.select_columns(structure, structure.choice([1, 1, 1, 2]))
    value = [-999, 99_999_999, 2**31 - 1, INT64_MAX, -INT64_MAX - 1, 1e15, 1e30, 3.4028234663852886e38][
        structure.integers(8)
    ]
    kind = structure.choice(["label_0", "label_1", "any_label", "one_shard"])
    candidates = {
        "label_0": np.flatnonzero(~rows.labels),
        "label_1": np.flatnonzero(rows.labels),
        "any_label": np.arange(rows.row_count),
        "one_shard": rows.select_shard(structure)[1],
    }[kind]
    count, first_hour = structure.choice([1, 3, 30]), structure.choice([0, 0, 0, 1])
    indices = noise.permutation(candidates)[: count if rows.hour_index >= first_hour else 0]
    for column in columns:
        if isinstance(value, float):
            rows.set_column(column, rows.features[:, column])
        elif rows.feature_types[column] is not np.int64:
            rows.set_column(column, np.rint(2 * rows.get_bounded_column(column)), np.int64)
        rows.features[indices, column] = np.longdouble(value)
    return f"{value} in columns {columns}, up to {count} rows ({kind}), from hour {first_hour}"


def sort_by_label(rows, structure, noise):
    descending = structure.random() < 0.5
    rows.reorder(np.argsort(rows.labels ^ descending, kind="stable"))
    return "descending" if descending else "ascending"


def sort_by_feature(rows, structure, noise):
    (column,) = rows.select_columns(structure, 1)
    rows.reorder(np.argsort(rows.features[:, column], kind="stable"))
    return f"column {column}"


# Applied in this order before the labels are drawn, so the labels follow the modified features.
POPULATION_TRAITS = {
    "unlike_groups": add_unlike_groups,
    "heavy_tails": add_heavy_tails,
    "rare_features": add_rare_features,
    "single_shard_columns": add_single_shard_columns,
    "drift": add_drift,
    "row_offsets": add_row_offsets,
}
# Applied in this order to labelled rows.
SAMPLE_TRAITS = {
    "misspecified_labels": add_misspecified_labels,
    "quasi_separation": add_quasi_separation,
    "outlier_shard": add_outlier_shard,
    "repeated_rows": add_repeated_rows,
    "extreme_weights": add_extreme_weights,
    "formerly_negligible_shard": add_formerly_negligible_shard,
    "column_scales": add_column_scales,
    "constant_columns": add_constant_columns,
    "large_column_offset": add_large_column_offset,
    "timestamp_pair": add_timestamp_pair,
    "sum_column": add_sum_column,
    "shared_sentinel": add_shared_sentinel,
    "near_duplicate_columns": add_near_duplicate_columns,
    "duplicate_columns": add_duplicate_columns,
    "sentinels": add_sentinels,
    "sorted_by_label": sort_by_label,
    "sorted_by_feature": sort_by_feature,
}
