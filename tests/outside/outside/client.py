"""The HTTP API, with every request about an order written to the record."""

import asyncio
import itertools
import json
import random
import time
from typing import Any, Protocol
from urllib.parse import quote

from .record import Call, Intent, Letter, Recorder, Refund, Units, View
from .tokens import token
from .wire import Reply, Server

MOST_OPEN = 300
MOST_LETTERS = 4000
READER = "staff:intern"  # who lacks the scope `refund`


class Addresses(Protocol):
    nodes: list[Server]
    members: list[int]  # those that a load balancer would know of
    info: dict[str, Any]  # the keys, under their names in cluster.json


class Client:
    """Sends each request to a node drawn at random, whether or not that node is up."""

    def __init__(self, cluster: Addresses, recorder: Recorder, dice: random.Random) -> None:
        self._nodes = cluster.nodes
        self._members = cluster.members
        self._token_key = cluster.info["token_key"]
        self._recorder = recorder
        self._dice = dice
        self._walks = itertools.count()
        self._storefront, self._operator = (_bearing(cluster.info[key]) for key in ("storefront_key", "operator_key"))
        self.staff: dict[str, str] = {}  # their tokens, by the names that their changes get

    async def place(self, intent: Intent, respelled: bool = False, fenced: bool = False) -> Call:
        key = f'"{intent.key}"' if respelled else intent.key
        body = json.dumps(intent.body, indent=1 if respelled else None, sort_keys=respelled, ensure_ascii=respelled)
        headers = self._storefront | {"Idempotency-Key": key} | ({"Fencing-Token": "0"} if fenced else {})
        return await self._call("place", "POST", intent.customer, "", headers, body.encode(), intent=intent.number)

    async def deliver_late(self, intent: Intent, refused: Call) -> Call:
        """A copy of a refused try, as if it had lain in a proxy. It has no sender left to come back with a token."""
        headers = self._storefront | {"Idempotency-Key": intent.key, "Fencing-Token": refused.token}
        body = json.dumps(intent.body).encode()
        return await self._call("late", "POST", intent.customer, "", headers, body, intent=intent.number)

    async def read(self, customer: str, order: str, kind: str = "read") -> Call:
        return await self._call(kind, "GET", customer, f"/{order}", self._reader(customer), order=order)

    async def read_as(self, reader: str, seen: View) -> Call:
        return await self._call("forbidden", "GET", seen.customer, f"/{seen.id}", self._token(reader), order=seen.id)

    async def read_with_revoked(self, bearer: str, seen: View) -> Call:
        return await self._call("revoked", "GET", seen.customer, f"/{seen.id}", _bearing(bearer), order=seen.id)

    async def wait(self, seen: View, wait_s: int) -> Call:
        path = f"/{seen.id}?after_version={seen.version}&wait={wait_s}s"
        facts = {"order": seen.id, "after_version": seen.version, "wait_s": wait_s}
        return await self._call("wait", "GET", seen.customer, path, self._reader(seen.customer), **facts)

    async def act(self, verb: str, customer: str, order: str) -> Call:
        return await self._call(verb, "POST", customer, f"/{order}/{verb}", self._operator, order=order)

    async def cancel(self, customer: str, order: str) -> Call:
        return await self._call("cancel", "POST", customer, f"/{order}/cancel", self._storefront, order=order)

    async def pass_wait(self, customer: str, order: str, name: str) -> Call:
        path = f"/{order}/waits/{name}/pass"
        return await self._call("pass", "POST", customer, path, self._storefront, order=order, name=name)

    async def give_card(self, customer: str, order: str, card: str) -> Call:
        path, body = f"/{order}/waits/payment/pass", json.dumps({"payment_token": card}).encode()
        headers = self._storefront | {"Idempotency-Key": card.removeprefix("tok_"), "Fencing-Token": "0"}
        return await self._call("card", "POST", customer, path, headers, body, order=order, card=card)

    async def amend(self, intent: Intent, order: str, name: str) -> Call:
        path, body = f"/{order}/waits/{name}/pass", json.dumps(intent.amendment).encode()
        return await self._call("amend", "POST", intent.customer, path, self._storefront, body, order=order, name=name)

    async def wake(self, customer: str, order: str) -> Call:
        return await self._call("wake", "POST", customer, f"/{order}/waits/payment/wake", self._storefront, order=order)

    async def refund(
        self, customer: str, order: str, key: str, amount: int | None, lines: Units = (), by: str = "storefront"
    ) -> Call:
        body = json.dumps(({"amount": amount} if amount else {}) | _naming(lines)).encode()
        headers = (_bearing(self.staff[by]) if by in self.staff else self._storefront) | {"Idempotency-Key": key}
        facts = {"order": order, "refund_key": key, "amount": amount, "lines": lines, "by": by}
        kind = "unentitled" if by == READER else "refund"
        return await self._call(kind, "POST", customer, f"/{order}/refunds", headers, body, **facts)

    async def ship(self, customer: str, order: str, tracking_number: str, lines: Units = ()) -> Call:
        body = json.dumps({"carrier": "Pøst", "tracking_number": tracking_number} | _naming(lines)).encode()
        headers = self._storefront | {"Idempotency-Key": tracking_number}
        facts = {"order": order, "shipment": f"Pøst {tracking_number}", "lines": lines}
        return await self._call("ship", "POST", customer, f"/{order}/shipments", headers, body, **facts)

    async def erase(self, customer: str) -> Call:
        node, start = await self._any_node(), time.time()
        reply = await self._nodes[node].send("POST", f"/v1/customers/{quote(customer, safe='')}/erase", self._operator)
        call = Call("erase", node, start, time.time(), reply.status, _code(reply), customer, [])
        self._recorder.add(call)
        return call

    async def walk(self, customer: str, limit: int, pages: int, kind: str = "list") -> list[View]:
        """Lists up to that many pages, each through any node. A try that fails counts as a page."""
        walk, cursor, listed = next(self._walks), "", []
        for _ in range(pages):
            node, start = await self._any_node(), time.time()
            path = f"/v1/customers/{quote(customer, safe='')}/orders?limit={limit}&cursor={quote(cursor)}"
            reply = await self._nodes[node].send("GET", path, self._reader(customer))
            end = time.time()
            page = reply.json() if reply.status == 200 else {"orders": [], "next_cursor": cursor}
            cursor, views = page["next_cursor"], [View.of(order) for order in page["orders"]]
            facts = {"walk": walk, "more": cursor is not None}
            self._recorder.add(Call(kind, node, start, end, reply.status, _code(reply), customer, views, **facts))
            listed += views
            if cursor is None:
                break
            if reply.status != 200:
                await asyncio.sleep(0.1)
        return listed

    async def export(self) -> list[dict[str, Any]]:
        orders, cursor = [], ""
        while cursor is not None:
            page = await self.insist(f"/v1/orders?limit=1000&cursor={quote(cursor)}")
            orders, cursor = orders + page["orders"], page["next_cursor"]
        return orders

    async def insist(self, path: str) -> Any:
        while True:
            if answer := await self.ask(path):
                return answer
            await asyncio.sleep(0.1)

    async def replay_all(self) -> None:
        node, start = await self._any_node(), time.time()
        reply = await self._nodes[node].send("POST", "/v1/replays", self._operator, b"{}")
        self._recorder.add(Call("replay_all", node, start, time.time(), reply.status, _code(reply), "", []))

    async def list_letters(self) -> list[Letter]:
        """Records the dead letters, up to MOST_LETTERS or to the page that three tries did not bring."""
        letters, cursor, failures = [], "", 0
        while cursor is not None and failures < 3 and len(letters) < MOST_LETTERS:
            start = time.time()
            page = await self.ask(f"/v1/dead-letters?limit=100&cursor={quote(cursor)}")
            if page and not page.get("unanswered_shards"):
                fields = ([letter[name] for name in Letter._fields[2:]] for letter in page["dead_letters"])
                letters += [Letter(start, time.time(), *values) for values in fields]
                cursor, failures = page["next_cursor"], 0
            else:
                failures += 1
        for letter in letters:
            self._recorder.add(letter)
        return letters

    async def ask(self, path: str, through: int | None = None) -> Any:
        """An operator's question, which is not recorded. None unless it is answered."""
        node = await self._any_node() if through is None else through
        reply = await self._nodes[node].send("GET", path, self._operator)
        return reply.json() if reply.status == 200 else None

    async def tell(self, path: str, body: bytes = b"") -> Reply:
        """An operator's order about nodes or shards, which is not recorded."""
        return await self._nodes[await self._any_node()].send("POST", path, self._operator, body, timeout_s=10)

    def _reader(self, customer: str) -> dict[str, str]:
        return self._token(customer) if self._dice.random() < 0.3 else self._storefront

    def _token(self, customer: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {token(self._token_key, customer)}"}

    async def _call(
        self, kind: str, method: str, customer: str, path: str, headers: dict[str, str], body: bytes = b"", **facts: Any
    ) -> Call:
        node, start = await self._any_node(), time.time()
        path = f"/v1/customers/{quote(customer, safe='')}/orders{path}"
        reply = await self._nodes[node].send(method, path, headers, body, 3 + facts.get("wait_s", 0))
        while kind != "late" and _asks_for_another_token(reply, headers):
            if "Fencing-Token" not in headers:
                self._recorder.add(
                    Call("challenged", node, start, time.time(), 409, "stale_token", customer, [], **facts)
                )
            headers = headers | {"Fencing-Token": reply.headers["fencing-token"]}
            reply = await self._nodes[node].send(method, path, headers, body, start + 3 - time.time())
        end = time.time()
        if "refund_key" in facts and reply.status == 202:
            facts["refund"] = Refund.of(reply.json())
        views = [View.of(reply.json())] if reply.status in (200, 202) and "refund_key" not in facts else []
        facts["token"] = headers.get("Fencing-Token")
        facts["not_executed"] = reply.status == 503 and reply.json().get("not_executed") is True
        facts["replayed"] = reply.headers.get("idempotent-replayed") == "true"
        call = Call(kind, node, start, end, reply.status, _code(reply), customer, views, **facts)
        self._recorder.add(call)
        return call

    async def _any_node(self) -> int:
        """Passes over a node that is sitting on many requests, or connecting to it would take all the client's time."""
        while not (nodes := [node for node in self._members if self._nodes[node].open_requests < MOST_OPEN]):
            await asyncio.sleep(0.5)
        return self._dice.choice(nodes)


def _asks_for_another_token(reply: Reply, headers: dict[str, str]) -> bool:
    return _code(reply) == "stale_token" and headers.get("Fencing-Token") != reply.headers["fencing-token"]


def _bearing(bearer: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {bearer}", "Content-Type": "application/json"}


def _naming(lines: Units) -> dict[str, Any]:
    return {"lines": [{"line": line, "quantity": quantity} for line, quantity in lines]} if lines else {}


def _code(reply: Reply) -> str | None:
    return reply.json()["code"] if reply.headers.get("content-type") == "application/problem+json" else None
