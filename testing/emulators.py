"""Emulators of GCS and Azure on loopback. Each URI states its credentials, so no client asks a metadata service."""

import base64
import hmac
import os
import shutil
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote, urlencode
from urllib.request import ProxyHandler, Request, build_opener

from pyarrow import fs

from detnewton.cluster.ports import HOST, PortReservations
from testing.programs import require_program
from testing.waiting import wait_until

BUCKET = "clicks"
_AZURE_ACCOUNT, _AZURE_KEY = "testaccount", b"test-account-key"


class EmulatedBucket(NamedTuple):
    format_uri: Callable[[str], str]
    put_object: Callable[[str, bytes], None]


@contextmanager
def _run_server(build_command, environment=None):
    def is_listening():
        assert process.poll() is None, f"the emulator exited with status {process.returncode}"
        with socket.socket() as probe:
            return probe.connect_ex((HOST, port)) == 0

    with PortReservations() as ports:
        port = ports.reserve_free_port()
        with subprocess.Popen(build_command(str(port)), env=os.environ | (environment or {})) as process:
            try:
                wait_until(is_listening)
                yield f"{HOST}:{port}"
            finally:
                process.kill()


def _send_request(method, url, content=b"", headers=None):
    request = Request(url, content, {"Content-Type": "application/octet-stream"} | (headers or {}), method=method)
    build_opener(ProxyHandler({})).open(request).close()


@contextmanager
def run_gcs_emulator():
    command = [sys.executable, "-P", str(Path(__file__).with_name("gcs_emulator.py")), HOST, BUCKET]
    with _run_server(lambda port: [*command, port]) as address:
        query = f"endpoint_override={address}&scheme=http&retry_limit_seconds=5"

        def format_uri(path):
            return f"gs://anonymous@{BUCKET}/{quote(path)}?{query}"

        def put_object(path, content):
            with fs.FileSystem.from_uri(format_uri(""))[0].open_output_stream(f"{BUCKET}/{path}", None) as sink:
                sink.write(content)

        yield EmulatedBucket(format_uri, put_object)


@contextmanager
def run_azure_emulator():
    require_program("azurite-blob", shutil.which("azurite-blob"))
    command = ["azurite-blob", "--inMemoryPersistence", "--disableTelemetry", "--skipApiVersionCheck", "--silent"]
    environment = {"AZURITE_ACCOUNTS": f"{_AZURE_ACCOUNT}:{base64.b64encode(_AZURE_KEY).decode()}"}
    fields = {"sp": "rwdlac", "ss": "b", "srt": "sco", "st": "", "se": "2999-01-01", "sip": "", "spr": ""}
    fields["sv"] = "2019-12-12"
    signed_text = "\n".join([_AZURE_ACCOUNT, *fields.values(), ""])
    fields["sig"] = base64.b64encode(hmac.digest(_AZURE_KEY, signed_text.encode(), "sha256")).decode()
    token = urlencode({name: value for name, value in fields.items() if value})
    with _run_server(lambda port: [*command, "--blobHost", HOST, "--blobPort", port], environment) as address:
        url, headers = f"http://{address}/{_AZURE_ACCOUNT}/{BUCKET}", {"x-ms-blob-type": "BlockBlob"}
        _send_request("PUT", f"{url}?restype=container&{token}")
        yield EmulatedBucket(
            lambda path: f"abfs://{_AZURE_ACCOUNT}@{address}/{BUCKET}/{quote(path)}?enable_tls=false&{token}",
            lambda path, content: _send_request("PUT", f"{url}/{quote(path)}?{token}", content, headers),
        )
