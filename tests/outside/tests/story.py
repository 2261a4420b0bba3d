"""A short, honest record for the tests to doctor.

Ada's order `good` is confirmed during a node fault, and `bad` is undeliverable. Payment then goes down: `slow` waits,
fills a backlog of one, goes stuck and is replayed, and a fourth order is refused.
"""

import math

from outside.record import Call, Entry, Fault, Intent, Record, Setup, Stock, View, digest

ADDRESS = {"name": "Ada", "city": "Springfield", "postal_code": "12345", "country": "US"}
ORDERS = ("good", "bad", "slow")
RESULTS = {"authorize": "authorized", "reserve": "reserved", "book": "booked", "capture": "captured"}
RESULTS["dispatch"] = "dispatched"
CONFIRMED = {"version": 9, "status": "confirmed", "step": "done", "hold": "held", "charge": "charged"}
REJECTED = {"version": 9, "status": "rejected", "step": "done", "hold": "none", "reason": "undeliverable"}
STUCK = {"version": 4, "status": "stuck", "attempt": 5, "hold": "none", "reason": "payment_unavailable"}


def intent(number: int) -> Intent:
    body = {"lines": [{"sku": "TEAPOT", "quantity": 1, "unit_price": 5}], "currency": "USD"}
    body["payment_token"] = f"tok_{number}"
    return Intent(number, "ada", f"key-{number}", body | {"ship_to": ADDRESS | {"line1": f"{number} High Street"}})


def view(order: str, **changes: object) -> View:
    number = ORDERS.index(order)
    progress = 1, "pending", "payment", 0, 1, None, None, "unknown", "uncharged", None
    return View(order, "ada", *progress, 5, "then", number, digest(intent(number).body))._replace(**changes)


def call(kind: str, at: float, *views: View, **changes: object) -> Call:
    status = 202 if kind in ("place", "replay", "cancel") else 200
    return Call(kind, 0, at, at + 0.01, status, None, "ada", list(views))._replace(**changes)


def read(at: float, order: str, **changes: object) -> Call:
    return call("read", at, view(order, **changes), order=order)


def unavailable(at: float, **changes: object) -> Call:
    return call("place", at, intent=3, status=503, code="unavailable", **changes)


def entry(order: str, operation: str, at: float, **changes: object) -> Entry:
    body = intent(ORDERS.index(order) if order in ORDERS else 0).body
    contents = body | {"customer": "ada", "amount": 5, "lines": [{"sku": "TEAPOT", "quantity": 1}]}
    contents["dispatch_to"] = contents.pop("ship_to")
    seq = math.floor(at * 10)
    line = Entry(seq, order, f"key-{seq}", operation, True, RESULTS.get(operation, "undone"), at, at, contents, [])
    return line._replace(**changes)


def honest_record() -> Record:
    calls = [
        call("place", 1, view("good"), intent=0),
        call("place", 1.5, view("bad"), intent=1),
        call("list", 1.6, view("bad"), view("good"), walk=0),
        read(4, "good", **CONFIRMED),
        call("place", 11, view("slow"), intent=2),
        call("place", 12, intent=3, status=503, code="backlog_full"),
        read(18, "slow", version=3, attempt=4, hold="none", reason="payment_unavailable"),
        read(32, "slow", **STUCK),
        call("replay", 41, view("slow", version=5, status="replaying", replays=1), order="slow"),
        call("audit", 99, view("slow", replays=1, **CONFIRMED), view("bad", **REJECTED), view("good", **CONFIRMED)),
    ]
    ledger = [
        *(entry("good", operation, 2 + step / 10) for step, operation in enumerate(RESULTS)),
        entry("bad", "authorize", 3),
        entry("bad", "reserve", 3.1),
        entry("bad", "book", 3.2, executed=False, result="undeliverable"),
        entry("bad", "release", 3.3, undone=[31]),
        entry("bad", "void", 3.4, undone=[30]),
        *(entry("slow", operation, 42 + step) for step, operation in enumerate(RESULTS)),
    ]
    faults = [Fault("SIGKILL", 1.2, 3, True), Fault("poison", 0, 5, False), Fault("payment down", 10, 40, False)]
    setup = Setup(rate=10, backlog_limit=1, budget_s=20, poison_customer=None, shard_ends=[65535])
    return Record(setup, [*map(intent, range(4))], calls, faults, [], [Stock("TEAPOT", 10, 8)], ledger)
