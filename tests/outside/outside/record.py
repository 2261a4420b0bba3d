"""What a trial writes down and the judge reads. Times are seconds since 1970, as in the ledgers."""

import contextlib
import json
import math
import sys
import time
import zlib
from bisect import bisect_left
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from itertools import starmap
from pathlib import Path
from typing import Any, NamedTuple, Self

FORMAT = 2
CONTENTS = ("customer", "amount", "currency", "payment_token", "lines", "close", "of", "reason", "refund")
ADDRESSES = ("dispatch_to", "ship_to")
DETAILS = ("adjustments", "metadata")
NOT_RECORDED = ""  # the recorder of a fleet leaves these fields out
NO_INTENT = -1  # of an order that shows no basket
FINAL = ("confirmed", "rejected", "cancelled")
Units = tuple[tuple[int, int], ...]  # lines by their positions, each with a quantity


class Intent(NamedTuple):
    """One body under one key. Its number is in the address and the token, so orders and ledgers lead back to it."""

    number: int
    customer: str
    key: str
    body: dict[str, Any]
    amendment: dict[str, Any] | None = None  # what its shopper may later pass its one wait with

    def amended(self) -> Self:
        asked = dict(self.amendment or {})
        quantities = asked.pop("quantities", [line["quantity"] for line in self.body["lines"]])
        lines = [line | {"quantity": each} for line, each in zip(self.body["lines"], quantities, strict=True)]
        return self._replace(body=self.body | asked | {"lines": lines})


_canonical = json.JSONEncoder(ensure_ascii=False, sort_keys=True, separators=(",", ":")).encode


def total(body: dict[str, Any]) -> int:
    goods = sum(line["quantity"] * line["unit_price"] for line in body["lines"])
    return goods + sum(adjustment["amount"] for adjustment in body.get("adjustments", ()))


def details(body: dict[str, Any]) -> dict[str, Any]:
    return {name: body[name] for name in DETAILS if name in body}


def mark(body: dict[str, Any]) -> str | None:
    """What leads from a call's contents back to its order's body. A free order has a cart, but may have no card."""
    return body.get("metadata", {}).get("cart") or body.get("payment_token")


def goods(customer: str | None, amount: int | None, body: dict[str, Any]) -> tuple[object, ...]:
    """What leads there from a stock check, which names no card, and has a cart only if its order has."""
    return customer, amount, *((line["sku"], line["quantity"]) for line in body.get("lines", ()))


def digest(body: dict[str, Any]) -> int:
    return zlib.crc32(_canonical([body["lines"], body["currency"], body["ship_to"], *details(body).values()]).encode())


def after_erasure(body: dict[str, Any]) -> dict[str, Any]:
    def bare(owner: dict[str, Any]) -> dict[str, Any]:
        return {name: value for name, value in owner.items() if name != "metadata"}

    return bare(body) | {"lines": [*map(bare, body["lines"])], "ship_to": None}


def units(change: dict[str, Any]) -> Units:
    return tuple((each["line"], each["quantity"]) for each in change.get("lines", ()))


class Refund(NamedTuple):
    id: str
    amount: int
    status: str
    lines: Units = ()

    @classmethod
    def of(cls, refund: dict[str, Any]) -> Self:
        return cls(refund["id"], refund["amount"], refund["status"], units(refund))


class Wait(NamedTuple):
    name: str
    state: str
    timed_out: bool = False
    needs: str | None = None  # only in the wait named `payment`

    @classmethod
    def of(cls, wait: dict[str, Any]) -> Self:
        return cls(wait["name"], wait["state"], wait["by"] == "timeout", wait.get("needs"))


class View(NamedTuple):
    """An order as one answer showed it."""

    id: str
    customer: str
    version: int
    status: str
    step: str
    replays: int
    attempt: int
    next_attempt_at: str | None
    reason: str | None
    hold: str
    charge: str
    tracking_number: str | None
    total: int
    accepted_at: str
    intent: int
    digest: int
    payment_reference: str | None = NOT_RECORDED
    decline_code: str | None = NOT_RECORDED
    refunds: tuple[Refund, ...] = ()
    amount_refunded: int = 0
    shipments: tuple[str, ...] = ()  # each is its carrier, a space and its tracking number
    erased: bool = False
    awaits_dispatch: bool | None = None  # None if it was not recorded
    uncounted: bool = False  # its `replays` was null, and here is its `recorded_replays`. A null `attempt` is 0
    amended: bool = False  # it showed an `original_total`
    waits: tuple[Wait, ...] = ()
    parcels: tuple[Units, ...] = ()  # what each of the shipments holds

    @classmethod
    def of(cls, order: dict[str, Any]) -> Self:
        intent = int(order["ship_to"]["line1"].split()[0]) if order["ship_to"] else NO_INTENT
        refunds = tuple(map(Refund.of, order["refunds"]))
        order = order | {"intent": intent, "digest": digest(order), "refunds": refunds}
        order["waits"] = tuple(map(Wait.of, order.get("waits", ())))
        order["parcels"] = tuple(map(units, order["shipments"]))
        order["shipments"] = tuple(f"{each['carrier']} {each['tracking_number']}" for each in order["shipments"])
        order["erased"] = bool(order["lines"]) and not order["ship_to"]
        order.setdefault("awaits_dispatch", False)
        order["amended"] = "original_total" in order
        order["uncounted"] = order["replays"] is None
        if order["uncounted"]:
            order |= {"replays": order["recorded_replays"], "attempt": order["attempt"] or 0}
        return cls(*(order[name] for name in cls._fields))

    def wait(self, name: str) -> Wait | None:
        return next((wait for wait in self.waits if wait.name == name), None)


class Call(NamedTuple):
    """One request and its answer. `status` is 0 if none came.

    One that had to come back with a token is also recorded up to that answer, under the kind `challenged`.
    """

    # place, late, read, wait, foreign, forbidden, revoked, list, audit, replay, cancel, pass, amend, wake, card,
    # refund, unentitled, ship, erase or replay_all
    kind: str
    node: int
    start: float
    end: float
    status: int
    code: str | None
    customer: str
    views: list[View]
    order: str | None = None
    intent: int | None = None
    replayed: bool = False
    walk: int | None = None  # shared by the pages of one listing
    more: bool = False
    after_version: int = 0
    wait_s: float = 0
    refund_key: str | None = None
    amount: int | None = None  # None for all that is left
    refund: Refund | None = None
    shipment: str | None = None  # as in a view. It is its own key
    name: str | None = None  # of the wait that is passed
    card: str | None = None  # a payment token, which is its own key
    lines: Units = ()
    by: str | None = None  # the author that the change should get
    token: str | None = None  # the Fencing-Token of the try that was answered
    not_executed: bool = False


class Action(NamedTuple):
    """An entry of an order's `actions`, at the end."""

    order: str
    verb: str
    by: str
    subject: str | None


class Fault(NamedTuple):
    name: str
    start: float
    end: float
    on_nodes: bool
    leaves_majority: bool = True
    victims: Sequence[int] = ()
    spared: Sequence[int] = ()  # shards that kept their majority and were led by no victim
    planned: str | None = None  # "move" or "restart", in which no order may fail
    # For faults that overlap: the shards with a replica on a victim, and the victims of the others.
    struck: Sequence[int] | None = None
    other_victims: Sequence[int] = ()


class Restore(NamedTuple):
    """The folders were copied just after the first time, and put back at the second. `recover` began at the third."""

    copied_at: float
    restored_at: float
    recovering_at: float
    source: str = "copy"  # or "backup", or "backup-wait" if every 202 had waited for that


class Letter(NamedTuple):
    """A dead letter, in a listing that began at `start` and ended at `end`."""

    start: float
    end: float
    service: str
    customer: str
    order: str
    reason: str
    error: str | None = None

    def lacks_a_card(self) -> bool:
        return any(words in (self.error or "") for words in ("no payment token", "authorize must say has been lost"))


class Event(NamedTuple):
    """A record of the feed's topic, or one that the webhook stored. Those of a partition are written down in order."""

    partition: int
    key: str
    value: str
    appended: float = 0  # when the broker stored it


class Glance(NamedTuple):
    """A fleet at one moment, from which a fault's reach and its end are worked out."""

    at: float
    urls: list[str]
    shards: list[list[int]]  # the nodes of each, its leader first
    unready: list[int]
    moving: bool


class Probe(NamedTuple):
    """Something that is judged on the spot, such as whether a restarted node became ready."""

    promise: str
    held: bool
    story: str


class Entry(NamedTuple):
    """A line of a provider's ledger."""

    seq: int
    order: str
    key: str | None
    operation: str
    executed: bool
    result: str
    received: float
    at: float
    contents: dict[str, Any]
    undone: list[int]
    tracking_number: str | None = None
    fault: str | None = None
    expires: float = math.inf  # of a hold
    position: str | None = None  # of its caller, unless the call was turned away
    payment_reference: str | None = None
    decline_code: str | None = None
    took_s: float = 0  # until its answer, if it had one

    @classmethod
    def of(cls, line: dict[str, Any]) -> Self:
        received, at = (datetime.fromisoformat(line[name]).timestamp() for name in ("received_at", "executed_at"))
        extras = line.get("undone", []), line.get("tracking_number"), line.get("fault")
        expires = datetime.fromisoformat(line["expires_at"]).timestamp() if "expires_at" in line else math.inf
        contents = {name: value for name, value in line["contents"].items() if name in CONTENTS + ADDRESSES + DETAILS}
        words = map(line.get, ("position", "payment_reference", "decline_code"))
        answered = datetime.fromisoformat(line.get("answered_at") or line["received_at"]).timestamp()
        names = _shared(line[name] for name in cls._fields[:6])
        return cls(*names, received, at, contents, *extras, expires, *words, answered - received)


class Setup(NamedTuple):
    rate: int
    backlog_limit: int
    budget_s: float
    poison_customer: str | None
    shard_ends: list[int]
    clock_error_s: float = 0  # between any two machines
    feed: bool = False
    webhook: bool = False

    def shard_of(self, customer: str) -> int:
        return bisect_left(self.shard_ends, zlib.crc32(customer.encode()) % (self.shard_ends[-1] + 1))


class Stock(NamedTuple):
    sku: str
    units: int
    free_at_end: int


Fact = Intent | Call | Action | Fault | Letter | Event | Glance | Probe | Restore | Setup | Stock
KINDS = {kind.__name__: kind for kind in Fact.__args__}


class Recorder:
    """Appends to record.jsonl at once, so the client's heap stays small and its pauses short."""

    def __init__(self, folder: Path) -> None:
        self._file = (folder / "record.jsonl").open("w")
        self._file.write(json.dumps(["Format", FORMAT]) + "\n")

    def add(self, fact: Fact) -> None:
        self._file.write(json.dumps([type(fact).__name__, *fact]) + "\n")

    @contextlib.asynccontextmanager
    async def period(self, name: str) -> AsyncIterator[None]:
        """Marks a time in which the providers or the archive are at fault, or have recovered."""
        start = time.time()
        yield
        self.add(Fault(name, start, time.time(), on_nodes=False))

    def close(self) -> None:
        self._file.close()


@dataclass
class Record:
    setup: Setup
    intents: list[Intent] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    stock: list[Stock] = field(default_factory=list)
    ledger: list[Entry] = field(default_factory=list)
    letters: list[Letter] = field(default_factory=list)
    events: list[Event] = field(default_factory=list)
    shard: int | None = None  # if it holds only that shard's customers
    restores: list[Restore] = field(default_factory=list)
    returned: set[str] = field(default_factory=set)  # orders that a recovery brought back without their baskets
    actions: list[Action] = field(default_factory=list)

    @classmethod
    def of(cls, facts: Iterable[Fact], ledger: Iterable[Entry] = (), shard: int | None = None) -> Self:
        by_kind: dict[type, list[Any]] = {kind: [] for kind in KINDS.values()}
        for fact in facts:
            by_kind[type(fact)].append(fact)
        lists = (by_kind[kind] for kind in (Intent, Call, Fault, Probe, Stock))
        rest = by_kind[Letter], by_kind[Event], shard, by_kind[Restore]
        return cls(by_kind[Setup][0], *lists, list(ledger), *rest, actions=by_kind[Action])

    def periods(self, name: str) -> list[Fault]:
        return [fault for fault in self.faults if fault.name == name]


def read_facts(folder: Path) -> Iterator[Fact]:
    lines = _lines(folder / "record.jsonl")
    if (head := next(lines, None)) != ["Format", FORMAT]:
        raise ValueError(f"the record in {folder} begins with {head}, and not with format {FORMAT}")
    for kind, *values in lines:
        fact = KINDS[kind](*_shared(values))
        if kind == "Call":
            fact.views[:] = map(_view, fact.views)
            if fact.refund or fact.lines:
                fact = fact._replace(refund=fact.refund and Refund(*_frozen(fact.refund)), lines=_frozen(fact.lines))
        yield fact


def _view(values: list[Any]) -> View:
    view = View(*map(_frozen, _shared(values)))
    return view._replace(refunds=tuple(starmap(Refund, view.refunds)), waits=tuple(starmap(Wait, view.waits)))


def _frozen(value: Any) -> Any:
    return tuple(map(_frozen, value)) if type(value) is list else value


def read_ledgers(folder: Path) -> Iterator[Entry]:
    for provider in ("payment", "warehouse"):
        yield from map(Entry.of, _lines(folder / f"{provider}.jsonl"))


def _lines(path: Path) -> Iterator[Any]:
    """Lines that are parsed together share their fields' names, which saves much of a judge's memory."""
    with path.open(encoding="utf-8") as file:
        while lines := file.readlines(1 << 20):
            yield from json.loads(f"[{','.join(lines)}]")


def _shared(values: Iterable[Any]) -> list[Any]:
    return [sys.intern(value) if type(value) is str else value for value in values]
