"""What the manual promises of payments that need their shoppers. A token says what its shopper does."""

import math

from .evidence import Evidence, Order
from .verdicts import Verdicts


def had_its_renewal_declined(evidence: Evidence, order: Order) -> bool:
    held = order.first("authorized")
    declined = min(
        (each.at for each in order.entries if each.result == "declined" and each.at > held), default=math.inf
    )
    had_a_cause = order.own_replays(declined) > 0 or evidence.asked("replay", order) < declined
    return declined < math.inf and had_a_cause


def only_the_provider_ends_a_challenge(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        if not (order.intent and order.audited and order.is_challenged()):
            continue
        token, story = order.intent.body["payment_token"], (order.intent, order.audited, *order.entries)
        held_at = order.first("authorized") - evidence.slack_s
        early = any(entry.operation == "reserve" and entry.received < held_at for entry in order.entries)
        verdicts.expect("D24", not early, "goods were reserved before the payment held", *story)
        if order.audited.reason != "payment_declined" or order.cards:  # `cards` judges how the last of several ended
            continue
        if had_its_renewal_declined(evidence, order):
            continue
        verdicts.expect("D24", "_pass_" not in token, "a challenge that was passed counted as declined", *story)
        if "_fail_" not in token:
            due = order.first("action_required") + int(order.intent.body["payment"]["timeout"].removesuffix("s"))
            asked = any(each.operation == "resume" and each.at > due - evidence.slack_s for each in order.entries)
            verdicts.expect("D24", asked, "rejected though nobody asked the provider at the timeout", *story)


CHECKS = (only_the_provider_ends_a_challenge,)
