"""The promises, and the count of evidence for and against each."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Self

from ..record import Fault

PROMISES = {
    "P1": "Orders accepted just before a node fault survive and settle",
    "P2": "Accepted orders are never lost",
    "P3": "Never charged twice",
    "P4": "Never reserved twice",
    "P5": "Never shipped twice",
    "P6": "Status only moves forward",
    "P7": "The owner, and nobody else, sees an order at once",
    "P8": "With payment down, orders are accepted up to the limit",
    "P9": "Past the limit they are refused, but never a repeated key",
    "P10": "A waiting order shows its attempt and reason",
    "P11": "After the budget it reads stuck, and not before",
    "P12": "Stuck means uncharged",
    "P13": "Replays and cancellations take effect, and only when asked for",
    "P14": "Every order settles",
    "P15": "Status is honest",
    "P16": "All or nothing",
    "P17": "One key makes one order",
    "P18": "No phantom orders",
    "P19": "The right things, in a safe sequence",
    "P20": "No overselling and no false sold-out",
    "P21": "Retries back off, and recovery is no stampede",
    "P22": "A poison order blocks nothing else",
    "P23": "A node fault stalls accepts only briefly, and repeats few calls",
    "D1": "After each fault every node becomes ready again",
    "D2": "One version of an order is one state",
    "D3": "A wait ends at a change or when its time is up",
    "D4": "A key that may have executed is never sent again",
    "D5": "Mistakes are named, and `unavailable` and `stale_token` have a cause",
    "D6": "No token, key or secret reaches a node's log",
    "D7": "No shard is starved of the limit, and none of the limit is lost",
    "D8": "Joins, drains and repairs end with three copies, spread evenly and over zones",
    "D9": "A node that may have forgotten waits, and says for whom",
    "D10": "A failed node's customers wait for under 2 s",
    "D11": "Other customers notice nothing, also with the directory down",
    "D12": "No order fails twice in a planned move or a rolling restart",
    "D13": "In a move or a rolling restart, 99% of accepts take under 250 ms",
    "D14": "The feed has every order's events, in order and true",
    "D15": "Of two processes with one number, one stops and says why, and a lone one never does",
    "D16": "Nothing is reserved or booked on an expired hold, and a replay authorizes again",
    "D17": "A shard that was put back to a copy stays closed until `recover` opens it",
    "D18": "An export has each listed order once, and an id alone finds it",
    "D19": "One key makes one refund, which is paid once and within the total",
    "D20": "One key adds one shipment to a confirmed order, and it stays",
    "D21": "An erasure takes its customer's addresses and metadata out of all later answers, and nothing else",
    "D22": "No customer gets more than a claim's limit, and none is refused below it",
    "D23": "An order leaves its wait only by a pass, or by its timeout once that is due",
    "D24": "Only the provider's word ends a challenge, with or without a wake",
    "D25": "An order changes only by its amendment, which stands once it is acknowledged",
    "D26": "Each of an order's waits shows its true state, and a pass that was acknowledged stands",
    "D27": "Another card is tried once, within the order's tries, and never beside an earlier hold",
    "D28": "No unit is refunded twice or shipped twice, and none that is left is refused",
    "D29": "A try that was refused or said to be not executed never takes effect, however late it comes",
    "D30": "The webhook gets every order's events, signed, in order and true",
    "D31": "Staff do only what their scopes allow, changes name their authors, and a removed key stays removed",
    "D32": "While a machine is away, its shards open again after a restart of another",
    "D33": "Every answer is a documented one",
    "C1": "The check's own client kept up, so its times can be trusted",
    "C2": "Between a copy and its restore, orders ended in every way, and lost keys were sent again",
}
# A busy machine can't break these, since they hold however long anything takes.
UNTIMED_PROMISES = (
    *(f"P{number}" for number in (*range(1, 8), *range(14, 21))),
    "D2",
    "D4",
    "D6",
    "D18",
    "D19",
    "D20",
    "D21",
    "D22",
)
MARKET_PROMISES = (*UNTIMED_PROMISES, "P12", "P13", "D1", "D16", "D33", *(f"D{number}" for number in range(23, 32)))
STORIES_KEPT = 5


@dataclass
class Verdicts:
    checked: Counter[str] = field(default_factory=Counter)
    broken: Counter[str] = field(default_factory=Counter)
    stories: dict[str, list[str]] = field(default_factory=partial(defaultdict, list))
    tallies: dict[str, Counter[Any]] = field(default_factory=partial(defaultdict, Counter))

    def expect(self, promise: str, held: object, otherwise: str, *exhibits: object) -> None:
        self.checked[promise] += 1
        if not held:
            self.broken[promise] += 1
            if self._has_room(promise, otherwise):
                self.stories[promise].append("\n    ".join([otherwise, *map(str, exhibits)]))

    def add(self, other: Self) -> None:
        self.checked.update(other.checked)
        self.broken.update(other.broken)
        for promise, stories in other.stories.items():
            for story in stories:
                if self._has_room(promise, story.partition("\n")[0]):
                    self.stories[promise].append(story)
        for name, tally in other.tallies.items():
            self.tallies[name].update(tally)

    def restrict_to(self, promises: tuple[str, ...]) -> None:
        """Forgets all other promises. One of these that has no evidence counts as broken."""
        for by_promise in (self.checked, self.broken, self.stories):
            for promise in by_promise.keys() - promises:
                del by_promise[promise]
        for promise in promises:
            if not self.checked[promise]:
                self.expect(promise, False, "the run has no evidence for it")

    def _has_room(self, promise: str, heading: str) -> bool:
        return sum(story.startswith(heading) for story in self.stories[promise]) < STORIES_KEPT


def tally_name(what: str, fault: Fault) -> str:
    return f"{what} in {fault.name} at {fault.start}"


def percentile(tally: Counter[int], share: float) -> int:
    left = int(share * tally.total())
    for value in sorted(tally):
        if (left := left - tally[value]) < 0:
            return value
    return 0
