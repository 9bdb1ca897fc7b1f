"""The endpoint, the region and the CA bundle of a bucket: from its URI, or else from the settings of the AWS SDK."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from botocore.configprovider import ConfiguredEndpointProvider
from botocore.session import Session


class S3Settings(NamedTuple):
    endpoint: str | None
    """None for that of AWS in `region`."""
    region: str
    ca_paths: list[Path]
    """They are trusted in addition to the system's authorities."""
    verifies_certificates: bool


def resolve_settings(options: Mapping[str, str], session: Session) -> S3Settings:
    """`options` are the query parameters of the URI. No request is sent."""
    endpoint = options.get("endpoint_override") or _find_configured_endpoint(session)
    if endpoint and "://" not in endpoint:
        endpoint = f"{options.get('scheme', 'https')}://{endpoint}"
    # Unlike the other SDKs and the AWS CLI, botocore does not read AWS_REGION.
    region = options.get("region") or os.environ.get("AWS_REGION") or session.get_config_variable("region")
    locations = [options[name] for name in ("tls_ca_dir_path", "tls_ca_file_path") if name in options]
    if not locations and not (endpoint or "").startswith("http://"):
        locations = [session.get_config_variable("ca_bundle")]
    ca_paths: list[Path] = []
    for location in map(Path, filter(None, locations)):
        ca_paths += sorted(location.glob("*.[0-9]")) if location.is_dir() else [location]
    verifies_certificates = options.get("tls_verify_certificates", "").lower() not in ("false", "0")
    return S3Settings(endpoint, region or "us-east-1", ca_paths, verifies_certificates)


def _find_configured_endpoint(session: Session) -> str | None:
    if session.get_config_variable("ignore_configured_endpoint_urls"):
        return None
    provider = ConfiguredEndpointProvider(session.full_config, session.get_scoped_config(), "s3")
    return provider.provide() or os.environ.get("AWS_ENDPOINT") or None
