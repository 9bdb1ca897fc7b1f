"""The choice of a connection's protocol version.

A client names its lowest version in the handshake's path and its highest in the query, and the hub answers with the
highest common one. A release that changes a message adds a version, keeps the previous one, and encodes for each
connection by `MessageChannel.protocol_version`. See journal/decisions/rolling-changes.md.
"""

from collections.abc import Mapping

PROTOCOL_VERSION = 10
MIN_PROTOCOL_VERSION = 9
TRANSFER_CONTROL_VERSION = 10
"""It has receipts for a part of a message, the cancellation of a message, `UploadPending` and `UpstreamBusy`."""
MAX_VERSION_PARAMETER = "max_version"
VERSION_HEADER = "Detnewton-Protocol-Version"
CONNECT_PATH = f"/v{MIN_PROTOCOL_VERSION}/connect"
CONNECT_ROUTE = r"/v{version:[0-9]{1,9}}/connect"


def get_supported_versions() -> range:
    return range(MIN_PROTOCOL_VERSION, PROTOCOL_VERSION + 1)


def parse_offered_versions(path_version: str, query: Mapping[str, str]) -> range:
    text = query.get(MAX_VERSION_PARAMETER, "")
    max_version = int(text) if text.isdecimal() and len(text) <= 9 else 0
    return range(int(path_version), max(int(path_version), max_version) + 1)


def select_version(offered_versions: range) -> int | None:
    return max((version for version in get_supported_versions() if version in offered_versions), default=None)


def describe_versions(versions: range) -> str:
    return f"version {versions[0]}" if len(versions) == 1 else f"versions {versions[0]} to {versions[-1]}"
