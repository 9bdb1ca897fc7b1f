"""The Python client of the HTTP API. It needs only the standard library and msgspec."""

from detnewton.client.client import Client
from detnewton.client.errors import CertificateError, NotFoundError, UnavailableError

__all__ = ["CertificateError", "Client", "NotFoundError", "UnavailableError"]
