"""The retrain id: a hash of the snapshot's name and content, the settings and the model.

A field that release 0.1.0 did not have is hashed only if it differs from its default, so adding one changes no id.
The default of such a field must therefore never change.
"""

import hashlib
from functools import cache
from typing import Any

import msgspec

_SPEC_FIELDS = ("snapshot", "manifest", "settings")
_MANIFEST_FIELDS = ("shard", "row_count", "weight_sum", "fingerprint", "revision", "is_upper_bound")
_SETTINGS_FIELDS = (
    "label", "weight", "offset", "features", "exclude", "negative_sampling_rate", "holdout_fraction", "l2", "curvature",
    "max_rounds", "minimum_coverage", "warm_start", "standard_errors", "gate", "gate_min_click_ratio",
    "gate_max_loss_increase",
)  # fmt: skip


def compute_retrain_id(spec: msgspec.Struct) -> str:
    """`spec` is a `RetrainSpec` whose manifest is sorted."""
    fields = _select_fields(spec, _SPEC_FIELDS)
    snapshot, manifest, settings = (fields.pop(name) for name in _SPEC_FIELDS)
    entries = [_select_fields(entry, _MANIFEST_FIELDS) for entry in manifest]
    parts = [snapshot, entries, _select_fields(settings, _SETTINGS_FIELDS), *([fields] if fields else [])]
    return hashlib.sha256(msgspec.msgpack.encode(parts)).hexdigest()[:24]


def _select_fields(value: msgspec.Struct, original_names: tuple[str, ...]) -> dict[str, Any]:
    """Return the fields `original_names` in that order, then the other fields that are set, sorted by name."""
    fields = msgspec.structs.asdict(value)
    selected = {name: fields.pop(name) for name in original_names}
    defaults = _get_defaults(type(value))
    return selected | {name: fields[name] for name in sorted(fields) if fields[name] != defaults[name]}


@cache
def _get_defaults(struct_type: type[msgspec.Struct]) -> dict[str, object]:
    return {
        field.name: field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
        for field in msgspec.structs.fields(struct_type)
    }
