"""What the manual promises of amendments. Each of these orders has at most one. `restores` holds it across a restore.

`effects` holds its booking, its capture and the stock against what it shows in the end.
"""

import math

from .evidence import Evidence, group
from .verdicts import Verdicts

REFUSALS = ("wait_passed", "no_shortage", "not_amendable")


def only_an_amendment_changes_an_order(evidence: Evidence, verdicts: Verdicts) -> None:
    requests = group(evidence.calls["amend"], lambda call: call.order)
    for order in evidence.orders.values():
        calls = requests[order.id]
        asked = min((call.start for call in calls if call.code not in REFUSALS), default=math.inf)
        acknowledged = min((call.end for call in calls if call.status == 202), default=math.inf)
        for seen in order.sightings:
            if seen.view.amended:
                verdicts.expect("D25", asked < seen.end, "amended unasked, or by a refused request", seen, *calls)
            elif calls:
                lost = acknowledged < seen.start or seen.kind == "amend"
                verdicts.expect("D25", not lost, "lacks an amendment that was acknowledged", seen, *calls)


def only_an_early_amendment_does_not_fit(evidence: Evidence, verdicts: Verdicts) -> None:
    """Every amendment here fits its order, unless a restore has lost that order's basket."""
    for call in evidence.calls["amend"]:
        if call.code == "not_amendable" and call.order not in evidence.record.returned:
            earlier = (seen for seen in evidence.orders[call.order].sightings if seen.end < call.start)
            reached = [seen for seen in earlier if (wait := seen.view.wait(call.name)) and wait.state != "ahead"]
            verdicts.expect("D25", not reached, "not_amendable although its wait had opened", call, *reached[:1])


def a_part_is_booked_only_if_it_was_accepted(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        if order.audited and order.first("partly_reserved") < math.inf:
            accepted = order.audited.amended or not order.effects["book"]
            verdicts.expect("D25", accepted, "booked though its shortage was never accepted", *order.entries)


def a_shortage_gets_its_time(evidence: Evidence, verdicts: Verdicts) -> None:
    for order in evidence.orders.values():
        if order.intent and (terms := order.intent.body.get("on_shortage")):
            due = order.first("partly_reserved") + int(terms["timeout"].removesuffix("s")) - evidence.slack_s
            for seen in order.sightings:
                if seen.view.reason == "wait_timed_out":
                    verdicts.expect("D25", due < seen.end and not seen.view.amended, "timed out without cause", seen)


CHECKS = (
    only_an_amendment_changes_an_order,
    only_an_early_amendment_does_not_fit,
    a_part_is_booked_only_if_it_was_accepted,
    a_shortage_gets_its_time,
)
