#!/usr/bin/env python3
"""Plays the steps in its arguments, with orders between them: p=0,1 or w=0,1 (change regions), split, cut, mark, restore (to the mark),
latest, fences (empty payment's). At the end each order must be readable, charged and booked once, and refundable."""
from rig import *


def story(c):
    nodes = range(c.founders)
    c.options.update({"backup": c.backup, "backup-wait": "true"})
    if os.environ.get("ARCHIVE"):
        c.options.update({"archive": c.archive, "archive-after": "5s"})
    steps = sys.argv[1:]
    c.regions("payment", *map(int, steps.pop(0)[2:].split(",")))
    c.begin()
    orders, shards = [], c.options["shards"]
    sell = lambda: orders.extend(c.charged([c.accepted("c%d" % (len(orders) + n), "k") for n in range(24)]))
    for step in steps:
        sell()
        say(step)
        if step[1] == "=":
            c.change_regions({"p": "payment", "w": "warehouse"}[step[0]], *map(int, step[2:].split(",")))
        elif step == "split":
            shards *= 2
            c.insist("POST", "/v1/shards/split", {"to": shards})
            until(lambda: c.ask("GET", "/v1/shards")[1].get("count") == shards, 60, "the split")
        elif step == "cut":
            c.kill(), c.start(*nodes), c.ready(*nodes)
        elif step == "mark":
            c.backed_up()
            moment = now()
        elif step in ("restore", "latest", "restore+fences"):
            c.backed_up(), c.kill()
            for port in c.simulators["payment"] * step.endswith("fences"):
                call(port, "DELETE", "/sim/fences")
            c.restore(*(() if step == "latest" else ("--before", moment)))
            c.recover()
    sell()
    wrong = collections.Counter()
    for order in orders:
        wrong["unreadable"] += c.read(order, seconds=2)[0] != 200
        wrong["second order"] += c.place(order["customer"], "k", seconds=2)[1].get("id") != order["id"]
        wrong["refund refused"] += c.insist("POST", c.path(order["customer"], order["id"]) + "/refunds", {"amount": 100}, "r", bearer=c.storefront, seconds=3)[0] != 202
    unpaid = lambda: sum(c.read(order, seconds=1)[1].get("amount_refunded") != 100 for order in orders)
    until(lambda: not unpaid(), 20)
    wrong["not refunded"] = unpaid()
    wrong["captured twice"] = sum(n > 1 for n in c.effects("captured").values())
    wrong["booked twice"] = sum(n > 1 for n in c.effects("booked", "warehouse").values())
    if +wrong:
        return "of %d orders: %s" % (len(orders), dict(+wrong))


main(story, founders=int(os.environ.get("FOUNDERS", 1)), shards=int(os.environ.get("SHARDS", 2)))
