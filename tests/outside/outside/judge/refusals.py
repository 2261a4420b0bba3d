"""What docs/api.md promises of late tries, and of tries that did nothing."""

from ..record import Call
from .answers import REFUSALS
from .evidence import Evidence, group
from .verdicts import Verdicts


def a_refusal_stands(evidence: Evidence, verdicts: Verdicts) -> None:
    """A key may get an order after its refusal only by a try that was sent later, or was still open."""
    made = {order.intent.number: order for order in evidence.orders.values() if order.intent}
    for number, calls in evidence.placings.items():
        for refusal in (call for call in calls if call.code in REFUSALS):
            again = any(call.end > refusal.start and call.code not in REFUSALS for call in calls)
            verdicts.expect("D29", again or number not in made, "an order exists under a refused key", *calls)
    for late in (call for call in evidence.calls["late"] if call.status):
        verdicts.expect("D29", not late.views, "a late try made an order", late, *evidence.placings[late.intent])


def _did_nothing(calls: list[Call]) -> bool:
    return any(call.not_executed for call in calls) and all(c.not_executed or c.status // 100 == 4 for c in calls)


def not_executed_is_true(evidence: Evidence, verdicts: Verdicts) -> None:
    made = {order.intent.number for order in evidence.orders.values() if order.intent}
    for number, calls in evidence.placings.items():
        if _did_nothing(calls):
            verdicts.expect("D29", number not in made, "an order exists though no try was executed", *calls)
    for calls in group(evidence.calls["ship"], lambda call: (call.order, call.shipment)).values():
        if _did_nothing(calls):
            added = calls[0].shipment in evidence.orders[calls[0].order].latest().shipments
            verdicts.expect("D29", not added, "a shipment exists though no try was executed", *calls)


CHECKS = (a_refusal_stands, not_executed_is_true)
