"""Converts between the schedules in the stored control state and the archive's copy of them."""

from detnewton.nodes.coordinator.records import (
    ControlState,
)

RESTORED_VERSION = -1
"""The `published_version` of a model's record that a restore has created, until a leader has reconciled it."""


def is_model_reconciled(control: ControlState, model_name: str) -> bool:
    return model_name in control.models and control.models[model_name].published_version != RESTORED_VERSION
