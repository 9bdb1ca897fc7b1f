"""The training options and kinds of input that `test_option_pairs` combines, and the constraints between them."""

import random
from typing import NamedTuple

from tests.differential.covering_array import complete_case, generate_cases, matches_condition

SEED = 0
FLAG, ON, OFF = (False, True), (True,), (False,)
CSV_FORMATS, TABLE_FORMATS = ("csv", "csv_dialect"), ("delta", "iceberg")

FACTORS = {
    # The input. `keys` is Parquet in KEY=VALUE directories, and `file` is a single Parquet file.
    "format": ("parquet", "arrow", *CSV_FORMATS, "keys", *TABLE_FORMATS, "file"),
    "dense": ("columns", "struct", "list", "spark_vector", "categories", "none"),
    "sparse_vector": FLAG,
    "label": ("binary", "sign", "boolean", "rate"),
    "nulls": ("none", "cells", "absent_columns"),
    # The columns and rows.
    "selection": ("features", "exclude", "reserved_columns"),
    "weight": FLAG,
    "offset": FLAG,
    "missing": FLAG,
    "categorical": FLAG,
    "ids": ("none", "scalar", "list"),
    "cross": FLAG,
    "bucket": FLAG,
    "where": FLAG,
    "negative_sampling_rate": (None, 0.25),
    "holdout_fraction": (None, 0.2),
    "window": (1, 3),
    "half_life": (None, 1.5),
    "label_marker": (None, "_LABELS_FINAL"),
    # The optimizer. `baseline` is one of the curvatures for benchmarks.
    "l2": (None, 0, 0.01),
    "l1": (None, 0.004),
    "standardize": FLAG,
    "id_l2": (None, 0.002),
    "max_ids": (None, 9),
    "curvature": ("auto", "determinantal", "pooled", "baseline"),
    "standard_errors": FLAG,
    "start": ("no_model", "model_in_service", "warm_start", "cold_start"),
    # The execution. `pool` and `shards` submit the retrain to a cluster.
    "runner": ("train", "pool", "shards"),
    "memory_limit": (None, "1MB"),
    "gate": FLAG,
    "segments": FLAG,
    "candidate": FLAG,
}
CHEAP_LEVELS = {"memory_limit": None, "start": "no_model", "runner": "train"}
"""A case has these levels unless another one covers more pairs, because they take the least time."""

HOUR_CHANGES = ("expansion", "contraction")
"""How the newest hour differs from the earlier ones: it gains or loses the nulls, a category and fractional values.

They are no factor, because they matter only to a case that loads with the encoding of an earlier model.
"""

ID_SOURCES = [{"ids": ("scalar", "list")}, {"cross": ON}, {"bucket": ON}, {"sparse_vector": ON}]
NO_IDS = {"ids": ("none",), "cross": OFF, "bucket": OFF, "sparse_vector": OFF}
NUMERIC_KINDS = ("columns", "struct", "list", "spark_vector")

INEXPRESSIBLE_CONDITIONS = [
    # CSV has no nested types.
    {"format": CSV_FORMATS, "dense": ("struct", "list", "spark_vector")},
    {"format": CSV_FORMATS, "sparse_vector": ON},
    {"format": CSV_FORMATS, "ids": ("list",)},
    # A single file is no snapshot of a root, and has one schema.
    {"format": ("file",), "runner": ("pool", "shards")},
    {"format": ("file",), "window": (3,)},
    {"format": ("file",), "label_marker": ("_LABELS_FINAL",)},
    {"format": ("file",), "nulls": ("absent_columns",)},
    # `train` has no options for publication.
    *({"runner": ("train",)} | option for option in ({"gate": OFF}, {"segments": ON}, {"candidate": ON})),
    *({"format": ("file",)} | option for option in ({"gate": OFF}, {"segments": ON}, {"candidate": ON})),
    # The levels of `dense` that have no numeric feature.
    {"dense": ("none",), "categorical": ON},
    {"dense": ("categories",), "categorical": OFF},
    {"dense": ("categories", "none"), "bucket": ON},
    {"dense": ("none",), "ids": ("none",), "cross": OFF, "nulls": ("cells", "absent_columns")},
]
"""No files and command line have these combinations."""

UNLIKE_SHARD_CONDITIONS = [
    NO_IDS | {"curvature": ("determinantal", "baseline")} | shards
    for shards in (
        {"nulls": ("absent_columns",)},
        {"format": ("keys", *TABLE_FORMATS), "categorical": ON},
    )
]
"""A feature is constant in some shards. No case has these, because such a curvature need not converge then."""

MASKING_CONDITIONS = [
    *(source | {"curvature": ("determinantal", "pooled", "baseline")} for source in ID_SOURCES),
    NO_IDS | {"id_l2": (0.002,)},
    NO_IDS | {"max_ids": (9,)},
    {"window": (1,), "half_life": (1.5,)},
    {"gate": OFF},
]
"""An option has no effect, or the gate does not run. Such a case counts only for the pairs that need one."""


class Refusal(NamedTuple):
    conditions: list
    message_pattern: str


REFUSALS = {
    "l1_with_ids": Refusal([source | {"l1": (0.004,)} for source in ID_SOURCES], "l1 is not supported with ids"),
    "standard_errors_with_ids": Refusal(
        [source | {"standard_errors": ON} for source in ID_SOURCES], "standard_errors is not supported with ids"
    ),
    "rates_without_weight": Refusal([{"label": ("rate",), "weight": OFF}], "column 'click'.* count as --weight"),
    "nulls_without_missing": Refusal(
        [{"nulls": ("cells",), "missing": OFF, "dense": NUMERIC_KINDS}], "(?s)column 'price'.*--missing indicator"
    ),
    "absent_columns_without_missing": Refusal(
        [{"nulls": ("absent_columns",), "missing": OFF}], "column '(price|city|ad)' is missing"
    ),
    "categories_without_penalty": Refusal(
        [{"categorical": ON, "l2": (0,), "l1": (None,)}], "is a linear combination of other columns"
    ),
    "no_features": Refusal([NO_IDS | {"dense": ("none",)}], "no feature is selected"),
    "table_without_pool": Refusal([{"format": TABLE_FORMATS, "runner": ("shards",)}], "a table, which needs a pool"),
}
"""The documented refusals, by cause. Every other case must train."""


def list_refusal_causes(case):
    return [
        cause
        for cause, refusal in REFUSALS.items()
        if any(matches_condition(case, condition) for condition in refusal.conditions)
    ]


def has_id_fields(case):
    return not matches_condition(case, NO_IDS)


def may_reuse_encoding(case):
    return case["start"] != "no_model" and (case["missing"] or case["categorical"]) and not case["bucket"]


def list_forbidden_conditions(permitted_cause=None):
    refusals = [refusal for cause, refusal in REFUSALS.items() if cause != permitted_cause]
    refused_conditions = [condition for refusal in refusals for condition in refusal.conditions]
    return INEXPRESSIBLE_CONDITIONS + UNLIKE_SHARD_CONDITIONS + refused_conditions


def generate_option_cases(seed=SEED):
    """Return the covering array, and a case for each refusal that no pair needs. No case has two causes of refusal."""
    trainable = list_forbidden_conditions()
    tiers = [trainable + MASKING_CONDITIONS, trainable, *map(list_forbidden_conditions, REFUSALS)]
    cases = generate_cases(FACTORS, tiers, seed, CHEAP_LEVELS)
    first_levels = {factor: levels[0] for factor, levels in FACTORS.items()}
    for cause, refusal in REFUSALS.items():
        if not any(cause in list_refusal_causes(case) for case in cases):
            domains = FACTORS | refusal.conditions[0]
            conditions = list_forbidden_conditions(cause)
            cases.append(complete_case(domains, conditions, (), random.Random(seed), first_levels))
    return cases
