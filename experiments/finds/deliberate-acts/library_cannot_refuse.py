#!/usr/bin/env python3
"""An order is cancelled during its booking, and the warehouse refuses to unbook it, since the parcel has left. By the runbook the operator dismisses
its letter, which releases the goods and the hold. It takes six minutes while the bug shows. With --control a proxy gives the contract's 400."""
from letters import *


def story(rig):
    warehouse = Warehouse()
    rig.postgres()
    rig.simulator("payment")
    start_adapter(rig)
    if CONTROL:
        changes.Proxy(PORT + 31, PORT + 11).rule = lambda operation, body: 400 if body and operation == "unbook" and "reason" not in body else None
        rig.warehouse = f"http://127.0.0.1:{PORT + 31}"
    rig.cluster(1, "--warehouse-key", PROVIDER, shards=1)
    warehouse.fault = lambda path, job: {"start": ("slow", 3), "cancel": 409}.get(path) if job.get("kind") == "BOOK" else None
    order = rig.place("ada")
    until(lambda: len(warehouse.jobs) == 2, "the booking")
    call("POST", rig.path(order) + "/cancel", key=STOREFRONT)
    began = time.time()
    [letter] = until(lambda: letters(rig), "a letter", 450)
    waited = time.time() - began
    command(rig, "list")
    command(rig, "dismiss", letter)
    time.sleep(5)
    now, reserved = rig.read(order), len(warehouse.standing(order["id"], "RESERVE"))
    return now["hold"] != "none" or reserved > 0, f"a letter after {waited:.0f} s; the {now['status']} order has hold: {now['hold']} and {reserved} reservations"


main(story)
