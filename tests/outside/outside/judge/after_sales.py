"""What the manual promises of shipments and erasures. A restore forgets the erasures from after its copy."""

from .evidence import Evidence, group
from .returns import is_about_lines
from .verdicts import Verdicts


def one_key_adds_one_shipment(evidence: Evidence, verdicts: Verdicts) -> None:
    requests = group(evidence.calls["ship"], lambda call: call.order)
    for order in evidence.orders.values():
        asked = requests.get(order.id, [])
        for call in asked:
            shown = all(call.shipment in view.shipments for view in call.views)
            verdicts.expect("D20", shown, "the answer lacks its shipment", call)
            confirmed = any(seen.view.status == "confirmed" and seen.end < call.start for seen in order.sightings)
            refused = call.status == 409 and not is_about_lines(call)
            verdicts.expect("D20", not (refused and confirmed), "refused for a confirmed order", call)
        for seen in (seen for seen in order.sightings if seen.view.shipments):
            parcels = seen.view.shipments
            sent = {call.shipment for call in asked if call.status != 409 and call.start < seen.end}
            sound = seen.view.status == "confirmed" and len(parcels) == len(sent.intersection(parcels))
            verdicts.expect("D20", sound, "a shipment that is repeated, unasked or too early", seen, *asked)
            for later in (later for later in order.sightings if later.start > seen.end):
                kept = later.view.shipments[: len(parcels)] == parcels
                verdicts.expect("D20", kept, "a shipment was lost or has moved", seen, later)


def an_erasure_takes_its_customers_data(evidence: Evidence, verdicts: Verdicts) -> None:
    requests = group(evidence.calls["erase"], lambda call: call.customer)
    for order in evidence.orders.values():
        for seen in order.sightings:
            asked = requests.get(seen.view.customer, [])
            if seen.view.erased:
                caused = any(call.status != 409 and call.start < seen.end for call in asked)
                verdicts.expect("D21", caused and seen.view.step == "done", "erased unasked, or unfinished", seen)
            for call in (call for call in asked if call.status == 202 and order.known < call.start):
                gone = seen.view.erased or order.id in evidence.record.returned or seen.start <= call.end
                verdicts.expect("D21", gone, "an address was shown after its erasure", call, seen)


CHECKS = (one_key_adds_one_shipment, an_erasure_takes_its_customers_data)
