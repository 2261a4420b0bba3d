"""The record, indexed by order."""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NamedTuple, TypeVar

from ..record import Call, Entry, Fault, Intent, Record, View, after_erasure, digest, mark, total
from .amended import as_placed
from .limits import DATE_ERROR_S, LEAST_MARGIN_S, MOST_MARGIN_S
from .restores import forgotten

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)

CLOCK_SLACK_S = 0.002  # between the client's times and the ledgers', on one machine
UNDO = {"authorize": "void", "reserve": "release", "book": "unbook"}
EFFECTS = (*UNDO, "capture", "dispatch")
WAREHOUSE_CALLS = ("check", "reserve", "release", "book", "unbook", "dispatch")
DECIDING_RESULTS = ("declined", "out_of_stock", "undeliverable", "booked")
REJECTIONS = {"payment_declined": "declined", "out_of_stock": "out_of_stock", "undeliverable": "undeliverable"}


def group(items: Iterable[T], key: Callable[[T], K]) -> dict[K, list[T]]:
    groups: dict[K, list[T]] = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def margin_s(hold: Entry) -> float:
    """How long before its end the nodes may stop relying on a hold."""
    return min(max((hold.expires - hold.at) / 10, LEAST_MARGIN_S), MOST_MARGIN_S) + DATE_ERROR_S


class Sighting(NamedTuple):
    start: float
    end: float
    kind: str
    node: int
    view: View


class Effect(NamedTuple):
    entry: Entry
    until: float  # when it was undone, or infinity


@dataclass
class Order:
    """All that is known under one id, from any source."""

    id: str
    sightings: list[Sighting] = field(default_factory=list)  # by end
    entries: list[Entry] = field(default_factory=list)
    effects: dict[str, list[Effect]] = field(default_factory=dict)
    intent: Intent | None = None
    audited: View | None = None
    sent: float = math.inf
    accepted: float = math.inf  # when the first 202 arrived
    known: float = math.inf  # when any answer first showed it
    cards: list[Call] = field(default_factory=list)  # the requests that gave it another card, and were not refused

    def first(self, *results: str) -> float:
        """When a provider first gave one of these results."""
        return min((entry.at for entry in self.entries if entry.result in results), default=math.inf)

    def waits(self) -> list[dict[str, Any]]:
        return self.intent.body.get("waits", []) if self.intent else []

    def may_time_out(self) -> bool:
        return bool(self.waits()) or (self.intent is not None and "on_shortage" in self.intent.body)

    def renewable_from(self, hold: Effect) -> float:
        """An order with a wait replaces a hold by itself, but only one that has stood until its end was near."""
        near = hold.entry.expires - margin_s(hold.entry)
        return near if self.waits() and near < hold.until else math.inf

    def own_replays(self, until: float) -> int:
        renewals = sum(self.renewable_from(hold) < until for hold in self.effects["authorize"])
        return renewals + self.replays_of_a_capture(until)

    def replays_of_a_capture(self, until: float) -> int:
        """The cluster replays an order once by itself, after a capture has found its hold expired, and not voided."""
        expiries = {
            hold.entry.key: hold.entry.expires for hold in self.effects["authorize"] if hold.entry.expires <= hold.until
        }
        refused = (entry for entry in self.entries if entry.result == "no_hold" and entry.at < until)
        return int(any(expiries.get(entry.contents.get("of"), math.inf) <= entry.at for entry in refused))

    def decided(self) -> float:
        """When a provider decided its fate. A `check` is only advice, and an order goes on without a slow one."""
        went_on = any(entry.operation in UNDO for entry in self.entries)
        verdicts = (entry for entry in self.entries if not (went_on and entry.operation == "check"))
        return min((entry.at for entry in verdicts if entry.result in DECIDING_RESULTS), default=math.inf)

    def given_at(self, card: str | None) -> float:
        """When its shopper first offered this card in place of an earlier one."""
        return min((call.start for call in self.cards if call.card == card), default=math.inf)

    def tries(self) -> int:
        return self.intent.body.get("payment", {}).get("tries", 1) if self.intent else 1

    def last_intent(self) -> Intent:
        """What it is to be booked and charged for."""
        end = self.latest()
        return self.intent.amended() if end and end.amended else self.intent

    def is_challenged(self) -> bool:
        return self.intent is not None and "payment" in self.intent.body and self.first("action_required") < math.inf

    def refusals(self, reason: str | None) -> tuple[str, ...]:
        """The results that can have rejected it for this reason. A challenge that never held is one."""
        if reason == "payment_declined" and self.tries() > 1:
            return "declined", "action_required"  # `cards` holds it against the last card
        if reason == "payment_declined" and self.is_challenged() and not self._has_heard_from_a_bank():
            return ("action_required",)
        return (REJECTIONS.get(reason or "", ""),)

    def _has_heard_from_a_bank(self) -> bool:
        """A resume calls any payment declined that has been voided."""
        voided = {hold.entry.key: hold.until for hold in self.effects["authorize"]}
        verdicts = (entry for entry in self.entries if entry.result in ("authorized", "declined"))
        return any(entry.at < voided.get(entry.contents.get("of"), math.inf) for entry in verdicts)

    def is_free(self) -> bool:
        return self.intent is not None and total(self.intent.body) == 0

    def notes(self) -> list[Entry]:
        """Those of its cancellation that a provider stored."""
        return [entry for entry in self.entries if entry.position and entry.contents.get("reason") == "cancelled"]

    def latest(self) -> View | None:
        return self.audited or max((seen.view for seen in self.sightings), key=lambda view: view.version, default=None)

    def live(self, operation: str) -> list[Effect]:
        return [effect for effect in self.effects[operation] if effect.until == math.inf]


class Evidence:
    def __init__(self, record: Record) -> None:
        self.record = record = as_placed(record)
        self.clock_error_s = record.setup.clock_error_s
        self.slack_s = CLOCK_SLACK_S + self.clock_error_s
        self.shards = range(len(record.setup.shard_ends)) if record.shard is None else [record.shard]
        self.intents = {intent.number: intent for intent in record.intents}
        self.calls = group(record.calls, lambda call: call.kind)
        self.placings = group(self.calls["place"], lambda call: call.intent)
        self.node_faults = [fault for fault in record.faults if fault.on_nodes]
        self.orders: dict[str, Order] = {}
        self._requests = group(self.calls["replay"] + self.calls["cancel"], lambda call: (call.kind, call.order))
        self._first_replay_all = min((call.start for call in self.calls["replay_all"]), default=math.inf)
        for call in sorted(record.calls, key=lambda call: call.end):
            for view in call.views:
                self._add_sighting(call, view)
        for entry in record.ledger:
            self._order(entry.order).entries.append(entry)
        for call in self.calls["card"]:
            if call.status // 100 != 4:
                self._order(call.order).cards.append(call)
        for order in self.orders.values():
            order.effects = {operation: _effects(order.entries, operation) for operation in EFFECTS}

    def trace_the_unseen(self) -> None:
        """With no audit, an order whose 202 was lost is known only by its calls. Each body has its own card."""
        by_card = {(intent.customer, mark(intent.body)): intent for intent in self.record.intents}
        for order in self.orders.values():
            cards = ((entry.contents.get("customer"), mark(entry.contents)) for entry in order.entries)
            if not order.sightings and (intent := next(filter(None, map(by_card.get, cards)), None)):
                order.intent, order.sent = intent, self._first_sent(intent.number)

    def shard_of(self, customer: str) -> int:
        return self.record.setup.shard_of(customer) if self.record.shard is None else self.record.shard

    def struck_by(self, fault: Fault) -> list[int]:
        return [shard for shard in self.shards if fault.struck is None or shard in fault.struck]

    def calm(self, start: float, end: float) -> bool:
        return not any(fault.start < end and start < fault.end for fault in self.node_faults)

    def placed_during(self, fault: Fault) -> list[Call]:
        return [call for call in self.calls["place"] if fault.start < call.start < fault.end]

    def asked(self, verb: str, order: Order) -> float:
        """When an operator first sent a request that could replay, or cancel, this order."""
        alone = min((call.start for call in self._requests.get((verb, order.id), [])), default=math.inf)
        return min(alone, self._first_replay_all) if verb == "replay" else alone

    def replays_asked(self, order: Order) -> list[Call]:
        """The requests that may have replayed this order."""
        jobs = (call for call in self.calls["replay_all"] if order.sent < call.end or order.sent == math.inf)
        return [*self._requests.get(("replay", order.id), []), *jobs]

    def forgotten_requests(self, verb: str, order: Order) -> list[Call]:
        """The replays or cancellations of this order that a restore may have taken back."""
        calls = self._requests.get((verb, order.id), [])
        return [call for call in calls if forgotten(self.record.restores, call.start, call.end)]

    def may_have_lost_its_address(self, order: Order, seen: Sighting) -> bool:
        """No note holds a new address, so a restore cancels such an order unless it is booked."""
        moved = order.intent is not None and "ship_to" in (order.intent.amendment or {})
        restores = [
            restore
            for restore in self.record.restores
            if restore.restored_at < seen.end
            and not any(booking.entry.at < restore.restored_at < booking.until for booking in order.effects["book"])
        ]
        calls = (call for call in self.calls["amend"] if call.order == order.id and call.status // 100 != 4)
        return moved and any(forgotten(restores, call.start, call.end) for call in calls)

    def may_need_the_archive(self, call: Call, away: Fault) -> bool:
        """A request about one order needs it only if that order's fate was decided before the archive went away."""
        if call.kind == "place":
            key = self.intents[call.intent].customer, self.intents[call.intent].key
            orders = self._orders_by_key.get(key, [])
        elif call.order and call.kind != "foreign":
            orders = [self.orders[call.order]]
        else:
            return True
        return any(min([order.decided(), *(note.at for note in order.notes())]) < away.start for order in orders)

    @cached_property
    def _orders_by_key(self) -> dict[tuple[str, str], list[Order]]:
        real = (order for order in self.orders.values() if order.intent)
        return group(real, lambda order: (order.intent.customer, order.intent.key))

    def _first_sent(self, intent: int) -> float:
        return min((placing.start for placing in self.placings.get(intent, [])), default=math.inf)

    def _order(self, order: str) -> Order:
        return self.orders.get(order) or self.orders.setdefault(order, Order(order))

    def _add_sighting(self, call: Call, view: View) -> None:
        order = self._order(view.id)
        if not order.sightings:
            order.known, order.intent = call.end, self.intents.get(view.intent)
            order.sent = self._first_sent(view.intent)
        if view.erased and order.intent and view.digest == digest(after_erasure(order.intent.body)):
            # It has lost exactly what an erasure takes. Whether it should have is for `after_sales` to say.
            view = view._replace(intent=order.intent.number, digest=digest(order.intent.body))
        order.sightings.append(Sighting(call.start, call.end, call.kind, call.node, view))
        if call.kind == "place":
            order.accepted = min(order.accepted, call.end)
        if call.kind == "audit":
            order.audited = view


def _effects(entries: list[Entry], operation: str) -> list[Effect]:
    undos = [entry for entry in entries if entry.operation == UNDO.get(operation)]
    done = (entry for entry in entries if entry.executed and entry.operation == operation)
    return [Effect(entry, min((u.at for u in undos if _ends(u, entry)), default=math.inf)) for entry in done]


def _ends(undo: Entry, effect: Entry) -> bool:
    """The void of an expired hold finds nothing. That hold still counts as live until then, so the void is required."""
    lapsed = undo.result == "nothing" and undo.contents.get("of") == effect.key and effect.expires <= undo.at
    return lapsed or effect.seq in undo.undone
