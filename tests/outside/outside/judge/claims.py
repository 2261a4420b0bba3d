"""What the manual promises of limits for each customer.

An order that a restore has lost counts again once its recovery has ended.
"""

from collections import Counter
from typing import Any

from ..record import Intent
from .evidence import Evidence, Order, group
from .verdicts import Verdicts

UNDONE = ("cancelled", "rejected")


def no_customer_passes_a_limit(evidence: Evidence, verdicts: Verdicts) -> None:
    units: Counter[tuple[str, str]] = Counter()
    for order in evidence.orders.values():
        end = order.latest()
        if order.intent and end and end.status == "confirmed" and order.id not in evidence.record.returned:
            for claim in order.intent.body.get("claims", ()):
                units[end.customer, claim["name"]] += claim["quantity"]
                within = units[end.customer, claim["name"]] <= claim["limit"]
                verdicts.expect("D22", within, "the customer has more than the limit", order.intent, end)


def a_limit_refuses_only_beside_other_orders(evidence: Evidence, verdicts: Verdicts) -> None:
    for calls in group(evidence.calls["place"], lambda call: call.customer).values():
        for call in (call for call in calls if call.code == "limit_reached"):
            rival = any(each.intent != call.intent and each.start < call.end and each.status != 409 for each in calls)
            verdicts.expect("D22", rival, "limit_reached, but the customer had tried no other order", call)


def _claim(intent: Intent) -> dict[str, Any]:
    """A customer who makes claims makes one in each order, and always under one name and limit."""
    return intent.body["claims"][0]


def _claimants(evidence: Evidence) -> dict[str, list[Order]]:
    claiming = (order for order in evidence.orders.values() if order.intent and "claims" in order.intent.body)
    return group(claiming, lambda order: order.intent.customer)


def _may_have_missed(evidence: Evidence, order: Order, rival: Order) -> bool:
    """Whether the order may have been accepted while a recovery had yet to bring its rival back."""
    returned = evidence.record.returned
    if order.id in returned or rival.id not in returned:
        return False
    return any(
        fault.start < restore.recovering_at < fault.end and order.sent < fault.end and restore.restored_at < order.known
        for restore in evidence.record.restores
        for fault in evidence.node_faults
    )


def open_orders_count_too(evidence: Evidence, verdicts: Verdicts) -> None:
    """An order counts from when it was first shown until the last answer in which it had not been undone."""
    for orders in _claimants(evidence).values():
        for newest in orders:
            rivals = [
                order
                for order in orders
                if order.known <= newest.known
                and not (_may_have_missed(evidence, order, newest) or _may_have_missed(evidence, newest, order))
                and any(
                    seen.view.status == "confirmed" or (seen.view.status not in UNDONE and seen.start > newest.known)
                    for seen in order.sightings
                )
            ]
            within = sum(_claim(order.intent)["quantity"] for order in rivals) <= _claim(newest.intent)["limit"]
            verdicts.expect("D22", within, "more than the limit at one time", *(order.sightings[0] for order in rivals))


def an_undone_order_gives_its_units_back(evidence: Evidence, verdicts: Verdicts) -> None:
    claimants = _claimants(evidence)
    for call in (call for call in evidence.calls["place"] if call.code == "limit_reached"):
        claim = _claim(evidence.intents[call.intent])
        rivals = [
            order
            for order in claimants[call.customer]
            if order.sent < call.end
            and not any(seen.view.status in UNDONE and seen.end < call.start for seen in order.sightings)
        ]
        full = claim["quantity"] + sum(_claim(order.intent)["quantity"] for order in rivals) > claim["limit"]
        verdicts.expect("D22", full, "refused below the limit", call, *(order.latest() for order in rivals))


CHECKS = (
    no_customer_passes_a_limit,
    a_limit_refuses_only_beside_other_orders,
    open_orders_count_too,
    an_undone_order_gives_its_units_back,
)
