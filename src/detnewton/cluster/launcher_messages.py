"""What a launcher and its parent tell each other."""

import msgspec

LAUNCHER_NAME = "(launcher)"
"""Its name in the log, which no node can have."""


class LauncherSettings(msgspec.Struct, frozen=True, kw_only=True):
    config_path: str
    """Read at each request, so the file need not exist when the launcher starts."""
    is_state_temporary: bool = False
    runs_workers: bool
    """Otherwise it runs replicas and relays."""
    grace_seconds: float = 0.0
    """The time between SIGTERM and SIGKILL when the nodes are stopped."""
    cleanup_path: str | None = None
    """Removed after the nodes have stopped, even if the parent was killed."""


class NodeEvent(msgspec.Struct, frozen=True):
    name: str
    pid: int
    exit_code: int | None = None
    """None when the node has started; negative if a signal ended it."""
