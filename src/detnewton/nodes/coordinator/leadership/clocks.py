"""Compares this replica's clock with its peers', because one clock cannot show whether it is wrong."""

import time
from collections.abc import Mapping

from detnewton.config.coordinator import ScheduleSettings
from detnewton.config.deployment import DeploymentConfig
from detnewton.control.schedule import get_settings
from detnewton.control.state import ClusterState
from detnewton.formats.settings import DEFAULT_MODEL

MIN_CLOCK_TOLERANCE_SECONDS = 5.0
"""It exceeds the error of a comparison with a peer's clock."""


def compute_clock_tolerance(settings: ScheduleSettings) -> float:
    return max(MIN_CLOCK_TOLERANCE_SECONDS, settings.interval_seconds / 4)


class PeerClocks:
    """The peers' times are stored relative to the monotonic clock, so a step of the local clock shows at once."""

    def __init__(self) -> None:
        self._replica_count = 1
        self._epochs: list[float] = []
        """For each peer that has answered: its Unix time at the local monotonic time 0."""

    def record_epochs(self, epochs: Mapping[str, float | None]) -> None:
        """`epochs` has every peer, with None for one that has not answered."""
        self._replica_count = len(epochs) + 1
        self._epochs = [epoch for epoch in epochs.values() if epoch is not None]

    def find_offset(self, tolerance_seconds: float) -> float | None:
        """Return the seconds by which the local clock is ahead of a majority that agrees within `tolerance_seconds`.

        The result is 0 if that majority includes this replica, and None without such a majority or without a peer.
        """
        own_epoch = time.time() - time.monotonic()
        epochs = [own_epoch, *self._epochs]
        for epoch in epochs if self._epochs else ():
            if 2 * sum(abs(other - epoch) <= tolerance_seconds for other in epochs) > self._replica_count:
                return own_epoch - epoch
        return None

    def has_wrong_clock(self, state: ClusterState, config: DeploymentConfig) -> bool:
        """Return whether the local clock is too far from a majority's for an enabled schedule."""
        schedules = (get_settings(state, config, name) for name in {DEFAULT_MODEL, *config.models, *state.models})
        return any(self.find_offset(compute_clock_tolerance(settings)) for settings in schedules if settings.enabled)
