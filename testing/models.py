"""Builder of models with known coefficients."""

from detnewton.model import Model


def build_model(**fields):
    defaults = {
        "version": 12,
        "snapshot": "hour-1",
        "feature_names": ["age", "bid", "clicks"],
        "coefficients": [0.25, -1.5, 3.0],
        "intercept": -2.0,
        "l2": 1e-6,
        "converged": True,
        "coverage": 1.0,
        "missing_shards": [],
        "round_count": 4,
        "pooled_round_count": 0,
    }
    return Model(**defaults | fields)


def build_encoded_model(encoding, **fields):
    """The coefficients are distinct."""
    names = encoding.list_feature_names()
    coefficients = [(-1) ** index * (1 + index % 7) / (8 + index) for index in range(len(names))]
    return build_model(feature_names=names, coefficients=coefficients, encoding=encoding, format_version=2, **fields)
