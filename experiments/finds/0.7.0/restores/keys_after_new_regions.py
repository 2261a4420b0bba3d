#!/usr/bin/env python3
"""Keys that are no UUIDv7 are charged, archived and forgotten, and both providers are replaced. Some first orders were erased or refunded.
The keys are repeated after a split, and again after a restore to before the change. None may be charged twice. --control keeps the providers."""
from rig import *
import glob


def story(c):
    c.options.update({"archive": c.archive, "archive-after": "2s", "key-window": "5s"})
    for number, kind in ((16, "payment"), (17, "warehouse")):
        c.spawn("new-" + kind, "simulate", kind, "--port", str(PORT + number), "--data-dir", c.dir + "/new-" + kind)
    c.begin()
    c.backed_up()
    earliest = now()
    time.sleep(2)
    firsts = [c.accepted("c%d" % number, "basket-1") for number in range(12)]
    for order in firsts:
        c.watch(order, lambda view: view["charge"] == "charged" and not view.get("awaits_dispatch"))
    for order in firsts[:3]:
        c.insist("POST", "/v1/customers/%s/erase" % order["customer"])
    time.sleep(15)
    for order in firsts[3:6]:
        c.insist("POST", "/v1/customers/%s/erase" % order["customer"])
    for order in firsts[6:9]:
        c.must("refunds", order, {"amount": 100}, key=uuid7())
    time.sleep(8)
    moment = now()
    time.sleep(2)
    c.stop()
    if not CONTROL:
        for name, number in (("payment-url", 16), ("warehouse-url", 17)):
            c.options[name] = c.url(number) + ",former:" + c.options[name]
    c.recover()
    wrong = []

    def repeat(when):
        seen = []
        for order in firsts:
            status, view = c.place(order["customer"], "basket-1")
            if status == 202 and view["id"] != order["id"]:
                view = c.watch(view, lambda view: view["status"] == "cancelled" or view["charge"] == "charged")
                if view["charge"] == "charged":
                    wrong.append("%s, %s was charged twice" % (when, order["customer"]))
            seen.append(view.get("code") or ("same" if view["id"] == order["id"] else view["status"]))
        say(when, seen)

    repeat("after the change")
    c.operate("shards", "split", "--to", "2")
    repeat("after a split")
    for when in (moment, earliest):
        c.stop()
        c.restore("--before", when)
        say(c.recover("--replay")[1].splitlines()[-2:])
        repeat("after a restore")
        time.sleep(15)
        repeat("later")
    return "; ".join(wrong)


main(story, founders=1, shards=1)
