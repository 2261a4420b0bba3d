"""What docs/webhooks.md and docs/feed.md promise of the events that a receiver stored, also across restores."""

import json
from typing import Any

from ..record import Event, View, total
from .evidence import Evidence, Order, group
from .feed import EFFECTS, REFUND_COURSES, SECRETS, failed, refunds_told, type_of
from .verdicts import Verdicts

RECOVERED = 10**9  # an order's numbers are above this after a restore
ENDINGS = ("order.confirmed", "order.rejected", "order.cancelled")


def the_receiver_hears_of_each_order(evidence: Evidence, verdicts: Verdicts) -> None:
    if not evidence.record.setup.webhook:
        return
    by_key = group(evidence.record.events, lambda event: event.key)
    for key, events in by_key.items():
        known = key in evidence.orders or (evidence.record.restores and _was_only_placed(events))
        verdicts.expect("D30", known, "events of no known order", *events)
    for order in evidence.orders.values():
        if order.audited and order.intent:
            events = by_key[order.id]
            firsts = _first_copies(events)
            flaws = _flaws_of_delivery(events, firsts) + _flaws_of_content(evidence, order, order.audited, firsts)
            story = f"an order's events are wrong in {flaws}"
            verdicts.expect("D30", not flaws, story, order.audited, *(event.value for event in events))


def _was_only_placed(events: list[Event]) -> bool:
    """A restore may lose an order that no provider had heard of, and whose 202 never arrived."""
    return {*map(type_of, _first_copies(events))} <= {"order.placed", "wait.opened", "order.stuck", "order.replayed"}


def _first_copies(events: list[Event]) -> list[dict[str, Any]]:
    """As the manual tells a receiver to skip repeats."""
    firsts: dict[str, dict[str, Any]] = {}
    for event in (json.loads(event.value) for event in events):
        firsts.setdefault(event["id"], event)
    return [*firsts.values()]


def _flaws_of_delivery(events: list[Event], firsts: list[dict[str, Any]]) -> list[str]:
    numbers = [event["ordersequence"] for event in firsts]
    plain = [number for number in numbers if number < RECOVERED]
    return failed(
        in_order=numbers == sorted(numbers) and plain == [*range(1, len(plain) + 1)],
        private=not any(secret in event.value for event in events for secret in SECRETS),
    )


def _flaws_of_content(evidence: Evidence, order: Order, final: View, firsts: list[dict[str, Any]]) -> list[str]:
    types = [*map(type_of, firsts)]
    data = {kind: [event["data"] for event in told] for kind, told in group(firsts, type_of).items()}
    parcels = [f"{each['carrier']} {each['tracking_number']}" for each in data.get("shipment.added", ())]
    named = {wait["name"] for wait in order.waits()}
    told_passed = {each["wait"] for each in data.get("wait.passed", ())} & named
    passed = {wait.name for wait in final.waits if wait.state == "passed"} & named
    return failed(
        placed=types[:1] == ["order.placed"] and data["order.placed"][0]["total"] == total(order.intent.body),
        ending=[kind for kind in types if kind in ENDINGS] == [f"order.{final.status}"],
        reason=all(each.get("reason") == final.reason for each in data.get("order.rejected", ())),
        captured=types.count("payment.captured") == (final.charge == "charged"),
        effects=all(order.effects[operation] for kind, operation in EFFECTS.items() if kind in types),
        refunds=refunds_told(firsts) == {(each.id, each.amount): REFUND_COURSES[each.status] for each in final.refunds},
        shipments=sorted(parcels) == sorted(final.shipments),
        passes=told_passed == passed or (order.id in evidence.record.returned and not final.waits),
        amended=("order.amended" in types) == final.amended,
        erased=("order.erased" in types) == final.erased or order.id in evidence.record.returned,
        stuck="order.stuck" in types or all(seen.view.status != "stuck" for seen in order.sightings),
    )


CHECKS = (the_receiver_hears_of_each_order,)
