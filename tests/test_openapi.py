import json

from jsonschema import Draft202012Validator
from openapi_spec_validator import OpenAPIV31SpecValidator

from detnewton.api.openapi import build_openapi_document
from detnewton.api.routes import ROUTES
from testing.http import send_request
from testing.shards import write_shards


def test_description_is_valid_openapi():
    OpenAPIV31SpecValidator(json.loads(json.dumps(build_openapi_document(), allow_nan=False))).validate()


def test_every_operation_answers_as_the_served_description_says(tmp_path, start_cluster):
    write_shards(tmp_path / "data" / "hour-1")
    cluster = start_cluster(tmp_path / "data", replica_count=1)
    document = json.loads(send_request(f"{cluster.urls[0]}/v1/openapi.json")[2])
    operations = {
        operation["operationId"]: (method.upper(), path, operation)
        for path, methods in document["paths"].items()
        for method, operation in methods.items()
    }
    untested_operations = {route.operation for route in ROUTES}

    def validate_body(description, body):
        schema = description["content"]["application/json"]["schema"]
        Draft202012Validator(schema | {"components": document["components"]}).validate(body)

    def call_operation(name, expected_status=200, *, query="", body=None, token=cluster.operator_token, **parameters):
        untested_operations.discard(name)
        method, path, operation = operations[name]
        if body is not None and expected_status == 200:
            validate_body(operation["requestBody"], body)
        url = f"{cluster.urls[0]}{path.format(**parameters)}?{query}"
        status, headers, content = send_request(url, token if operation["security"] else None, method, body)
        assert status == expected_status, content
        response = operation["responses"][str(status)]
        if "$ref" in response:
            response = document["components"]["responses"][response["$ref"].rpartition("/")[2]]
        assert not content or headers.get_content_type() in response["content"]
        if headers.get_content_type() != "application/json":
            return None
        validate_body(response, json.loads(content))
        return json.loads(content)

    call_operation("get_published_model", 404)
    call_operation("get_published_model", 401, token=None)
    call_operation("create_retrain", 403, body={"snapshot": "hour-1"}, token=cluster.reader_token)
    call_operation("create_retrain", 400, body={"snapshot": "hour-1", "l2": -1})
    call_operation("preload_snapshot", body={"snapshot": "hour-1"})
    retrain_id = call_operation("create_retrain", body={"snapshot": "hour-1", "standard_errors": True})["id"]
    version = call_operation("get_retrain", id=retrain_id, query="wait=55")["version"]
    call_operation("get_latest_model", 204, query=f"after={version}")
    call_operation("get_model", version=version)
    call_operation("get_round", version=version)
    call_operation("cancel_retrain", 409, id=retrain_id)
    call_operation("override_gate", 404, id="0")
    call_operation("revert_model", body={"version": version})
    candidate_id = call_operation("create_retrain", body={"snapshot": "hour-1", "publish": False})["id"]
    candidate_version = call_operation("get_retrain", id=candidate_id, query="wait=55")["version"]
    call_operation("promote_candidate", body={"version": candidate_version})
    call_operation("get_coefficients", 404, digest="0" * 64)
    call_operation("prune_coefficients", body={"before": version})
    call_operation("forget_workers", body={"site": "default"})
    call_operation("suspend_site", 409, body={"site": "default"})
    call_operation("resume_site", 409, body={"site": "default"})
    call_operation("change_replicas", 400, body={"replicas": [{"name": "replica-0", "url": cluster.urls[0]}]})
    assert call_operation("create_history", body={"process_ids": {}})["history_names"] == ["replica-0"]
    call_operation("pause_schedule", 409)
    call_operation("resume_schedule", 404, query="model=absent")
    call_operation("set_schedule", body={"interval_seconds": 1800})
    call_operation("create_retrain", body={"snapshot": "hour-1", "model": "other"})
    revision = json.loads(send_request(f"{cluster.urls[0]}/readyz", None)[2])["revision"]
    call_operation("delete_model", query=f"model=other&revision={revision}")
    for name in ["get_published_model", *sorted(untested_operations)]:
        call_operation(name)
