"""The AWS SDK's settings for the endpoint, the region and the CA bundle. Only loopback servers receive requests."""

import os
import ssl
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
from botocore.session import Session

from detnewton.datasets.snapshots import find_files
from detnewton.readers.errors import DataUnavailableError
from detnewton.readers.stores.s3_listing import BucketLister
from detnewton.readers.stores.s3_settings import resolve_settings
from testing.object_store import BUCKET, HOST, SECRET_KEY
from tests.readers.buckets import CSV, SNAPSHOT

pytestmark = pytest.mark.usefixtures("isolate_client")

PROFILE = "[default]\nendpoint_url = https://127.0.0.1:1\nregion = eu-west-1\nca_bundle = profile.pem\n"
GLOBAL_VARIABLES = {
    "AWS_ENDPOINT_URL": "https://127.0.0.1:2",
    "AWS_DEFAULT_REGION": "eu-west-2",
    "AWS_CA_BUNDLE": "variable.pem",
}
ALL_VARIABLES = GLOBAL_VARIABLES | {"AWS_ENDPOINT_URL_S3": "https://127.0.0.1:3", "AWS_REGION": "eu-west-3"}
OPTIONS = {"endpoint_override": "127.0.0.1:4", "region": "eu-north-1", "tls_ca_file_path": "uri.pem"}


@pytest.mark.parametrize(
    ("profile", "variables", "options", "expected"),
    [
        ("", {}, {}, (None, "us-east-1", [])),
        ("", {"AWS_REGION": "eu-west-3"}, {}, (None, "eu-west-3", [])),
        (PROFILE, {}, {}, ("https://127.0.0.1:1", "eu-west-1", [Path("profile.pem")])),
        (PROFILE, {"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "true"}, {}, (None, "eu-west-1", [Path("profile.pem")])),
        (PROFILE, GLOBAL_VARIABLES, {}, ("https://127.0.0.1:2", "eu-west-2", [Path("variable.pem")])),
        (PROFILE, ALL_VARIABLES, {}, ("https://127.0.0.1:3", "eu-west-3", [Path("variable.pem")])),
        (PROFILE, ALL_VARIABLES, OPTIONS, ("https://127.0.0.1:4", "eu-north-1", [Path("uri.pem")])),
    ],
)
def test_uri_precedes_the_environment_and_the_profile(monkeypatch, profile, variables, options, expected):
    Path(os.environ["AWS_CONFIG_FILE"]).write_text(profile)
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    assert resolve_settings(options, Session()) == (*expected, True)


def test_listing_and_download_use_the_endpoint_of_the_profile(bucket):
    bucket.put_objects({"a.csv": CSV})
    endpoint = f"http://{HOST}:{bucket.proxy.server_port}"
    Path(os.environ["AWS_CONFIG_FILE"]).write_text(f"[default]\nendpoint_url = {endpoint}\nregion = us-east-1\n")
    assert resolve_settings({}, Session()).endpoint == endpoint
    (file,) = find_files(f"s3://profile:{SECRET_KEY}@{BUCKET}/hourly/{SNAPSHOT}")
    assert file.open_stream().read() == CSV


def test_absent_ca_bundle_is_not_reported_as_an_absent_snapshot(bucket, tmp_path):
    with pytest.raises(DataUnavailableError, match=r"cannot load the CA bundle .*absent\.pem"):
        find_files(f"{bucket.uri}&tls_ca_file_path={tmp_path}/absent.pem")


@pytest.mark.parametrize("status_code", [200, 301, 403])
def test_region_of_the_bucket_is_read_from_any_response(status_code):
    class Handler(BaseHTTPRequestHandler):
        def do_HEAD(self):
            self.send_response(status_code)
            self.send_header("x-amz-bucket-region", "eu-west-1")
            self.end_headers()

    with HTTPServer((HOST, 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        url = f"http://{HOST}:{server.server_port}/{BUCKET}"
        assert BucketLister(BUCKET, url, ssl.create_default_context()).fetch_region(5) == "eu-west-1"
