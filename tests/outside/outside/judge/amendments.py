"""What the manual promises of amendments. Each of these orders has at most one. `restores` holds it across a restore.

`effects` holds its booking, its capture and the stock against what it shows in the end.
"""

import math

from .evidence import Evidence, group
from .verdicts import Verdicts


def only_an_amendment_changes_an_order(evidence: Evidence, verdicts: Verdicts) -> None:
    requests = group(evidence.calls["amend"], lambda call: call.order)
    for order in evidence.orders.values():
        calls = requests[order.id]
        asked = min((call.start for call in calls if call.code not in ("wait_passed", "no_shortage")), default=math.inf)
        acknowledged = min((call.end for call in calls if call.status == 202), default=math.inf)
        for seen in order.sightings:
            if seen.view.amended:
                verdicts.expect("D25", asked < seen.end, "amended unasked, or by a refused request", seen, *calls)
            elif calls:
                lost = acknowledged < seen.start or seen.kind == "amend"
                verdicts.expect("D25", not lost, "lacks an amendment that was acknowledged", seen, *calls)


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


CHECKS = (only_an_amendment_changes_an_order, a_part_is_booked_only_if_it_was_accepted, a_shortage_gets_its_time)
