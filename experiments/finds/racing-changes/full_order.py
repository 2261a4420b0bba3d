#!/usr/bin/env python3
"""Three orders each get 120 refunds and 120 shipments at once, twice each, while providers lose answers and the shard splits. It held."""
from base import *
import random


def story(c):
    c.options["archive"] = c.archive
    c.begin()
    orders = c.charged([c.accepted("é" * 254 + str(n), "k") for n in range(3)])
    time.sleep(4)
    for provider in "payment", "warehouse":
        c.faults(provider, *({"fault": f, "share": .12} for f in ("reset", "garbage", "saved_error", "late")))
    c.ask("POST", "/v1/shards/split", {"to": 4})
    asks = [(verb, o, body, "k%d" % n) for o in orders for n in range(120)
            for verb, body in (("refunds", {"amount": 1 + n % 30}), ("shipments", {"carrier": "C" * 30, "tracking_number": "%045d" % n}))] * 2
    random.shuffle(asks)
    say(collections.Counter(parallel(lambda a: c.act(*a, seconds=150, node=random.randrange(3))[0], asks, 40)))
    for provider in "payment", "warehouse": c.faults(provider)
    for o in orders:
        until(lambda: all(r["status"] != "pending" for r in c.read(o)[1]["refunds"]), 90)
        view, paid = c.read(o)[1], [l["contents"]["amount"] for l in c.ledger("payment", o) if l["operation"] == "refund" and l["executed"]]
        if (len(paid), sum(paid), len(view["refunds"]), len({str(s) for s in view["shipments"]})) != (100, view["amount_refunded"], 100, 100):
            return "%d refunds were paid; the order has %d, and %d shipments" % (len(paid), len(view["refunds"]), len(view["shipments"]))


main(story, shards=1, archive_after="1s", call_timeout="1s")
