"""A table's log is read with the endpoint and the certificate authority of its data files."""

import ipaddress
import ssl
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from pyiceberg.catalog import load_catalog

from detnewton.datasets.table_logs.roots import find_current_files
from testing.object_store import ACCESS_KEY, BUCKET, HOST, SECRET_KEY, StoreProxy, format_uri
from testing.tables import append_hours, create_rows


def write_delta(bucket, directory):
    for path in filter(Path.is_file, append_hours(directory / "table", [1, 2]).rglob("*")):
        bucket.client.upload_file(str(path), BUCKET, f"ads/a%41/{path.relative_to(directory / 'table')}")
    return "ads/a%2541"


def write_iceberg(bucket, directory):
    properties = {"s3.endpoint": f"http://{HOST}:{bucket.proxy.upstream_port}", "s3.region": "us-east-1"}
    properties |= {"s3.access-key-id": ACCESS_KEY, "s3.secret-access-key": SECRET_KEY}
    catalog = load_catalog("test", uri=f"sqlite:///{directory}/catalog.db", warehouse=f"s3://{BUCKET}", **properties)
    catalog.create_namespace("ads")
    table = catalog.create_table("ads.clicks", create_rows(1, 0).schema)
    for hour in 1, 2:
        table.append(create_rows(hour, hour))
    directory, name = table.metadata_location.removeprefix(f"s3://{BUCKET}/").split("/metadata/")
    bucket.client.put_object(Bucket=BUCKET, Key=f"{directory}/metadata/version-hint.text", Body=name.encode())
    return directory


def create_server_context(ca_path):
    authority_key, server_key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))

    def issue_certificate(name, key, extension):
        subject, issuer = (x509.Name.from_rfc4514_string(f"CN={text}") for text in (name, "authority"))
        validity = (datetime.now(UTC) + timedelta(days) for days in (-1, 1))
        builder = x509.CertificateBuilder(issuer, subject, key.public_key(), x509.random_serial_number(), *validity)
        return builder.add_extension(extension, False).sign(authority_key, hashes.SHA256()).public_bytes(Encoding.PEM)

    ca_path.write_bytes(issue_certificate("authority", authority_key, x509.BasicConstraints(True, None)))
    names = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(HOST))])
    key_content = server_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    (path := ca_path.with_name("server.pem")).write_bytes(issue_certificate("server", server_key, names) + key_content)
    (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(path)
    return context


@pytest.mark.parametrize("write_table", [write_delta, write_iceberg])
def test_log_trusts_the_authority_of_the_uri(bucket, tmp_path, write_table):
    path, proxy = write_table(bucket, tmp_path), StoreProxy(bucket.proxy.upstream_port)
    proxy.socket = create_server_context(tmp_path / "ca.pem").wrap_socket(proxy.socket, server_side=True)
    with proxy:
        uri = format_uri(proxy.server_port, path).replace("scheme=http", "scheme=https")
        assert len(find_current_files(f"{uri}&tls_ca_file_path={tmp_path}/ca.pem")) == 2


@pytest.mark.parametrize("write_table", [write_delta, write_iceberg])
def test_log_is_requested_from_the_endpoint_of_the_uri(bucket, tmp_path, monkeypatch, write_table):
    path = write_table(bucket, tmp_path)
    with StoreProxy(bucket.proxy.upstream_port) as other_proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://{HOST}:{other_proxy.server_port}")
        assert len(find_current_files(format_uri(bucket.proxy.server_port, path))) == 2
        assert other_proxy.requests == []
