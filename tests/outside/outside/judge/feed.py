"""What docs/feed.md promises of the topic, held against the orders and the ledgers."""

import json
import math
from typing import Any

from ..record import Call, Event, View, details, total
from .evidence import Evidence, Order, group
from .verdicts import Verdicts

STEPS = ["order.placed", "payment.authorized", "stock.reserved"]
PAUSES = ("order.stuck", "order.replayed")
AFTER_SALES = ("refund.", "shipment.added", "order.erased")
# In seconds. A try that began before an erasure may arrive for as long as Kafka's producer keeps at it.
LONGEST_TRY = 120
REACHED = {"payment_declined": 1, "out_of_stock": 2, "undeliverable": 3}
REFUND_COURSES = {
    "pending": ["refund.accepted"],
    "refunded": ["refund.accepted", "refund.paid"],
    "failed": ["refund.accepted", "refund.failed"],
}
SECRETS = ("tok_", "High Street", "Low Street", "+1 555", "key-")
EFFECTS = {"payment.authorized": "authorize", "stock.reserved": "reserve", "payment.captured": "capture"}


def the_feed_tells_each_order(evidence: Evidence, verdicts: Verdicts) -> None:
    if not evidence.record.setup.feed:
        return
    by_key = group(evidence.record.events, lambda event: event.key)
    for key, events in by_key.items():
        verdicts.expect("D14", key in evidence.orders, "events of no known order", *events)
    erasures = group((call for call in evidence.calls["erase"] if call.status != 409), lambda call: call.customer)
    for order in evidence.orders.values():
        if order.audited and order.intent:
            events = by_key.get(order.id, [])
            erasing = min((call.start for call in erasures[order.audited.customer]), default=math.inf)
            flaws = _flaws_of_delivery(order.id, events) or _flaws_of_content(order, order.audited, events, erasing)
            flaws = flaws or _flaws_of_erasure(order, events, erasures[order.audited.customer])
            verdicts.expect("D14", not flaws, "an order's events are wrong", flaws, order.audited, *events)


def _flaws_of_erasure(order: Order, events: list[Event], erasures: list[Call]) -> list[str]:
    seen = min((sighting.end for sighting in order.sightings), default=math.inf)
    erased = min((call.end for call in erasures if call.status == 202 and call.start > seen), default=math.inf)
    return failed(
        metadata=all('metadata"' not in each.value for each in events if each.appended > erased + LONGEST_TRY)
    )


def _first_copies(events: list[Event]) -> list[dict[str, Any]]:
    """A repeat that differs by a byte stays in, and so breaks the sequence."""
    return [*map(json.loads, dict.fromkeys(event.value for event in events))]


def type_of(event: dict[str, Any]) -> str:
    return str(event["type"]).removeprefix("larkspur.").removesuffix(".v1")


def _id(order: str, event: dict[str, Any]) -> str:
    if "refund" in event["data"]:
        return f"{order}.{type_of(event).replace('.', '_')}.{event['data']['refund']}"
    if "carrier" in event["data"]:
        return f"{order}.shipment_added.{event['id'].rpartition('.')[2]}"
    recurs = type_of(event) in (*PAUSES, "payment.capture_failed")
    return f"{order}.{event['ordersequence'] if recurs else type_of(event).replace('.', '_')}"


def _flaws_of_delivery(order: str, events: list[Event]) -> list[str]:
    firsts = _first_copies(events)
    numbers, versions = range(1, len(firsts) + 1), [event["data"]["version"] for event in firsts]
    return failed(
        one_partition=len({event.partition for event in events}) == 1,
        in_order=[event["ordersequence"] for event in firsts] == [*numbers] and versions == sorted(versions),
        named=all((event["id"], event["subject"]) == (_id(order, event), order) for event in firsts),
        distinct=len({event["id"] for event in firsts}) == len(firsts),
        private=not any(secret in event.value for event in events for secret in SECRETS),
    )


def _flaws_of_content(order: Order, final: View, events: list[Event], erasing: float) -> list[str]:
    firsts, body = _first_copies(events), order.intent.body
    types = [type_of(event) for event in firsts]
    data = dict(zip(types, (event["data"] for event in firsts), strict=True))
    placed = {"customer": final.customer, "lines": body["lines"], "total": total(body), "currency": body["currency"]}
    placed |= details(body)
    told = data.get("order.placed", {})
    if final.erased and "metadata" not in told and any(erasing < event.appended for event in events[:1]):
        placed = _without_metadata(placed) | {"lines": [*map(_without_metadata, body["lines"])]}
    parcels = [event["data"] for event in firsts if type_of(event) == "shipment.added"]
    courses = _courses(order, final)
    replays_of_captures = types.count("payment.capture_failed") + order.own_replays(math.inf)
    if order.is_free():
        courses = [[kind for kind in course if not kind.startswith("payment.")] for course in courses]
    return failed(
        course=[kind for kind in types if kind not in PAUSES and not kind.startswith(AFTER_SALES)] in courses,
        shipments=[f"{each['carrier']} {each['tracking_number']}" for each in parcels] == [*final.shipments],
        erased=types.count("order.erased") == final.erased,
        refunds=refunds_told(firsts) == {(each.id, each.amount): REFUND_COURSES[each.status] for each in final.refunds},
        replays=0 <= final.replays - types.count("order.replayed") <= replays_of_captures,
        refused="payment.capture_failed" not in types or order.first("no_hold") < math.inf,
        stuck="order.stuck" in types or all(seen.view.status != "stuck" for seen in order.sightings),
        placed=placed.items() <= told.items(),
        declined=data.get("order.rejected", {}).get("decline_code") == (final.decline_code or None),
        tracking=data.get("order.confirmed", {}).get("tracking_number") == final.tracking_number,
        reason=final.status != "rejected" or data.get("order.rejected", {}).get("reason") == final.reason,
        effects=all(order.effects[operation] for kind, operation in EFFECTS.items() if kind in types),
        version=firsts[-1]["data"]["version"] <= final.version,
    )


def _without_metadata(fields: dict[str, Any]) -> dict[str, Any]:
    """An event that still waits on the nodes is erased with its order."""
    return {name: value for name, value in fields.items() if name != "metadata"}


def refunds_told(events: list[dict[str, Any]]) -> dict[tuple[str, int], list[str]]:
    about = (event for event in events if "refund" in event["data"])
    by_refund = group(about, lambda event: (event["data"]["refund"], event["data"]["amount"]))
    return {refund: [*map(type_of, told)] for refund, told in by_refund.items()}


def _courses(order: Order, final: View) -> list[list[str]]:
    if final.status == "confirmed":
        return [[*STEPS, "order.confirmed", "payment.captured"]]
    if final.status == "rejected":
        # A check finds an order sold out before its card is touched.
        unheld = final.reason == "out_of_stock" and not order.effects["authorize"]
        reached = 1 if unheld else REACHED.get(final.reason, 0)
        return [STEPS[:reached] + ["order.rejected"] + ["payment.released"] * (reached > 1)]
    released = [STEPS[:reached] + ["order.cancelled", "payment.released"] for reached in (1, 2, 3)]
    unheld = [course[:-1] for course in released[: 3 if order.is_free() else 1]]
    if order.first("authorized") < math.inf:
        return released
    # A challenge that is voided may have become a hold.
    return unheld + released[:1] * bool(order.effects["authorize"])


def failed(**tests: object) -> list[str]:
    return [name for name, held in tests.items() if not held]


CHECKS = (the_feed_tells_each_order,)
