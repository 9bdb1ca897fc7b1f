"""The deployment's replicas, which each one stores so that a backup can ask them whether its source is current."""

from detnewton.storage.blobs.files import Document


class ReplicaList(Document, frozen=True, kw_only=True):
    urls: dict[str, str]
    """By name, including the replica that stores the list."""
    ca_certificate: str | None
    """In PEM format. None if TLS is off."""
    own_name: str | None = None
    """Of the replica that stores the list. Releases up to 0.5.0 omit it, and later ones until a confirmation."""
