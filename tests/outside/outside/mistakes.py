"""Requests as people get them wrong, each with the answer that docs/api.md gives for it."""

import json
import time
from collections.abc import Iterator
from typing import Any, NamedTuple

from .cluster import Cluster
from .record import Probe, Recorder
from .tokens import token

ORDERS = "/v1/customers/clumsy/orders"
LINE = {"sku": "TEAPOT-1", "quantity": 2, "unit_price": 1999}
ADDRESS = {"name": "A. Shopper", "line1": "1 High Street", "city": "Springfield", "postal_code": "1", "country": "US"}
ORDER = {"lines": [LINE], "currency": "USD", "payment_token": "tok_123", "ship_to": ADDRESS}


class Mistake(NamedTuple):
    status: int
    named: str  # what the answer must mention
    method: str = "POST"
    path: str = ORDERS
    body: bytes = json.dumps(ORDER).encode()
    headers: dict[str, str | None] = {}


def _order(named: str, **changes: Any) -> Mistake:
    return Mistake(400, named, body=json.dumps(ORDER | changes).encode())


def _mistakes(operator_key: str) -> Iterator[Mistake]:
    for quantity in (0, -1, 1.5, "2", None, 1_000_001, 10**30):
        yield _order("lines[0].quantity", lines=[LINE | {"quantity": quantity}])
    for price in (19.99, -1, "1999"):
        yield _order("lines[0].unit_price", lines=[LINE | {"unit_price": price}])
    for lines in ([], [LINE] * 1001, LINE, None):
        yield _order("lines", lines=lines)
    for currency in ("$", "dollars", "ZZZ", "XXX", "DEM", ""):
        yield _order("currency", currency=currency)
    for name, value in (("country", "UK"), ("country", "USA"), ("postal_code", 12345), ("name", " "), ("zip", "1")):
        yield _order(f"ship_to.{name}", ship_to=ADDRESS | {name: value})
    for name in ("line\nbreak", "x" * 256):
        yield _order("ship_to.name", ship_to=ADDRESS | {"name": name})
    for kind, amount in (("discount", 500), ("tax", -1), ("tax", 0.2), ("discount", -(10**9)), ("tip", 1)):
        yield _order("adjustments", adjustments=[{"kind": kind, "amount": amount}])
    for metadata in ({"id": 7}, {"k" * 41: ""}, {"note": "x" * 501}, dict.fromkeys(map(str, range(51)), ""), []):
        yield _order("metadata", metadata=metadata)
    yield _order("payment_token", payment_token=None)
    yield _order("paymentToken", paymentToken="tok_123")
    yield _order("total", lines=[LINE | {"quantity": 1_000_000, "unit_price": 2**52}])
    for body in (b"", b"[]", b"{'lines': []}", json.dumps(ORDER).encode()[:-1], json.dumps(ORDER).encode() * 2):
        yield Mistake(400, "invalid_request", body=body)
    yield Mistake(400, "currency", body=b'{"currency": "EUR", ' + json.dumps(ORDER).encode()[1:])
    yield Mistake(400, "UTF-8", body=json.dumps(ORDER).replace("Shopper", "Müller").encode("latin-1"))
    yield Mistake(413, "too_large", body=json.dumps(ORDER).encode() + b" " * 262_144)
    for key in (None, "", "k" * 256):
        yield Mistake(400, "Idempotency-Key", headers={"Idempotency-Key": key})
    for authorization in (None, "Bearer", "Bearer null"):
        yield Mistake(401, "unauthorized", headers={"Authorization": authorization})
    yield Mistake(403, "forbidden", headers={"Authorization": f"Bearer {operator_key}"})
    yield Mistake(415, "application/json", headers={"Content-Type": "application/x-www-form-urlencoded"})
    yield Mistake(415, "unsupported_media_type", headers={"Content-Encoding": "gzip"})
    for customer in ("%2E%2E", "a%0Ab", "M%FCller", "c" * 256):
        yield Mistake(400, "customer", path=f"/v1/customers/{customer}/orders")
    yield Mistake(404, "not_found", path="/v1/baskets")
    yield Mistake(405, "method_not_allowed", method="PUT")
    yield Mistake(403, "forbidden", "GET", "/v1/dead-letters", b"")
    yield Mistake(403, "forbidden", path="/v1/replays", body=b"{}")
    yield Mistake(404, "not_found", "GET", f"{ORDERS}/undefined", b"")
    for query in ("limit=0", "limit=101", "limit=ten", "limit=1&limit=2", "page=2", "cursor=null"):
        yield Mistake(400, query.split("=")[0], "GET", f"{ORDERS}?{query}", b"")


def _token_mistakes(key: str, storefront_key: str) -> Iterator[Mistake]:
    def using(text: str, status: int, named: str, path: str = ORDERS) -> Mistake:
        return Mistake(status, named, "GET", path, b"", {"Authorization": f"Bearer {text}"})

    now, good = int(time.time()), token(key, "clumsy")
    yield using(token(key, "clumsy", exp=now - 60), 401, "token_expired")
    for claims in ({"exp": None}, {"exp": now * 1000}, {"exp": now + 7200}, {"nbf": now + 300}, {"aud": None}):
        yield using(token(key, "clumsy", **claims), 401, "unauthorized")
    for text in (token(storefront_key, "clumsy"), token(key, "clumsy", sub=None), good[:-4], key):
        yield using(text, 401, "unauthorized")
    for path in ("/v1/customers/Clumsy/orders", "/v1/dead-letters", "/v1/topology", "/v1/nodes"):
        yield using(good, 403, "forbidden", path)
    yield Mistake(403, "forbidden", headers={"Authorization": f"Bearer {good}"})


async def make_mistakes(cluster: Cluster, recorder: Recorder) -> None:
    usual = {"Authorization": f"Bearer {cluster.info['storefront_key']}", "Content-Type": "application/json"}
    with_tokens = _token_mistakes(cluster.info["token_key"], cluster.info["storefront_key"])
    for number, mistake in enumerate([*_mistakes(cluster.info["operator_key"]), *with_tokens]):
        headers = usual | {"Idempotency-Key": f"mistake-{number}"} | mistake.headers
        headers = {name: value for name, value in headers.items() if value is not None}
        reply = await cluster.nodes[number % cluster.size].send(mistake.method, mistake.path, headers, mistake.body)
        is_problem = reply.headers.get("content-type") == "application/problem+json"
        held = is_problem and reply.status == mistake.status and mistake.named.encode() in reply.body
        story = f"mistake {number} should get {mistake.status} naming {mistake.named}: {reply.status} {reply.body!r}"
        recorder.add(Probe("D5", held, story))
    reply = await cluster.nodes[0].send("GET", ORDERS, usual)
    recorder.add(Probe("D5", reply.status == 200 and not reply.json()["orders"], f"mistakes left {reply.body!r}"))
