"""The background load: concurrent clients that use the reader token."""

import threading

from acceptance.client import Client
from acceptance.cluster import Node

POLL_INTERVAL_SECONDS = 0.03


def poll_replica(client: Client, replica: Node, stop_event: threading.Event) -> None:
    """Read both channels, stored versions, rounds and the status from one replica, whatever its state."""
    highest_version = 1
    while not stop_event.wait(POLL_INTERVAL_SECONDS):
        version = client.rng.randint(1, highest_version + 2)
        paths = ["/v1/models/published", "/v1/models/latest", f"/v1/models/{version}", f"/v1/rounds/{version}"]
        path = client.rng.choices([*paths, "/v1/status", "/metrics"], [8, 12, 3, 2, 1, 0.2])[0]
        exchange = client.send_once("GET", path, replica=replica)
        highest_version = max(highest_version, exchange.answer.get("version", 0))


def follow_channel(client: Client, channel: str, stop_event: threading.Event) -> None:
    """Long-poll `channel` on random replicas, as the documented reader does."""
    version = 0
    while not stop_event.is_set():
        exchange = client.send_once("GET", f"/v1/models/{channel}", after=version, wait=1)
        if exchange.status == 200:
            version = exchange.answer["version"]
        elif exchange.status != 204:
            stop_event.wait(0.1)
