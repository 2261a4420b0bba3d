"""What the manual promises of limits for each customer. A restore forgets the claims of the orders that it has lost."""

from collections import Counter

from .evidence import Evidence, group
from .verdicts import Verdicts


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


CHECKS = (no_customer_passes_a_limit, a_limit_refuses_only_beside_other_orders)
