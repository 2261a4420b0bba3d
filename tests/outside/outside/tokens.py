"""Customers' tokens, made as docs/api.md tells a storefront to."""

import base64
import hmac
import json
import time
from typing import Any


def token(key: str, customer: str, **changes: Any) -> str:
    """A change to None leaves that claim out."""
    claims = {"sub": customer, "aud": "larkspur", "exp": int(time.time()) + 600} | changes
    parts = {"alg": "HS256", "typ": "JWT"}, {name: value for name, value in claims.items() if value is not None}
    signed = b".".join(base64url(json.dumps(part).encode()) for part in parts)
    return (signed + b"." + base64url(hmac.digest(key.encode(), signed, "sha256"))).decode()


def base64url(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")
