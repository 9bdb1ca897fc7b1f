"""X.509 certificates on P-256 keys, in PEM."""

import datetime
import ipaddress
from collections.abc import Sequence

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from detnewton.errors import InputError
from detnewton.security.tls import TlsFiles

_VALIDITY = datetime.timedelta(days=3650)
_CLOCK_SKEW_ALLOWANCE = datetime.timedelta(days=2)
_CA_SUBJECT = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "detnewton certificate authority")])
_MAX_COMMON_NAME_LENGTH = 64


class KeyPair(msgspec.Struct, frozen=True):
    certificate: str
    key: str


def create_ca() -> KeyPair:
    key = ec.generate_private_key(ec.SECP256R1())
    return _sign_certificate(_start_certificate(_CA_SUBJECT, key, is_ca=True), key, key)


def create_node_certificate(ca: KeyPair, name: str, hosts: Sequence[str], *, is_client: bool) -> KeyPair:
    """Return a server certificate for `hosts`. With `is_client` it is also a client certificate for etcd."""
    ca_key = serialization.load_pem_private_key(ca.key.encode(), password=None)
    assert isinstance(ca_key, ec.EllipticCurvePrivateKey)
    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name[:_MAX_COMMON_NAME_LENGTH])])
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, *([ExtendedKeyUsageOID.CLIENT_AUTH] if is_client else [])]
    builder = (
        _start_certificate(subject, key, is_ca=False)
        .add_extension(x509.SubjectAlternativeName(map(_parse_host, dict.fromkeys(hosts))), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
    )
    return _sign_certificate(builder, key, ca_key)


def read_expiry_time(tls: TlsFiles) -> float:
    """Return the Unix time at which the node's certificate or the CA's expires, whichever is first."""
    expiry_times = []
    for path in (tls.certificate_path, tls.ca_certificate_path):
        try:
            expiry_times.append(x509.load_pem_x509_certificate(path.read_bytes()).not_valid_after_utc.timestamp())
        except (OSError, ValueError) as error:
            raise InputError(f"cannot load certificate {path}: {error}") from error
    return min(expiry_times)


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        if not host or not host.isascii() or any(character in host for character in ":/ "):
            raise InputError(f"invalid host {host!r}: expected an IP address or an ASCII DNS name") from None
        return x509.DNSName(host)


def _start_certificate(subject: x509.Name, key: ec.EllipticCurvePrivateKey, *, is_ca: bool) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_ca,
        crl_sign=is_ca,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(_CA_SUBJECT)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + _VALIDITY)
        .add_extension(x509.BasicConstraints(ca=is_ca, path_length=0 if is_ca else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _sign_certificate(
    builder: x509.CertificateBuilder, key: ec.EllipticCurvePrivateKey, ca_key: ec.EllipticCurvePrivateKey
) -> KeyPair:
    identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key())
    certificate = builder.add_extension(identifier, critical=False).sign(ca_key, hashes.SHA256())
    pem = serialization.Encoding.PEM
    key_pem = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return KeyPair(certificate.public_bytes(pem).decode(), key_pem.decode())
