"""The self-signed TLS certificate of a page that is not on loopback.

It is derived from the token. So it outlasts a restart whenever the token does, no key is stored,
and a program that has the page's URL can verify the server.
"""

import base64
import hashlib
import os
import ssl
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
    PublicFormat,
)


class PageCertificate:
    def __init__(self, token: str) -> None:
        secret = hashlib.blake2b(token.encode(), person=b"certificate").digest()
        # 31 bytes are below the order of the curve.
        self._key = ec.derive_private_key(1 + int.from_bytes(secret[:31]), ec.SECP256R1())
        name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "Tilemesh tablet")])
        self._certificate = x509.CertificateBuilder(
            issuer_name=name,
            subject_name=name,
            public_key=self._key.public_key(),
            serial_number=1 + int.from_bytes(secret[-16:]),
            not_valid_before=datetime(1970, 1, 1),  # A tablet's clock may never have been set.
            not_valid_after=datetime(9999, 12, 31),
        ).sign(self._key, hashes.SHA256(), ecdsa_deterministic=True)

    def describe_fingerprints(self) -> str:
        """Return what a browser shows of it, and what curl's `--pinnedpubkey` takes."""
        key = self._key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
        return (
            f"SHA-256 fingerprint {self._certificate.fingerprint(hashes.SHA256()).hex()}, "
            f"public key sha256//{base64.b64encode(hashlib.sha256(key).digest()).decode()}"
        )

    @contextmanager
    def open_pem_file(self) -> Iterator[str]:
        """Yield the path of the certificate and its key. The file is in memory only."""
        key = self._key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        with os.fdopen(os.memfd_create("certificate"), "wb", buffering=0) as file:
            file.write(self._certificate.public_bytes(Encoding.PEM) + key)
            yield f"/proc/self/fd/{file.fileno()}"

    def create_client_context(self) -> ssl.SSLContext:
        """It trusts only this certificate, under any host name."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(cadata=self._certificate.public_bytes(Encoding.DER))
        return context
