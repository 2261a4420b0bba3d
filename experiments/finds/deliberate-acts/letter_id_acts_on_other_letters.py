#!/usr/bin/env python3
"""An order has two dead letters, and the operator names one by its id. The other must stay, as it does when --service names the first (--control).

TRIGGER=replay (the default) clears the letter of a shipment's note, as the runbook says, beside a failed capture.
TRIGGER=dismiss dismisses a refused release, beside a refused void.
"""
from letters import *

VERB = os.environ.get("TRIGGER", "replay")


def story(rig):
    payment, warehouse = start(rig)
    payment.rule = lambda operation, body: 400 if body and operation == ("capture" if VERB == "replay" else "void") and "reason" not in body else None
    warehouse.rule = lambda operation, body: 400 if body and operation in ("release", "unbook") else None
    order = rig.place("ada", basket() | {"ship_to": SHIP_TO | {"postal_code": "12345" if VERB == "replay" else "00000"}})
    if VERB == "replay":
        until(lambda: rig.read(order)["charge"] == "failed", "a failed capture")
        call("POST", rig.path(order) + "/shipments", {"carrier": "DHL", "tracking_number": "JD01"}, STOREFRONT, {"Idempotency-Key": "parcel"})
    until(lambda: len(letters(rig)) == 2, "two letters", 60)
    payment.rule = warehouse.rule = lambda operation, body: None
    until(lambda: not rig.read(order).get("pending_changes"), "the note")
    other, named = letters(rig)
    command(rig, VERB, *(["--service", named.split("~")[0], "--yes"] if CONTROL else [named]))
    time.sleep(3)
    return other not in letters(rig), f"{VERB} of {named} left {letters(rig)}, and payment executed {[each['result'] for each in executed(order)]}"


main(story)
