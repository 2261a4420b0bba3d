#!/usr/bin/env python3
"""Numbers 1, 3, 14 and 17."""
from common import *


def story(c):
    payment, warehouse = proxies(c)
    c.begin()
    paid = c.bought("ada")[0]
    warehouse.rule = lambda operation, body: 400 if operation == "book" and "reason" not in body else None
    stuck, free = c.accepted("bob", "k"), c.accepted("cy", "k", **personal("cy", price=0))
    reach(c, stuck, "stuck"), reach(c, free, "stuck")
    say("14.", c.ask("GET", "/v1/cluster")[1]["backlog"])
    expect("3. A storefront cancels a stuck order", act(c, stuck, "cancel", bearer=c.storefront), 202)
    payment.rule = lambda *_: 503
    warehouse.rule = lambda operation, body: 400 if operation in ("book", "release") and "reason" not in body else None
    expect("17. A free order is cancelled while payment is down", act(c, free, "cancel"), 202)
    time.sleep(5)
    expect("17. Its refused release is dismissed", act(c, free, "dismiss"), 202)
    expect("17. It is erased", erase(c, "cy")[0], 202)
    expect("17. Its calls to payment", [each["operation"] for each in payment.seen if each["body"].get("order") == free["id"]], [])
    expect("1. A refund while payment is down", act(c, paid, "refunds", {"amount": 5}, seconds=0), 503)
    payment.rule = lambda *_: None
    expect("1. It takes effect with no repeat", until(lambda: c.read(paid)[1]["amount_refunded"], 60), 5)
    return verdict()


main(story, founders=1, shards=1)
