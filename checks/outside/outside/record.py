"""What a trial writes down and the judge reads. Times are seconds on this machine's clock, as in the ledgers."""

import json
import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple, Self

FINAL = ("confirmed", "rejected", "cancelled")


class Intent(NamedTuple):
    """One body under one key. Its number is in the address and the token, so orders and ledgers lead back to it."""

    number: int
    customer: str
    key: str
    body: dict[str, Any]


def total(body: dict[str, Any]) -> int:
    return sum(line["quantity"] * line["unit_price"] for line in body["lines"])


def digest(body: dict[str, Any]) -> int:
    return zlib.crc32(json.dumps([body["lines"], body["currency"], body["ship_to"]], sort_keys=True).encode())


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

    @classmethod
    def of(cls, order: dict[str, Any]) -> Self:
        intent = int(order["ship_to"]["line1"].split()[0])
        return cls(*(order[name] for name in cls._fields[:-2]), intent, digest(order))


class Call(NamedTuple):
    """One request and its answer. `status` is 0 if none came."""

    kind: str  # place, read, wait, foreign, forbidden, list, audit, replay, cancel or replay_all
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


class Fault(NamedTuple):
    name: str
    start: float
    end: float
    on_nodes: bool
    leaves_majority: bool = True
    victims: Sequence[int] = ()
    spared: Sequence[int] = ()  # shards that kept their majority and were led by no victim
    planned: str | None = None  # "move" or "restart", in which no order may fail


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

    @classmethod
    def of(cls, line: dict[str, Any]) -> Self:
        times = (datetime.fromisoformat(line[name]).timestamp() for name in ("received_at", "executed_at"))
        extras = line.get("undone", []), line.get("tracking_number"), line.get("fault")
        return cls(*(line[name] for name in cls._fields[:6]), *times, line["contents"], *extras)


class Setup(NamedTuple):
    rate: int
    backlog_limit: int
    budget_s: float
    poison_customer: str | None
    shard_ends: list[int]


class Stock(NamedTuple):
    sku: str
    units: int
    free_at_end: int


class Recorder:
    """Appends to record.jsonl at once, so the client's heap stays small and its pauses short."""

    def __init__(self, folder: Path) -> None:
        self._file = (folder / "record.jsonl").open("w")

    def add(self, fact: Intent | Call | Fault | Probe | Setup | Stock) -> None:
        self._file.write(json.dumps([type(fact).__name__, *fact]) + "\n")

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

    @classmethod
    def load(cls, folder: Path) -> Self:
        facts: dict[str, list[Any]] = {kind.__name__: [] for kind in (Intent, Call, Fault, Probe, Setup, Stock)}
        for kind, *values in _lines(folder / "record.jsonl"):
            facts[kind].append(values)
        calls = [Call(*values) for values in facts["Call"]]
        for call in calls:
            call.views[:] = [View(*values) for values in call.views]
        return cls(
            Setup(*facts["Setup"][0]),
            [Intent(*values) for values in facts["Intent"]],
            calls,
            [Fault(*values) for values in facts["Fault"]],
            [Probe(*values) for values in facts["Probe"]],
            [Stock(*values) for values in facts["Stock"]],
            [Entry.of(line) for name in ("payment", "warehouse") for line in _lines(folder / f"{name}.jsonl")],
        )


def _lines(path: Path) -> Iterator[Any]:
    with path.open() as file:
        yield from map(json.loads, file)
