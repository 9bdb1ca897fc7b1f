"""The documented statuses, tokens and client commands, on one replica with SQLite that is killed between requests."""

from acceptance.client import run_command
from acceptance.data import Snapshot, compute_zipf_row_counts
from acceptance.session import Session

INVALID_REQUESTS = [
    {},
    [],
    {"snapshot": "hour-0", "l2": -1},
    {"snapshot": "hour-0", "l2": "small"},
    {"snapshot": "hour-0", "minimum_coverage": 0.89},
    {"snapshot": "hour-0", "holdout_fraction": 0.6},
    {"snapshot": "hour-0", "unknown_field": 1},
    {"snapshot": "../outside"},
    {"snapshot": "/absolute"},
    {"snapshot": "empty//component"},
]
READS = ["/v1/models/published", "/v1/models", "/v1/retrains", "/v1/status", "/v1/schedule", "/metrics"]
WRITES = [
    ("POST", "/v1/retrains"),
    ("POST", "/v1/models/revert"),
    ("POST", "/v1/models/promote"),
    ("POST", "/v1/retrains/0/cancel"),
    ("POST", "/v1/retrains/0/override"),
    ("POST", "/v1/preload"),
    ("PUT", "/v1/schedule"),
    ("DELETE", "/v1/schedule"),
]


def check_tokens(session: Session) -> None:
    anonymous, reader = session.create_client("anonymous", "no_token"), session.create_client("reader", "reader_token")
    for path in READS:
        anonymous.send("GET", path).expect("tokens_required", 401, error="unauthenticated")
        reader.send("GET", path).expect("tokens_required")
    for method, path in WRITES:
        anonymous.send(method, path, {}).expect("tokens_required", 401, error="unauthenticated")
        reader.send(method, path, {}).expect("tokens_required", 403, error="forbidden")
    for path in ("/healthz", "/readyz", "/"):
        anonymous.send("GET", path).expect("tokens_required")


def check_errors(session: Session, retrain_id: str, version: int) -> None:
    operator = session.operator
    for body in INVALID_REQUESTS:
        operator.send("POST", "/v1/retrains", body).expect("documented_api", 400, error="invalid_request")
    operator.send("GET", "/v1/models/published", after="x").expect("documented_api", 400, error="invalid_request")
    operator.send("GET", "/v1/models/published", after=version, wait=0.2).expect("documented_api", 204)
    for path in ("/v1/models/99999", "/v1/rounds/99999", "/v1/retrains/unknown", "/v1/unknown"):
        operator.send("GET", path).expect("documented_api", 404, error="not_found")
    operator.send("DELETE", "/v1/models/1").expect("documented_api", 405, error="method_not_allowed")
    operator.send("POST", "/v1/models/revert", {"version": 1}).expect("documented_api", 409, error="conflict")
    operator.send("POST", f"/v1/retrains/{retrain_id}/cancel").expect("documented_api", 409, error="conflict")
    operator.send("GET", "/v1/openapi.json").expect("documented_api", substrings=["/v1/retrains"])
    operator.send("GET", "/metrics").expect("documented_api", substrings=[f"detnewton_published_version {version}"])


def run_api(session: Session) -> None:
    def describe_hour(hour: int, **changes: object) -> Snapshot:
        return Snapshot(f"hour-{hour}", session.seed, hour, compute_zipf_row_counts(4, 3000), **changes)

    first_hour = session.write_snapshot(describe_hour(0))
    with session.run_cluster("--replicas=1"):
        operator = session.operator
        operator.send("GET", "/v1/models/published").expect("documented_api", 404, error="not_found")
        first = (
            operator.run_retrain(first_hour.build_request()).expect("valid_hours_published", state="published").answer
        )
        check_tokens(session)
        check_errors(session, first["id"], first["version"])
        location = ["--state-directory", session.state_directory]
        run_command(session.record, "model", "get", *location).expect("exit_statuses", 0, version=first["version"])
        run_command(session.record, "status", "--json", *location).expect("exit_statuses", 0, is_ready=True)

        # A retrain that is submitted before its snapshot exists keeps its id.
        late_request = describe_hour(1).build_request()
        late_id = operator.submit_retrain(late_request)
        operator.send("GET", f"/v1/retrains/{late_id}").expect("queue_rules", state="pending")
        session.injector.inject_replica_faults("kill")
        session.write_snapshot(describe_hour(1))
        resolved = operator.wait_for_state(late_id).expect("queue_rules", id=late_id, state="published").answer

        # The store keeps 100 finished retrains. An older one must keep its id and state, and not be published again.
        corrupt_hour = session.write_snapshot(describe_hour(2, label_defect="clicks_missing"))
        rejected = operator.run_retrain(corrupt_hour.build_request()).expect("gate_rejects", state="rejected").answer
        override_path = f"/v1/retrains/{rejected['id']}/override"
        override_version = operator.send("POST", override_path).expect("override_and_revert").answer["version"]
        operator.send_with_revision("POST", "/v1/models/revert", {"version": first["version"]}).expect(
            "override_and_revert"
        )
        for hour in range(3, 108):
            retrain_id = operator.submit_retrain(session.write_snapshot(describe_hour(hour)).build_request())
            if hour % 25 == 0:
                session.injector.inject_replica_faults("kill")
            operator.wait_for_state(retrain_id).expect("valid_hours_published", state="published")
        for request, status in [(first_hour.build_request(), first), (late_request, resolved)]:
            operator.send("POST", "/v1/retrains", request).expect("queue_rules", 409, substrings=["is older"])
            expired = operator.send("GET", f"/v1/retrains/{status['id']}")
            expired.expect("queue_rules", id=status["id"], state="published", version=status["version"])
        operator.send("POST", override_path).expect("override_and_revert", version=override_version)
