"""An identity provider for named staff, as docs/staff.md describes one. OpenSSL makes its key and signs."""

import asyncio
import json
import subprocess
import time

from .client import READER, Client
from .cluster import Cluster
from .tokens import base64url

ISSUER, AUDIENCE = "https://login.example.com", "larkspur"
CLERKS = ("staff:ada", "staff:bob")
SCOPES = dict.fromkeys(CLERKS, "read refund") | {READER: "read"}


class Staff:
    def __init__(self, cluster: Cluster, client: Client) -> None:
        self._cluster = cluster
        self._client = client
        self._published: list[dict[str, str]] = []

    async def issue_tokens(self) -> None:
        """Under a new key, which the cluster gets beside any earlier one."""
        name = f"staff-{time.time_ns()}"
        key = self._cluster.folder / f"{name}.pem"
        await _openssl("genrsa", "-out", key, "2048")
        modulus = (await _openssl("rsa", "-in", key, "-noout", "-modulus")).decode().strip().removeprefix("Modulus=")
        self._published.append(
            {"kty": "RSA", "kid": name, "e": "AQAB", "n": base64url(bytes.fromhex(modulus)).decode()}
        )
        await self._publish()
        for person, scopes in SCOPES.items():
            claims = {"iss": ISSUER, "aud": AUDIENCE, "sub": person.removeprefix("staff:"), "scope": scopes}
            parts = {"alg": "RS256", "kid": name}, claims | {"exp": int(time.time()) + 1800}
            signed = b".".join(base64url(json.dumps(part).encode()) for part in parts)
            signature = await _openssl("dgst", "-sha256", "-sign", key, given=signed)
            self._client.staff[person] = (signed + b"." + base64url(signature)).decode()

    async def rotate(self) -> str:
        """Returns a token of the key that was removed."""
        old = self._client.staff[READER]
        await self.issue_tokens()
        await asyncio.sleep(3)  # for the requests under way
        del self._published[:-1]
        await self._publish()
        return old

    async def _publish(self) -> None:
        file = self._cluster.folder / "jwks.json"
        file.write_text(json.dumps({"keys": self._published}))
        await self._cluster.change_setting(f"staff-issuer={ISSUER}", f"staff-audience={AUDIENCE}", f"staff-jwks={file}")


async def _openssl(*arguments: object, given: bytes = b"") -> bytes:
    command = ["openssl", *map(str, arguments)]
    return (await asyncio.to_thread(subprocess.run, command, input=given, capture_output=True, check=True)).stdout
