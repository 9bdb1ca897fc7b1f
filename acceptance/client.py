"""Plain HTTP requests and commands, each of which is added to the record."""

import http.client
import json
import random
import ssl
import subprocess
import time
from typing import Any
from urllib.parse import urlencode, urlsplit

from acceptance.cluster import PROGRAM, Cluster, Node, build_environment
from acceptance.processes import wait_until
from acceptance.record import Exchange, Record, read_clock

FINAL_STATES = ("published", "rejected", "failed")
LIVENESS_TIMEOUT_SECONDS = 90


class Client:
    """One sequential client of a cluster. `token_key` names its token in `cluster.json`."""

    def __init__(self, cluster: Cluster, record: Record, name: str, token_key: str = "operator_token") -> None:
        self.cluster = cluster
        self.record = record
        self.name = name
        self.rng = random.Random(f"{record.seed} {name}")
        self._token = cluster.description.get(token_key)
        ca_file = cluster.description.get("ca_file")
        self._tls_context = ssl.create_default_context(cafile=ca_file) if ca_file else None

    def send_once(
        self, method: str, path: str, body: Any = None, replica: Node | None = None, **query: Any
    ) -> Exchange:
        """Send one request to `replica`, or to a random one."""
        replica = replica or self.rng.choice(self.cluster.list_nodes("replica"))
        address = urlsplit(replica.url).netloc
        timeout_seconds = query.get("wait", 0) + (4 if method == "GET" else 12)
        if self._tls_context:
            connection = http.client.HTTPSConnection(address, timeout=timeout_seconds, context=self._tls_context)
        else:
            connection = http.client.HTTPConnection(address, timeout=timeout_seconds)
        headers = {"Authorization": f"Bearer {self._token}"} if self._token else {}
        payload = None if body is None else json.dumps(body)
        start = read_clock()
        try:
            connection.request(method, f"{path}?{urlencode(query)}" if query else path, payload, headers)
            response = connection.getresponse()
            status, text = response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            status, text = None, repr(error)
        finally:
            connection.close()
        exchange = Exchange(self.name, replica.name, method, path, query, body, start, read_clock(), status, text)
        self.record.exchanges.append(exchange)
        return exchange

    def send(self, method: str, path: str, body: Any = None, replica: Node | None = None, **query: Any) -> Exchange:
        """Repeat a request after a 503 or a lost connection, as the docs advise, and return the last exchange."""
        deadline = time.monotonic() + LIVENESS_TIMEOUT_SECONDS
        while True:
            exchange = self.send_once(method, path, body, replica, **query)
            if exchange.status not in (None, 503):
                return exchange
            if time.monotonic() > deadline:
                return exchange.expect("recovers")
            time.sleep(0.1)

    def send_with_revision(self, method: str, path: str, body: Any = None) -> Exchange:
        """Send a write that goes back to an earlier state, for which the docs require the current revision."""
        return self.send(method, path, body, revision=self.send("GET", "/readyz").answer.get("revision"))

    def submit_retrain(self, request: dict[str, Any]) -> str:
        exchange = self.send("POST", "/v1/retrains", request).expect("documented_api")
        return exchange.answer.get("id", "not-accepted")

    def wait_for_state(self, retrain_id: str, states: tuple[str, ...] = FINAL_STATES) -> Exchange:
        """Return the first status of the retrain in one of `states` or in a final state, or else the last one."""
        deadline = time.monotonic() + LIVENESS_TIMEOUT_SECONDS
        query: dict[str, Any] = {}
        while True:
            exchange = self.send("GET", f"/v1/retrains/{retrain_id}", **query)
            if exchange.status != 200 or exchange.answer["state"] in states + FINAL_STATES:
                return exchange
            if time.monotonic() > deadline:
                return exchange
            query = {"after": exchange.answer["cursor"], "wait": 2}

    def run_retrain(self, request: dict[str, Any]) -> Exchange:
        return self.wait_for_state(self.submit_retrain(request))

    def wait_for_follow_up(self, retrain_id: str) -> Exchange:
        """Return the final status of the attempt that the cluster starts when the data of `retrain_id` returns."""

        def read_follow_up_id() -> str | None:
            return self.send("GET", f"/v1/retrains/{retrain_id}").answer.get("follow_up_id")

        wait_until(read_follow_up_id, LIVENESS_TIMEOUT_SECONDS)
        return self.wait_for_state(read_follow_up_id() or "not-started")

    def wait_until_ready(self, replicas: list[Node]) -> None:
        for replica in replicas:
            self.send("GET", "/readyz", replica=replica).expect("recovers")

    def wait_for_workers(self) -> None:
        """Wait until every replica lists every worker."""
        expected_count = len(self.cluster.list_nodes("worker"))

        def count_workers() -> int:
            statuses = [self.send("GET", "/v1/status", replica=node) for node in self.cluster.list_nodes("replica")]
            return min(len(status.answer.get("workers") or []) for status in statuses)

        is_connected = wait_until(lambda: count_workers() >= expected_count, LIVENESS_TIMEOUT_SECONDS)
        self.record.add_observation("workers", is_connected=is_connected).expect("recovers", is_connected=True)


def run_command(record: Record, *arguments: object) -> Exchange:
    """Run `detnewton` with `arguments`. The exchange's text is standard output, or standard error after a failure."""
    words = [str(argument) for argument in arguments]
    start = read_clock()
    result = subprocess.run([*PROGRAM, *words], capture_output=True, text=True, timeout=300, env=build_environment())
    text = result.stdout if result.returncode == 0 else result.stdout + result.stderr
    exchange = Exchange("operator", "", "RUN", " ".join(words), {}, None, start, read_clock(), result.returncode, text)
    record.exchanges.append(exchange)
    return exchange
