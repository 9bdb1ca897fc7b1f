"""The `[security]` section."""

import msgspec


class SecurityConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    directory: str
    """The credential directory. Each machine holds `ca.crt` and only its own role's files."""
    tls: bool = True
    """Without TLS, nodes listen and connect on loopback only. Tokens are required either way."""
    revoked_names: frozenset[str] = frozenset()
    """Names of worker and relay credentials that are refused."""
