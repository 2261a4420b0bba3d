#!/usr/bin/env python3
"""A bulk cancellation is started by mistake while both providers are down, and is stopped at once. `stop` must not say "0 of 20 done" and
nothing more, if all 20 will be cancelled. With --control the providers are back before the job starts."""
import re
from letters import *


def story(rig):
    payment, warehouse = start(rig)
    until(lambda: rig.read(rig.place("first"))["charge"] == "charged", "a first order")
    payment.rule = warehouse.rule = lambda operation, body: 503
    orders = [rig.place(f"shopper-{number}") for number in range(20)]
    until(lambda: len(letters(rig)) == 20, "stuck orders")
    if CONTROL:
        payment.rule = warehouse.rule = lambda operation, body: None
    job = call("POST", rig.nodes[0] + "/v1/cancellations", {}, OPERATOR)[1]["id"]
    cancelled = lambda: sum(rig.read(order)["status"] == "cancelled" for order in orders)
    within(60 if CONTROL else 3, lambda: cancelled() == 20)
    said = command(rig, "stop", job).strip()
    payment.rule = warehouse.rule = lambda operation, body: None
    within(60, lambda: cancelled() == 20)
    told = re.search(r"(\d+) of 20 done$", said)
    return bool(told) and int(told[1]) < cancelled(), f'`stop` said "{said}", and {cancelled()} orders were cancelled'


main(story)
