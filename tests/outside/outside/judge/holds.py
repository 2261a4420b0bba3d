"""Promises about holds that expire."""

from .evidence import Evidence, margin_s
from .verdicts import Verdicts


def nothing_is_done_on_an_expired_hold(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        holds = [hold.entry for hold in order.effects["authorize"]]
        for entry, _ in order.effects["reserve"] + order.effects["book"]:
            earlier = [hold for hold in holds if hold.at <= entry.at + evidence.slack_s]
            valid = not earlier or entry.at - evidence.slack_s < earlier[-1].expires
            verdicts.expect("D16", valid, f"{entry.operation} on an expired hold", *order.entries)
        for seen in order.sightings:
            if seen.view.reason == "hold_expired":
                true = any(hold.expires < seen.end + margin_s(hold) for hold in holds)
                verdicts.expect("D16", true, "hold_expired, but no hold is near its end", seen, *order.entries)


def short_holds_suffice(evidence: Evidence, verdicts: Verdicts) -> None:
    for period in evidence.record.periods("short holds"):
        for order in evidence.orders.values():
            if period.start < order.sent < period.end:
                moved = all(seen.view.status != "stuck" and not seen.view.replays for seen in order.sightings)
                verdicts.expect("D16", moved, "stuck with healthy providers", order.sightings[-1], *order.entries)
        renewed = any(len(o.effects["authorize"]) > 1 and o.effects["capture"] for o in evidence.orders.values())
        verdicts.expect("D16", renewed, "no replay voided an expired hold, authorized again and captured")


CHECKS = (nothing_is_done_on_an_expired_hold, short_holds_suffice)
